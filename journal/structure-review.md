# Review of the structure, and a second reading of the dependencies

The whole tree was searched with tools. The DPF, URL, load generator and driver code was read in full, with most of the table,
audit and simulation code and the link's cryptography. The DPF's result is in [dpf-half-tree.md](dpf-half-tree.md).

## Bad input that lost data

| Command | Fault | Now |
|---|---|---|
| `replay` | It truncated the history before it checked the slot count | Outputs are checked first and replaced at time 0 |
| `replay --publisher-socket` | It replaced the deployment's list, and then rejected a missing `--filter-source`, a past start time or an unwritable `--series` | These are checked before the list is touched |
| `replay`, `load` | An output could be an input file, or the other output | Refused |
| `audit --plot *.pcap` | The chart overwrote the first capture | It replaces only a chart |
| `workload` | A directory that could not be listed counted as empty | An error |
| `--max-refused-share NaN` | The check could not fail | Shares must be from 0 to 1 |

## Structure

| Search | Result |
|---|---|
| Runs of 6 equal or same-shape lines, in 459 files | 50 pairs. They were field lists, trait signatures and the generated C header, except for the nodes' status fields and two start-up sequences |
| Copies shorter than that, by reading | The CPU count (3 times), the default prefilter width (3), the default slot count (2), a schedule with a random phase (2) |
| Sentences repeated in the docs | None over 70 characters |
| Unused dependencies | Four entries of the workspace's list, and `proptest` in the server |
| Dependency direction | None points upwards. The client depends on `dpf`, `link`, `protocol`, `runtime`, `table` and `url` |
| Public items that nothing names | Three: a setter of the cluster's binary, a frame constant and a counter of the simulated disk |
| Functions over 70 lines | One, `DeploymentSpec::with_load`. `clippy::too_many_lines` now keeps the limit |
| Tests without an assertion | 12 candidates. Of the five that were read, all fail through a timeout or the simulator's checkers; the others use the same harnesses or write a fixture |
| Names | About 25 functions named by one vague verb, such as `advance`, and a few everyday words |
| Diary comments, paths of a development machine | None |

`unreachable_pub` was not enabled. It reports about 840 items that are `pub` inside a private module or type. The compiler already
finds dead code among those, so the change would only have made the lines longer. `CanonicalUrl::get_entry_expression` has no
caller outside tests, and stays because it is released.

## The code against what it relies on

No mismatch was found beyond those in [review-findings.md](review-findings.md). The specifications were not at hand, so the
first four rows rest on reading the code against what is known of them.

| Subject | Checked |
|---|---|
| Noise | A responder draws a new ephemeral key for each answer, so a replayed hello cannot repeat session keys. An initiator rebuilds its state from one ephemeral key, but its first message is cleartext, so it encrypts nothing twice |
| AES-GCM | The counter is 64 bits and only increases. The limit of 2^39 bytes counts both directions, though each has its own key. Client, listener and peer links all stop at it |
| UDP offload | `sendmmsg` may send part of a batch, and the loop continues from there. The control buffer holds both the segment size and the drop count. A short last segment is delivered |
| Reed-Solomon | The crate only multiplies by a matrix that this project computes, with the identity on top and at most 64 distinct points |
| Safe Browsing | 3,000 random URLs with unusual hosts, escapes, dot segments and backslashes (2,306 distinct results) have the same canonical form as their serialization by the WHATWG parser of Node.js 20. A link therefore matches the same entries before and after a browser parses it |

## A changed fault test

`object_name_with_a_false_digest_loads_no_file` failed once stores limited the other operator to one large object: the false
name took the quota, so the genuine name that followed as a control had to wait. An operator thereby delays only itself. Each name
now goes to a new store, so the quota can neither fail the control nor hide a loaded file, and the delta has a control too.

## aarch64

The tests of `blindlist-client`, `-dpf`, `-scan`, `-table` and `-url` pass under qemu-user with Rust 1.94, the newest cross toolchain
available. Those of `blindlist-link` use an API of Rust 1.95 and were not run.

```sh
export CARGO_TARGET_AARCH64_UNKNOWN_LINUX_GNU_LINKER=aarch64-linux-gnu-gcc CC_aarch64_unknown_linux_gnu=aarch64-linux-gnu-gcc
export CARGO_TARGET_AARCH64_UNKNOWN_LINUX_GNU_RUNNER='qemu-aarch64 -L /usr/aarch64-linux-gnu'
cargo test --ignore-rust-version --target aarch64-unknown-linux-gnu -p blindlist-client -p blindlist-dpf -p blindlist-scan
```

## Two mechanisms that stay

| Pair | Why it was not merged |
|---|---|
| The verifiers of `replay` and `load` | One checks each line of a history against the workload's files. The other adds up counts by version, so that many machines need neither a history nor a copy of the list. They share the runner, the sessions, the updater and the statistics |
| The simulator's cluster, and those of `tests/lookup_path/` and `tests/versions/` | They share the builder. Scripted stores allow thousands of clients, and the version tests compare the certificates on all disks every 10 ms, which a seed does not. So `random_faults.rs` stays too |
| The huge-page buffers of `scan` and `table` | One holds bytes from 2 MB, aligns its start and reports a failed mapping. The other is typed, maps from 16 MB and falls back to the heap |
| The locks of the replica's list, the worker's table and the scan | They must fail after a panic, because the value may be half updated. The others use `blindlist_runtime::lock` |
