//! The signature of the link profiles, which travels with the key statements.
//!
//! The retirement of the publisher's root spreads through the links, and makes clients reject the profiles that this root
//! has signed. The successor's signature must therefore not wait until each operator has installed the file.

use blindlist_protocol::{LinkProfiles, Party, Signed, Trust};

/// The link profiles of a node's configuration, with the signature of the newest root that the node has seen on them.
#[derive(Default)]
pub(super) struct RelayedProfiles {
    signed: Option<Signed<LinkProfiles>>,
    /// Whether the publisher has replaced its root, and the newest one has made the signature.
    is_renewed: bool,
}

impl RelayedProfiles {
    /// Returns the profiles if a successor of the publisher's first root has signed them and is still the newest.
    pub fn get_renewed(&self) -> Option<&Signed<LinkProfiles>> {
        self.signed.as_ref().filter(|_| self.is_renewed)
    }

    /// Adopts the `configured` profiles, but keeps a renewed signature of the same ones.
    pub fn set_configured(&mut self, configured: Option<&Signed<LinkProfiles>>, trust: &Trust) {
        self.check_signer(trust);
        if self.get_renewed().is_none_or(|own| Some(own.get_unverified()) != configured.map(Signed::get_unverified)) {
            self.signed = configured.cloned();
            self.check_signer(trust);
        }
    }

    /// Call it when the statements of `trust` have changed.
    pub fn check_signer(&mut self, trust: &Trust) {
        self.is_renewed = self.signed.as_ref().is_some_and(|signed| is_renewed(signed, trust));
    }

    /// Adopts a peer's `signature` if it renews the profiles, and returns whether it did.
    pub fn add_signature(&mut self, signature: [u8; 64], trust: &Trust) -> bool {
        let outdated = self.signed.as_ref().filter(|_| !self.is_renewed);
        let candidate = outdated.map(|signed| signed.clone().with_signature(signature));
        let Some(signed) = candidate.filter(|signed| is_renewed(signed, trust)) else { return false };
        *self = Self { signed: Some(signed), is_renewed: true };
        true
    }
}

fn is_renewed(signed: &Signed<LinkProfiles>, trust: &Trust) -> bool {
    trust.get_key_statement(Party::Publisher).is_some_and(|statement| {
        let statement = statement.get_unverified();
        !statement.rotations.is_empty() && signed.verify(&statement.get_newest_root()).is_ok()
    })
}
