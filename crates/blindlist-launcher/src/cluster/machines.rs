//! Adding one machine's processes to a pool of a running cluster, and removing them.

use std::collections::BTreeMap;
use std::fs;
use std::net::{Ipv4Addr, SocketAddr};
use std::time::Duration;

use blindlist_api::ProcessName;
use blindlist_deploy::config::{NodeFile, read_toml, replace_toml};
use blindlist_deploy::pool_size::{plan_addition, plan_removal};
use blindlist_deploy::reports::RoleReport;
use blindlist_deploy::site::RootKey;
use blindlist_protocol::{
    CellMembers, CellWorker, FrontendAddresses, FrontendGroup, NodeId, Operator, Party, Role, Topology,
};
use blindlist_service::ProcessState;

use super::LocalCluster;
use crate::error::wrap_file_error;
use crate::layout::{ClusterLayout, ProcessEntry};
use crate::{ClusterError, find_free_ports};

impl LocalCluster {
    /// Starts another worker in the pool `cell_index` of `operator`, with the groups that it has the capacity for.
    /// Returns the new processes once they serve.
    pub fn add_machine(
        &mut self,
        operator: Operator,
        cell_index: usize,
        timeout: Duration,
    ) -> Result<Vec<ProcessName>, ClusterError> {
        let mut topology = self.read_pool_topology(operator)?;
        let (added, link_profile) = (plan_addition(&topology, cell_index)?, self.read_spec()?.create_link_profile());
        let member_count = usize::from(link_profile.frontends_per_client);
        let mut ports = find_free_ports(1 + 2 * member_count * added.groups.len())?..;
        let mut allocate_address =
            || SocketAddr::from((Ipv4Addr::LOCALHOST, ports.next().expect("the range is endless")));
        let cell = topology.cells.iter_mut().find(|cell| cell.index == cell_index).expect("the addition names a cell");
        let worker = CellWorker { index: added.workers[0], address: allocate_address() };
        let mut nodes = vec![(NodeId::new(operator, Role::Worker, worker.index), vec![worker.address])];
        cell.workers.push(worker);
        for &index in &added.groups {
            let create_member = |_| FrontendAddresses { internal: allocate_address(), public: allocate_address() };
            let group = FrontendGroup { index, members: (0..member_count).map(create_member).collect() };
            nodes.extend(group.iter_members().map(|(index, member)| {
                (NodeId::new(operator, Role::Frontend, index), vec![member.public, member.internal])
            }));
            cell.groups.push(group);
        }
        topology.validate(&link_profile)?;
        let names = Vec::from_iter(nodes.iter().map(|&(node, _)| ProcessName::from(node)));
        nodes.into_iter().try_for_each(|(node, addresses)| self.create_node(node, addresses))?;
        self.save_topology(operator, &topology)?;
        self.start_processes(&names)?;
        self.wait_for_processes(&names, timeout)?;
        // Clients learn of the new groups only once those serve.
        if !added.groups.is_empty() {
            self.save_directory(operator, &topology)?;
        }
        Ok(names)
    }

    /// Stops a pool's `worker`, by default the last of `operator`, and the groups for which the others lack the capacity.
    /// It deletes their files, and returns their names.
    pub fn remove_machine(
        &mut self,
        operator: Operator,
        worker_index: Option<usize>,
        timeout: Duration,
    ) -> Result<Vec<ProcessName>, ClusterError> {
        let mut topology = self.read_pool_topology(operator)?;
        let last_index = topology.cells.iter().flat_map(|cell| &cell.workers).map(|worker| worker.index).max();
        let CellMembers { workers, groups, .. } = plan_removal(&topology, worker_index.or(last_index).as_slice())?;
        let mut names = vec![ProcessName::from(NodeId::new(operator, Role::Worker, workers[0]))];
        for cell in &mut topology.cells {
            cell.workers.retain(|worker| !workers.contains(&worker.index));
            for group in cell.groups.extract_if(.., |group| groups.contains(&group.index)) {
                names.extend(
                    group
                        .iter_members()
                        .map(|(index, _)| ProcessName::from(NodeId::new(operator, Role::Frontend, index))),
                );
            }
        }
        if !groups.is_empty() {
            self.save_directory(operator, &topology)?;
            self.wait_for_nodes(&names[1..], timeout, "hand its clients over", |report| {
                matches!(report, RoleReport::Frontend(report) if !report.directory.has_own_group && report.lease_count == 0)
            })?;
        }
        replace_toml(&self.get_topology_file(operator), &topology)?;
        // The worker answers the keys in flight until no frontend has a link to it.
        let remaining = Vec::from_iter(self.get_process_names().into_iter().filter(|name| !names.contains(name)));
        self.reload_processes(&remaining)?;
        self.wait_for_nodes(&remaining, timeout, "reload", |report| {
            !matches!(report, RoleReport::Frontend(report) if report.peer_traffic.iter().any(|link| names.contains(&link.peer.into())))
        })?;
        self.stop_processes(&names)?;
        self.file.processes.retain(|entry| !names.contains(&entry.name));
        replace_toml(&self.layout.get_cluster_file(), &self.file)?;
        for &name in &names {
            let paths = [self.get_data_directory(name), self.get_config_path(name).with_file_name("")];
            for path in paths.into_iter().filter(|path| path.exists()) {
                fs::remove_dir_all(&path).map_err(wrap_file_error("remove", &path))?;
            }
        }
        Ok(names)
    }

    /// Returns the index of the cell of each worker and frontend.
    pub fn read_cell_indices(&self) -> Result<BTreeMap<NodeId, usize>, ClusterError> {
        let mut indices = BTreeMap::new();
        for operator in Operator::BOTH {
            indices.extend(read_toml::<Topology>(&self.get_topology_file(operator))?.list_cell_indices(operator));
        }
        Ok(indices)
    }

    fn read_pool_topology(&self, operator: Operator) -> Result<Topology, ClusterError> {
        if self.file.processes.iter().any(|entry| entry.host.is_some()) {
            return Err(ClusterError::InvalidRequest(
                "a cluster with a placement has a fixed set of machines; to change them, deploy it with `blindlist init` \
                 and run `init add-machine` or `init remove-machine`".into(),
            ));
        }
        Ok(read_toml(&self.get_topology_file(operator))?)
    }

    fn read_root_key(&self, party: Party) -> Result<RootKey, ClusterError> {
        Ok(RootKey::read(&self.layout.get_root_key_file(party))?)
    }

    /// Writes the files of `node` like those of the first node with its role. Its management port is that of its last address.
    fn create_node(&mut self, node: NodeId, addresses: Vec<SocketAddr>) -> Result<(), ClusterError> {
        let mut nodes = self.file.processes.iter().filter_map(|entry| entry.name.get_node());
        let sibling =
            nodes.find(|other| (other.party, other.role) == (node.party, node.role)).expect("a cell has both roles");
        let (name, paths, management_address) =
            (node.into(), ClusterLayout::new_relative(), addresses[addresses.len() - 1]);
        let file = NodeFile {
            data_directory: paths.get_data_directory(name),
            partition_file: Some(paths.get_run_file(name, "partitioned")),
            management_address: Some(management_address),
            ..read_toml(&self.get_config_path(sibling))?
        };
        replace_toml(&self.get_config_path(name), &file)?;
        self.get_site().create_node_secret(&self.read_root_key(node.party)?, node, sibling)?;
        // The first version is of no use to a worker that joins later.
        self.mark_seeded(name)?;
        self.file.processes.retain(|entry| entry.name != name);
        self.file.processes.push(ProcessEntry { name, host: None, addresses, management_address });
        Ok(())
    }

    fn save_topology(&self, operator: Operator, topology: &Topology) -> Result<(), ClusterError> {
        replace_toml(&self.layout.get_cluster_file(), &self.file)?;
        replace_toml(&self.get_topology_file(operator), topology)?;
        self.reload_processes(&self.get_process_names())
    }

    fn save_directory(&self, operator: Operator, topology: &Topology) -> Result<(), ClusterError> {
        self.get_site().replace_directory(&self.read_root_key(operator.into())?, operator, topology)?;
        self.reload_processes(&self.get_process_names())
    }

    fn reload_processes(&self, names: &[ProcessName]) -> Result<(), ClusterError> {
        names.iter().filter(|name| name.get_node().is_some()).try_for_each(|&name| self.reload_process(name))
    }

    /// Waits until each node of `names` meets a condition, or is stopped or paused.
    fn wait_for_nodes(
        &self,
        names: &[ProcessName],
        timeout: Duration,
        condition: &str,
        is_met: impl Fn(&RoleReport) -> bool,
    ) -> Result<(), ClusterError> {
        self.wait_until(timeout, || {
            for &name in
                names.iter().filter(|&&name| name.get_node().is_some() && self.get_state(name) == ProcessState::Running)
            {
                let report = self.get_process_status(name)?.report;
                if !report
                    .as_ref()
                    .and_then(|report| report.details.process.as_server())
                    .is_some_and(|server| is_met(&server.role))
                {
                    return Ok(Some(format!("{name} to {condition} (log: {})", self.get_log_path(name).display())));
                }
            }
            Ok(None)
        })
    }
}
