"""PUB9: `publish a.txt b.txt` refuses a fall of 12% although both files keep their former end.

Control: one file has the same entries.
"""

from harness.feed_cluster import FeedCluster, write_file
from harness.records import create_hosts
from harness.scenario import IS_CONTROL, run_scenario


def test_scenario():
    cluster = FeedCluster()
    cluster.start_cluster(has_feed_directory=False)

    def publish_files(first, second):
        contents = [first + second] if IS_CONTROL else [first, second]
        paths = [write_file(f"{index}.txt", lines) for index, lines in enumerate(contents)]
        return cluster.log_command("publish", *paths, check=False).returncode

    first, second = create_hosts("a", 1000), create_hosts("b", 1000)
    assert publish_files(first, second) == 0
    exit_status = publish_files(first[240:], second)
    return exit_status != 0, f"the removal of the oldest 240 of 2000 entries exited with {exit_status}"


run_scenario(test_scenario)
