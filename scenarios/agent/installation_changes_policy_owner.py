"""EXT6, bug 3213: `extension install` and `uninstall` take the owner, group and ACL from an administrator's policy files.

One file has mode 0640 and the users' group, and the other admits a user by an ACL. With --control both belong to root.
"""

import json
import os
import struct
from pathlib import Path

from harness.processes import run_command
from harness.scenario import IS_CONTROL, print_log, run_scenario

USER_ID, GROUP_ID, NO_ID = 1500, 100, 0xFFFFFFFF
POLICIES = {
    Path("root/etc/firefox/policies/policies.json"): {"policies": {"DisableTelemetry": True}},
    Path("root/etc/chromium/policies/managed/company.json"): {"ExtensionInstallForcelist": ["a" * 32]},
}
# The tag, permissions and ID for the owner, a user, the group, the mask and others.
ACL_ENTRIES = [(1, 6, NO_ID), (2, 4, USER_ID), (4, 0, NO_ID), (16, 4, NO_ID), (32, 0, NO_ID)]


def read_permissions(path: Path) -> object:
    status = path.stat()
    return status.st_uid, status.st_gid, status.st_mode, {name: os.getxattr(path, name) for name in os.listxattr(path)}


def test_permissions() -> bool:
    for path, content in POLICIES.items():
        path.parent.mkdir(parents=True)
        path.write_text(json.dumps(content))
        path.chmod(0o640)
    if not IS_CONTROL:
        firefox_path, chromium_path = POLICIES
        os.chown(firefox_path, USER_ID, GROUP_ID)
        acl = struct.pack("<I", 2) + b"".join(struct.pack("<HHI", *entry) for entry in ACL_ENTRIES)
        os.setxattr(chromium_path, "system.posix_acl_access", acl)
    Path("agent.toml").write_text("client_file = 'client.toml'\napi_socket = 'agent.sock'\n")
    states = [list(map(read_permissions, POLICIES))]
    for arguments in (["install", "--config", "agent.toml"], ["uninstall"]):
        run_command("blindlist", "extension", *arguments, "--root", "root")
        states.append(list(map(read_permissions, POLICIES)))
    print_log(states)
    return states != [states[0]] * 3


run_scenario(test_permissions)
