//! Edits of `site.toml` that add one machine to a pool or remove one.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;

use blindlist_api::ApiError;
use blindlist_api::error::wrap_file_error;
use blindlist_protocol::{CellMembers, NodeId, Role, Topology};
use serde::Serialize;
use toml_edit::{DocumentMut, Item, Value};

use super::{DeploymentDirectory, SiteFile, SitePlan};
use crate::config::{create_invalid_file_error, read_text};
use crate::durable_file::{PUBLIC_MODE, replace_file};
use crate::pool_size::{plan_addition, plan_removal};
use crate::{Host, Placement};

/// A machine to add to a pool.
pub struct NewMachine {
    /// The name of its host.
    pub name: String,
    /// The default is the address that the name resolves to.
    pub address: Option<IpAddr>,
    /// See [`Host::zone`].
    pub zone: Option<String>,
    /// The index of the pool's cell. The default is the first cell.
    pub cell_index: Option<usize>,
}

/// A site's file and the host of each node, while both are being changed.
struct Edit<'a> {
    plan: &'a SitePlan,
    topology: Topology,
    file: SiteFile,
    hosts: BTreeMap<NodeId, String>,
}

impl DeploymentDirectory {
    /// Gives `machine` a worker and one member of each new group, and returns the new plan.
    pub fn add_machine(&self, plan: &SitePlan, machine: NewMachine) -> Result<SitePlan, ApiError> {
        let (mut edit, NewMachine { name, address, zone, cell_index }) = (Edit::new(plan)?, machine);
        if edit.file.hosts.contains_key(&name) {
            return Err(ApiError::InvalidRequest(format!("hosts already has {name:?}")));
        }
        let added = plan_addition(&edit.topology, cell_index.unwrap_or(edit.file.cells[0]))?;
        let first_index = edit.get_members(added.cell).workers[0];
        let sibling = edit.get_node(Role::Worker, first_index);
        let mut host = Host { address, zone, worker_threads: plan.get_host(sibling).worker_threads, ..Host::default() };
        let placement = Placement { hosts: [(name.clone(), host.clone())].into(), ..Placement::default() };
        host.address = placement.resolve_addresses()?.into_values().next();
        edit.file.hosts.insert(name.clone(), host);
        let members = edit.get_members(added.cell);
        members.workers.extend(&added.workers);
        members.groups.extend(&added.groups);
        // The groups that the last removal has drained are needed again.
        let groups = members.groups.clone();
        edit.file.drained_groups.retain(|group| !groups.contains(group));
        edit.hosts.insert(edit.get_node(Role::Worker, added.workers[0]), name.clone());
        for &group in &added.groups {
            for (member_index, node) in edit.list_group_members(group).into_iter().enumerate() {
                let host = if member_index == 0 { name.clone() } else { edit.select_host(added.cell, node)? };
                edit.hosts.insert(node, host);
            }
        }
        self.save_edit(edit)
    }

    /// Removes the host `name` and its workers, moves its frontends to other hosts, and drains the surplus groups.
    pub fn remove_machine(&self, plan: &SitePlan, name: &str) -> Result<SitePlan, ApiError> {
        let mut edit = Edit::new(plan)?;
        let nodes = plan.group_by_host(|_| true).remove(name);
        let nodes = nodes.ok_or_else(|| ApiError::InvalidRequest(format!("no node is on host {name:?}")))?;
        if let Some(store) = nodes.iter().find(|node| node.role == Role::Store) {
            return Err(ApiError::InvalidRequest(format!("host {name} runs {store}; move that to another host first")));
        }
        let list_nodes = |role| nodes.iter().copied().filter(move |node| node.role == role);
        let removed =
            plan_removal(&edit.topology, &Vec::from_iter(list_nodes(Role::Worker).map(|node| node.index as usize)))?;
        edit.get_members(removed.cell).workers.retain(|index| !removed.workers.contains(index));
        edit.file.drained_groups =
            Vec::from_iter(BTreeSet::from_iter(edit.file.drained_groups.iter().copied().chain(removed.groups)));
        edit.hosts.retain(|_, host| host != name);
        edit.file.hosts.remove(name);
        edit.file.public_addresses.remove(name);
        for node in list_nodes(Role::Frontend) {
            edit.hosts.insert(node, edit.select_host(removed.cell, node)?);
        }
        self.save_edit(edit)
    }

    /// Removes the `drained_groups` and their frontends.
    pub fn remove_drained_groups(&self, plan: &SitePlan) -> Result<SitePlan, ApiError> {
        let mut edit = Edit::new(plan)?;
        for group in std::mem::take(&mut edit.file.drained_groups) {
            let members = edit.list_group_members(group);
            edit.get_members(plan.list_cell_indices()[&members[0]]).groups.retain(|&index| index != group);
            edit.hosts.retain(|node, _| !members.contains(node));
        }
        self.save_edit(edit)
    }

    /// Changes only the affected values of `site.toml`, and nothing if the result is invalid or unsafe.
    fn save_edit(&self, Edit { plan, mut file, hosts, .. }: Edit<'_>) -> Result<SitePlan, ApiError> {
        let path = self.get_site_file();
        let mut document: DocumentMut =
            read_text(&path)?.parse().map_err(|error| create_invalid_file_error(&path, error))?;
        for (name, host) in &mut file.hosts {
            host.processes = hosts.iter().filter(|(_, host)| *host == name).map(|(node, _)| node.to_string()).collect();
            match plan.file.hosts.get(name) {
                None => document["hosts"][name] = create_item(&host),
                Some(old) if BTreeSet::from_iter(&old.processes) == BTreeSet::from_iter(&host.processes) => {}
                Some(_) => document["hosts"][name]["processes"] = create_item(&host.processes),
            }
        }
        for name in plan.file.hosts.keys().filter(|&name| !file.hosts.contains_key(name)) {
            for key in ["hosts", "public_addresses"] {
                document.get_mut(key).and_then(Item::as_table_like_mut).map(|table| table.remove(name));
            }
        }
        document["resized_cells"] = create_item(&file.resized_cells);
        document["drained_groups"] = create_item(&file.drained_groups);
        let new_plan = SitePlan::new(file, plan.spec.clone())?;
        new_plan
            .create_topology()
            .iter()
            .try_for_each(|topology| topology.validate(&plan.spec.create_link_profile()))?;
        new_plan.check_placement()?;
        replace_file(&path, document.to_string().as_bytes(), PUBLIC_MODE).map_err(wrap_file_error("write", &path))?;
        Ok(new_plan)
    }
}

fn create_item(value: &impl Serialize) -> Item {
    let text = toml::Value::try_from(value).expect("the value is part of a site's file").to_string();
    Item::Value(text.parse::<Value>().expect("the text is a TOML value"))
}

impl<'a> Edit<'a> {
    fn new(plan: &'a SitePlan) -> Result<Self, ApiError> {
        let topology =
            plan.create_topology().ok_or_else(|| ApiError::InvalidRequest("the publisher has no pool".into()))?;
        let hosts = plan.iter_nodes().map(|(node, host)| (node, host.to_owned())).collect();
        Ok(Self { plan, topology, file: plan.file.clone(), hosts })
    }

    fn get_node(&self, role: Role, index: usize) -> NodeId {
        NodeId { party: self.file.party, role, index: index as u32 }
    }

    fn list_group_members(&self, group: usize) -> Vec<NodeId> {
        let count = usize::from(self.plan.spec.generation.frontends_per_client);
        (group * count..(group + 1) * count).map(|index| self.get_node(Role::Frontend, index)).collect()
    }

    /// Returns the entry of `resized_cells` for the existing cell `cell_index`, which it creates if necessary.
    fn get_members(&mut self, cell_index: usize) -> &mut CellMembers {
        let cells = &mut self.file.resized_cells;
        let position = cells.iter().position(|members| members.cell == cell_index).unwrap_or_else(|| {
            cells.extend(self.topology.find_cell(cell_index).map(CellMembers::from));
            cells.len() - 1
        });
        &mut cells[position]
    }

    /// Returns the pool's machine with the fewest frontends, in another zone than the other member of the group of `frontend`.
    fn select_host(&self, cell_index: usize, frontend: NodeId) -> Result<String, ApiError> {
        let group = frontend.index as usize / usize::from(self.plan.spec.generation.frontends_per_client);
        let members = self.list_group_members(group);
        let get_domain = |name: &'_ String| self.file.hosts[name].zone.clone().unwrap_or_else(|| name.clone());
        let taken = Vec::from_iter(members.iter().filter_map(|member| self.hosts.get(member)).map(get_domain));
        let cells = self.file.resized_cells.iter().filter(|members| members.cell == cell_index);
        let machines =
            cells.flat_map(|members| &members.workers).map(|&index| &self.hosts[&self.get_node(Role::Worker, index)]);
        let count_frontends = |name: &&String| {
            self.hosts.iter().filter(|(node, host)| node.role == Role::Frontend && host == name).count()
        };
        let host = machines.filter(|name| !taken.contains(&get_domain(name))).min_by_key(count_frontends);
        host.cloned().ok_or_else(|| {
            ApiError::InvalidRequest(format!(
                "no machine of the pool can run {frontend} apart from the other member of its group"
            ))
        })
    }
}
