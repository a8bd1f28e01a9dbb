//! Revocation and root rotation, which change the party's `PARTY-keys.toml`. They run on the offline machine.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

use blindlist_api::ApiError;
use blindlist_protocol::{Delegation, Directory, KeyStatement, NodeId, Party, PublicKey, SecretKey, Signable, Signed};
use blindlist_runtime::OsRandom;
use serde::de::DeserializeOwned;

use super::key_ledger::KeyLedger;
use super::node_keys::KeyRequest;
use super::{RootKey, Site, SitePlan};
use crate::config::{create_invalid_file_error, get_key_statement_file, read_toml};

/// What [`Site::revoke_keys`] invalidates.
pub struct Revocation {
    /// These node keys.
    pub keys: BTreeSet<PublicKey>,
    /// Every delegated or requested key of these nodes, in the site's generation.
    pub nodes: BTreeSet<NodeId>,
    /// Every key that these hosts have had, in any generation.
    pub hosts: Vec<String>,
    /// The root before the newest. The newest must have signed every delegation and the directory of the site.
    pub retires_previous_root: bool,
}

impl Site {
    /// Returns the verified statement of `party`, which is empty if the site has none.
    pub fn read_key_statement(&self, party: Party) -> Result<KeyStatement, ApiError> {
        let (path, root) = (self.get_key_statement_file(party), self.read_first_root(party)?);
        if !path.exists() {
            return Ok(KeyStatement::new(party, root));
        }
        let signed: Signed<KeyStatement> = read_toml(&path)?;
        signed.verify_chain(&root).cloned().map_err(|error| create_invalid_file_error(&path, error))
    }

    /// Returns the key in the newest delegation that was signed for `node`.
    pub fn read_delegated_key(&self, node: NodeId) -> Result<PublicKey, ApiError> {
        Ok(read_toml::<Signed<Delegation>>(&self.get_delegation_file(node))?.get_unverified().verifying_key)
    }

    /// Applies `revocation` at `unix_seconds`, and returns the keys that it selects.
    pub fn revoke_keys(
        &self,
        key: &RootKey,
        plan: &SitePlan,
        revocation: Revocation,
        unix_seconds: u64,
    ) -> Result<BTreeSet<PublicKey>, ApiError> {
        let Revocation { mut keys, nodes, hosts, retires_previous_root } = revocation;
        let mut ledger = KeyLedger::open_with_delegations(self, key, plan)?;
        for &node in &nodes {
            if self.get_delegation_file(node).exists() {
                keys.insert(self.read_delegated_key(node)?);
            }
            // The next signature would delegate to a requested key, whose secret is on the host already.
            let path = self.get_request_file(node);
            if path.exists() {
                keys.insert(read_toml::<KeyRequest>(&path)?.verifying_key);
            }
        }
        let mut hosts = hosts;
        let former_names = ledger.list_former_host_names(&hosts);
        hosts.extend(former_names.into_iter().filter(|name| !plan.file.hosts.contains_key(name)));
        let selected = ledger.iter_keys().filter(|entry| {
            entry.generation == plan.spec.generation.number && nodes.contains(&entry.node)
                || hosts.contains(&entry.host)
        });
        let (valid, expired): (Vec<_>, Vec<_>) = selected.cloned().partition(|entry| unix_seconds <= entry.not_after);
        keys.extend(valid.iter().map(|entry| entry.verifying_key));
        expired.iter().for_each(|entry| ledger.revoke_expired_key(&entry.verifying_key));
        if retires_previous_root {
            if ledger.statement.rotations.is_empty() {
                return Err(ApiError::InvalidRequest(format!("party {} has no previous root", plan.file.party)));
            }
            ledger.statement.retire_previous_root();
            self.check_signers(plan, &ledger.statement)?;
        }
        let previous_serial = ledger.statement.get_serial();
        keys.iter().for_each(|verifying_key| ledger.statement.revoke_key(verifying_key));
        // A request that this site lacks is recognized by its lower serial, which only a further key ID can raise.
        if !nodes.is_empty() && ledger.statement.get_serial() == previous_serial {
            ledger.statement.revoke_key(&SecretKey::generate(&mut OsRandom).derive_verifying_key());
        }
        ledger.record_revocation(plan, &nodes, &hosts);
        ledger.save_files(&key.root_key)?;
        Ok(keys)
    }

    /// Writes a new root key to `secret_path`, and makes it the successor of `key`.
    pub fn rotate_root(&self, key: &RootKey, party: Party, secret_path: &Path) -> Result<(), ApiError> {
        let mut ledger = KeyLedger::open(self, key, party)?;
        if ledger.statement.previously_revoked.is_some() {
            let message = "the last rotation is unfinished; run `init revoke --previous-root` first";
            return Err(ApiError::InvalidRequest(message.into()));
        }
        let successor = self.create_root_secret(secret_path)?;
        ledger.statement.rotate_root(&key.root_key, successor.derive_verifying_key());
        ledger.save_files(&successor).inspect_err(|_| {
            // The secret would block the next attempt. It must stay if the statement was replaced before the error.
            if KeyLedger::open(self, key, party).is_ok() {
                drop(fs::remove_file(secret_path));
            }
        })
    }

    /// Fails unless roots that are valid under `statement` have signed the directory of the site and every delegation of a key that is not revoked.
    pub(super) fn check_signers(&self, plan: &SitePlan, statement: &KeyStatement) -> Result<(), ApiError> {
        for (node, _) in plan.iter_nodes() {
            if let Err(error) = check_signer::<Delegation>(&self.get_delegation_file(node), statement)
                && !self.is_revoked_in_ledger(&self.read_delegated_key(node)?)?
            {
                return Err(error);
            }
        }
        check_signer::<Directory>(&self.get_directory_file(statement.party), statement)
    }

    /// Returns the path of the statement of `party`, which need not exist.
    pub fn get_key_statement_file(&self, party: Party) -> PathBuf {
        get_key_statement_file(&self.get_public_file("trust"), party)
    }
}

/// Fails if `path` exists and no valid root of `statement` has signed it.
fn check_signer<T: Signable + DeserializeOwned>(path: &Path, statement: &KeyStatement) -> Result<(), ApiError> {
    let signed = path.exists().then(|| read_toml::<Signed<T>>(path)).transpose()?;
    if signed.is_some_and(|signed| statement.iter_valid_roots().all(|root| signed.verify(&root).is_err())) {
        return Err(create_invalid_file_error(
            path,
            "an earlier root has signed it; run `init sign` and reload the nodes first",
        ));
    }
    Ok(())
}
