# Bug 846: one I/O error at a start stopped a node for good

**Found by.** An independent tester of the core.

**How it showed.** After one `EIO` from the data directory or the configuration file, a node exited with 2, which its unit does not restart.

**Cause.** The fix of [bug 507](bug-507-temporary-faults.md) looks for the error number. Adding the path to an error dropped or hid it.

**Fix.** Both wrappers now give access to the original error.

**Test.** The scenario `io_error_at_start_is_permanent`.

**Cost.** None.
