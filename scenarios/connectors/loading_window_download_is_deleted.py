"""CLI18: an unlisted page's file is deleted if it targets a listed page's window that has not committed a document.

--control: the two pages use different window names.
"""

import socket

from common import IS_CONTROL, DelayedVerdictTest, run_isolated


def run_test(directory):
    test = DelayedVerdictTest(directory, ["files.test/bad/"])
    unlisted_tab_id = test.open_page("http://files.test/inbox")
    listed_tab_id = test.open_window(unlisted_tab_id, "http://files.test/bad/")
    # This server never responds.
    server = socket.create_server(("127.0.0.1", 8080))
    server.settimeout(15)
    test.run_script(listed_tab_id, f"void open('http://slow.test:8080/', '{'other' if IS_CONTROL else 'download'}')")
    _connection = server.accept()
    test.run_script(unlisted_tab_id, "void open('http://cdn.test/file.txt', 'download')")
    test.wait_for_download("file.txt")
    test.wait_for_verdict()
    return test.observe_loss(test.list_downloads)


run_isolated(run_test)
