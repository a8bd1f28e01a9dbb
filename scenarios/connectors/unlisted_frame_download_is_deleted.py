"""CLI18: an unlisted frame's file is deleted if it targets the window of a listed page with the frame's origin.

--control: the frame navigates no other window.
"""

from common import IS_CONTROL, DelayedVerdictTest, run_isolated


def run_test(directory):
    test = DelayedVerdictTest(directory, ["files.test/bad/"])
    unlisted_tab_id = test.open_page("http://www.files.test/")
    test.add_frame(unlisted_tab_id, "http://files.test/widget")
    frame_id = test.browser.call_in_tab(unlisted_tab_id, "Page.getFrameTree")["frameTree"]["childFrames"][0]["frame"][
        "id"
    ]
    session_id = test.browser.call_method("Target.attachToTarget", targetId=unlisted_tab_id, flatten=True)["sessionId"]
    world = test.browser.call_method("Page.createIsolatedWorld", session_id, frameId=frame_id)

    def run_in_frame(script):
        context_id = world["executionContextId"]
        test.browser.call_method(
            "Runtime.evaluate", session_id, expression=script, contextId=context_id, userGesture=True
        )

    run_in_frame("void open('http://files.test/bad/', 'viewer')")
    test.wait_for_tab("http://files.test/bad/")
    run_in_frame(f"void open('http://cdn.test/file.txt', '{'_self' if IS_CONTROL else 'viewer'}')")
    test.wait_for_download("file.txt")
    test.wait_for_verdict()
    return test.observe_loss(test.list_downloads)


run_isolated(run_test)
