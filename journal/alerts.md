# One alert for each fault

The rules had been tested only against invented series. Of the simulator's faults, only a dead process, a disk fault, a wrong worker and altered shares had
an alert of their own. A partition, packet loss, a flood, a crash, a lost disk, a wrong clock, slow jobs, a second publisher and a withheld version had none.

## Design

- **Causes and impact.** A dead worker rightly also fires `NoSpareShard`. So each rule has a `kind`, and the check demands exactly one alert of kind `cause`,
  with the right node. Inhibition rules of Alertmanager were the alternative; they need a second program, and the check would not cover them.
- **Links.** Every link sends in every tick, so a rate of zero is a fault, and gaps in the authenticated counters are loss. Comparing the sender's count
  with the receiver's would need both parties' metrics in one Prometheus.
- **Crashes.** A restart looks like an upgrade, so a file marks a data directory whose process has not returned from `main`.
- **Old disks.** A store cannot tell an old disk from a current one, but Prometheus remembers the version of its previous process.
- **A malicious operator** is not scraped. The canary exports what each operator claims. The simulator's adversaries run on real sockets for this.

## What real processes showed

| Result | Change |
|---|---|
| `SlotsRefused` fired in 12 healthy starts of one run: a member refuses a first slot before it is ready | Refusals must last 3 minutes, or exceed 5% |
| A forged version fired nothing, since clients ignore it. An inflated validity took 10.5 min | The canary exports each operator's newest version: 5.7 and 5.4 min |
| A dead mirror took 14.9 min, when users had already lost their protection | The rule reads `download_fault`: 3.6 min |
| `DeadlineMarginLow` fired in 2 of 38 clusters with a few clients, at a load average of 160 | It needs more than 5 late slots |
| A revoked worker was reported as isolated: its links end before it gets the statement, and it stays ready until it is reloaded | `KeyRejected` takes precedence, and names the isolated nodes |
| Replayed responses fired nothing | The test was wrong: the canary had not yet sent the proxy a slot to record |

In real time, the first run passed 37 of 38 scenarios. After the last changes, and with six on keys, all 44 passed.
`--speedup 10` divides the tick and the rules' times, and gave the same alerts as real time. Most causes fire within 6 minutes. An operator that
lists other manifests under the right numbers takes 15, when the canary's version has expired.

## Not covered

The kernel had no `netem`, so delay, duplication and reordering are untested. A power loss is a `SIGKILL`, and a suspend a `SIGSTOP`. One Prometheus scraped all
honest parties. `MemoryFault`, `SocketDrops`, `ResponsesLost`, `KeyStatementMissing`, `DirectoryExpiring` and the alerts on the list's contents are tested with `promtool` only.
