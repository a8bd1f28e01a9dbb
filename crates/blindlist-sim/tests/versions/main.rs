//! Simulated stores and publishers.

mod agreement;
mod cluster;
mod election;
mod feeds;
mod formats;
mod freshness;
mod history;
mod interrupted_restores;
mod keys;
mod malicious;
mod memory_faults;
mod metadata;
mod offers;
mod old_disks;
mod prefilter;
mod probe;
mod publishing;
mod random_faults;
mod recovery;
mod renewal;
mod restart_orders;
mod restores;
mod rollbacks;
mod staleness;
mod workers;
