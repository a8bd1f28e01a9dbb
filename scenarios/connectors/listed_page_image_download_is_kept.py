# expected-failure: 827
"""CLI18: a listed page's unreported data: download stays on disk if it is a PNG image, although no other page is open.

The page clicks a detached link of its empty frame with the `click` method of another document.
--control: the file is a JPEG image.
"""

from common import IS_CONTROL, DelayedVerdictTest, run_isolated

IMAGE_TYPE = "jpeg" if IS_CONTROL else "png"
DOWNLOAD_SCRIPT = f"""HTMLElement.prototype.click.call(Object.assign(frames[0].document.createElement('a'), {{
    download: 'image.{IMAGE_TYPE}', href: document.createElement('canvas').toDataURL('image/{IMAGE_TYPE}'),
}}))"""


def run_test(directory: str) -> bool:
    test = DelayedVerdictTest(directory, ["listed.test/"])
    tab_id = test.open_page("http://listed.test/")
    test.run_script(tab_id, "document.body.innerHTML = '<iframe></iframe>'")
    test.run_script(tab_id, DOWNLOAD_SCRIPT)
    test.wait_for_download(f"image.{IMAGE_TYPE}")
    test.wait_for_verdict()
    return not test.observe_loss(test.list_downloads)


run_isolated(run_test)
