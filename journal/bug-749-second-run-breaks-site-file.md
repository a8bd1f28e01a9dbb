# Bug 749: a second run of "Add a cell" or "Drain a cell" left `site.toml` invalid

**Found by.** An independent tester of the operator's tools.

**How it showed.** After operator b's `status` had timed out, the repeated block appended a's hosts again, or drained a cell that a had removed. The
failed first run also activated b's unready cell.

**Cause.** The blocks assumed one run, and `update_parties` followed a `break`.

**Fix.** Each block skips the edit that is done. "Add a cell" activates the directories only after both cells are ready.

**Test.** The scenario `second_run_breaks_site_file`, with both blocks.
