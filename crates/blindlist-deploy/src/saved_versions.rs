//! Reading saved versions from the data directories of stores, which may be running.

use std::path::PathBuf;

use blindlist_api::ApiError;
use blindlist_protocol::{SavedVersion, Trust, VersionId};
use blindlist_runtime::FileDisk;
use blindlist_server::{
    HistoryError, SavedContents, export_seed_file, list_saved_versions, load_key_statements, read_change_counts,
    read_saved_contents,
};
use blindlist_table::{ChangeCounts, Table};

/// A running store may replace a file between the listing of its directory and the read.
const READ_ATTEMPT_COUNT: usize = 2;

/// The data directories of some stores of one deployment.
#[derive(Debug)]
pub struct StoreDirectories {
    /// The directories. A missing or corrupt one is skipped.
    pub paths: Vec<PathBuf>,
    /// Verifies what they hold.
    pub trust: Trust,
}

impl StoreDirectories {
    /// Returns the saved versions that any of the stores holds, in ascending order.
    pub fn list_versions(&self) -> Vec<SavedVersion> {
        let mut versions: Vec<_> = self.open_disks().into_iter().flat_map(|(_, versions)| versions).collect();
        versions.sort_by_key(SavedVersion::id);
        versions.dedup();
        versions
    }

    /// Returns each saved version with its changes from its parent, unless no store has its delta file.
    pub fn list_changes(&self) -> Result<Vec<(SavedVersion, Option<ChangeCounts>)>, ApiError> {
        let disks: Vec<_> = self.paths.iter().filter_map(|path| FileDisk::open_unlocked(path).ok()).collect();
        let read_counts = |version| {
            let counts = disks.iter().find_map(|disk| read_change_counts(disk, &self.trust, &version).ok());
            (version, counts)
        };
        let versions: Vec<_> = self.list_versions().into_iter().map(read_counts).collect();
        if versions.is_empty() { Err(self.create_empty_error()) } else { Ok(versions) }
    }

    /// Returns whether the saved version `number` neither is nor descends from `version`, as far as the stores reach back.
    pub fn is_outside_ancestry(&self, version: VersionId, number: u64) -> bool {
        let versions = Vec::from_iter(self.list_versions().into_iter().filter(|saved| saved.id().number <= number));
        let mut ancestors = versions.iter().flat_map(|saved| [saved.id(), saved.manifest().parent]);
        ancestors.clone().any(|ancestor| ancestor.number <= version.number) && !ancestors.any(|id| id == version)
    }

    pub(crate) fn create_empty_error(&self) -> ApiError {
        ApiError::InvalidRequest(format!("no saved version is in {:?}", self.paths))
    }

    /// Returns the contents of the version `number`, by default the newest that any of the stores holds.
    pub fn read_version(&self, number: Option<u64>) -> Result<Table, ApiError> {
        Ok(self.read_contents(number)?.table)
    }

    /// Like [`read_version`](Self::read_version), with the version's metadata.
    pub fn read_contents(&self, number: Option<u64>) -> Result<SavedContents, ApiError> {
        self.read_from_any_store(number, |disk| read_saved_contents(disk, &self.trust, number))
    }

    /// Like [`read_version`](Self::read_version), as a seed file for an empty store or publisher.
    pub fn read_seed_file(&self, number: Option<u64>) -> Result<Vec<u8>, ApiError> {
        self.read_from_any_store(number, |disk| export_seed_file(disk, &self.trust, number))
    }

    fn read_from_any_store<T>(
        &self,
        number: Option<u64>,
        read: impl Fn(&FileDisk) -> Result<T, HistoryError>,
    ) -> Result<T, ApiError> {
        let disks = self.open_disks();
        let numbers = || disks.iter().flat_map(|(_, versions)| versions).map(|version| version.id().number);
        let (Some(oldest), Some(newest)) = (numbers().min(), numbers().max()) else {
            return Err(self.create_empty_error());
        };
        let number = number.unwrap_or(newest);
        let mut cause =
            format!("{:?} has versions {oldest} to {newest}; another publisher or a store may have more", self.paths);
        let holders = disks.iter().filter(|(_, versions)| versions.iter().any(|version| version.id().number == number));
        for (disk, _) in std::iter::repeat_n(holders, READ_ATTEMPT_COUNT).flatten() {
            match read(disk) {
                Ok(value) => return Ok(value),
                Err(error) => cause = error.to_string(),
            }
        }
        Err(ApiError::InvalidRequest(format!("cannot read version {number}: {cause}")))
    }

    /// Returns each readable directory with its versions.
    fn open_disks(&self) -> Vec<(FileDisk, Vec<SavedVersion>)> {
        let open = |path| {
            let disk = FileDisk::open_unlocked(path).ok()?;
            load_key_statements(&disk, &self.trust);
            let versions = list_saved_versions(&disk, &self.trust).ok()?;
            Some((disk, versions))
        };
        self.paths.iter().filter_map(open).collect()
    }
}
