# Bug 3103: the manual's blocks continued after a failure

**Found by.** An independent test, operator 6 and 9, and a review of the root causes.

**How it showed.** With one host down, "Change the link profile" signed `--finish` before any group had moved, and every lookup was refused. A `resize` that outlasts its default 30 minutes would have done the same.
"A stolen key" read a store on a host that did not have it, revoked nothing, and exited with 0.

**Cause.** A pasted block ignores errors, while the tests ran it with `set -e`. The rehearsal gave a party's hosts one directory. `init push` accepted any signed profiles.

**Fix.** See [the manual's blocks](manual-blocks.md). `init push` also refuses profiles that lack one which a running frontend serves, unless `group_move` has moved its group.
Checking only `group_move` would have refused every push after a later group was added. The block allows `resize` two hours, and takes its groups and its serial from the site.

**Test.** The scenarios `profile_change_finishes_after_failure` and `stolen_key_block_revokes_nothing`, and `tests/operations/interruptions.rs`.
