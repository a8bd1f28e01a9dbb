# Bug 1084: an upgrade between two downloads outdates the complete one

**Found by.** An independent tester of the fixes of bugs 1004 to 1007 and 1021.

**How it showed.** An earlier release imported an interrupted download. After the upgrade the complete one was `outdated`.

**Cause.** The earlier state has only the held file's time, which counts as that of the last accepted file.

**Fix.** The upgraded publisher reads the held file again. If the feed then has more entries than its last accepted file, the held one has added some, and no copy of the accepted
file starts with its bytes. A file that does is the complete download. Disregarding the time in every case was rejected, since old copies would be applied without a fault.

**Test.** The scenario `upgrade_outdates_complete_download`.

**Cost.** None.

**Open.** Two cases stay `outdated` until the next file or `feeds accept`. The cut has added nothing, or the complete file replaces it while the publisher is stopped, so that its bytes are unknown.
The earlier state is the same whether the last accepted file was older or newer than the present one, which is the complete download in the first case and an old copy in the second.
The variant `--no-additions` of the test is the scenario `upgrade_outdates_download_without_additions`, which is expected to fail.
