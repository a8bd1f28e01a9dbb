# expected-failure: 1920
"""CLI18: a window that a sandboxed blob: frame of a listed page opens and writes gets no verdict.

--control: the frame has `allow-same-origin`, so that its origin is not opaque.
"""

from common import IS_CONTROL, DelayedVerdictTest, run_isolated, wait_until

SANDBOX = "allow-scripts allow-popups allow-popups-to-escape-sandbox" + (" allow-same-origin" if IS_CONTROL else "")
FRAME_SCRIPT = f"""void document.body.append(Object.assign(document.createElement('iframe'), {{
    sandbox: '{SANDBOX}',
    src: URL.createObjectURL(new Blob(
        ['<script>onload = () => open().document.write("<title>Login</title>")</script>'], {{type: 'text/html'}},
    )),
}}))"""


def run_test(directory: str) -> bool:
    test = DelayedVerdictTest(directory, ["listed.test/"], ["--disable-popup-blocking"])

    def find_login_windows() -> list[dict]:
        return [target for target in test.browser.list_targets() if target["title"] == "Login"]

    test.run_script(test.open_page("http://listed.test/"), FRAME_SCRIPT)
    assert wait_until(find_login_windows, 15), "no window has the title Login"
    test.wait_for_verdict()
    return not test.observe_loss(find_login_windows)


run_isolated(run_test)
