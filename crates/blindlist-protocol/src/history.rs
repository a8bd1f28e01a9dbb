//! The declaration of a restore, and the versions that belong to the history that it starts.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::{
    ByteArray, DeploymentId, Digest, Manifest, Party, Signable, Signed, Trust, TrustError, VersionId, get_first_number,
};

/// A party's consent to abandon every version except `base`, and to continue from that in the history `serial`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RestoreDeclaration {
    /// It is [`RestoreDeclaration::FORMAT_VERSION`].
    pub format_version: u8,
    /// The deployment that is restored.
    pub deployment: DeploymentId,
    /// Exceeds that of every earlier restore. A root signs each serial once.
    pub serial: u16,
    /// The version of the backup.
    pub base: VersionId,
}

impl Signable for RestoreDeclaration {
    const CONTEXT: &'static str = "blindlist restore declaration v1";
}

impl RestoreDeclaration {
    /// The only format so far.
    pub const FORMAT_VERSION: u8 = 1;

    /// Returns the declaration of the history `serial`, which continues from `base`.
    pub fn new(trust: &Trust, serial: u16, base: VersionId) -> Self {
        Self { format_version: Self::FORMAT_VERSION, deployment: trust.deployment_id(), serial, base }
    }

    /// Checks that the history belongs to the deployment of `trust`, and that its numbers exceed that of `base`.
    pub fn validate(&self, trust: &Trust) -> Result<(), TrustError> {
        trust.check_deployment(self.deployment)?;
        let Self { format_version, serial, base, .. } = *self;
        let is_valid = format_version == Self::FORMAT_VERSION
            && serial >= trust.generation().get_min_history_serial()
            && (1..get_first_number(serial)).contains(&base.number);
        is_valid.then_some(()).ok_or(TrustError::InvalidRestore { format_version, serial, base_number: base.number })
    }
}

/// A [`RestoreDeclaration`] with the signatures of all three roots, not yet verified.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct HistoryCertificate {
    /// What each root has signed.
    pub declaration: RestoreDeclaration,
    /// Indexed by party.
    signatures: [ByteArray<64>; 3],
}

impl HistoryCertificate {
    /// Joins the signatures of the three parties, indexed by party. Returns `None` if their declarations differ.
    pub fn new(signed: [Signed<RestoreDeclaration>; 3]) -> Option<Self> {
        let declaration = signed[0].value;
        let is_unanimous = signed.iter().all(|other| other.value == declaration);
        is_unanimous.then(|| Self { declaration, signatures: signed.map(|other| other.signature) })
    }

    /// Returns the history if its declaration is valid and a root of each party has signed it.
    pub fn verify(&self, trust: &Trust) -> Result<HistoryScope, TrustError> {
        self.declaration.validate(trust)?;
        for (party, signature) in Party::ALL.into_iter().zip(self.signatures) {
            trust.verify_root_signature(party, &Signed { signature, value: self.declaration })?;
        }
        let first_number = get_first_number(self.declaration.serial);
        Ok(HistoryScope {
            id: self.declaration.compute_digest(),
            numbers: first_number..first_number.saturating_add(get_first_number(1)),
            certificate: Some(*self),
        })
    }
}

/// One history of a deployment: the initial one, or one that a verified [`HistoryCertificate`] has started.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct HistoryScope {
    id: Digest,
    numbers: Range<u64>,
    certificate: Option<HistoryCertificate>,
}

impl HistoryScope {
    /// Returns history 0.
    pub fn new_initial(trust: &Trust) -> Self {
        let numbers = 0..get_first_number(trust.generation().get_min_history_serial());
        Self { id: trust.deployment_id(), numbers, certificate: None }
    }

    /// Returns what ballots and reports name: the deployment's ID in history 0, and else the declaration's digest.
    pub fn id(&self) -> Digest {
        self.id
    }

    /// Returns the certificate, unless this is history 0.
    pub fn certificate(&self) -> Option<&HistoryCertificate> {
        self.certificate.as_ref()
    }

    /// Returns the serial of the restore, or 0.
    pub fn get_serial(&self) -> u16 {
        self.certificate.map_or(0, |certificate| certificate.declaration.serial)
    }

    /// Returns the version of the restore's backup.
    pub fn get_base(&self) -> Option<VersionId> {
        self.certificate.map(|certificate| certificate.declaration.base)
    }

    /// Returns whether a node of this history must leave it for `other`.
    pub fn precedes(&self, other: &Self) -> bool {
        self.get_serial() < other.get_serial()
    }

    /// Returns whether `number` is that of a version of an earlier history, as the base's is.
    pub fn is_earlier_number(&self, number: u64) -> bool {
        number < self.numbers.start
    }

    /// Returns the number of the successor of the version `saved`, which is 0 before the first one.
    pub fn get_next_number(&self, saved: u64) -> u64 {
        self.numbers.start.max(saved.saturating_add(1))
    }

    /// Returns whether `manifest` is the base, or has this history's serial and a number that may follow its parent.
    pub fn contains(&self, manifest: &Manifest) -> bool {
        let Manifest { number, parent, .. } = *manifest;
        let follows_parent = match self.get_base() {
            Some(base) if number == self.numbers.start => parent == base,
            None if parent.number == 0 || manifest.extension.is_none() => true,
            _ => parent.number.checked_add(1) == Some(number),
        };
        follows_parent && self.numbers.contains(&number) && manifest.get_history_serial() == self.get_serial().into()
            || self.get_base().is_some_and(|base| base.number == number && base == manifest.compute_id())
    }
}
