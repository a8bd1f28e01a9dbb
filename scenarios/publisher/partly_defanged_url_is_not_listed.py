"""PUB5, PUB7: a defanged entry without `hxxp` and with brackets only in its path is hashed with the brackets, without a report.

Control: the same lines with `hxxp`.
"""

import json

from common import create_hosts, run_scenario


def run_case(cluster, is_control):
    cluster.start_cluster()
    lines = ["http://one.example/invoice[.]exe", "http://two.example/login[dot]php"]
    lines = [line.replace("http", "hxxp") if is_control else line for line in lines]
    result = cluster.publish_lines(create_hosts("other", 30) + lines, "--update")
    missing_count = sum(
        cluster.check_url(url) != "listed" for url in ("http://one.example/invoice.exe", "http://two.example/login.php")
    )
    skipped_count = json.loads(result.stdout)["skipped"]
    return (
        missing_count > skipped_count,
        f"{missing_count} of 2 URLs are not listed, and {skipped_count} lines are reported",
    )


run_scenario(run_case)
