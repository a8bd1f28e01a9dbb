//! Seed files, which start an empty store, publisher or worker without a transfer through the lanes.

use std::io;

use blindlist_agreement::SEED_EPOCH;
use blindlist_protocol::messages::replication::Ballot;
use blindlist_protocol::{
    ByteArray, Certificate, CertifiedManifest, Delegated, HistoryScope, Manifest, Role, ShortVersionId, Trust,
    decode_prefix, encode,
};
use blindlist_runtime::{Disk, Now};
use blindlist_table::Table;
use serde::{Deserialize, Serialize};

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
    /// It is a proposed first version.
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
    let (manifest, table) = (file.manifest(), super::list::decode_table(trust, &file)?);
    check_field(manifest.number, "Merkle roots", table.roots().map(ByteArray) == manifest.roots)?;
    Ok(Some((manifest.clone(), table)))
}

/// The parts of a seed file whose checksum, signature and proof are valid.
struct VerifiedSeed<'a> {
    manifest: Manifest,
    proof: SeedProof,
    snapshot_file: &'a [u8],
    certificate_file: Option<Vec<u8>>,
}

fn decode_seed_file<'a>(trust: &Trust, bytes: &'a [u8], unix_seconds: u64) -> Result<VerifiedSeed<'a>, HistoryError> {
    let (proof, snapshot_file) = decode_prefix(open_file(FORMAT, bytes)?)?;
    let signed = VersionFile::decode(trust, FileKind::Snapshot, snapshot_file)?.signed;
    let manifest = signed.get_unverified().clone();
    let version = manifest.compute_id();
    let certificate_file = match &proof {
        SeedProof::Proposed(ballot) => {
            let expected = Ballot { history_id: trust.deployment_id(), epoch: SEED_EPOCH, version: Some(version) };
            let actual = ballot.verify(trust, Role::Publisher, unix_seconds)?;
            check_field(version.number, "ballot", *actual == expected && manifest.parent.number == 0)?;
            None
        }
        SeedProof::Saved(certificate) => {
            let certified = CertifiedManifest { manifest: signed, certificate: (**certificate).clone() };
            certified.verify(&trust.to_historical(), BEFORE_ANY_EXPIRY)?;
            Some(encode_certificate_file(&certified))
        }
    };
    Ok(VerifiedSeed { manifest, proof, snapshot_file, certificate_file })
}

/// Returns the manifest in the seed file `bytes`, if the file is undamaged and belongs to the generation of `trust`.
pub fn verify_seed_file(trust: &Trust, bytes: &[u8], unix_seconds: u64) -> Result<Manifest, HistoryError> {
    Ok(decode_seed_file(trust, bytes, unix_seconds)?.manifest)
}

/// Writes the files of the version in the seed file, and returns its proof.
///
/// Returns `None` without a seed file, or if its version is one that the restore of `scope` has abandoned.
pub(crate) fn unpack_seed_file(
    disk: &dyn Disk,
    trust: &Trust,
    scope: &HistoryScope,
    now: Now,
) -> Result<Option<SeedProof>, HistoryError> {
    let Some(bytes) = read_seed_file(disk)? else { return Ok(None) };
    let VerifiedSeed { manifest, proof, snapshot_file, certificate_file } =
        decode_seed_file(trust, &bytes, now.unix_seconds)?;
    let version = manifest.compute_id();
    if scope.is_earlier_number(version.number) && scope.get_base() != Some(version) {
        tracing::warn!(
            "ignored the seed file: its version {} is not in history {}",
            version.number,
            scope.get_serial()
        );
        return Ok(None);
    }
    disk.save_file(&FileName::new(version, FileKind::Snapshot).to_string(), &[snapshot_file])?;
    if let Some(bytes) = certificate_file {
        disk.save_file(&FileName::new(version, FileKind::Certificate).to_string(), &[&bytes])?;
    }
    Ok(Some(proof))
}

/// Returns each version that has a file in the directory of a store or publisher, and whether that file marks it as saved.
pub fn list_version_files(disk: &dyn Disk) -> io::Result<Vec<(ShortVersionId, bool)>> {
    let files = disk.list_files()?.into_iter().filter_map(|name| FileName::parse(&name));
    Ok(files
        .map(|FileName { number, key, kind }| (ShortVersionId { number, key }, kind == FileKind::Certificate))
        .collect())
}
