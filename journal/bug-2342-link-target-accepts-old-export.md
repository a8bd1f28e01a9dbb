# Bug 2342: `init seed` accepts an old export if `--dir` names the target of a linked site (open)

**Found by.** An independent tester of the fixes of bugs 2223 and 2303.

**How it showed.** As in [bug 2303](bug-2302-linked-site-finds-no-publisher.md), but the command got the link's target. Generation 2 lacked a confirmed `allow`.

**Cause.** Nothing leads from the target to the old publisher, and a first seed needs no token if no publisher answers, as in the rest of bug 2205.

**Open.** The export's marker could name the publisher's node file. That is untried.

**Test.** The scenario `link_target_accepts_old_export` is expected to fail.
