//! The compressed patches between two versions of a table, and their decompression slice by slice.

use std::sync::Arc;

use blindlist_scan::SliceSpec;

use super::table_format::{TableError, TableFormat};
use crate::slice_object::decompress_part;

/// A difference is large if its compressed patches exceed the size of the slices divided by this,
const LARGE_DIFFERENCE_DIVISOR: usize = 128;
/// and this size.
const MIN_LARGE_DIFFERENCE_SIZE: usize = 1 << 18;

/// The compressed patches from one version to the next: one for each slice.
type PatchStep = Arc<[Box<[u8]>]>;

/// The difference between two versions of a table. Patches are XORs, so their order and direction do not matter.
#[derive(Clone, Default)]
pub(super) struct Difference(pub Vec<PatchStep>);

impl Difference {
    pub fn from_parts(parts: &[&[u8]], slice_count: usize) -> Result<Self, TableError> {
        if !parts.len().is_multiple_of(slice_count) {
            return Err(TableError::Malformed);
        }
        Ok(Self(parts.chunks(slice_count).map(|step| step.iter().map(|&part| part.into()).collect()).collect()))
    }

    pub fn list_parts(&self) -> Vec<&[u8]> {
        self.0.iter().flat_map(|step| step.iter().map(|part| &part[..])).collect()
    }

    /// Returns whether its overlay slows a pool's scan.
    pub fn is_large(&self, format: &TableFormat) -> bool {
        let size: usize = self.0.iter().flat_map(|step| step.iter()).map(|part| part.len()).sum();
        let table_size: usize = format.specs.iter().map(SliceSpec::encoded_size).sum();
        format.has_whole_rows && size > MIN_LARGE_DIFFERENCE_SIZE.max(table_size / LARGE_DIFFERENCE_DIVISOR)
    }

    /// Returns the XOR of both differences, without the steps that cancel.
    pub fn combine(&self, other: &Self) -> Self {
        let mut steps = self.0.clone();
        for step in &other.0 {
            match steps.iter().position(|known| known == step) {
                Some(index) => drop(steps.remove(index)),
                None => steps.push(Arc::clone(step)),
            }
        }
        Self(steps)
    }
}

/// The decompressed patches of some differences, for one slice at a time.
///
/// A step that several differences share is decompressed once, and all slices use the same buffers.
pub(super) struct PatchBuffers(Vec<(PatchStep, Vec<u8>)>);

impl PatchBuffers {
    pub fn new<'a>(differences: impl IntoIterator<Item = &'a Difference>) -> Self {
        let mut buffers = Vec::new();
        for step in differences.into_iter().flat_map(|difference| &difference.0) {
            if !buffers.iter().any(|(known, _)| Arc::ptr_eq(known, step)) {
                buffers.push((Arc::clone(step), Vec::new()));
            }
        }
        Self(buffers)
    }

    pub fn load_slice(&mut self, format: &TableFormat, slice_index: usize) -> Result<(), TableError> {
        let max_size = format.specs[slice_index].max_patch_size();
        Ok(self.0.iter_mut().try_for_each(|(step, buffer)| decompress_part(&step[slice_index], max_size, buffer))?)
    }

    /// Returns the loaded slice's patches of `difference`, which was passed to [`Self::new`].
    pub fn get_patches(&self, difference: &Difference) -> Vec<&[u8]> {
        let is_included = |step| difference.0.iter().any(|own| Arc::ptr_eq(own, step));
        self.0.iter().filter(|(step, _)| is_included(step)).map(|(_, buffer)| &buffer[..]).collect()
    }
}
