# Bug 109: a truncated export seeded a generation

**Found by.** An independent tester of the operator's tools.

**How it showed.** `init seed` accepted the first 100 of 5,000 lines. A second run of the block also emptied `export.jsonl` and `first.seed`.

**Cause.** Nothing tied the records to the feed state, and the shell truncated the outputs before the commands refused.

**Fix.** Format 2 of the feed state file has the number of records and a digest of them, which `init seed` compares. Both commands print the count.
`export` replaces an earlier feed state file, and the block moves the seed file into place only after success. A trailer line in the export was
rejected, because programs read one record per line. Files of format 1 and `--without-feed-state` carry no evidence, so there the printed count is the
only check.

**Test.** `second_generation_needs_its_own_number_and_ports_and_a_whole_export`; the scenario `truncated_export_seeds_generation`.
