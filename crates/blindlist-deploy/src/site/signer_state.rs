//! A party's root key, and what it has last signed, in a file beside it.
//!
//! A site may be an old backup, and so may the root key's directory. Each command with a root key therefore starts
//! from the merge of the two.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Component, Path, PathBuf};

use blindlist_api::ApiError;
use blindlist_protocol::{
    Delegation, KeyId, KeyStatement, MinKeySerial, NodeId, Party, Role, SecretKey, Signed, get_key_id,
};
use blindlist_runtime::OsRandom;
use serde::{Deserialize, Serialize};

use super::node_keys::KeyRequest;
use super::{DeploymentDirectory, SitePlan, get_site_name};
use crate::config::{create_invalid_file_error, read_secret_toml, read_toml, replace_toml};

const FORMAT_VERSION: u8 = 2;

/// Format 1 is the key ledger of releases before 0.3.0, whose further fields are ignored.
#[derive(Default, Serialize, Deserialize)]
struct StateFile {
    #[serde(default)]
    format_version: u8,
    /// The keys that get no further delegation: replaced ones, and those that any statement has named.
    revoked_keys: BTreeSet<KeyId>,
    statement: Option<Signed<KeyStatement>>,
    /// The serial of the newest signed directory, by site name.
    #[serde(default)]
    directory_serials: BTreeMap<String, u32>,
    /// The key that each publisher's minimum serial belongs to, by node name.
    #[serde(default)]
    publisher_keys: BTreeMap<String, KeyId>,
}

/// The contents of a root key file.
#[derive(Debug, Serialize, Deserialize)]
pub struct RootKey {
    pub(crate) root_key: SecretKey,
    #[serde(skip)]
    pub(crate) path: PathBuf,
}

impl RootKey {
    /// Reads the key file at `path`.
    pub fn read(path: &Path) -> Result<Self, ApiError> {
        Ok(Self { path: resolve_links(path), ..read_secret_toml(path)? })
    }

    /// Returns the secret if it is the newest root of `party`, and gives `site` the statement beside the key.
    pub(super) fn get_secret(&self, site: &DeploymentDirectory, party: Party) -> Result<&SecretKey, ApiError> {
        SignerState::open(site, self, party)?.save_files(&self.root_key).map(|()| &self.root_key)
    }
}

/// Like [`Path::canonicalize`], for a path whose last components need not exist.
pub(super) fn resolve_links(path: &Path) -> PathBuf {
    let mut resolved = PathBuf::new();
    for component in std::path::absolute(path).unwrap_or_default().components() {
        match component {
            Component::ParentDir => drop(resolved.pop()),
            _ => resolved.push(component),
        }
        resolved = resolved.canonicalize().unwrap_or(resolved);
    }
    resolved
}

pub(super) struct SignerState<'a> {
    site: &'a DeploymentDirectory,
    path: PathBuf,
    file: StateFile,
    /// Those of `statement` before this command.
    initial_serials: Vec<MinKeySerial>,
    pub statement: KeyStatement,
}

impl<'a> SignerState<'a> {
    /// Merges the file beside `key` with the statement of `site`. Fails unless `key` is the newest root of `party`.
    pub fn open(site: &'a DeploymentDirectory, key: &RootKey, party: Party) -> Result<Self, ApiError> {
        let mut statement = site.read_key_statement(party)?;
        // Several parties or deployments may keep their root keys in one directory.
        let [path, ledger_path] = ["signer-state", "key-ledger"]
            .map(|stem| key.path.with_file_name(format!("{stem}.{:.16}", statement.first_root.to_string())));
        let source = [&path, &ledger_path].into_iter().find(|source| source.exists());
        let mut file: StateFile = source.map(|source| read_toml(source)).transpose()?.unwrap_or_default();
        if file.format_version > FORMAT_VERSION {
            let message = format!("format_version is {}; expected at most {FORMAT_VERSION}", file.format_version);
            return Err(create_invalid_file_error(&path, message));
        }
        file.revoked_keys.extend(statement.iter_revoked());
        if let Some((source, signed)) = source.zip(file.statement.take()) {
            let merged =
                signed.verify_chain(&statement.first_root).and_then(|stored| stored.merge_statement(&statement));
            statement = merged.map_err(|error| create_invalid_file_error(source, error))?;
        }
        let (actual, expected) = (key.root_key.derive_verifying_key(), statement.get_newest_root());
        if actual != expected {
            let message = format!("the root key is {actual}; expected {expected}, the root of party {party}");
            return Err(ApiError::InvalidRequest(message));
        }
        Ok(Self { site, path, file, initial_serials: statement.min_key_serials.clone(), statement })
    }

    /// Records and returns a directory serial above `site_serial` and every recorded one of the site of `plan`.
    pub fn allocate_directory_serial(&mut self, plan: &SitePlan, site_serial: u32) -> Option<u32> {
        let serial = self.file.directory_serials.entry(get_site_name(&plan.spec)).or_default();
        *serial = site_serial.max(*serial).checked_add(1)?;
        Some(*serial)
    }

    /// Keeps a site from a backup from renewing `delegation`, whose node has another key now.
    pub fn mark_replaced(&mut self, delegation: &Delegation) {
        self.file.revoked_keys.insert(get_key_id(&delegation.verifying_key));
    }

    /// Returns whether any root of the party has revoked or replaced `delegation`.
    pub fn is_revoked(&self, delegation: &Delegation) -> bool {
        self.statement.is_revoked(delegation) || self.file.revoked_keys.contains(&get_key_id(&delegation.verifying_key))
    }

    /// Returns whether the key of `request` is revoked or replaced, or would be a publisher's second valid one.
    pub fn refuses_request(&self, node: NodeId, request: &KeyRequest) -> bool {
        let is_recorded = self.file.publisher_keys.get(&node.to_string()) == Some(&get_key_id(&request.verifying_key));
        self.is_revoked(&request.create_delegation(node, 0))
            || !is_recorded && self.site.reuses_key_serial(node, request, &self.statement)
    }

    /// Returns whether the statement has room for the revocation that the signature of `delegation` causes.
    pub fn has_room_for(&self, delegation: &Delegation) -> bool {
        let mut statement = self.statement.clone();
        statement.raise_min_key_serial(delegation.node, delegation.key_serial);
        revoke_random_key(&mut statement);
        delegation.key_serial <= self.statement.get_min_key_serial(delegation.node)
            || statement.compute_revocation_size() <= KeyStatement::MAX_REVOCATION_SIZE
    }

    /// Makes the serial of `delegation` the minimum of its node.
    pub fn record_delegation(&mut self, &Delegation { node, verifying_key, key_serial, .. }: &Delegation) {
        self.statement.raise_min_key_serial(node, key_serial);
        if node.role == Role::Publisher {
            self.file.publisher_keys.insert(node.to_string(), get_key_id(&verifying_key));
        }
    }

    /// Signs the statement with `root`, unless it is empty, and writes the file and then the site's statement.
    pub fn save_files(mut self, root: &SecretKey) -> Result<(), ApiError> {
        let KeyStatement { party, first_root, .. } = self.statement;
        if self.statement.min_key_serials != self.initial_serials {
            revoke_random_key(&mut self.statement);
        }
        self.file.format_version = FORMAT_VERSION;
        self.file.revoked_keys.extend(self.statement.iter_revoked());
        if self.statement != KeyStatement::new(party, first_root) {
            let signed = self.file.statement.insert(Signed::sign(self.statement, root));
            let result = signed.verify_chain(&first_root);
            result.map_err(|error| ApiError::InvalidRequest(format!("{error}; see the limits in docs/keys.md")))?;
        }
        replace_toml(&self.path, &self.file)?;
        self.file.statement.iter().try_for_each(|signed| replace_toml(&self.site.get_key_statement_file(party), signed))
    }
}

/// A site and a root key from backups would raise a minimum to the same value again, which revokes nothing.
/// Their statement lacks this random key, so the hosts refuse it.
fn revoke_random_key(statement: &mut KeyStatement) {
    statement.revoke_key(&SecretKey::generate(&mut OsRandom).derive_verifying_key());
}
