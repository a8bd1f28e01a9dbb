# Bug 3106: a store that returned after a restore and a root's retirement never joined

**Found by.** An independent test, operator 10.

**How it showed.** It stayed in the abandoned history with "has not caught up", so its operator had no spare store.

**Cause.** A node with versions ignored every certificate with the signature of a retired root.

**Fix.** It follows one if it is then in a quorum of each operator's stores that offer it. Those have valid keys, and could certify any version anyway.
Trusting the certificate in the host's site was rejected, since a [cancelled restore](bug-3101-cancelled-restore.md) leaves one there.

**Test.** The scenario `returning_store_ignores_restore`.
