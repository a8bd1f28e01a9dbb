"""PUB6, PUB7: a numeric `updated_by` column is read as a time, so a listing by user 42 supersedes its withdrawal by user 7.

Control: the column's name is `analyst`.
"""

from common import create_hosts, run_scenario


def run_case(cluster, is_control):
    cluster.start_cluster(has_feed_directory=False)
    rows = [f"url,status,{'analyst' if is_control else 'updated_by'}"] + [
        f"https://{host}/login,confirmed,42" for host in create_hosts("site", 20)
    ]
    cluster.publish_lines(rows + ["https://site-3.example/login,false positive,7"], "--allow-shrink")
    status = cluster.check_url("https://site-3.example/login")
    return status == "listed", f"the withdrawn URL is {status}"


run_scenario(run_case)
