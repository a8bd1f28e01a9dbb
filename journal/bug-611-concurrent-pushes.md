# Bug 611: concurrent pushes to one directory failed

**Found by.** A developer, whose new test failed once.

**How it showed.** `init push` failed where several hosts share one directory, as in a rehearsal. Two administrators' pushes to one host can do the same.

**Cause.** The receivers replaced each other's temporary files.

**Fix.** A receiver locks the directory of the sites. The test that had shown the fault was at first limited to one host, and now pushes to all again.

**Test.** `concurrent_pushes_to_one_directory_leave_a_whole_file`.

**Cost.** A push waits for another one to the same host, but [not for its seed file](bug-1064-stalled-push-blocks-revocation.md).
