# variant: --left
"""CLI18: an unlisted popup loads its blob: document in its opener and closes. A listed sibling gets the file deleted.

--left: the listed popup closes, and the unlisted one navigates to another origin. --control: both stay open.
"""

import sys

from common import IS_CONTROL, DelayedVerdictTest, run_isolated

DOWNLOAD_SCRIPT = """Object.assign(document.createElement('a'), {
    download: 'file.txt', href: URL.createObjectURL(new Blob(['payload'])),
}).click()"""
BLOB = f"URL.createObjectURL(new Blob([`<script>{DOWNLOAD_SCRIPT}</script>`], {{type: 'text/html'}}))"
# The opener's listener delays its navigation, so that the popup's own one ends first.
DELAY_SCRIPT = "onbeforeunload = () => { for (const end = Date.now() + 700; Date.now() < end; ); }"


def run_test(directory: str) -> bool:
    test = DelayedVerdictTest(directory, ["files.test/bad/"])
    test.open_page("http://files.test/bad/unrelated")
    tab_id = test.open_page("http://news.test/")
    test.run_script(tab_id, "void open('http://files.test/bad/popup', 'listed')")
    test.wait_for_tab("http://files.test/bad/popup")
    popup_tab_id = test.open_window(tab_id, "http://files.test/editor")
    test.run_script(tab_id, DELAY_SCRIPT)
    exit_script = "open('', 'listed').close(); location = 'http://other.test/'" if "--left" in sys.argv else "close()"
    test.run_script(
        popup_tab_id, f"opener.location = {BLOB}" + ("" if IS_CONTROL else f"; setTimeout(() => {{ {exit_script} }})")
    )
    test.wait_for_download("file.txt")
    test.wait_for_verdict()
    return test.observe_loss(test.list_downloads)


run_isolated(run_test)
