# variant: --listed-popup
"""CLI18: a listed page's frame opens a named empty window and downloads a file there. It stays, with no unlisted tab open.

--listed-popup: the listed page instead opens a listed page with its frame's origin, whose own script downloads the file.
--control: the window has no name, or with --listed-popup the frame has another origin.
"""

import sys

from common import IS_CONTROL, DelayedVerdictTest, run_isolated, wait_until


def run_test(directory):
    test = DelayedVerdictTest(directory, ["www.files.test/", "files.test/bad/"])
    listed_tab_id = test.open_page("http://www.files.test/")
    if "--listed-popup" in sys.argv:
        test.add_frame(listed_tab_id, "http://other.test/widget" if IS_CONTROL else "http://files.test/bad/widget")
        popup_tab_id = test.open_window(listed_tab_id, "http://files.test/bad/page")
        test.run_script(popup_tab_id, "location = 'http://cdn.test/file.txt'")
    else:
        browser = test.browser
        test.add_frame(listed_tab_id, "http://files.test/widget")
        frame_id = browser.call_in_tab(listed_tab_id, "Page.getFrameTree")["frameTree"]["childFrames"][0]["frame"]["id"]
        session_id = browser.call_method("Target.attachToTarget", targetId=listed_tab_id, flatten=True)["sessionId"]
        context_id = browser.call_method("Page.createIsolatedWorld", session_id, frameId=frame_id)["executionContextId"]

        def run_in_frame(script):
            browser.call_method(
                "Runtime.evaluate", session_id, expression=script, contextId=context_id, userGesture=True
            )

        def count_empty_tabs():
            return sum(target["url"] == "about:blank" for target in browser.list_targets())

        previous_count = count_empty_tabs()
        run_in_frame(f"void (popup = open('about:blank', '{'' if IS_CONTROL else 'download'}'))")
        assert wait_until(lambda: count_empty_tabs() > previous_count, 15), "no empty document was committed"
        run_in_frame("popup.location = 'http://cdn.test/file.txt'")
    test.wait_for_download("file.txt")
    test.wait_for_verdict()
    return not wait_until(lambda: not test.list_downloads(), 15)


run_isolated(run_test)
