//! The concurrent downloads of a store or publisher, and their shares of each lane.

use std::sync::Arc;
use std::time::Duration;

use blindlist_link::FrameWriter;
use blindlist_protocol::messages::replication::HistoryObject;
use blindlist_protocol::{CertifiedManifest, Trust};
use blindlist_runtime::Time;

use super::jobs::Jobs;
use super::plan::DownloadPlanner;
use super::transfer::{Transfer, VerifiedObject};

/// A download whose verified contents have arrived.
pub(crate) enum CompletedDownload {
    /// A chain of certificates, and the index of the peer that has sent it.
    Certificates(usize, Vec<CertifiedManifest>),
    /// Files of newer versions.
    Forward(VerifiedObject),
    /// Files of older versions.
    Backfill(VerifiedObject),
}

pub(crate) struct Downloads {
    trust: Arc<Trust>,
    /// The lane room of the link from each peer.
    lane_sizes: Vec<usize>,
    stall_timeout: Duration,
    /// One per peer, since each peer holds other receipts and may claim versions that do not exist.
    certificates: Vec<Option<Transfer>>,
    forward: Option<Transfer>,
    backfill: Option<Transfer>,
    pub rejected_object_count: u64,
}

impl Downloads {
    pub fn new(trust: Arc<Trust>, lane_sizes: Vec<usize>, stall_timeout: Duration) -> Self {
        let certificates = lane_sizes.iter().map(|_| None).collect();
        Self { trust, lane_sizes, stall_timeout, certificates, forward: None, backfill: None, rejected_object_count: 0 }
    }

    /// Returns a value without downloads for the same peers.
    pub fn create_empty(&self) -> Self {
        let empty = Self::new(Arc::clone(&self.trust), self.lane_sizes.clone(), self.stall_timeout);
        Self { rejected_object_count: self.rejected_object_count, ..empty }
    }

    pub fn iter_transfers(&self) -> impl Iterator<Item = &Transfer> {
        self.certificates.iter().chain([&self.forward, &self.backfill]).flatten()
    }

    /// Returns the transfers that share the lane from `peer_index`. A newer version suspends the backfill.
    fn select_transfers(&mut self, peer_index: usize) -> [Option<&mut Transfer>; 2] {
        let [certificates, forward, backfill] =
            [&mut self.certificates[peer_index], &mut self.forward, &mut self.backfill]
                .map(|transfer| transfer.as_mut().filter(|transfer| transfer.is_requesting(peer_index)));
        [certificates, forward.or(backfill)]
    }

    pub fn write_requests(&mut self, writer: &mut FrameWriter<'_>, peer_index: usize) {
        let lane_bytes = self.lane_sizes[peer_index];
        let transfers = self.select_transfers(peer_index);
        let transfer_count = transfers.iter().flatten().count();
        for transfer in transfers.into_iter().flatten() {
            transfer.write_request(writer, peer_index, lane_bytes / transfer_count);
        }
    }

    pub fn handle_chunk(&mut self, now: Time, peer_index: usize, body: &[u8]) {
        for transfer in self.select_transfers(peer_index).into_iter().flatten() {
            transfer.handle_chunk(now, peer_index, body);
        }
    }

    /// Returns the contents of the downloads that have been verified, and ends those downloads.
    pub fn collect_completed(&mut self, jobs: &Jobs, now: Time) -> Vec<CompletedDownload> {
        let mut poll_contents = |slot: &mut Option<Transfer>| {
            let transfer = slot.as_mut()?;
            let result = transfer.poll_contents(jobs, &self.trust, now)?.inspect_err(|error| {
                tracing::warn!("the downloaded object {:?} is invalid: {error}", transfer.name);
                self.rejected_object_count += 1;
            });
            result.ok().inspect(|_| *slot = None)
        };
        let mut downloads: Vec<_> = (self.certificates.iter_mut().enumerate())
            .filter_map(|(index, slot)| Some(CompletedDownload::Certificates(index, poll_contents(slot)?.certificates)))
            .collect();
        downloads.extend(poll_contents(&mut self.forward).map(CompletedDownload::Forward));
        downloads.extend(poll_contents(&mut self.backfill).map(CompletedDownload::Backfill));
        downloads
    }

    /// Starts, replaces and ends downloads. Files are requested only while the node is ready to take them.
    pub fn update_plan(&mut self, jobs: &Jobs, planner: &DownloadPlanner<'_>, now: Time, is_ready: [bool; 2]) {
        // A download keeps its progress through a network outage, and yields only to another object.
        let update_slot = |slot: &mut Option<Transfer>, is_obsolete: bool, planned: Option<HistoryObject>| {
            let is_replaced = slot.as_ref().is_some_and(|transfer| {
                transfer.is_stalled(now, self.stall_timeout) && planned.is_some_and(|name| name != transfer.name)
            });
            if let Some(transfer) = slot.take_if(|_| is_obsolete || is_replaced) {
                jobs.drop_value(transfer);
            }
            if slot.is_none() {
                *slot = planned.and_then(|name| Transfer::new(&self.trust, planner.history, name, now));
            }
            if let Some(transfer) = slot {
                transfer.sources = planner.find_sources(transfer.name);
            }
        };
        let is_obsolete = |slot: &Option<Transfer>| slot.as_ref().is_some_and(|slot| planner.is_obsolete(slot.name));
        for (peer_index, slot) in self.certificates.iter_mut().enumerate() {
            if let Some(&(_, name)) = planner.required_certificates.iter().find(|(index, _)| *index == peer_index) {
                update_slot(slot, slot.as_ref().is_some_and(|transfer| transfer.name != name), Some(name));
                slot.iter_mut().for_each(|transfer| transfer.sources = 1 << peer_index);
                continue;
            }
            let source = planner.sources.iter().find(|(index, ..)| *index == peer_index);
            let planned = source.and_then(|(_, report, _)| planner.plan_certificates(report));
            update_slot(slot, planned.is_none() || is_obsolete(slot), planned);
            slot.iter_mut().for_each(|transfer| transfer.sources &= 1 << peer_index);
        }
        let [is_forward_ready, is_backfill_ready] = is_ready;
        let is_forward_obsolete = is_obsolete(&self.forward);
        update_slot(&mut self.forward, is_forward_obsolete, planner.plan_forward().filter(|_| is_forward_ready));
        update_slot(&mut self.backfill, !planner.needs_backfill, planner.plan_backfill().filter(|_| is_backfill_ready));
    }
}
