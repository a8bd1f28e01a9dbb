"""OPS8, CLI5: every machine is lost, the service is restored from a backup on new addresses, and the clients get the new client.toml.

A running agent and a running embedded client never adopt it, because its version number is below that of the lost history.
--control publishes nothing after the backup, so the restored history has no lower number.
"""

import shutil
import time

from harness.agent import Agent
from harness.c_api import Client
from harness.scenario import IS_CONTROL, print_log, run_scenario, wait_until
from harness.sites import Sites, run_site_shell


def test_adoption():
    sites = Sites("--clients 100 --tick-ms 1000", record_count=5000)
    shutil.copy(sites.client_file, client_file := "client.toml")
    agent = Agent("agent", client_file, [sites.filter_directory])
    client = Client(client_file, [sites.filter_directory], "state")
    assert wait_until(lambda: agent.is_protected() and client.is_protected(), 40)
    run_site_shell("run_publisher_command export --seed-file - >publisher/$site/public/backup.seed")
    for index in range(0 if IS_CONTROL else 4):
        sites.publish_urls([f"lost-{index}.test"])
    if not IS_CONTROL:
        assert wait_until(
            lambda: agent.check_url("lost-3.test")["status"] == client.check_url("lost-3.test")["verdict"] == "listed",
            40,
        )
    print_log("before the loss:", agent.get_status())
    # "Replace a machine" for every host of both operators, and "Restore".
    run_site_shell("for host in {a,b}-{0,1,2}; do erase_host $host; done; erase_data publisher")
    assert wait_until(
        lambda: client.get_status()["cause"] == agent.get_status()["protection"].get("cause") == "operator_unreachable",
        30,
    )
    time.sleep(8)
    run_site_shell(r"""
        sed -i -E 's/"127\.0\.([12])\.([123])"/"127.0.\1.1\2"/' {a,b}/$site/site.toml
        for party in a b; do
            blindlist init push --dir $party/$site
            sign_offline $party
            send_files $party $party-{addresses,directory}.toml
        done
        send_files publisher backup.seed
        for party in publisher a b; do
            blindlist init restore --dir $party/$site --seed $party/$site/public/backup.seed \
                --root-key $party/offline/root.toml
            send_files $party $party-restore.toml
        done
        for party in publisher a b; do
            blindlist init push --dir $party/$site --restore --seed $party/$site/public/backup.seed
            start_nodes $party
        done
        wait_for_parties""")
    print_log("restored:", sites.publish_urls(["after-restore.test"]))
    assert open(client_file).read() != open(sites.client_file).read()
    agent.reload_config(sites.client_file, [sites.filter_directory])
    client.update_config(sites.client_file)
    new_agent = Agent("new-agent", sites.client_file, [sites.filter_directory])
    assert wait_until(lambda: new_agent.check_url("after-restore.test")["status"] == "listed", 40)
    print_log("new agent:", new_agent.check_url("after-restore.test"))
    has_adopted = wait_until(
        lambda: (
            agent.check_url("after-restore.test")["status"]
            == client.check_url("after-restore.test")["verdict"]
            == "listed"
        ),
        90,
    )
    for url in ("after-restore.test", "listed-1.example"):
        print_log("running agent:", agent.check_url(url))
        print_log("embedded client:", client.check_url(url))
    print_log(agent.get_status(), client.get_status())
    print(agent.read_log())
    return not has_adopted


run_scenario(test_adoption)
