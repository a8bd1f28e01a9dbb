//! Runs the format parsers in parallel and merges their output in input order.

use std::path::Path;

use rayon::prelude::*;

use crate::entry::{Entry, EntryBuffer};
use crate::{FeedFormat, FileSummary, Import, ImportError, ImportMode, ImportOptions, RefusalReason, SkippedEntry};

/// Bytes that are read between two parallel parses. Bounds the memory for unparsed input.
const BATCH_BYTES: usize = 8 << 20;

/// The state of an import across its files.
pub(crate) struct Collector<'a> {
    options: &'a ImportOptions,
    /// Entries with equal hashes are in input order.
    entries: Vec<Entry>,
    /// Length of `entries` after the last call of `remove_duplicates`.
    distinct_count: usize,
    skipped: Vec<SkippedEntry>,
    files: Vec<FileSummary>,
}

impl<'a> Collector<'a> {
    pub fn new(options: &'a ImportOptions) -> Self {
        Self { options, entries: Vec::new(), distinct_count: 0, skipped: Vec::new(), files: Vec::new() }
    }

    /// Starts a file whose items (blocks of lines, records or elements) are parsed by `parse_item`.
    pub fn start_file<'b, Item: Sync>(
        &'b mut self,
        file: &Path,
        format: FeedFormat,
        parse_item: &'b ParseItem<'b, Item>,
    ) -> FileCollector<'a, 'b, Item> {
        let summary = FileSummary { file: file.to_owned(), format, entry_count: 0, skipped_count: 0 };
        FileCollector { collector: self, parse_item, batch: Vec::new(), batch_bytes: 0, summary, first_skipped: None }
    }

    pub fn finish_import(mut self) -> Result<Import, ImportError> {
        let result = if self.files.is_empty() { Err(RefusalReason::NoFiles) } else { self.remove_duplicates() };
        result.map_err(|reason| ImportError { file: None, reason })?;
        Ok(Import {
            duplicate_count: self.files.iter().map(|file| file.entry_count).sum::<u64>() - self.entries.len() as u64,
            changes: self.entries.into_par_iter().map(Entry::into_change).collect(),
            skipped: self.skipped,
            skipped_count: self.files.iter().map(|file| file.skipped_count).sum(),
            files: self.files,
        })
    }

    /// Keeps memory proportional to `max_records` and refuses an oversized list before its end. Requiring growth by
    /// half between two sorts keeps the total work linear for a list with many duplicates.
    fn enforce_max_records(&mut self) -> Result<(), RefusalReason> {
        let length = self.entries.len();
        if length as u64 > self.options.max_records && length > self.distinct_count + self.distinct_count / 2 {
            self.remove_duplicates()?;
        }
        Ok(())
    }

    /// Sorts by hash, keeps one entry of each hash, and checks the counts against `max_records`.
    fn remove_duplicates(&mut self) -> Result<(), RefusalReason> {
        let get_prefix = |entry: &Entry| entry.hash.first_chunk().map(|&prefix| u64::from_be_bytes(prefix));
        self.entries.par_sort_by(|a, b| get_prefix(a).cmp(&get_prefix(b)).then_with(|| a.hash.cmp(&b.hash)));
        self.entries.dedup_by(|later, kept| {
            let is_duplicate = later.hash == kept.hash;
            if is_duplicate && later.supersedes(kept) {
                std::mem::swap(later, kept);
            }
            is_duplicate
        });
        self.distinct_count = self.entries.len();

        let upsert_count = self.entries.par_iter().filter(|entry| entry.threat_type.is_some()).count();
        let entry_count = upsert_count.max(self.distinct_count - upsert_count) as u64;
        let max_records = self.options.max_records;
        if entry_count > max_records { Err(RefusalReason::TooManyRecords { entry_count, max_records }) } else { Ok(()) }
    }
}

type ParseItem<'a, Item> = dyn Fn(&Item, &mut EntryBuffer<'_>) + Sync + 'a;

/// The state of one file of an import.
pub(crate) struct FileCollector<'a, 'b, Item> {
    collector: &'b mut Collector<'a>,
    parse_item: &'b ParseItem<'b, Item>,
    batch: Vec<Item>,
    batch_bytes: usize,
    summary: FileSummary,
    first_skipped: Option<SkippedEntry>,
}

impl<Item: Sync> FileCollector<'_, '_, Item> {
    /// Queues `item`, which owns `byte_count` bytes of input.
    pub fn push_item(&mut self, item: Item, byte_count: usize) -> Result<(), RefusalReason> {
        self.batch.push(item);
        self.batch_bytes += byte_count + size_of::<Item>();
        if self.batch_bytes >= BATCH_BYTES { self.parse_batch() } else { Ok(()) }
    }

    pub fn finish_file(mut self) -> Result<(), RefusalReason> {
        self.parse_batch()?;
        if self.summary.entry_count == 0 {
            if let Some(SkippedEntry { line, reason, .. }) = self.first_skipped {
                return Err(RefusalReason::NoValidEntry { skipped_count: self.summary.skipped_count, line, reason });
            }
            // Only a complete `[]` shows that the author meant "no changes".
            let options = self.collector.options;
            let may_be_empty = options.allow_empty_update || self.summary.format == FeedFormat::JsonArray;
            if options.mode == ImportMode::Replace || !may_be_empty {
                return Err(RefusalReason::Empty);
            }
        }
        self.collector.files.push(self.summary);
        Ok(())
    }

    fn parse_batch(&mut self) -> Result<(), RefusalReason> {
        let (options, parse_item) = (self.collector.options, self.parse_item);
        let add_item = |mut buffer, item| {
            parse_item(item, &mut buffer);
            buffer
        };
        let buffers: Vec<_> = self.batch.par_iter().fold(|| EntryBuffer::new(options), add_item).collect();
        self.batch.clear();
        self.batch_bytes = 0;
        buffers.into_iter().try_for_each(|buffer| self.merge_buffer(buffer))?;
        self.collector.enforce_max_records()
    }

    fn merge_buffer(&mut self, mut buffer: EntryBuffer<'_>) -> Result<(), RefusalReason> {
        if let Some(reason) = buffer.refusal {
            return Err(reason);
        }
        self.summary.entry_count += buffer.entries.len() as u64;
        self.summary.skipped_count += buffer.skipped_count;
        self.collector.entries.append(&mut buffer.entries);

        let skipped = buffer.skipped.iter().map(|&(position, reason)| SkippedEntry {
            file: self.summary.file.clone(),
            line: position.line,
            element_index: position.element_index,
            reason,
        });
        self.first_skipped = self.first_skipped.take().or_else(|| skipped.clone().next());
        let remaining_count = buffer.options.max_skipped_samples - self.collector.skipped.len();
        self.collector.skipped.extend(skipped.take(remaining_count));
        Ok(())
    }
}
