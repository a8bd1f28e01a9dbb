//! Time, sockets, disks and background jobs for sans-I/O state machines.
//!
//! Every role is a [`Node`]. It receives the time as an argument and reaches the outside only through the traits
//! of this crate, so the same code runs on real sockets and in the simulator.
//!
//! Without features it has only those traits and portable helpers. `system` adds what a client needs of Windows, macOS, Linux, Android or
//! iOS, and `server` adds the batching driver, the disk and the executor of Linux.

#[cfg(feature = "system")]
mod allocator;
#[cfg(feature = "system")]
mod clock;
mod disk;
#[cfg(feature = "server")]
mod driver;
#[cfg(feature = "system")]
mod driver_state;
#[cfg(feature = "system")]
mod dual_stack;
mod executor;
#[cfg(feature = "server")]
mod file_disk;
mod file_replacement;
#[cfg(feature = "http")]
mod http_proxy;
mod mutex;
mod node;
#[cfg(feature = "system")]
mod page_cache;
mod prefetch;
#[cfg(feature = "system")]
mod priority;
mod random;
#[cfg(feature = "simulation")]
pub mod simulation;
#[cfg(feature = "system")]
mod socket_driver;
#[cfg(feature = "system")]
mod stream;
#[cfg(feature = "server")]
mod thread_executor;
mod time;

pub use disk::{Bytes, Disk};
pub use executor::{Executor, InlineExecutor, Job, Task};
pub use file_replacement::replace_file_with;
#[cfg(feature = "http")]
pub use http_proxy::{find_stream_proxy, follow_redirects, select_proxy};
pub use mutex::{lock, try_lock};
pub use node::{
    DatagramJob, ExitReason, MAX_DATAGRAM_SIZE, Node, ReceivedDatagram, SocketIndex, Transmit, get_subscriber_prefix,
};
pub use prefetch::{PREFETCH_COUNT, pop_and_prefetch, prefetch_buffer, prefetch_value};
pub use random::{OsRandom, Random, SeededRandom};
pub use time::{Now, Time};
#[cfg(feature = "system")]
pub use {
    allocator::fix_mmap_threshold,
    clock::read_clock,
    driver_state::{DriverCounters, PartitionSwitch},
    page_cache::PageCacheReader,
    priority::{
        lower_thread_priority, pin_thread_to_next_cpu, raise_thread_priority, restore_thread_priority,
        shorten_time_slice,
    },
    socket_driver::{DriverWaker, SocketDriver, Wakeup, create_network_poller, find_local_address},
    stream::{ClientStream, HttpProxy},
};
#[cfg(feature = "server")]
pub use {
    driver::Driver,
    file_disk::{FileDisk, get_original_error},
    stream::{StreamLimits, StreamNode, create_tls_server_config},
    thread_executor::{Priority, ThreadExecutor, abort_on_panic, count_cpus},
};
