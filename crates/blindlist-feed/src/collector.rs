//! Runs the format parsers in parallel and merges their output in input order.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::path::Path;
use std::sync::Arc;
use std::time::SystemTime;

use rayon::prelude::*;

use crate::background_task::BackgroundTask;
use crate::cancellations::Cancellations;
use crate::entry::{Entry, Position};
use crate::entry_buffer::{Counts, EntryBuffer, MAX_ERROR_TEXT_LINKS, RowHashes};
use crate::entry_set::EntrySet;
use crate::exceptions::{StatedException, select_exceptions};
use crate::headings::{Heading, find_report_heading};
use crate::indicators::{IndicatorVersion, count_superseded_listings, select_indicators};
use crate::{
    Ending, Exception, FeedFormat, FileSummary, Import, ImportError, ImportMode, ImportOptions, RefusalReason,
    SkipReason, SkippedEntry,
};

/// Bytes of one parallel parse. At most two batches are in memory.
const BATCH_BYTES: usize = 8 << 20;

/// The entries at the end of a file among which one that is not cancelled is its last entry.
const MAX_LAST_ENTRIES: usize = 32;

/// Error text may be a host and a sentence, so a plain list with an unreadable line needs this many other entries.
const MIN_PLAIN_TEXT_ENTRIES: u64 = 2;

/// Error text may be a sentence and links to the feed's own site, so a short list below a title needs this many sites.
const MIN_TITLED_LIST_SITES: usize = 3;

/// The state of an import across its files.
pub(crate) struct Collector<'a> {
    pub options: &'a ImportOptions,
    entries: EntrySet,
    /// See [`EntryBuffer::withdrawn_entries`].
    withdrawn_entries: Vec<Entry>,
    exceptions: Vec<StatedException>,
    important_rules: HashSet<[u8; 32]>,
    /// The last row of the current file that has an entry or exception.
    pub last_row: RowHashes,
    /// See [`EntryBuffer::may_be_empty`], for the current file.
    pub may_be_empty: bool,
    next_change_time: Option<SystemTime>,
    next_start_time: Option<SystemTime>,
    is_export: bool,
    expired_hashes: Vec<[u8; 32]>,
    skipped: Vec<SkippedEntry>,
    warnings: Vec<SkippedEntry>,
    warning_count: u64,
    /// The STIX indicators of all files, without the entries that their own file has cancelled.
    versions: Vec<IndicatorVersion>,
    pub files: Vec<FileSummary>,
}

impl<'a> Collector<'a> {
    pub fn new(options: &'a ImportOptions) -> Self {
        Self {
            options,
            entries: EntrySet::default(),
            withdrawn_entries: Vec::new(),
            exceptions: Vec::new(),
            important_rules: HashSet::new(),
            last_row: RowHashes::default(),
            may_be_empty: false,
            next_change_time: None,
            next_start_time: None,
            is_export: false,
            expired_hashes: Vec::new(),
            skipped: Vec::new(),
            warnings: Vec::new(),
            warning_count: 0,
            versions: Vec::new(),
            files: Vec::new(),
        }
    }

    /// Starts a file whose items (blocks of lines, records or elements) are parsed by the result of `create_parser`,
    /// which receives the first batch of them.
    pub fn start_file<'b, Item, Parse: Fn(&Item, &mut EntryBuffer) + Send + Sync + 'static>(
        &'b mut self,
        file: &Path,
        format: FeedFormat,
        create_parser: impl FnOnce(&[Item]) -> Result<Parse, RefusalReason> + 'b,
    ) -> FileCollector<'a, 'b, Item> {
        (self.last_row, self.may_be_empty) = (RowHashes::default(), false);
        let summary = FileSummary {
            file: file.to_owned(),
            format,
            entry_count: 0,
            skipped_count: 0,
            columns: None,
            ending: Ending::default(),
            row_count: 0,
            cancelled_count: 0,
            cancelled_hashes: Vec::new(),
        };
        FileCollector {
            collector: self,
            create_parser: Some(Box::new(|items| Ok(Arc::new(create_parser(items)?)))),
            parse_item: None,
            previous_batch: None,
            batch: Vec::new(),
            batch_bytes: 0,
            summary,
            entries: EntrySet::default(),
            last_entries: Vec::new(),
            cancellations: Cancellations::default(),
            counts: Counts::default(),
            first_skipped: None,
            first_unreadable: None,
            first_sites: BTreeSet::new(),
            has_title: false,
            headings: Vec::new(),
        }
    }

    pub fn finish_import(mut self) -> Result<Import, ImportError> {
        let max_records = self.options.max_records;
        let result = if self.files.is_empty() {
            Err(RefusalReason::NoFiles)
        } else {
            self.entries.remove_duplicates(max_records)
        };
        result.map_err(|reason| ImportError { file: None, reason })?;
        if self.files.len() > 1 {
            let counts = count_superseded_listings(&self.versions);
            let is_withdrawn = |(hash, count): &(&[u8; 32], usize)| *count >= self.entries.get_occurrence_count(hash);
            let hashes = counts.into_iter().filter(is_withdrawn).map(|(hash, _)| hash).collect();
            self.entries.cancel_entries(&hashes);
        }
        let versions = std::mem::take(&mut self.versions);
        let indicators = select_indicators(versions, |hash| self.entries.get_occurrence_count(hash));
        let withdrawn_hashes = self.withdrawn_entries.iter().map(|entry| entry.hash);
        let withdrawn_hashes = withdrawn_hashes.filter(|hash| self.entries.find_entry(hash).is_none()).collect();
        if !self.withdrawn_entries.is_empty() {
            self.entries.append_entries(std::mem::take(&mut self.withdrawn_entries));
            self.entries.remove_duplicates(max_records).map_err(|reason| ImportError { file: None, reason })?;
        }
        let exceptions = select_exceptions(&self.exceptions, &self.entries, &self.important_rules);
        self.retain_exclusive_hashes(&exceptions);
        let (changes, expressions) = self.entries.into_changes();
        self.expired_hashes.par_sort_unstable();
        Ok(Import {
            duplicate_count: self.files.iter().map(|file| file.entry_count).sum::<u64>() - changes.len() as u64,
            changes,
            expressions,
            exceptions,
            next_change_time: self.next_change_time,
            next_start_time: self.next_start_time,
            indicators,
            is_export: self.is_export,
            expired_hashes: self.expired_hashes,
            withdrawn_hashes,
            skipped: self.skipped,
            warnings: self.warnings,
            warning_count: self.warning_count,
            skipped_count: self.files.iter().map(|file| file.skipped_count).sum(),
            files: self.files,
        })
    }

    /// Removes from the unterminated lines each hash that a terminated line states too, or that has no effect.
    fn retain_exclusive_hashes(&mut self, exceptions: &[Exception]) {
        let lines: Vec<_> = self.files.iter_mut().filter_map(|file| file.ending.unterminated_line.as_mut()).collect();
        let mut line_counts = HashMap::<_, usize>::new();
        lines
            .iter()
            .flat_map(|line| &line.exclusive_hashes)
            .for_each(|hash| *line_counts.entry(*hash).or_default() += 1);
        for line in lines {
            line.exclusive_hashes.retain(|hash| {
                let total_count = match exceptions.binary_search_by(|exception| exception.hash.cmp(hash)) {
                    Ok(_) => self.exceptions.iter().filter(|exception| exception.hash == *hash).count(),
                    Err(_) => self.entries.get_occurrence_count(hash),
                };
                (1..=line_counts[hash]).contains(&total_count)
            });
        }
    }
}

type ParseItem<Item> = dyn Fn(&Item, &mut EntryBuffer) + Send + Sync;
type CreateParser<'a, Item> = dyn FnOnce(&[Item]) -> Result<Arc<ParseItem<Item>>, RefusalReason> + 'a;

struct ParsedBatch<Item> {
    buffers: Vec<EntryBuffer>,
    /// Returned to the thread that allocated them. Freeing them on another thread contends for the allocator's lock.
    _items: Vec<Item>,
}

/// The state of one file of an import.
pub(crate) struct FileCollector<'a, 'b, Item> {
    collector: &'b mut Collector<'a>,
    /// Replaced by `parse_item` at the first batch.
    create_parser: Option<Box<CreateParser<'b, Item>>>,
    parse_item: Option<Arc<ParseItem<Item>>>,
    /// Parsed while the next batch is read.
    previous_batch: Option<BackgroundTask<ParsedBatch<Item>>>,
    batch: Vec<Item>,
    batch_bytes: usize,
    summary: FileSummary,
    /// Apart from the other files' entries, which this file's exceptions do not cancel.
    entries: EntrySet,
    /// The last distinct entries, in input order.
    last_entries: Vec<[u8; 32]>,
    cancellations: Cancellations,
    counts: Counts,
    first_skipped: Option<(Position, SkipReason)>,
    first_unreadable: Option<(Position, SkipReason)>,
    /// Complete only for a plain list of at most [`MAX_ERROR_TEXT_LINKS`] entries.
    first_sites: BTreeSet<String>,
    /// Whether a plain list starts with an unreadable line.
    pub has_title: bool,
    /// See [`EntryBuffer::headings`].
    headings: Vec<Heading>,
}

impl<Item: Send + Sync + 'static> FileCollector<'_, '_, Item> {
    /// Queues `item`, which owns `byte_count` bytes of input.
    pub fn push_item(&mut self, item: Item, byte_count: usize) -> Result<(), RefusalReason> {
        self.batch.push(item);
        self.batch_bytes += byte_count + size_of::<Item>();
        if self.batch_bytes >= BATCH_BYTES { self.parse_batch() } else { Ok(()) }
    }

    pub fn finish_file(mut self) -> Result<(), RefusalReason> {
        self.parse_batch()?;
        self.merge_previous_batch()?;
        self.check_ambiguities()?;
        let cancelled_count = self.apply_cancellations();
        self.summary.entry_count -= cancelled_count;
        self.summary.skipped_count = self.counts.skipped + cancelled_count;
        (self.summary.row_count, self.summary.cancelled_count) = (self.counts.rows, cancelled_count);
        self.check_counts()?;
        self.collector.exceptions.append(&mut self.cancellations.exceptions);
        self.collector.important_rules.extend(&self.cancellations.important_rules);
        self.collector.files.push(self.summary);
        self.collector.entries.append_set(self.entries);
        self.collector.entries.enforce_max_records(self.collector.options.max_records)
    }

    /// Refuses the file if a row may withdraw an entry that another row lists.
    fn check_ambiguities(&self) -> Result<(), RefusalReason> {
        let ambiguities = &self.cancellations.ambiguities;
        let listed_hashes = self.entries.select_listed_hashes(&ambiguities.iter().map(|(hash, ..)| hash).collect());
        let ambiguity = ambiguities.iter().find(|(hash, ..)| listed_hashes.contains(hash));
        ambiguity.map_or(Ok(()), |(_, line, ambiguity)| Err(ambiguity.create_refusal(*line)))
    }

    /// Returns the number of cancelled entries, and reports each withdrawn row that contradicts another row.
    fn apply_cancellations(&mut self) -> u64 {
        self.cancellations.remove_superseded_withdrawals();
        let removed_counts = self.entries.cancel_entries(&self.cancellations.list_cancelled_hashes());
        for mut version in self.cancellations.versions.drain(..) {
            version.indicator.records.retain(|record| !removed_counts.contains_key(&record.hash));
            self.collector.versions.push(version);
        }
        self.summary.ending.last_entry =
            self.last_entries.iter().copied().rfind(|hash| !removed_counts.contains_key(hash));
        let rows = self.cancellations.withdrawals.iter().filter(|(hash, _)| removed_counts.contains_key(hash));
        let positions: HashSet<_> = rows.map(|&(_, position)| position).collect();
        for skipped in self.collector.skipped.iter_mut().filter(|skipped| skipped.reason == SkipReason::NotAThreat) {
            let position = Position { line: skipped.line, element_index: skipped.element_index };
            if skipped.file == self.summary.file && positions.contains(&position) {
                skipped.reason = SkipReason::ConflictingRows;
            }
        }
        self.summary.cancelled_hashes.extend(removed_counts.keys());
        self.summary.cancelled_hashes.par_sort_unstable();
        removed_counts.values().sum()
    }

    /// Refuses a file that has no valid entry or is mostly unreadable.
    fn check_counts(&self) -> Result<(), RefusalReason> {
        let FileSummary { format, entry_count, skipped_count, .. } = self.summary;
        let total_count = entry_count + skipped_count;
        // An entry that cannot be represented is no statement that the feed is empty.
        let is_excluded = |reason| {
            matches!(
                reason,
                SkipReason::NotAThreat | SkipReason::RowFilter | SkipReason::UrlPart | SkipReason::Exception
            )
        };
        let first_skipped = self.first_skipped.filter(|&(_, reason)| {
            let options = self.collector.options;
            !self.collector.may_be_empty
                && !(options.allow_empty && (is_excluded(reason) || options.mode == ImportMode::Update))
        });
        if let Some((Position { line, .. }, reason)) = self.first_unreadable.or(first_skipped)
            && entry_count == 0
        {
            return Err(RefusalReason::NoValidEntry { skipped_count, line, reason });
        }
        let Some((Position { line, .. }, reason)) = self.first_unreadable else { return Ok(()) };
        let unreadable_count = self.counts.unreadable;
        let min_count = if format == FeedFormat::Plain { MIN_PLAIN_TEXT_ENTRIES } else { 0 };
        if total_count - unreadable_count < unreadable_count.max(min_count) {
            return Err(RefusalReason::MostlyUnreadable { unreadable_count, total_count, line, reason });
        }
        let is_short = entry_count <= MAX_ERROR_TEXT_LINKS as u64;
        if self.has_title && is_short && self.first_sites.len() < MIN_TITLED_LIST_SITES {
            return Err(RefusalReason::ErrorText { line, reason });
        }
        find_report_heading(&self.headings, entry_count).map_or(Ok(()), |line| Err(RefusalReason::ReportText { line }))
    }

    fn parse_batch(&mut self) -> Result<(), RefusalReason> {
        if let Some(create_parser) = self.create_parser.take() {
            self.parse_item = Some(create_parser(&self.batch)?);
        }
        let parse_item = self.parse_item.clone().expect("a failure of create_parser ends the import");
        let options = Arc::new(self.collector.options.clone());
        let file_index = self.collector.files.len() as u32;
        let batch = std::mem::take(&mut self.batch);
        self.batch_bytes = 0;
        let task = BackgroundTask::spawn(move || {
            let add_item = |mut buffer, item| {
                parse_item(item, &mut buffer);
                buffer
            };
            let buffers = batch.par_iter().fold(|| EntryBuffer::new(options.clone(), file_index), add_item).collect();
            ParsedBatch { buffers, _items: batch }
        });
        self.merge_previous_batch()?;
        self.previous_batch = Some(task);
        Ok(())
    }

    fn merge_previous_batch(&mut self) -> Result<(), RefusalReason> {
        let Some(task) = self.previous_batch.take() else { return Ok(()) };
        task.join().buffers.into_iter().try_for_each(|buffer| self.merge_buffer(buffer))?;
        self.entries.enforce_max_records(self.collector.options.max_records)
    }

    fn merge_buffer(&mut self, mut buffer: EntryBuffer) -> Result<(), RefusalReason> {
        if let Some(reason) = buffer.refusal {
            return Err(reason);
        }
        if self.summary.entry_count <= MAX_ERROR_TEXT_LINKS as u64 {
            self.first_sites.extend(buffer.first_sites);
        }
        buffer.headings.iter_mut().for_each(|heading| heading.entry_index += self.summary.entry_count);
        self.headings.append(&mut buffer.headings);
        self.summary.entry_count += (buffer.entries.len() + buffer.withdrawn_entries.len()) as u64;
        self.collector.withdrawn_entries.append(&mut buffer.withdrawn_entries);
        if !buffer.last_row.hashes.is_empty() {
            self.collector.last_row = buffer.last_row;
        }
        let mut last_entries = Vec::new();
        let hashes = self.last_entries.iter().chain(buffer.entries.iter().map(|entry| &entry.hash));
        for hash in hashes.rev() {
            if last_entries.len() == MAX_LAST_ENTRIES {
                break;
            } else if !last_entries.contains(hash) {
                last_entries.insert(0, *hash);
            }
        }
        self.last_entries = last_entries;
        self.entries.append_entries(buffer.entries);
        self.cancellations.append(&mut buffer.cancellations);
        if let Some(columns) = buffer.columns {
            self.summary.columns.get_or_insert_default().merge_report(columns);
        }
        self.collector.may_be_empty |= buffer.may_be_empty;
        self.collector.next_change_time =
            self.collector.next_change_time.into_iter().chain(buffer.next_change_time).min();
        self.collector.next_start_time = self.collector.next_start_time.into_iter().chain(buffer.next_start_time).min();
        self.collector.is_export |= buffer.has_export_line;
        self.collector.expired_hashes.append(&mut buffer.expired_hashes);
        self.counts.rows += buffer.counts.rows;
        self.counts.skipped += buffer.counts.skipped;
        self.counts.unreadable += buffer.counts.unreadable;
        self.first_skipped = self.first_skipped.or(buffer.skipped.first().copied());
        self.first_unreadable = self.first_unreadable.or(buffer.first_unreadable);

        self.collector.warning_count += buffer.counts.warnings;

        let describe_row = |&(position, reason): &(Position, SkipReason)| SkippedEntry {
            file: self.summary.file.clone(),
            line: position.line,
            element_index: position.element_index,
            reason,
        };
        for (samples, rows) in
            [(&mut self.collector.skipped, &buffer.skipped), (&mut self.collector.warnings, &buffer.warnings)]
        {
            samples.extend(rows.iter().map(describe_row).take(buffer.options.max_skipped_samples - samples.len()));
        }
        Ok(())
    }
}
