//! The names of a deployment and of its versions.

use serde::{Deserialize, Serialize};

use crate::Digest;

/// Names a deployment for its whole life. It is the digest of its [`Generation`](crate::Generation).
pub type DeploymentId = Digest;

/// Names one manifest. Two unsaved manifests may share a number; two saved ones never do.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct VersionId {
    /// The version number. The default value, with number 0, is the parent of the first version.
    pub number: u64,
    /// The manifest's digest.
    pub digest: Digest,
}

/// The first 8 bytes of a manifest digest, which name a version between an operator's own nodes.
pub type VersionKey = [u8; 8];

impl VersionId {
    /// Returns the short name of the version.
    pub fn get_key(&self) -> VersionKey {
        std::array::from_fn(|index| self.digest.0[index])
    }
}
