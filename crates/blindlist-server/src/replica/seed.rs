//! Seed files, which start an empty store or publisher without a transfer through the lanes.

use std::io;

use blindlist_protocol::messages::replication::Ballot;
use blindlist_protocol::{Certificate, CertifiedManifest, Delegated, Role, Trust, decode_prefix, encode};
use blindlist_runtime::{Disk, Now};
use serde::{Deserialize, Serialize};

use super::agreement::SEED_EPOCH;
use super::files::{
    BEFORE_ANY_EXPIRY, FileKind, FileName, HistoryError, VersionFile, check_field, encode_certificate_file, open_file,
    seal_file,
};

/// The file that a store or publisher without a saved version imports from its data directory, and later removes.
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

/// Writes the files of the version in the seed file, and returns its proof. Returns `None` without a seed file.
pub(crate) fn unpack_seed_file(disk: &dyn Disk, trust: &Trust, now: Now) -> Result<Option<SeedProof>, HistoryError> {
    let bytes = match disk.read_file(SEED_FILE_NAME) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        result => result?,
    };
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
            certified.verify(trust, BEFORE_ANY_EXPIRY)?;
            Some(encode_certificate_file(&certified))
        }
    };
    disk.save_file(&FileName::new(version, FileKind::Snapshot).to_string(), &[snapshot_file])?;
    if let Some(bytes) = certificate_file {
        disk.save_file(&FileName::new(version, FileKind::Certificate).to_string(), &[&bytes])?;
    }
    Ok(Some(proof))
}
