//! A worker's slices of one base version, and the other versions as overlays on them.
//!
//! The scan job only reads a [`Table`]. Everything else runs in jobs of one executor, so nothing races a rebase.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, RwLock, RwLockReadGuard, Weak};

use blindlist_dpf::Prg;
use blindlist_protocol::{Manifest, VersionId};
use blindlist_scan::{Overlay, PatchedSlice, Scanner, Slice, SliceSpec, encode_overlay_patch};
use blindlist_table::{Node, get_large_row_count};

use super::difference::{Difference, Step};
use super::slice_copies::SliceCopy;
use super::table_format::{TableError, TableFormat};
use super::throttle::Throttle;
use super::verification::{compute_checksums, verify_leaves, verify_patches};
use crate::slice_object::compress_part;

const LOCK_MESSAGE: &str = "a panic in a job aborts the process";

/// Names a version. Only a slice file of format 1 lacks the manifest.
#[derive(Clone)]
pub(super) struct VersionLabel {
    pub id: VersionId,
    pub manifest: Option<Manifest>,
}

impl VersionLabel {
    pub fn new(manifest: Manifest) -> Self {
        Self { id: manifest.compute_id(), manifest: Some(manifest) }
    }
}

/// The slices that several versions share: for each stripe, one in a coded cell and every partition in a pool.
pub(super) struct Table {
    pub format: TableFormat,
    slices: Vec<RwLock<Slice>>,
    /// For each slice. A rebase holds this lock while it replaces the slice's differences, those of the versions too.
    copies: Vec<Mutex<Option<SliceCopy>>>,
    /// For each slice, a checksum of each leaf. It is empty if the Merkle roots can verify the slices.
    checksums: Vec<Mutex<Vec<u64>>>,
    /// The version whose contents `slices` have between rebases.
    base: Mutex<VersionLabel>,
    /// Includes retired versions for as long as their keys are in flight.
    versions: Mutex<Vec<Weak<VersionSlices>>>,
}

/// One version of the worker's slices.
pub(super) struct VersionSlices {
    pub id: VersionId,
    pub prg: Prg,
    pub table: Arc<Table>,
    manifest: Option<Manifest>,
    /// For each slice, the steps from the table's base to this version. They differ only during a rebase, which replaces
    /// each under the lock of its slice.
    differences: Vec<Mutex<Difference>>,
    scanned_key_count: AtomicU64,
    /// Set once a copy has lacked memory, so that it is not tried again.
    pub has_copy_failed: AtomicBool,
}

/// One slice of one version. No rebase changes the slice while this exists.
pub(super) struct SliceView<'a> {
    slice: RwLockReadGuard<'a, Slice>,
    slice_index: usize,
    difference: Difference,
}

impl SliceView<'_> {
    pub fn get_patched_slice(&self) -> PatchedSlice<'_> {
        PatchedSlice { slice: &self.slice, overlays: self.difference.list_overlays(self.slice_index) }
    }
}

pub(super) fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect(LOCK_MESSAGE)
}

impl Table {
    pub fn get_base(&self) -> VersionLabel {
        lock(&self.base).clone()
    }

    pub fn read_slice(&self, slice_index: usize) -> RwLockReadGuard<'_, Slice> {
        self.slices[slice_index].read().expect(LOCK_MESSAGE)
    }

    pub fn has_copy(&self, slice_index: usize) -> bool {
        lock(&self.copies[slice_index]).is_some()
    }

    pub fn take_copy_if(
        &self,
        slice_index: usize,
        predicate: impl FnOnce(&mut SliceCopy) -> bool,
    ) -> Option<SliceCopy> {
        lock(&self.copies[slice_index]).take_if(predicate)
    }

    /// Checks some `leaves` of a slice against the base's Merkle root, or else their checksums.
    pub fn verify_leaves(&self, slice_index: usize, leaves: std::ops::Range<usize>) -> Result<(), TableError> {
        let (base, slice) = (self.get_base(), self.read_slice(slice_index));
        self.verify_checksums(slice_index, &slice, leaves.clone())?;
        self.format.verify_slice(slice_index, base.manifest.as_ref(), |root| verify_leaves(&slice, leaves, root))
    }

    /// Checks a coded slice before it is saved or patched, after which nothing could reveal a memory fault.
    pub fn verify_coded_slice(&self, slice_index: usize) -> Result<(), TableError> {
        self.verify_checksums(slice_index, &self.read_slice(slice_index), self.format.specs[slice_index].leaves())
    }

    fn verify_checksums(
        &self,
        slice_index: usize,
        slice: &Slice,
        leaves: std::ops::Range<usize>,
    ) -> Result<(), TableError> {
        let Some(checksums) = self.checksums.get(slice_index) else { return Ok(()) };
        let offset = leaves.start - slice.spec().leaves().start;
        let is_valid = lock(checksums)[offset..].starts_with(&compute_checksums(slice, leaves));
        if is_valid { Ok(()) } else { Err(TableError::Checksum { slice_index }) }
    }

    pub fn verify_all_leaves(&self) -> Result<(), TableError> {
        self.format.specs.iter().enumerate().try_for_each(|(index, spec)| self.verify_leaves(index, spec.leaves()))
    }

    /// Changes the first bit of the first slice without changing the base version, as a memory fault would.
    pub fn flip_first_bit(&self) {
        self.slices[0].write().expect(LOCK_MESSAGE).flip_first_bit();
    }

    /// Applies `diff` without changing the base version.
    #[cfg(test)]
    pub fn corrupt_slices(&self, diff: &blindlist_table::TableDiff) {
        for (slice, spec) in self.slices.iter().zip(&self.format.specs) {
            let patch = blindlist_scan::encode_slice_patch(diff, spec);
            slice.write().expect(LOCK_MESSAGE).apply_patches(&[&patch]).expect("the patch was encoded for the slice");
        }
    }

    fn add_version(self: &Arc<Self>, label: VersionLabel, difference: &Difference) -> Arc<VersionSlices> {
        let version = Arc::new(VersionSlices {
            id: label.id,
            prg: Prg::derive(&label.id.digest.0),
            table: Arc::clone(self),
            manifest: label.manifest,
            differences: self.slices.iter().map(|_| Mutex::new(difference.clone())).collect(),
            scanned_key_count: AtomicU64::new(0),
            has_copy_failed: AtomicBool::new(false),
        });
        let mut versions = lock(&self.versions);
        versions.retain(|version| version.strong_count() > 0);
        versions.push(Arc::downgrade(&version));
        version
    }
}

impl VersionSlices {
    pub fn has_parent(&self) -> bool {
        self.manifest.as_ref().is_some_and(|manifest| manifest.parent.number > 0)
    }

    /// Returns the base version of a new table.
    pub fn create_table(format: TableFormat, label: VersionLabel, slices: Vec<Slice>) -> Arc<Self> {
        let coded_slices = slices.iter().filter(|_| !format.has_whole_rows);
        let checksums = coded_slices.map(|slice| Mutex::new(compute_checksums(slice, slice.spec().leaves()))).collect();
        let (slices, copies) = slices.into_iter().map(|slice| (RwLock::new(slice), Mutex::default())).unzip();
        let table =
            Table { format, slices, copies, checksums, base: Mutex::new(label.clone()), versions: Mutex::default() };
        Arc::new(table).add_version(label, &Difference::default())
    }

    pub fn read_slice(&self, slice_index: usize) -> SliceView<'_> {
        let slice = self.table.read_slice(slice_index);
        SliceView { slice, slice_index, difference: lock(&self.differences[slice_index]).clone() }
    }

    /// Returns the steps from the table's base to this version. During a rebase that is the previous base.
    pub fn get_difference(&self) -> Difference {
        lock(self.differences.last().expect("a table has a slice")).clone()
    }

    /// Returns whether the scan of a pool is slower for this version, so that the base should follow the clients closely.
    pub fn has_large_difference(&self) -> bool {
        self.table.format.has_whole_rows && self.get_difference().is_large()
    }

    /// Returns the version of `manifest`, after verifying the paths that its patches from this version change.
    ///
    /// `load_patches` replaces the contents of its buffers with the patches of a slice. It is called in slice order.
    /// If it has hashed the changed paths itself, it returns their root.
    pub fn derive_version(
        &self,
        manifest: Manifest,
        throttle: &Throttle,
        mut load_patches: impl FnMut(usize, &mut Vec<Vec<u8>>) -> Result<Option<Node>, TableError>,
    ) -> Result<Arc<Self>, TableError> {
        let (format, mut buffers) = (&self.table.format, Vec::new());
        let create_overlay = |(slice_index, &spec): (usize, &SliceSpec)| {
            let hashed_root = load_patches(slice_index, &mut buffers)?;
            let patches = Vec::from_iter(buffers.iter().map(Vec::as_slice));
            let overlay = Overlay::new(format.backend, spec, &patches)?;
            if format.has_whole_rows && overlay.count_rows() >= get_large_row_count(spec.leaves().len()) {
                throttle.wait_for_scan();
            }
            let parent = self.read_slice(slice_index);
            let mut patched = parent.get_patched_slice();
            patched.overlays.push(&overlay);
            let read_values = |level, first_index, values: &mut [u8]| patched.read_values(level, first_index, values);
            format.verify_slice(slice_index, Some(&manifest), |root| match hashed_root {
                Some(hashed_root) => hashed_root == *root,
                None => verify_patches(spec, read_values, &patches, root),
            })?;
            Ok(overlay)
        };
        let overlays = format.specs.iter().enumerate().map(create_overlay).collect::<Result<_, TableError>>()?;
        let difference = self.get_difference().combine(&Difference(vec![Step::new(overlays)]));
        Ok(self.table.add_version(VersionLabel::new(manifest), &difference))
    }

    /// Gives the slice of this version a copy, which also serves the versions that are nearer to it than to the base.
    pub fn create_copy(&self, slice_index: usize) -> Result<(), TableError> {
        let (view, mut patch) = (self.read_slice(slice_index), Vec::new());
        encode_overlay_patch(&view.slice.spec(), &view.difference.list_overlays(slice_index), &mut patch);
        let slice = view.slice.with_patch(&patch).inspect_err(|_| self.has_copy_failed.store(true, Ordering::Relaxed));
        let slice = Arc::new(slice?);
        *lock(&self.table.copies[slice_index]) =
            Some(SliceCopy { version: self.id, slice, difference: view.difference });
        Ok(())
    }

    /// Returns the copy of a slice and the steps from it to this version, if they are smaller than those from the base.
    pub fn find_nearer_copy(&self, slice_index: usize) -> Option<(Arc<Slice>, Difference)> {
        let copy = lock(&self.table.copies[slice_index]);
        let (copy, from_base) = (copy.as_ref()?, lock(&self.differences[slice_index]));
        let from_copy = from_base.combine(&copy.difference);
        (from_copy.get_memory_size() < from_base.get_memory_size()).then(|| (Arc::clone(&copy.slice), from_copy))
    }

    /// Makes this version the base of its table. With `needs_patches` it returns the compressed patch of each slice.
    ///
    /// Scans wait only while one slice is patched, by all CPUs if the difference is large. It does not wait for a scan
    /// that is behind, because it makes most keys cheaper.
    /// An error means that memory is corrupt and the table unusable.
    pub fn rebase_table(&self, needs_patches: bool) -> Result<Vec<Vec<u8>>, TableError> {
        let (table, change) = (&self.table, self.get_difference());
        let versions: Vec<_> = lock(&table.versions).iter().filter_map(Weak::upgrade).collect();
        let differences: Vec<_> = versions.iter().map(|version| version.get_difference().combine(&change)).collect();
        let (mut patch, mut parts) = (Vec::new(), Vec::new());
        for (slice_index, (slice, spec)) in table.slices.iter().zip(&table.format.specs).enumerate() {
            encode_overlay_patch(spec, &change.list_overlays(slice_index), &mut patch);
            table.verify_coded_slice(slice_index)?;
            let mut slice = slice.write().expect(LOCK_MESSAGE);
            slice.apply_patches(&[&patch])?;
            let mut copy = lock(&table.copies[slice_index]);
            copy.iter_mut().for_each(|copy| copy.difference = copy.difference.combine(&change));
            for (version, difference) in versions.iter().zip(&differences) {
                lock(&version.differences[slice_index]).clone_from(difference);
            }
            drop((copy, slice));
            if let Some(checksums) = table.checksums.get(slice_index) {
                *lock(checksums) = compute_checksums(&table.read_slice(slice_index), spec.leaves());
            }
            parts.extend(needs_patches.then(|| compress_part(|writer| writer.write_all(&patch))));
        }
        *lock(&table.base) = VersionLabel { id: self.id, manifest: self.manifest.clone() };
        Ok(parts)
    }

    /// Returns the keys that were scanned since the last call, once for each slice.
    pub fn take_scanned_key_count(&self) -> u64 {
        self.scanned_key_count.swap(0, Ordering::Relaxed)
    }

    pub fn has_table(&self, table: &Arc<Table>) -> bool {
        Arc::ptr_eq(&self.table, table)
    }
}

/// Keys for one slice of one version, and for each the bytes into which its answer is XORed.
pub(super) struct KeyRun<'a> {
    pub version: &'a VersionSlices,
    pub slice_index: usize,
    pub keys: &'a [u8],
    pub answers: Vec<&'a mut [u8]>,
}

impl KeyRun<'_> {
    /// Identifies the base's slice, and orders the locks of all scans.
    fn get_lock_key(&self) -> (usize, *const Table) {
        (self.slice_index, Arc::as_ptr(&self.version.table))
    }
}

/// Answers the keys of all `runs` in one scan. The versions that use the same slice or copy share its pass.
pub(super) fn scan_slices(scanner: &Scanner, runs: Vec<KeyRun<'_>>) {
    let mut runs = Vec::from_iter(runs.into_iter().map(|run| (run.version.find_nearer_copy(run.slice_index), run)));
    runs.sort_by_key(|(copy, run)| (run.get_lock_key(), copy.is_some()));
    let (mut base_slices, mut differences) = (BTreeMap::new(), Vec::new());
    for (copy, run) in &runs {
        differences.push(match copy {
            Some((_, difference)) => difference.clone(),
            None => {
                base_slices.entry(run.get_lock_key()).or_insert_with(|| run.version.table.read_slice(run.slice_index));
                lock(&run.version.differences[run.slice_index]).clone()
            }
        });
    }
    let scan_runs = runs.iter_mut().zip(&differences).map(|((copy, run), difference)| {
        run.version.scanned_key_count.fetch_add(run.answers.len() as u64, Ordering::Relaxed);
        blindlist_scan::KeyRun {
            slice: copy.as_ref().map_or_else(|| &*base_slices[&run.get_lock_key()], |(slice, _)| slice),
            prg: &run.version.prg,
            overlays: difference.list_overlays(run.slice_index),
            keys: run.keys,
            answers: std::mem::take(&mut run.answers),
        }
    });
    scanner.scan_runs(&mut Vec::from_iter(scan_runs));
}

#[cfg(test)]
mod tests;
