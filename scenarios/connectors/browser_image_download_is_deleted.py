"""CLI18: a listed page with a frame gets a PNG image of the browser's own interface deleted, such as a QR code.

Headless Chromium has no menu, so a hidden target starts the download. Like the menu, it causes no event of a tab.
--control: the listed page has no frame.
"""

from common import IS_CONTROL, DelayedVerdictTest, run_isolated

DOWNLOAD_SCRIPT = """Object.assign(document.createElement('a'), {
    download: 'qrcode.png', href: document.createElement('canvas').toDataURL(),
}).click()"""


def run_test(directory: str) -> bool:
    test = DelayedVerdictTest(directory, ["listed.test/"])
    tab_id = test.open_page("http://listed.test/")
    if not IS_CONTROL:
        test.add_frame(tab_id, "http://ads.test/")
    target = test.browser.call_method("Target.createTarget", url="about:blank", hidden=True, background=True)
    test.run_script(target["targetId"], DOWNLOAD_SCRIPT)
    test.wait_for_download("qrcode.png")
    test.wait_for_verdict()
    return test.observe_loss(test.list_downloads)


run_isolated(run_test)
