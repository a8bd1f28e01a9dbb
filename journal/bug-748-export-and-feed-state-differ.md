# Bug 748: `init seed` joined an export and a feed state of different versions

**Found by.** An independent tester of the operator's tools.

**How it showed.** A second run of "Seed the generation" failed on the existing feed state. With the records exported again, generation 2 lacked an
`allow`.

**Cause.** The feed state named no export, and could not be replaced.

**Fix.** That of [bug 109](bug-109-truncated-export.md).

**Test.** The scenario `seed_mixes_export_and_feed_state`. Since [bug 110](bug-110-changes-after-export.md) its `allow` reports that only
generation 1 has saved the change. The scenario accepts that report, and still requires the change in generation 2.
