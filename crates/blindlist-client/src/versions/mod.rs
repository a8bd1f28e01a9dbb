//! The choice of the version that slots name, and its freshness.
//!
//! Every decision here is a function of time, of received messages and of the public list history.
//!
//! The client names the newest version that both operators list and whose signed manifest it has verified, and takes
//! an older one only if the key of its own is revoked.
//! It waits up to 1 s for all responding frontends to list a version. With a prefilter it names the prefilter's
//! version for as long as both operators list that, and moves on when the next delta is complete.

mod hold;
mod link_progress;
mod listings;
mod lost_version;
mod objects;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use blindlist_protocol::messages::ObjectName;
use blindlist_protocol::messages::client::{ListedVersion, ResponseStatus};
use blindlist_protocol::{
    IssuedVersion, MAX_LISTED_VERSIONS, MIN_RESTORE_DISTANCE, Operator, Party, SavedVersion, SlotKind, Trust, VersionId,
};
use blindlist_runtime::Time;

pub(crate) use self::hold::RUN_SLOT_COUNT;
use self::hold::VersionHold;
use self::link_progress::LinkProgress;
pub(crate) use self::listings::Listings;
use self::lost_version::LostVersion;
use crate::VerifiedFilterFile;
use crate::operator_link::OperatorLink;
use crate::queue::FreshVersion;

/// How long a version that only some responding frontends list waits for the others, whose redundancy it would lose.
const ROLLOUT_TIMEOUT: Duration = Duration::from_secs(1);

pub(crate) struct VersionTracker {
    trust: Arc<Trust>,
    /// Indexed by operator.
    listings: [Listings; 2],
    /// The numbers that both operators serve, each with the time from which it may be chosen.
    common: BTreeMap<u64, Time>,
    /// Under a number in `common` there is only the manifest that both operators serve.
    manifests: BTreeMap<u64, Arc<SavedVersion>>,
    /// The newest number that only one operator serves, while the other is silent or `common` is empty.
    prefetch_number: Option<u64>,
    /// A manifest that was fetched as `prefetch_number`. It moves to `manifests` once both operators serve it.
    prefetched: Option<IssuedVersion>,
    current: Option<Arc<SavedVersion>>,
    /// The expiry of the version that was current on the previous links. Answers use it, and nothing that is sent does.
    previous_validity: (Option<VersionId>, Time),
    /// The lowest and the highest number in `common` on the current links. Naming another could identify the device.
    common_range: Option<(u64, u64)>,
    link_progress: Option<LinkProgress>,
    /// When `current` last changed.
    switch_time: Time,
    hold: VersionHold,
    /// Whether `current` stays for now. Neither a prefilter file nor a newer version is taken then.
    is_held: bool,
    /// The current version and the ones before it, which slots in flight may name.
    chosen: BTreeMap<u64, VersionId>,
    /// Whether the current version has moved across a restore from a backup.
    has_history_change: bool,
    lost_version: LostVersion,
    /// The version of the prefilter once `filter_updates` are applied.
    filter_version: Option<Arc<SavedVersion>>,
    /// The latest expiry of `filter_version`. The listings forget it when one operator lists many newer versions.
    filter_expiry: Time,
    /// The version that has answered checks without a prefilter. An older prefilter would take those answers back.
    min_filter_number: u64,
    /// Since when the prefilter has been ahead of every version that both operators serve.
    filter_ahead_since: Option<(VersionId, Time)>,
    /// Prefilter files that are ahead of the versions that the operators serve.
    early_files: Vec<VerifiedFilterFile>,
    /// The files that the queue must apply, in order.
    pub filter_updates: Vec<VerifiedFilterFile>,
    /// The serial of the publisher's key statement.
    key_serial: u16,
    /// When the versions expire whose keys that statement revokes, whatever the operators say.
    revocation_deadline: Time,
}

fn is_silent(link: &OperatorLink) -> bool {
    link.iter_statuses().next().is_none()
}

fn is_served(listings: &[Listings; 2], version: VersionId, now: Time) -> bool {
    listings.iter().all(|listings| listings.is_served(version, now))
}

/// Returns whether `version` cannot belong to the history of `served`, although its number is not lower.
fn is_conflicting_version(version: &SavedVersion, served: &SavedVersion) -> bool {
    served.manifest().replaces(version.manifest())
        || version.id().number == served.id().number && version.id() != served.id()
}

/// Returns whether a restore lies between `version` and the later `served`, so that `version` may have been lost.
fn precedes_restore(version: &SavedVersion, served: &SavedVersion) -> bool {
    served.manifest().replaces(version.manifest())
        || served.id().number.saturating_sub(version.id().number) >= MIN_RESTORE_DISTANCE
}

impl VersionTracker {
    pub fn new(trust: Arc<Trust>) -> Self {
        Self {
            key_serial: trust.get_key_serial(Party::Publisher),
            revocation_deadline: Time(0),
            trust,
            listings: Default::default(),
            common: BTreeMap::new(),
            manifests: BTreeMap::new(),
            prefetch_number: None,
            prefetched: None,
            current: None,
            previous_validity: (None, Time(0)),
            common_range: None,
            link_progress: None,
            switch_time: Time(0),
            hold: VersionHold::default(),
            is_held: false,
            chosen: BTreeMap::new(),
            has_history_change: false,
            lost_version: LostVersion::default(),
            filter_version: None,
            filter_expiry: Time(0),
            min_filter_number: 0,
            filter_ahead_since: None,
            early_files: Vec::new(),
            filter_updates: Vec::new(),
        }
    }

    /// Takes a view of the same trust with the new profile of the links.
    pub fn set_trust(&mut self, trust: Arc<Trust>) {
        self.trust = trust;
    }

    pub fn get_current(&self) -> Option<&Arc<SavedVersion>> {
        self.current.as_ref()
    }

    /// Returns the current version, unless only the previous links have listed or fetched it.
    pub fn get_nameable(&self) -> Option<&Arc<SavedVersion>> {
        let has_fetched = self.link_progress.is_some() && self.get_dummy_version().is_none();
        self.get_current().filter(|current| has_fetched && self.is_nameable(current.id().number))
    }

    /// Returns the version that a new client would name, if only the previous links have fetched the newer current one.
    ///
    /// Dummies name it, so that an operator cannot recognize a device by a version that it has listed to no other.
    pub fn get_dummy_version(&self) -> Option<&Arc<SavedVersion>> {
        let progress = self.link_progress.as_ref().filter(|progress| progress.is_behind_client())?;
        Some(&progress.newest).filter(|version| version.id().number < self.get_current_number())
    }

    /// Returns the version that slots name.
    pub fn get_slot_version(&self) -> Option<&Arc<SavedVersion>> {
        self.get_nameable().or_else(|| self.get_dummy_version())
    }

    fn is_nameable(&self, number: u64) -> bool {
        self.common_range.is_some_and(|(first, last)| (first..=last).contains(&number))
    }

    /// Forgets what the operators have said on the previous links.
    pub fn restart(&mut self) {
        self.previous_validity =
            (self.current.as_ref().map(|current| current.id()), self.get_fresh_version().valid_until);
        (self.listings, self.common, self.common_range, self.prefetch_number, self.prefetched) = Default::default();
        self.link_progress = None;
    }

    pub fn get_fresh_version(&self) -> FreshVersion {
        let number = self.get_current_number();
        FreshVersion { number, valid_until: self.get_expiry(number) }
    }

    /// Returns the version that slots have named with `number`.
    pub fn get_chosen_id(&self, number: u64) -> Option<VersionId> {
        self.chosen.get(&number).copied()
    }

    /// Returns the expiry of the version that slots have named with `number`.
    pub fn get_expiry(&self, number: u64) -> Time {
        let Some(&version) = self.chosen.get(&number).filter(|_| self.get_lost_number().is_none()) else {
            return Time(0);
        };
        let (previous, previous_expiry) = self.previous_validity;
        self.get_version_expiry(version).max(if previous == Some(version) { previous_expiry } else { Time(0) })
    }

    /// Returns the earlier of the two operators' expiries, so that one of them cannot extend a version's life.
    fn get_version_expiry(&self, version: VersionId) -> Time {
        self.listings.iter().map(|listings| listings.get_expiry(version)).min().unwrap_or_default()
    }

    /// Returns the number of a saved version that the served history lacks. No version is valid meanwhile.
    pub fn get_lost_number(&self) -> Option<u64> {
        self.lost_version.get_number()
    }

    /// Returns whether both operators serve a version with `number`.
    pub fn is_common(&self, number: u64) -> bool {
        self.common.contains_key(&number)
    }

    pub fn get_newest_common_number(&self) -> Option<u64> {
        self.common.keys().next_back().copied()
    }

    pub fn get_filter_number(&self) -> Option<u64> {
        self.get_filter_id().map(|version| version.number)
    }

    /// Returns the prefilter's version and the time until which it proves absence, whichever version the slots name.
    pub fn get_filter_validity(&self) -> Option<(VersionId, Time)> {
        Some((self.get_filter_id()?, self.get_lost_number().map_or(self.filter_expiry, |_| Time(0))))
    }

    /// Returns when located slots moved to a version ahead of a valid prefilter, whose files are then being fetched.
    ///
    /// Until they arrive, a suspected URL would need two slots for each expression, which can exceed the queue.
    pub fn get_filter_lag_time(&self) -> Option<Time> {
        let is_lagging = self.get_filter_number()? < self.get_current_number() && self.switch_time < self.filter_expiry;
        (is_lagging && self.trust.link_profile().slot_kind == SlotKind::Located).then_some(self.switch_time)
    }

    /// Returns, once, whether version numbers have changed their meaning.
    pub fn take_history_change(&mut self) -> bool {
        std::mem::take(&mut self.has_history_change)
    }

    /// Records the versions of a status that answers the request sent at `request_time`.
    pub fn handle_listing(&mut self, operator: Operator, request_time: Time, status: &ResponseStatus) {
        self.listings[operator.index()].record_validities(self.trust.link_profile(), request_time, status);
        self.hold.record_status(operator, request_time);
        self.limit_revoked_versions(request_time);
    }

    /// Leaves the versions of a revoked key half the freshness bound, in which the client moves to a successor.
    fn limit_revoked_versions(&mut self, now: Time) {
        let serial = self.trust.get_key_serial(Party::Publisher);
        if std::mem::replace(&mut self.key_serial, serial) != serial {
            self.revocation_deadline = now + self.trust.link_profile().freshness() / 2;
        }
        let (filter_id, deadline) = (self.get_filter_id(), self.revocation_deadline);
        let saved = self.manifests.values().chain(&self.current).chain(&self.filter_version);
        let saved = saved.chain(self.early_files.iter().map(|file| &file.version));
        let issued = self.prefetched.iter().map(|version| (version.id(), version.signer()));
        let versions = saved.map(|version| (version.id(), version.signer())).chain(issued);
        for (id, _) in versions.filter(|(_, signer)| serial > 0 && self.trust.is_revoked(signer)) {
            self.listings.iter_mut().for_each(|listings| listings.limit_expiry(id, deadline));
            if filter_id == Some(id) {
                self.filter_expiry = self.filter_expiry.min(deadline);
            }
        }
    }

    pub fn add_filter_files(&mut self, files: impl Iterator<Item = VerifiedFilterFile>) {
        for file in files {
            self.early_files.retain(|other| !other.is_same_file(&file));
            self.early_files.push(file);
        }
    }

    /// Forgets a prefilter that the queue could not update.
    pub fn discard_filter(&mut self) {
        self.filter_version = None;
    }

    fn find_lost_version(&mut self, now: Time) {
        let known =
            self.current.iter().chain(&self.filter_version).chain(self.early_files.iter().map(|file| &file.version));
        let served = self.manifests.values().filter(|version| is_served(&self.listings, version.id(), now));
        self.lost_version.compare_versions(&self.trust, known, served);
        self.early_files.retain(|file| !self.lost_version.excludes_version(&file.version));
    }

    /// Forgets a prefilter that is no evidence of a lost version, and is ahead for longer than an ancestor stays served.
    fn discard_lost_filter(&mut self, now: Time) {
        let ahead =
            self.get_filter_id().filter(|id| self.get_newest_common_number().is_some_and(|number| number < id.number));
        let since = self.filter_ahead_since.filter(|&(id, _)| Some(id) == ahead).map_or(now, |(_, time)| time);
        self.filter_ahead_since = ahead.zip(Some(since));
        if now - since > self.trust.link_profile().freshness() && self.get_lost_number().is_none() {
            self.discard_filter();
        }
    }

    /// Moves to the newest version that both operators serve, or to the prefilter's while they serve that.
    pub fn choose_version(&mut self, now: Time, links: &[OperatorLink; 2]) {
        self.limit_revoked_versions(now);
        self.update_common(now, links);
        if let Some(saved) = self.prefetched.clone().and_then(|version| self.insert_if_served(&version, now)) {
            self.prefetched = None;
            self.record_object(ObjectName::Manifest(saved.id().number), &saved);
        }
        self.find_lost_version(now);
        self.discard_lost_filter(now);
        if self.get_filter_validity().is_none_or(|(_, expiry)| now >= expiry) {
            self.min_filter_number = self.get_current_number();
        }
        let link_profile = self.trust.link_profile();
        self.is_held = self.hold.is_active(link_profile, self.get_fresh_version().valid_until, now)
            && !self.current.as_ref().is_some_and(|current| self.is_restore_served(current, now))
            && self.is_current_served()
            && (link_profile.prefilter_bits.is_none() || self.is_filter_current())
            && !links.iter().any(is_silent);
        self.advance_filter(now);
        if let Some(version) = self.get_filter_id().filter(|version| version.number >= self.min_filter_number) {
            self.filter_expiry = self.filter_expiry.max(self.get_version_expiry(version));
        }
        let kept_numbers = [self.get_filter_number(), Some(self.get_current_number())];
        self.manifests.retain(|&number, version| match self.common.contains_key(&number) {
            true => is_served(&self.listings, version.id(), now),
            false => kept_numbers.contains(&Some(number)),
        });
        let is_current_served = self.is_current_served();
        let served = self.common.iter().filter_map(|(number, &time)| Some((self.manifests.get(number)?, time)));
        // Frontends that are cut off from the stores still list a lost history.
        let mut usable =
            served.filter(|(version, _)| self.may_move_to(version, now) && !self.is_restore_served(version, now));
        let on_filter = usable.clone().find(|(version, _)| Some(version.id()) == self.get_filter_id());
        let choice = on_filter.or_else(|| usable.rfind(|&(_, ready_time)| now >= ready_time || !is_current_served));
        if let Some(version) = choice.filter(|_| !self.is_held).map(|(version, _)| Arc::clone(version)) {
            self.set_current(version, now);
        }
    }

    /// Returns the times at which [`choose_version`](Self::choose_version) can move on without a message.
    ///
    /// A move that waits for the next tick withdraws the queued lookups just before that tick's slots.
    pub fn iter_deadlines(&self) -> impl Iterator<Item = Time> {
        let hold_deadlines = self.hold.list_deadlines(self.trust.link_profile(), self.get_fresh_version().valid_until);
        self.common.values().copied().chain(hold_deadlines.filter(|_| self.is_held).into_iter().flatten())
    }

    /// Returns whether both operators serve a version of a restore that has followed `version`.
    fn is_restore_served(&self, version: &SavedVersion, now: Time) -> bool {
        self.manifests
            .values()
            .any(|other| precedes_restore(version, other) && is_served(&self.listings, other.id(), now))
    }

    /// The client returns to no older version while an ancestor of its own can be valid.
    fn may_move_to(&self, version: &SavedVersion, now: Time) -> bool {
        !self.lost_version.excludes_version(version)
            && self.current.as_ref().is_none_or(|current| {
                version.id() == current.id()
                    || version.manifest().is_newer_than(current.manifest())
                    || self.trust.is_revoked(current.signer())
                        && now - self.switch_time > self.trust.link_profile().freshness()
                        && now >= self.get_version_expiry(current.id())
            })
    }

    fn set_current(&mut self, version: Arc<SavedVersion>, now: Time) {
        let id = version.id();
        let has_history_change =
            self.current.as_ref().is_some_and(|current| current.id() != id && current.id().number >= id.number);
        if has_history_change || self.current.as_ref().is_some_and(|current| precedes_restore(current, &version)) {
            self.has_history_change = true;
            self.chosen.clear();
            self.link_progress.iter_mut().for_each(LinkProgress::clear_kept_number);
        }
        self.filter_version
            .take_if(|filter| is_conflicting_version(filter, &version) || has_history_change && filter.id() != id);
        if self.filter_version.as_ref().is_some_and(|filter| precedes_restore(filter, &version)) {
            // The prefilter proves no absence any more. If it is an ancestor, deltas still apply to it.
            (self.filter_expiry, self.min_filter_number) = (Time(0), id.number);
        }
        self.chosen.insert(id.number, id);
        if self.chosen.len() > MAX_LISTED_VERSIONS {
            self.chosen.pop_first();
        }
        let previous = self.current.replace(version).map(|previous| previous.id());
        if previous != Some(id) {
            self.switch_time = now;
            previous.inspect(|_| self.hold.record_change(self.trust.link_profile(), now));
        }
    }

    fn insert_if_served(&mut self, issued: &IssuedVersion, now: Time) -> Option<Arc<SavedVersion>> {
        let saved = Arc::new(issued.confirm(|operator, id| self.listings[operator.index()].is_served(id, now))?);
        self.manifests.insert(saved.id().number, Arc::clone(&saved));
        Some(saved)
    }

    /// Records that the current links have fetched the object `name` of `version`.
    fn record_object(&mut self, name: ObjectName, version: &Arc<SavedVersion>) {
        if self.link_progress.is_none() {
            let number = version.id().number;
            let kept_number = self.get_current_number().max(self.get_filter_number().unwrap_or(0));
            let older_numbers = self.common.range(..number).map(|(&other, _)| other);
            self.link_progress = Some(LinkProgress::new(Arc::clone(version), kept_number, older_numbers));
            self.common.retain(|&other, _| other >= number);
            self.common_range = self.common_range.map(|(_, last)| (number, last));
        }
        self.link_progress.iter_mut().for_each(|progress| progress.record_object(name, version));
    }

    fn get_filter_id(&self) -> Option<VersionId> {
        self.filter_version.as_ref().map(|version| version.id())
    }

    fn is_filter_current(&self) -> bool {
        self.current.as_ref().is_some_and(|current| Some(current.id()) == self.get_filter_id())
    }

    pub fn is_current_served(&self) -> bool {
        let number = self.get_current_number();
        self.common.contains_key(&number) && self.manifests.get(&number) == self.current.as_ref()
    }

    fn get_current_number(&self) -> u64 {
        self.current.as_ref().map_or(0, |version| version.id().number)
    }

    fn update_common(&mut self, now: Time, links: &[OperatorLink; 2]) {
        let is_listed = |versions: &[ListedVersion], number| versions.iter().any(|version| version.number == number);
        // During one operator's outage the client moves on to the newest version that it listed, which it will serve
        // afterwards. New links start with both silent, so no listing outlives a change of network.
        let has_outage = is_silent(&links[0]) != is_silent(&links[1]);
        for (listings, link) in self.listings.iter_mut().zip(links).filter(|(_, link)| !(has_outage && is_silent(link)))
        {
            listings.set_latest(link.iter_statuses());
        }
        let [first, second] = &self.listings;
        let mut candidates: BTreeSet<_> = (first.iter_served_numbers(now))
            .filter(|&number| second.iter_served_numbers(now).any(|other| other == number))
            .collect();
        self.link_progress.iter_mut().for_each(|progress| progress.retain_served_updates(&candidates));
        let first_number = self.link_progress.as_ref().map_or(0, |progress| progress.first_number);
        if candidates.last() >= Some(&first_number) {
            candidates = candidates.split_off(&first_number);
        }
        let served_numbers = first.iter_served_numbers(now).chain(second.iter_served_numbers(now));
        self.prefetch_number =
            served_numbers.max().filter(|number| candidates.is_empty() || has_outage && !candidates.contains(number));
        self.common.retain(|number, _| candidates.contains(number));
        for number in candidates {
            let (first, last) = self.common_range.unwrap_or((number, number));
            self.common_range = Some((first.min(number), last.max(number)));
            let ready_time = self.common.entry(number).or_insert(now + ROLLOUT_TIMEOUT);
            if links.iter().flat_map(OperatorLink::iter_statuses).all(|status| is_listed(&status.versions, number)) {
                *ready_time = now.min(*ready_time);
            }
        }
    }

    /// Passes on the prefilter files that lead to a served version. A client without a usable prefilter takes any.
    fn advance_filter(&mut self, now: Time) {
        // Statuses leave out versions, so a file that is below a served version may itself lead to none.
        let has_file = |number| self.early_files.iter().any(|file| file.get_version_number() == number);
        let ready = self.common.iter().rfind(|&(&number, &ready_time)| now >= ready_time && has_file(number));
        let ready = ready.filter(|_| !self.is_held).map_or(0, |(&number, _)| number);
        let is_usable = self.get_filter_validity().is_some_and(|(_, expiry)| now < expiry);
        if let Some(current) = self.current.as_ref().filter(|current| is_served(&self.listings, current.id(), now)) {
            self.early_files.retain(|file| !is_conflicting_version(&file.version, current));
        }
        self.early_files.sort_by_key(VerifiedFilterFile::get_version_number);
        for file in std::mem::take(&mut self.early_files) {
            if is_usable && file.get_version_number() > ready {
                self.early_files.push(file);
            } else if file.can_follow(self.get_filter_id())
                && *self.manifests.entry(file.get_version_number()).or_insert(Arc::clone(&file.version)) == file.version
            {
                (self.filter_version, self.filter_expiry) = (Some(Arc::clone(&file.version)), Time(0));
                self.filter_updates.push(file);
            } else if self.get_pending_update_number().is_some_and(|number| number < file.get_version_number())
                && self.get_filter_number().is_some_and(|number| number < file.get_version_number())
            {
                // New links fetch the updates in descending order.
                self.early_files.push(file);
            }
        }
    }
}
