"""The three parties of docs/operations.md on one machine, with the stand-ins of deploy/rehearsal.sh."""

import re
import time
import tomllib
from collections.abc import Mapping, Sequence
from pathlib import Path

from harness.agent import MonitoredAgent
from harness.network import JsonObject, disable_segmentation_offload, fetch_status
from harness.processes import Result, run_shell
from harness.records import THREAT_TYPES, encode_lines, encode_url_update
from harness.scenario import require

SHELL_PRELUDE = """source "$REHEARSAL"; site=g1
sign_offline() {
    copy_site $1/$site $1/medium/$site
    blindlist init sign --dir $1/medium/$site --root-key $1/offline/root.toml "${@:2}"
    copy_site $1/medium/$site $1/$site
}
update_parties() { for party in publisher a b; do blindlist init push --dir $party/$site; reload_nodes $party; done; }
wait_for_parties() { for party in publisher a b; do blindlist status --dir $party/$site --wait "${1:-90}"; done; }
run_publisher_command() { on_host publisher blindlist "$@" --config $site/nodes/publisher-0/config.toml; }
"""


def run_site_shell(script: str, check: bool = True) -> Result:
    """Runs script with the functions of the runbook, and appends its output to commands.log."""
    result = run_shell(SHELL_PRELUDE + script, check, timeout_seconds=None)
    with open("commands.log", "a") as log_file:
        log_file.write(f"### {time.time():.1f} {script}\n{result.stdout}{result.stderr}")
    return result


def create_plan(plan_options: str, spec_fields: Mapping[str, object]) -> JsonObject:
    """Plans three hosts for each operator without a benchmark, replaces spec_fields in spec.toml, and returns that."""
    run_shell(f"blindlist plan --machines 3 --machine-cpus 2 --scan-rate 1 {plan_options} --output plan")
    path = Path("plan/spec.toml")
    for name, value in spec_fields.items():
        text, count = re.subn(rf"(?m)^{name} = .*", f"{name} = {value}", path.read_text())
        require(count == 1, f"spec.toml has no field {name}")
        path.write_text(text)
    return tomllib.loads(path.read_text())


def create_sites(first_list: bytes, network: str = "127.0", edit_command: str = "true") -> None:
    """Signs the sites and the first version. edit_command may change the new site.toml of $party."""
    Path("first.jsonl").write_bytes(first_list)
    run_site_shell(f"""network={network}
        for party in publisher a b; do
            blindlist init site --dir $party/$site --party $party --plan plan --addresses <(print_addresses) \\
                --base-port 20000 "${{rehearsal_options[@]}}"
            {edit_command}
            blindlist init push --dir $party/$site; sign_offline $party --new-root
        done
        for party in a b; do send_files $party $party-{{root,addresses,directory}}.toml; done
        blindlist init push --dir publisher/$site
        on_host publisher blindlist init seed --dir $site --list - <first.jsonl >publisher/$site/public/first.seed
        send_files publisher publisher-{{root,addresses,generation}}.toml first.seed""")


def start_servers() -> None:
    """Also keeps the first client file as client.toml."""
    run_site_shell("""for party in a b; do blindlist init push --dir $party/$site --seed $party/$site/public/first.seed; done
        for party in publisher a b; do start_nodes $party; done
        wait_for_parties 60
        cp publisher/$site/public/client.toml client.toml""")


def get_host_directory(node: str) -> str:
    """Returns the directory of the node's host, which has the subdirectories g1 and data."""
    return run_site_shell(f"print_node_directory {node}").stdout.strip()


def read_management_address(config_path: str) -> str:
    return str(tomllib.loads(Path(config_path).read_text())["management_address"])


class Sites:
    """A running deployment with one publisher and the records listed-N.example."""

    def __init__(self, plan_options: str, record_count: int = 1000) -> None:
        disable_segmentation_offload()
        # The publisher replaces client_file with each new directory.
        self.client_file, self.first_client_file = Path("publisher/g1/public/client.toml"), Path("client.toml")
        self.filter_directory = Path("publisher/data/g1/publisher-0/filters").absolute()
        self.spec = create_plan(f"--publishers 1 --records 10000 {plan_options}", {})
        self.tick_seconds: float = self.spec["generation"]["request_interval_ms"] / 1000
        self.agents: list[MonitoredAgent] = []
        create_sites(
            encode_lines(
                {
                    "url": f"listed-{index}.example/",
                    "threat_type": THREAT_TYPES[index % 4],
                    "detail": f"synthetic record {index}",
                }
                for index in range(record_count)
            )
        )
        start_servers()

    def add_agent(self) -> MonitoredAgent:
        filter_source = self.filter_directory if "prefilter_bits" in self.spec["generation"] else None
        self.agents.append(MonitoredAgent(len(self.agents), self.first_client_file, filter_source))
        return self.agents[-1]

    def get_details(self, name: str) -> JsonObject:
        """name is a node of an operator."""
        return dict(fetch_status(read_management_address(f"{name[0]}/g1/nodes/{name}/config.toml")).get("details", {}))

    def publish_urls(self, added: Sequence[str] = (), removed: Sequence[str] = ()) -> str:
        """Returns the output of `publish`."""
        Path("update.jsonl").write_bytes(encode_url_update(added, removed))
        return run_site_shell('run_publisher_command publish --update --timeout 90 "$PWD/update.jsonl"').stdout.strip()

    def add_cell(self) -> None:
        run_site_shell("""for party in a b; do
                blindlist init cell 1 --dir $party/$site --addresses <(print_addresses) >>$party/$site/site.toml
                sed -i 's/^cells = .*/cells = [0, 1]/' $party/$site/site.toml
                blindlist init push --dir $party/$site; sign_offline $party; blindlist init push --dir $party/$site
                reload_nodes $party "$party-store-*"
                start_nodes $party --host=$party-{0,1,2}-c1
                blindlist status --dir $party/$site --wait 60
                send_files $party $party-directory.toml; done
            update_parties""")

    def drain_cell(self, cell_index: int) -> None:
        run_site_shell(f"""for party in a b; do
                sed -i 's/^drained_cells = .*/drained_cells = [{cell_index}]/' $party/$site/site.toml
                sign_offline $party; send_files $party $party-directory.toml; done
            update_parties""")
