//! The online keys of a site's nodes. They are created on the node's host and never leave it.

use std::path::PathBuf;

use blindlist_api::ApiError;
use blindlist_api::error::wrap_file_error;
use blindlist_protocol::{Delegation, KeyStatement, NodeId, NodeSecret, PublicKey, Role, SecretKey, Signed};
use blindlist_runtime::OsRandom;
use serde::{Deserialize, Serialize};

use super::{DeploymentDirectory, check_absent};
use crate::config::{
    create_invalid_file_error, read_secret_toml, read_toml, replace_secret_toml, replace_toml, write_secret_toml,
};

/// What to do for a node that has installed keys.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum KeyMode {
    /// Requests a delegation of the same keys.
    Keep,
    /// Creates keys that replace the installed ones once their delegation is installed.
    Rotate,
}

/// The contents of `requests/NAME.toml`.
#[derive(Serialize, Deserialize)]
pub(super) struct KeyRequest {
    pub verifying_key: PublicKey,
    link_key: PublicKey,
    /// The serial that the keys were created for.
    #[serde(default)]
    key_serial: u16,
    /// Whether the keys still await their first delegation on the host.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    is_pending: bool,
}

impl KeyRequest {
    pub fn create_delegation(&self, node: NodeId, not_after: u64) -> Delegation {
        let Self { verifying_key, link_key, key_serial, .. } = *self;
        Delegation { node, verifying_key, link_key, not_after, key_serial }
    }
}

/// The contents of `pending-secret.toml`, and the same fields of `secret.toml`.
#[derive(Serialize, Deserialize)]
struct NodeKeys {
    signing_key: SecretKey,
    link_key: SecretKey,
    /// Installed keys have the serial of their `delegation` instead.
    #[serde(default)]
    key_serial: u16,
    delegation: Option<Signed<Delegation>>,
}

impl NodeKeys {
    fn create_request(&self) -> KeyRequest {
        KeyRequest {
            verifying_key: self.signing_key.derive_verifying_key(),
            link_key: self.link_key.derive_link_key(),
            key_serial: self.delegation.as_ref().map_or(self.key_serial, |signed| signed.get_unverified().key_serial),
            is_pending: self.delegation.is_none(),
        }
    }

    fn matches_delegation(&self, delegation: &Delegation) -> bool {
        self.create_request().create_delegation(delegation.node, delegation.not_after) == *delegation
    }
}

/// The contents of `ticket-secret.toml`.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct TicketKey {
    ticket_key: SecretKey,
}

impl DeploymentDirectory {
    /// Creates the key that an operator's frontends share, and returns its path. The file must not exist.
    pub fn create_ticket_key(&self) -> Result<PathBuf, ApiError> {
        let path = self.get_ticket_key_file();
        check_absent(&[&path])?;
        write_secret_toml(&path, &TicketKey { ticket_key: SecretKey::generate(&mut OsRandom) }).map(|()| path)
    }

    /// Writes the node's key request, and returns its Ed25519 key. Keys that await their delegation are kept,
    /// unless `mode` rotates and they can get none.
    pub fn request_delegation(&self, node: NodeId, mode: KeyMode) -> Result<PublicKey, ApiError> {
        let [pending, installed] = self.get_key_files(node);
        let has_statement = self.get_root_file(node.party).exists() && self.get_key_statement_file(node.party).exists();
        let statement = has_statement.then(|| self.read_key_statement(node.party)).transpose()?;
        let needs_keys = match pending.exists().then(|| read_secret_toml::<NodeKeys>(&pending)).transpose()? {
            Some(keys) => {
                let request = keys.create_request();
                let is_unusable = |statement: &KeyStatement| {
                    statement.is_revoked(&request.create_delegation(node, 0))
                        || self.reuses_key_serial(node, &request, statement)
                };
                mode == KeyMode::Rotate && statement.as_ref().is_some_and(is_unusable)
            }
            None => mode == KeyMode::Rotate || !installed.exists(),
        };
        if needs_keys {
            let [signing_key, link_key] = [(); 2].map(|()| SecretKey::generate(&mut OsRandom));
            let key_serial = self.select_key_serial(node, statement.as_ref());
            replace_secret_toml(&pending, &NodeKeys { signing_key, link_key, key_serial, delegation: None })?;
        }
        let request =
            read_secret_toml::<NodeKeys>(if pending.exists() { &pending } else { &installed })?.create_request();
        replace_toml(&self.get_request_file(node), &request).map(|()| request.verifying_key)
    }

    /// Returns the serial for new keys of `node`: its minimum in `statement`, or for a publisher's later keys the next.
    ///
    /// A publisher's key alone can change the list, so the signature of a new one must revoke every earlier one. The
    /// minimum may belong to a key that a site from a backup does not know.
    fn select_key_serial(&self, node: NodeId, statement: Option<&KeyStatement>) -> u16 {
        let min_serial = statement.map_or(0, |statement| statement.get_min_key_serial(node));
        let signed_serial = self.read_delegation(node).ok().map(|delegation| delegation.key_serial);
        let is_first = signed_serial.is_none() && min_serial == 0;
        if node.role != Role::Publisher || is_first {
            return min_serial;
        }
        min_serial.max(signed_serial.unwrap_or(0)).saturating_add(1)
    }

    /// Returns whether `request` is for a publisher's new key whose signature would leave an earlier key valid.
    pub(super) fn reuses_key_serial(&self, node: NodeId, request: &KeyRequest, statement: &KeyStatement) -> bool {
        node.role == Role::Publisher
            && request.is_pending
            && !self.read_delegation(node).is_ok_and(|signed| signed.verifying_key == request.verifying_key)
            && request.key_serial < self.select_key_serial(node, Some(statement))
    }

    /// Joins the node's delegation with the pending or installed keys that it names, in the node's secret file.
    pub fn install_delegation(&self, node: NodeId, unix_seconds: u64) -> Result<Delegation, ApiError> {
        let path = self.get_delegation_file(node);
        let signed: Signed<Delegation> = read_toml(&path)?;
        let delegation = self.read_trust()?.1.verify_delegation(&signed, unix_seconds).cloned();
        let delegation = delegation.map_err(|error| create_invalid_file_error(&path, error))?;
        let [pending, installed] = self.get_key_files(node);
        for source in [&pending, &installed].into_iter().filter(|source| source.exists()) {
            let keys: NodeKeys = read_secret_toml(source)?;
            if delegation.node != node || !keys.matches_delegation(&delegation) {
                continue;
            }
            let NodeKeys { signing_key, link_key, .. } = keys;
            let ticket_key = self.read_ticket_key(node)?;
            replace_secret_toml(&installed, &NodeSecret { signing_key, link_key, ticket_key, delegation: signed })?;
            if *source == pending {
                std::fs::remove_file(&pending).map_err(wrap_file_error("remove", &pending))?;
            }
            return Ok(delegation);
        }
        Err(create_invalid_file_error(&path, format!("it delegates to keys that {node} does not have on this host")))
    }

    /// Returns whether `signed` is valid at `unix_seconds`, and names the installed keys while others are pending.
    pub(super) fn delegates_earlier_keys(
        &self,
        node: NodeId,
        signed: &Signed<Delegation>,
        unix_seconds: u64,
    ) -> Result<bool, ApiError> {
        let [pending, installed] = &self.get_key_files(node);
        // A rotation also replaces a damaged secret file.
        Ok(pending.exists()
            && read_secret_toml::<NodeKeys>(installed)
                .is_ok_and(|keys| keys.matches_delegation(signed.get_unverified()))
            && self.read_trust()?.1.verify_delegation(signed, unix_seconds).is_ok())
    }

    /// A frontend keeps the key that it has, so that the members of a running group never differ.
    fn read_ticket_key(&self, node: NodeId) -> Result<Option<SecretKey>, ApiError> {
        let installed = self.get_secret_path(node);
        Ok(match node.role {
            Role::Frontend if installed.exists() => read_secret_toml::<NodeSecret>(&installed)?.ticket_key,
            Role::Frontend => Some(read_secret_toml::<TicketKey>(&self.get_ticket_key_file())?.ticket_key),
            _ => None,
        })
    }

    /// Returns the files of the pending and of the installed keys.
    fn get_key_files(&self, node: NodeId) -> [PathBuf; 2] {
        [self.get_node_file(node, "pending-secret"), self.get_secret_path(node)]
    }

    pub(super) fn get_ticket_key_file(&self) -> PathBuf {
        self.get_file("ticket-secret")
    }

    pub(super) fn get_request_file(&self, node: NodeId) -> PathBuf {
        self.get_file(&format!("requests/{node}"))
    }

    pub(super) fn get_delegation_file(&self, node: NodeId) -> PathBuf {
        self.get_file(&format!("delegations/{node}"))
    }
}
