"""PUB5, PUB7: the line `URL,phishing` in a plain list is listed whole, so the URL is `not_listed` after exit status 0.

Control: the line is only the URL.
"""

from common import create_hosts, run_scenario


def run_case(cluster, is_control):
    cluster.start_cluster(has_feed_directory=False)
    url = "https://lure.example/login"
    lines = [f"https://{host}/kit" for host in create_hosts("base", 50)]
    if cluster.publish_lines(lines + [url if is_control else url + ",phishing"], check=False).returncode:
        return False, "the file is refused"
    cluster.check_url(url + ",phishing")
    status = cluster.check_url(url)
    return status != "listed", f"after `publish` has exited with 0, the URL is {status}"


run_scenario(run_case)
