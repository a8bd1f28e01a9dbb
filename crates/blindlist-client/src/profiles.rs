//! Which link profile the client uses.
//!
//! New links start in the deployment's first profile, and learn from the frontends which ones are served. Nothing of
//! that outlasts the links, so an operator that shows one client other profiles cannot recognize the device by them.

use std::time::Duration;

use blindlist_protocol::messages::{Fetcher, Message, ObjectName};
use blindlist_protocol::{LinkProfile, LinkProfiles, Operator, Party, ProfileListing, Signed, Trust, decode};
use blindlist_runtime::{Random, Time};

use crate::operator_link::OperatorLink;

/// What the current links know of the link profiles. It exists once a frontend has sent a listing.
#[derive(Default)]
pub(crate) struct ProfileTracker {
    /// The newest that the links have fetched.
    profiles: Option<LinkProfiles>,
    /// The serial of the publisher's key statement under which `profiles` were verified.
    key_serial: u16,
    /// Whether an operator announces a later statement, which may retire the signer of `profiles`.
    is_statement_pending: bool,
    /// By operator and group member, the last listing. Members differ while an operator reloads them.
    listings: [[ProfileListing; 2]; 2],
    /// The listings under which the client has found no group, and the time until which it waits for their successors.
    drain_wait: Option<([ProfileListing; 2], Time)>,
    /// The listings whose drain has outlasted that time.
    stalled_listings: Option<[ProfileListing; 2]>,
    /// Indexed by the operator that is asked, so that neither can delay a download from the other.
    fetchers: [Fetcher; 2],
}

impl ProfileTracker {
    pub fn handle_listing(&mut self, operator: Operator, member_index: usize, body: &[u8]) {
        if let Ok(listing) = ProfileListing::decode_frame(body) {
            self.listings[operator.index()][member_index] = listing;
        }
    }

    /// Returns the listing of each operator. The groups of a stalled drain count as serving the previous profile, as they do.
    pub fn get_listings(&self) -> [ProfileListing; 2] {
        let listings = self.listings.map(|[first, second]| first.max(second));
        let remove_drain = |listing: ProfileListing| ProfileListing {
            draining_groups: listing.draining_groups.map(|(first, _)| (first, 0)),
            ..listing
        };
        if self.stalled_listings == Some(listings) { listings.map(remove_drain) } else { listings }
    }

    /// Records that the listings leave the client no group. Their drain is stalled once that has lasted for `timeout`.
    pub fn record_drain(&mut self, now: Time, timeout: Duration) {
        let listings = self.listings.map(|[first, second]| first.max(second));
        self.drain_wait.take_if(|(previous, _)| *previous != listings);
        let (_, deadline) = *self.drain_wait.get_or_insert((listings, now + timeout));
        self.stalled_listings = (now >= deadline).then_some(listings);
    }

    /// Returns whether the fetched profiles have `link_profile`, or `None` without any.
    pub fn contains_profile(&self, link_profile: &LinkProfile) -> Option<bool> {
        Some(self.profiles.as_ref()?.iter().any(|profile| profile == link_profile))
    }

    /// Discards profiles that were verified under another statement of the publisher than that of `trust`.
    ///
    /// No profile is drawn while a later statement `is_pending`. Listings name only serials, so one operator with a retired
    /// root could otherwise deliver other values before the other operator has delivered the retirement.
    pub fn apply_key_statement(&mut self, trust: &Trust, is_pending: bool) {
        self.profiles.take_if(|_| self.key_serial != trust.get_key_serial(Party::Publisher));
        self.is_statement_pending = is_pending;
    }

    /// Fetches the profiles from each operator that offers newer ones if `is_needed`, and otherwise nothing.
    pub fn select_objects(&mut self, is_needed: bool) {
        let (known_serial, listings) = (self.get_serial(), self.get_listings());
        for (fetcher, ProfileListing { serial, .. }) in self.fetchers.iter_mut().zip(listings) {
            let target = (ObjectName::LinkProfiles(serial), LinkProfiles::MAX_SIZE);
            fetcher.set_target((is_needed && serial > known_serial).then_some(target));
        }
    }

    /// Returns the download that `source` is asked for, if there is one.
    pub fn find_fetcher(&mut self, source: Operator) -> Option<&mut Fetcher> {
        Some(&mut self.fetchers[source.index()]).filter(|fetcher| fetcher.get_name().is_some())
    }

    /// Stores the chunk `body` from `source`, and keeps the profiles that it completes.
    pub fn handle_chunk(&mut self, trust: &Trust, source: Operator, source_index: usize, body: &[u8]) {
        let (known_serial, fetcher) = (self.get_serial(), &mut self.fetchers[source.index()]);
        fetcher.handle_chunk(source_index, body);
        let fetched = fetcher.accept_complete(|name, bytes| {
            let profiles = trust.verify_link_profiles(&decode::<Signed<_>>(bytes).ok()?).ok()?.clone();
            (name == ObjectName::LinkProfiles(profiles.serial)).then_some(profiles)
        });
        if let Some(profiles) = fetched.filter(|profiles| profiles.serial > known_serial) {
            (self.profiles, self.key_serial) = (Some(profiles), trust.get_key_serial(Party::Publisher));
        }
    }

    /// Returns whether both operators offer newer profiles than the known ones.
    pub fn is_outdated(&self) -> bool {
        self.get_listings().iter().all(|listing| listing.serial > self.get_serial())
    }

    /// Draws by the signed weights among the profiles other than `excluded_serial` for which both `links` have a group.
    pub fn draw_profile(
        &self,
        links: &[OperatorLink; 2],
        excluded_serial: Option<u32>,
        random: &mut dyn Random,
    ) -> Option<LinkProfile> {
        let profiles = self.profiles.as_ref().filter(|_| !self.is_outdated() && !self.is_statement_pending)?;
        let is_common =
            |profile: &&LinkProfile| Some(profile.serial) != excluded_serial && self.has_groups(links, profile.serial);
        let (previous, newest) =
            (profiles.previous.as_ref().filter(is_common), Some(&profiles.newest).filter(is_common));
        match previous.and(newest) {
            Some(_) if random.next_below(100) < profiles.newest_percent.into() => newest,
            _ => previous.or(newest),
        }
        .cloned()
    }

    /// Returns whether both `links` have a group for one of the listed profiles, which need not have been fetched.
    pub fn has_common_profile(&self, links: &[OperatorLink; 2]) -> bool {
        let [ProfileListing { newest_serial, .. }, _] = self.get_listings();
        (newest_serial.saturating_sub(1)..=newest_serial).any(|serial| self.has_groups(links, serial))
    }

    fn has_groups(&self, links: &[OperatorLink; 2], profile_serial: u32) -> bool {
        links
            .iter()
            .zip(self.get_listings())
            .all(|(link, listing)| link.has_group_in(&listing.get_groups(profile_serial)))
    }

    fn get_serial(&self) -> u32 {
        self.profiles.as_ref().map_or(0, |profiles| profiles.serial)
    }
}
