"""CLI18: an unlisted host's own blob: document gets a warning if a listed page that it has opened embeds that host.

--control: the frame has another host.
"""

from common import IS_CONTROL, DelayedVerdictTest, run_isolated


def run_test(directory):
    test = DelayedVerdictTest(directory, ["listed.test/"])
    unlisted_tab_id = test.open_page("http://mail.test/")
    listed_tab_id = test.open_window(unlisted_tab_id, "http://listed.test/")
    test.add_frame(listed_tab_id, "http://other.test/widget" if IS_CONTROL else "http://mail.test/widget")
    test.run_script(unlisted_tab_id, "location = URL.createObjectURL(new Blob(['Mail'], {type: 'text/html'}))")
    test.wait_for_tab("blob:")
    test.wait_for_verdict()
    return test.observe_loss(lambda: test.find_tabs("blob:"))


run_isolated(run_test)
