# Load generator: sessions, time stamps and expected answers

## Problem

The generator must run up to a million real sessions, compare every answer with its named version on a 16M list, and
not report its own delays as the system's.

## Sessions

One state machine per session, with a heap of deadlines per link thread and routing by connection ID. A timer wheel
was not built: at a 30 s tick, half of the link threads' 0.57 vCPU per 100,000 sessions is system time.
Sessions are created on the link thread and only when no deadline is due, so a fast ramp cannot make running sessions late.

## Expected answers without the list

| Option | Verdict |
|---|---|
| Hold the list and every update | `replay` does. At 16M it is 4 GB on every load machine |
| Make the contents a function of the version number | Rejected on paper: versions without changes and retried updates shift the numbers |
| Look up a marker record that names the update | Rejected on paper: it trusts the system under test, and can miss a short-lived version |
| Modify each entry once, and count answers by the range of updates in which they are right | Chosen. The counts are a few integers per version, and comparing them with the publisher's record is exact |

## Which update a version holds

A publisher that dies during a request may still have saved it. The retry then reports no changes, which shows that the
parent holds the update. Only versions before that parent are ambiguous, and `replay` settles those by export.

## Mistakes

- **Using the client's own time stamp as the end of a check.** It saved a thread wake-up per batch. The client reads
  its clock before it takes the queue's lock, and on an oversubscribed machine results carried a time at least 36 ms
  before they existed. The checker reported one version regression in 2.7 million results, which was false. Results are now
  stamped when the submitting thread receives them.
- **Taking link lateness from the driver.** The driver ignores a deadline that precedes its previous call, and in a
  backlog all of them do. A run of 100,000 sessions fell to 75% on time while it showed a lateness of 138 ms. Measured
  in the multiplexer, the repeated run showed 2,340 ms.
- **Blaming other load, then a rekey, for that fall.** It came at the same second in both runs: one tick after the first
  update, when every session verifies the new certificate. With 5,000 sessions the extra link CPU was 2.8 s, or 0.55 ms
  each, nearly three times the steady cost of a tick. Four link threads on a contended machine did not have it.

## Figures

| Run | Result |
|---|---|
| `replay`, profile `reference`, 20,000 records, 45,000 checks/s for 135 s, 13 updates | 6,075,000 results, 0 wrong, 20,337 slots/s verified, 99.98% on time, 615 MB, about 17 s to verify |
| `load`, 100,000 sessions, 200,000 checks/s for 100 s, 2 updates, contended machine, twice | 20 million results each, 0 wrong, 0 refused; 75% and 72% of slots on time, for the reason above |
| `load`, 4 sessions with a prefilter, 200,000 checks/s, 4 vCPUs shared with the whole cluster | unlisted wait p50 0.08 ms, p99 2.3 ms, from the scheduled time |
