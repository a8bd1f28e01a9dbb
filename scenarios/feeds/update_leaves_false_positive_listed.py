# variant: --case=renewed_exception
# variant: --case=withdrawal
"""PUB1, PUB10: `publish --update` succeeds, and the URL that it unlists stays listed or returns.

The list has shop.example, v.example and ok.v.example. Each --case is one trigger:
  delete_and_exception (default): one update deletes ok.v.example and states its exception. The exception is dropped without a message.
  renewed_exception: an exception for ok.v.example with --expires-in, and then a permanent one. The entry returns at the expiry.
  withdrawal: a CSV update has the row `shop.example,false positive`. The row is reported as skipped.

Expected: the URL is `not_listed`. Broken: it is `listed`.
Control: only the permanent exception, or for a withdrawal the line with `"op":"delete"`.
"""

from harness.feed_cluster import write_file
from harness.maintained_cluster import MaintainedCluster
from harness.records import create_hosts
from harness.scenario import IS_CONTROL, get_option, run_scenario


def test_scenario():
    cluster, case = MaintainedCluster(), get_option("case", "delete_and_exception")
    cluster.start_cluster()
    cluster.run_at(
        None,
        "publish",
        write_file("list.txt", ["shop.example", "v.example", "ok.v.example"] + create_hosts("base", 200)),
    )
    host = "shop.example" if case == "withdrawal" else "ok.v.example"
    exception, delete = {"op": "upsert", "url": host, "exception": True}, {"op": "delete", "url": host}
    if case == "withdrawal":
        cluster.publish_update(
            [delete] if IS_CONTROL else ["url,status", "new.example,phishing", f"{host},false positive"]
        )
    elif case == "renewed_exception":
        if not IS_CONTROL:
            cluster.publish_update([exception], "--expires-in", "8s")
        cluster.publish_update([exception])
        cluster.wait_for_polls(6)
    else:
        cluster.publish_update([delete] * (not IS_CONTROL) + [exception])
    status = cluster.check_url(f"http://{host}/")
    return status != "not_listed", f"{host} is {status}"


run_scenario(test_scenario)
