//! What one operator has said about versions. Its validities count only for the manifests that their tags name.

use std::cell::Cell;
use std::collections::BTreeMap;

use blindlist_protocol::messages::client::{ResponseStatus, TagKey, VersionTag, compute_version_tag};
use blindlist_protocol::{LinkProfile, MAX_LISTED_VERSIONS, VersionId};
use blindlist_runtime::Time;

/// The listings whose expiry is remembered.
const MAX_LISTING_COUNT: usize = 4 * MAX_LISTED_VERSIONS;

/// A version as a status names it. The client may not have its manifest yet.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Listing {
    number: u64,
    key: TagKey,
    tag: VersionTag,
}

impl Listing {
    fn is_for(&self, version: VersionId) -> bool {
        self.number == version.number && self.tag == compute_version_tag(&self.key, version)
    }
}

fn iter_listings(status: &ResponseStatus) -> impl Iterator<Item = (Listing, u32)> {
    let key = status.admission.get_tag_key();
    let versions = status.versions.iter().take(MAX_LISTED_VERSIONS).filter(|version| version.number > 0);
    versions.map(move |version| (Listing { number: version.number, key, tag: version.tag }, version.validity_ms))
}

#[derive(Default)]
struct Validity {
    expiry: Time,
    /// The version that the listing's tag has matched. Each response would otherwise cause dozens of hashes.
    version: Cell<Option<VersionId>>,
}

impl Validity {
    /// Returns whether `listing`, which has this validity, is for `version`.
    fn is_for(&self, listing: &Listing, version: VersionId) -> bool {
        let is_match = self.version.get() == Some(version) || listing.is_for(version);
        if is_match {
            self.version.set(Some(version));
        }
        is_match
    }
}

#[derive(Default)]
pub(crate) struct Listings {
    /// The time until which the operator vouches for each version.
    expiries: BTreeMap<Listing, Validity>,
    /// What the newest statuses of its responding frontends list.
    latest: Vec<Listing>,
}

impl Listings {
    /// Records the validities of a status that answers the request sent at `request_time`.
    pub fn record_validities(&mut self, link_profile: &LinkProfile, request_time: Time, status: &ResponseStatus) {
        for (listing, validity_ms) in iter_listings(status) {
            let expiry = &mut self.expiries.entry(listing).or_default().expiry;
            *expiry = (*expiry).max(request_time + link_profile.discount_validity(validity_ms));
        }
        // Dropping by expiry and not by number means that invented, high numbers do not stay for ever.
        while self.expiries.len() > MAX_LISTING_COUNT
            && let Some((&earliest, _)) = self.expiries.iter().min_by_key(|(_, validity)| validity.expiry)
        {
            self.expiries.remove(&earliest);
        }
    }

    pub fn set_latest<'a>(&mut self, statuses: impl Iterator<Item = &'a ResponseStatus>) {
        self.latest.clear();
        self.latest.extend(statuses.flat_map(iter_listings).map(|(listing, _)| listing));
    }

    /// Ends the validity of `version` at `limit`, unless it ends earlier.
    pub fn limit_expiry(&mut self, version: VersionId, limit: Time) {
        let matching = self.expiries.iter_mut().filter(|(listing, _)| listing.is_for(version));
        matching.for_each(|(_, validity)| validity.expiry = limit.min(validity.expiry));
    }

    pub fn get_expiry(&self, version: VersionId) -> Time {
        let matching = self.expiries.iter().filter(|(listing, validity)| validity.is_for(listing, version));
        matching.map(|(_, validity)| validity.expiry).max().unwrap_or_default()
    }

    /// Returns whether the operator lists `version` and vouches for it at `now`.
    pub fn is_served(&self, version: VersionId, now: Time) -> bool {
        let is_match = |listing: &Listing| match self.expiries.get(listing) {
            Some(validity) => validity.is_for(listing, version),
            None => listing.is_for(version),
        };
        self.latest.iter().any(|listing| listing.number == version.number && is_match(listing))
            && now < self.get_expiry(version)
    }

    /// Returns the numbers for which some manifest may be served at `now`.
    pub fn iter_served_numbers(&self, now: Time) -> impl Iterator<Item = u64> {
        let is_valid = move |&number: &u64| {
            self.expiries.iter().any(|(listing, validity)| listing.number == number && now < validity.expiry)
        };
        self.latest.iter().map(|listing| listing.number).filter(is_valid)
    }
}
