//! Revocation and root rotation, which change the party's `PARTY-keys.toml`. They run on the offline machine.

use std::fs;
use std::path::{Path, PathBuf};

use blindlist_api::ApiError;
use blindlist_protocol::{Delegation, Directory, KeyStatement, NodeId, Party, PublicKey, Signable, Signed};
use serde::de::DeserializeOwned;

use super::{RootKey, Site, SitePlan};
use crate::config::{create_invalid_file_error, get_key_statement_file, read_toml, replace_toml};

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

    /// Revokes the node keys `verifying_keys` of `party`.
    pub fn revoke_keys(&self, key: &RootKey, party: Party, verifying_keys: &[PublicKey]) -> Result<(), ApiError> {
        let mut statement = self.read_key_statement(party)?;
        verifying_keys.iter().for_each(|verifying_key| statement.revoke_key(verifying_key));
        self.write_key_statement(Signed::sign(statement, key.get_secret(self, party)?))
    }

    /// Writes a new root key to `secret_path`, and makes it the successor of `key`.
    pub fn rotate_root(&self, key: &RootKey, party: Party, secret_path: &Path) -> Result<(), ApiError> {
        let (mut statement, root) = (self.read_key_statement(party)?, key.get_secret(self, party)?);
        if statement.previously_revoked.is_some() {
            let message = "the last rotation is unfinished; run `init revoke --previous-root` first";
            return Err(ApiError::InvalidRequest(message.into()));
        }
        let successor = self.create_root_secret(secret_path)?;
        statement.rotate_root(root, successor.derive_verifying_key());
        self.write_key_statement(Signed::sign(statement, &successor)).inspect_err(|_| {
            // The secret would block the next attempt. It must stay if the statement was replaced before the error.
            if key.get_secret(self, party).is_ok() {
                drop(fs::remove_file(secret_path));
            }
        })
    }

    /// Retires the root before `key`, once `key` has signed every delegation and the directory of the site.
    pub fn retire_previous_root(&self, key: &RootKey, plan: &SitePlan) -> Result<(), ApiError> {
        let party = plan.file.party;
        let (mut statement, root) = (self.read_key_statement(party)?, key.get_secret(self, party)?);
        if statement.rotations.is_empty() {
            return Err(ApiError::InvalidRequest(format!("party {party} has no previous root")));
        }
        let newest_root = statement.get_newest_root();
        for (node, _) in plan.iter_nodes() {
            check_signer::<Delegation>(&self.get_delegation_file(node), &newest_root)?;
        }
        check_signer::<Directory>(&self.get_directory_file(party), &newest_root)?;
        statement.retire_previous_root();
        self.write_key_statement(Signed::sign(statement, root))
    }

    /// Returns the path of the statement of `party`, which need not exist.
    pub fn get_key_statement_file(&self, party: Party) -> PathBuf {
        get_key_statement_file(&self.get_public_file("trust"), party)
    }

    fn write_key_statement(&self, signed: Signed<KeyStatement>) -> Result<(), ApiError> {
        let party = signed.get_unverified().party;
        let result = signed.verify_chain(&self.read_first_root(party)?);
        result.map_err(|error| ApiError::InvalidRequest(format!("{error}; see the limits in docs/keys.md")))?;
        replace_toml(&self.get_key_statement_file(party), &signed)
    }
}

/// Fails if `path` exists and `root` has not signed it.
fn check_signer<T: Signable + DeserializeOwned>(path: &Path, root: &PublicKey) -> Result<(), ApiError> {
    if path.exists() && read_toml::<Signed<T>>(path)?.verify(root).is_err() {
        return Err(create_invalid_file_error(
            path,
            "an earlier root has signed it; run `init sign` and reload the nodes first",
        ));
    }
    Ok(())
}
