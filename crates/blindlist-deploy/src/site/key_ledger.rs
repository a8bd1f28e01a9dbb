//! Every node key that a party's roots have delegated to or revoked, in all generations.
//!
//! A delegation is valid in every generation, and a site may be an old backup. So each command with a root key first
//! merges the site with the ledger beside that key. The site holds a second copy, in case the key comes from a backup.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;
use std::path::{Path, PathBuf};

use blindlist_api::ApiError;
use blindlist_protocol::{Delegation, KeyId, KeyStatement, NodeId, Party, PublicKey, SecretKey, Signed, get_key_id};
use serde::{Deserialize, Serialize};

use super::node_keys::KeyRequest;
use super::{RootKey, Site, SitePlan, get_site_name};
use crate::config::{create_invalid_file_error, read_toml, replace_toml};

/// A key with the latest expiry of its delegations.
#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct DelegatedKey {
    pub verifying_key: PublicKey,
    pub generation: u32,
    pub node: NodeId,
    pub host: String,
    /// The address of `host` at the signature.
    #[serde(default)]
    pub address: Option<IpAddr>,
    pub not_after: u64,
    /// The expiry when the key was first recorded, which no renewal changes.
    #[serde(default)]
    first_not_after: u64,
}

#[derive(Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct LedgerFile {
    /// Unlike those of `statement`, these keys stay after the retirement of their root.
    revoked_keys: BTreeSet<KeyId>,
    statement: Option<Signed<KeyStatement>>,
    delegated_keys: Vec<DelegatedKey>,
    /// The serial of the newest signed directory, by site name.
    #[serde(default)]
    directory_serials: BTreeMap<String, u32>,
    /// The statement's serial after the latest revocation of a host or node, by `hosts/HOST`, `addresses/IP` or `SITE/NODE`.
    #[serde(default)]
    revocation_serials: BTreeMap<String, u16>,
}

pub(super) struct KeyLedger<'a> {
    site: &'a Site,
    /// Beside the root key, and in the site.
    paths: [PathBuf; 2],
    file: LedgerFile,
    pub statement: KeyStatement,
    /// Keys that an earlier revocation of their host has missed. `statement` revokes them, but is not yet saved.
    pub missed_keys: BTreeSet<PublicKey>,
}

impl Site {
    /// Returns whether the site's copy of the ledger revokes `verifying_key`.
    pub(super) fn is_revoked_in_ledger(&self, verifying_key: &PublicKey) -> Result<bool, ApiError> {
        Ok(self.read_ledger_file()?.is_revoked(verifying_key))
    }

    /// Returns the site's keys that are not revoked, on the hosts whose revocation only `root_file` has.
    fn find_missed_keys(
        &self,
        root_file: &LedgerFile,
        site_file: &LedgerFile,
    ) -> Result<BTreeSet<PublicKey>, ApiError> {
        // The publisher signs its generation before it has a site file.
        if root_file.revocation_serials == site_file.revocation_serials || !self.get_site_file().exists() {
            return Ok(BTreeSet::new());
        }
        let plan = self.read_plan()?;
        let mut keys = site_file.collect_missed_keys(root_file, &plan);
        for (node, host) in plan.iter_nodes().filter(|&(node, _)| self.get_delegation_file(node).exists()) {
            // An earlier release has signed a key that both copies lack, and so before the revocation.
            let key = self.read_delegated_key(node)?;
            let is_recorded = |file: &LedgerFile| {
                file.is_revoked(&key) || file.delegated_keys.iter().any(|entry| entry.verifying_key == key)
            };
            if !is_recorded(root_file)
                && !is_recorded(site_file)
                && root_file.has_later_revocation(site_file, host, Some(plan.get_host_ip(node)))
            {
                keys.insert(key);
            }
        }
        Ok(keys)
    }

    fn read_ledger_file(&self) -> Result<LedgerFile, ApiError> {
        LedgerFile::read(&self.get_file("key-ledger"))
    }
}

impl LedgerFile {
    /// Returns an empty ledger if `path` does not exist.
    fn read(path: &Path) -> Result<Self, ApiError> {
        path.exists().then(|| read_toml(path)).transpose().map(Option::unwrap_or_default)
    }

    /// Returns whether this ledger has a revocation of `host` or of its `address` that `other` lacks.
    fn has_later_revocation(&self, other: &Self, host: &str, address: Option<IpAddr>) -> bool {
        iter_host_names(host, address)
            .any(|name| self.revocation_serials.get(&name) > other.revocation_serials.get(&name))
    }

    /// Returns the keys of the generation of `plan` that neither ledger revokes, although `other` has a later revocation
    /// of the host on which they were last recorded.
    fn collect_missed_keys(&self, other: &Self, plan: &SitePlan) -> BTreeSet<PublicKey> {
        let entries = self.delegated_keys.iter().filter(|entry| entry.generation == plan.spec.generation.number);
        let keys =
            entries.map(|entry| entry.verifying_key).filter(|key| !self.is_revoked(key) && !other.is_revoked(key));
        let is_missed = |key: &PublicKey| {
            let entries = self.delegated_keys.iter().chain(&other.delegated_keys);
            let latest = entries.filter(|entry| entry.verifying_key == *key).max_by_key(|entry| entry.not_after);
            latest.is_some_and(|entry| other.has_later_revocation(self, &entry.host, entry.address))
        };
        keys.filter(is_missed).collect()
    }

    fn is_revoked(&self, verifying_key: &PublicKey) -> bool {
        self.revoked_keys.iter().any(|id| verifying_key.0.starts_with(&id.0))
    }
}

impl<'a> KeyLedger<'a> {
    /// Merges both copies with the statement of `site`. Fails unless `key` is the newest root of `party`.
    ///
    /// It completes the revocation of a host for the keys of `site`, which that command may have lacked.
    pub fn open(site: &'a Site, key: &RootKey, party: Party) -> Result<Self, ApiError> {
        let statement = site.read_key_statement(party)?;
        // Several parties or deployments may keep their root keys in one directory.
        let name = format!("key-ledger.{:.16}", statement.first_root.to_string());
        let paths = [key.path.with_file_name(name), site.get_file("key-ledger")];
        let file = LedgerFile { revoked_keys: statement.iter_revoked().copied().collect(), ..LedgerFile::default() };
        let copies = [LedgerFile::read(&paths[0])?, LedgerFile::read(&paths[1])?];
        let missed_keys = site.find_missed_keys(&copies[0], &copies[1])?;
        let mut ledger = Self { site, paths, file, statement, missed_keys: BTreeSet::new() };
        for (path, copy) in ledger.paths.clone().iter().zip(copies) {
            let LedgerFile { revoked_keys, statement, delegated_keys, directory_serials, revocation_serials } = copy;
            if let Some(signed) = statement {
                let verified = signed.verify_chain(&ledger.statement.first_root);
                let merged = verified.and_then(|stored| stored.merge_statement(&ledger.statement));
                ledger.statement = merged.map_err(|error| create_invalid_file_error(path, error))?;
            }
            ledger.file.revoked_keys.extend(revoked_keys);
            delegated_keys.into_iter().for_each(|entry| ledger.add_entry(entry));
            merge_serials(&mut ledger.file.directory_serials, directory_serials);
            merge_serials(&mut ledger.file.revocation_serials, revocation_serials);
        }
        let (actual, expected) = (key.root_key.derive_verifying_key(), ledger.statement.get_newest_root());
        if actual != expected {
            let message = format!("the root key is {actual}; expected {expected}, the root of party {party}");
            return Err(ApiError::InvalidRequest(message));
        }
        ledger.revoke_missed_keys(missed_keys);
        Ok(ledger)
    }

    fn revoke_missed_keys(&mut self, keys: impl IntoIterator<Item = PublicKey>) {
        for key in keys {
            self.statement.revoke_key(&key);
            self.missed_keys.insert(key);
        }
    }

    /// Like [`open`](Self::open), and adds the delegations of `site`, which an earlier release may have signed.
    pub fn open_with_delegations(site: &'a Site, key: &RootKey, plan: &SitePlan) -> Result<Self, ApiError> {
        let mut ledger = Self::open(site, key, plan.file.party)?;
        for path in plan.iter_nodes().map(|(node, _)| site.get_delegation_file(node)).filter(|path| path.exists()) {
            let known_count = ledger.file.delegated_keys.len();
            ledger.add_delegation(plan, read_toml::<Signed<Delegation>>(&path)?.get_unverified());
            // The site may be a backup, so only its expiry orders a key that was signed without the ledger.
            let entries = &mut ledger.file.delegated_keys;
            let is_new_key = |added: &&DelegatedKey| {
                entries[..known_count].iter().all(|entry| entry.verifying_key != added.verifying_key)
            };
            let later_index = entries.get(known_count).filter(is_new_key).and_then(|added| {
                entries.iter().position(|entry| {
                    (entry.generation, entry.node) == (added.generation, added.node)
                        && entry.first_not_after > added.first_not_after
                })
            });
            if let Some(index) = later_index {
                entries[index..].rotate_right(1);
            }
        }
        Ok(ledger)
    }

    pub fn add_delegation(&mut self, plan: &SitePlan, delegation: &Delegation) {
        let Delegation { node, verifying_key, not_after, .. } = *delegation;
        let (host, address) = (get_host_name(plan, node).to_owned(), Some(plan.get_host_ip(node)));
        let generation = plan.spec.generation.number;
        self.add_entry(DelegatedKey {
            verifying_key,
            generation,
            node,
            host,
            address,
            not_after,
            first_not_after: not_after,
        });
    }

    fn add_entry(&mut self, entry: DelegatedKey) {
        let is_same = |other: &&mut DelegatedKey| {
            (other.verifying_key, other.generation, other.node, &other.host, other.address)
                == (entry.verifying_key, entry.generation, entry.node, &entry.host, entry.address)
        };
        match self.file.delegated_keys.iter_mut().find(is_same) {
            Some(present) => present.not_after = present.not_after.max(entry.not_after),
            None => self.file.delegated_keys.push(entry),
        }
    }

    /// Returns the keys that are not revoked and have a delegation that is valid at `unix_seconds`.
    pub fn iter_valid_keys(&self, unix_seconds: u64) -> impl Iterator<Item = &DelegatedKey> {
        let entries = self.file.delegated_keys.iter();
        entries.filter(move |entry| unix_seconds <= entry.not_after && !self.is_revoked(&entry.verifying_key))
    }

    /// Returns whether the node of `delegation` has received a later key in `generation` that is not revoked.
    pub fn is_replaced(&self, generation: u32, delegation: &Delegation) -> bool {
        // A key has a further entry for each new name or address of its host.
        let mut known_keys = BTreeSet::new();
        let entries = self.iter_valid_keys(0).filter(|entry| {
            (entry.generation, entry.node) == (generation, delegation.node) && known_keys.insert(entry.verifying_key)
        });
        let is_other_key = |entry: &DelegatedKey| entry.verifying_key != delegation.verifying_key;
        entries.skip_while(|entry| is_other_key(entry)).any(is_other_key)
    }

    /// Returns every key that has had a delegation, also if it is expired or revoked.
    pub fn iter_keys(&self) -> impl Iterator<Item = &DelegatedKey> {
        self.file.delegated_keys.iter()
    }

    /// Returns the other names under which the keys of `hosts` are recorded.
    pub fn list_former_host_names(&self, hosts: &[String]) -> Vec<String> {
        let host_entries = self.iter_keys().filter(|entry| hosts.contains(&entry.host));
        let keys = BTreeSet::from_iter(host_entries.map(|entry| entry.verifying_key));
        let entries = self.iter_keys().filter(|entry| keys.contains(&entry.verifying_key));
        entries.map(|entry| entry.host.clone()).filter(|host| !hosts.contains(host)).collect()
    }

    /// Prevents the renewal of `verifying_key`, without an entry in the statement.
    pub fn revoke_expired_key(&mut self, verifying_key: &PublicKey) {
        self.file.revoked_keys.insert(get_key_id(verifying_key));
    }

    /// Records that `hosts`, and `nodes` of the generation of `plan`, lose every key that precedes the statement.
    pub fn record_revocation(&mut self, plan: &SitePlan, nodes: &BTreeSet<NodeId>, hosts: &[String]) {
        let names = nodes.iter().map(|&node| format_node_name(plan, node));
        let names = names.chain(hosts.iter().flat_map(|host| iter_host_names(host, find_unique_address(plan, host))));
        self.file.revocation_serials.extend(names.map(|name| (name, self.statement.get_serial())));
    }

    /// Returns whether the key of `request` is unknown to the ledger, and precedes a revocation of `node` or its host.
    pub fn precedes_revocation(&self, plan: &SitePlan, node: NodeId, request: &KeyRequest) -> bool {
        let names = iter_host_names(get_host_name(plan, node), Some(plan.get_host_ip(node)));
        let names = names.chain([format_node_name(plan, node)]);
        let revocation_serial = names.filter_map(|name| self.file.revocation_serials.get(&name)).max();
        request.statement_serial < revocation_serial.copied()
            && !self.is_revoked(&request.verifying_key)
            && self.file.delegated_keys.iter().all(|entry| entry.verifying_key != request.verifying_key)
    }

    /// Records and returns a directory serial above `site_serial` and every recorded one of the generation of `plan`.
    pub fn allocate_directory_serial(&mut self, plan: &SitePlan, site_serial: u32) -> Option<u32> {
        let serial = self.file.directory_serials.entry(get_site_name(&plan.spec)).or_default();
        *serial = site_serial.max(*serial).checked_add(1)?;
        Some(*serial)
    }

    pub fn is_revoked(&self, verifying_key: &PublicKey) -> bool {
        self.file.is_revoked(verifying_key) || self.statement.is_revoked(verifying_key)
    }

    /// Signs the statement with `root`, unless it is empty, and writes both copies and then the site's statement.
    pub fn save_files(mut self, root: &SecretKey) -> Result<(), ApiError> {
        let KeyStatement { party, first_root, .. } = self.statement;
        self.file.revoked_keys.extend(self.statement.iter_revoked());
        if self.statement != KeyStatement::new(party, first_root) {
            let signed = self.file.statement.insert(Signed::sign(self.statement, root));
            let result = signed.verify_chain(&first_root);
            result.map_err(|error| ApiError::InvalidRequest(format!("{error}; see the limits in docs/keys.md")))?;
        }
        self.paths.iter().try_for_each(|path| replace_toml(path, &self.file))?;
        self.file.statement.iter().try_for_each(|signed| replace_toml(&self.site.get_key_statement_file(party), signed))
    }
}

fn get_host_name(plan: &SitePlan, node: NodeId) -> &str {
    plan.iter_nodes().find(|&(other, _)| other == node).map_or("", |(_, host)| host)
}

fn format_node_name(plan: &SitePlan, node: NodeId) -> String {
    format!("{}/{node}", get_site_name(&plan.spec))
}

/// Returns the names in `revocation_serials` of `host` and of its `address`.
fn iter_host_names(host: &str, address: Option<IpAddr>) -> impl Iterator<Item = String> {
    [format!("hosts/{host}")].into_iter().chain(address.map(|address| format!("addresses/{address}")))
}

/// Returns the address of `host`, unless `plan` has no such host or another one with that address.
fn find_unique_address(plan: &SitePlan, host: &str) -> Option<IpAddr> {
    let address = plan.iter_nodes().find(|&(_, name)| name == host).map(|(node, _)| plan.get_host_ip(node));
    address.filter(|&address| plan.group_by_host(|node| plan.get_host_ip(node) == address).len() == 1)
}

/// Raises each of `serials` to the one with its name in `other_serials`.
fn merge_serials<T: Copy + Ord>(serials: &mut BTreeMap<String, T>, other_serials: BTreeMap<String, T>) {
    for (name, serial) in other_serials {
        serials.entry(name).and_modify(|present| *present = serial.max(*present)).or_insert(serial);
    }
}
