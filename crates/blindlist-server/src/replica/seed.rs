//! Seed files, which start an empty store, publisher or worker without a transfer through the lanes.

use std::io;

use blindlist_protocol::messages::replication::Ballot;
use blindlist_protocol::{
    ByteArray, Certificate, CertifiedManifest, Delegated, Manifest, Role, Trust, decode_prefix, encode,
};
use blindlist_runtime::{Disk, Now};
use blindlist_table::Table;
use serde::{Deserialize, Serialize};

use super::agreement::SEED_EPOCH;
use super::files::{
    BEFORE_ANY_EXPIRY, FileKind, FileName, HistoryError, VersionFile, check_field, encode_certificate_file, open_file,
    seal_file,
};

/// The file that a store, publisher or worker without a version imports from its data directory, and later removes.
pub const SEED_FILE_NAME: &str = "seed";
const FORMAT: &str = "seed";

/// Why the snapshot in a seed file may be used.
#[derive(Serialize, Deserialize)]
pub(crate) enum SeedProof {
    /// It is a proposed version 1.
    Proposed(Box<Delegated<Ballot>>),
    /// It is a saved version.
    Saved(Box<Certificate>),
}

pub(crate) fn encode_seed_file(proof: &SeedProof, snapshot_file: &[u8]) -> Vec<u8> {
    seal_file(FORMAT, &[&encode(proof), snapshot_file])
}

fn read_seed_file(disk: &dyn Disk) -> io::Result<Option<Vec<u8>>> {
    match disk.read_file(SEED_FILE_NAME) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}

/// Returns the manifest and the table in the seed file, or `None` without one. The version need not be saved.
pub(crate) fn read_seed_table(disk: &dyn Disk, trust: &Trust) -> Result<Option<(Manifest, Table)>, HistoryError> {
    let Some(bytes) = read_seed_file(disk)? else { return Ok(None) };
    let (_, snapshot_file): (SeedProof, _) = decode_prefix(open_file(FORMAT, &bytes)?)?;
    let file = VersionFile::decode(trust, FileKind::Snapshot, snapshot_file)?;
    let (manifest, table) = (file.manifest(), Table::decode_snapshot(trust.geometry(), file.payload)?);
    check_field(manifest.number, "Merkle roots", table.roots().map(ByteArray) == manifest.roots)?;
    Ok(Some((manifest.clone(), table)))
}

/// Writes the files of the version in the seed file, and returns its proof. Returns `None` without a seed file.
pub(crate) fn unpack_seed_file(disk: &dyn Disk, trust: &Trust, now: Now) -> Result<Option<SeedProof>, HistoryError> {
    let Some(bytes) = read_seed_file(disk)? else { return Ok(None) };
    let (proof, snapshot_file) = decode_prefix(open_file(FORMAT, &bytes)?)?;
    let manifest = VersionFile::decode(trust, FileKind::Snapshot, snapshot_file)?.signed;
    let version = manifest.get_unverified().compute_id();
    let certificate_file = match &proof {
        SeedProof::Proposed(ballot) => {
            let expected = Ballot { generation: trust.generation_digest(), epoch: SEED_EPOCH, version: Some(version) };
            let actual = ballot.verify(trust, Role::Publisher, now.unix_seconds)?;
            check_field(version.number, "ballot", *actual == expected && version.number == 1)?;
            None
        }
        SeedProof::Saved(certificate) => {
            let certified = CertifiedManifest { manifest, certificate: (**certificate).clone() };
            certified.verify(&trust.to_historical(), BEFORE_ANY_EXPIRY)?;
            Some(encode_certificate_file(&certified))
        }
    };
    disk.save_file(&FileName::new(version, FileKind::Snapshot).to_string(), &[snapshot_file])?;
    if let Some(bytes) = certificate_file {
        disk.save_file(&FileName::new(version, FileKind::Certificate).to_string(), &[&bytes])?;
    }
    Ok(Some(proof))
}
