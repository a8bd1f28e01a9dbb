//! Deterministic simulator with one checker per promise.
