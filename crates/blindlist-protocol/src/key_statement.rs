//! A party's signed statement of its root keys and revoked node keys. `docs/keys.md` describes its use.

use serde::{Deserialize, Serialize};

use crate::{ByteArray, Party, PublicKey, SecretKey, Signable, Signed, TrustError};

/// The first bytes of a node's Ed25519 key. A delegation fixes the key, so its holder cannot choose another ID.
pub type KeyId = ByteArray<8>;

/// A root key's statement that another key succeeds it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RootRotation {
    /// The holder of both keys.
    pub party: Party,
    /// The next root key.
    pub successor: PublicKey,
}

impl Signable for RootRotation {
    const CONTEXT: &'static str = "blindlist root rotation v1";
}

/// The state of one party's keys in every generation, signed by its newest root.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct KeyStatement {
    /// The holder of the keys.
    pub party: Party,
    /// The root key that signed the first rotation.
    pub first_root: PublicKey,
    /// Oldest first. Each is signed by the successor in the one before.
    pub rotations: Vec<Signed<RootRotation>>,
    /// The keys that were revoked before the last rotation. It is `None` once the previous root is retired.
    pub previously_revoked: Option<Vec<KeyId>>,
    /// The keys that were revoked since the last rotation, in that order.
    pub revoked: Vec<KeyId>,
}

impl Signable for KeyStatement {
    const CONTEXT: &'static str = "blindlist key statement v1";
}

/// Returns the ID by which a statement revokes `verifying_key`.
pub fn get_key_id(verifying_key: &PublicKey) -> KeyId {
    ByteArray(std::array::from_fn(|index| verifying_key.0[index]))
}

impl KeyStatement {
    /// The most rotations in a statement. With both limits, one operator's lanes carry all statements in 20 ticks.
    pub const MAX_ROTATION_COUNT: usize = 8;
    /// The most revoked keys in a statement.
    pub const MAX_REVOKED_COUNT: usize = 128;
    /// An upper bound of the encoded size with its signature.
    pub const MAX_SIZE: usize = 1902;

    /// Returns the state of a party that has neither revoked a key nor rotated `root`.
    pub fn new(party: Party, root: PublicKey) -> Self {
        Self { party, first_root: root, rotations: Vec::new(), previously_revoked: None, revoked: Vec::new() }
    }

    /// Returns all root keys, newest first.
    pub fn iter_roots(&self) -> impl Iterator<Item = PublicKey> {
        self.rotations.iter().rev().map(|rotation| rotation.get_unverified().successor).chain([self.first_root])
    }

    /// Returns the root keys that are not retired, newest first.
    pub fn iter_valid_roots(&self) -> impl Iterator<Item = PublicKey> {
        self.iter_roots().take(1 + usize::from(self.previously_revoked.is_some()))
    }

    /// Returns the root key that signs the statement.
    pub fn get_newest_root(&self) -> PublicKey {
        self.iter_roots().next().unwrap_or(self.first_root)
    }

    /// Returns a positive number that every change raises. It is derived, so that no signer can exhaust it.
    pub fn get_serial(&self) -> u16 {
        (1000 * self.get_stage() + self.revoked.len()) as u16
    }

    /// Returns whether the node key `verifying_key` is revoked.
    pub fn is_revoked(&self, verifying_key: &PublicKey) -> bool {
        self.iter_revoked().any(|id| verifying_key.0.starts_with(&id.0))
    }

    /// Invalidates every delegation of `verifying_key`, and so also the link key in it.
    pub fn revoke_key(&mut self, verifying_key: &PublicKey) {
        if !self.is_revoked(verifying_key) {
            self.revoked.push(get_key_id(verifying_key));
        }
    }

    /// Makes `successor` the newest root. `root`, the newest so far, stays valid; an earlier one does not.
    pub fn rotate_root(&mut self, root: &SecretKey, successor: PublicKey) {
        self.rotations.push(Signed::sign(RootRotation { party: self.party, successor }, root));
        self.previously_revoked = Some(std::mem::take(&mut self.revoked));
    }

    /// Invalidates the delegations and directories of every root other than the newest.
    pub fn retire_previous_root(&mut self) {
        self.previously_revoked = None;
    }

    /// Returns whether the three changes above can lead from `earlier` to this statement, in any order of revocations.
    pub fn extends(&self, earlier: &Self) -> bool {
        let is_subset = |ids: &[KeyId], others: &[KeyId]| ids.iter().all(|id| others.contains(id));
        let keeps_revocations = is_subset(&earlier.revoked, &self.revoked)
            // Repeated IDs must not let a statement change without a higher serial.
            && (self.revoked.len() > earlier.revoked.len() || is_subset(&self.revoked, &earlier.revoked))
            && (self.previously_revoked.is_none() || self.previously_revoked == earlier.previously_revoked);
        (self.party, self.first_root) == (earlier.party, earlier.first_root)
            && self.rotations.starts_with(&earlier.rotations)
            && (self.rotations.len() > earlier.rotations.len() || keeps_revocations)
    }

    /// Returns the statement with the later roots of the two, and every revocation of either that those still need.
    pub fn merge_statement(&self, other: &Self) -> Result<Self, TrustError> {
        let (later, earlier) = if other.get_stage() > self.get_stage() { (other, self) } else { (self, other) };
        let mut merged = later.clone();
        // The keys of `previously_revoked` have delegations of the previous root, and those of `revoked` of either.
        let oldest_valid_index = later.rotations.len().saturating_sub(later.previously_revoked.is_some().into());
        let previous_ids = earlier.previously_revoked.iter().flatten();
        let previous_ids = previous_ids.filter(|_| earlier.rotations.len() > oldest_valid_index);
        for id in previous_ids.chain(earlier.revoked.iter().filter(|_| earlier.rotations.len() >= oldest_valid_index)) {
            if merged.iter_revoked().all(|present| present != id) {
                merged.revoked.push(*id);
            }
        }
        merged.extends(earlier).then_some(merged).ok_or(TrustError::ConflictingKeyStatement { party: self.party })
    }

    /// Returns a number that each rotation and each retirement raises.
    fn get_stage(&self) -> usize {
        2 * self.rotations.len() + usize::from(self.previously_revoked.is_none())
    }

    /// Returns the IDs of the revoked keys.
    pub fn iter_revoked(&self) -> impl Iterator<Item = &KeyId> {
        self.previously_revoked.iter().flatten().chain(&self.revoked)
    }
}

impl Signed<KeyStatement> {
    /// Returns the statement if it is within its limits, all its signatures are valid and `pinned_root` is among its roots.
    pub fn verify_chain(&self, pinned_root: &PublicKey) -> Result<&KeyStatement, TrustError> {
        let statement = self.get_unverified();
        for (subject, count, limit) in [
            ("root rotations", statement.rotations.len(), KeyStatement::MAX_ROTATION_COUNT),
            ("revoked keys", statement.iter_revoked().count(), KeyStatement::MAX_REVOKED_COUNT),
        ] {
            if count > limit {
                return Err(TrustError::OversizedKeyStatement { subject, count, limit });
            }
        }
        if statement.iter_roots().all(|root| root != *pinned_root) {
            return Err(TrustError::ConflictingKeyStatement { party: statement.party });
        }
        let mut root = statement.first_root;
        for rotation in &statement.rotations {
            let rotation = rotation.verify(&root)?;
            if rotation.party != statement.party {
                return Err(TrustError::ConflictingKeyStatement { party: statement.party });
            }
            root = rotation.successor;
        }
        self.verify(&root)
    }
}
