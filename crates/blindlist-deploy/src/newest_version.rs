//! Evidence that the data directory of a store or publisher has the newest saved version.

use std::time::{Duration, Instant};

use blindlist_api::ApiError;
use blindlist_api::management::fetch_status;
use blindlist_protocol::{Operator, Role, STORE_QUORUM};

use crate::StoreDirectories;
use crate::config::NodeFile;
use crate::reports::StatusReport;

/// A healthy node writes its files within this time after a version is saved, and hears its peers after a start.
const TIMEOUT: Duration = Duration::from_secs(5);
const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Returns the newest version in `stores`, the directory of the node `file`, once no confirmed version is newer.
pub fn confirm_newest_version(file: &NodeFile, stores: &StoreDirectories) -> Result<u64, ApiError> {
    let (deadline, mut required) = (Instant::now() + TIMEOUT, Err(String::new()));
    loop {
        required = required.or_else(|_| fetch_confirmed_version(file, stores.trust.generation().number));
        let newest = stores.list_versions().last().map(|version| version.id().number);
        let cause = match (&required, newest) {
            (Ok(required), Some(newest)) if newest >= *required => return Ok(newest),
            (Ok(required), _) => format!("the stores have saved version {required}"),
            (Err(cause), _) => cause.clone(),
        };
        if Instant::now() >= deadline {
            let newest = newest.ok_or_else(|| stores.create_empty_error())?;
            return Err(ApiError::InvalidRequest(format!(
                "{} ends at version {newest}, which may be outdated: {cause}; use another node, or pass --version {newest}",
                file.data_directory.display()
            )));
        }
        std::thread::sleep(POLL_INTERVAL);
    }
}

/// Returns a number that no confirmed version exceeds. Any quorum of an operator's stores has one that holds each.
fn fetch_confirmed_version(file: &NodeFile, generation: u32) -> Result<u64, String> {
    let address = file.management_address.ok_or("the node's file has no management_address to ask")?;
    let report: StatusReport = fetch_status(address).map_err(|error| error.to_string())?;
    let server = report.details.process.as_server().filter(|server| server.generation == generation);
    let replica = server.and_then(|server| server.role.get_replica());
    let replica = replica.ok_or(format!("{address} is not a store or publisher of generation {generation}"))?;
    let own_version = report.health.version.unwrap_or(0) + replica.versions_behind;
    let peers = replica.peers.iter().filter(|peer| peer.is_caught_up);
    let own_node = report.name.get_node().filter(|_| report.health.is_ready);
    let versions: Vec<_> = (peers.map(|peer| (peer.node, peer.saved_version.unwrap_or(0))))
        .chain(own_node.map(|node| (node, own_version)))
        .collect();
    let find_quorum_version = |operator: Operator| {
        let stores = versions.iter().filter(|(node, _)| node.role == Role::Store && node.party == operator.into());
        let mut numbers: Vec<_> = stores.map(|&(_, number)| number).collect();
        numbers.sort_unstable();
        numbers.get(STORE_QUORUM - 1).copied()
    };
    // With the minimum, an operator that reports too high a number cannot prevent backups.
    let quorum_version = Operator::BOTH.into_iter().filter_map(find_quorum_version).min();
    Ok(own_version.max(quorum_version.ok_or(format!("{} hears no quorum of stores", report.name))?))
}
