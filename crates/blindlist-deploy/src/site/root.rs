//! Everything that needs a party's root key. It runs on an offline machine, on a copy of the site's public files.

use std::fs;
use std::path::{Path, PathBuf};

use blindlist_api::ApiError;
use blindlist_protocol::{
    Delegation, DeploymentSpec, Directory, NodeId, Party, PublicKey, Roots, SecretKey, Signable, Signed, Trust,
    TrustAnchors,
};
use blindlist_runtime::OsRandom;
use serde::{Deserialize, Serialize};

use super::node_keys::KeyRequest;
use super::signer_state::{RootKey, SignerState, resolve_links};
use super::{DeploymentDirectory, SitePlan, check_absent};
use crate::config::{create_invalid_file_error, read_toml, replace_toml, write_secret_toml, write_toml};
use crate::placement::collect_endpoints;

/// The contents of `PARTY-root.toml`.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct PublicRoot {
    public_key: PublicKey,
}

impl DeploymentDirectory {
    /// Writes a new root key to `secret_path` and its public key to the site. Neither file may exist.
    pub fn create_root_key(&self, party: Party, secret_path: &Path) -> Result<PublicKey, ApiError> {
        let public_path = self.get_root_file(party);
        check_absent(&[secret_path, &public_path])?;
        let public_key = self.create_root_secret(secret_path)?.derive_verifying_key();
        // Nothing refers to the secret yet, and it would block the next attempt.
        write_toml(&public_path, &PublicRoot { public_key }).inspect_err(|_| drop(fs::remove_file(secret_path)))?;
        Ok(public_key)
    }

    pub(super) fn create_root_secret(&self, secret_path: &Path) -> Result<SecretKey, ApiError> {
        check_absent(&[secret_path])?;
        let [secret, site] = [secret_path, &self.directory].map(resolve_links);
        if secret.starts_with(&site) {
            let message = format!("{} is inside the site directory, which is copied to servers", secret.display());
            return Err(ApiError::InvalidRequest(message));
        }
        let key = RootKey { root_key: SecretKey::generate(&mut OsRandom), path: secret };
        write_secret_toml(secret_path, &key).map(|()| key.root_key)
    }

    /// Signs the generation of `spec` as the publisher, and returns the paths of the new trust and spec files.
    pub fn create_generation(&self, key: &RootKey, spec: &DeploymentSpec) -> Result<[PathBuf; 2], ApiError> {
        let paths = ["trust", "spec"].map(|stem| self.get_public_file(stem));
        check_absent(&[&paths[0], &paths[1]])?;
        self.sign_generation(key, spec)?;
        self.write_trust_file(spec)?;
        write_toml(&paths[1], spec).inspect_err(|_| drop(fs::remove_file(&paths[0])))?;
        Ok(paths)
    }

    /// Signs what the site's party publishes: the generation and any link profiles, or the next directory.
    pub fn sign_public_file(&self, key: &RootKey, plan: &SitePlan, not_after: u64) -> Result<PathBuf, ApiError> {
        match plan.file.party {
            Party::Publisher => {
                self.sign_generation(key, &plan.spec)?;
                self.renew_link_profiles(key).map(|()| self.get_generation_file())
            }
            party => self.sign_directory(key, plan, not_after).map(|_| self.get_directory_file(party)),
        }
    }

    fn sign_generation(&self, key: &RootKey, spec: &DeploymentSpec) -> Result<(), ApiError> {
        let generation = Signed::sign(spec.generation.clone(), key.get_secret(self, Party::Publisher)?);
        replace_toml(&self.get_generation_file(), &generation)
    }

    /// Joins the three roots and the signed generation, which must be that of `spec`, in a new `trust.toml`.
    pub(super) fn write_trust_file(&self, spec: &DeploymentSpec) -> Result<(), ApiError> {
        let path = self.get_generation_file();
        let anchors = TrustAnchors { roots: self.read_roots()?, generation: read_toml(&path)? };
        if *Trust::new(&anchors).map_err(|error| create_invalid_file_error(&path, error))?.generation()
            != spec.generation
        {
            return Err(create_invalid_file_error(
                &path,
                "its generation is not that of spec.toml; all parties need one plan",
            ));
        }
        write_toml(&self.get_public_file("trust"), &anchors)
    }

    /// Signs a directory of the cells that are not drained, with the serial after those of the present file and the signer's state.
    pub fn sign_directory(&self, key: &RootKey, plan: &SitePlan, not_after: u64) -> Result<Directory, ApiError> {
        let report_invalid = |message: &str| ApiError::InvalidRequest(message.into());
        let (operator, mut topology) = plan
            .file
            .party
            .operator()
            .zip(plan.create_topology())
            .ok_or_else(|| report_invalid("the publisher has no directory"))?;
        topology.validate(&plan.spec.create_link_profile())?;
        topology.cells.retain(|cell| !plan.file.drained_cells.contains(&cell.index));
        topology
            .cells
            .iter_mut()
            .for_each(|cell| cell.groups.retain(|group| !plan.file.drained_groups.contains(&group.index)));
        if topology.cells.iter().all(|cell| cell.groups.is_empty()) {
            return Err(report_invalid(
                "drained_cells has every cell, or drained_groups every group; a directory needs at least one",
            ));
        }
        let path = self.get_directory_file(plan.file.party);
        let previous = path.exists().then(|| read_toml::<Signed<Directory>>(&path)).transpose()?;
        let mut state = SignerState::open(self, key, plan.file.party)?;
        let serial = state.allocate_directory_serial(plan, previous.map_or(0, |signed| signed.get_unverified().serial));
        let serial = serial.ok_or_else(|| create_invalid_file_error(&path, "no serial is higher"))?;
        let directory = topology.create_directory(plan.spec.generation.compute_digest(), serial, not_after);
        let endpoints = collect_endpoints(operator, &topology, |node| Some(plan.get_host(node)))?;
        state.save_files(&key.root_key)?;
        replace_toml(&path, &directory.clone().sign_with_endpoints(endpoints, &key.root_key))?;
        Ok(directory)
    }

    /// Returns the nodes whose requested key is revoked or replaced.
    pub fn list_revoked_nodes(&self, key: &RootKey, plan: &SitePlan) -> Result<Vec<NodeId>, ApiError> {
        let state = SignerState::open(self, key, plan.file.party)?;
        let is_revoked =
            |&node: &NodeId| self.read_request(node).is_ok_and(|request| state.refuses_request(node, &request));
        Ok(plan.iter_nodes().map(|(node, _)| node).filter(is_revoked).collect())
    }

    /// Signs the key request of each of `nodes`. Signs none if one is missing, invalid or revoked.
    ///
    /// A request has the minimum serial of its node, or the next, which then becomes the minimum and revokes the earlier keys.
    /// If the statement has no room for that, the node's present key is renewed instead, unless it is revoked.
    pub fn sign_delegations(
        &self,
        key: &RootKey,
        plan: &SitePlan,
        nodes: &[NodeId],
        not_after: u64,
    ) -> Result<Vec<Delegation>, ApiError> {
        // A restored site regains its statement even if a request is outdated, since only a push can replace that.
        key.get_secret(self, plan.file.party)?;
        let mut state = SignerState::open(self, key, plan.file.party)?;
        let mut delegations = Vec::new();
        for &node in nodes {
            let request = self.read_request(node)?;
            let delegation @ Delegation { key_serial, .. } = request.create_delegation(node, not_after);
            let create_error = |message: &str| create_invalid_file_error(&self.get_request_file(node), message);
            if state.refuses_request(node, &request) {
                return Err(create_error(
                    "its key is revoked or replaced; fetch its host's key with `init push`, or create another with --rotate",
                ));
            }
            let min_serial = state.statement.get_min_key_serial(node);
            if key_serial - min_serial > 1 {
                return Err(create_error(&format!(
                    "key_serial is {key_serial}; expected {min_serial} or the next, so the site's key statement may be \
                     outdated; copy public/{}-keys.toml from a host",
                    node.party
                )));
            }
            let delegation = match self.read_delegation(node) {
                _ if state.has_room_for(&delegation) => delegation,
                Ok(present) if !state.is_revoked(&present) => Delegation { not_after, ..present },
                _ => continue,
            };
            state.record_delegation(&delegation);
            if let Ok(previous) = self.read_delegation(node)
                && previous.verifying_key != delegation.verifying_key
            {
                state.mark_replaced(&previous);
            }
            delegations.push(delegation);
        }
        // First, so that no delegation exists that a later revocation would miss.
        state.save_files(&key.root_key)?;
        for delegation in &delegations {
            replace_toml(&self.get_delegation_file(delegation.node), &Signed::sign(delegation.clone(), &key.root_key))?;
        }
        Ok(delegations)
    }

    /// Returns a message if `delegations` lacks the requested key of one of `nodes`.
    pub fn describe_deferred_requests(&self, nodes: &[NodeId], delegations: &[Delegation]) -> Option<String> {
        nodes.iter().find_map(|&node| {
            let outcome = match delegations.iter().find(|delegation| delegation.node == node) {
                Some(delegation) if delegation.verifying_key == self.read_request(node).ok()?.verifying_key => None,
                Some(_) => Some("its earlier key is renewed and stays valid"),
                None => Some("its new key is not signed"),
            }?;
            Some(format!(
                "{node}: {outcome}, since the key statement has no room for more bytes of revocations; replace and \
                 retire the root, and sign again"
            ))
        })
    }

    fn read_request(&self, node: NodeId) -> Result<KeyRequest, ApiError> {
        read_toml(&self.get_request_file(node))
    }

    fn read_roots(&self) -> Result<Roots, ApiError> {
        Ok(Roots {
            publisher: self.read_root(Party::Publisher)?,
            a: self.read_root(Party::A)?,
            b: self.read_root(Party::B)?,
        })
    }

    /// Returns the newest public root key of `party`.
    pub fn read_root(&self, party: Party) -> Result<PublicKey, ApiError> {
        Ok(self.read_key_statement(party)?.get_newest_root())
    }

    pub(super) fn read_first_root(&self, party: Party) -> Result<PublicKey, ApiError> {
        read_toml::<PublicRoot>(&self.get_root_file(party)).map(|root| root.public_key)
    }

    pub(super) fn get_generation_file(&self) -> PathBuf {
        self.get_public_file("publisher-generation")
    }

    pub(super) fn get_root_file(&self, party: Party) -> PathBuf {
        self.get_public_file(&format!("{party}-root"))
    }
}
