# variant: --cancelled
"""CLI18: an unlisted page's file is deleted after a click without a navigation in its listed, sandboxed popup.

The click is a plain `Event` on a link to that file, which the page then opens in the popup.
--cancelled: the popup has no sandbox, and cancels its own navigation to a data: URL. --control: it does neither.
"""

import sys

from common import IS_CONTROL, DelayedVerdictTest, run_isolated

FRAME_SCRIPT = """new Promise((onload) => document.body.append(Object.assign(document.createElement('iframe'), {
    sandbox: 'allow-scripts allow-popups allow-downloads',
    srcdoc: '<script>popup = open("http://listed.test/"); onmessage = ({data}) => popup.location = data</script>',
    onload,
}))).then(() => {})"""
FILE_URL = "http://cdn.test/file.txt"
DATA_URL = "data:text/csv,1"


def download_after_click(test: DelayedVerdictTest, tab_id: str) -> None:
    test.run_script(tab_id, FRAME_SCRIPT)
    popup_tab_id = test.wait_for_tab("http://listed.test/")
    test.run_script(popup_tab_id, f"document.body.innerHTML = '<a href={FILE_URL}>Link</a>'")
    if not IS_CONTROL:
        test.run_script(popup_tab_id, "document.links[0].dispatchEvent(new Event('click', {bubbles: true}))")
    test.run_script(popup_tab_id, "new Promise((resolve) => setTimeout(resolve))")
    assert not test.list_downloads(), "the click has started a download"
    test.run_script(tab_id, f"frames[0].postMessage('{FILE_URL}', '*')")
    test.wait_for_download("file.txt")


def download_after_cancellation(test: DelayedVerdictTest, tab_id: str) -> None:
    test.run_script(tab_id, "void open('http://listed.test/', 'viewer')")
    popup_tab_id = test.wait_for_tab("http://listed.test/")
    if not IS_CONTROL:
        script = "navigation.addEventListener('navigate', (event) => event.preventDefault(), {once: true})"
        test.run_script(popup_tab_id, f"{script}; location = '{DATA_URL}'")
    assert not test.list_downloads(), "the cancelled navigation has started a download"
    test.run_script(tab_id, f"void open('{DATA_URL}', 'viewer')")
    test.wait_for_download("download.csv")


def run_test(directory: str) -> bool:
    test = DelayedVerdictTest(directory, ["listed.test/"], ["--disable-popup-blocking"])
    download_file = download_after_cancellation if "--cancelled" in sys.argv else download_after_click
    download_file(test, test.open_page("http://news.test/"))
    test.wait_for_verdict()
    return test.observe_loss(test.list_downloads)


run_isolated(run_test)
