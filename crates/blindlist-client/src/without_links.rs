//! The mode without links. The loader follows the publisher's pointer on request, and every check is refused, with
//! `suspected` for a match: without the operators nothing proves that the prefilter is fresh, or that a match is a record.

use blindlist_runtime::{Time, lock};

use crate::shared::{ClientState, QueueState};
use crate::{Checker, ProtectionCause, Refusal, SlotCounters};

impl Checker {
    /// Makes a client with [`disable_links`](crate::ClientOptions::disable_links) download the newest changes of the
    /// prefilter, without blocking. Any other client ignores it.
    ///
    /// The update is complete when the protection's cause is [`ProtectionCause::LinksDisabled`] again. Call it from the
    /// operating system's periodic task, and never because of a check.
    pub fn update_prefilter(&self) {
        let shared = self.get_shared();
        if !shared.has_links {
            shared.set_needs_filter_file(true);
            shared.update_request.notify_thread();
        }
    }
}

impl ClientState {
    /// Records the start or the end of an update of a client without links.
    pub fn set_needs_filter_file(&self, is_needed: bool) {
        let QueueState { link_status, protection, .. } = &mut *lock(&self.state);
        link_status.needs_filter_file = is_needed;
        let cause = if is_needed { ProtectionCause::PrefilterLoading } else { ProtectionCause::LinksDisabled };
        protection.set_link_state(Some(cause), SlotCounters::default());
        protection.report_change(protection.report_time, &lock(&self.view));
    }

    /// Ends the checks of a client without links, which have waited for the stored prefilter, and all later ones.
    pub fn refuse_checks_without_links(&self, now: Time) {
        lock(&self.state).queue.set_global_refusal(now, Some(Refusal::LinksDisabled { filter_age: None }));
    }
}
