#!/usr/bin/env bash
# DUR8, OPS2: a store whose table and files are both damaged exits "and fetches it at the next start", so its unit must restart it.
# Trigger: a changed bit in the memory of this script's own store, and a damaged snapshot. Control: only the changed bit.
source "$(dirname "$0")/../harness/runbook.sh"
deploy_all
# Only the parent learns the exit status.
restart_nodes a a-store-0 && wait_until 60 is_party_ready a || fail_harness "a-store-0 is not ready"
pid=$(get_node_pid a-store-0)
if ! $is_control; then
    for file in "$(print_data_root a-store-0)"/data/*snapshot*; do printf damaged | dd of="$file" bs=1 seek=5000 conv=notrunc,nocreat status=none || fail_harness "no snapshot"; done
fi
python3 - "$pid" <<'END' || fail_harness "cannot change the memory"
import hashlib, re, sys
record_hash, change_count = hashlib.sha256(b"listed-5.example/").digest(), 0
with open(f"/proc/{sys.argv[1]}/mem", "r+b", buffering=0) as memory:
    for fields in [line.split() for line in open(f"/proc/{sys.argv[1]}/maps")]:
        if fields[1] == "rw-p" and fields[4] == "0":
            start, end = (int(address, 16) for address in fields[0].split("-"))
            memory.seek(start)
            for match in re.finditer(re.escape(record_hash), memory.read(end - start)):
                memory.seek(start + match.end() - 1)
                change_count += memory.write(bytes([record_hash[-1] ^ 1]))
sys.exit(change_count == 0)
END
run_publisher_command allow listed-5.example || fail_harness "allow failed"
sleep 10
tail -n 3 a/run/$site/a-store-0.log
is_party_ready a && report_pass "the store has repaired its table"
kill -0 "$pid" 2>/dev/null && fail_harness "the store runs but is not ready"
wait "$pid"
exit_status=$?
grep -q "^RestartPreventExitStatus=.*\b$exit_status\b" "$BLINDLIST_SRC/deploy/systemd/blindlist-g1@.service" &&
    report_bug "the store exited with $exit_status, after which its unit does not restart it"
report_pass "the unit restarts the store after exit status $exit_status"
