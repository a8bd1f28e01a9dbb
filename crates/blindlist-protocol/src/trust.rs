//! The pinned root keys and what they authorize.

use std::sync::Arc;

use blindlist_link::{Authorizer, PeerId};
use blindlist_runtime::Now;
use blindlist_table::Geometry;
use serde::{Deserialize, Serialize};

use crate::signed::SignatureCache;
use crate::{
    ConfigError, Delegation, Digest, Directory, Generation, NodeId, Operator, Party, PublicKey, Role, STORE_QUORUM,
    Signable, Signed, decode,
};

/// Why a signed value is not accepted.
#[derive(Debug, thiserror::Error, PartialEq, Eq)]
#[allow(missing_docs, reason = "the messages describe the variants")]
pub enum TrustError {
    #[error("the signature of a {context:?} value is invalid")]
    BadSignature { context: &'static str },
    #[error("{subject} expired at Unix time {not_after}; the time is {unix_seconds}")]
    Expired { subject: String, not_after: u64, unix_seconds: u64 },
    #[error("the signer is {actual}; expected a {expected}")]
    WrongSigner { expected: Role, actual: NodeId },
    #[error("the value belongs to configuration generation {actual}; expected {expected}")]
    WrongGeneration { expected: Digest, actual: Digest },
    #[error("the certificate has valid receipts from {count} stores of operator {operator}; expected {STORE_QUORUM}")]
    MissingReceipts { operator: Operator, count: usize },
    #[error("the directory of operator {operator} has no group, or a group without {expected} frontends")]
    BadDirectory { operator: Operator, expected: u8 },
}

/// The public root key of each party.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Roots {
    /// The publisher's root key.
    pub publisher: PublicKey,
    /// Operator A's root key.
    pub a: PublicKey,
    /// Operator B's root key.
    pub b: PublicKey,
}

impl Roots {
    /// Returns the root key of `party`.
    pub fn get_key(&self, party: Party) -> &PublicKey {
        [&self.a, &self.b, &self.publisher][party as usize]
    }
}

/// What every client and node pins, as written in configuration files.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TrustAnchors {
    /// The root keys.
    pub roots: Roots,
    /// The configuration generation, signed by the publisher's root.
    pub generation: Signed<Generation>,
}

/// Verified [`TrustAnchors`].
#[derive(Clone, Debug)]
pub struct Trust {
    roots: Roots,
    generation: Generation,
    generation_digest: Digest,
    geometry: Geometry,
    signature_cache: Option<Arc<SignatureCache>>,
}

impl Trust {
    /// Checks the generation's signature and values.
    pub fn new(anchors: &TrustAnchors) -> Result<Self, ConfigError> {
        let roots = anchors.roots.clone();
        if roots.a == roots.b {
            return Err(ConfigError::Invalid("roots.a equals roots.b; the operators must be independent".into()));
        }
        let generation = anchors.generation.verify(&roots.publisher)?.clone();
        let geometry = generation.validate()?;
        Ok(Self { roots, generation_digest: generation.compute_digest(), generation, geometry, signature_cache: None })
    }

    /// Remembers valid signatures. Expiry and every other condition are still checked on each use.
    ///
    /// It is for many clients in one process, and saves each 0.2 ms at its start (journal/load-generator.md).
    /// It is off by default, because a single client's timing would depend on the servers that it has met before.
    pub fn with_signature_cache(self) -> Self {
        Self { signature_cache: Some(Arc::default()), ..self }
    }

    pub(crate) fn verify_signature<'a, T: Signable>(
        &self,
        signed: &'a Signed<T>,
        key: &PublicKey,
    ) -> Result<&'a T, TrustError> {
        self.signature_cache.as_ref().map_or_else(|| signed.verify(key), |cache| cache.verify_signature(signed, key))
    }

    /// Returns the configuration generation.
    pub fn generation(&self) -> &Generation {
        &self.generation
    }

    /// Returns the digest that manifests and handshakes are bound to.
    pub fn generation_digest(&self) -> Digest {
        self.generation_digest
    }

    /// Returns the table geometry of the generation.
    pub fn geometry(&self) -> Geometry {
        self.geometry
    }

    /// Returns the Noise prologue, which confines a link to this generation and to this layout of frames.
    ///
    /// Raise its version with any change of a frame, so that two releases fail at the handshake instead of misparsing.
    pub fn get_prologue(&self) -> Vec<u8> {
        [b"blindlist link v2".as_slice(), &self.generation_digest.0].concat()
    }

    /// Returns the delegation if its party's root signed it and it is valid at `unix_seconds`.
    pub fn verify_delegation<'a>(
        &self,
        signed: &'a Signed<Delegation>,
        unix_seconds: u64,
    ) -> Result<&'a Delegation, TrustError> {
        let node = signed.get_unverified().node;
        let delegation = self.verify_signature(signed, self.roots.get_key(node.party))?;
        if (node.party == Party::Publisher) != (node.role == Role::Publisher) {
            return Err(TrustError::WrongSigner { expected: node.role, actual: node });
        }
        if unix_seconds > delegation.not_after {
            let subject = format!("the delegation of {node}");
            return Err(TrustError::Expired { subject, not_after: delegation.not_after, unix_seconds });
        }
        Ok(delegation)
    }

    /// Returns the directory if the root of `operator` signed it for this generation and it has not expired.
    pub fn verify_directory<'a>(
        &self,
        operator: Operator,
        signed: &'a Signed<Directory>,
        unix_seconds: u64,
    ) -> Result<&'a Directory, TrustError> {
        let directory = self.verify_signature(signed, self.roots.get_key(operator.into()))?;
        self.check_generation(directory.generation)?;
        if unix_seconds > directory.not_after {
            let subject = format!("the directory of operator {operator}");
            return Err(TrustError::Expired { subject, not_after: directory.not_after, unix_seconds });
        }
        let expected = self.generation.frontends_per_client;
        if directory.groups.is_empty() || directory.groups.iter().any(|group| group.frontends.len() != expected.into())
        {
            return Err(TrustError::BadDirectory { operator, expected });
        }
        Ok(directory)
    }

    pub(crate) fn check_generation(&self, actual: Digest) -> Result<(), TrustError> {
        let expected = self.generation_digest;
        if actual == expected { Ok(()) } else { Err(TrustError::WrongGeneration { expected, actual }) }
    }
}

impl Authorizer for Trust {
    fn authorize_peer(&self, now: Now, public_key: &[u8; 32], credential: &[u8]) -> Option<PeerId> {
        let signed = decode(credential).ok()?;
        let delegation = self.verify_delegation(&signed, now.unix_seconds).ok()?;
        (delegation.link_key.0 == *public_key).then(|| delegation.node.into())
    }
}
