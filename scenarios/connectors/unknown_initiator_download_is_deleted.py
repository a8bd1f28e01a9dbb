# variant: --same-origin
# variant: --sandbox
"""CLI18: an unlisted page's data: file is deleted if it targets the window of a listed page.

--control: the target is a new window. --same-origin: both pages have one origin.
--sandbox: a sandboxed frame of the unlisted page opens both, and the file has an HTTP URL.
"""

import sys

from common import IS_CONTROL, DelayedVerdictTest, run_isolated, wait_until

SANDBOX_SCRIPT = """new Promise((onload) => document.body.append(Object.assign(document.createElement('iframe'), {
    sandbox: 'allow-scripts allow-popups allow-popups-to-escape-sandbox allow-downloads',
    srcdoc: '<script>onmessage = ({data}) => open(...data)</script>',
    onload,
}))).then(() => {})"""


def run_test(directory):
    test = DelayedVerdictTest(directory, ["files.test/bad/"], ["--disable-popup-blocking"])
    tab_id = test.open_page("http://files.test/inbox" if "--same-origin" in sys.argv else "http://mail.test/")
    has_sandbox = "--sandbox" in sys.argv
    if has_sandbox:
        test.run_script(tab_id, SANDBOX_SCRIPT)

    def open_url(*arguments):
        script = "frames[0].postMessage(%s, '*')" if has_sandbox else "void open(...%s)"
        test.run_script(tab_id, script % list(arguments))

    open_url("http://files.test/bad/", "viewer")
    test.wait_for_tab("http://files.test/bad/")
    open_url("http://cdn.test/file.txt" if has_sandbox else "data:text/csv,1", "other" if IS_CONTROL else "viewer")
    names = ["file.txt"] if has_sandbox else ["download.csv"]
    assert wait_until(lambda: test.list_downloads() == names, 15), f"the files are {test.list_downloads()}"
    test.wait_for_verdict()
    return test.observe_loss(test.list_downloads)


run_isolated(run_test)
