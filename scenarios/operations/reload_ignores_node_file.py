"""OPS6: a reload must adopt a change of the node's own file, or log that it needs a restart.

The publisher gets a `feed_directory`, and a frontend's `certificate_file` is renewed. The control restarts both instead.
"""

import os
import re
import ssl
from pathlib import Path

from harness.cluster import start_fast_cluster
from harness.processes import run_shell
from harness.scenario import IS_CONTROL, print_log, run_scenario, wait_until


def write_certificate(name):
    run_shell(
        f"openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN={name} -keyout key.pem "
        "-out chain.pem && cat chain.pem key.pem >frontend.pem"
    )
    return ssl.PEM_cert_to_DER_cert(Path("chain.pem").read_text())


def edit_node_file(name, pattern, replacement):
    path = Path(f"cluster/nodes/{name}/config.toml")
    path.write_text(re.sub(pattern, replacement, path.read_text(), count=1))


def restart_node(cluster, name):
    """Returns what the node logs until it is ready."""
    offset = len(cluster.read_log(name))
    cluster.run_command("cluster down", name)
    cluster.launch_nodes(name)
    cluster.wait_until_ready([name])
    return cluster.read_log(name)[offset:]


def has_bug():
    cluster = start_fast_cluster()
    write_certificate("old.test")
    edit_node_file("a-frontend-0", "^", f'certificate_file = "{os.getcwd()}/frontend.pem"\n')
    restart_node(cluster, "a-frontend-0")
    expected_certificate = write_certificate("new.test")
    run_shell("mkdir feeds && echo new.example >feeds/feed.txt")
    edit_node_file("publisher-0", r"\[publisher\]\n", f'[publisher]\nfeed_directory = "{os.getcwd()}/feeds"\n')
    nodes, new_lines = cluster.get_launcher_nodes(), {}
    for name in ("publisher-0", "a-frontend-0"):
        new_lines[name] = restart_node(cluster, name) if IS_CONTROL else cluster.reload_node(name)
        print_log(f"{name}: {new_lines[name].strip()[-200:]}")
    host, port = nodes["a-frontend-0"]["address"].rsplit(":", 1)

    def is_listed():
        return run_shell("blindlist check --dir cluster new.example", check=False).returncode == 1

    is_adopted = {
        "publisher-0": wait_until(is_listed, 70, 2),
        "a-frontend-0": ssl.PEM_cert_to_DER_cert(ssl.get_server_certificate((host, int(port)))) == expected_certificate,
    }
    print_log(f"adopted: {is_adopted}")
    return any(not is_adopted[name] and not re.search("WARN|ERROR|restart", new_lines[name]) for name in is_adopted)


run_scenario(has_bug)
