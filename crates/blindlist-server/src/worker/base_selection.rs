//! Which version is the base of a table, so that its keys are scanned without an overlay.
//!
//! A key costs more with each step between its version and the base. The sum over all keys is lowest if the base is the
//! version of the median key, whatever the sizes of the steps.

use blindlist_protocol::VersionId;

/// Fewer scanned keys than this, such as the frontends' probes of every version, do not count.
const KEY_COUNT_UNIT: u64 = 1024;
/// The same while copies serve the newer versions. The base then waits for its last clients, since moving it gains little.
const KEY_COUNT_UNIT_WITH_COPIES: u64 = 128;

/// One held version of a table that is saved. The files follow the base, and after a restart the worker reports their
/// version to the stores as saved.
#[derive(Clone, Copy)]
pub(super) struct Candidate {
    pub id: VersionId,
    /// The keys that were scanned since the last selection, once for each slice.
    pub key_count: u64,
    pub has_large_difference: bool,
    /// Its keys then do not count, since they do not use the base.
    pub uses_copy: bool,
}

/// Returns the next base among `candidates`, which are in ascending order, unless `base` stays.
///
/// Without keys the newest version counts as the median. A `base` that is held never moves back, since clients do not.
/// It crosses one large difference at a time, which bounds the patch file that a rebase has in memory.
pub(super) fn select_base(candidates: &[Candidate], base: VersionId, is_base_held: bool) -> Option<VersionId> {
    let has_copies = candidates.iter().any(|candidate| candidate.uses_copy);
    let unit = if has_copies { KEY_COUNT_UNIT_WITH_COPIES } else { KEY_COUNT_UNIT };
    let get_use = |candidate: &Candidate| if candidate.uses_copy { 0 } else { candidate.key_count / unit };
    let (total_use, mut later_use) = (candidates.iter().map(get_use).sum::<u64>(), 0);
    let median = candidates.iter().rfind(|candidate| {
        later_use += get_use(candidate);
        2 * later_use >= total_use
    })?;
    let next_large = candidates.iter().find(|candidate| candidate.id > base && candidate.has_large_difference);
    let target = median.id.min(next_large.unwrap_or(median).id);
    (target > base || !is_base_held).then_some(target)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn base_follows_the_median_key_across_one_large_difference_at_a_time() {
        let get_id = |number| VersionId { number, ..VersionId::default() };
        // The percentages of keys for the versions from 1, the base, the first large version, and the expected base.
        let cases: [(&[u64], _, _, _); 9] = [
            (&[100, 0], 1, 2, None),
            (&[55, 45], 1, 2, None),
            (&[45, 55], 1, 2, Some(2)),
            (&[40, 15, 45], 1, 4, Some(2)),
            (&[0, 0, 0, 100], 1, 3, Some(3)),
            (&[0, 0, 0], 1, 4, Some(3)),
            (&[100, 0], 2, 3, None),
            (&[100, 0], 0, 1, Some(1)),
            (&[100, 0], 5, 1, Some(1)),
        ];
        for (percents, base, first_large, expected) in cases {
            let candidates = Vec::from_iter((1..).zip(percents).map(|(number, percent)| Candidate {
                id: get_id(number),
                key_count: 10_000 * percent + 100,
                has_large_difference: number >= first_large,
                uses_copy: false,
            }));
            let is_base_held = (1..=percents.len() as u64).contains(&base);
            assert_eq!(
                select_base(&candidates, get_id(base), is_base_held),
                expected.map(get_id),
                "{percents:?} base={base}"
            );
        }
    }
}
