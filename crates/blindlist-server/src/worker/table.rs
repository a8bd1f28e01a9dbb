//! A worker's slices of one base version, and the other versions as overlays on them.
//!
//! The scan job only reads a [`Table`]. Everything else runs in jobs of one executor, so nothing races a rebase.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, RwLock, RwLockReadGuard, Weak};

use blindlist_dpf::Prg;
use blindlist_protocol::{Manifest, VersionId};
use blindlist_scan::{Overlay, Scanner, Slice};

use super::difference::{Difference, PatchBuffers};
use super::table_format::{TableError, TableFormat};
use super::throttle::Throttle;
use super::verification::{compute_checksums, verify_leaves, verify_patches};
use crate::slice_object::SliceObject;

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
    /// From the table's base to this version.
    difference: Mutex<Difference>,
    /// For each slice. A scan reads it, and a rebase replaces it, under the lock of that slice.
    overlays: Vec<Mutex<Option<Arc<Overlay>>>>,
    /// For each slice, the base's with the difference applied, which scans prefer. It lasts only while a large update
    /// spreads, so no scrub covers it. Probes and clients still detect a memory fault.
    copies: Vec<Mutex<Option<Arc<Slice>>>>,
    has_copy: AtomicBool,
    scanned_key_count: AtomicU64,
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

    fn create_overlay(&self, slice_index: usize, patches: &[&[u8]]) -> Result<Option<Arc<Overlay>>, TableError> {
        let create = || Overlay::new(self.format.backend, self.format.specs[slice_index], patches).map(Arc::new);
        Ok((!patches.is_empty()).then(create).transpose()?)
    }

    fn add_version(
        self: &Arc<Self>,
        label: VersionLabel,
        difference: Difference,
        overlays: Vec<Option<Arc<Overlay>>>,
    ) -> Arc<VersionSlices> {
        let version = Arc::new(VersionSlices {
            id: label.id,
            prg: Prg::derive(&label.id.digest.0),
            table: Arc::clone(self),
            manifest: label.manifest,
            difference: Mutex::new(difference),
            copies: overlays.iter().map(|_| Mutex::default()).collect(),
            has_copy: AtomicBool::new(false),
            overlays: overlays.into_iter().map(Mutex::new).collect(),
            scanned_key_count: AtomicU64::new(0),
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
        let (overlays, slices) = slices.into_iter().map(|slice| (None, RwLock::new(slice))).unzip();
        let table = Table { format, slices, checksums, base: Mutex::new(label.clone()), versions: Mutex::default() };
        Arc::new(table).add_version(label, Difference::default(), overlays)
    }

    /// Returns the version that the patches in `object` make of this one, after verifying the paths that they change.
    pub fn derive_version(&self, object: SliceObject<'_>, throttle: &Throttle) -> Result<Arc<Self>, TableError> {
        let (table, format) = (&self.table, &self.table.format);
        let change = Difference::from_parts(&object.parts, format.specs.len())?;
        let difference = lock(&self.difference).combine(&change);
        let mut buffers = PatchBuffers::new([&difference, &change]);
        let create_overlay = |slice_index| {
            if change.is_large(format) {
                throttle.wait_for_scan();
            }
            buffers.load_slice(format, slice_index)?;
            let (patches, new_patches) = (buffers.get_patches(&difference), buffers.get_patches(&change));
            let overlay = table.create_overlay(slice_index, &patches)?;
            format.verify_slice(slice_index, Some(&object.manifest), |root| {
                verify_patches(&table.read_slice(slice_index), &patches, &new_patches, root)
            })?;
            Ok(overlay)
        };
        let overlays = (0..format.specs.len()).map(create_overlay).collect::<Result<_, TableError>>()?;
        Ok(table.add_version(VersionLabel::new(object.manifest), difference, overlays))
    }

    /// Makes this version the base of its table, and returns the difference from the previous base.
    ///
    /// Scans wait only while one slice is patched, by all CPUs if the difference is large.
    /// An error means that memory is corrupt and the table unusable.
    pub fn rebase_table(&self, throttle: &Throttle) -> Result<Difference, TableError> {
        let (table, format, change) = (&self.table, &self.table.format, lock(&self.difference).clone());
        let versions: Vec<_> = lock(&table.versions).iter().filter_map(Weak::upgrade).collect();
        let differences: Vec<_> = versions.iter().map(|version| lock(&version.difference).combine(&change)).collect();
        let mut buffers = PatchBuffers::new(differences.iter().chain([&change]));
        for (slice_index, slice) in table.slices.iter().enumerate() {
            if change.is_large(format) {
                throttle.wait_for_scan();
            }
            buffers.load_slice(format, slice_index)?;
            let create_overlay = |difference: &Difference| {
                // The previous base differs from this version as this version did from it.
                if difference.0 == change.0 {
                    return Ok(lock(&self.overlays[slice_index]).clone());
                }
                table.create_overlay(slice_index, &buffers.get_patches(difference))
            };
            let mut overlays = differences.iter().map(create_overlay).collect::<Result<Vec<_>, _>>()?;
            table.verify_coded_slice(slice_index)?;
            let mut slice = slice.write().expect(LOCK_MESSAGE);
            slice.apply_patches(&buffers.get_patches(&change))?;
            for (version, overlay) in versions.iter().zip(&mut overlays) {
                std::mem::swap(&mut *lock(&version.overlays[slice_index]), overlay);
            }
            drop(slice);
            if let Some(checksums) = table.checksums.get(slice_index) {
                *lock(checksums) =
                    compute_checksums(&table.read_slice(slice_index), format.specs[slice_index].leaves());
            }
        }
        for (version, difference) in versions.iter().zip(differences) {
            *lock(&version.difference) = difference;
        }
        *lock(&table.base) = VersionLabel { id: self.id, manifest: self.manifest.clone() };
        Ok(change)
    }

    pub fn has_large_overlay(&self) -> bool {
        lock(&self.difference).is_large(&self.table.format)
    }

    pub fn has_copy(&self) -> bool {
        self.has_copy.load(Ordering::Relaxed)
    }

    /// Gives the version slices of its own. After an error, the slices without a copy keep using their overlays.
    pub fn create_copy(&self, throttle: &Throttle) -> Result<(), TableError> {
        self.has_copy.store(true, Ordering::Relaxed);
        let difference = lock(&self.difference).clone();
        let mut buffers = PatchBuffers::new([&difference]);
        for (slice_index, copy) in self.copies.iter().enumerate() {
            throttle.wait_for_scan();
            buffers.load_slice(&self.table.format, slice_index)?;
            let slice = self.table.read_slice(slice_index).with_patches(&buffers.get_patches(&difference))?;
            *lock(copy) = Some(Arc::new(slice));
        }
        Ok(())
    }

    pub fn drop_copy(&self) {
        self.has_copy.store(false, Ordering::Relaxed);
        // The slices are freed outside their locks.
        drop(Vec::from_iter(self.copies.iter().map(|copy| lock(copy).take())));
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

/// Answers the keys of all `runs` in one scan. The versions of a table that have no copy share their passes.
pub(super) fn scan_slices(scanner: &Scanner, runs: Vec<KeyRun<'_>>) {
    let mut runs =
        Vec::from_iter(runs.into_iter().map(|run| (lock(&run.version.copies[run.slice_index]).clone(), run)));
    runs.sort_by_key(|(copy, run)| (copy.is_some(), run.get_lock_key()));
    let (mut base_slices, mut overlays) = (BTreeMap::new(), Vec::new());
    for (_, run) in runs.iter().take_while(|(copy, _)| copy.is_none()) {
        base_slices.entry(run.get_lock_key()).or_insert_with(|| run.version.table.read_slice(run.slice_index));
        overlays.push(lock(&run.version.overlays[run.slice_index]).clone());
    }
    let scan_runs = runs.iter_mut().enumerate().map(|(index, (copy, run))| {
        run.version.scanned_key_count.fetch_add(run.answers.len() as u64, Ordering::Relaxed);
        blindlist_scan::KeyRun {
            slice: copy.as_deref().unwrap_or_else(|| &base_slices[&run.get_lock_key()]),
            prg: &run.version.prg,
            overlays: Vec::from_iter(overlays.get(index).and_then(Option::as_deref)),
            keys: run.keys,
            answers: std::mem::take(&mut run.answers),
        }
    });
    scanner.scan_runs(&mut Vec::from_iter(scan_runs));
}

#[cfg(test)]
mod tests;
