//! The copy of the version history that every store and publisher keeps, and its replication.

mod archive;
mod conflicts;
mod downloads;
mod export;
pub(crate) mod files;
mod forgery;
pub(crate) mod history;
pub(crate) mod jobs;
pub(crate) mod list;
mod load;
pub(crate) mod metadata;
pub(crate) mod objects;
pub(crate) mod peers;
pub(crate) mod pipeline;
mod plan;
mod quota;
mod restore;
mod save_times;
mod scrub;
pub(crate) mod seed;
mod staleness;
pub(crate) mod startup;
mod status;
pub(crate) mod steps;
mod transfer;

use std::mem::replace;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use blindlist_agreement::{StoredVersions, View};
use blindlist_protocol::messages::Message;
use blindlist_protocol::messages::replication::{
    Ballot, CreationAges, HistoryObject, Offer, OfferResponse, Rejection, ReplicaReport, ReplicaSummary,
};
use blindlist_protocol::{
    CertifiedManifest, ConfigError, Delegated, HistoryScope, LayoutLimits, Manifest, NodeConfig, NodeId, NodeSecret,
    Operator, Receipt, Role, TableLayout, Trust, VersionId, decode,
};
use blindlist_runtime::{Disk, ExitReason, Now, Task, Time, Transmit};

use self::archive::Archive;
pub use self::conflicts::HistoryConflict;
use self::downloads::{CompletedDownload, Downloads};
pub use self::export::{
    SavedContents, export_seed_file, list_saved_versions, read_change_counts, read_saved_contents, read_saved_version,
};
pub use self::files::HistoryError;
use self::history::History;
use self::jobs::Jobs;
use self::list::{List, ListSummary};
use self::objects::ObjectCache;
use self::peers::Peers;
use self::pipeline::{Pipeline, Staging, StagingError};
use self::plan::DownloadPlanner;
use self::quota::{LargeObjectQuota, classify_large_object};
use self::restore::enter_next_history;
pub use self::restore::{read_history_serial, write_next_history};
pub use self::seed::{SEED_FILE_NAME, list_version_files, verify_seed_file};
pub use self::staleness::Staleness;
use self::startup::Loaded;
pub use self::status::{PeerStatus, ReplicaStatus};
use self::steps::StepRetention;
use self::transfer::{ReadFailure, Transfer, VerifiedObject, build_object};
use crate::Resources;
use crate::keys::NodeKeys;

/// How often results are collected while a job runs. Nothing is sent at these times.
const JOB_POLL_INTERVAL: Duration = Duration::from_millis(3);
const MAX_CONCURRENT_READS: usize = 4;

/// The job that reads a data directory. It yields the directory's history.
pub(crate) type LoadTask<T> = Task<Result<(HistoryScope, T), ExitReason>>;

pub(crate) struct Replica {
    config: NodeConfig,
    keys: NodeKeys,
    jobs: Jobs,
    peers: Peers,
    pipeline: Pipeline,
    max_version_age: Duration,
    archive: Archive,
    downloads: Downloads,
    objects: ObjectCache<HistoryObject, ReadFailure>,
    /// Indexed by operator. The quota of this node's own operator is unused.
    quotas: [LargeObjectQuota; 2],
    /// The staged version of the last report. Its file is served even after the list has moved to a conflicting one.
    reported_staged: Option<VersionId>,
    loaded_version: Option<u64>,
    /// Whether the data directory had a seed file at the start.
    has_seed_file: bool,
    forgery_filter: forgery::ForgeryFilter,
    /// A conflict that the node has found outside the replication links.
    pub local_conflict: Option<HistoryConflict>,
    conflict: Option<HistoryConflict>,
    /// When the node last heard both operators and held their newest version.
    current_time: Option<Time>,
    /// What a publisher sends in each tick.
    pub offer: Offer,
    /// What a store sends in each tick.
    pub offer_response: OfferResponse,
    wake_time: Time,
}

impl Replica {
    pub fn new(
        config: &NodeConfig,
        secret: &NodeSecret,
        keys: NodeKeys,
        resources: &mut Resources,
        now: Now,
    ) -> Result<Self, ConfigError> {
        let (trust, replication) = (Arc::clone(keys.trust()), config.get_replication()?);
        let socket = config.get_addresses()?.len() - 1;
        let peers = Peers::new(config, secret, Arc::clone(&trust), socket, resources.random.fork(), now)?;
        let stall_timeout = 2 * peers.get_silence_timeout();
        Ok(Self {
            config: config.clone(),
            jobs: Jobs::new(resources),
            pipeline: Pipeline::new(Arc::clone(&trust)),
            max_version_age: Duration::from_secs(replication.max_version_age_seconds),
            archive: Archive::new(replication.retention_seconds),
            downloads: Downloads::new(Arc::clone(&trust), peers.list_lane_sizes(replication), stall_timeout),
            objects: ObjectCache::new(MAX_CONCURRENT_READS),
            quotas: Default::default(),
            reported_staged: None,
            loaded_version: None,
            has_seed_file: false,
            forgery_filter: Default::default(),
            local_conflict: None,
            conflict: None,
            current_time: None,
            offer: Offer::default(),
            offer_response: OfferResponse::default(),
            wake_time: now.time,
            peers,
            keys,
        })
    }

    /// Returns the geometry of the newest saved version.
    pub fn get_saved_layout(&self) -> Option<TableLayout> {
        Some(self.trust().get_layout(self.history().get_entry(self.get_saved_number())?.manifest()))
    }

    /// Returns the tables that a store's operator can serve. A publisher has no limits.
    pub fn get_layout_limits(&self) -> LayoutLimits {
        let serial = self.trust().get_link_profiles().serial;
        self.config.topology.as_ref().map(|topology| topology.settings.get_layout_limits(serial)).unwrap_or_default()
    }

    /// Adopts `secret` and `config`, unless that has a change that needs a restart.
    pub fn reload(&mut self, config: &NodeConfig, secret: &NodeSecret, now: Now) -> Result<(), ConfigError> {
        self.config.check_reload(config)?;
        self.keys.reload(config, secret, now)?;
        let replication = config.get_replication()?;
        self.peers.reload(replication, secret);
        self.archive.retention_seconds = replication.retention_seconds;
        self.max_version_age = Duration::from_secs(replication.max_version_age_seconds);
        self.config = config.clone();
        Ok(())
    }

    /// Forgets every version if a peer has shown the certificate of a later history, and returns whether it did.
    ///
    /// The caller then drops its own state, and waits for [`start_loading`](Self::start_loading).
    pub fn leave_earlier_history(&mut self) -> bool {
        let is_empty = self.pipeline.saved == 0;
        let scope = self.peers.find_later_scope(is_empty).filter(|_| self.loaded_version.is_some()).cloned();
        let Some(scope) = scope else { return false };
        tracing::warn!("leaving history {} for history {}", self.scope().get_serial(), scope.get_serial());
        let (pipeline, archive) =
            (Pipeline::new(Arc::clone(self.trust())), Archive::new(self.archive.retention_seconds));
        let (downloads, objects) = (self.downloads.create_empty(), ObjectCache::new(MAX_CONCURRENT_READS));
        let previous = (
            replace(&mut self.pipeline, pipeline),
            replace(&mut self.archive, archive),
            replace(&mut self.downloads, downloads),
            replace(&mut self.objects, objects),
        );
        self.jobs.drop_value(previous);
        self.peers.set_scope(scope);
        (self.loaded_version, self.reported_staged, self.local_conflict, self.conflict) = Default::default();
        (self.keys.may_write, self.forgery_filter, self.current_time) = Default::default();
        true
    }

    /// Starts the job that brings the data directory into its latest history and then runs `load`.
    ///
    /// Returns `None` while a job of an earlier history may still write to the directory.
    pub fn start_loading<T: Send + 'static>(
        &self,
        load: impl FnOnce(&dyn Disk, &Trust, &HistoryScope, &mut Option<List>) -> Result<T, ExitReason> + Send + 'static,
    ) -> Option<LoadTask<T>> {
        let (disk, trust) = (self.jobs.get_disk(), Arc::clone(self.trust()));
        let certificate = self.scope().certificate().copied();
        // Loading is mostly table work, and nothing else uses the disk before it ends.
        let load_in_scope = move |list: &mut Option<List>| {
            let written = certificate.map_or(Ok(()), |certificate| write_next_history(&*disk, &certificate));
            let scope = (written.map_err(HistoryError::from).and_then(|()| enter_next_history(&*disk, &trust)))
                .map_err(|error| error.to_exit_reason("cannot use the history certificate"))?;
            load(&*disk, &trust, &scope, list).map(|loaded| (scope, loaded))
        };
        self.jobs.is_idle().then(|| self.spawn_list_job(load_in_scope))
    }

    /// Adopts what the data directory holds in `scope`, and returns the ballot of the staged version.
    pub fn install_loaded(&mut self, scope: HistoryScope, loaded: Loaded) -> Option<Delegated<Ballot>> {
        for (file, error) in &loaded.damaged_files {
            self.jobs.report_damaged_file(*file, error);
            // A snapshot that the history does not need is never replaced, and would be reported at every start.
            if file.kind == files::FileKind::Snapshot {
                let file = *file;
                self.jobs.spawn_disk(move |disk| file.read_or_remove(disk).is_ok());
            }
        }
        self.keys.may_write = true;
        let (staged, ballot) = loaded.staged.unzip();
        (self.pipeline.saved, self.pipeline.staged, self.pipeline.summary) = (loaded.saved, staged, loaded.summary);
        (self.archive.history, self.archive.save_times) = (loaded.history, loaded.save_times);
        self.archive.history.base_number = scope.get_base().map_or(0, |base| base.number);
        (self.loaded_version, self.has_seed_file) = (Some(loaded.saved), loaded.has_seed_file);
        self.peers.set_scope(scope);
        ballot
    }

    pub fn scope(&self) -> &HistoryScope {
        self.peers.scope()
    }

    /// Returns why the node must not help to save a version.
    pub fn get_conflict(&self) -> Option<HistoryConflict> {
        self.conflict
    }

    /// Returns whether the node has a seed file, and no version that follows the first one or a restore's base.
    pub fn is_seeded(&self) -> bool {
        let is_start = |saved: &Manifest| saved.parent.number == 0 || self.scope().is_earlier_number(saved.number);
        self.has_seed_file && self.get_saved_manifest().is_none_or(is_start)
    }

    pub fn trust(&self) -> &Arc<Trust> {
        self.keys.trust()
    }

    pub fn keys_mut(&mut self) -> &mut NodeKeys {
        &mut self.keys
    }

    pub fn keys(&self) -> &NodeKeys {
        &self.keys
    }

    pub fn jobs(&self) -> &Jobs {
        &self.jobs
    }

    pub fn jobs_mut(&mut self) -> &mut Jobs {
        &mut self.jobs
    }

    pub fn peers(&self) -> &Peers {
        &self.peers
    }

    pub fn summary(&self) -> &ListSummary {
        &self.pipeline.summary
    }

    /// Sets the versions whose differences stay in memory.
    pub fn set_step_retention(&mut self, retention: StepRetention) {
        self.pipeline.retention = Some(retention);
    }

    pub fn max_version_age(&self) -> Duration {
        self.max_version_age
    }

    /// Returns the number of the newest version that is certified, durable and in the list, or 0.
    pub fn get_saved_number(&self) -> u64 {
        self.pipeline.saved
    }

    pub fn get_staged_id(&self) -> Option<VersionId> {
        self.pipeline.get_staged_id()
    }

    /// Returns whether a certificate shows that the staged version is not in this node's history.
    pub fn is_staged_excluded(&self) -> bool {
        self.pipeline
            .staged
            .as_ref()
            .is_some_and(|staged| self.history().excludes_manifest(staged.signed.get_unverified()))
    }

    /// Returns the newest `count` saved versions, in ascending order.
    pub fn iter_newest_entries(&self, count: usize) -> impl Iterator<Item = &history::Entry> {
        let (history, saved) = (self.history(), self.pipeline.saved);
        let oldest = history.iter_ancestors(saved).take(count).last();
        history.iter_entries(oldest.map_or(saved, |entry| entry.id.number)..=saved)
    }

    /// Returns whether no version is being applied, written or loaded again.
    pub fn is_idle(&self) -> bool {
        self.pipeline.is_idle()
    }

    /// Returns why the process cannot continue, if its list is beyond repair.
    pub fn get_exit_reason(&self) -> Option<ExitReason> {
        self.pipeline.exit_reason.clone()
    }

    pub fn spawn_list_job<T: Send + 'static>(
        &self,
        job: impl FnOnce(&mut Option<List>) -> T + Send + 'static,
    ) -> Task<T> {
        let list = self.pipeline.list.clone();
        self.jobs.spawn_compute(move || job(&mut list.lock_list()))
    }

    /// Discards the staged version, runs `stage` on the list, and writes the version that it has staged, if any.
    pub fn start_staging(
        &mut self,
        stage: impl FnOnce(&mut Option<List>) -> Result<Option<Staging>, StagingError> + Send + 'static,
    ) {
        self.pipeline.start_staging(&self.jobs, stage);
    }

    /// Checks the staged version again if a store rejects it, and returns once if it has been withdrawn as invalid.
    pub fn poll_withdrawal(&mut self) -> bool {
        if self.get_staged_id().is_some_and(|staged| self.peers.has_rejection(staged)) {
            self.pipeline.dispute_staged();
        }
        std::mem::take(&mut self.pipeline.has_withdrawn_staged)
    }

    pub fn history(&self) -> &History {
        &self.archive.history
    }

    /// Returns the limits in the last report of each store. A silent one reads the present link profiles when it starts.
    pub fn list_store_limits(&self, now: Now) -> Vec<(NodeId, LayoutLimits)> {
        let responsive = Vec::from_iter(self.peers.iter_responsive(now).map(|(index, ..)| index));
        let profiles_serial = self.trust().get_link_profiles().serial;
        let stores = self.peers.iter_reports().filter(|(_, node, _)| node.role == Role::Store);
        stores
            .map(|(index, store, report)| match responsive.contains(&index) {
                true => (store, report.layout_limits),
                false => (store, LayoutLimits { profiles_serial, ..report.layout_limits }),
            })
            .collect()
    }

    /// Returns how long clients may use the table that the saved version `number` has replaced.
    pub fn get_table_follow_time(&self, number: u64) -> Duration {
        let (link_profiles, entry) = (self.trust().get_link_profiles(), self.history().get_entry(number));
        let link_profile = link_profiles.get_slowest();
        entry.map_or(link_profile.get_follow_time(), |entry| {
            link_profile.get_table_follow_time(&entry.certified.manifest)
        })
    }

    pub fn get_saved_manifest(&self) -> Option<&Manifest> {
        Some(self.history().get_entry(self.pipeline.saved)?.manifest())
    }

    pub fn get_stored_versions(&self) -> StoredVersions {
        StoredVersions { saved: self.pipeline.saved, staged: self.pipeline.get_staged_id() }
    }

    pub fn handle_datagram(&mut self, now: Now, source: SocketAddr, datagram: &mut [u8]) {
        let mut has_chunk = false;
        let is_changed = self.peers.handle_datagram(now, source, datagram, &mut self.keys, |peer_index, body| {
            self.downloads.handle_chunk(now.time, peer_index, body);
            has_chunk = true;
        });
        if is_changed || has_chunk {
            self.wake_time = self.wake_time.min(now.time + JOB_POLL_INTERVAL);
        }
    }

    pub fn get_next_deadline(&self) -> Time {
        self.wake_time.min(self.peers.get_next_deadline())
    }

    /// Sets the next deadline. It is the last step of a timeout handler, after every job has been started.
    pub fn schedule_poll(&mut self, now: Now) {
        self.wake_time = if self.jobs.has_uncollected_job() { now.time + JOB_POLL_INTERVAL } else { Time::MAX };
    }

    /// Sends the tick that is due, if any. `create_report` returns `None` until the disk has been loaded.
    pub fn send_due_tick(
        &mut self,
        now: Now,
        output: &mut dyn Transmit,
        ages: Option<&CreationAges>,
        create_report: impl FnOnce(&Self) -> Option<(ReplicaReport, ReplicaSummary)>,
    ) {
        let Some(sequence) = self.peers.poll_tick(now) else { return };
        self.keys.begin_tick(now.time);
        let (mut report, summary) = create_report(self).unzip();
        let (unix_seconds, aged_number) = (now.unix_seconds, self.archive.save_times.aged_number);
        let summary = ReplicaSummary { unix_seconds, aged_number, ..summary.unwrap_or_default() };
        // A rejection and the summary share their room.
        let rejected = self.pipeline.rejected.filter(|_| ages.is_none() && sequence % 2 == 0);
        if let Some(report) = &mut report {
            (report.sequence, report.incarnations) = (sequence, self.peers.get_incarnations());
            (report.history_id, report.publisher_count) = (self.scope().id(), self.peers.publisher_count);
            report.saved_key = self.history().get_id(report.saved).unwrap_or_default().get_key();
            report.snapshots = self.archive.coverage.get_snapshot_range();
            self.reported_staged = report.staged.as_ref().and_then(|ballot| ballot.get_unverified().version);
        }
        self.peers.send_tick(now, output, report.as_ref(), |peer_index, peer, lane, writer| {
            match self.config.node.role {
                Role::Publisher => self.offer.write_frame(writer),
                _ => self.offer_response.write_frame(writer),
            };
            match rejected {
                Some(version) => Rejection { version }.write_frame(writer),
                None => summary.write_frame(writer),
            };
            ages.inspect(|ages| _ = ages.write_frame(writer));
            self.downloads.write_requests(writer, peer_index);
            self.keys.write_fragment(writer, sequence);
            let other_operator = peer.party.operator().filter(|_| peer.party != self.config.node.party);
            lane.write_chunks(writer, |name| {
                let name = decode(name).ok()?;
                if let Some(operator) = other_operator
                    && let Some(number) =
                        classify_large_object(name, &self.archive.history, self.pipeline.staged.as_ref())
                    && !self.quotas[operator.index()].admit_request(now.time, number, name)
                {
                    return None;
                }
                self.objects.request_object(&self.jobs, now.time, peer_index, name)
            });
        });
    }

    /// Collects finished jobs and downloads.
    pub fn collect_results(&mut self, now: Now) {
        self.pipeline.collect_results(&mut self.jobs, &mut self.archive, now.time);
        for download in self.downloads.collect_completed(&self.jobs, now.time) {
            match download {
                CompletedDownload::Certificates(peer_index, certificates) => {
                    self.peers.replace_pending_certificates(peer_index, certificates);
                }
                CompletedDownload::Forward(VerifiedObject { mut files, .. }) => {
                    files.retain(|file| self.scope().contains(file.signed.get_unverified()));
                    self.pipeline.set_pending_files(&self.jobs, files);
                }
                CompletedDownload::Backfill(VerifiedObject { mut files, .. }) => {
                    let contents = files.iter_mut().map(|file| (file.get_name(), std::mem::take(&mut file.bytes)));
                    self.archive.store_files(&self.jobs, now.time, contents.collect());
                    self.jobs.drop_value(files);
                }
            }
        }
        self.update_conflicts(now);
        self.update_current_time(now);
        let staged = [self.pipeline.get_staged_id(), self.reported_staged];
        let build = |name| build_object(&self.jobs, &self.archive.history, staged, name);
        for failure in self.objects.advance_builds(&self.jobs, now.time, build) {
            self.pipeline.handle_lost_file(&self.jobs, failure.0);
            self.archive.handle_read_failure(&mut self.jobs, failure);
        }
        self.archive.maintain_files(&mut self.jobs, now, self.pipeline.saved, self.peers.find_aged_number());
    }

    /// Forms the certificate of the staged version if a quorum of each operator has a receipt for it in `view`.
    pub fn assemble_certificate(&mut self, view: &View, own_receipt: Option<&Delegated<Receipt>>, now: Now) {
        let Some(staged) = &self.pipeline.staged else { return };
        if self.history().get_entry(staged.id.number).is_some() || self.is_staged_excluded() {
            return;
        }
        let collect_receipts = |operator: Operator| {
            let quorum = view.find_quorum(operator, |report| report.state.receipt == Some(staged.id))?;
            let [first, second] = quorum.map(|index| match NodeId::new(operator, Role::Store, index) {
                node if node == self.config.node => own_receipt,
                node => self.peers.get_receipt(node, now),
            });
            Some([first?.clone(), second?.clone()])
        };
        if let [Some(a), Some(b)] = Operator::BOTH.map(collect_receipts) {
            let certified = CertifiedManifest { manifest: staged.signed.clone(), certificate: [a, b] };
            self.archive.history.insert_certificate(certified);
        }
    }

    /// Works towards the saved versions that peers hold, and then towards staging `offer` or else `proposed`.
    ///
    /// `offer` has the leader's peer index. That leader may supersede any proposal, whose data may be unobtainable.
    pub fn fetch_next_version(&mut self, now: Now, proposed: Option<VersionId>, offer: Option<(usize, VersionId)>) {
        let (saved, proposed) = (self.pipeline.saved, offer.map(|(_, version)| version).or(proposed));
        // Only a peer's claim makes the first number of a history the successor, so it must not delay certified versions.
        let is_current = self.history().get_newest_number() <= saved;
        let proposed = proposed.filter(|version| version.number == saved + 1 || is_current && version.number > saved);
        let next = self.history().find_covering_entry(saved + 1).map(|entry| entry.id).or(proposed);
        let next = next.filter(|&version| self.pipeline.rejected != Some(version));
        self.pipeline.start_next_step(&self.jobs, &self.archive, now.time, next);
        let planner = DownloadPlanner {
            history: &self.archive.history,
            coverage: &self.archive.coverage,
            saved,
            staged: self.pipeline.get_staged_id(),
            next,
            offer,
            needs_backfill: self.needs_backfill(),
            sources: self.peers.iter_responsive(now).collect(),
            required_certificates: self.list_required_certificates(now),
        };
        let is_ready = [self.pipeline.is_idle(), self.archive.can_store_files()];
        self.downloads.update_plan(&self.jobs, &planner, now.time, is_ready);
    }

    fn needs_backfill(&self) -> bool {
        self.config.node.role == Role::Store && self.archive.needs_backfill
    }

    pub fn flip_record_bit(&self, hash: &[u8; 32], bit_index: usize) {
        self.pipeline.list.lock_list().iter_mut().for_each(|list| list.flip_record_bit(hash, bit_index));
    }

    pub fn get_status(&self, now: Now) -> ReplicaStatus {
        let (manifest, oldest_version) = (self.get_saved_manifest(), self.archive.coverage.snapshots.first().copied());
        let is_backfilling = self.needs_backfill()
            && self.peers.iter_reports().any(|(_, _, report)| self.archive.coverage.is_extended_by(report));
        ReplicaStatus {
            staged_version: self.pipeline.get_staged_id().map(|version| version.number),
            oldest_version,
            is_history_complete: self.archive.is_complete && !is_backfilling,
            is_backfilling,
            max_records: self.get_saved_layout().map_or(0, |layout| layout.geometry.max_records()),
            record_count: manifest.map_or(0, |manifest| manifest.record_count),
            issue_time: manifest.map(|manifest| manifest.issue_time),
            list_age_seconds: manifest.map(|manifest| now.unix_seconds.saturating_sub(manifest.issue_time)),
            versions_behind: self.history().count_versions_after(self.pipeline.saved),
            download_count: self.downloads.iter_transfers().count(),
            lane_backlog_bytes: self.downloads.iter_transfers().map(Transfer::get_missing_size).sum(),
            served_object_bytes: self.objects.get_total_size(),
            skipped_tick_count: self.peers.get_skipped_tick_count(),
            peers: self.peers.list_statuses(now),
            disk_error_count: self.jobs.disk_error_count,
            damaged_file_count: self.jobs.damaged_file_count,
            table_mismatch_count: self.pipeline.table_mismatch_count,
            rejected_message_count: self.peers.rejected_report_count + self.downloads.rejected_object_count,
            links: self.peers.get_counters(),
            peer_traffic: self.peers.list_traffic(),
            loaded_version: self.loaded_version,
            history_serial: self.scope().get_serial(),
            history_conflict: self.conflict,
            staleness: self.find_staleness(now),
        }
    }
}
