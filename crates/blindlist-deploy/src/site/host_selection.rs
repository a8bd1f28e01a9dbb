//! Decides which entries of the key ledger belong to given hosts, which may have been renamed or have lost nodes.

use std::collections::BTreeSet;

use blindlist_api::ApiError;
use blindlist_protocol::PublicKey;

use super::key_ledger::{DelegatedKey, KeyLedger};
use super::{RootKey, Site, SitePlan};

/// Some machines of a party, as all its generations know them.
pub(super) struct HostSelection {
    /// Their present and former names.
    pub names: Vec<String>,
    /// The keys that the other sites have delegated to them.
    keys: BTreeSet<PublicKey>,
    /// Why a site could not be read, so that some of their keys may be missing.
    pub site_error: Option<ApiError>,
}

impl HostSelection {
    pub fn contains_key(&self, entry: &DelegatedKey) -> bool {
        self.names.contains(&entry.host) || self.keys.contains(&entry.verifying_key)
    }
}

impl Site {
    /// Selects the machines that `plan` calls `names`. A host of another site is one of them if it has the name or the address.
    ///
    /// It adds the keys of the other sites to `ledger`, since the copy beside `key` may come from a backup.
    pub(super) fn select_hosts(
        &self,
        key: &RootKey,
        plan: &SitePlan,
        ledger: &mut KeyLedger,
        mut names: Vec<String>,
    ) -> Result<HostSelection, ApiError> {
        let collect_addresses = |is_selected: bool| {
            let nodes = plan.iter_nodes().filter(|&(_, host)| names.iter().any(|name| name == host) == is_selected);
            BTreeSet::from_iter(nodes.map(|(node, _)| plan.get_host_ip(node)))
        };
        let (addresses, other_addresses) = (collect_addresses(true), collect_addresses(false));
        let mut other_names = BTreeSet::from_iter(plan.file.hosts.keys().cloned());
        let (mut keys, mut aliases, mut site_error) = (BTreeSet::new(), Vec::new(), None);
        let mut own_names = names.clone();
        own_names.extend(self.list_names_of_current_keys(plan, ledger, &names));
        let sites = if names.is_empty() { Vec::new() } else { self.list_other_sites(plan.file.party)? };
        for site in sites {
            let result = site.and_then(|(site, _)| {
                let other_plan = site.read_plan()?;
                ledger.adopt_keys(KeyLedger::open_with_delegations(&site, key, &other_plan)?, &other_plan);
                Ok((site, other_plan))
            });
            let Ok((site, other_plan)) = result.map_err(|error| site_error = Some(error)) else { continue };
            for (node, host) in other_plan.iter_nodes() {
                let address = other_plan.get_host_ip(node);
                // An address that several hosts share, as in a test on loopback, identifies none of them.
                let has_address = addresses.contains(&address) && !other_addresses.contains(&address);
                if has_address || names.iter().any(|name| name == host) {
                    keys.extend(site.read_delegated_key(node).ok());
                    // The name may be another machine's in this site, so it selects the node's earlier keys only there.
                    let generation = other_plan.spec.generation.number;
                    let entries =
                        ledger.iter_keys().filter(|entry| (entry.generation, entry.node) == (generation, node));
                    let entries = entries.filter(|entry| entry.host == host && entry.address == Some(address));
                    keys.extend(entries.map(|entry| entry.verifying_key));
                    aliases.push(host.to_owned());
                } else if !addresses.contains(&address) && !own_names.iter().any(|name| name == host) {
                    other_names.insert(host.to_owned());
                }
            }
        }
        names.extend(aliases.into_iter().filter(|alias| !other_names.contains(alias)));
        // A key with two names shows a renaming, or a move of its node if another machine has one of them now.
        loop {
            let mut former_names = ledger.list_former_host_names(&names);
            former_names.retain(|name| !other_names.contains(name));
            if former_names.is_empty() {
                return Ok(HostSelection { names, keys, site_error });
            }
            names.append(&mut former_names);
        }
    }

    /// Returns the names under which `ledger` has the delegated keys of the hosts `names`. Another site that gives one
    /// of them to another address may be an outdated copy.
    fn list_names_of_current_keys(&self, plan: &SitePlan, ledger: &KeyLedger, names: &[String]) -> Vec<String> {
        let nodes = plan.iter_nodes().filter(|&(_, host)| names.iter().any(|name| name == host));
        let keys = BTreeSet::from_iter(nodes.filter_map(|(node, _)| self.read_delegated_key(node).ok()));
        ledger.iter_keys().filter(|entry| keys.contains(&entry.verifying_key)).map(|entry| entry.host.clone()).collect()
    }
}
