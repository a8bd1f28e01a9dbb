# Bug 111: restarted stores vouched again for an expired version

**Found by.** An independent tester, with a checker of recorded requests.

**How it showed.** A version had exceeded `max_version_age_seconds`, or its key was revoked. After the stores restarted and saved a successor,
frontends listed it again and an agent answered from it.

**Cause.** A restarted store gave the parent of a new version the whole freshness bound, and counted its age from the restart.

**Fix.** The parent inherits no validity if its key is revoked or a restore follows it, and at most the rest of its maximum age. That age is the
publisher's monotonic one, or else the difference of the two signed issue times.

**Test.** `expired_version_stays_expired_when_restarted_stores_save_its_successor`; the scenario `expired_version_returns`, also with `--revoked`.

**Cost.** If stores and publisher restart and the publisher's clock has stepped, clients must move to the new version before they answer.
