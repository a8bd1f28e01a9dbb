"""OPS3, PRE3: the nginx configuration of docs/prefilter.md must serve the files of a publisher that the unit runs.

The nodes run with the User, UMask and StateDirectoryMode of deploy/systemd/blindlist-g1@.service, and with the default
data root. nginx runs as www-data, as Debian's does. The control uses systemd's defaults, 0022 and 0755.
"""

import re
from pathlib import Path

from harness.agent import HostAgent
from harness.processes import run_shell, start_process
from harness.runbook import Runbook, read_unit_setting
from harness.scenario import IS_CONTROL, SOURCE_DIRECTORY, print_log, require, run_scenario, wait_until


def has_bug():
    user = read_unit_setting("User")
    umask, mode = (None, None) if IS_CONTROL else (read_unit_setting("UMask"), read_unit_setting("StateDirectoryMode"))
    run_shell(f"""mkdir -p /run/root/etc; cp /etc/passwd /etc/group /run/root/etc/
        systemd-sysusers --root /run/root - <{(SOURCE_DIRECTORY / "deploy/systemd/sysusers.conf")}
        for name in passwd group; do mount --bind /run/root/etc/$name /etc/$name; done
        mount -t tmpfs -o mode=755 none /var/lib; install -d -o {user} -g {user} /var/lib/blindlist; chown {user} .""")
    runbook = Runbook(
        prefix=f"setpriv --reuid {user} --regid {user} --init-groups",
        overrides=f"""
        rehearsal_options=("${{rehearsal_options[@]:0:2}}")
        start_node() {{
            install -d -m {mode or "0755"} /var/lib/blindlist/g1/${{1##*/}}
            (umask {umask or "0022"}; start_process "$1" node --config "$2")
        }}""",
    )
    runbook.run_sections("Plan", "Create the sites", "Sign the first version", "Start the servers")

    block = re.search(r"^```nginx\n(.*?)^```", (SOURCE_DIRECTORY / "docs/prefilter.md").read_text(), re.M | re.S)[1]
    block = re.sub(r" *ssl_certificate.*\n", "", block).replace("443 ssl", "127.0.0.1:8080")
    block = block.replace("/usr/share/blindlist/", f"{(SOURCE_DIRECTORY / 'deploy/nginx')}/")
    root = re.search(r"root (.*);", block)[1]
    require(wait_until(Path(root, "filter.pointer").exists, 30), f"{root} has no filter.pointer")
    Path("/var/lib/nginx").mkdir()
    Path("nginx.conf").write_text(
        f"user www-data; daemon off; pid /run/nginx.pid; events {{}} http {{ access_log off; {block} }}"
    )
    start_process(f"nginx -e stderr -c {Path.cwd()}/nginx.conf", "nginx.log")

    def fetch_code():
        return run_shell(
            "curl -s -o /dev/null -w '%{http_code}' http://127.0.0.1:8080/filter.pointer", check=False
        ).stdout

    require(wait_until(lambda: fetch_code() != "000", 10), "nginx does not respond")
    print_log(run_shell(f"stat -c '%a %U:%G %n' {root}/.. {root} {root}/filter.pointer").stdout)
    print_log(f"GET /filter.pointer: {fetch_code()}")

    agent = HostAgent("agent", client_file="publisher/g1/public/client.toml", filter_source="http://127.0.0.1:8080")
    is_protected = wait_until(lambda: agent.get_details().get("protection") == {"state": "protected"}, 25)
    print_log(f"agent: {agent.describe_status()}")
    print_log(f"check: {agent.run_check('https://www.unlisted.example/a/b/c.html?query')}")
    return not is_protected


run_scenario(has_bug)
