//! Time, sockets, disks and background jobs for sans-I/O state machines.
//!
//! Every role is a [`Node`]. It receives the time as an argument and reaches the outside only through the traits
//! of this crate, so the same code runs on real sockets and in the simulator.

mod clock;
mod disk;
mod driver;
mod executor;
mod file_disk;
mod memory;
mod node;
mod random;
#[cfg(feature = "simulation")]
pub mod simulation;
mod thread_executor;
mod time;

pub use clock::read_clock;
pub use disk::{Bytes, Disk};
pub use driver::{Driver, DriverCounters, MAX_DATAGRAM_SIZE, PartitionSwitch};
pub use executor::{Executor, InlineExecutor, Job, Task};
pub use file_disk::FileDisk;
pub use memory::release_free_memory;
pub use node::{Node, SocketIndex, Transmit};
pub use random::{OsRandom, Random, SeededRandom};
pub use thread_executor::{Priority, ThreadExecutor, count_cpus, lower_thread_priority, raise_thread_priority};
pub use time::{Now, Time};
