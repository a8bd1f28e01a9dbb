//! The hosts and ports of a site's nodes.

use std::collections::BTreeMap;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};

use blindlist_api::{ApiError, ProcessName};
use blindlist_protocol::{
    CellMembers, DeploymentSpec, NodeId, Role, STORE_COUNT, SocketPurpose, Topology, create_topology,
};

use super::SiteFile;
use crate::redundancy::{check_hosts, check_zones};
use crate::{Host, Placement};

const PORTS_PER_NODE: usize = 2;

/// Where one node runs.
#[derive(Clone, Debug)]
struct Location {
    host: String,
    ip: IpAddr,
    /// The internal UDP port and the management TCP port. The next UDP port faces clients or other parties.
    port: u16,
}

/// A site's files, resolved to one location per node.
#[derive(Clone, Debug)]
pub struct SitePlan {
    /// The contents of `site.toml`.
    pub file: SiteFile,
    /// The publisher's spec, with the site's own settings.
    pub spec: DeploymentSpec,
    locations: BTreeMap<NodeId, Location>,
}

impl SitePlan {
    /// Assigns every node of the party of `file` its host and its addresses.
    pub fn new(file: SiteFile, spec: DeploymentSpec) -> Result<Self, ApiError> {
        spec.validate()?;
        check_references(&file, &spec).map_err(ApiError::InvalidRequest)?;
        let port_indices = assign_port_indices(&file, &spec);
        let placement = Placement { hosts: file.hosts.clone(), ..Placement::default() };
        let hosts = placement.assign_hosts(&port_indices.keys().copied().map(ProcessName::from).collect())?;
        let addresses = placement.resolve_addresses()?;
        let locate = |(node, port_index): (NodeId, usize)| {
            let (host, port) = (hosts[&node.into()], usize::from(file.base_port) + PORTS_PER_NODE * port_index);
            if file.base_port == 0 || port + PORTS_PER_NODE > 1 << 16 {
                return Err(ApiError::InvalidRequest(format!(
                    "base_port {} gives {node} port {port}; expected 1 to 65534",
                    file.base_port
                )));
            }
            Ok((node, Location { host: host.to_owned(), ip: addresses[host], port: port as u16 }))
        };
        let locations = port_indices.into_iter().map(locate).collect::<Result<_, _>>()?;
        Ok(Self { file, spec, locations })
    }

    /// Returns each node of the site with the name of its host.
    pub fn iter_nodes(&self) -> impl Iterator<Item = (NodeId, &str)> {
        self.locations.iter().map(|(&node, location)| (node, location.host.as_str()))
    }

    /// Fails if the loss of a zone would stop the party, or that of a machine, unless it is a test on one loopback address.
    ///
    /// Reading a plan does not check that, so that such a site can still renew its keys.
    pub fn check_placement(&self) -> Result<(), ApiError> {
        let zones = self.locations.keys().map(|&node| (node, self.get_host(node).zone.as_deref()));
        check_zones(&Vec::from_iter(zones), &self.spec, &self.list_cell_indices())?;
        // Two names of one address are one machine.
        let hosts: BTreeMap<_, _> =
            self.locations.values().map(|location| (location.ip, location.host.as_str())).collect();
        if hosts.len() == 1 && hosts.keys().all(IpAddr::is_loopback) {
            return Ok(());
        }
        let nodes: Vec<_> = self.locations.iter().map(|(&node, location)| (node, hosts[&location.ip])).collect();
        check_hosts(&nodes, &self.spec, &self.list_cell_indices())
    }

    /// Returns the frontends of the `drained_groups` and the `drained_cells`.
    pub fn list_drained_frontends(&self) -> Vec<NodeId> {
        let is_drained = |&(node, cell_index): &(NodeId, usize)| {
            self.is_drained(node) || node.role == Role::Frontend && self.file.drained_cells.contains(&cell_index)
        };
        self.list_cell_indices().into_iter().filter(is_drained).map(|(node, _)| node).collect()
    }

    /// Returns whether `node` is a frontend of one of the `drained_groups`.
    pub fn is_drained(&self, node: NodeId) -> bool {
        let group = node.index as usize / usize::from(self.spec.generation.frontends_per_client);
        node.role == Role::Frontend && self.file.drained_groups.contains(&group)
    }

    /// Returns the index of the cell of each worker and frontend.
    pub fn list_cell_indices(&self) -> BTreeMap<NodeId, usize> {
        let topology = self.file.party.operator().zip(self.create_topology());
        topology.map(|(operator, topology)| topology.list_cell_indices(operator)).unwrap_or_default()
    }

    /// Returns the management endpoint of one of the site's nodes.
    pub fn get_management_address(&self, node: NodeId) -> SocketAddr {
        let location = &self.locations[&node];
        // Hosts with loopback addresses share a machine, on which another party may use the same port.
        let has_host_address =
            self.file.expose_management || (location.ip.is_loopback() && self.file.remote_command.is_some());
        SocketAddr::new(if has_host_address { location.ip } else { Ipv4Addr::LOCALHOST.into() }, location.port)
    }

    /// Returns the nodes that `is_selected` accepts, by the name of their host.
    pub fn group_by_host(&self, is_selected: impl Fn(NodeId) -> bool) -> BTreeMap<&str, Vec<NodeId>> {
        let mut hosts = BTreeMap::<_, Vec<_>>::new();
        self.iter_nodes()
            .filter(|&(node, _)| is_selected(node))
            .for_each(|(node, host)| hosts.entry(host).or_default().push(node));
        hosts
    }

    pub(super) fn get_host_ip(&self, node: NodeId) -> IpAddr {
        self.locations[&node].ip
    }

    pub(super) fn get_host(&self, node: NodeId) -> &Host {
        &self.file.hosts[&self.locations[&node].host]
    }

    pub(super) fn get_address(&self, node: NodeId, purpose: SocketPurpose) -> SocketAddr {
        let Location { host, ip, port } = &self.locations[&node];
        match purpose {
            SocketPurpose::Internal => SocketAddr::new(*ip, *port),
            SocketPurpose::Replication | SocketPurpose::Public => {
                SocketAddr::new(*self.file.public_addresses.get(host).unwrap_or(ip), port + 1)
            }
        }
    }

    /// Returns the operator's topology, or `None` for the publisher.
    pub(super) fn create_topology(&self) -> Option<Topology> {
        let operator = self.file.party.operator()?;
        let mut get_address = |role, index, purpose| self.get_address(NodeId::new(operator, role, index), purpose);
        let topology = create_topology(&self.spec, self.file.iter_cells(&self.spec), &mut get_address);
        Some(Topology { group_move: self.file.group_move, ..topology })
    }
}

impl SiteFile {
    pub(super) fn iter_cells(&self, spec: &DeploymentSpec) -> impl Iterator<Item = CellMembers> {
        self.cells.iter().map(|&cell| {
            let resized = self.resized_cells.iter().find(|members| members.cell == cell);
            resized.cloned().unwrap_or_else(|| CellMembers::new(spec, cell))
        })
    }

    /// Returns the number of consecutive ports that the site takes from `base_port`.
    pub fn count_ports(&self, spec: &DeploymentSpec) -> usize {
        assign_port_indices(self, spec).into_values().max().map_or(0, |index| PORTS_PER_NODE * (index + 1))
    }
}

fn check_references(file: &SiteFile, spec: &DeploymentSpec) -> Result<(), String> {
    if file.party.operator().is_some() == file.cells.is_empty() {
        return Err(format!("cells is {:?}; an operator needs at least one, and the publisher none", file.cells));
    }
    if let Some(cell) = file.cells.iter().find(|&&cell| cell > Topology::MAX_CELL_INDEX) {
        return Err(format!("cells has {cell}; expected 0 to {}", Topology::MAX_CELL_INDEX));
    }
    if let Some(cell) = file.drained_cells.iter().find(|cell| !file.cells.contains(cell)) {
        return Err(format!("drained_cells has {cell}, which is not in cells {:?}", file.cells));
    }
    let resized = file.resized_cells.iter().flat_map(|members| members.workers.iter().chain(&members.groups));
    if let Some(index) = resized.copied().find(|&index| index > Topology::MAX_MEMBER_INDEX) {
        return Err(format!("resized_cells has the index {index}; expected 0 to {}", Topology::MAX_MEMBER_INDEX));
    }
    let has_group = |group: &&usize| file.iter_cells(spec).any(|members| members.groups.contains(group));
    if let Some(group) = file.drained_groups.iter().find(|group| !has_group(group)) {
        return Err(format!("drained_groups has {group}, which no cell has"));
    }
    // A host's name becomes a file name and an argument of `remote_command`.
    let is_valid_byte = |byte: u8| byte.is_ascii_alphanumeric() || b"-_.:".contains(&byte);
    if let Some(name) =
        file.hosts.keys().find(|name| name.is_empty() || name.starts_with('-') || !name.bytes().all(is_valid_byte))
    {
        return Err(format!("hosts has {name:?}; expected a host name or an IP address"));
    }
    match file.public_addresses.keys().find(|host| !file.hosts.contains_key(*host)) {
        Some(host) => Err(format!("public_addresses has {host:?}, which is not in hosts")),
        None => Ok(()),
    }
}

/// Numbers the nodes so that adding or removing a cell or a machine changes no other node's ports.
fn assign_port_indices(file: &SiteFile, spec: &DeploymentSpec) -> BTreeMap<NodeId, usize> {
    let Some(operator) = file.party.operator() else {
        return (0..spec.publisher_count).map(|index| (NodeId::new_publisher(index), index)).collect();
    };
    let mut indices: BTreeMap<_, _> =
        (0..STORE_COUNT).map(|index| (NodeId::new(operator, Role::Store, index), index)).collect();
    let frontend_count = spec.settings.get_frontend_count(&spec.create_link_profile());
    let worker_count = spec.settings.get_worker_count();
    let member_count = usize::from(spec.generation.frontends_per_client);
    for CellMembers { workers, groups, .. } in file.iter_cells(spec) {
        let frontends = groups.into_iter().flat_map(|group| group * member_count..(group + 1) * member_count);
        let frontends = frontends.map(|index| (Role::Frontend, index, frontend_count, 0));
        for (role, index, count, offset) in
            frontends.chain(workers.into_iter().map(|index| (Role::Worker, index, worker_count, frontend_count)))
        {
            let port_index = STORE_COUNT + index / count * (frontend_count + worker_count) + offset + index % count;
            indices.insert(NodeId::new(operator, role, index), port_index);
        }
    }
    indices
}
