//! Secret keys and the delegations that authorize them.

use std::fmt;

use blindlist_link::{Identity, derive_public_key};
use blindlist_runtime::Random;
use ed25519_dalek::SigningKey;
use serde::{Deserialize, Serialize};
use zeroize::Zeroize;

use crate::{ByteArray, NodeId, Signable, Signed, encode};

/// An Ed25519 or X25519 public key.
pub type PublicKey = ByteArray<32>;

/// 32 secret bytes, erased on drop and omitted from `Debug`.
#[derive(Clone, Serialize, Deserialize)]
pub struct SecretKey(ByteArray<32>);

impl SecretKey {
    /// Draws a new key.
    pub fn generate(random: &mut dyn Random) -> Self {
        let mut key = Self(ByteArray::default());
        random.fill_bytes(&mut key.0.0);
        key
    }

    /// Returns the secret bytes.
    pub fn expose_bytes(&self) -> &[u8; 32] {
        &self.0.0
    }

    /// Returns the Ed25519 key that verifies this key's signatures.
    pub fn derive_verifying_key(&self) -> PublicKey {
        ByteArray(SigningKey::from_bytes(self.expose_bytes()).verifying_key().to_bytes())
    }

    /// Returns the X25519 public key of this key.
    pub fn derive_link_key(&self) -> PublicKey {
        ByteArray(derive_public_key(self.expose_bytes()))
    }
}

impl Drop for SecretKey {
    fn drop(&mut self) {
        self.0.0.zeroize();
    }
}

impl fmt::Debug for SecretKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("SecretKey(..)")
    }
}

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
