# expected-failure: 2265
"""CLI18: a listed page keeps a file with any name and content by prefixing the 8 bytes of the PNG signature.

The link is in a frame's initial empty document, which has no content script. --control: the file lacks the signature.
"""

from common import IS_CONTROL, DelayedVerdictTest, run_isolated

SIGNATURE = "" if IS_CONTROL else r"\x89PNG\r\n\x1a\n"
FRAME_SCRIPT = "document.body.append(Object.assign(document.createElement('iframe'), {src: 'javascript:0'}))"
DOWNLOAD_SCRIPT = f"""Object.assign(frames[1].document.createElement('a'), {{
    href: 'data:image/png;base64,' + btoa('{SIGNATURE}<script>document.write("Login")</script>'),
    download: 'invoice.html',
    referrerPolicy: 'no-referrer',
}}).click()"""


def run_test(directory: str) -> bool:
    # As for an HTTPS page, the browser then completes the download without a prompt.
    options = ["--unsafely-treat-insecure-origin-as-secure=http://listed.test"]
    test = DelayedVerdictTest(directory, ["listed.test/"], options)
    tab_id = test.open_page("http://listed.test/")
    test.add_frame(tab_id, "http://ads.test/")
    test.run_script(tab_id, FRAME_SCRIPT)
    test.run_script(tab_id, DOWNLOAD_SCRIPT)
    test.wait_for_download("invoice.html")
    test.wait_for_verdict()
    return not test.observe_loss(test.list_downloads)


run_isolated(run_test)
