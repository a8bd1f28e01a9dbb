//! Cuckoo table, Merkle proofs, deltas and prefilter.
