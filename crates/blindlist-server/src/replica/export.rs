//! Read-only access to the data directory of a store, which may be running.

use blindlist_protocol::{SavedVersion, Trust};
use blindlist_runtime::Disk;
use blindlist_table::{ChangeCounts, Delta, Metadata, Table};

use super::files::{FileKind, FileName, HistoryError, VersionFile};
use super::list::List;
use super::load::Loader;
use super::seed::{SeedProof, encode_seed_file};

/// Returns the saved versions whose files `disk` holds, in ascending order. It reads only the certificates.
pub fn list_saved_versions(disk: &dyn Disk, trust: &Trust) -> Result<Vec<SavedVersion>, HistoryError> {
    let mut loader = Loader::open(disk, trust)?;
    Ok(loader.history.list_rebuildable().iter().filter_map(|id| loader.versions.remove(&id.number)).collect())
}

/// Returns how `version` differs from its parent, according to its delta file.
pub fn read_change_counts(
    disk: &dyn Disk,
    trust: &Trust,
    version: &SavedVersion,
) -> Result<ChangeCounts, HistoryError> {
    let bytes = disk.read_file(&FileName::new(version.id(), FileKind::Delta).to_string())?;
    Ok(Delta::decode(VersionFile::decode_version(trust, FileKind::Delta, version.id(), &bytes)?.payload)?.counts())
}

/// Returns the saved version `number`, or the newest one, with its table checked against the manifest.
pub fn read_saved_version(
    disk: &dyn Disk,
    trust: &Trust,
    number: Option<u64>,
) -> Result<(SavedVersion, Table), HistoryError> {
    read_saved_contents(disk, trust, number).map(|contents| (contents.version, contents.table))
}

/// A saved version with everything that it holds.
#[allow(missing_docs, reason = "the types describe the fields")]
pub struct SavedContents {
    pub version: SavedVersion,
    pub table: Table,
    pub metadata: Metadata,
}

/// Like [`read_saved_version`], with the version's metadata.
pub fn read_saved_contents(disk: &dyn Disk, trust: &Trust, number: Option<u64>) -> Result<SavedContents, HistoryError> {
    let mut loader = Loader::open(disk, trust)?;
    let list = rebuild_exactly(&mut loader, number)?;
    let (version, metadata) = (loader.versions[&list.get_base_id().number].clone(), list.get_base_metadata().clone());
    Ok(SavedContents { version, table: list.into_table(), metadata })
}

/// Returns a seed file with the saved version `number`, or the newest one, for a node with an empty data directory.
pub fn export_seed_file(disk: &dyn Disk, trust: &Trust, number: Option<u64>) -> Result<Vec<u8>, HistoryError> {
    let mut loader = Loader::open(disk, trust)?;
    let list = rebuild_exactly(&mut loader, number)?;
    let entry = loader.history.get_entry(list.get_base_id().number).expect("the list was rebuilt from the history");
    let proof = SeedProof::Saved(Box::new(entry.certified.certificate.clone()));
    Ok(encode_seed_file(&proof, &list.encode_snapshot_file().expect("a rebuilt list has no staged version")))
}

/// Rebuilds the requested version. A damaged newest version is an error, and never replaced by an older one.
fn rebuild_exactly(loader: &mut Loader<'_>, number: Option<u64>) -> Result<List, HistoryError> {
    let damaged_numbers = loader.damaged_files.iter().map(|(file, _)| file.number);
    let newest = damaged_numbers.chain(loader.versions.keys().copied()).max();
    let number = number.or(newest).ok_or(HistoryError::NoVersion)?;
    loader.rebuild_list(Some(number), 0).ok_or_else(|| {
        let damage = loader.damaged_files.drain(..).rfind(|(file, _)| file.number <= number);
        damage.map_or(HistoryError::MissingVersion { number }, |(_, error)| error)
    })
}
