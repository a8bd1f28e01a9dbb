//! The guard of manual publications, which refuses files that may be truncated.

use std::collections::HashSet;

use rayon::prelude::*;

use crate::contents::{StatedEntry, find_stated_entry};
use crate::guard::{FEW_ENTRIES, SHORT_LIST_ENTRIES, SizeChange, has_end_marker, list_unterminated_hashes};
use crate::{FileEnding, Hash, ManualMode, ManualOptions, SourceError, Sources};

impl Sources<'_> {
    /// Refuses a publication that may be truncated or mistaken. The `entries` of a replacement delete the records that
    /// it lacks. The upserts of `blocked_hashes` have no effect.
    pub(crate) fn guard_publication(
        &self,
        entries: &[StatedEntry],
        blocked_hashes: &HashSet<Hash>,
        options: &ManualOptions,
    ) -> Result<(), SourceError> {
        let has_effect = |entry: &StatedEntry| {
            !blocked_hashes.contains(&entry.hash) && self.get_record(&entry.hash) != entry.to_record()
        };
        // A hash without an entry is that of an exception.
        let is_new = |hash: &Hash| find_stated_entry(entries, hash).map_or(!self.has_exception(hash), has_effect);
        let has_new_last_line = |file: &&FileEnding| list_unterminated_hashes(&file.ending).iter().any(is_new);
        if options.mode == ManualMode::Update {
            return options.files.iter().find(has_new_last_line).map_or(Ok(()), |file| Err(file.create_error()));
        }
        let effective: Vec<_> = entries.par_iter().filter(|entry| has_effect(entry)).collect();
        let removed_count = effective.iter().filter(|entry| entry.value.is_none()).count() as u64;
        let added_count = effective.par_iter().filter(|entry| !self.is_listed(&entry.hash)).count() as u64;
        let previous_count = self.record_count - self.count_exceptions();
        let entry_count = previous_count + added_count - removed_count;

        let adds_whole_lines = added_count > options.files.iter().filter(has_new_last_line).count() as u64;
        let is_suspect = |file: &&FileEnding| {
            // A truncated line can spell a listed entry, so such a file may lack only a few others.
            let is_edit = !list_unterminated_hashes(&file.ending).is_empty()
                && (removed_count <= FEW_ENTRIES || adds_whole_lines);
            let may_lack_entries = file.ending.lacks_trailer || (file.ending.unterminated_line.is_some() && !is_edit);
            has_new_last_line(file) || (removed_count > 0 && may_lack_entries)
        };
        let may_be_prefix = !adds_whole_lines
            && effective.len() as u64 > added_count
            && (entry_count > 1 || previous_count > FEW_ENTRIES);
        let is_guarded = may_be_prefix || previous_count.max(entry_count) > SHORT_LIST_ENTRIES;
        if let Some(file) = options.files.iter().find(is_suspect).filter(|_| is_guarded) {
            return Err(file.create_error());
        }
        let is_declared_complete =
            !options.files.is_empty() && options.files.iter().all(|file| has_end_marker(&file.ending));
        SizeChange { previous_count, entry_count, is_declared_complete, is_rolling_window: options.is_rolling_window }
            .check_replacement(options.size_overrides)
    }
}
