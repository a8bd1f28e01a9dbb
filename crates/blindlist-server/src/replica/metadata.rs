//! The binding of the publisher's [`Metadata`] to a manifest.
//!
//! A version may carry **metadata**, a map from 32-byte keys to values that holds the publisher's feed state. Stores
//! verify and keep it, and neither workers nor clients receive it. If the version or its parent has any, both kinds of
//! file have a section after the popular-site size: the digests `changes` and `contents`, a size, and the changed
//! (delta) or all (snapshot) entries. `changes` is the hash above with `BLAKE3(changed entries)` as a third part, and
//! `contents` is `Metadata::compute_digest`. The manifest's `delta` is then the 8 bytes `metadata` and the last 24
//! bytes of `BLAKE3(changes || contents)`, so no peer can alter or strip the section.

use blindlist_protocol::{Digest, Manifest};
use blindlist_table::Metadata;
use serde::{Deserialize, Serialize};

/// Starts the `delta` field of a manifest whose files have a metadata section. The field is signed, so a peer cannot
/// strip the section from a file.
const MARKER: &[u8; 8] = b"metadata";

/// The preimage of [`Manifest::delta`] in a version that has or changes metadata.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct MetadataDigests {
    /// The digest of the parts of the delta file. It is zero in version 1.
    pub changes: Digest,
    /// The digest of the version's whole metadata.
    pub contents: Digest,
}

impl MetadataDigests {
    /// Returns the value of [`Manifest::delta`].
    pub fn compute_manifest_field(&self) -> Digest {
        let mut digest = Digest::compute(&[self.changes.0, self.contents.0].concat());
        digest.0[..MARKER.len()].copy_from_slice(MARKER);
        digest
    }
}

/// The metadata of one version.
#[derive(Default)]
pub(crate) struct VersionMetadata {
    pub contents: Metadata,
    /// `None` if neither the version nor its parent has metadata.
    pub digests: Option<MetadataDigests>,
}

/// Returns whether the files of `manifest` have a metadata section.
pub(crate) fn has_metadata_section(manifest: &Manifest) -> bool {
    manifest.delta.0.starts_with(MARKER)
}
