"""OPS10: "Failing mirrors" must fire DownloadFailed, also while the updates are small enough for the links.

The only mirror stops, so each new client has no protection. The control adds an update of 5,000 records.
All times are a tenth of the defaults. It needs `prometheus`.
"""

from harness.agent import HostAgent
from harness.cluster import start_fast_cluster
from harness.processes import run_shell, start_process
from harness.prometheus import CANARY_LINES, Prometheus, list_target_groups
from harness.scenario import IS_CONTROL, print_log, require, run_scenario, wait_until

MIRROR_URL = "http://127.0.0.1:8080"


def has_bug():
    cluster = start_fast_cluster(options="--no-agent")
    mirror = start_process("python3 -m http.server --bind 127.0.0.1 --directory cluster/filters 8080", "mirror.log")
    with open("canary.toml", "w") as file:
        file.write(
            f'client_file = "cluster/public/client.toml"\napi_socket = "canary.sock"\nfilter_source = "{MIRROR_URL}"\n'
            f'management_address = "127.0.0.1:9001"\n{CANARY_LINES}'
        )
    start_process("blindlist agent --config canary.toml", "canary.log")
    prometheus = Prometheus("prometheus", 9090, list_target_groups(cluster) + [{"targets": ["127.0.0.1:9001"]}])
    require(
        wait_until(lambda: prometheus.run_query('blindlist_canary_unlisted_checks_total{result="correct"} > 0'), 60),
        "the canary does not answer",
    )
    mirror.kill()
    run_shell(
        f"seq -f new-%g.example {5000 if IS_CONTROL else 300} >update.txt && blindlist publish --update --dir cluster update.txt"
    )
    agent = HostAgent("agent", filter_source=MIRROR_URL)
    # 18 minutes at the default times, which is six times the `for` of the alert.
    wait_until(lambda: prometheus.list_fired_alerts("cause"), 108, 2)
    alerts = prometheus.list_fired_alerts()
    print_log(f"a new client: {agent.describe_status()}")
    print_log(f"alerts: {alerts}")
    require(agent.get_details()["protection"]["state"] != "protected", "the new client is protected without a mirror")
    return not any("DownloadFailed" in alert for alert in alerts)


run_scenario(has_bug)
