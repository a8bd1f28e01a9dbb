"""CLI17, bug 209: a port above 1023 gives answers only by HTTPS, with the certificate that the caller expects.

--control leaves out the idle connection, which never starts its handshake.
"""

import json
import socket
import ssl
import urllib.error
import urllib.request

from harness.agent import Agent
from harness.cluster import start_fleet
from harness.processes import run_command
from harness.scenario import IS_CONTROL, print_log, run_scenario, wait_until

ADDRESS = "127.0.0.1:9830"
# The command of docs/agent.md.
CREATE_CERTIFICATE = """openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 3650 -subj /CN=blindlist \\
    -addext subjectAltName=IP:127.0.0.1 -keyout agent.pem -out ca.pem && cat ca.pem >>agent.pem"""


def search_url(scheme: str, url: str, context: ssl.SSLContext | None = None) -> str:
    try:
        response = urllib.request.urlopen(
            f"{scheme}://{ADDRESS}/v5/urls:search?alt=json&urls={url}", None, 20, context=context
        )
        return "listed" if json.load(response).get("threats") else "not_listed"
    except urllib.error.HTTPError as error:
        return f"{error.code} {error.read().decode()}"
    except Exception as error:
        return f"failed: {error!r}"


def test_port() -> bool:
    cluster, setting = start_fleet(), f'safe_browsing_address = "{ADDRESS}"'
    agent = Agent("agent", cluster.client_file, [cluster.filter_directory], setting)
    assert wait_until(agent.is_protected, 30)
    plain_result = search_url("http", "unlisted.test")
    agent.stop_process()
    run_command("bash", "-ec", f"cd {agent.directory}; {CREATE_CERTIFICATE}")
    agent.extra_config += '\nsafe_browsing_certificate_file = "agent.pem"'
    agent.write_config(cluster.client_file, [cluster.filter_directory])
    agent.start_process()
    assert wait_until(agent.is_protected, 30)
    idle_connection = None if IS_CONTROL else socket.create_connection(("127.0.0.1", 9830))
    context = ssl.create_default_context(cafile=f"{agent.directory}/ca.pem")
    urls = ["listed-1.example", "unlisted.test", "listed-2.example/" + "a" * 100_000]
    results = [search_url("https", url, context) for url in urls]
    downgraded_result = search_url("http", "unlisted.test")
    print_log(f"{plain_result=} {results=} {downgraded_result=} {idle_connection=}")
    is_refused = plain_result.startswith("403") and "safe_browsing_certificate_file" in plain_result
    return not (is_refused and results == ["listed", "not_listed", "listed"] and downgraded_result.startswith("failed"))


run_scenario(test_port)
