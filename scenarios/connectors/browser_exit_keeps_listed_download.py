"""CLI18, CLI19: if the user closes the browser while a download is suspected (up to 33 s in fleet), the listed file stays on disk.

After a restart nothing checks it again, and the restored neutral tab shows "Checking this address" indefinitely.
--control closes the browser after the verdict.
"""

import json
import os
import time

from common import (
    EXTENSION_ID,
    IS_CONTROL,
    Browser,
    Cluster,
    PageServer,
    create_standard_response,
    run_isolated,
    wait_until,
)


def run_test(directory):
    cluster = Cluster(
        directory,
        ["listed.test/", "phase.test/"],
        ["--profile", "fleet", "--tick-ms", "8000", "--clients", "20", "--worker-threads", "1"],
    )
    PageServer(create_standard_response)
    browser = Browser(directory, cluster)
    # Change the location from "command line" to "unpacked", as "Load unpacked" stores it.
    browser.close_browser()
    preferences = json.load(open(browser.preferences_path))
    preferences["extensions"]["settings"][EXTENSION_ID]["location"] = 4
    with open(browser.preferences_path, "w") as file:
        json.dump(preferences, file)
    browser = Browser(directory, cluster, is_installed=True)
    # The next record arrives one tick after this result.
    assert cluster.run_command("check", "phase.test").returncode == 1
    browser.click_link("http://unlisted.test/", "http://listed.test/payload.txt")
    assert wait_until(
        lambda: browser.has_warning("suspected") and os.listdir(browser.download_directory) == ["payload.txt"], 5
    )
    if IS_CONTROL:
        assert wait_until(lambda: browser.has_warning("listed"), 30)
    time.sleep(1)
    browser.close_browser()
    browser = Browser(directory, cluster, None, True, ["--restore-last-session"])
    time.sleep(30)
    assert cluster.run_command("check", "http://listed.test/payload.txt").returncode == 1
    for tab_id, description in browser.describe_tabs().items():
        print(description, repr(browser.evaluate_script(tab_id, "document.body.innerText")))
    file_names = browser.take_downloads()
    print("files on disk:", file_names)
    return bool(file_names)


run_isolated(run_test)
