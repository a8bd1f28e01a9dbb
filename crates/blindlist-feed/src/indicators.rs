//! The versions of STIX indicators, of which the highest applies.

use std::collections::{HashMap, HashSet};

use blindlist_table::ThreatType;

type Hash = [u8; 32];

/// The first bytes of the SHA-256 of an indicator's `id`, or without one of its text.
pub type IndicatorId = [u8; 16];

/// The record that an indicator gives one entry.
#[derive(Clone, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "the fields are those of a record")]
pub struct IndicatorRecord {
    pub hash: Hash,
    pub threat_type: ThreatType,
    pub detail: Box<str>,
}

/// One version of an indicator.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Indicator {
    /// It is the same in every version.
    pub id: IndicatorId,
    /// Its `modified` time in Unix nanoseconds, 0 without one, and [`Self::REVOKED_RANK`] if it is revoked.
    pub rank: u64,
    /// Its `valid_until` in Unix seconds, or `u64::MAX`.
    pub expiry_time: u64,
    /// What it lists.
    pub records: Vec<IndicatorRecord>,
    /// The entries that it names and does not list, since it has expired or is withdrawn.
    pub ended_hashes: Vec<Hash>,
}

impl Indicator {
    /// A revocation is final.
    pub const REVOKED_RANK: u64 = u64::MAX;
}

/// An object of a file.
pub(crate) struct IndicatorVersion {
    pub indicator: Indicator,
    /// Whether it may end what an earlier publication has listed. One that is unreadable, unsupported, outside
    /// `row_filter` or not valid yet may not.
    pub is_effective: bool,
}

/// Returns the highest rank of each indicator.
fn find_highest_ranks(versions: &[IndicatorVersion]) -> HashMap<IndicatorId, u64> {
    let mut highest_ranks = HashMap::new();
    for IndicatorVersion { indicator, .. } in versions {
        let rank = highest_ranks.entry(indicator.id).or_insert(indicator.rank);
        *rank = indicator.rank.max(*rank);
    }
    highest_ranks
}

/// Yields each listed hash, and whether the highest version of its indicator lists it.
fn iter_listings(versions: &[IndicatorVersion]) -> impl Iterator<Item = (&Hash, bool)> {
    let highest_ranks = find_highest_ranks(versions);
    versions.iter().flat_map(move |IndicatorVersion { indicator, .. }| {
        let is_current = indicator.rank == highest_ranks[&indicator.id];
        indicator.records.iter().map(move |record| (&record.hash, is_current))
    })
}

/// Returns the entries that only earlier versions of indicators list.
pub(crate) fn list_superseded_hashes(versions: &[IndicatorVersion]) -> HashSet<&Hash> {
    let mut hashes: HashSet<_> = count_superseded_listings(versions).into_keys().collect();
    iter_listings(versions).filter(|(_, is_current)| *is_current).for_each(|(hash, _)| _ = hashes.remove(hash));
    hashes
}

/// Returns how often the earlier versions of indicators list each entry.
pub(crate) fn count_superseded_listings(versions: &[IndicatorVersion]) -> HashMap<&Hash, usize> {
    let mut counts = HashMap::new();
    for (hash, _) in iter_listings(versions).filter(|(_, is_current)| !is_current) {
        *counts.entry(hash).or_default() += 1;
    }
    counts
}

/// Returns the highest versions that are effective, each with the records of the entries that only indicators list.
/// `count_listings` returns how many rows list an entry.
pub(crate) fn select_indicators(
    versions: Vec<IndicatorVersion>,
    count_listings: impl Fn(&Hash) -> usize,
) -> Vec<Indicator> {
    let mut counts = HashMap::<Hash, usize>::new();
    iter_listings(&versions).for_each(|(hash, _)| *counts.entry(*hash).or_default() += 1);
    let highest_ranks = find_highest_ranks(&versions);
    let select_version = |IndicatorVersion { mut indicator, is_effective }| {
        indicator.records.retain(|record| (1..=counts[&record.hash]).contains(&count_listings(&record.hash)));
        (is_effective && indicator.rank == highest_ranks[&indicator.id]).then_some(indicator)
    };
    versions.into_iter().filter_map(select_version).collect()
}
