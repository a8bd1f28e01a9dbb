//! Receipts, and the certificate that makes a version saved.

use std::collections::BTreeSet;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{
    Delegation, LinkProfile, Manifest, NodeId, NodeSecret, Operator, Role, STORE_QUORUM, Signable, Signed, Trust,
    TrustError, VersionId, encode,
};

/// The most saved versions that an operator serves at once.
pub const MAX_LIVE_VERSIONS: usize = 8;
/// The newest saved versions that workers hold even if no client uses them.
pub const MIN_LIVE_VERSIONS: usize = 3;
/// The most versions in the status of one response.
pub const MAX_LISTED_VERSIONS: usize = 3;

/// A store's statement that it and the other operator hold a version durably.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Receipt {
    /// The stored version.
    pub version: VersionId,
    /// Identifies the run of the store that signed, so that peers can discard receipts from before a disk loss.
    pub incarnation: u64,
}

impl Signable for Receipt {
    const CONTEXT: &'static str = "blindlist receipt v1";
}

/// A value signed by a node's online key, with the delegation of that key.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Delegated<T> {
    delegation: Signed<Delegation>,
    signed: Signed<T>,
}

impl<T: Signable> Delegated<T> {
    /// Signs `value` as the node of `secret`.
    pub fn sign(value: T, secret: &NodeSecret) -> Self {
        Self { delegation: secret.delegation.clone(), signed: Signed::sign(value, &secret.signing_key) }
    }

    /// Returns the value if a node of `role` signed it under a delegation that is valid at `unix_seconds`.
    pub fn verify(&self, trust: &Trust, role: Role, unix_seconds: u64) -> Result<&T, TrustError> {
        let delegation = trust.verify_delegation(&self.delegation, unix_seconds)?;
        if delegation.node.role != role {
            return Err(TrustError::WrongSigner { expected: role, actual: delegation.node });
        }
        self.signed.verify(&delegation.verifying_key)
    }

    /// Returns the claimed signer.
    pub fn get_signer(&self) -> NodeId {
        self.delegation.get_unverified().node
    }

    /// Returns the claimed delegation of the signer.
    pub fn delegation(&self) -> &Signed<Delegation> {
        &self.delegation
    }

    /// Returns the last Unix second at which the signer's delegation claims to be valid.
    pub fn get_not_after(&self) -> u64 {
        self.delegation.get_unverified().not_after
    }

    /// Returns the value without checking any signature.
    pub fn get_unverified(&self) -> &T {
        self.signed.get_unverified()
    }
}

impl Delegated<Manifest> {
    /// Returns the manifest if a publisher signed it for the generation of `trust`.
    pub fn verify_manifest(&self, trust: &Trust, unix_seconds: u64) -> Result<&Manifest, TrustError> {
        let manifest = self.verify(trust, Role::Publisher, unix_seconds)?;
        trust.check_manifest(manifest)?;
        Ok(manifest)
    }
}

/// Receipts from a quorum of stores of each operator, indexed by operator.
pub type Certificate = [[Delegated<Receipt>; STORE_QUORUM]; 2];

/// A manifest with its certificate, not yet verified.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CertifiedManifest {
    /// The signed manifest.
    pub manifest: Delegated<Manifest>,
    /// Both operators' confirmations.
    pub certificate: Certificate,
}

impl CertifiedManifest {
    /// An upper bound of the encoded size.
    pub const MAX_SIZE: usize = 2304;

    /// Returns whether revoked keys could have forged this certificate without `operator`: the keys of its receipts are
    /// revoked, and its statement does not name this version.
    ///
    /// A store that has lost its disk may lack the publisher's statement, so the result does not depend on that.
    pub fn is_forgeable_without(&self, operator: Operator, trust: &Trust) -> bool {
        self.certificate[operator.index()].iter().all(|receipt| trust.is_revoked(receipt.delegation()))
            && trust.get_named_version(operator.into()) != Some(self.manifest.get_unverified().compute_id())
    }

    /// Checks the manifest and all receipts, with delegations that are valid at `unix_seconds`.
    pub fn verify(&self, trust: &Trust, unix_seconds: u64) -> Result<SavedVersion, TrustError> {
        let manifest = self.manifest.verify_manifest(trust, unix_seconds)?;
        let id = manifest.compute_id();
        for (operator, receipts) in Operator::BOTH.into_iter().zip(&self.certificate) {
            let mut store_indices = BTreeSet::new();
            for receipt in receipts {
                let signer = receipt.get_signer();
                if receipt.verify(trust, Role::Store, unix_seconds)?.version == id && signer.party == operator.into() {
                    store_indices.insert(signer.index);
                }
            }
            if store_indices.len() < STORE_QUORUM {
                return Err(TrustError::MissingReceipts { operator, count: store_indices.len() });
            }
        }
        Ok(SavedVersion::new(&self.manifest))
    }
}

/// A version that the publisher has signed. It may never be saved.
#[derive(Clone, Debug)]
pub struct IssuedVersion(SavedVersion);

impl IssuedVersion {
    /// Checks the publisher's signature, with a delegation that is valid at `unix_seconds`.
    pub fn verify(signed: &Delegated<Manifest>, trust: &Trust, unix_seconds: u64) -> Result<Self, TrustError> {
        signed.verify_manifest(trust, unix_seconds)?;
        Ok(Self(SavedVersion::new(signed)))
    }

    /// Returns the delegation of the key that signed the manifest.
    pub fn signer(&self) -> &Signed<Delegation> {
        &self.0.signer
    }

    /// Returns the name of the version.
    pub fn id(&self) -> VersionId {
        self.0.id
    }

    /// Returns the version if each operator lists it, digest included, on an authenticated link.
    ///
    /// That proves as much as a certificate: a correct operator lists a version only after it has verified one.
    pub fn confirm(&self, is_listed_by: impl Fn(Operator, VersionId) -> bool) -> Option<SavedVersion> {
        Operator::BOTH.into_iter().all(|operator| is_listed_by(operator, self.id())).then(|| self.0.clone())
    }
}

/// A version that both operators have confirmed. Only [`CertifiedManifest::verify`] and [`IssuedVersion::confirm`]
/// construct it.
#[derive(Clone, Debug, Eq)]
pub struct SavedVersion {
    id: VersionId,
    manifest: Manifest,
    signer: Signed<Delegation>,
}

impl PartialEq for SavedVersion {
    /// Two signatures of one manifest name the same version.
    fn eq(&self, other: &Self) -> bool {
        self.id == other.id
    }
}

impl SavedVersion {
    fn new(signed: &Delegated<Manifest>) -> Self {
        let manifest = signed.get_unverified().clone();
        Self { id: manifest.compute_id(), manifest, signer: signed.delegation.clone() }
    }

    /// Returns the delegation of the key that signed the manifest.
    pub fn signer(&self) -> &Signed<Delegation> {
        &self.signer
    }

    /// Returns the name of the version.
    pub fn id(&self) -> VersionId {
        self.id
    }

    /// Returns the verified manifest.
    pub fn manifest(&self) -> &Manifest {
        &self.manifest
    }
}

impl LinkProfile {
    /// Returns how long clients may use the previous table after the version `signed`, which replaces it, is listed.
    ///
    /// Nothing but the end of that table makes them leave the lanes, which may need more than four ticks for the delta.
    pub fn get_table_follow_time(&self, signed: &Delegated<Manifest>) -> Duration {
        let delta_size = signed.get_unverified().filter.map(|filter| filter.delta_size);
        let lane_size = delta_size.filter(|&size| size <= self.get_max_lane_delta_size());
        let lane_size = lane_size.map_or(0, |size| size + encode(signed).len() as u64);
        let tick_count = lane_size.div_ceil(self.count_lane_bytes_per_tick()) as u32;
        self.get_follow_time().max((tick_count + 1) * self.request_interval())
    }
}
