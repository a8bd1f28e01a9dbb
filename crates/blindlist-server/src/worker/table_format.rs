//! Which slices a worker holds of a version's table, and how they are read and verified.

use std::io;
use std::sync::Arc;

use blindlist_protocol::{ConfigError, Manifest, OperatorSettings, TableLayout, Trust};
use blindlist_scan::{Backend, Slice, SliceError, SliceSpec};
use blindlist_table::{BOTH_STRIPE_COUNTS, Geometry, Node, Stripe};
use lz4_flex::frame::FrameDecoder;

use super::verification::verify_leaves;
use crate::list_slice_specs;
use crate::slice_object::{SliceObject, decompress_part};

/// Why slices or patches cannot be used.
#[derive(Debug, thiserror::Error)]
pub(super) enum TableError {
    #[error("the object is malformed or belongs to another version")]
    Malformed,
    #[error("the table does not fit the configuration: {0}")]
    Layout(#[from] ConfigError),
    #[error("cannot decompress a patch: {0}")]
    Decompression(#[from] io::Error),
    #[error(transparent)]
    Slice(#[from] SliceError),
    #[error("slice_index={slice_index} does not match the Merkle root of version {number}")]
    Mismatch { slice_index: usize, number: u64 },
    #[error("slice_index={slice_index} does not match its checksums")]
    Checksum { slice_index: usize },
}

/// Derives the [`TableFormat`] of each version from its manifest.
#[derive(Clone)]
pub(super) struct TableFormats {
    trust: Arc<Trust>,
    settings: OperatorSettings,
    worker_index: usize,
    backend: Backend,
}

impl TableFormats {
    pub fn new(backend: Backend, trust: Arc<Trust>, settings: &OperatorSettings, worker_index: usize) -> Self {
        Self { trust, settings: settings.clone(), worker_index, backend }
    }

    /// Returns the slices of the table of `manifest`, or without one those of a table for the link profiles.
    pub fn count_slices(&self, manifest: Option<&Manifest>) -> usize {
        let layout = manifest.map_or_else(|| self.get_max_layout(), |manifest| self.trust.get_layout(manifest));
        usize::from(layout.stripe_count) * self.settings.get_assignment().get_slice_indices(self.worker_index).len()
    }

    /// Returns the size limit of the patches from one version to the next, whatever stripes the table has.
    pub fn get_max_patch_size(&self) -> usize {
        let layout = TableLayout { stripe_count: BOTH_STRIPE_COUNTS, ..self.get_max_layout() };
        let specs = list_slice_specs(layout, &self.settings, self.worker_index).unwrap_or_default();
        specs.iter().map(SliceSpec::max_patch_size).sum()
    }

    /// Returns the layout of the largest table that the link profiles allow.
    pub fn get_max_layout(&self) -> TableLayout {
        let link_profiles = self.trust.get_link_profiles();
        link_profiles.create_layout(link_profiles.newest.get_max_geometry())
    }

    /// Returns the format of the table of `manifest`, or without one that of the deployment's first table.
    pub fn create_format(&self, manifest: Option<&Manifest>) -> Result<TableFormat, TableError> {
        let initial_layout = self.trust.generation().get_initial_layout()?;
        let layout = manifest.map_or(initial_layout, |manifest| self.trust.get_layout(manifest));
        manifest.iter().try_for_each(|manifest| self.trust.check_table_size(manifest)).map_err(ConfigError::from)?;
        Ok(self.describe_specs(list_slice_specs(layout, &self.settings, self.worker_index)?))
    }

    /// Returns the verified slice at `slice_index`, which is the only part of `object`.
    pub fn read_slice(&self, slice_index: usize, object: &SliceObject<'_>) -> Result<Slice, TableError> {
        let [part] = object.parts[..] else { return Err(TableError::Malformed) };
        let format = self.create_format(Some(&object.manifest))?;
        let slice = Slice::read_encoded(format.backend, format.specs[slice_index], FrameDecoder::new(part))?;
        format.verify_slice(slice_index, Some(&object.manifest), |root| {
            verify_leaves(&slice, slice.spec().leaves(), root)
        })?;
        Ok(slice)
    }

    /// Returns the format of the table that consists of `slices`.
    pub fn describe_slices(&self, slices: &[Slice]) -> TableFormat {
        self.describe_specs(slices.iter().map(Slice::spec).collect())
    }

    fn describe_specs(&self, specs: Vec<SliceSpec>) -> TableFormat {
        TableFormat { backend: self.backend, specs, has_whole_rows: self.settings.get_assignment().is_pool() }
    }
}

/// The slices of one table.
#[derive(Clone)]
pub(super) struct TableFormat {
    pub backend: Backend,
    pub specs: Vec<SliceSpec>,
    /// Only slices of whole rows, as in a pool, can be checked against a Merkle root.
    pub has_whole_rows: bool,
}

impl TableFormat {
    pub fn get_geometry(&self) -> Geometry {
        self.specs[0].coding().geometry()
    }

    pub fn get_encoded_size(&self) -> usize {
        self.specs.iter().map(SliceSpec::encoded_size).sum()
    }

    /// Replaces `patches` with those that the [`SliceObject::parts`] of some versions have for one slice.
    pub fn decompress_patches(
        &self,
        parts: &[&[u8]],
        slice_index: usize,
        patches: &mut Vec<Vec<u8>>,
    ) -> Result<(), TableError> {
        if !parts.len().is_multiple_of(self.specs.len()) {
            return Err(TableError::Malformed);
        }
        patches.resize(parts.len() / self.specs.len(), Vec::new());
        for (step_parts, patch) in parts.chunks(self.specs.len()).zip(patches) {
            decompress_part(step_parts[slice_index], self.specs[slice_index].max_patch_size(), patch)?;
        }
        Ok(())
    }

    /// Returns the position of `stripe` among the table's stripes, if it has that one.
    pub fn find_stripe_index(&self, stripe: Stripe) -> Option<usize> {
        let get_stripe = |spec: &SliceSpec| spec.coding().stripe();
        self.specs
            .chunk_by(|left, right| get_stripe(left) == get_stripe(right))
            .position(|specs| get_stripe(&specs[0]) == stripe)
    }

    /// Runs `is_valid` with the root that `manifest` has for the slice, if slices of this format can be verified.
    pub fn verify_slice(
        &self,
        slice_index: usize,
        manifest: Option<&Manifest>,
        is_valid: impl FnOnce(&Node) -> bool,
    ) -> Result<(), TableError> {
        let (Some(manifest), spec) = (manifest.filter(|_| self.has_whole_rows), self.specs[slice_index]) else {
            return Ok(());
        };
        let is_valid =
            manifest.get_roots(spec.coding().stripe()).is_some_and(|roots| is_valid(&roots[spec.subtable()]));
        if is_valid { Ok(()) } else { Err(TableError::Mismatch { slice_index, number: manifest.number }) }
    }
}
