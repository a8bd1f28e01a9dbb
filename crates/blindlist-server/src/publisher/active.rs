//! The one publication in progress: when it starts, its staging job, its proposal and its outcome.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use blindlist_agreement::{View, get_publisher_index};
use blindlist_protocol::VersionId;
use blindlist_runtime::{Now, Time, lock};

use super::builder::VersionBuilder;
use super::filter_files::encode_staged_delta;
use super::{Outcome, Publication, PublicationId, PublishError, Publisher, Request, RequestMode};
use crate::replica::files::{FileKind, check_field};
use crate::replica::pipeline::{Staging, StagingError};

/// What the job of a publication yields. The version is `None` in a dry run.
type Preparation = Result<(Outcome, Option<VersionId>), PublishError>;

/// The publication that is being built or saved.
pub(super) struct ActivePublication {
    /// `None` for an unchanged version that the publisher issues by itself.
    pub id: Option<PublicationId>,
    parent_number: u64,
    start_time: Time,
    preparation: Arc<Mutex<Option<Preparation>>>,
    pub prepared: Option<(Outcome, VersionId)>,
    /// Whether the stores may give the version's new table to their workers.
    pub is_offered: bool,
    /// The job sets it before `preparation`, if the lanes cannot carry the prefilter delta.
    staged_delta_file: Arc<Mutex<Option<Vec<u8>>>>,
}

impl Publisher {
    /// Without `leader_epoch`, only a dry run starts.
    pub(super) fn start_next_publication(&mut self, now: Now, leader_epoch: Option<u64>) {
        let saved_epoch = self.replica.get_saved_manifest().map(|saved| saved.epoch);
        let is_dry_run_next = self.queue.front().is_some_and(|(_, request)| request.mode != RequestMode::Write);
        // Epochs never fall along a history, and a later publisher may have written the saved version.
        if !is_dry_run_next && (leader_epoch.is_none() || leader_epoch < saved_epoch) {
            return;
        }
        let epoch = leader_epoch.max(saved_epoch).unwrap_or(0);
        let (generation, saved) = (self.replica.trust().generation(), self.replica.get_saved_number());
        let (age, has_room) = (self.pacer.get_age(saved, now.time), self.pacer.allows_successor(saved, now.time));
        let has_passed = |interval_ms: u32| has_room && age >= Duration::from_millis(interval_ms.into());
        let has_old_signer = (self.replica.history().get_entry(saved).filter(|_| self.has_replaced_secret))
            .is_some_and(|entry| *entry.certified.manifest.delegation() != self.secret.delegation);
        let scope = self.replica.scope();
        let is_base = saved > 0 && scope.is_earlier_number(saved);
        // A successor shows at once that it can write.
        let is_takeover = saved_epoch.is_some_and(|saved| get_publisher_index(saved) != get_publisher_index(epoch));
        let lacks_grants = has_old_signer
            || is_base
            || is_takeover
            || saved > 0 && self.replica.peers().lacks_granting_quorum(saved, now);
        let is_renewal =
            has_room && !is_dry_run_next && self.renewal_timer.poll_renewal(lacks_grants.then_some(saved), now.time);
        // Only a successor frees the table of a withdrawn offer, and a version is as old as its manifest.
        let periodic_ms = generation.publish_interval_ms.saturating_sub(self.pacer.get_staging_ms(saved));
        let is_periodic_due = self.replica.get_staged_id().is_some() || has_passed(periodic_ms);
        // A renewal restarts the least interval between versions, so a publication that it left waiting could starve.
        let is_write_due = is_renewal || has_passed(generation.min_version_interval_ms);
        // No store vouches for a restore's base, so lookups would wait for any changes to reach the workers.
        let may_write = is_write_due && !is_base;
        let (id, request) = match self.queue.pop_front_if(|_| may_write || is_dry_run_next) {
            Some((id, request)) => (Some(id), request),
            None if is_renewal || saved > 0 && is_write_due && is_periodic_due => (None, Publication::default().into()),
            None => return,
        };
        // The planner still runs, since it collects the edits that await the result.
        let lacks_seed = saved == 0 && (self.is_seed_required || scope.get_base().is_some());
        let request = Request { mode: if lacks_seed { RequestMode::DryRun } else { request.mode }, ..request };
        let mut builder = VersionBuilder {
            trust: Arc::clone(self.replica.trust()),
            secret: self.secret.clone(),
            random: self.random.fork(),
            epoch,
            number: scope.get_next_number(saved),
            history_serial: scope.get_serial(),
            // Clients verify a static file at its issue time, so a later one would invalidate it for ever.
            unix_seconds: now.unix_seconds.min(self.secret.delegation.get_unverified().not_after),
            popular_sites: self.popular_sites.clone(),
            list_exempt_hashes: self.list_exempt_hashes,
            store_limits: self.replica.list_store_limits(now),
        };
        let preparation = Arc::<Mutex<Option<Preparation>>>::default();
        let (staged_delta_file, max_lane_delta_size) =
            (Arc::default(), self.replica.trust().get_link_profiles().get_slowest().get_max_lane_delta_size());
        self.active = Some(ActivePublication {
            id,
            parent_number: saved,
            start_time: now.time,
            preparation: Arc::clone(&preparation),
            prepared: None,
            is_offered: false,
            staged_delta_file: Arc::clone(&staged_delta_file),
        });
        self.replica.start_staging(move |list| {
            let mut staging = None;
            let result = builder.stage_publication(list, request).map(|(outcome, proposed)| {
                let version = proposed.as_ref().map(|proposed| proposed.signed.get_unverified().compute_id());
                staging = proposed
                    .map(|proposed| Staging::new(proposed.signed, FileKind::select_staged(saved), proposed.bytes));
                (outcome, version)
            });
            *lock(&staged_delta_file) = encode_staged_delta(list.as_ref(), max_lane_delta_size);
            let is_corrupt = matches!(result, Err(PublishError::CorruptMemory));
            *lock(&preparation) = Some(if lacks_seed { Err(PublishError::SeedRequired) } else { result });
            check_field(saved, "table", !is_corrupt).map(|()| staging).map_err(StagingError::CorruptMemory)
        });
    }

    /// Proposes the active publication once it is staged, and reports it once the stores have saved it.
    pub(super) fn advance_active_publication(&mut self, view: &View, now: Now) {
        let Some(active) = &mut self.active else { return };
        let preparation = lock(&active.preparation).take();
        match preparation {
            Some(Ok((outcome, Some(version)))) => {
                active.prepared = Some((outcome, version));
                self.pacer.record_creation(version, active.start_time);
                if let Some((files, contents)) = self.filter_files.as_mut().zip(lock(&active.staged_delta_file).take())
                {
                    files.start_staged_write(&self.replica, version, contents, now.time);
                }
            }
            Some(result) => return self.finish_active_publication(result.map(|(outcome, _)| outcome)),
            None => {}
        }
        let Some((outcome, version)) = active.prepared else { return };
        match self.replica.history().find_covering_entry(active.parent_number + 1).map(|entry| entry.id) {
            Some(saved) if saved != version => self.finish_active_publication(Err(PublishError::Interrupted)),
            Some(_) if view.has_both_quorums(|store| store.state.saved >= version.number) => {
                self.finish_active_publication(Ok(outcome))
            }
            None if self
                .filter_files
                .as_mut()
                .is_some_and(|files| files.poll_staged_write(&mut self.replica, now.time)) => {}
            None if self.replica.get_staged_id() == Some(version) => match self.poll_offer(version, now) {
                Ok(true) => self.proposer.iter_mut().for_each(|proposer| proposer.propose_new_version(version)),
                Ok(false) => {}
                Err(error) => self.finish_active_publication(Err(error)),
            },
            _ => {}
        }
    }

    pub(super) fn finish_active_publication(&mut self, result: Result<Outcome, PublishError>) {
        let id = self.active.take().and_then(|active| active.id);
        self.push_outcome(id, result);
    }
}
