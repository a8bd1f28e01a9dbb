//! Revocation and root rotation, which change the party's `PARTY-keys.toml`. They run on the offline machine.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

use blindlist_api::ApiError;
use blindlist_protocol::{
    Delegation, Directory, KeyStatement, LinkProfiles, NodeId, Party, PublicKey, Signable, Signed, VersionId,
};
use serde::de::DeserializeOwned;

use super::signer_state::SignerState;
use super::{DeploymentDirectory, RootKey, SitePlan};
use crate::config::{create_invalid_file_error, get_key_statement_file, get_link_profiles_file, read_toml};

/// What [`DeploymentDirectory::revoke_keys`] invalidates.
pub struct Revocation {
    /// These node keys.
    pub keys: BTreeSet<PublicKey>,
    /// Every key that these nodes have had or requested.
    pub nodes: BTreeSet<NodeId>,
    /// The newest saved version. Nodes accept it and its ancestors even if all their keys are revoked.
    pub saved_version: Option<VersionId>,
    /// The root before the newest. The newest must have signed every delegation, and the directory or the link profiles.
    pub retires_previous_root: bool,
}

impl DeploymentDirectory {
    /// Returns the verified statement of `party`, which is empty if the site has none.
    pub fn read_key_statement(&self, party: Party) -> Result<KeyStatement, ApiError> {
        let (path, root) = (self.get_key_statement_file(party), self.read_first_root(party)?);
        if !path.exists() {
            return Ok(KeyStatement::new(party, root));
        }
        let signed: Signed<KeyStatement> = read_toml(&path)?;
        signed.verify_chain(&root).cloned().map_err(|error| create_invalid_file_error(&path, error))
    }

    /// Returns the newest delegation that was signed for `node`, without verifying it.
    pub fn read_delegation(&self, node: NodeId) -> Result<Delegation, ApiError> {
        Ok(read_toml::<Signed<Delegation>>(&self.get_delegation_file(node))?.get_unverified().clone())
    }

    /// Signs the party's statement with `revocation` applied.
    pub fn revoke_keys(&self, key: &RootKey, plan: &SitePlan, revocation: &Revocation) -> Result<(), ApiError> {
        let mut state = SignerState::open(self, key, plan.file.party)?;
        revocation.nodes.iter().for_each(|&node| state.statement.revoke_node(node));
        revocation.saved_version.into_iter().for_each(|id| state.statement.name_saved_version(id));
        if revocation.retires_previous_root {
            if state.statement.rotations.is_empty() {
                return Err(ApiError::InvalidRequest(format!("party {} has no previous root", plan.file.party)));
            }
            state.statement.retire_previous_root();
        }
        revocation.keys.iter().for_each(|verifying_key| state.statement.revoke_key(verifying_key));
        if revocation.retires_previous_root {
            self.check_signers(plan, &state)?;
        }
        state.save_files(&key.root_key)
    }

    /// Writes a new root key to `secret_path`, and makes it the successor of `key`.
    pub fn rotate_root(&self, key: &RootKey, party: Party, secret_path: &Path) -> Result<(), ApiError> {
        let mut state = SignerState::open(self, key, party)?;
        if state.statement.previously_revoked.is_some() {
            let message = "the last rotation is unfinished; run `init revoke --previous-root` first";
            return Err(ApiError::InvalidRequest(message.into()));
        }
        let successor = self.create_root_secret(secret_path)?;
        state.statement.rotate_root(&key.root_key, successor.derive_verifying_key());
        state.save_files(&successor).inspect_err(|_| {
            // The secret would block the next attempt. It must stay if the statement was replaced before the error.
            if SignerState::open(self, key, party).is_ok() {
                drop(fs::remove_file(secret_path));
            }
        })
    }

    /// Fails unless valid roots have signed the directory or the link profiles, and every delegation that is not revoked.
    fn check_signers(&self, plan: &SitePlan, state: &SignerState) -> Result<(), ApiError> {
        for (node, _) in plan.iter_nodes() {
            if let Err(error) = check_signer::<Delegation>(&self.get_delegation_file(node), &state.statement)
                && !state.is_revoked(&self.read_delegation(node)?)
            {
                return Err(error);
            }
        }
        match plan.file.party {
            Party::Publisher => {
                check_signer::<LinkProfiles>(&get_link_profiles_file(&self.get_public_file("trust")), &state.statement)
            }
            party => check_signer::<Directory>(&self.get_directory_file(party), &state.statement),
        }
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
