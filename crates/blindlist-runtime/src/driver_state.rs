//! What other threads can see and change of a running driver.

use std::sync::atomic::AtomicU64;
#[cfg(feature = "fault-injection")]
use std::sync::{Arc, atomic::AtomicBool, atomic::Ordering::Relaxed};

/// A driver's totals, readable from any thread.
#[derive(Debug, Default)]
pub struct DriverCounters {
    /// Datagrams that the kernel accepted.
    pub sent_datagrams: AtomicU64,
    /// Payload bytes of `sent_datagrams`.
    pub sent_bytes: AtomicU64,
    /// Datagrams passed to the node.
    pub received_datagrams: AtomicU64,
    /// Payload bytes of `received_datagrams`.
    pub received_bytes: AtomicU64,
    /// Datagrams that the kernel refused, for example because the send buffer was full or no route exists.
    pub send_errors: AtomicU64,
    /// Packets that the kernel dropped because a receive buffer was full, or to shed load. One packet may hold several datagrams.
    pub socket_drops: AtomicU64,
    /// Largest delay from a deadline to its timeout call. A reader may reset it with `swap(0, ..)`.
    pub max_lateness_nanoseconds: AtomicU64,
}

/// Makes a driver discard all datagrams in both directions, to inject a network partition without privileges.
///
/// Without the feature `fault-injection` it is an empty type that never discards.
#[derive(Clone, Debug, Default)]
pub struct PartitionSwitch(#[cfg(feature = "fault-injection")] Arc<AtomicBool>);

impl PartitionSwitch {
    /// Starts or ends the partition.
    #[cfg(feature = "fault-injection")]
    pub fn set_partitioned(&self, is_partitioned: bool) {
        self.0.store(is_partitioned, Relaxed);
    }

    /// Returns whether datagrams are being discarded.
    pub fn is_partitioned(&self) -> bool {
        #[cfg(feature = "fault-injection")]
        return self.0.load(Relaxed);
        #[cfg(not(feature = "fault-injection"))]
        false
    }
}
