//! A party's signed statement of its root keys and revoked node keys. `docs/keys.md` describes its use.

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::party_format::PartyFormat;
use crate::{
    ByteArray, Delegation, NodeId, Party, PublicKey, Role, SecretKey, Signable, Signed, TrustError, VersionId, encode,
};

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

/// The lowest valid [`Delegation::key_serial`] of one node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct MinKeySerial {
    /// The role of the node.
    pub role: Role,
    /// The index of the node.
    pub index: u32,
    /// It is positive.
    pub serial: u16,
}

/// A saved version that a root declares genuine, with its ancestors, although revoked keys may have signed them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NamedVersion {
    /// Counts the versions that the party has named, from 1.
    pub serial: u16,
    /// The version.
    pub id: VersionId,
}

/// The state of one party's keys, signed by its newest root.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self", deny_unknown_fields)]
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
    /// Sorted by node. Any other node has the minimum 0. No rotation of the root lowers one.
    #[serde(default)]
    pub min_key_serials: Vec<MinKeySerial>,
    /// The newest saved version at the latest revocation that has named one.
    #[serde(default)]
    pub saved_version: Option<NamedVersion>,
}

impl Serialize for KeyStatement {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() {
            return Self::serialize(self, serializer);
        }
        let fields = (self.first_root, &self.rotations, &self.previously_revoked, &self.revoked);
        PartyFormat::new(self.party, fields, (&self.min_key_serials[..], self.saved_version)).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for KeyStatement {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        if deserializer.is_human_readable() {
            return Self::deserialize(deserializer);
        }
        let (party, (first_root, rotations, previously_revoked, revoked), (min_key_serials, saved_version)) =
            PartyFormat::deserialize(deserializer)?.into_parts()?;
        Ok(Self { party, first_root, rotations, previously_revoked, revoked, min_key_serials, saved_version })
    }
}

impl Signable for KeyStatement {
    const CONTEXT: &'static str = "blindlist key statement v1";
}

/// Returns the ID by which a statement revokes `verifying_key`.
pub fn get_key_id(verifying_key: &PublicKey) -> KeyId {
    ByteArray(std::array::from_fn(|index| verifying_key.0[index]))
}

impl KeyStatement {
    /// The most rotations in a statement. With all limits, one operator's lanes carry all statements in 20 ticks.
    pub const MAX_ROTATION_COUNT: usize = 8;
    /// The most bytes of key IDs, minimum serials and the named version. A key ID takes 8, and a node usually 3.
    pub const MAX_REVOCATION_SIZE: usize = 1024;
    /// The largest sum of the minimum serials and the serial of the named version. It keeps the statement's in 16 bits.
    pub const MAX_SERIAL_SUM: usize = 40_000;
    /// An upper bound of the encoded size with its signature.
    pub const MAX_SIZE: usize = 1902;

    /// Returns the state of a party that has neither revoked a key nor rotated `root`.
    pub fn new(party: Party, root: PublicKey) -> Self {
        Self {
            party,
            first_root: root,
            rotations: Vec::new(),
            previously_revoked: None,
            revoked: Vec::new(),
            min_key_serials: Vec::new(),
            saved_version: None,
        }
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
        (1000 * self.get_stage() + self.revoked.len() + self.sum_serials()) as u16
    }

    /// Returns whether `delegation` is below the minimum serial of its node, or its key is revoked.
    pub fn is_revoked(&self, delegation: &Delegation) -> bool {
        delegation.key_serial < self.get_min_key_serial(delegation.node) || self.has_key_id(&delegation.verifying_key)
    }

    /// Returns whether [`revoke_key`](Self::revoke_key) has named `verifying_key`.
    pub fn has_key_id(&self, verifying_key: &PublicKey) -> bool {
        self.iter_revoked().any(|id| *id == get_key_id(verifying_key))
    }

    /// Returns the lowest valid key serial of `node`, which belongs to the party. A root signs only that and the next.
    pub fn get_min_key_serial(&self, node: NodeId) -> u16 {
        self.find_entry(node.role, node.index).map_or(0, |index| self.min_key_serials[index].serial)
    }

    /// Invalidates the delegations of `node` that are below `serial`.
    pub fn raise_min_key_serial(&mut self, NodeId { role, index, .. }: NodeId, serial: u16) {
        match self.find_entry(role, index) {
            Ok(index) => self.min_key_serials[index].serial = serial.max(self.min_key_serials[index].serial),
            Err(_) if serial == 0 => {}
            Err(position) => self.min_key_serials.insert(position, MinKeySerial { role, index, serial }),
        }
    }

    /// Invalidates every key that `node` has had or requested.
    pub fn revoke_node(&mut self, node: NodeId) {
        self.raise_min_key_serial(node, self.get_min_key_serial(node).saturating_add(2));
    }

    /// Invalidates every delegation of `verifying_key`, and so also the link key in it.
    pub fn revoke_key(&mut self, verifying_key: &PublicKey) {
        if !self.has_key_id(verifying_key) {
            self.revoked.push(get_key_id(verifying_key));
        }
    }

    /// Declares the saved version `id` and its ancestors genuine, in place of the version that was named before.
    pub fn name_saved_version(&mut self, id: VersionId) {
        if self.saved_version.is_none_or(|named| named.id != id) {
            self.saved_version = Some(NamedVersion { serial: self.get_version_serial().saturating_add(1), id });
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

    /// Returns whether the changes above can lead from `earlier` to this statement, in any order of revocations.
    pub fn extends(&self, earlier: &Self) -> bool {
        let is_subset = |ids: &[KeyId], others: &[KeyId]| ids.iter().all(|id| others.contains(id));
        let keeps_revocations = is_subset(&earlier.revoked, &self.revoked)
            // Repeated IDs must not let a statement change without a higher serial.
            && (self.revoked.len() > earlier.revoked.len() || is_subset(&self.revoked, &earlier.revoked))
            && (self.previously_revoked.is_none() || self.previously_revoked == earlier.previously_revoked);
        let keeps_serials =
            earlier.iter_min_key_serials().all(|(node, serial)| self.get_min_key_serial(node) >= serial)
                && (self.saved_version == earlier.saved_version
                    || self.get_version_serial() > earlier.get_version_serial());
        keeps_serials
            && (self.party, self.first_root) == (earlier.party, earlier.first_root)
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
        earlier.iter_min_key_serials().for_each(|(node, serial)| merged.raise_min_key_serial(node, serial));
        merged.saved_version = self.saved_version.max(other.saved_version);
        if let Some(named) = &mut merged.saved_version
            && self.saved_version != other.saved_version
            && self.get_version_serial() == other.get_version_serial()
        {
            named.serial += 1;
        }
        merged.extends(earlier).then_some(merged).ok_or(TrustError::ConflictingKeyStatement { party: self.party })
    }

    fn find_entry(&self, role: Role, index: u32) -> Result<usize, usize> {
        self.min_key_serials.binary_search_by_key(&(role, index), |entry| (entry.role, entry.index))
    }

    fn iter_min_key_serials(&self) -> impl Iterator<Item = (NodeId, u16)> {
        let party = self.party;
        self.min_key_serials
            .iter()
            .map(move |&MinKeySerial { role, index, serial }| (NodeId { party, role, index }, serial))
    }

    fn get_version_serial(&self) -> u16 {
        self.saved_version.map_or(0, |named| named.serial)
    }

    fn sum_serials(&self) -> usize {
        self.iter_min_key_serials().map(|(_, serial)| serial).chain([self.get_version_serial()]).map(usize::from).sum()
    }

    /// Returns the size that [`MAX_REVOCATION_SIZE`](Self::MAX_REVOCATION_SIZE) limits.
    pub fn compute_revocation_size(&self) -> usize {
        // Format 1 has only the byte of the party.
        let extension = PartyFormat::new(self.party, (), (&self.min_key_serials[..], self.saved_version));
        size_of::<KeyId>() * self.iter_revoked().count() + encode(&extension).len() - 1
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
            ("bytes of revocations", statement.compute_revocation_size(), KeyStatement::MAX_REVOCATION_SIZE),
            ("serials in total", statement.sum_serials(), KeyStatement::MAX_SERIAL_SUM),
        ] {
            if count > limit {
                return Err(TrustError::OversizedKeyStatement { subject, count, limit });
            }
        }
        // Otherwise a statement could change without a higher serial.
        let is_canonical = statement.iter_min_key_serials().is_sorted_by(|first, second| first.0 < second.0)
            && statement.iter_min_key_serials().all(|(_, serial)| serial > 0);
        if !is_canonical || statement.iter_roots().all(|root| root != *pinned_root) {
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
