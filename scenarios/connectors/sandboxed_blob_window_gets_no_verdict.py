# expected-failure: 1920
"""CLI18: a window that a sandboxed blob: frame of a listed page opens and writes gets no verdict.

--control: the frame has `srcdoc` instead of a blob: URL.
"""

from common import IS_CONTROL, DelayedVerdictTest, run_isolated, wait_until

HTML = """'<script>onload = () => open().document.write("<title>Login</title>")</script>'"""
SOURCE = f"srcdoc: {HTML}" if IS_CONTROL else f"src: URL.createObjectURL(new Blob([{HTML}], {{type: 'text/html'}}))"
FRAME_SCRIPT = f"""void document.body.append(Object.assign(document.createElement('iframe'), {{
    sandbox: 'allow-scripts allow-popups allow-popups-to-escape-sandbox',
    {SOURCE},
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
