//! Fixed-rate encrypted links and their bulk-data lanes.
