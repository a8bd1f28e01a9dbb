# Bug 506: A thread died or stalled while its process looked healthy

**Found by.** An independent tester of the product's contracts with the operating system.

**Symptom.** After one refused thread creation a client had no loader, and stayed `off` for good. A publisher whose `filter_directory` stopped
responding issued no version, was ready, and fired no alert of kind `cause`.

**Cause.** Opening a large snapshot panicked if a thread was refused, and nothing watched the loader. The prefilter files shared the executor of the
data directory, and the next version waited for them without a timeout.

**Fix.** The running threads take over the work of refused ones. The loader starts again 3 s after a panic, and the end of the filter worker stops the
client, so that an agent exits. A panic of a server's or an agent's long-running thread aborts the process.
The prefilter files have their own thread, and a version waits at most 15 s for them. After a minute the stall counts as a disk error, and the
publisher is not ready (`filter_directory_unusable`) until the write returns.

**Test.** `loader_starts_again_after_a_panic`, which failed before. `panic_of_a_service_thread_aborts_the_process` and
`stalled_filter_directory_stops_no_version_and_is_reported_until_it_responds` came with the fix. The scenarios `contracts/loader_thread_dies.py` and
`contracts/stalled_filter_directory_stops_versions.py`.

**Cost.** One more thread in the publisher. Earlier releases print the new cause as unknown.
