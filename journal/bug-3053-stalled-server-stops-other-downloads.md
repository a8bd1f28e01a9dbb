# Bug 3053: one silent server stopped all downloads

**Found by** an independent test, contracts 6.

**How it showed.** A feed with an interval of 2 s got no request in 60 s, and had no fault.

**Cause.** Each round of downloads waited for all of them.

**Fix.** Each download has its own thread, and requests a poll when it ends. One that outlasts its timeout by 30 s, as on a stalled disk, is `unreachable`. Downloads appear atomically, so their import no longer waits for the debounce interval.

**Test.** `silent_server_delays_no_other_download_and_gets_one_request_at_a_time`. The fault of an overdue download has none.
