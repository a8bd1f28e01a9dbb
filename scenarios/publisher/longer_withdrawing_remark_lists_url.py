"""PUB7 (bug 1007): a line whose remark withdraws its URL does not list that URL.

Trigger: the remark has further words. Control: it is only `false positive`.
"""

from common import create_hosts, run_scenario

REMARKS = ["false positive (ticket 7)", "status: false positive", "false positive 2026-01-01", "removed 2026-01-01"]


def run_case(cluster, is_control):
    cluster.start_cluster(has_feed_directory=False)
    remarks = ["false positive"] if is_control else REMARKS
    urls = [f"https://{host}/login" for host in create_hosts("site", len(remarks))]
    lines = [f"{url},phishing,{remark}" for url, remark in zip(urls, remarks, strict=True)]
    cluster.publish_lines(create_hosts("other", 50) + lines, "--allow-shrink")
    count = sum(cluster.check_url(url) == "listed" for url in urls)
    return count > 0, f"{count} of {len(urls)} withdrawn URLs are listed"


run_scenario(run_case)
