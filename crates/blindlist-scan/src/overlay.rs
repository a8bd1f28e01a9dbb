//! The difference between two versions of a slice, as small dense matrices of the changed rows and nodes.

mod band;
mod read;

use blindlist_table::LEAF_LEVELS;

use self::band::BandBuilder;
pub(crate) use self::band::{Band, split_groups};
pub use self::read::encode_overlay_patch;
use crate::buffer::Buffer;
use crate::format::{PatchLevel, parse_patches};
use crate::layout::{Layout, Segment, TOP_LEVEL, Word};
use crate::packing::{WordFormat, is_zero};
use crate::top_levels::TopLevels;
use crate::{Backend, SliceError, SliceSpec, xor_into};

/// From this many changed rows on, an overlay has all Merkle nodes below the top instead of bands of the changed ones.
/// They take a tenth of the memory of a stripe, and a scan adds them to a leaf's own once for all keys.
const MIN_DENSE_ROWS_PER_LEAF: usize = 32;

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
    /// The words of [`Layout::inner_node_words`] that each leaf has, or 0 if those levels have bands instead.
    leaf_node_word_count: usize,
    /// Those nodes, and then the words of each band.
    buffer: Buffer,
}

impl Overlay {
    /// Combines results of [`encode_slice_patch`](crate::encode_slice_patch). Their order does not matter.
    pub fn new(backend: Backend, spec: SliceSpec, patches: &[&[u8]]) -> Result<Self, SliceError> {
        if !backend.is_supported() {
            return Err(SliceError::UnsupportedBackend(backend));
        }
        let patch_levels = parse_patches(&spec, patches)?;
        let (layout, format) = (Layout::new(&spec.coding()), backend.word_format());
        let row_entry_count: usize =
            patch_levels.iter().filter(|level| level.level == 0).map(PatchLevel::count_entries).sum();
        let has_dense_nodes = row_entry_count >= MIN_DENSE_ROWS_PER_LEAF * spec.leaves().len();
        let (mut builders, mut row_count) = (Vec::new(), 0);
        for segment in &layout.segments[..if has_dense_nodes { 1 } else { TOP_LEVEL as usize }] {
            // A change usually affects one record of a row, so each record's columns have a band of their own.
            let width = if segment.level == 0 { spec.coding().stripe().cell_size() } else { segment.width };
            let first_builder = builders.len();
            for start in (0..segment.width).step_by(width) {
                builders.push(BandBuilder::new(format, spec, segment.level, start..segment.width.min(start + width)));
            }
            visit_changed_rows(segment, &patch_levels, |index, difference| {
                row_count += usize::from(segment.level == 0 && !is_zero(difference));
                for builder in &mut builders[first_builder..] {
                    builder.add_row(index / segment.row_count(), index % segment.row_count(), difference);
                }
            });
        }
        builders.extend(collect_top_rows(format, spec, &layout, &patch_levels));
        let band_words = Vec::from_iter(builders.into_iter().filter_map(BandBuilder::finish_band));

        let leaf_node_word_count = if has_dense_nodes { layout.inner_node_words().len() } else { 0 };
        let mut word_offset = spec.leaves().len() * leaf_node_word_count;
        let word_count = word_offset + band_words.iter().map(|(_, words)| words.len()).sum::<usize>();
        let (mut buffer, mut bands) = (Buffer::new(word_count * size_of::<Word>())?, Vec::new());
        let buffer_words = buffer.as_chunks_mut().0;
        pack_nodes(format, spec, &layout, &patch_levels, &mut buffer_words[..word_offset]);
        for (mut band, words) in band_words {
            buffer_words[word_offset..][..words.len()].copy_from_slice(&words);
            band.word_offset = word_offset;
            word_offset += words.len();
            bands.push(band);
        }
        Ok(Self { backend, spec, layout, row_count, bands, leaf_node_word_count, buffer })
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
        self.bands.iter().map(Band::index_size).sum::<usize>() + self.buffer.len()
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
        self.leaf_node_word_count > 0
    }

    /// Returns the differences of the [`Layout::inner_node_words`] of `leaf`.
    pub(crate) fn get_nodes(&self, leaf: usize) -> &[Word] {
        let start = (leaf - self.spec.leaves().start) * self.leaf_node_word_count;
        &self.buffer.as_chunks().0[start..][..self.leaf_node_word_count]
    }

    /// Returns the words of `group` of `band`, which is one of [`Self::bands`].
    #[inline(always)]
    pub(crate) fn get_group(&self, band: &Band, group: usize) -> &[Word] {
        &self.buffer.as_chunks().0[band.word_offset + group * band.stored_width()..][..band.stored_width()]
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

/// Adds the differences of the [`Layout::inner_node_words`] of each leaf to `nodes`, which may be empty.
fn pack_nodes(format: WordFormat, spec: SliceSpec, layout: &Layout, patch_levels: &[PatchLevel], nodes: &mut [Word]) {
    let word_range = layout.inner_node_words();
    for (leaf, words) in spec.leaves().zip(nodes.chunks_mut(word_range.len())) {
        for patch_level in patch_levels.iter().filter(|patch_level| (1..TOP_LEVEL).contains(&patch_level.level)) {
            let segment = layout.segments[patch_level.level as usize];
            let segment = Segment { word_offset: segment.word_offset - word_range.start, ..segment };
            segment.xor_entries(format, leaf, patch_level, words);
        }
    }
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

/// Returns the bands of the top segment: its levels below [`LEAF_LEVELS`], and one row of each leaf for the others.
fn collect_top_rows(
    format: WordFormat,
    spec: SliceSpec,
    layout: &Layout,
    patch_levels: &[PatchLevel],
) -> [BandBuilder; 2] {
    let (segment, top_levels) = (&layout.segments[TOP_LEVEL as usize], TopLevels::from_patches(spec, patch_levels));
    let inner_width = spec.coding().get_answer_offset(LEAF_LEVELS) - segment.answer_offset;
    let mut inner = BandBuilder::new(format, spec, TOP_LEVEL, 0..inner_width);
    let mut ancestors = BandBuilder::new(format, spec, LEAF_LEVELS, 0..segment.width - inner_width);
    let mut rows = vec![0; segment.encoded_size()];
    for leaf in spec.leaves() {
        top_levels.gather_rows(leaf, &mut rows);
        rows.chunks(segment.width).enumerate().for_each(|(row, difference)| inner.add_row(leaf, row, difference));
        ancestors.add_row(leaf, 0, &rows[inner_width..]);
    }
    [inner, ancestors]
}
