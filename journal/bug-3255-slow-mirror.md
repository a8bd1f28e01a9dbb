# Bug 3255: One slow mirror stopped a client whose other mirror was healthy

**Found by** an independent test, client limits 2.

**Symptom.** At 1.5 KB/s the first mirror kept a large delta until the prefilter expired. Unlisted and newly listed URLs were then refused, and the second mirror got no request.

**Cause.** The client left a source only below 8 KiB in 10 s, whatever remained to download.

**Fix.** `RateMeter` projects the end of a download from each 10 s of waiting. Beyond a quarter of the freshness bound, the client leaves a source that it has not left before, and records its rate. Afterwards it leaves that source only for one that was twice as fast.

A plain deadline was rejected: a client whose own link is slow would leave every source for ever, and a delta cannot resume. A second request beside the first would halve that client's rate.
With this rule it loses 10 s for each source and then stays. A single source is never left. A source that failed during the comparison is not asked again while the slow one keeps delivering.

**Tests.** `scenarios/prefilter/slow_mirror_hides_healthy_one.py`, and the unit tests of `RateMeter`.

**Cost.** A client on a slow link wastes 10 s of transfer for each source in a large catch-up.
