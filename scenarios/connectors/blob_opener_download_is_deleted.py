# expected-failure: 1921
"""CLI18: the file of an unlisted page's blob: document is deleted if it targets a window with a listed page of its origin.

--control: the unlisted page opens and targets the window itself.
"""

from common import IS_CONTROL, DelayedVerdictTest, run_isolated

LINK_SCRIPT = (
    "document.body.innerHTML = '<a href=http://files.test/file.txt target=viewer>Link</a>'; document.links[0].click()"
)


def run_test(directory: str) -> bool:
    test = DelayedVerdictTest(directory, ["files.test/bad/"])
    tab_id = test.open_page("http://files.test/editor")
    if not IS_CONTROL:
        test.run_script(tab_id, "location = URL.createObjectURL(new Blob(['Preview'], {type: 'text/html'}))")
        test.wait_for_tab("blob:")
    test.run_script(tab_id, "void open('http://files.test/bad/', 'viewer')")
    test.wait_for_tab("http://files.test/bad/")
    test.run_script(tab_id, LINK_SCRIPT)
    test.wait_for_download("file.txt")
    test.wait_for_verdict()
    return test.observe_loss(test.list_downloads)


run_isolated(run_test)
