//! Which versions a worker scans without an overlay: the base of each table, and one copy.
//!
//! The overlay of a large update makes a key 12 to 50% more expensive (journal/large-updates.md). So the two versions
//! that clients use most, or will use next, each get whole slices while such an update spreads.

use blindlist_protocol::VersionId;

/// Fewer scanned keys than this, such as the frontends' probes of every version, do not count.
const KEY_COUNT_UNIT: u64 = 1024;
/// Neither does less than the total divided by this, so that a few late clients do not keep the slices of their version.
const MIN_SHARE_DIVISOR: u64 = 16;

/// One held version of a table.
#[derive(Clone, Copy)]
pub(super) struct Candidate {
    pub id: VersionId,
    /// The keys that were scanned since the last selection, once for each slice.
    pub key_count: u64,
    pub has_large_overlay: bool,
    pub has_copy: bool,
}

/// The versions to make the base and to copy.
#[derive(Debug, PartialEq, Eq)]
pub(super) struct Selection {
    /// `None` if the base stays.
    pub base: Option<VersionId>,
    /// It may have its copy already. Every other copy is dropped.
    pub copy: Option<VersionId>,
}

/// Prefers the versions that the most keys have used lately, and then the newest.
///
/// A `base` that is held never moves back, since clients do not. It is not above `saved_number`: the files follow the
/// base, and after a restart the worker reports their version to the stores as saved.
pub(super) fn select_versions(candidates: &[Candidate], base: VersionId, saved_number: u64) -> Selection {
    let min_count = candidates.iter().map(|candidate| candidate.key_count).sum::<u64>() / MIN_SHARE_DIVISOR;
    let get_use =
        |candidate: &Candidate| if candidate.key_count < min_count { 0 } else { candidate.key_count / KEY_COUNT_UNIT };
    let saved = candidates.iter().filter(|candidate| candidate.id.number <= saved_number);
    let target = saved.map(|candidate| (if candidate.has_copy { 0 } else { get_use(candidate) }, candidate.id)).max();
    let is_base_held = candidates.iter().any(|candidate| candidate.id == base);
    let new_base = target.map(|(_, id)| id).filter(|&id| id > base || !is_base_held);
    // A rebase changes every overlay, so a new copy waits for the next selection.
    let needs_copy = |candidate: &&Candidate| {
        candidate.has_large_overlay
            && (get_use(candidate) > 0 || candidate.id > base)
            && (candidate.has_copy || new_base.is_none())
    };
    let copy = candidates
        .iter()
        .filter(needs_copy)
        .max_by_key(|candidate| (candidate.has_copy && get_use(candidate) > 0, get_use(candidate), candidate.id));
    Selection { base: new_base, copy: copy.map(|candidate| candidate.id) }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn base_and_copy_take_turns_through_large_updates() {
        let get_id = |number| VersionId { number, ..VersionId::default() };
        // The percentages of keys for the versions from 1, the present base and copy, and the expected ones.
        let cases: [(&[u64], _, _); 8] = [
            (&[100, 0], (1, None), (None, Some(2))),
            (&[30, 70], (1, Some(2)), (None, Some(2))),
            (&[3, 97], (1, Some(2)), (Some(2), Some(2))),
            (&[3, 97], (2, Some(2)), (None, None)),
            (&[100, 0, 0], (1, Some(2)), (None, Some(3))),
            (&[0, 100, 0], (1, Some(2)), (Some(3), Some(2))),
            (&[0, 0, 100, 0], (3, Some(2)), (None, Some(4))),
            (&[20, 30, 50], (1, Some(2)), (Some(3), Some(2))),
        ];
        for (percents, (base, copy), (expected_base, expected_copy)) in cases {
            let candidates = Vec::from_iter((1..).zip(percents).map(|(number, percent)| Candidate {
                id: get_id(number),
                key_count: 10_000 * percent,
                has_large_overlay: number != base,
                has_copy: Some(number) == copy,
            }));
            let expected = Selection { base: expected_base.map(get_id), copy: expected_copy.map(get_id) };
            assert_eq!(select_versions(&candidates, get_id(base), u64::MAX), expected, "{percents:?}");
        }
    }
}
