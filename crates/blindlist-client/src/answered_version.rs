//! The newest version that has answered a check, below which no later answer may go.
//!
//! The prefilter and the slots can be at different versions, in either order. The older one answers until the newer one
//! has. The number depends on the checks, so neither the traffic nor the protection state may depend on it.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

/// Clones share the number. It has no lock, because the link thread must not wait for a caller.
#[derive(Clone, Default)]
pub(crate) struct AnsweredVersion(Arc<AnswerState>);

#[derive(Default)]
struct AnswerState {
    number: AtomicU64,
    is_replaced: AtomicBool,
}

impl AnsweredVersion {
    /// Returns whether a newer version than `number` may have answered.
    pub fn is_above(&self, number: u64) -> bool {
        self.0.number.load(Ordering::SeqCst) > number || self.0.is_replaced.load(Ordering::SeqCst)
    }

    /// Records an answer from the version `number`, or returns `false` if that answer must not be sent.
    #[must_use]
    pub fn record_answer(&self, number: u64) -> bool {
        !self.0.is_replaced.load(Ordering::SeqCst) && self.0.number.fetch_max(number, Ordering::SeqCst) <= number
    }

    /// Forgets the versions above `number`, which a restore from a backup has lost.
    pub fn limit_number(&self, number: u64) {
        self.0.number.fetch_min(number, Ordering::SeqCst);
    }

    /// While `is_replaced`, another connection answers the client's checks, so no version of this one may.
    pub fn set_replaced(&self, is_replaced: bool) {
        self.0.is_replaced.store(is_replaced, Ordering::SeqCst);
    }
}
