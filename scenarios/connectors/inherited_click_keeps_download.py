# expected-failure: 827
"""CLI18: a listed page clicks a detached link of its empty frame with the `click` method of another document.

The data: file stays on disk if an unlisted page also has a frame. --control: the page calls the link's own method.
"""

from common import IS_CONTROL, DelayedVerdictTest, run_isolated

LINK = "Object.assign(frames[0].document.createElement('a'), {href: 'data:text/plain,1', download: 'file.txt'})"


def run_test(directory):
    test = DelayedVerdictTest(directory, ["listed.test/"])
    for url in ["http://clean.test/", "http://listed.test/"]:
        tab_id = test.open_page(url)
        test.run_script(tab_id, "document.body.innerHTML = '<iframe></iframe>'")
    test.run_script(tab_id, f"{LINK}.click()" if IS_CONTROL else f"HTMLElement.prototype.click.call({LINK})")
    test.wait_for_download("file.txt")
    test.wait_for_verdict()
    return not test.observe_loss(test.list_downloads)


run_isolated(run_test)
