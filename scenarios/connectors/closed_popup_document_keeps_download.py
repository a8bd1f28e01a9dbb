"""CLI18: a listed popup loads its blob: document in an opener of another origin and closes. The document's file stays.

--control: the popup stays open.
"""

from common import IS_CONTROL, DelayedVerdictTest, run_isolated

DOWNLOAD_SCRIPT = """Object.assign(document.createElement('a'), {
    download: 'file.txt', href: URL.createObjectURL(new Blob(['payload'])),
}).click()"""
BLOB = f"URL.createObjectURL(new Blob([`<script>{DOWNLOAD_SCRIPT}</script>`], {{type: 'text/html'}}))"


def run_test(directory: str) -> bool:
    test = DelayedVerdictTest(directory, ["files.test/bad/"])
    popup_tab_id = test.open_window(test.open_page("http://news.test/"), "http://files.test/bad/")
    test.run_script(popup_tab_id, f"opener.location = {BLOB}" + ("" if IS_CONTROL else "; setTimeout(close)"))
    test.wait_for_download("file.txt")
    test.wait_for_verdict()
    return not test.observe_loss(test.list_downloads)


run_isolated(run_test)
