//! Creation of a cluster directory: the steps of `init`, for all three parties in one site directory.

use std::collections::BTreeSet;
use std::fs;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};

use blindlist_api::ProcessName;
use blindlist_deploy::config::{AgentFile, NodeFile, PublisherSection, WorkerSection, write_toml};
use blindlist_deploy::site::{DeploymentDirectory, KeyMode, RootKey, SiteFile, SitePlan};
use blindlist_deploy::{Host, Placement};
use blindlist_protocol::{DeploymentSpec, NodeId, Party, Role};
use blindlist_runtime::read_clock;
use blindlist_table::Change;

use crate::ClusterError;
use crate::error::wrap_file_error;
use crate::layout::{ClusterFile, ClusterLayout, FORMAT_VERSION, ProcessEntry};
use crate::ports::{find_free_ports, find_privileged_port};
use crate::synthetic::DetailSizes;

const KEY_VALIDITY_SECONDS: u64 = 10 * 365 * 24 * 3600;
/// The UDP socket and the management endpoint share a number.
const AGENT_PORT_COUNT: usize = 1;
const LOOPBACK: IpAddr = IpAddr::V4(Ipv4Addr::LOCALHOST);

/// The first version of a cluster.
#[derive(Clone, Debug)]
pub enum InitialList {
    /// These changes, applied to the empty list, and its encoded metadata.
    Changes(Vec<Change>, Vec<u8>),
    /// This many [synthetic](crate::synthetic) records. Each host derives the seed file at its first start.
    Synthetic(u64, DetailSizes),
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
    /// The directory that the publishers watch.
    pub feed_directory: Option<PathBuf>,
}

impl Default for ClusterOptions {
    fn default() -> Self {
        Self {
            base_port: None,
            has_agent: true,
            initial_list: InitialList::Changes(Vec::new(), Vec::new()),
            placement: None,
            worker: WorkerSection::default(),
            feed_directory: None,
        }
    }
}

/// Writes the keys and the configuration of every process, but not `cluster.toml`, whose contents it returns.
pub(crate) fn write_configuration(
    layout: &ClusterLayout,
    spec: &DeploymentSpec,
    options: &ClusterOptions,
) -> Result<ClusterFile, ClusterError> {
    spec.validate()?;
    let placement = options.placement.clone().unwrap_or_else(create_loopback_placement);
    let (plans, agent_port) = plan_sites(spec, &placement, options)?;
    let (directory, creation_time) = (layout.get_site_directory(), read_clock().unix_seconds);
    let site = DeploymentDirectory::new(&directory);
    site.write_spec(spec)?;
    plans.iter().try_for_each(|plan| sign_site(layout, &site, plan, creation_time + KEY_VALIDITY_SECONDS))?;
    let move_file =
        |name: &str, path: &Path| fs::rename(directory.join(name), path).map_err(wrap_file_error("write", path));
    let mut processes = Vec::new();
    for plan in &plans {
        site.write_node_files(plan, |node, file| relocate_node_file(node, file, options))?;
        let ticket_key_path = site.create_ticket_key()?;
        plan.iter_nodes().try_for_each(|(node, _)| site.install_delegation(node, creation_time).map(drop))?;
        // These two files have the same name in each party's site.
        fs::remove_file(&ticket_key_path).map_err(wrap_file_error("remove", &ticket_key_path))?;
        if let Some(operator) = plan.file.party.operator() {
            move_file("topology.toml", &directory.join(format!("public/{operator}-topology.toml")))?;
        }
    }
    site.write_client_file(creation_time)?;
    move_file("replication.toml", &directory.join("public/replication.toml"))?;
    ["public", "nodes"].into_iter().try_for_each(|name| move_file(name, &layout.root.join(name)))?;
    for plan in &plans {
        for (node, host) in plan.iter_nodes() {
            let loaded = NodeFile::load(&layout.get_config_file(node.into()))?;
            loaded.config.validate(&loaded.config.create_trust()?, node.role, &loaded.secret, creation_time)?;
            if node == NodeId::new_publisher(0) {
                let marker = loaded.file.get_new_list_marker();
                fs::write(&marker, []).map_err(wrap_file_error("write", &marker))?;
            }
            let mut addresses = loaded.config.get_addresses()?;
            if node.role == Role::Frontend {
                addresses.reverse();
            }
            let management_address = plan.get_management_address(node);
            processes.push(ProcessEntry { name: node.into(), host: Some(host.into()), addresses, management_address });
        }
    }
    if options.has_agent {
        processes.extend(write_agent_file(layout, spec, &placement.select_party(None)?, agent_port)?);
    }
    if options.placement.is_none() {
        processes.iter_mut().for_each(|entry| entry.host = None);
    }
    let (synthetic_count, synthetic_details) = match options.initial_list {
        InitialList::Synthetic(count, details) => (Some(count), details),
        InitialList::Changes(..) => (None, DetailSizes::default()),
    };
    Ok(ClusterFile { format_version: FORMAT_VERSION, creation_time, synthetic_count, synthetic_details, processes })
}

fn create_loopback_placement() -> Placement {
    let patterns = "publisher-* a-store-* a-worker-* a-frontend-* b-store-* b-worker-* b-frontend-* agent";
    let host =
        Host { address: Some(LOOPBACK), processes: patterns.split(' ').map(String::from).collect(), ..Host::default() };
    Placement { expose_management: false, hosts: [("localhost".into(), host)].into() }
}

/// Returns the three sites, on consecutive ports, and the agent's first port, which follows them.
fn plan_sites(
    spec: &DeploymentSpec,
    placement: &Placement,
    options: &ClusterOptions,
) -> Result<(Vec<SitePlan>, u16), ClusterError> {
    let create_file = |party| Ok(SiteFile::new(party, 0, spec, placement.select_party(Some(party))?));
    let files = Party::ALL.into_iter().map(create_file).collect::<Result<Vec<_>, ClusterError>>()?;
    let port_count = files.iter().map(|file| file.count_ports(spec)).sum::<usize>() + AGENT_PORT_COUNT;
    let mut base_port = options.base_port.map_or_else(|| find_free_ports(port_count), Ok)?;
    let limit = usize::from(u16::MAX).saturating_sub(port_count);
    if !(1..=limit).contains(&base_port.into()) {
        let message = format!("base_port is {base_port}; expected 1 to {limit}, for {port_count} ports");
        return Err(ClusterError::InvalidRequest(message));
    }
    let mut plans = Vec::new();
    for file in files {
        let plan = SitePlan::new(SiteFile { base_port, worker: options.worker.clone(), ..file }, spec.clone())?;
        // An operator on one host is a test, which cannot survive the loss of a host in any placement.
        if plan.file.hosts.len() > 1 {
            plan.check_placement()?;
        }
        base_port += plan.file.count_ports(spec) as u16;
        plans.push(plan);
    }
    Ok((plans, base_port))
}

fn sign_site(
    layout: &ClusterLayout,
    site: &DeploymentDirectory,
    plan: &SitePlan,
    not_after: u64,
) -> Result<(), ClusterError> {
    let key_path = layout.get_root_key_file(plan.file.party);
    site.create_root_key(plan.file.party, &key_path)?;
    let key = RootKey::read(&key_path)?;
    let nodes: Vec<_> = plan.iter_nodes().map(|(node, _)| node).collect();
    nodes.iter().try_for_each(|&node| site.request_delegation(node, KeyMode::Keep).map(drop))?;
    site.sign_delegations(&key, plan, &nodes, not_after)?;
    site.sign_public_file(&key, plan, not_after)?;
    site.write_addresses(plan)?;
    Ok(())
}

/// Replaces the paths of a site by those of a cluster directory.
fn relocate_node_file(node: NodeId, file: NodeFile, options: &ClusterOptions) -> NodeFile {
    let (paths, name) = (ClusterLayout::new_relative(), node.into());
    NodeFile {
        replication_file: file.replication_file.map(|_| paths.get_public_file("replication")),
        topology_file: file.topology_file.map(|_| paths.get_public_file(&format!("{}-topology", node.party))),
        data_directory: paths.get_data_directory(name),
        partition_file: Some(paths.get_run_file(name, "partitioned")),
        publisher: file.publisher.map(|section| PublisherSection {
            api_socket: paths.get_run_file(name, "sock"),
            feed_directory: options.feed_directory.clone(),
            filter_directory: section.filter_directory.map(|_| paths.get_filter_directory()),
            ..section
        }),
        ..file
    }
}

/// Writes nothing if `placement` has no agent.
fn write_agent_file(
    layout: &ClusterLayout,
    spec: &DeploymentSpec,
    placement: &Placement,
    port: u16,
) -> Result<Option<ProcessEntry>, ClusterError> {
    let (paths, name) = (ClusterLayout::new_relative(), ProcessName::Agent);
    let Some(host) = placement.assign_hosts(&BTreeSet::from([name]))?.remove(&name) else { return Ok(None) };
    let ip = placement.resolve_addresses()?[host];
    let management_address = SocketAddr::new(if placement.expose_management { ip } else { LOOPBACK }, port);
    let file = AgentFile {
        client_file: paths.get_public_file("client"),
        api_socket: paths.get_run_file(name, "sock"),
        safe_browsing_address: find_privileged_port(port).map(|port| SocketAddr::new(LOOPBACK, port)),
        bind_address: Some(SocketAddr::new(placement.hosts[host].bind_ip.unwrap_or(ip), port)),
        management_address: Some(management_address),
        filter_source: spec.generation.prefilter_bits.map(|_| paths.get_filter_directory().display().to_string()),
        state_directory: Some(paths.get_data_directory(name)),
        partition_file: Some(paths.get_run_file(name, "partitioned")),
        ..AgentFile::default()
    };
    write_toml(&layout.get_config_file(name), &file)?;
    Ok(Some(ProcessEntry { name, host: Some(host.into()), addresses: vec![(ip, port).into()], management_address }))
}
