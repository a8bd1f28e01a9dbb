//! Runs the production state machines of a whole deployment on virtual time, with one checker per promise.
//!
//! [`run_seed`] draws a topology, a workload and a fault schedule from one seed. A scenario test drives a
//! [`Simulation`] itself. `docs/testing.md` has the commands and the limits of the model.

#![forbid(unsafe_code)]

mod addresses;
mod adversary;
mod builder;
mod checkers;
mod cluster;
mod collisions;
mod faults;
mod ledger;
mod membership;
mod observer;
mod parameters;
mod planted;
mod process;
mod publication;
mod run;
mod scheduler;
mod simulation;
mod transfers;
mod workload;

pub use adversary::{Attack, FaultyWorker, MisbehavingSessions, Misbehavior, intercept_frontend};
pub use builder::{ServerSetup, add_server, generate_deployment};
pub use checkers::{Promise, Statistics, Trace, Violation};
pub use cluster::Cluster;
pub use faults::{DiskFault, Fault, FaultId, HostFault};
pub use parameters::Parameters;
pub use planted::PlantedBug;
pub use run::{
    FIRST_TRANSFER_SEED, SeedFailure, SeedPlan, compare_with_idle_run, draw_seed_plan, run_seed,
    run_seed_in_first_profile, run_seeds,
};
pub use scheduler::Schedule;
pub use simulation::Simulation;
pub use transfers::QueuedUpdate;
