"""PUB6, PUB7 (bug 1006): a withdrawal wins unless the listing is certainly newer.

Trigger: the dates are DDMMYYYY or MMDDYYYY, or the withdrawal has the zero time of MySQL, Go or Unix.
Control: the dates are YYYYMMDD, and an unset time is empty.
"""

from common import run_scenario

ZERO_TIMES = ["0000-00-00 00:00:00", "0001-01-01T00:00:00Z", "1970-01-01T00:00:00Z"]


def run_case(cluster, is_control):
    cluster.start_cluster(has_feed_directory=False)
    times = [("31012026", "01022026"), ("12312025", "01012026")] + [("2026-01-01", time) for time in ZERO_TIMES]
    if is_control:
        times = [("20260131", "20260201"), ("2026-01-01", "")]
    rows, urls = ["url,status,updated", "https://other.example/login,online,"], []
    for index, (listing_time, withdrawal_time) in enumerate(times):
        urls.append(f"https://site-{index}.example/login")
        rows += [f"{urls[-1]},online,{listing_time}", f"{urls[-1]},false positive,{withdrawal_time}"]
    cluster.publish_lines(rows, "--allow-shrink")
    count = sum(cluster.check_url(url) == "listed" for url in urls)
    return count > 0, f"{count} of {len(urls)} withdrawn URLs are listed"


run_scenario(run_case)
