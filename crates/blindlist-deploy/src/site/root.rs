//! Everything that needs a party's root key. It runs on an offline machine, on a copy of the site's public files.

use std::fs;
use std::path::{Component, Path, PathBuf};

use blindlist_api::ApiError;
use blindlist_protocol::{
    Delegation, DeploymentSpec, Directory, NodeId, Party, PublicKey, Role, Roots, SecretKey, Signable, Signed, Trust,
    TrustAnchors,
};
use blindlist_runtime::OsRandom;
use serde::{Deserialize, Serialize};

use super::key_ledger::KeyLedger;
use super::node_keys::KeyRequest;
use super::{Site, SitePlan, check_absent};
use crate::config::{
    create_invalid_file_error, read_secret_toml, read_toml, replace_toml, write_secret_toml, write_toml,
};
use crate::placement::collect_endpoints;

/// The contents of a root key file.
#[derive(Debug, Serialize, Deserialize)]
pub struct RootKey {
    pub(super) root_key: SecretKey,
    #[serde(skip)]
    pub(super) path: PathBuf,
}

/// The contents of `PARTY-root.toml`.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct PublicRoot {
    public_key: PublicKey,
}

impl RootKey {
    /// Reads the key file at `path`.
    pub fn read(path: &Path) -> Result<Self, ApiError> {
        Ok(Self { path: resolve_links(path), ..read_secret_toml(path)? })
    }

    /// Returns the secret if it is the newest root of `party`, and gives `site` the statement of the key's ledger.
    pub(super) fn get_secret(&self, site: &Site, party: Party) -> Result<&SecretKey, ApiError> {
        KeyLedger::open(site, self, party)?.save_files(&self.root_key).map(|()| &self.root_key)
    }
}

impl Site {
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

    /// Signs what the site's party publishes: the generation or the next directory. It needs no file of another party.
    pub fn sign_public_file(&self, key: &RootKey, plan: &SitePlan, not_after: u64) -> Result<PathBuf, ApiError> {
        match plan.file.party {
            Party::Publisher => self.sign_generation(key, &plan.spec).map(|()| self.get_generation_file()),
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
        let anchors = TrustAnchors { roots: self.read_roots()?, generation: read_toml(&path)?, link_profile: None };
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

    /// Signs a directory of the cells that are not drained, with the serial after those of the present file and the ledger.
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
        if topology.cells.is_empty() {
            return Err(report_invalid("drained_cells has every cell; a directory needs at least one"));
        }
        let path = self.get_directory_file(plan.file.party);
        let previous = path.exists().then(|| read_toml::<Signed<Directory>>(&path)).transpose()?;
        let mut ledger = KeyLedger::open(self, key, plan.file.party)?;
        let serial =
            ledger.allocate_directory_serial(plan, previous.map_or(0, |signed| signed.get_unverified().serial));
        let serial = serial.ok_or_else(|| create_invalid_file_error(&path, "no serial is higher"))?;
        let directory = topology.create_directory(plan.spec.generation.compute_digest(), serial, not_after);
        let endpoints = collect_endpoints(operator, &topology, |node| Some(plan.get_host(node)))?;
        ledger.save_files(&key.root_key)?;
        replace_toml(&path, &directory.clone().sign_with_endpoints(endpoints, &key.root_key))?;
        Ok(directory)
    }

    /// Returns the nodes that await a new key: their request is revoked or precedes a revocation, and the site
    /// is not a backup that lacks a later key.
    pub fn list_revoked_nodes(&self, key: &RootKey, plan: &SitePlan) -> Result<Vec<NodeId>, ApiError> {
        let ledger = KeyLedger::open(self, key, plan.file.party)?;
        let is_revoked = |&node: &NodeId| {
            let Ok(request) = read_toml::<KeyRequest>(&self.get_request_file(node)) else { return false };
            let entries = ledger
                .iter_keys()
                .filter(|entry| (entry.generation, entry.node) == (plan.spec.generation.number, node));
            (ledger.is_revoked(&request.verifying_key) || ledger.precedes_revocation(plan, node, &request))
                && entries.last().is_none_or(|entry| ledger.is_revoked(&entry.verifying_key))
        };
        Ok(plan.iter_nodes().map(|(node, _)| node).filter(is_revoked).collect())
    }

    /// Signs the key request of each of `nodes`. Signs none if one is missing, invalid, revoked or older than a revocation of its node or host.
    ///
    /// It revokes each publisher key that a new one replaces, since that key alone could change the list.
    pub fn sign_delegations(
        &self,
        key: &RootKey,
        plan: &SitePlan,
        nodes: &[NodeId],
        not_after: u64,
    ) -> Result<Vec<Delegation>, ApiError> {
        // A restored site regains its statement even if a request is outdated, since only a push can replace that.
        KeyLedger::open(self, key, plan.file.party)?.save_files(&key.root_key)?;
        let recorded_ledger = KeyLedger::open(self, key, plan.file.party)?;
        let mut ledger = KeyLedger::open_with_delegations(self, key, plan)?;
        let read_request = |&node: &NodeId| {
            let path = self.get_request_file(node);
            let request @ KeyRequest { verifying_key, link_key, .. } = read_toml(&path)?;
            if recorded_ledger.precedes_revocation(plan, node, &request) {
                let message = "its key is older than a revocation of its node or host; create another with \
                               `init push --rotate`, on a host that runs this release";
                return Err(create_invalid_file_error(&path, message));
            }
            Ok(Delegation { node, verifying_key, link_key, not_after })
        };
        let delegations = nodes.iter().map(read_request).collect::<Result<Vec<_>, ApiError>>()?;
        for delegation @ &Delegation { node, verifying_key, .. } in &delegations {
            let is_revoked = ledger.is_revoked(&verifying_key);
            if is_revoked || ledger.is_replaced(plan.spec.generation.number, delegation) {
                let state = if is_revoked { "is revoked" } else { "has been replaced" };
                let message =
                    format!("its key {state}; fetch its host's key with `init push`, or create another with --rotate");
                return Err(create_invalid_file_error(&self.get_request_file(node), message));
            }
            ledger.add_delegation(plan, delegation);
            // An expired key counts too, since a restored host would request its renewal.
            let replaced = ledger.iter_valid_keys(0).filter(|entry| {
                (entry.generation, entry.node) == (plan.spec.generation.number, node)
                    && node.role == Role::Publisher
                    && entry.verifying_key != verifying_key
            });
            for replaced_key in Vec::from_iter(replaced.map(|entry| entry.verifying_key)) {
                ledger.statement.revoke_key(&replaced_key);
            }
        }
        // First, so that no delegation exists that the ledger lacks.
        ledger.save_files(&key.root_key)?;
        for delegation in &delegations {
            replace_toml(&self.get_delegation_file(delegation.node), &Signed::sign(delegation.clone(), &key.root_key))?;
        }
        Ok(delegations)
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

/// Like [`Path::canonicalize`], for a path whose last components need not exist.
fn resolve_links(path: &Path) -> PathBuf {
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
