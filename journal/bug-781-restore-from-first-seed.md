# Bug 781: a restore from the first seed file reused numbers

**Found by.** An independent tester of the restores.

**How it showed.** After "Restore" with the output of `init seed`, version 3 was confirmed twice. A second `init seed` after a loss of all data reused
number 1 too.

**Cause.** With every node erased, the nodes saw exactly a first start, which counts from 1.

**Fix.** A first start needs evidence, and any other start from that file jumps ([bug 104](bug-104-reused-version-numbers.md)). The first publisher's host writes the file
`new-generation` if it creates its keys before `trust.toml` exists, when no version can. Only then does `init seed` sign number 1. A local `cluster` marks its first start with the file
`first-start`, which the publisher removes with the seed file. Sites no longer do, and always jump. A record of "this site has pushed a seed" was rejected: it is lost with the site.

**Test.** `first_seed_file_counts_from_1_only_at_the_first_start`, `second_first_version_of_a_generation_is_numbered_above_the_lost_versions` and the
scenario `first_seed_restore_reuses_numbers`.

**Cost.** A new generation has 13-digit numbers.
