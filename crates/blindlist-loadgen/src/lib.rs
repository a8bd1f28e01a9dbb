//! Workload generator, replay and history checker.
