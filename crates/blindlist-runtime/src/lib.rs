//! Time, sockets, disks and background jobs for sans-I/O state machines.
//!
//! Every role is a [`Node`]. It receives the time as an argument and reaches the outside only through the traits
//! of this crate, so the same code runs on real sockets and in the simulator.

mod disk;
mod executor;
mod node;
mod random;
mod time;

pub use disk::{Bytes, Disk};
pub use executor::{Executor, Job, Task};
pub use node::{Node, SocketIndex, Transmit};
pub use random::{OsRandom, Random, SeededRandom};
pub use time::{Now, Time};
