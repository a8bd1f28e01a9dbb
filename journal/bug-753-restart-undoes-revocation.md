# Bug 753: a restart undid a revocation

**Found by.** An independent tester of the operator's tools.

**How it showed.** After a revocation from a restored site, restarted stores linked to an earlier revoked worker again.

**Cause.** A node preferred its configured statement to the stored one.

**Fix.** That of bug 404.

**Test.** The scenario `restart_undoes_revocation`.

**Cost.** None measured.
