# Blocks of the manual that stop at a failure

**Problem.** People paste the blocks into a shell that ignores errors ([bug 3103](bug-3103-blocks-ignore-failures.md)). The tests added `set -e` and redefined `break`, so they ran something else.

| Option | Result |
|---|---|
| `set -e` in the shell | The first failure closes the terminal, with its variables. |
| `&&` and `\|\| break` | A loop that ends with `break` succeeds, and every new line needs the operator. This is what had failed. |
| `( set -e; ... )` | Bash ignores it whenever a caller tests the status, as a script with `if` does. |
| A new shell for each block, `run_steps` | Chosen. One function enforces the rule in every context. |

**Stopping is not always right.** With one host down or revoked, a renewal must still reach the others, and a restore must start them. So `init push` and `init sign` exit with 1 when they have left out
only some hosts, and with 2 otherwise. `allow_partial` continues after 1, and the block fails at its end. Continuing after any failure was rejected: a party whose `init push --restore` is refused must not start its nodes while the others push.

**Repetition.** A test kills the shell before the first command, then before the second, and so on, on one deployment.
"Change the link profile" reads its progress from `group_move`. "Replace a root" is not repeatable: a guard would skip a second rotation that was meant, or overwrite the only root key with a stray file.

**Separate hosts.** The rehearsal gives each host its own site and data. Only the manuals of earlier releases still run in one directory for each party.
