"""CLI18: a listed page keeps the file of its own link if a sandboxed frame, such as an advertisement, has opened it.

The popup inherits the sandbox, so its requests have an opaque initiator, and its opener counts as a candidate.
--control: the popup escapes the sandbox.
"""

from common import IS_CONTROL, DelayedVerdictTest, run_isolated

FRAME_SCRIPT = """new Promise((onload) => document.body.append(Object.assign(document.createElement('iframe'), {
    sandbox: 'allow-scripts allow-popups allow-downloads %s',
    srcdoc: '<script>open("http://listed.test/")</script>',
    onload,
}))).then(() => {})"""
LINK_SCRIPT = "document.body.innerHTML = '<a href=http://cdn.test/file.txt>Link</a>'; document.links[0].click()"


def run_test(directory: str) -> bool:
    test = DelayedVerdictTest(directory, ["listed.test/"], ["--disable-popup-blocking"])
    tab_id = test.open_page("http://news.test/")
    test.run_script(tab_id, FRAME_SCRIPT % ("allow-popups-to-escape-sandbox" if IS_CONTROL else ""))
    test.run_script(test.wait_for_tab("http://listed.test/"), LINK_SCRIPT)
    test.wait_for_download("file.txt")
    test.wait_for_verdict()
    return not test.observe_loss(test.list_downloads)


run_isolated(run_test)
