# Planning a pool, and moving to it

## One cost model

The old model charged each slot on every link of a cell, which is right only if every key goes to every worker. The new one charges the
room that the links really carry (`BatchLayout`), so one formula covers both layouts and includes the pool's padding. It reproduces the old figures
for `reference`. The cost of a link was measured at 640 bytes per slot; scaling it to the pool's 2,100 bytes is an assumption.

- **Pool size.** One spare in 16 covers a restart and a failure in a pool of 30. A larger pool would not lower that share, so 32 is the limit.
- **Batch of the measurement.** A fixed 2,048 overstates a small machine, which collects fewer keys in one pass. `plan` measures twice, the
  second time at the batch that follows from the first.
- **Spare leases.** With 200 clients on 206 leases, one needed two more ticks to be admitted by both members, probably because the members'
  offers meet in the middle of a nearly full table. A client that restarts holds two leases for four ticks. Hence 2% and 2, and in `plan` four
  standard deviations for the random choice of a group.
- **The workers' lane.** The coded cells' target of 120 s made a pool of 50,000 records wait 35 s for its first table. The rate is now that of
  16 million records in 15 minutes, and lower only for a list that takes under 10 s.

## From release 0.1.0

Its frames differ, so the prologue's version changed. In Noise IX and NX only the initiator can detect that, so a server logs any handshake
that lasts 10 s while the peer's messages arrive. An agent cannot speak both formats without keeping the old client, so it is replaced beside the
old one, and callers move when its file is renamed. In three rehearsals no check was refused; each had over 500, of which
about 14 were for listed URLs.
