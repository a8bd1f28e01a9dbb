# Bug 1222: a node that started during `init push --seed` stayed down

**Found by.** An independent tester of the operator's tools.

**How it showed.** A store's unit started while its seed file was being transferred. The store exited with 2, which the unit does not restart.

**Cause.** The transfer holds the lock of the data directory, and a locked directory counted as an invalid configuration.

**Fix.** It is a temporary failure, with exit code 75.

**Test.** The scenario `start_during_seed_transfer_is_final`.

**Cost.** A second unit for the same data directory restarts until the first one stops.
