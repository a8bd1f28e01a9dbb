# Bug 605: The seeded mutations missed three of four planted bugs

**Found by.** A developer who planted bugs to measure the fuzz targets.

**How it showed.** `cargo test` passed with a worker that accepts a short key, an unchecked lease index in a foreign ticket, and an overflow on a
peer's `saved = u64::MAX`.

**Cause.** Each needs one exact length or value, and each state machine gets only 40 to 60 random mutations.

**Fix.** `fuzz/tests/boundary_values.rs` replays each recorded script with every kind of frame truncated, and with extreme integers, at each offset
within 48 bytes of its ends. Each variant precedes its original, because a node ignores a second frame with one sequence number.

**Test.** With the three bugs planted again, it fails on each. It found none in the product, and took 8 s on three busy CPUs.

**Still open.** CI runs the three ignored Chromium tests, and the public URL vectors if it has them, but not the test that needs a real feed's history.
The models and the fault runs on separate machines are as small as before.
