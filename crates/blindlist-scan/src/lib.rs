//! Batched DPF evaluation over erasure-coded table slices.
