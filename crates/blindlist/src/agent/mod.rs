//! The agent: one client that holds its links from boot to shutdown and answers local programs.

mod api;
mod backlog;
mod canary;
mod clients;
pub mod filter_loader;
mod native_messaging;
mod safe_browsing;

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::Result;
use blindlist_client::ClientStatus;
use blindlist_cluster::ProcessName;
use blindlist_cluster::config::AgentFile;
use blindlist_cluster::management::Health;
use serde_json::json;

use self::canary::Canary;
use self::clients::{ActiveChecker, ClientSettings, ClientSupervisor, PreparedClient};
pub use self::native_messaging::relay_messages;
pub use self::safe_browsing::FIND_PATH;
use crate::service::Service;

const SUPERVISION_INTERVAL: Duration = Duration::from_millis(250);

#[derive(clap::Args)]
pub struct Arguments {
    /// The agent's TOML configuration file
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
}

pub fn run_agent(arguments: Arguments) -> Result<()> {
    backlog::fix_mmap_threshold();
    let file = AgentFile::read(&arguments.config)?;
    let settings = ClientSettings::read(&file)?;
    let bind_address = file.bind_address.unwrap_or_else(|| settings.choose_bind_address());
    let service = Service::new(ProcessName::Agent, &[bind_address], file.partition_file)?;
    let reload_flag = Arc::new(AtomicBool::new(false));
    let handler_flag = Arc::clone(&reload_flag);
    service.handle_reload(move || handler_flag.store(true, Ordering::Relaxed))?;
    let client = PreparedClient::new(settings, &arguments.config)?;
    let checker = client.create_active_checker();
    api::serve_checks(&file.api_socket, checker.clone())?;
    if let Some(address) = file.safe_browsing_address {
        safe_browsing::serve_safe_browsing(address, &file.api_socket, checker.clone())?;
    }
    let canary = file.canary.map(|section| Canary::start(section, checker.clone())).transpose()?;
    let status_checker = checker.clone();
    service.serve_management(
        file.management_address,
        Box::new(move || describe_status(&status_checker, canary.as_ref())),
    )?;
    let (driver, stop_flag) = service.into_parts();
    let mut supervisor = ClientSupervisor::start(arguments.config, client, checker, driver)?;
    while !stop_flag.load(Ordering::Relaxed) {
        std::thread::sleep(SUPERVISION_INTERVAL);
        supervisor.supervise_clients(reload_flag.swap(false, Ordering::Relaxed))?;
    }
    tracing::info!("agent stopped");
    Ok(())
}

/// Leaves out `queued_lookups`: it shows the user's activity, and every local user can read the endpoint.
fn describe_status(checker: &ActiveChecker, canary: Option<&Canary>) -> (Health, serde_json::Value) {
    let (status, generation) = checker.get_status();
    let ClientStatus { version, is_connected, queue_capacity, filter_version, needs_filter_file, slots, .. } = &status;
    let can_answer =
        if generation.prefilter_bits.is_some() { filter_version == version } else { slots.on_time + slots.late > 0 };
    let health = Health { is_ready: *is_connected && version.is_some() && can_answer, version: *version };
    let details = json!({
        "is_connected": is_connected,
        "queue_capacity": queue_capacity,
        "filter_version": filter_version,
        "needs_filter_file": needs_filter_file,
        "slots": slots,
        "generation": generation.number,
        "canary": canary.map(Canary::get_report),
    });
    (health, details)
}
