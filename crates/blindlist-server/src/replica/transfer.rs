//! Building, downloading and verifying the objects of the replication lanes.

use std::sync::Arc;
use std::time::Duration;

use blindlist_link::{Download, FrameWriter, Object};
use blindlist_protocol::messages::replication::HistoryObject;
use blindlist_protocol::{CertifiedManifest, Delegated, Manifest, Trust, VersionId, decode, decode_prefix, encode};
use blindlist_runtime::{Disk, Task, Time};
use blindlist_table::{PopularSites, get_max_delta_size, get_max_metadata_size, get_max_snapshot_size};

use super::files::{BEFORE_ANY_EXPIRY, FileKind, FileName, HistoryError, VersionFile, check_field};
use super::history::History;
use super::jobs::Jobs;
use super::list::List;
use super::objects::{BuildTask, create_object};

/// A file that could not be read, and why.
pub(crate) type ReadFailure = (FileName, HistoryError);

/// Starts the job that builds the object `name`, if `history` or a `staged` version suggests that this node has it.
pub(crate) fn build_object(
    jobs: &Jobs,
    history: &History,
    staged: [Option<VersionId>; 2],
    name: HistoryObject,
) -> Option<BuildTask<ReadFailure>> {
    // A file name holds only a part of the digest, so any number of false names would each load a copy of the file.
    let is_known =
        |version: VersionId| history.get_id(version.number) == Some(version) || staged.contains(&Some(version));
    let is_valid_range = |first: u64, last: u64| first <= last && last - first < HistoryObject::MAX_VERSION_COUNT;
    Some(match name {
        HistoryObject::Certificates { first, last } if is_valid_range(first, last) => {
            let get_certified = |number| Some(Arc::clone(&history.find_covering_entry(number)?.certified));
            let mut certified: Vec<_> = (first..=last).map(get_certified).collect::<Option<_>>()?;
            certified.dedup_by(|second, first| Arc::ptr_eq(first, second));
            jobs.spawn_disk(move |_| {
                Ok(create_object(encode(&certified.iter().map(|value| &**value).collect::<Vec<_>>())))
            })
        }
        HistoryObject::Deltas { first, last } if is_valid_range(first, last.number) && is_known(last) => {
            let versions = list_versions(history, first, last)?;
            let files = Vec::from_iter(versions.into_iter().map(|version| FileName::new(version, FileKind::Delta)));
            jobs.spawn_read(&files.clone(), move |disk| read_deltas(disk, &files))?
        }
        HistoryObject::Snapshot(version) if is_known(version) => {
            let file = FileName::new(version, FileKind::Snapshot);
            jobs.spawn_read(&[file], move |disk| read_file(disk, file).map(create_object))?
        }
        _ => return None,
    })
}

/// Returns the saved versions from the number `first` on, followed by `last`.
fn list_versions(history: &History, first: u64, last: VersionId) -> Option<Vec<VersionId>> {
    (first..last.number).map(|number| history.get_id(number)).chain([Some(last)]).collect()
}

fn read_file(disk: &dyn Disk, file: FileName) -> Result<Vec<u8>, ReadFailure> {
    file.read_or_remove(disk).map_err(|error| (file, error))
}

fn read_deltas(disk: &dyn Disk, files: &[FileName]) -> Result<Object, ReadFailure> {
    let mut bytes = Vec::new();
    for &name in files {
        let file = read_file(disk, name)?;
        bytes.extend(encode(&file.len()));
        bytes.extend(file);
        if bytes.len() >= HistoryObject::DELTA_BATCH_SIZE {
            break;
        }
    }
    Ok(create_object(bytes))
}

/// A downloaded delta file or snapshot file that matches its signed manifest.
pub(crate) struct VerifiedFile {
    pub id: VersionId,
    pub signed: Delegated<Manifest>,
    pub bytes: Vec<u8>,
    /// The contents of a snapshot, which verifying it has built.
    pub list: Option<List>,
}

impl VerifiedFile {
    pub fn get_name(&self) -> FileName {
        FileName::new(self.id, if self.list.is_some() { FileKind::Snapshot } else { FileKind::Delta })
    }
}

/// The verified contents of one object.
#[derive(Default)]
pub(crate) struct VerifiedObject {
    pub certificates: Vec<CertifiedManifest>,
    pub files: Vec<VerifiedFile>,
}

/// Checks that `bytes` are the object `name`. `versions` are those of a [`HistoryObject::Deltas`].
fn verify_object(
    trust: &Trust,
    name: HistoryObject,
    versions: &[VersionId],
    bytes: Vec<u8>,
) -> Result<VerifiedObject, HistoryError> {
    let mut contents = VerifiedObject::default();
    match name {
        HistoryObject::Certificates { first, last } => {
            contents.certificates = decode(&bytes)?;
            let manifests: Vec<_> = contents.certificates.iter().map(|value| value.manifest.get_unverified()).collect();
            let is_covered = |number, manifest: Option<&&Manifest>| {
                manifest.is_some_and(|manifest| manifest.parent.number < number && number <= manifest.number)
            };
            check_field(first, "number", is_covered(first, manifests.first()) && is_covered(last, manifests.last()))?;
            check_field(first, "parent", manifests.is_sorted_by(|parent, child| child.parent == parent.compute_id()))?;
            for certified in &contents.certificates {
                certified.verify(&trust.to_historical(), BEFORE_ANY_EXPIRY)?;
            }
        }
        HistoryObject::Deltas { first, .. } => {
            let mut rest = bytes.as_slice();
            for &id in versions {
                let (size, tail) = decode_prefix(rest)?;
                let file;
                (file, rest) = tail.split_at_checked(size).ok_or(HistoryError::Checksum)?;
                let signed = VersionFile::decode_version(trust, FileKind::Delta, id, file)?.signed;
                trust.check_table_size(signed.get_unverified())?;
                contents.files.push(VerifiedFile { id, signed, bytes: file.to_vec(), list: None });
                if rest.is_empty() {
                    break;
                }
            }
            check_field(first, "size", rest.is_empty())?;
        }
        HistoryObject::Snapshot(id) => {
            let file = VersionFile::decode_version(trust, FileKind::Snapshot, id, &bytes)?;
            trust.check_table_size(file.manifest())?;
            let list = Some(List::from_snapshot(trust, &file)?);
            contents.files.push(VerifiedFile { id, signed: file.signed, bytes, list });
        }
    }
    Ok(contents)
}

/// The download of one object, until it has been verified.
pub(crate) struct Transfer {
    pub name: HistoryObject,
    /// The peers that are asked, as a bit for each peer index.
    pub sources: u32,
    versions: Vec<VersionId>,
    download: Download,
    last_progress: Time,
    verification: Option<Task<Result<VerifiedObject, HistoryError>>>,
}

impl Transfer {
    /// Returns `None` if `history` lacks a certificate that names one of the versions of `name`.
    pub fn new(trust: &Trust, history: &History, name: HistoryObject, now: Time) -> Option<Self> {
        // No peer's manifest sets a size limit.
        let geometry = trust.get_link_profiles().newest.get_max_geometry();
        let file_overhead =
            PopularSites::MAX_ENCODED_SIZE + CertifiedManifest::MAX_SIZE + get_max_metadata_size(geometry);
        let (max_size, versions) = match name {
            HistoryObject::Certificates { .. } => {
                (HistoryObject::MAX_VERSION_COUNT as usize * CertifiedManifest::MAX_SIZE, Vec::new())
            }
            HistoryObject::Deltas { first, last } => (
                HistoryObject::DELTA_BATCH_SIZE + get_max_delta_size(geometry) + file_overhead,
                list_versions(history, first, last)?,
            ),
            HistoryObject::Snapshot(_) => (get_max_snapshot_size(geometry) + file_overhead, Vec::new()),
        };
        let download = Download::new(encode(&name), max_size);
        Some(Self { name, sources: 0, versions, download, last_progress: now, verification: None })
    }

    pub fn get_missing_size(&self) -> u64 {
        self.download.get_missing_size()
    }

    pub fn is_requesting(&self, peer_index: usize) -> bool {
        self.sources >> peer_index & 1 == 1 && self.verification.is_none()
    }

    /// Returns whether no chunk has arrived for `timeout`.
    pub fn is_stalled(&self, now: Time, timeout: Duration) -> bool {
        self.verification.is_none() && now - self.last_progress > timeout
    }

    pub fn write_request(&mut self, writer: &mut FrameWriter<'_>, peer_index: usize, lane_bytes: usize) {
        self.download.write_request(writer, peer_index, lane_bytes);
    }

    pub fn handle_chunk(&mut self, now: Time, peer_index: usize, body: &[u8]) {
        if self.is_requesting(peer_index) {
            self.download.handle_chunk(peer_index, body);
            self.last_progress = now;
        }
    }

    /// Verifies the object once it has arrived. After an error the download starts again with another source.
    pub fn poll_contents(
        &mut self,
        jobs: &Jobs,
        trust: &Arc<Trust>,
        now: Time,
    ) -> Option<Result<VerifiedObject, HistoryError>> {
        if let Some(object) = self.download.take_complete() {
            let (trust, name, versions) = (Arc::clone(trust), self.name, self.versions.clone());
            self.verification = Some(jobs.spawn_compute(move || {
                verify_object(&trust, name, &versions, object.verify().map_err(|_| HistoryError::Checksum)?)
            }));
        }
        let result = Task::take_finished(&mut self.verification)?;
        if result.is_err() {
            self.download.restart();
            self.last_progress = now;
        }
        Some(result)
    }
}
