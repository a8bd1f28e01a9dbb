# Bug 1201: a second rebuild of the table retired the version that clients used

**Found by.** An independent tester of the core, with a checked record of requests.

**How it showed.** Two consecutive updates rebuilt the table, and the first had 900 additions. Without any fault, 5 of 6 agents had a refused slot. No answer was wrong.

**Cause.** Workers kept the old table for five ticks, but the lanes take a delta of up to five ticks, after its manifest. A client turns to static files only when a further version is listed, which was after the table was dropped.

**Fix.** The publisher and the stores extend the wait to the ticks that this delta and its manifest need in the lanes, plus one. Lowering the limit of the lanes would have broken installed clients.

**Test.** The scenario `rebuild_retires_version_in_use`.

**Cost.** A rebuild that follows such a rebuild waits up to 210 s instead of 150 s in `fleet`.
