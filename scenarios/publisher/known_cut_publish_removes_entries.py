"""PUB9: `publish` of a file that is cut at a line end removes a tenth of the list, or a fifth if it adds an entry.

Control: the files are whole.
"""

from common import create_hosts, run_scenario


def run_case(cluster, is_control):
    cluster.start_cluster(has_feed_directory=False)
    hosts, removed_counts = create_hosts("base", 3000), []
    for additions, line_count in (([], 2700), (["new.example"], 2400)):
        cluster.publish_lines(hosts)
        cluster.publish_lines((additions + hosts)[: None if is_control else line_count], check=False)
        cluster.check_url(hosts[-1])
        removed_counts.append(len(hosts) - cluster.count_listed(hosts))
    return any(removed_counts), f"of 3000 entries, removed without and with an addition: {removed_counts}"


run_scenario(run_case)
