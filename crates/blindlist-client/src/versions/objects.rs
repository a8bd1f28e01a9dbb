//! The manifests and prefilter deltas that the client pulls through its lanes, and when it needs static files instead.

use std::sync::Arc;

use blindlist_protocol::messages::ObjectName;
use blindlist_protocol::{CertifiedManifest, IssuedVersion, SavedVersion, VersionId, decode_prefix};
use blindlist_runtime::{Now, Time};

use super::VersionTracker;
use crate::VerifiedFilterFile;

impl VersionTracker {
    /// Returns the most urgent object to pull from both operators, and its largest size.
    pub fn select_object(&self) -> Option<(ObjectName, usize)> {
        if let Some(target) = self.select_link_object() {
            return Some(target);
        }
        let newest = self.common.keys().next_back().copied();
        let newest = newest.filter(|&number| number > self.get_current_number() || !self.is_current_served());
        let successor = self.find_filter_successor();
        let is_on_filter = self.is_current_served() && self.is_filter_current();
        let prefetched_number = self.prefetched.as_ref().map(|version| version.id().number);
        let select_manifest = |number: Option<u64>| {
            let missing =
                number.filter(|&number| !self.manifests.contains_key(&number) || !self.is_nameable(number))?;
            Some((ObjectName::Manifest(missing), CertifiedManifest::MAX_SIZE))
        };
        select_manifest(newest.filter(|_| !is_on_filter))
            .or_else(|| successor.and_then(|_| self.select_filter_update()))
            .or_else(|| select_manifest(successor))
            // The manifest is at hand when the prefilter's version retires before a static file arrives.
            .or_else(|| select_manifest(newest))
            .or_else(|| select_manifest(self.prefetch_number.filter(|&number| Some(number) != prefetched_number)))
    }

    /// Returns the object that the links must fetch even if the client has it. See [`LinkProgress`](super::LinkProgress).
    fn select_link_object(&self) -> Option<(ObjectName, usize)> {
        let newest_number = self.get_newest_common_number()?;
        let manifest = Some((ObjectName::Manifest(newest_number), CertifiedManifest::MAX_SIZE));
        let Some(progress) = &self.link_progress else { return manifest };
        let fetched_number = progress.newest.id().number;
        if let Some(number) = self.get_pending_update_number() {
            Some(self.create_update_target(number))
        } else if !progress.is_behind_client() || newest_number <= fetched_number {
            None
        } else if self.get_filter_id().is_some()
            && self.is_common(fetched_number)
            && newest_number == fetched_number + 1
        {
            Some(self.create_update_target(newest_number))
        } else {
            manifest
        }
    }

    /// Returns the version whose prefilter update new links fetch next: their first, and then the older common ones.
    pub fn get_pending_update_number(&self) -> Option<u64> {
        self.link_progress.as_ref()?.get_pending_number(self.get_newest_common_number())
    }

    /// Returns what a client with nothing else to fetch asks for: the next update, whose first part then comes with its listing.
    pub fn select_idle_object(&self) -> Option<(ObjectName, usize)> {
        let (progress, filter_number) = (self.link_progress.as_ref()?, self.get_filter_number()?);
        let fetched_number = progress.newest.id().number;
        let next_update = Some(self.create_update_target(fetched_number.checked_add(1)?));
        if progress.is_behind_client() && fetched_number < filter_number {
            return next_update;
        }
        self.select_filter_update()
            .or(next_update.filter(|_| self.get_newest_common_number() == Some(progress.first_number)))
    }

    fn create_update_target(&self, number: u64) -> (ObjectName, usize) {
        let max_delta_size = self.trust.link_profile().get_max_lane_delta_size() as usize;
        (ObjectName::FilterUpdate(number), CertifiedManifest::MAX_SIZE + max_delta_size)
    }

    /// Returns the prefilter's next update and its largest size, unless the lanes are known not to carry it.
    fn select_filter_update(&self) -> Option<(ObjectName, usize)> {
        // The child of a restore's base has the first number of its history.
        let is_child = |number: &u64| {
            self.manifests.get(number).is_some_and(|version| Some(version.manifest().parent) == self.get_filter_id())
        };
        let number = self.find_filter_successor().filter(is_child).or(self.get_filter_number()?.checked_add(1))?;
        let is_next = (self.is_nameable(number - 1) || self.is_nameable(number))
            && self.find_filter_successor().is_none_or(|successor| successor == number);
        let is_in_lane = !self.manifests.contains_key(&number) || self.get_lane_delta_size().is_some();
        let is_fetched = self
            .early_files
            .iter()
            .any(|file| file.get_version_number() == number && file.can_follow(self.get_filter_id()));
        (is_next && is_in_lane && !is_fetched).then(|| self.create_update_target(number))
    }

    /// Keeps a downloaded object and returns its version, or `None` if it is not the named one or not of a served version.
    pub fn accept_object(&mut self, now: Now, name: ObjectName, bytes: &[u8]) -> Option<VersionId> {
        let (ObjectName::Manifest(number) | ObjectName::FilterUpdate(number)) = name else { return None };
        let (signed, delta) = decode_prefix(bytes).ok()?;
        // The delta of a version whose key is revoked may lead the prefilter to a valid one.
        let issued = IssuedVersion::verify(&signed, &self.trust.to_historical(), now.unix_seconds).ok()?;
        if issued.id().number != number {
            return None;
        }
        if name == ObjectName::Manifest(number) && self.prefetch_number == Some(number) {
            return Some(self.prefetched.insert(issued).id());
        }
        let saved = self.insert_if_served(&issued, now.time)?;
        let max_size = self.trust.link_profile().get_max_lane_delta_size();
        if name == ObjectName::FilterUpdate(number) && saved.manifest().filter?.delta_size <= max_size {
            self.add_filter_files(std::iter::once(VerifiedFilterFile::from_delta(saved.clone(), signed, delta)?));
        }
        self.record_object(name, &saved);
        Some(issued.id())
    }

    /// Returns whether the lane cannot bring the prefilter up to date, or not before its version retires.
    pub fn needs_filter_file(&self) -> bool {
        let is_stuck = self.find_filter_successor().is_some_and(|number| self.manifests.contains_key(&number))
            && self.get_lane_delta_size().is_none();
        // Versions may follow each other faster than the lane carries their deltas.
        let newest_number = self.common.keys().next_back().copied().unwrap_or(0);
        let is_lagging = |number: u64| number < self.get_current_number().max(newest_number.saturating_sub(1));
        // The lanes start a delta only after the previous one, so their delays would add up.
        let is_late = self.find_filter_successor().is_some_and(|number| self.common[&number] < self.switch_time);
        self.trust.link_profile().prefilter_bits.is_some()
            && !self.is_held
            && (self.get_filter_number().is_none_or(is_lagging) || is_stuck || is_late)
    }

    /// Returns the served child of the prefilter's version, if the lane cannot carry its delta and its files are overdue.
    ///
    /// Before half the freshness bound a mirror may merely be late, and a cache would keep its error.
    pub fn get_large_successor(&self, now: Time) -> Option<Arc<SavedVersion>> {
        let number = self.find_filter_successor()?;
        let version = self.manifests.get(&number)?;
        let is_overdue =
            now >= self.filter_expiry.min(self.common[&number] + self.trust.link_profile().freshness() / 2);
        (is_overdue && Some(version.manifest().parent) == self.get_filter_id() && self.get_lane_delta_size().is_none())
            .then(|| Arc::clone(version))
    }

    /// Returns the oldest served version after the prefilter's.
    fn find_filter_successor(&self) -> Option<u64> {
        self.common.range(self.get_filter_number()?.saturating_add(1)..).next().map(|(&number, _)| number)
    }

    /// Returns the size of the prefilter's next delta, if its manifest is known and the lane can carry it.
    fn get_lane_delta_size(&self) -> Option<usize> {
        let manifest = self.manifests.get(&self.find_filter_successor()?)?.manifest();
        let size = manifest.filter?.delta_size;
        (Some(manifest.parent) == self.get_filter_id() && size <= self.trust.link_profile().get_max_lane_delta_size())
            .then_some(size as usize)
    }
}
