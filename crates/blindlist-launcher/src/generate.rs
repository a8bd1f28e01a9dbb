//! Creation of a cluster directory.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::num::NonZeroUsize;
use std::path::PathBuf;

use blindlist_api::ProcessName;
use blindlist_deploy::config::{AgentFile, NodeFile, PublisherSection, WorkerSection, write_secret_toml, write_toml};
use blindlist_deploy::placement::{check_redundancy, collect_endpoints};
use blindlist_deploy::site::RootKey;
use blindlist_deploy::{Host, Placement};
use blindlist_protocol::{Deployment, DeploymentSpec, NodeId, Operator, Party, Role};
use blindlist_runtime::{OsRandom, read_clock};
use blindlist_table::Change;

use crate::ClusterError;
use crate::layout::{ClusterFile, FORMAT_VERSION, Layout, ProcessEntry};
use crate::ports::find_free_ports;

/// The `datagram_size` for server links on loopback, whose MTU is 65,536 bytes.
pub const LOOPBACK_DATAGRAM_SIZE: usize = 60_000;

const KEY_VALIDITY_SECONDS: u64 = 10 * 365 * 24 * 3600;
/// The UDP socket and the Safe Browsing API.
const AGENT_SOCKET_COUNT: usize = 2;
const LOOPBACK: IpAddr = IpAddr::V4(Ipv4Addr::LOCALHOST);

/// The first version of a cluster.
#[derive(Clone, Debug)]
pub enum InitialList {
    /// These changes, applied to the empty list.
    Changes(Vec<Change>),
    /// This many [synthetic](crate::synthetic) records. Each host derives the seed file at its first start.
    Synthetic(u64),
}

/// The choices for a new cluster other than its [`DeploymentSpec`].
#[derive(Clone, Debug)]
pub struct ClusterOptions {
    /// The first of the consecutive ports. The default, without a placement, is a free range.
    pub base_port: Option<u16>,
    /// Whether the cluster has an agent (default true). It takes one of the client leases.
    pub has_agent: bool,
    /// The first version (default empty).
    pub initial_list: InitialList,
    /// The hosts. The default is loopback.
    pub placement: Option<Placement>,
    /// The worker settings. `threads` defaults to the host's CPUs divided among its workers.
    pub worker: WorkerSection,
    /// The directory that the first publisher watches.
    pub feed_directory: Option<PathBuf>,
}

impl Default for ClusterOptions {
    fn default() -> Self {
        Self {
            base_port: None,
            has_agent: true,
            initial_list: InitialList::Changes(Vec::new()),
            placement: None,
            worker: WorkerSection::default(),
            feed_directory: None,
        }
    }
}

/// Assigns a host and consecutive ports to each process.
struct AddressPlan<'a> {
    options: &'a ClusterOptions,
    hosts: BTreeMap<ProcessName, (&'a str, IpAddr)>,
    next_port: u16,
}

impl<'a> AddressPlan<'a> {
    fn new(spec: &DeploymentSpec, options: &'a ClusterOptions) -> Result<Self, ClusterError> {
        // The set of nodes is known only to `Deployment::generate`, so a trial run enumerates them.
        let (mut names, mut socket_count) = (BTreeSet::new(), AGENT_SOCKET_COUNT);
        Deployment::generate(spec, 0, &mut OsRandom, |node, _| {
            names.insert(ProcessName::from(node));
            socket_count += 1;
            SocketAddr::new(LOOPBACK, 0)
        })?;
        names.insert(ProcessName::Agent);
        let port_count = socket_count + names.len();
        let mut hosts = BTreeMap::new();
        if let Some(placement) = &options.placement {
            let addresses = placement.resolve_addresses()?;
            hosts.extend(
                placement.assign_hosts(&names)?.into_iter().map(|(name, host)| (name, (host, addresses[host]))),
            );
            let nodes: Vec<_> = hosts.iter().filter_map(|(name, &(host, _))| Some((name.get_node()?, host))).collect();
            check_redundancy(&nodes, spec.generation.frontends_per_client)?;
        }
        let next_port = options.base_port.map_or_else(|| find_free_ports(port_count), Ok)?;
        if next_port == 0 || usize::from(next_port) + port_count > usize::from(u16::MAX) {
            let limit = usize::from(u16::MAX).saturating_sub(port_count);
            let message = format!("base_port is {next_port}; expected 1 to {limit}, for {port_count} ports");
            return Err(ClusterError::InvalidRequest(message));
        }
        Ok(Self { options, hosts, next_port })
    }

    fn allocate_address(&mut self, name: ProcessName) -> SocketAddr {
        self.next_port += 1;
        SocketAddr::new(self.hosts.get(&name).map_or(LOOPBACK, |host| host.1), self.next_port - 1)
    }

    fn get_host(&self, name: ProcessName) -> Option<&'a Host> {
        self.options.placement.as_ref()?.hosts.get(self.hosts.get(&name)?.0)
    }

    fn create_entry(&mut self, name: ProcessName, addresses: Vec<SocketAddr>) -> ProcessEntry {
        let mut management_address = self.allocate_address(name);
        if !self.options.placement.as_ref().is_some_and(|placement| placement.expose_management) {
            management_address.set_ip(LOOPBACK);
        }
        ProcessEntry { name, host: self.hosts.get(&name).map(|host| host.0.to_owned()), addresses, management_address }
    }

    fn get_worker_section(&self, name: ProcessName) -> WorkerSection {
        let threads: Option<NonZeroUsize> = self.get_host(name).and_then(|host| host.worker_threads);
        WorkerSection { threads: threads.or(self.options.worker.threads), ..self.options.worker.clone() }
    }
}

/// Writes the keys and the configuration of every process, but not `cluster.toml`, whose contents it returns.
pub(crate) fn write_configuration(
    layout: &Layout,
    spec: &DeploymentSpec,
    options: &ClusterOptions,
) -> Result<ClusterFile, ClusterError> {
    let mut plan = AddressPlan::new(spec, options)?;
    let creation_time = read_clock().unix_seconds;
    let mut deployment = Deployment::generate(spec, creation_time + KEY_VALIDITY_SECONDS, &mut OsRandom, |node, _| {
        plan.allocate_address(node.into())
    })?;
    for operator in Operator::BOTH {
        let index = operator.index();
        let endpoints = collect_endpoints(operator, &deployment.topologies[index], |node| plan.get_host(node.into()))?;
        let directory = deployment.directories[index].get_unverified().clone();
        deployment.directories[index] = directory.sign_with_endpoints(endpoints, &deployment.root_secrets[index]);
    }
    write_shared_files(layout, &deployment)?;
    write_toml(&layout.get_public_file("spec"), spec)?;
    let mut processes = Vec::new();
    for (&node, secret) in &deployment.secrets {
        let config = deployment.get_node_config(node);
        config.validate(node.role, secret, creation_time)?;
        let mut addresses = config.get_addresses()?;
        if node.role == Role::Frontend {
            addresses.reverse();
        }
        let entry = plan.create_entry(node.into(), addresses);
        let file = create_node_file(node, &entry, spec, &plan);
        let path = layout.get_config_file(entry.name);
        write_toml(&path, &file)?;
        write_secret_toml(&path.with_file_name(&file.secret_file), secret)?;
        processes.push(entry);
    }
    if options.has_agent && (options.placement.is_none() || plan.hosts.contains_key(&ProcessName::Agent)) {
        let addresses = vec![plan.allocate_address(ProcessName::Agent)];
        let entry = plan.create_entry(ProcessName::Agent, addresses);
        write_toml(&layout.get_config_file(entry.name), &create_agent_file(&entry, spec, &mut plan))?;
        processes.push(entry);
    }
    let synthetic_count = match options.initial_list {
        InitialList::Synthetic(count) => Some(count),
        InitialList::Changes(_) => None,
    };
    Ok(ClusterFile { format_version: FORMAT_VERSION, creation_time, synthetic_count, processes })
}

fn write_shared_files(layout: &Layout, deployment: &Deployment) -> Result<(), ClusterError> {
    write_toml(&layout.get_public_file("trust"), &deployment.trust)?;
    write_toml(&layout.get_public_file("replication"), &deployment.replication)?;
    write_toml(&layout.get_public_file("client"), &deployment.get_client_config())?;
    for operator in Operator::BOTH {
        let index = operator.index();
        write_toml(&layout.get_public_file(&format!("{operator}-topology")), &deployment.topologies[index])?;
        write_toml(&layout.get_public_file(&format!("{operator}-directory")), &deployment.directories[index])?;
    }
    for (party, root_key) in Party::ALL.into_iter().zip(deployment.root_secrets.clone()) {
        write_secret_toml(&layout.root.join(format!("roots/{party}.toml")), &RootKey { root_key })?;
    }
    Ok(())
}

fn create_node_file(node: NodeId, entry: &ProcessEntry, spec: &DeploymentSpec, plan: &AddressPlan) -> NodeFile {
    let (paths, name) = (Layout::new_relative(), entry.name);
    let get_operator_file = |stem| paths.get_public_file(&format!("{}-{stem}", node.party));
    NodeFile {
        secret_file: "secret.toml".into(),
        trust_file: paths.get_public_file("trust"),
        replication_file: matches!(node.role, Role::Publisher | Role::Store)
            .then(|| paths.get_public_file("replication")),
        topology_file: (node.role != Role::Publisher).then(|| get_operator_file("topology")),
        directory_file: (node.role == Role::Frontend).then(|| get_operator_file("directory")),
        peer_directory_file: (node.party.operator().filter(|_| node.role == Role::Frontend))
            .map(|operator| paths.get_public_file(&format!("{}-directory", operator.other()))),
        data_directory: paths.get_data_directory(name),
        management_address: Some(entry.management_address),
        partition_file: Some(paths.get_run_file(name, "partitioned")),
        worker: (node.role == Role::Worker).then(|| plan.get_worker_section(name)),
        publisher: (node.role == Role::Publisher).then(|| PublisherSection {
            api_socket: paths.get_run_file(name, "sock"),
            feed_directory: plan.options.feed_directory.clone(),
            filter_directory: spec.generation.prefilter_bits.map(|_| paths.get_filter_directory()),
            ..PublisherSection::default()
        }),
        ..plan.get_host(name).map(|host| host.create_node_defaults(node)).unwrap_or_default()
    }
}

fn create_agent_file(entry: &ProcessEntry, spec: &DeploymentSpec, plan: &mut AddressPlan) -> AgentFile {
    let (paths, address) = (Layout::new_relative(), entry.addresses[0]);
    let bind_ip = plan.get_host(entry.name).and_then(|host| host.bind_ip).unwrap_or(address.ip());
    AgentFile {
        client_file: paths.get_public_file("client"),
        api_socket: paths.get_run_file(entry.name, "sock"),
        safe_browsing_address: Some(SocketAddr::new(LOOPBACK, plan.allocate_address(entry.name).port())),
        bind_address: Some(SocketAddr::new(bind_ip, address.port())),
        management_address: Some(entry.management_address),
        filter_source: spec.generation.prefilter_bits.map(|_| paths.get_filter_directory().display().to_string()),
        filter_mirrors: Vec::new(),
        state_directory: Some(paths.get_data_directory(entry.name)),
        partition_file: Some(paths.get_run_file(entry.name, "partitioned")),
        ..AgentFile::default()
    }
}
