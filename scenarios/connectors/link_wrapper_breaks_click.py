"""The extension makes `link.click()` throw in an unlisted page's empty frame that wraps the inherited method.

--control: the frame has a URL, so the extension does not change it.
"""

from common import IS_CONTROL, DelayedVerdictTest, run_isolated

CLICK_SCRIPT = """frames[0].eval(`try {
    const link = document.createElement('a'), {click} = link;
    HTMLElement.prototype.click = function () { return click.call(this); };
    link.click();
    'clicked';
} catch (error) { String(error); }`)"""


def run_test(directory: str) -> bool:
    test = DelayedVerdictTest(directory, ["listed.test/"])
    tab_id = test.open_page("http://unlisted.test/")
    test.add_frame(tab_id, "http://unlisted.test/frame" if IS_CONTROL else "about:blank")
    print("result:", result := test.run_script(tab_id, CLICK_SCRIPT))
    assert result, "the script did not run"
    return result != "clicked"


run_isolated(run_test)
