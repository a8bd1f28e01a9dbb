# Bug 1240: a key statement was written only once

**Found by.** An independent tester of the embedded client.

**How it showed.** The publisher replaced its root while a client's disk was full, or before its state directory was cleared. The next start discarded the stored prefilter, and was `off` without a mirror.

**Cause.** Nothing repeated the write of a key statement or a directory, so the start could not verify the prefilter's manifest.

**Fix.** The store keeps their bytes, and writes each again whose file is missing or outdated: before it saves a prefilter and, with links, every 30 s. A failure before a prefilter is a `storage_fault`.

**Test.** The scenario `unsaved_key_statement_discards_prefilter`, also with `--cleared`.

**Cost.** Up to five `stat` calls every 30 s.
