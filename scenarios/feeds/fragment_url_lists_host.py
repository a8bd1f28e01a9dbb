"""PUB5: a URL whose route is in its fragment lists the whole host, without a report. Control: the route is in the path."""

from common import run_scenario


def run_case(cluster, is_control):
    cluster.start_cluster()
    cluster.publish_lines(
        ["https://base.example/a", "https://shared.example/" + ("" if is_control else "#/") + "form/evil"]
    )
    record = cluster.get_record("shared.example/")
    return bool(record), f"record of shared.example/: {record}"


run_scenario(run_case)
