//! The server-side state that turns a change of the table into the next prefilter and its delta.

use std::collections::BTreeMap;
use std::fmt;

use super::hash_list::{HashLists, MAX_EXCEPTION_COUNT};
use super::rice::Sequence;
use super::set::MemberSet;
use super::{PopularSites, Prefilter, PrefilterDelta, PrefilterError, PrefilterFormat, cancel_pairs, toggle_sorted};
use crate::encoding::xor_arrays;
use crate::geometry::{LEAF_ROWS, Row};
use crate::merkle::Roots;
use crate::parallel;
use crate::record::{CompactRecord, RECORD_SIZE, get_cell_record};
use crate::table::{Table, get_subtable_rows};
use crate::update::{Applied, TableDiff};

/// The result of [`PrefilterState::apply_delta`].
pub struct PrefilterApplied {
    delta: PrefilterDelta,
    new_roots: Roots,
    new_digest: [u8; 32],
    toggled_members: Vec<u64>,
    old_record_counts: Vec<RecordCount>,
    old_popular_sites: PopularSites,
    old_roots: Roots,
}

impl PrefilterApplied {
    /// Returns the delta that clients apply.
    pub fn delta(&self) -> &PrefilterDelta {
        &self.delta
    }
}

impl fmt::Debug for PrefilterApplied {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("PrefilterApplied").field("delta", &self.delta).finish_non_exhaustive()
    }
}

/// An entry of `shared_members`, or its absence if `count` is below 2.
struct RecordCount {
    member: u64,
    count: usize,
}

/// What represents the records of some cells in a filter.
#[derive(Default)]
struct CellContents {
    /// Duplicates included.
    members: Vec<u64>,
    exceptions: Vec<[u8; 32]>,
}

impl CellContents {
    fn add_record(&mut self, format: PrefilterFormat, record: CompactRecord<'_>, subtable: usize) {
        match format.get_member(record.hash(), record.kind(), subtable) {
            Some(member) => self.members.push(member),
            None => self.exceptions.push(*record.hash()),
        }
    }

    fn into_sorted(mut self) -> Self {
        parallel::sort_by(&mut self.members, u64::cmp);
        self.exceptions.sort_unstable();
        self
    }
}

/// The sorted contents of the part of a table that a delta may have changed.
#[derive(Default)]
struct ChangedCells {
    old: CellContents,
    new: CellContents,
}

/// The changes of the multiset of members. Each list is sorted by member.
#[derive(Default)]
struct MemberChanges {
    added: Vec<u64>,
    removed: Vec<u64>,
    /// The members that are replaced by the member of the other sub-table.
    moved: Vec<u64>,
    /// The new count of each member that is or becomes shared.
    record_counts: Vec<RecordCount>,
}

/// The prefilter of a table, with what a store or the publisher needs to update it along with the table.
#[derive(Clone)]
pub struct PrefilterState {
    filter: Prefilter,
    /// The number of records of each member that has more than one.
    shared_members: BTreeMap<u64, usize>,
    popular_sites: PopularSites,
    /// The roots of the table that `filter` describes.
    roots: Roots,
}

impl PrefilterState {
    /// Computes the filter of `table`.
    pub fn from_table(
        format: PrefilterFormat,
        table: &Table,
        popular_sites: &PopularSites,
    ) -> Result<Self, PrefilterError> {
        let CellContents { mut members, exceptions } = list_contents(format.validate()?, table);
        check_exception_count(exceptions.len())?;
        let shared_groups = members.chunk_by(u64::eq).filter(|group| group.len() > 1);
        let shared_members = shared_groups.map(|group| (group[0], group.len())).collect();
        members.dedup();
        let mut filter =
            Prefilter::from_parts(format, MemberSet::new(format.member_bits(), &members), HashLists::default());
        filter.toggle_hashes(&HashLists { exemptions: list_exemptions(&filter, table, popular_sites), exceptions });
        Ok(Self { filter, shared_members, popular_sites: popular_sites.clone(), roots: table.roots() })
    }

    /// Returns the filter that clients hold.
    pub fn filter(&self) -> &Prefilter {
        &self.filter
    }

    /// Returns whether the filter's contents still match its digest. Only a memory fault changes them.
    pub fn verify_filter(&self) -> bool {
        let Prefilter { format, members, hashes, digest, .. } = &self.filter;
        members.blocks().iter().zip(members.block_digests()).all(|(block, digest)| block.compute_digest() == *digest)
            && super::compute_digest(*format, members.block_digests(), hashes) == *digest
    }

    /// Returns the current popular-site list.
    pub fn popular_sites(&self) -> &PopularSites {
        &self.popular_sites
    }

    /// Returns whether `hash` has the prefix of a record of `table`, the table of this state, but no record.
    pub fn has_prefix_collision(&self, table: &Table, hash: &[u8; 32]) -> bool {
        is_exempt(&self.filter, table, hash)
    }

    /// Updates the filter for `applied`, the result of the last [`Table::apply_delta`] of `table`, and adopts
    /// `new_popular_sites` if given. The result equals [`PrefilterState::from_table`]. Only the changed rows are read,
    /// unless `applied` has no diff. On error the state is unchanged.
    pub fn apply_delta(
        &mut self,
        applied: &Applied,
        table: &Table,
        new_popular_sites: Option<&PopularSites>,
    ) -> Result<PrefilterApplied, PrefilterError> {
        if applied.old_roots != self.roots || applied.new_roots != table.roots() {
            return Err(PrefilterError::DeltaMismatch);
        }
        let format = self.filter.format;
        let popular_sites = new_popular_sites.unwrap_or(&self.popular_sites).clone();
        let (mut cells, mut popular_hashes) = (ChangedCells::default(), Vec::new());
        if let Some(diff) = applied.diff() {
            cells = list_changed_cells(format, diff, table, |hash| {
                popular_hashes.extend(popular_sites.find_by_prefix(format, hash));
            });
        } else if let Some(previous_table) = applied.previous_table() {
            cells = ChangedCells { old: list_contents(format, previous_table), new: list_contents(format, table) };
        }
        check_exception_count(
            self.filter.hashes.exceptions.len() + cells.new.exceptions.len() - cells.old.exceptions.len(),
        )?;
        let exceptions = cancel_pairs(cells.old.exceptions.iter().chain(&cells.new.exceptions).copied());
        let changes = self.compute_member_changes(cells);
        let mut delta = PrefilterDelta {
            format,
            added_members: Sequence::new(&changes.added),
            removed_ranks: Sequence::new(&self.filter.members.get_ranks(&changes.removed)),
            moved_ranks: Sequence::new(&self.filter.members.get_ranks(&changes.moved)),
            toggled_hashes: HashLists { exemptions: Vec::new(), exceptions },
        };
        let toggled_members = self.filter.update_members(&delta);

        let filter = &self.filter;
        if new_popular_sites.is_some() || applied.diff().is_none() {
            let exemptions = list_exemptions(filter, table, &popular_sites);
            toggle_sorted(&filter.hashes.exemptions, &exemptions, &mut delta.toggled_hashes.exemptions);
        } else {
            popular_hashes.sort_unstable();
            popular_hashes.dedup();
            popular_hashes
                .retain(|hash| is_exempt(filter, table, hash) != filter.hashes.exemptions.binary_search(hash).is_ok());
            delta.toggled_hashes.exemptions = popular_hashes;
        }
        self.filter.toggle_hashes(&delta.toggled_hashes);

        Ok(PrefilterApplied {
            delta,
            new_roots: applied.new_roots,
            new_digest: self.filter.digest,
            toggled_members,
            old_record_counts: self.replace_record_counts(changes.record_counts),
            old_popular_sites: std::mem::replace(&mut self.popular_sites, popular_sites),
            old_roots: std::mem::replace(&mut self.roots, applied.new_roots),
        })
    }

    /// Restores the state before the [`PrefilterState::apply_delta`] that returned `applied`.
    ///
    /// # Panics
    /// If the filter is not in the state that that call left. Undo several deltas in reverse order.
    pub fn undo(&mut self, applied: PrefilterApplied) {
        let is_last = self.filter.digest == applied.new_digest && self.roots == applied.new_roots;
        assert!(is_last, "applied is not the last delta of this filter");
        self.filter.revert_delta(&applied.delta, &applied.toggled_members);
        self.replace_record_counts(applied.old_record_counts);
        self.popular_sites = applied.old_popular_sites;
        self.roots = applied.old_roots;
    }

    fn compute_member_changes(&self, cells: ChangedCells) -> MemberChanges {
        let mut changes = MemberChanges::default();
        let mut old_members = cells.old.members.into_iter().peekable();
        let mut new_members = cells.new.members.into_iter().peekable();
        while let Some(&member) = old_members.peek().into_iter().chain(new_members.peek()).min() {
            let [removed_count, added_count] = [&mut old_members, &mut new_members]
                .map(|members| std::iter::from_fn(|| members.next_if_eq(&member)).count());
            if removed_count == added_count {
                continue;
            }
            let is_present = removed_count > 0 || self.filter.members.contains(member);
            let old_count = if is_present { self.shared_members.get(&member).copied().unwrap_or(1) } else { 0 };
            let count = old_count + added_count - removed_count;
            // A member and that of the other sub-table are consecutive, so a move cancels the last entry of a list.
            let is_other_pair = |other: &mut u64| self.filter.format.is_located && *other == member ^ 1;
            match (old_count, count) {
                (0, _) if changes.removed.pop_if(is_other_pair).is_some() => changes.moved.push(member ^ 1),
                (0, _) => changes.added.push(member),
                (_, 0) if changes.added.pop_if(is_other_pair).is_some() => changes.moved.push(member),
                (_, 0) => changes.removed.push(member),
                _ => {}
            }
            if old_count.max(count) > 1 {
                changes.record_counts.push(RecordCount { member, count });
            }
        }
        changes
    }

    /// Stores `record_counts` and returns the entries that restore the old ones.
    fn replace_record_counts(&mut self, mut record_counts: Vec<RecordCount>) -> Vec<RecordCount> {
        for RecordCount { member, count } in &mut record_counts {
            let shared = &mut self.shared_members;
            *count = if *count > 1 { shared.insert(*member, *count) } else { shared.remove(member) }.unwrap_or(0);
        }
        record_counts
    }
}

impl fmt::Debug for PrefilterState {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("PrefilterState").field("filter", &self.filter).finish_non_exhaustive()
    }
}

fn check_exception_count(count: usize) -> Result<(), PrefilterError> {
    if count > MAX_EXCEPTION_COUNT { Err(PrefilterError::TooManyExceptions(count)) } else { Ok(()) }
}

/// Returns the sorted contents of all cells of `table`.
fn list_contents(format: PrefilterFormat, table: &Table) -> CellContents {
    let leaf_count = if table.record_count() == 0 { 0 } else { table.geometry().total_row_count() / LEAF_ROWS };
    let leaves = parallel::map_indices(leaf_count, parallel::is_large(table.record_count() as usize), |leaf| {
        let (subtable, mut contents) = (leaf / table.geometry().leaf_count() as usize, CellContents::default());
        let cells = table.iter_occupied_cells_in(leaf * LEAF_ROWS..(leaf + 1) * LEAF_ROWS);
        cells.for_each(|cell| contents.add_record(format, table.get_cell_record(cell), subtable));
        (contents.members, contents.exceptions)
    });
    let (members, exceptions): (Vec<_>, Vec<_>) = leaves.into_iter().unzip();
    CellContents { members: members.concat(), exceptions: exceptions.concat() }.into_sorted()
}

/// Lists the cells whose hash or kind `diff` changes, and passes each old and new hash to `visit_hash`.
fn list_changed_cells(
    format: PrefilterFormat,
    diff: &TableDiff,
    table: &Table,
    mut visit_hash: impl FnMut(&[u8; 32]),
) -> ChangedCells {
    let ChangedCells { mut old, mut new } = ChangedCells::default();
    for row_diff in &diff.rows {
        let new_row: &Row = &get_subtable_rows(&table.rows, row_diff.subtable)[row_diff.index as usize];
        let differences = row_diff.difference.as_chunks::<RECORD_SIZE>().0;
        for (new_cell, difference) in new_row.as_chunks().0.iter().zip(differences) {
            let old_cell = xor_arrays(new_cell, difference);
            let records = [&old_cell, new_cell].map(get_cell_record);
            let [old_key, new_key] = records.map(|record| record.map(|record| (record.hash(), record.kind())));
            for (record, contents) in records.into_iter().zip([&mut old, &mut new]) {
                if let Some(record) = record.filter(|_| old_key != new_key) {
                    contents.add_record(format, record, row_diff.subtable);
                    visit_hash(record.hash());
                }
            }
        }
    }
    ChangedCells { old: old.into_sorted(), new: new.into_sorted() }
}

fn list_exemptions(filter: &Prefilter, table: &Table, popular_sites: &PopularSites) -> Vec<[u8; 32]> {
    popular_sites.as_slice().iter().filter(|hash| is_exempt(filter, table, hash)).copied().collect()
}

/// Returns true if the popular `hash` would match the members of `filter` although `table` does not list it.
fn is_exempt(filter: &Prefilter, table: &Table, hash: &[u8; 32]) -> bool {
    let mut members = filter.members.iter_range(filter.format.get_candidate_members(hash));
    members.next().is_some() && table.find_cell(hash).is_none()
}
