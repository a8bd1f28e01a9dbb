# Repairs after the review of profiles, mirrors and checkers

A review by reading found two bugs, and checkers whose exemptions were wider than their reasons.

## A retired root could sign link profiles

Listings name only serials. One operator with a retired root of the publisher could therefore give one client another tick or slot size, which marks the device.

| Part | Choice | Rejected, and why |
|---|---|---|
| Clients | Reject a retired root, discard profiles at each new statement of the publisher, and draw none while an operator announces one | Only the first rule: new links start without the statement, and without either other rule 11 or 12 of 24 clients in the test drew the forged profile |
| Nodes | Accept their own file, and a frontend logs an error | Rejecting it: a retirement arrives through the links, so the publisher could prevent an operator's restarts |
| Sites | `init sign` signs the profiles again, `init revoke --previous-root` requires that, and `init push` rejects the old file | A new serial: the values are the same |

An operator that announces a statement and withholds it now stops the choice of a profile, as it already could by listing no group.
A profile that a client drew while the stolen root was still valid lasted until its links restarted, which is [repaired](link-profile-change.md#later-repairs).

## The outage poll stayed with a stale mirror

A mirror whose publisher had died completed each poll with a pointer of under an hour, and stayed first. Without a served version, a client with a prefilter now reads every source's pointer and takes the newest result.
That multiplies the pointer requests of an outage by the number of sources.

Passing over only a source with nothing newer than the client's prefilter was not built. By reading, it fails twice: the downloaded prefilter waits until the old one expires, so the stale mirror still looks newer,
and a mirror with one last version uses up a poll of 7.5 minutes.

## Checkers

| Checker | Now | Evidence |
|---|---|---|
| The simulator's striped timeouts | Need a new version at the client, and stripes in its own profile | 2 are exempt in the seeds of CI, and 5 may be |
| Its moving clients | Fail without a signed change. While no refusal is allowed, each has three ticks and three deadlines for each group and change | Two planted bugs. The seeds reach 69% of the bound |
| `replay` and `verify-history` | A shortened answer needs the timeout, or a version that the client can have adopted during the check | A test at both limits. With updates more frequent than the freshness bound, every check after the first update still qualifies |
| `history_rules.py` | Traffic rules run between changes of the profile. Only a check that overlaps a change has the longer timeout, and a serial timeout needs a new version | One run of `profile` held, with 737 request ticks checked. Four faults planted in its record were found, none of them by the earlier traffic, timeout and AVA7 rules |

`checks_move_no_request_to_the_mirror_while_one_operators_frontends_are_away` now has two mirrors, of which the first is stale. The scenario `profile` waits 30 s longer after a change, for ticks that no fault exempts.

## Open

Seed 588 passes, without an exemption; the cause of its earlier timeout was not examined.
