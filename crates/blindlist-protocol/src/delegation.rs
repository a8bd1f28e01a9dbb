//! A node's online keys, and the delegation that authorizes them.

use blindlist_link::Identity;
use blindlist_runtime::Random;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::party_format::PartyFormat;
use crate::{NodeId, PublicKey, SecretKey, Signable, Signed, encode};

/// A root key's statement that two online keys belong to a node.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self", deny_unknown_fields)]
pub struct Delegation {
    /// The node that holds the keys.
    pub node: NodeId,
    /// The Ed25519 key for manifests and receipts.
    pub verifying_key: PublicKey,
    /// The X25519 key for Noise handshakes.
    pub link_key: PublicKey,
    /// The last Unix second at which the delegation is valid.
    pub not_after: u64,
    /// The delegation is revoked once the node's minimum in its party's key statement exceeds this.
    #[serde(default)]
    pub key_serial: u16,
}

impl Serialize for Delegation {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() {
            return Self::serialize(self, serializer);
        }
        let fields = (self.node.role, self.node.index, self.verifying_key, self.link_key, self.not_after);
        PartyFormat::new(self.node.party, fields, self.key_serial).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Delegation {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        if deserializer.is_human_readable() {
            return Self::deserialize(deserializer);
        }
        let (party, (role, index, verifying_key, link_key, not_after), key_serial) =
            PartyFormat::deserialize(deserializer)?.into_parts()?;
        Ok(Self { node: NodeId { party, role, index }, verifying_key, link_key, not_after, key_serial })
    }
}

impl Signable for Delegation {
    const CONTEXT: &'static str = "blindlist delegation v1";
}

/// The contents of a node's secret file.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeSecret {
    /// Signs manifests and receipts.
    pub signing_key: SecretKey,
    /// The Noise static key.
    pub link_key: SecretKey,
    /// Authenticates slot tickets. The frontends of one operator share it; other roles have none.
    pub ticket_key: Option<SecretKey>,
    /// Binds the signing and link keys to the node.
    pub delegation: Signed<Delegation>,
}

impl NodeSecret {
    /// Draws keys for `node` and signs their delegation with `root`.
    pub fn generate(
        node: NodeId,
        root: &SecretKey,
        not_after: u64,
        ticket_key: Option<SecretKey>,
        random: &mut dyn Random,
    ) -> Self {
        let signing_key = SecretKey::generate(random);
        let link_key = SecretKey::generate(random);
        let delegation = Delegation {
            node,
            verifying_key: signing_key.derive_verifying_key(),
            link_key: link_key.derive_link_key(),
            not_after,
            key_serial: 0,
        };
        Self { signing_key, link_key, ticket_key, delegation: Signed::sign(delegation, root) }
    }

    /// Returns the same keys with a delegation of `key_serial`, which `root` signs.
    pub fn with_key_serial(self, key_serial: u16, root: &SecretKey) -> Self {
        Self { delegation: Signed::sign(Delegation { key_serial, ..self.delegation.value }, root), ..self }
    }

    /// Returns the node that the keys are delegated to.
    pub fn get_node(&self) -> NodeId {
        self.delegation.get_unverified().node
    }

    /// Returns the identity that the node presents in handshakes.
    pub fn create_identity(&self) -> Identity {
        Identity::new(*self.link_key.expose_bytes(), encode(&self.delegation))
    }
}
