//! The newest version that has answered or decided a check, below which no later answer or decision may go.
//!
//! The prefilter and the slots can be at different versions, in either order. The older one answers until the newer one
//! has. The number depends on the checks, so neither the traffic nor the protection state may depend on it.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

/// Clones share the number. It has no lock, because the link thread must not wait for a caller.
#[derive(Clone, Default)]
pub(crate) struct AnsweredVersion(Arc<AtomicU64>);

impl AnsweredVersion {
    /// Returns whether a newer version than `number` may have answered.
    pub fn is_above(&self, number: u64) -> bool {
        self.0.load(Ordering::SeqCst) > number
    }

    /// Records an answer from the version `number`, or returns `false` if that answer must not be sent.
    #[must_use]
    pub fn record_answer(&self, number: u64) -> bool {
        self.0.fetch_max(number, Ordering::SeqCst) <= number
    }

    /// Forgets the versions above `number`, which a restore from a backup has lost.
    pub fn limit_number(&self, number: u64) {
        self.0.fetch_min(number, Ordering::SeqCst);
    }
}
