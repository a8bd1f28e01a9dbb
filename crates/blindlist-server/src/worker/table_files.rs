//! The files from which a restarted worker loads its table. They are a cache: losing them costs only time.
//!
//! `VERSION.sliceINDEX` holds one slice of a base version, and `VERSION.patches` leads from that version to the next.
//!
//! Each has the line `blindlist slice file 2`, the version, a keyed checksum and the object as a store sends it. The
//! file `slice` of release 0.1.0 serves as the base until that is written again.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;

use blindlist_protocol::{
    ByteArray, Digest, Manifest, OperatorSettings, Trust, TrustAnchors, VersionId, decode_prefix, encode,
};
use blindlist_runtime::Disk;
use blindlist_scan::{Slice, SliceSpec, encode_slice};
use rayon::prelude::*;

use super::owner_file;
use super::table::{Table, VersionLabel, VersionSlices};
use super::table_format::{TableError, TableFormat, TableFormats};
use crate::SEED_FILE_NAME;
use crate::replica::seed::read_seed_table;
use crate::slice_object::{SliceObject, compress_part};

/// A file is this line, a [`FileHeader`] and an encoded [`SliceObject`].
const MAGIC: &[u8] = b"blindlist slice file 2\n";
/// The only file of format 1, which has an uncompressed slice in place of the object.
const FORMAT_1_NAME: &str = "slice";
const FORMAT_1_MAGIC: &[u8] = b"blindlist slice file 1\n";

/// The bytes of the slices that are converted at the same time, since LZ4 gives each only one thread.
const MAX_PARALLEL_SIZE: usize = 3 << 29;
/// Smaller slices are not worth waking the thread pool.
const MIN_PARALLEL_SLICE_SIZE: usize = 4 << 20;

/// The version in the file's name, and the checksum.
type FileHeader = (VersionId, Digest);

/// What the files hold.
#[derive(Clone, Copy)]
pub(super) struct StoredTable {
    /// The version that the last patch file leads to.
    pub version: VersionId,
    pub patch_file_count: usize,
    pub patch_size: usize,
}

impl StoredTable {
    pub fn new(version: VersionId) -> Self {
        Self { version, patch_file_count: 0, patch_size: 0 }
    }

    fn add_patch_file(self, version: VersionId, parts: &[&[u8]]) -> Self {
        let patch_size = self.patch_size + parts.iter().map(|part| part.len()).sum::<usize>();
        Self { version, patch_file_count: self.patch_file_count + 1, patch_size }
    }
}

/// The result of [`TableFiles::load_table`].
#[derive(Default)]
pub(super) struct LoadResult {
    pub table: Option<(Arc<VersionSlices>, StoredTable)>,
    /// With a table, it concerns a patch file, and the table is that of an earlier version.
    pub error: Option<io::Error>,
}

#[derive(Clone)]
pub(super) struct TableFiles {
    disk: Arc<dyn Disk>,
    /// Keys the checksum, so that the file of another list, coding or worker is rejected like a corrupt one.
    scope: Digest,
    anchors: Arc<TrustAnchors>,
    pub formats: TableFormats,
}

fn get_stem(version: VersionId) -> String {
    format!("{:010}-{:016x}", version.number, u64::from_be_bytes(version.get_key()))
}

fn get_slice_name(stem: &str, slice_index: usize) -> String {
    format!("{stem}.slice{slice_index}")
}

fn get_patch_name(version: VersionId) -> String {
    format!("{}.patches", get_stem(version))
}

fn count_parallel_slices(spec: &SliceSpec) -> usize {
    if spec.encoded_size() < MIN_PARALLEL_SLICE_SIZE { 1 } else { (MAX_PARALLEL_SIZE / spec.encoded_size()).max(1) }
}

/// Returns one slice of the base of `table`, as its file holds it.
pub(super) fn compress_slice(table: &Table, slice_index: usize) -> Vec<u8> {
    compress_part(|writer| table.read_slice(slice_index).write_encoded(writer))
}

/// Returns the generation of the table on `disk`, if a file has a manifest that matches the version in its header.
pub(super) fn read_table_generation(disk: &dyn Disk) -> Option<Digest> {
    let name = disk.list_files().ok()?.into_iter().find(|name| name.ends_with(".slice0"))?;
    let contents = disk.read_file(&name).ok()?;
    let ((version, _), body) = decode_prefix::<FileHeader>(contents.strip_prefix(MAGIC)?).ok()?;
    let manifest = SliceObject::decode(body)?.manifest;
    (manifest.compute_id() == version).then_some(manifest.deployment)
}

impl TableFiles {
    pub fn new(
        disk: Arc<dyn Disk>,
        anchors: &TrustAnchors,
        settings: &OperatorSettings,
        worker_index: usize,
        formats: TableFormats,
    ) -> Self {
        let deployment = (&anchors.roots, &anchors.generation);
        let scope = (deployment, settings.data_shards, settings.parity_shards, settings.row_ranges, worker_index);
        // Every worker of a pool holds the same slices.
        let scope = if settings.get_assignment().is_pool() {
            encode(&(deployment, settings.row_ranges))
        } else {
            encode(&scope)
        };
        Self { disk, scope: Digest::compute(&scope), anchors: Arc::new(anchors.clone()), formats }
    }

    /// Marks the directory as this deployment's.
    pub fn save_owner(&self) -> io::Result<()> {
        owner_file::save_owner(&*self.disk, &self.anchors)
    }

    /// Replaces the files with the table of the seed file, if there is one, and removes that.
    ///
    /// The table passes through the disk, so that it is never in memory twice.
    pub fn import_seed_file(&self, trust: &Trust) -> io::Result<()> {
        let Some((manifest, table)) = read_seed_table(&*self.disk, trust).map_err(io::Error::other)? else {
            return Ok(());
        };
        tracing::info!(version = manifest.number, "importing the seed file");
        let format = self.formats.create_format(Some(&manifest)).map_err(io::Error::other)?;
        for group in Vec::from_iter(format.specs.iter().enumerate()).chunks(count_parallel_slices(&format.specs[0])) {
            let compress =
                |&(_, spec): &(usize, _)| compress_part(|writer| writer.write_all(&encode_slice(&table, spec)));
            for (&(slice_index, _), part) in group.iter().zip(group.par_iter().map(compress).collect::<Vec<_>>()) {
                self.save_slice_part(&manifest, slice_index, &part)?;
            }
        }
        self.disk.remove_file(SEED_FILE_NAME)
    }

    /// Writes the compressed patches from the stored version to the version of `manifest`.
    pub fn save_patches(&self, stored: StoredTable, manifest: &Manifest, parts: &[Vec<u8>]) -> io::Result<StoredTable> {
        let parts = Vec::from_iter(parts.iter().map(Vec::as_slice));
        self.save_file(&get_patch_name(stored.version), stored.version, manifest, &parts)?;
        Ok(stored.add_patch_file(manifest.compute_id(), &parts))
    }

    /// Loads the newest complete base and its patches.
    pub fn load_table(&self) -> LoadResult {
        let mut error = None;
        let table = self.load_base_and_patches(&mut error);
        match table {
            Ok(table) => LoadResult { table, error },
            Err(error) => LoadResult { table: None, error: Some(error) },
        }
    }

    fn load_base_and_patches(
        &self,
        patch_error: &mut Option<io::Error>,
    ) -> io::Result<Option<(Arc<VersionSlices>, StoredTable)>> {
        let mut names = BTreeSet::from_iter(self.disk.list_files()?);
        let Some((mut label, mut slices)) = self.load_base(&names)? else { return Ok(None) };
        let (format, mut stored) = (self.formats.describe_slices(&slices), StoredTable::new(label.id));
        // After a restore from a backup the patches can form a cycle, so each file is used once.
        while let Some(name) = names.take(&get_patch_name(label.id)) {
            // The outer error leaves the slices unchanged, and the inner one does not.
            let result = self.read_object(&name, |object| {
                let mut patches = Vec::new();
                let result = slices.iter_mut().enumerate().try_for_each(|(slice_index, slice)| {
                    format.decompress_patches(&object.parts, slice_index, &mut patches)?;
                    Ok(slice.apply_patches(&Vec::from_iter(patches.iter().map(Vec::as_slice)))?)
                });
                let label = VersionLabel::new(object.manifest);
                Ok(result.map(|()| (stored.add_patch_file(label.id, &object.parts), label)))
            });
            let Ok(result) = result.map_err(|error| *patch_error = Some(error)) else { break };
            (stored, label) = result.map_err(io::Error::other::<TableError>)?;
        }
        let version = VersionSlices::create_table(format, label, slices);
        // `load_base` has verified each slice against the manifest, if it has one.
        if stored.patch_file_count > 0 {
            version.table.verify_all_leaves().map_err(io::Error::other)?;
        }
        Ok(Some((version, stored)))
    }

    fn load_base(&self, names: &BTreeSet<String>) -> io::Result<Option<(VersionLabel, Vec<Slice>)>> {
        for stem in names.iter().filter_map(|name| name.strip_suffix(".slice0")).rev() {
            let first_name = get_slice_name(stem, 0);
            let (first, manifest) =
                self.read_object(&first_name, |object| Ok((self.formats.read_slice(0, &object)?, object.manifest)))?;
            let other_indices = 1..self.formats.count_slices(Some(&manifest));
            let others = Vec::from_iter(other_indices.map(|index| (index, get_slice_name(stem, index))));
            if others.iter().all(|(_, name)| names.contains(name)) {
                let mut slices = vec![first];
                for group in others.chunks(count_parallel_slices(&slices[0].spec())) {
                    slices.extend(self.load_slices(manifest.compute_id(), group)?);
                }
                return Ok(Some((VersionLabel::new(manifest), slices)));
            }
        }
        let load_format_1 = |id, body: &[u8]| {
            let TableFormat { backend, specs, .. } = self.formats.create_format(None)?;
            let [spec] = specs[..] else { return Err(TableError::Malformed) };
            Ok((VersionLabel { id, manifest: None }, vec![Slice::load(backend, spec, body)?]))
        };
        let load_file =
            || self.parse_file(FORMAT_1_NAME, &self.disk.read_file(FORMAT_1_NAME)?, FORMAT_1_MAGIC, load_format_1);
        names.contains(FORMAT_1_NAME).then(load_file).transpose()
    }

    /// Loads the slices of `version` with the indices and names in `files`. It reads them in order, and decodes them in parallel.
    fn load_slices(&self, version: VersionId, files: &[(usize, String)]) -> io::Result<Vec<Slice>> {
        let contents = files.iter().map(|(_, name)| self.disk.read_file(name)).collect::<io::Result<Vec<_>>>()?;
        let parse_slice = |((index, name), contents): (&(usize, String), Vec<u8>)| {
            self.parse_object(name, &contents, |object| {
                let is_same_version = object.manifest.compute_id() == version;
                if is_same_version { self.formats.read_slice(*index, &object) } else { Err(TableError::Malformed) }
            })
        };
        files.par_iter().zip(contents).map(parse_slice).collect()
    }

    /// Writes one compressed slice of a base. The file of the last slice replaces all files of other versions.
    pub fn save_slice_part(&self, manifest: &Manifest, slice_index: usize, part: &[u8]) -> io::Result<()> {
        let version = manifest.compute_id();
        let stem = get_stem(version);
        let is_new_base = |name: &str| name.strip_prefix(&stem).is_some_and(|kind| kind.starts_with(".slice"));
        if let Err(error) = self.save_file(&get_slice_name(&stem, slice_index), version, manifest, &[part]) {
            // Frees the space of the incomplete base. The first error is the one to report.
            let _ = self.remove_files(is_new_base);
            return Err(error);
        }
        if slice_index + 1 < self.formats.count_slices(Some(manifest)) {
            Ok(())
        } else {
            self.remove_files(|name| !is_new_base(name))
        }
    }

    /// Removes the selected ones among the files that this type writes.
    fn remove_files(&self, is_selected: impl Fn(&str) -> bool) -> io::Result<()> {
        let is_own = |name: &str| {
            name.split('.').next() == Some(FORMAT_1_NAME)
                || name
                    .split_once('.')
                    .is_some_and(|(_, kind)| kind.starts_with("slice") || kind.starts_with("patches"))
        };
        let mut names = self.disk.list_files()?.into_iter().filter(|name| is_own(name) && is_selected(name));
        names.try_for_each(|name| self.disk.remove_file(&name))?;
        self.disk.sync_directory()
    }

    fn save_file(&self, name: &str, version: VersionId, manifest: &Manifest, parts: &[&[u8]]) -> io::Result<()> {
        let object_header = SliceObject::encode_header(manifest, parts);
        let body = [&[&object_header[..]], parts].concat();
        let header: FileHeader = (version, self.compute_checksum(version, &body));
        self.disk.save_file(name, &[&[MAGIC, &encode(&header)], &body[..]].concat())
    }

    fn read_object<T>(
        &self,
        name: &str,
        parse: impl FnOnce(SliceObject<'_>) -> Result<T, TableError>,
    ) -> io::Result<T> {
        self.parse_object(name, &self.disk.read_file(name)?, parse)
    }

    fn parse_object<T>(
        &self,
        name: &str,
        contents: &[u8],
        parse: impl FnOnce(SliceObject<'_>) -> Result<T, TableError>,
    ) -> io::Result<T> {
        self.parse_file(name, contents, MAGIC, |_, body| parse(SliceObject::decode(body).ok_or(TableError::Malformed)?))
    }

    fn parse_file<T>(
        &self,
        name: &str,
        contents: &[u8],
        magic: &[u8],
        parse: impl FnOnce(VersionId, &[u8]) -> Result<T, TableError>,
    ) -> io::Result<T> {
        let ((version, _), body) = contents
            .strip_prefix(magic)
            .and_then(|rest| decode_prefix::<FileHeader>(rest).ok())
            .filter(|&((version, checksum), body)| checksum == self.compute_checksum(version, &[body]))
            .ok_or_else(|| io::Error::other(format!("the file {name} is corrupt or belongs to another worker")))?;
        parse(version, body).map_err(|error| io::Error::other(format!("the file {name} is invalid: {error}")))
    }

    fn compute_checksum(&self, version: VersionId, body: &[&[u8]]) -> Digest {
        let mut hasher = blake3::Hasher::new_keyed(&self.scope.0);
        hasher.update(&encode(&version));
        body.iter().for_each(|part| _ = hasher.update(part));
        ByteArray(hasher.finalize().into())
    }
}
