//! A node's online keys, and the delegation that authorizes them.

use blindlist_link::Identity;
use blindlist_runtime::Random;
use serde::{Deserialize, Serialize};

use crate::{NodeId, PublicKey, SecretKey, Signable, Signed, encode};

/// A root key's statement that two online keys belong to a node.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Delegation {
    /// The node that holds the keys.
    pub node: NodeId,
    /// The Ed25519 key for manifests and receipts.
    pub verifying_key: PublicKey,
    /// The X25519 key for Noise handshakes.
    pub link_key: PublicKey,
    /// The last Unix second at which the delegation is valid.
    pub not_after: u64,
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
        };
        Self { signing_key, link_key, ticket_key, delegation: Signed::sign(delegation, root) }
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
