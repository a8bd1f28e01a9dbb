//! A version with a new table is offered to the stores, and proposed only once their workers are ready for it.
//!
//! A proposal may be chosen without the leader's knowledge, so it can never be withdrawn, and a restarted store cannot
//! vouch for its parent. Neither holds for an offer, which may last as long as the transfer of the table.

use blindlist_protocol::messages::replication::{CurrentVersion, Readiness};
use blindlist_protocol::{Operator, VersionId};
use blindlist_runtime::{Now, Time};

use super::builder::check_store_limits;
use super::{PublishError, Publisher};

impl Publisher {
    /// Returns whether the staged `version` of the active publication may be proposed, or why it is withdrawn.
    pub(super) fn poll_offer(&mut self, version: VersionId, now: Now) -> Result<bool, PublishError> {
        let (Some(_), Some(active)) = (self.find_unproposed_table(), &mut self.active) else { return Ok(true) };
        active.is_offered |= self.pacer.admit_replacement(version.number, &self.replica, now.time);
        let has_quorum =
            |operator, expected: &[Readiness]| self.replica.peers().has_offer_quorum(operator, version, expected, now);
        let layouts = self.replica.summary().layout.zip(self.replica.get_saved_layout());
        // Any other new table has changes that must not wait for workers which make no progress.
        if let Some((layout, saved_layout)) = layouts.filter(|(new, saved)| new != saved && active.id.is_some()) {
            if layout.geometry != saved_layout.geometry {
                check_store_limits(&self.replica.list_store_limits(now), |limits| {
                    limits.check_geometry(layout.geometry)
                })?;
            }
            if let Some(operator) =
                Operator::BOTH.into_iter().find(|&operator| has_quorum(operator, &[Readiness::TimedOut]))
            {
                let reason = format!("the workers of operator {operator} have not received the new table in time");
                return Err(PublishError::Layout(reason));
            }
        }
        // The saved version then expires as if it had a successor.
        let saved = self.replica.history().get_entry(self.replica.get_saved_number());
        let is_revoked =
            saved.is_some_and(|saved| self.replica.trust().is_revoked(saved.certified.manifest.delegation()));
        let is_waiting = |operator| has_quorum(operator, &[Readiness::Waiting]);
        if is_revoked && active.id.is_some() && (!active.is_offered || Operator::BOTH.into_iter().any(is_waiting)) {
            return Err(PublishError::SignerRevoked);
        }
        let is_ready = |operator| has_quorum(operator, &[Readiness::Ready, Readiness::TimedOut]);
        Ok(active.is_offered && Operator::BOTH.into_iter().all(is_ready))
    }

    /// Returns the version of the active publication, if it has a new table and this leader has proposed nothing.
    fn find_unproposed_table(&self) -> Option<VersionId> {
        let (_, version) = self.active.as_ref()?.prepared?;
        let is_unproposed =
            self.proposer.as_ref().is_some_and(|proposer| proposer.is_leader && !proposer.has_proposal());
        let is_staged = self.replica.get_staged_id() == Some(version);
        (is_unproposed && is_staged && self.replica.summary().replaces_table(version)).then_some(version)
    }

    /// Sets the offer for the next tick, and returns the saved version if a new table delays its renewal.
    pub(super) fn update_offer(&mut self, now: Time) -> Option<CurrentVersion> {
        let table = self.find_unproposed_table();
        self.replica.offer.version = table.filter(|_| self.active.as_ref().is_some_and(|active| active.is_offered));
        let saved = self.replica.get_saved_number();
        // Lost versions may have superseded a restore's base long ago.
        let is_current = table.is_some() && !self.replica.scope().is_earlier_number(saved);
        let version = self.replica.history().get_id(saved).filter(|_| is_current)?;
        Some(CurrentVersion { version, age_ms: u64::try_from(self.pacer.get_age(saved, now).as_millis()).ok()? })
    }
}
