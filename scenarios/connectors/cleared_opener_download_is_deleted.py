"""CLI18: an unlisted page's file is deleted if it targets a listed page's window whose `opener` it has cleared.

--control: `opener` stays set.
"""

from common import IS_CONTROL, DelayedVerdictTest, run_isolated


def run_test(directory):
    test = DelayedVerdictTest(directory, ["files.test/bad/"])
    tab_id = test.open_page("http://files.test/inbox")
    test.run_script(tab_id, f"open('http://files.test/bad/', 'viewer').{'unused' if IS_CONTROL else 'opener'} = null")
    test.wait_for_tab("http://files.test/bad/")
    test.run_script(tab_id, "void open('http://cdn.test/file.txt', 'viewer')")
    test.wait_for_download("file.txt")
    test.wait_for_verdict()
    return test.observe_loss(test.list_downloads)


run_isolated(run_test)
