# expected-failure: 1043
"""CLI18: a listed popup keeps the file of its script's navigation if it has the sandbox of an unlisted page's frame.

--control: the popup escapes the sandbox.
"""

from common import IS_CONTROL, DelayedVerdictTest, run_isolated

FRAME_SCRIPT = """new Promise((onload) => document.body.append(Object.assign(document.createElement('iframe'), {
    sandbox: 'allow-scripts allow-popups allow-downloads %s',
    srcdoc: '<script>open("http://listed.test/")</script>',
    onload,
}))).then(() => {})"""


def run_test(directory: str) -> bool:
    test = DelayedVerdictTest(directory, ["listed.test/"], ["--disable-popup-blocking"])
    tab_id = test.open_page("http://news.test/")
    test.run_script(tab_id, FRAME_SCRIPT % ("allow-popups-to-escape-sandbox" if IS_CONTROL else ""))
    test.run_script(test.wait_for_tab("http://listed.test/"), "location = 'http://cdn.test/file.txt'")
    test.wait_for_download("file.txt")
    test.wait_for_verdict()
    return not test.observe_loss(test.list_downloads)


run_isolated(run_test)
