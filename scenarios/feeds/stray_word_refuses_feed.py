# variant: --case=double_spaced
"""PUB3: one or two stray words do not refuse a whole plain list as a report.

Trigger: the next file of a watched list has 10 new hosts. Each --case adds malformed lines:
  word (default): the line `reference` amid 3,000 hosts, with no blank line around it.
  double_spaced: `null` and `undefined` amid 150 hosts, whose lines end in CR CR LF.
Expected: malformed lines are skipped and reported, and the 10 hosts are listed.
Control: the file has only the stray word `null`.
"""

from harness.feed_cluster import FeedCluster
from harness.records import create_hosts
from harness.scenario import IS_CONTROL, get_option, run_scenario


def test_scenario() -> tuple[bool, str]:
    cluster, is_double_spaced = FeedCluster(), get_option("case", "word") == "double_spaced"
    cluster.start_cluster()
    base, added = create_hosts("base", 150 if is_double_spaced else 3000), create_hosts("added", 10)
    words = ["null"] if IS_CONTROL else ["null", "undefined"] if is_double_spaced else ["reference"]
    terminator = "\r\r\n" if is_double_spaced else "\n"
    cluster.import_feed("feed.txt", "".join(line + terminator for line in base).encode())
    lines = base[:100] + words + added + base[100:]
    cluster.write_feed("feed.txt", "".join(line + terminator for line in lines).encode())
    listed_count = cluster.count_listed(added)
    return listed_count != 10, f"{listed_count} of 10 new hosts are listed; faults: {cluster.get_faults()}"


run_scenario(test_scenario)
