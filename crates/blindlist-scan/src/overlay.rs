//! The difference between two versions of a slice, as small dense matrices of the changed rows and nodes.

mod read;

use std::ops::Range;

pub use self::read::encode_overlay_patch;
use crate::format::{PatchLevel, parse_patches};
use crate::layout::{GROUP_ROW_COUNT, Layout, STRIPE_WIDTH, Segment, TOP_LEVEL, Word};
use crate::packing::{WordFormat, is_zero};
use crate::top_levels::TopLevels;
use crate::{Backend, SliceError, SliceSpec, xor_into};

/// From this many changed rows on, an overlay has all Merkle nodes below the top instead of bands of the changed ones.
/// They take a tenth of the memory of a stripe, and a scan adds them to a leaf's own once for all keys.
const MIN_DENSE_ROWS_PER_LEAF: usize = 32;

/// For each row of a group of a [`Band`], its index in the leaf's segment.
pub(crate) type GroupRows = [u16; GROUP_ROW_COUNT];

/// The XOR of some patches of one slice, laid out for scanning.
///
/// A scan is linear in the slice, so a key's answer from the slice plus its answer from the overlay is its answer from
/// the patched slice.
pub struct Overlay {
    backend: Backend,
    spec: SliceSpec,
    layout: Layout,
    row_count: usize,
    bands: Vec<Band>,
    /// For each leaf, the words of [`Layout::inner_node_words`]. It is empty if those levels have bands instead.
    nodes: Vec<Word>,
}

impl Overlay {
    /// Combines results of [`encode_slice_patch`](crate::encode_slice_patch). Their order does not matter.
    pub fn new(backend: Backend, spec: SliceSpec, patches: &[&[u8]]) -> Result<Self, SliceError> {
        if !backend.is_supported() {
            return Err(SliceError::UnsupportedBackend(backend));
        }
        let patch_levels = parse_patches(&spec, patches)?;
        let layout = Layout::new(&spec.coding());
        let mut overlay = Self { backend, spec, layout, row_count: 0, bands: Vec::new(), nodes: Vec::new() };
        let row_entry_count: usize =
            patch_levels.iter().filter(|level| level.level == 0).map(PatchLevel::count_entries).sum();
        if row_entry_count >= MIN_DENSE_ROWS_PER_LEAF * spec.leaves().len() {
            overlay.nodes = pack_nodes(backend.word_format(), spec, &layout, &patch_levels);
        }
        for segment in layout.segments {
            if !overlay.nodes.is_empty() && (1..TOP_LEVEL).contains(&segment.level) {
                continue;
            }
            // A change usually affects one record of a row, so each record's columns have a band of their own.
            let starts: Vec<usize> = match segment.level {
                0 => (0..segment.width).step_by(spec.coding().stripe().cell_size()).collect(),
                TOP_LEVEL if layout.is_wide() => vec![0, layout.ancestor_column],
                _ => vec![0],
            };
            let ends = starts[1..].iter().chain([&segment.width]);
            let mut builders: Vec<BandBuilder> = starts
                .iter()
                .zip(ends)
                .map(|(&start, &end)| BandBuilder::new(&overlay, &segment, start..end))
                .collect();
            let add_row = |index: usize, difference: &[u8]| {
                overlay.row_count += usize::from(segment.level == 0 && !is_zero(difference));
                for builder in &mut builders {
                    builder.add_row(index / segment.row_count(), index % segment.row_count(), difference);
                }
            };
            match segment.level {
                TOP_LEVEL => visit_top_rows(spec, &segment, &patch_levels, add_row),
                _ => visit_changed_rows(&segment, &patch_levels, add_row),
            }
            let bands = builders.into_iter().map(|builder| builder.finish_band(spec.leaves().end));
            overlay.bands.extend(bands.filter(|band| !band.rows.is_empty()));
        }
        Ok(overlay)
    }

    /// Returns the backend of the slices that this overlay can be scanned with.
    pub fn backend(&self) -> Backend {
        self.backend
    }

    /// Returns which part of the table this overlay changes.
    pub fn spec(&self) -> SliceSpec {
        self.spec
    }

    /// Returns the bytes of memory that the overlay occupies.
    pub fn memory_size(&self) -> usize {
        let get_size = |band: &Band| {
            size_of_val(&band.first_groups[..]) + size_of_val(&band.rows[..]) + size_of_val(&band.words[..])
        };
        self.bands.iter().map(get_size).sum::<usize>() + size_of_val(&self.nodes[..])
    }

    /// Returns the number of table rows that the overlay changes.
    pub fn count_rows(&self) -> usize {
        self.row_count
    }

    pub(crate) fn bands(&self) -> &[Band] {
        &self.bands
    }

    /// Returns whether the levels between the rows and the top have [`Self::get_nodes`] instead of bands.
    pub(crate) fn has_dense_nodes(&self) -> bool {
        !self.nodes.is_empty()
    }

    /// Returns the differences of the [`Layout::inner_node_words`] of `leaf`.
    pub(crate) fn get_nodes(&self, leaf: usize) -> &[Word] {
        let word_count = self.nodes.len() / self.spec.leaves().len();
        &self.nodes[(leaf - self.spec.leaves().start) * word_count..][..word_count]
    }
}

impl std::fmt::Debug for Overlay {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter
            .debug_struct("Overlay")
            .field("spec", &self.spec)
            .field("row_count", &self.row_count)
            .finish_non_exhaustive()
    }
}

/// Returns the differences of the [`Layout::inner_node_words`] of every leaf.
fn pack_nodes(format: WordFormat, spec: SliceSpec, layout: &Layout, patch_levels: &[PatchLevel]) -> Vec<Word> {
    let word_range = layout.inner_node_words();
    let mut nodes = vec![Word::default(); spec.leaves().len() * word_range.len()];
    for (leaf, words) in spec.leaves().zip(nodes.chunks_mut(word_range.len())) {
        for patch_level in patch_levels.iter().filter(|patch_level| (1..TOP_LEVEL).contains(&patch_level.level)) {
            let segment = layout.segments[patch_level.level as usize];
            let segment = Segment { word_offset: segment.word_offset - word_range.start, ..segment };
            segment.xor_entries(format, leaf, patch_level, words);
        }
    }
    nodes
}

/// Calls `visit` with the index and the combined difference of each value of a segment below the top, in index order.
fn visit_changed_rows(segment: &Segment, patch_levels: &[PatchLevel], mut visit: impl FnMut(usize, &[u8])) {
    let own_levels = patch_levels.iter().filter(|patch_level| patch_level.level == segment.level);
    let mut entries: Vec<(usize, &[u8])> = own_levels.flat_map(PatchLevel::entries).collect();
    entries.sort_by_key(|&(index, _)| index);
    let mut sum = vec![0; segment.width];
    for entries in entries.chunk_by(|first, second| first.0 == second.0) {
        sum.copy_from_slice(entries[0].1);
        entries[1..].iter().for_each(|(_, difference)| xor_into(&mut sum, difference));
        visit(entries[0].0, &sum);
    }
}

/// As [`visit_changed_rows`], for every row of the top segment.
fn visit_top_rows(
    spec: SliceSpec,
    segment: &Segment,
    patch_levels: &[PatchLevel],
    mut visit: impl FnMut(usize, &[u8]),
) {
    let (top_levels, mut rows) = (TopLevels::from_patches(spec, patch_levels), vec![0; segment.encoded_size()]);
    for leaf in spec.leaves() {
        top_levels.gather_rows(leaf, &mut rows);
        (leaf * segment.row_count()..).zip(rows.chunks(segment.width)).for_each(|(index, row)| visit(index, row));
    }
}

/// Some columns of one segment, with only the rows that are not zero there. Zero rows pad each leaf to whole groups.
pub(crate) struct Band {
    pub level: u32,
    /// Whether the columns start at [`Layout::ancestor_column`]. One group then stands for both groups of a leaf.
    pub has_ancestors: bool,
    /// Offset of the first column in a slice answer.
    pub answer_offset: usize,
    pub stripe_count: usize,
    /// The most groups of any leaf.
    pub max_leaf_group_count: usize,
    first_leaf: usize,
    /// The first group of each leaf, and then the number of groups.
    first_groups: Vec<usize>,
    rows: Vec<GroupRows>,
    /// `[group][column]`.
    words: Vec<Word>,
}

impl Band {
    /// Returns the number of columns, which are padded with zeros to whole stripes.
    #[inline(always)]
    pub fn stored_width(&self) -> usize {
        self.stripe_count * STRIPE_WIDTH
    }

    /// Returns the rows of each group of `leaf`.
    #[inline(always)]
    pub fn get_rows(&self, leaf: usize) -> &[GroupRows] {
        &self.rows[self.get_groups(leaf)]
    }

    /// Returns the words of `leaf`: `[group][column]`.
    #[inline(always)]
    pub fn get_words(&self, leaf: usize) -> &[Word] {
        let groups = self.get_groups(leaf);
        &self.words[groups.start * self.stored_width()..groups.end * self.stored_width()]
    }

    #[inline(always)]
    fn get_groups(&self, leaf: usize) -> Range<usize> {
        self.first_groups[leaf - self.first_leaf]..self.first_groups[leaf - self.first_leaf + 1]
    }
}

struct BandBuilder {
    band: Band,
    format: WordFormat,
    columns: Range<usize>,
    /// The incomplete group: its rows' indices and their consecutive values.
    pending_rows: Vec<u16>,
    pending_values: Vec<u8>,
}

impl BandBuilder {
    fn new(overlay: &Overlay, segment: &Segment, columns: Range<usize>) -> Self {
        let band = Band {
            level: segment.level,
            has_ancestors: segment.level == TOP_LEVEL && columns.start > 0,
            answer_offset: segment.answer_offset + columns.start,
            stripe_count: columns.len().div_ceil(STRIPE_WIDTH),
            max_leaf_group_count: 0,
            first_leaf: overlay.spec.leaves().start,
            first_groups: vec![0],
            rows: Vec::new(),
            words: Vec::new(),
        };
        Self {
            band,
            format: overlay.backend.word_format(),
            columns,
            pending_rows: Vec::new(),
            pending_values: Vec::new(),
        }
    }

    /// Adds this band's columns of the `difference` of `row` in `leaf`. No earlier call had a later leaf.
    fn add_row(&mut self, leaf: usize, row: usize, difference: &[u8]) {
        let values = &difference[self.columns.clone()];
        if (self.band.has_ancestors && row >= GROUP_ROW_COUNT) || is_zero(values) {
            return;
        }
        self.finish_leaves(leaf);
        self.pending_rows.push(row as u16);
        self.pending_values.extend_from_slice(values);
        if self.pending_rows.len() == GROUP_ROW_COUNT {
            self.finish_group();
        }
    }

    fn finish_band(mut self, end_leaf: usize) -> Band {
        self.finish_leaves(end_leaf);
        self.band.rows.shrink_to_fit();
        self.band.words.shrink_to_fit();
        self.band
    }

    /// Completes the leaves before `end_leaf`.
    fn finish_leaves(&mut self, end_leaf: usize) {
        for leaf in self.band.first_leaf + self.band.first_groups.len() - 1..end_leaf {
            if !self.pending_rows.is_empty() {
                self.finish_group();
            }
            self.band.first_groups.push(self.band.rows.len());
            self.band.max_leaf_group_count = self.band.max_leaf_group_count.max(self.band.get_groups(leaf).len());
        }
    }

    fn finish_group(&mut self) {
        self.band.rows.push(std::array::from_fn(|row| self.pending_rows.get(row).copied().unwrap_or(0)));
        self.pending_values.resize(GROUP_ROW_COUNT * self.columns.len(), 0);
        for first_column in (0..self.columns.len()).step_by(STRIPE_WIDTH) {
            let mut words = [Word::default(); STRIPE_WIDTH];
            self.format.pack_stripe(&self.pending_values, first_column, &mut words);
            self.band.words.extend(words);
        }
        self.pending_rows.clear();
        self.pending_values.clear();
    }
}
