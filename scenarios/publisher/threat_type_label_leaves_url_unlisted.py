"""PUB5, PUB7 (bug 2142): a page of a plain list is listed if its label is a threat type of Safe Browsing or ThreatFox.

Control: the label is `phishing`.
"""

from common import create_hosts, run_scenario

LABELS = ["SOCIAL_ENGINEERING", "UNWANTED_SOFTWARE", "POTENTIALLY_HARMFUL_APPLICATION", "payload_delivery"]


def run_case(cluster, is_control):
    cluster.start_cluster(has_feed_directory=False)
    pages = [f"{host}/login" for host in create_hosts("lure", len(LABELS))]
    lines = [f"https://{page},{'phishing' if is_control else label}" for page, label in zip(pages, LABELS, strict=True)]
    cluster.publish_lines([f"https://{host}/kit" for host in create_hosts("base", 50)] + lines)
    count = cluster.count_listed(pages)
    return count < len(pages), f"{count} of {len(pages)} pages are listed; the first is {cluster.check_url(pages[0])}"


run_scenario(run_case)
