"""CLI18: a listed page that navigates from one of its blob: URLs to the next for 3 s cancels the warning permanently.

--control: the page navigates to one blob: URL and stays there.
"""

import time

from common import IS_CONTROL, Browser, Cluster, PageServer, run_isolated

NAVIGATION_DURATION_MS = 0 if IS_CONTROL else 3000
PAGE = """<script>
function openBlob(endTime) {
  const html = `<h1>Listed page</h1><script>if (Date.now() < ${endTime}) (${openBlob})(${endTime})<` + "/script>";
  location = URL.createObjectURL(new Blob([html], { type: "text/html" }));
}
openBlob(Date.now() + DURATION_MS);
</script>""".replace("DURATION_MS", str(NAVIGATION_DURATION_MS))


def run_test(directory):
    trial_count, failure_count = 8, 0
    cluster = Cluster(directory, [f"listed{index}.test/" for index in range(trial_count)], ["--prefilter"])
    PageServer(lambda host, path: (200, {}, PAGE) if host.startswith("listed") else None)
    browser = Browser(directory, cluster)
    for index in range(trial_count):
        tab_id = browser.click_link("http://clean.test/", f"http://listed{index}.test/")
        time.sleep(6)
        tabs, text = (
            list(browser.describe_tabs().values()),
            browser.evaluate_script(tab_id, "origin + ' ' + document.body.innerText.slice(0, 40)"),
        )
        print(f"trial {index}: tabs {tabs}, content {text!r}")
        failure_count += not browser.has_warning() and "Listed page" in (text or "")
        browser.close_tabs()
    print(f"{failure_count} of {trial_count} listed pages stayed open without a warning")
    return failure_count > 0


run_isolated(run_test)
