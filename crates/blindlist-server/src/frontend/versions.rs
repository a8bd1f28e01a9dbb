//! The versions that a frontend lists: its freshness leases from the stores, and the objects that clients pull.
//!
//! A frontend lists a version while two stores vouch for it, counted from its own request. It starts to list it when
//! every responsive worker that is not empty holds it, or 30 control ticks after `k` workers of every partition, or
//! all but the spare ones of a pool, do. Half of a pool suffices once three newer versions wait. A worker whose versions all expire soon does not count, so one current worker keeps a pool
//! serving. It stops while fewer than `k`, or half of a pool, hold it and a newer one is listed. A status has the version of the client's
//! last slot and the newest two. Once the newest is a tick old, the successor of the client's version replaces the
//! second newest, so that a client without static files catches up through its lanes.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use blindlist_link::{FrameWriter, Object};
use blindlist_protocol::messages::control::{FreshnessGrant, HighestVersion, VersionUse, VersionValidity};
use blindlist_protocol::messages::{Fetcher, ObjectName};
use blindlist_protocol::{
    CertifiedManifest, Digest, MAX_LISTED_VERSIONS, MAX_LIVE_VERSIONS, MIN_LIVE_VERSIONS, Manifest, OperatorSettings,
    STORE_COUNT, STORE_QUORUM, Trust, VersionId, VersionKey, decode, encode,
};
use blindlist_runtime::{Now, Time};
use blindlist_table::ROW_SIZE;

use super::workers::{Coverage, WorkerHealth};
use crate::peer_errors::WrongObject;
use crate::replica::files::BEFORE_ANY_EXPIRY;

/// More than the live versions, so that a client whose prefilter lags can still fetch the deltas in between.
/// A store that is cut off from its peers vouches for as many old versions again.
const MAX_KNOWN_VERSIONS: usize = 2 * MAX_LIVE_VERSIONS + 4;

/// A saved version that some store has vouched for.
struct KnownVersion {
    id: VersionId,
    /// When the grant of each store ends.
    expiries: [Time; STORE_COUNT],
    /// When the most recent grant of any store was requested.
    grant_time: Time,
    signed_manifest: Option<Object>,
    manifest: Option<Manifest>,
    /// The signed manifest and the prefilter delta, or the manifest alone if the delta is too large for the lanes.
    filter_update: Option<Object>,
    decodable_since: Option<Time>,
    is_rolled_out: bool,
    /// Whether the workers can serve a newer version but no longer this one.
    is_dropped: bool,
    /// When a slot last named the version, or else when the frontend started: its clients may not have returned yet.
    use_time: Time,
}

impl KnownVersion {
    /// Returns the time until which a quorum of stores vouches for the version.
    fn get_expiry(&self) -> Time {
        let mut expiries = self.expiries;
        expiries.sort_unstable();
        expiries[STORE_COUNT - STORE_QUORUM]
    }

    fn is_served(&self, now: Time) -> bool {
        self.is_rolled_out && !self.is_dropped && now < self.get_expiry()
    }

    fn has_grant(&self, now: Time) -> bool {
        self.expiries.iter().any(|&expiry| now < expiry)
    }
}

/// The versions that a frontend serves at one time.
pub(super) struct ServedVersions {
    /// In ascending order.
    pub validities: Vec<VersionValidity>,
    /// Whether every client has had a response since the newest version reached the workers.
    is_newest_announced: bool,
}

impl ServedVersions {
    /// Returns the versions for the status of a client whose last slot named `named_number`: that one and the newest two.
    ///
    /// A client that stays behind after it has seen the newest version may be unable to fetch static files. It gets the
    /// successor of its version in place of the second newest, so that its lanes can catch up one version at a time.
    pub fn iter_listed(&self, named_number: Option<u64>) -> impl Iterator<Item = &VersionValidity> {
        let (older, newest) = self.validities.split_at(self.validities.len().saturating_sub(MAX_LISTED_VERSIONS));
        let named_index = older.iter().position(|validity| Some(validity.version.number) == named_number);
        let own_count = 1 + usize::from(self.is_newest_announced);
        let own = named_index.map_or(&[][..], |index| &self.validities[index..index + own_count]);
        own.iter().chain(&newest[own.len()..])
    }
}

pub(super) struct VersionSet {
    trust: Arc<Trust>,
    known: BTreeMap<VersionId, KnownVersion>,
    fetcher: Fetcher,
    lane_bytes: usize,
    rollout_timeout: Duration,
    /// The further wait while a version has no spare holder. Parity patches do not compress, and so arrive last.
    parity_timeout: Duration,
    start_time: Time,
    /// A saved version that a later one of the same history has contradicted. None of that history is served then.
    lost_version: Option<Manifest>,
}

impl VersionSet {
    pub fn new(trust: Arc<Trust>, settings: &OperatorSettings, now: Time) -> Self {
        let slice_size =
            trust.initial_geometry().row_count() as usize * ROW_SIZE / settings.data_shards / settings.row_ranges;
        let transfer_time = settings.control_interval() * (slice_size / settings.worker_lane_bytes) as u32;
        let rollout_timeout = settings.get_rollout_timeout(trust.link_profile());
        Self {
            start_time: now,
            lost_version: None,
            rollout_timeout,
            parity_timeout: transfer_time.min(trust.link_profile().freshness() / 4 - rollout_timeout),
            trust,
            known: BTreeMap::new(),
            fetcher: Fetcher::default(),
            lane_bytes: settings.frontend_lane_bytes,
        }
    }

    /// Records a grant that answers a request of this run of the frontend.
    pub fn handle_grant(&mut self, now: Time, store_index: usize, grant: &FreshnessGrant) {
        // Counting from the request means that a grant which waited in a queue is not worth more than it was.
        let request_time = Time(grant.request.send_time).min(now);
        for validity in grant.validities.iter().take(MAX_LIVE_VERSIONS) {
            let version = self.known.entry(validity.version).or_insert_with(|| KnownVersion {
                id: validity.version,
                expiries: Default::default(),
                grant_time: request_time,
                signed_manifest: None,
                manifest: None,
                filter_update: None,
                decodable_since: None,
                is_rolled_out: false,
                is_dropped: false,
                use_time: self.start_time,
            });
            let expiry = request_time + self.trust.link_profile().discount_validity(validity.validity_ms);
            version.expiries[store_index] = version.expiries[store_index].max(expiry);
            version.grant_time = version.grant_time.max(request_time);
        }
        // The newest version that is served stays, however far the stores run ahead of the workers. So do the granted
        // ones, which have the lowest numbers if the store lags.
        let served = self.iter_served(now).next().map(|version| version.id);
        let granted = grant.validities.iter().take(MAX_LIVE_VERSIONS).map(|validity| validity.version);
        let kept: Vec<_> = granted.chain(served).collect();
        while self.known.len() > MAX_KNOWN_VERSIONS {
            let removable = self.known.values().filter(|version| !kept.contains(&version.id));
            let oldest = removable.min_by_key(|version| (version.has_grant(now), version.id)).map(|version| version.id);
            self.known.remove(&oldest.expect("MAX_KNOWN_VERSIONS exceeds the kept versions"));
        }
    }

    pub fn handle_chunk(&mut self, store_index: usize, body: &[u8]) {
        self.fetcher.handle_chunk(store_index, body);
    }

    pub fn write_request(&mut self, writer: &mut FrameWriter<'_>, store_index: usize) {
        self.fetcher.write_request(writer, store_index, self.lane_bytes);
    }

    /// Completes and starts downloads, and lists versions that have reached the workers. Runs in every control tick.
    pub fn advance_rollouts(&mut self, now: Now, workers: &WorkerHealth) {
        if let Some((name, object)) = self.fetcher.take_complete()
            && !object.verify().is_ok_and(|bytes| self.accept_object(name, bytes).is_ok())
        {
            tracing::warn!(?name, "an object from the stores is invalid; fetching it again");
            self.fetcher.restart();
        }
        self.fetcher.set_target(self.select_object(now.time));
        self.remove_replaced_versions(now.time);
        let newest_number = self.known.keys().next_back().map(|version| version.number);
        // Clients need this long to leave a version. The rollout timeout is at most a quarter of the freshness bound.
        let link_profile = self.trust.link_profile();
        let follow_end = now.time + link_profile.get_follow_time().min(link_profile.freshness() / 2);
        let lasting = self.known.values().filter(|version| follow_end < version.get_expiry());
        let lasting_versions = Vec::from_iter(lasting.map(|version| version.id.get_key()));
        let is_usable = |version: &&KnownVersion| {
            now.time < version.get_expiry()
                && workers.get_coverage(version.id.get_key(), &lasting_versions) != Coverage::Insufficient
        };
        let oldest_number = self.known.values().find(is_usable).map(|version| version.id.number);
        // Clients stay on a version that enough workers hold for the full load, until it is about to retire.
        let stays_served = |served: &KnownVersion| {
            workers.get_coverage(served.id.get_key(), &lasting_versions) > Coverage::Partial
                && self.known.range(served.id..).count() <= MIN_LIVE_VERSIONS
        };
        let has_full_version = self.iter_served(now.time).next().is_some_and(stays_served);
        let min_coverage = if has_full_version { Coverage::WithoutSpare } else { Coverage::Partial };
        // While the workers can serve nothing, all versions stay listed, so that the clients' prefilters stay valid.
        let mut is_newer_served = false;
        for version in self.known.values_mut().rev() {
            let coverage = workers.get_coverage(version.id.get_key(), &lasting_versions);
            version.is_dropped = coverage == Coverage::Insufficient && is_newer_served;
            if coverage >= min_coverage && version.signed_manifest.is_some() {
                let waited = now.time - *version.decodable_since.get_or_insert(now.time);
                // With frequent versions, the workers would retire each one before its timeout.
                let has_successor = Some(version.id.number) < newest_number;
                let timeout = match coverage {
                    // The wait keeps clients on an older version. Without one, as after a restart, it would only refuse them.
                    _ if Some(version.id.number) == oldest_number => Duration::ZERO,
                    Coverage::Complete => Duration::ZERO,
                    Coverage::WithoutSpare => self.rollout_timeout + self.parity_timeout,
                    _ => self.rollout_timeout,
                };
                version.is_rolled_out |= has_successor || waited >= timeout;
            }
            is_newer_served |= coverage != Coverage::Insufficient && version.is_served(now.time);
        }
    }

    /// Forgets the versions that a restore from a backup has lost, without waiting for their leases to end.
    fn remove_replaced_versions(&mut self, now: Time) {
        let leased = self.known.values().filter(|version| now < version.get_expiry());
        let manifests = leased.filter_map(|version| version.manifest.as_ref());
        let newest = manifests.reduce(|newest, other| if other.is_newer_than(newest) { other } else { newest });
        if let Some(newest) = newest.cloned() {
            self.known.retain(|_, version| version.manifest.as_ref().is_none_or(|manifest| !newest.replaces(manifest)));
        }
    }

    /// Compares the saved version `manifest` with the known ones. Only a declared restore ends a contradiction.
    fn check_history(&mut self, manifest: &Manifest) {
        self.lost_version.take_if(|lost| lost.get_history_serial() < manifest.get_history_serial());
        let mut known = self.known.values().filter_map(|version| version.manifest.as_ref());
        let is_latest_history = known.clone().all(|other| other.get_history_serial() <= manifest.get_history_serial());
        if self.lost_version.is_none()
            && is_latest_history
            && let Some(other) = known.rfind(|other| other.contradicts(manifest))
        {
            let (number, other_number) = (manifest.number, other.number);
            tracing::error!(
                "the saved version {number} contradicts the saved version {other_number}, so disks were rolled back; \
                 lookups are refused until a restore is declared"
            );
            self.lost_version = Some(other.clone());
        }
    }

    /// Returns the version with `number` that the stores vouch for the longest.
    fn find_version(&self, number: u64) -> Option<&KnownVersion> {
        let candidates = self.known.values().filter(|version| version.id.number == number);
        candidates.max_by_key(|version| (version.get_expiry(), version.expiries.into_iter().max()))
    }

    pub fn list_versions(&self, now: Time) -> ServedVersions {
        let mut validities: Vec<_> = (self.iter_served(now).take(MAX_LIVE_VERSIONS))
            .map(|version| VersionValidity {
                version: version.id,
                validity_ms: (version.get_expiry() - now).as_millis() as u32,
            })
            .collect();
        validities.reverse();
        let newest_time = self.iter_served(now).next().and_then(|version| version.decodable_since);
        let announcement_time = self.rollout_timeout + self.trust.link_profile().request_interval();
        ServedVersions {
            validities,
            is_newest_announced: newest_time.is_some_and(|time| now - time > announcement_time),
        }
    }

    /// Records that a slot names the version `number`, and returns its key if the frontend may answer from it at `now`.
    pub fn use_version(&mut self, now: Time, number: u64) -> Option<VersionKey> {
        let id =
            self.find_version(number).filter(|version| now < version.get_expiry() && self.lost_version.is_none())?.id;
        self.known.get_mut(&id)?.use_time = now;
        Some(id.get_key())
    }

    /// Returns the oldest valid version that a slot has named within a lease timeout.
    pub fn describe_use(&self, now: Time) -> VersionUse {
        let timeout = self.trust.link_profile().get_lease_timeout();
        let oldest = self.known.values().find(|version| now < version.get_expiry() && now - version.use_time < timeout);
        VersionUse { oldest_number: oldest.map(|version| version.id.number) }
    }

    pub fn get_highest_version(&self) -> HighestVersion {
        let lost = self.lost_version.as_ref().map(Manifest::compute_id);
        HighestVersion { version: lost.or(self.known.keys().next_back().copied()).unwrap_or_default() }
    }

    /// Returns the issue time of the newest version that responses list.
    pub fn get_issue_time(&self, now: Time) -> Option<u64> {
        self.iter_served(now).next()?.manifest.as_ref().map(|manifest| manifest.issue_time)
    }

    pub fn get_missing_size(&self) -> u64 {
        self.fetcher.get_missing_size()
    }

    pub fn find_object(&self, name: ObjectName) -> Option<Object> {
        match name {
            ObjectName::Manifest(number) => self.find_version(number)?.signed_manifest.clone(),
            ObjectName::FilterUpdate(number) => self.find_version(number)?.filter_update.clone(),
            _ => None,
        }
    }

    /// Returns the fresh versions that have reached the workers, newest first.
    fn iter_served(&self, now: Time) -> impl Iterator<Item = &KnownVersion> {
        self.known.values().rev().filter(move |version| version.is_served(now) && self.lost_version.is_none())
    }

    /// Returns whether a version with a later grant has skipped `version`, so that no store has its objects.
    fn is_skipped(&self, version: &KnownVersion) -> bool {
        let later = self.known.values().filter(|other| other.grant_time > version.grant_time);
        later
            .filter_map(|other| other.manifest.as_ref())
            .any(|manifest| manifest.parent.number < version.id.number && version.id.number < manifest.number)
    }

    fn select_object(&self, now: Time) -> Option<(ObjectName, usize)> {
        let iter_granted =
            || self.known.values().rev().filter(|version| version.has_grant(now) && !self.is_skipped(version));
        // Stores keep no manifest of a version that a restore has lost, so the latest grant decides the order.
        let incomplete = iter_granted().filter(|version| version.signed_manifest.is_none());
        if let Some(version) = incomplete.max_by_key(|version| (version.grant_time, version.id)) {
            return Some((ObjectName::CertifiedManifest(version.id.number), CertifiedManifest::MAX_SIZE));
        }
        let max_size = self.trust.link_profile().get_max_lane_delta_size();
        iter_granted().filter(|version| version.filter_update.is_none()).find_map(|version| {
            let size = version.manifest.as_ref()?.filter?.delta_size;
            (size <= max_size).then_some((ObjectName::FilterDelta(version.id.number), size as usize))
        })
    }

    /// Keeps the downloaded object.
    fn accept_object(&mut self, name: ObjectName, bytes: Vec<u8>) -> Result<(), WrongObject> {
        match name {
            ObjectName::CertifiedManifest(number) => {
                let certified = decode::<CertifiedManifest>(&bytes).or(Err(WrongObject))?;
                // The stores decide for how long a version is served whose keys were replaced since it was saved.
                let saved = certified.verify(&self.trust.to_historical(), BEFORE_ANY_EXPIRY).or(Err(WrongObject))?;
                self.check_history(saved.manifest());
                let version =
                    self.known.get_mut(&saved.id()).filter(|version| version.id.number == number).ok_or(WrongObject)?;
                version.manifest = Some(saved.manifest().clone());
                version.signed_manifest = Some(Object::new(Arc::new(encode(&certified.manifest))));
                let max_size = self.trust.link_profile().get_max_lane_delta_size();
                if saved.manifest().filter.is_some_and(|filter| filter.delta_size > max_size) {
                    version.filter_update = version.signed_manifest.clone();
                }
            }
            ObjectName::FilterDelta(number) => {
                let id = self.find_version(number).ok_or(WrongObject)?.id;
                let version = self.known.get_mut(&id).ok_or(WrongObject)?;
                version
                    .manifest
                    .as_ref()
                    .ok_or(WrongObject)?
                    .filter
                    .filter(|filter| filter.delta == Digest::compute(&bytes))
                    .ok_or(WrongObject)?;
                let update = [version.signed_manifest.as_ref().ok_or(WrongObject)?.get_bytes(), &bytes].concat();
                version.filter_update = Some(Object::new(Arc::new(update)));
            }
            _ => return Err(WrongObject),
        }
        Ok(())
    }
}
