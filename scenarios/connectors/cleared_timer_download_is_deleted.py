"""CLI18: an unlisted page's file is deleted if its listed, sandboxed popup cancels the content script's timer after a click.

The click is a plain `Event` on a link to that file, which the page then opens in the popup. --control: the timer runs.
"""

from common import IS_CONTROL, DelayedVerdictTest, run_isolated

FRAME_SCRIPT = """new Promise((onload) => document.body.append(Object.assign(document.createElement('iframe'), {
    sandbox: 'allow-scripts allow-popups allow-downloads',
    srcdoc: '<script>popup = open("http://listed.test/"); onmessage = ({data}) => popup.location = data</script>',
    onload,
}))).then(() => {})"""
FILE_URL = "http://cdn.test/file.txt"
# All worlds of a document share one sequence of timer IDs.
CLEAR_SCRIPT = "" if IS_CONTROL else "clearTimeout(setTimeout(() => {}) - 1)"


def run_test(directory: str) -> bool:
    test = DelayedVerdictTest(directory, ["listed.test/"], ["--disable-popup-blocking"])
    tab_id = test.open_page("http://news.test/")
    test.run_script(tab_id, FRAME_SCRIPT)
    popup_tab_id = test.wait_for_tab("http://listed.test/")
    test.run_script(popup_tab_id, f"document.body.innerHTML = '<a href={FILE_URL} target=_blank>Link</a>'")
    test.run_script(popup_tab_id, f"document.links[0].dispatchEvent(new Event('click')); {CLEAR_SCRIPT}")
    test.run_script(popup_tab_id, "new Promise((resolve) => setTimeout(resolve))")
    assert not test.list_downloads(), "the click has started a download"
    test.run_script(tab_id, f"frames[0].postMessage('{FILE_URL}', '*')")
    test.wait_for_download("file.txt")
    test.wait_for_verdict()
    return test.observe_loss(test.list_downloads)


run_isolated(run_test)
