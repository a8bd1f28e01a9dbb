//! The agent: one client that holds its links from boot to shutdown and answers local programs.

mod api;
pub mod filter_loader;
mod native_messaging;
mod safe_browsing;

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::path::PathBuf;

use anyhow::{Context, Result};
use blindlist_client::{ClientNode, ClientOptions, ClientStatus};
use blindlist_cluster::ProcessName;
use blindlist_cluster::config::{AgentFile, read_toml};
use blindlist_cluster::management::Health;
use blindlist_protocol::{ClientConfig, Trust};
use blindlist_runtime::{OsRandom, lower_thread_priority, read_clock};
use serde_json::json;

use self::filter_loader::{FilterSource, load_filter_files};
pub use self::native_messaging::relay_messages;
pub use self::safe_browsing::FIND_PATH;
use crate::service::{Service, spawn_thread};

#[derive(clap::Args)]
pub struct Arguments {
    /// The agent's TOML configuration file
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
}

pub fn run_agent(arguments: Arguments) -> Result<()> {
    let file = AgentFile::read(&arguments.config)?;
    let config: ClientConfig = read_toml(&file.client_file)?;
    let trust = Trust::new(&config.trust)?;
    let has_prefilter = trust.generation().prefilter_bits.is_some();
    let (mut node, checker) = ClientNode::new(&config, ClientOptions::default(), Box::new(OsRandom), read_clock())?;
    let bind_address = file.bind_address.unwrap_or_else(|| choose_bind_address(&config));
    let service = Service::new(ProcessName::Agent, &[bind_address], file.partition_file)?;
    service.handle_reload(|| tracing::warn!("the agent reads its configuration only at start"))?;
    if has_prefilter {
        let source = file.filter_source.context("the generation has a prefilter, so filter_source is required")?;
        let (source, checker) = (FilterSource::new(&source, &arguments.config), checker.clone());
        spawn_thread("filter-loader", move || {
            lower_thread_priority();
            load_filter_files(&source, &trust, &checker);
        })?;
    }
    api::serve_checks(&file.api_socket, checker.clone())?;
    if let Some(address) = file.safe_browsing_address {
        safe_browsing::serve_safe_browsing(address, &file.api_socket)?;
    }
    let get_status = move || describe_status(&checker.get_status(read_clock()), has_prefilter);
    service.serve_management(file.management_address, Box::new(get_status))?;
    service.run_node(&mut node, |_| {})
}

/// Leaves out `queued_lookups`: it shows the user's activity, and every local user can read the endpoint.
fn describe_status(status: &ClientStatus, has_prefilter: bool) -> (Health, serde_json::Value) {
    let ClientStatus { version, is_connected, queue_capacity, filter_version, needs_filter_file, slots, .. } = status;
    let can_answer = if has_prefilter { filter_version == version } else { slots.on_time + slots.late > 0 };
    let health = Health { is_ready: *is_connected && version.is_some() && can_answer, version: *version };
    let details = json!({
        "is_connected": is_connected,
        "queue_capacity": queue_capacity,
        "filter_version": filter_version,
        "needs_filter_file": needs_filter_file,
        "slots": slots,
    });
    (health, details)
}

/// An IPv6 socket reaches both families, but not every machine has IPv6.
fn choose_bind_address(config: &ClientConfig) -> SocketAddr {
    let groups = config.directories.iter().flat_map(|directory| &directory.get_unverified().groups);
    let has_ipv6 = groups.flat_map(|group| &group.frontends).any(SocketAddr::is_ipv6);
    SocketAddr::new(if has_ipv6 { IpAddr::V6(Ipv6Addr::UNSPECIFIED) } else { Ipv4Addr::UNSPECIFIED.into() }, 0)
}
