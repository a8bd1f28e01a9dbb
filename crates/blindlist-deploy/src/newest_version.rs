//! Evidence that the data directory of a store or publisher has the newest saved version.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use blindlist_api::ApiError;
use blindlist_api::management::fetch_status;
use blindlist_protocol::{NodeId, Operator, Replication, Role, STORE_QUORUM};
use blindlist_server::ReplicaStatus;

use crate::StoreDirectories;
use crate::config::{NodeFile, read_toml};
use crate::reports::StatusReport;

/// A healthy node writes its files within this time after a version is saved, and hears its peers after a start.
const TIMEOUT: Duration = Duration::from_secs(5);
const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// A status can precede a stall of the node, and the next ones can show datagrams that were queued during it. So a
/// peer's report counts as later than the first query once this many statuses have shown different datagram counts.
const CURRENT_OBSERVATION_COUNT: u32 = 5;

/// For each peer, its latest datagram count and how many different ones the statuses have shown.
type PeerObservations = BTreeMap<NodeId, (u64, u32)>;

/// Returns the newest version in `stores`, the directory of the node `file`, once no confirmed version is newer.
pub fn confirm_newest_version(file: &NodeFile, stores: &StoreDirectories) -> Result<u64, ApiError> {
    let replication = file.replication_file.as_deref().map(read_toml::<Replication>).transpose()?;
    let interval = Duration::from_millis(replication.map_or(0, |replication| replication.interval_ms).into());
    let deadline = Instant::now() + TIMEOUT + CURRENT_OBSERVATION_COUNT * interval;
    let (mut lowest_bound, mut observations) = (None, PeerObservations::new());
    loop {
        let report = fetch_replica_report(file, stores.trust.generation().number);
        if let Ok((report, ReplicaStatus { history_conflict: Some(conflict), .. })) = &report {
            return Err(ApiError::InvalidRequest(format!(
                "{} has a history conflict, so its versions are not the newest: {conflict}; keep the earlier backups",
                report.name
            )));
        }
        let bound = report.and_then(|(report, replica)| find_confirmed_version(&report, &replica, &mut observations));
        lowest_bound = lowest_bound.into_iter().chain(bound.clone().ok()).min();
        let required = lowest_bound.map_or(bound, Ok);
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

/// Returns a publisher that the node `file` is, or hears.
pub fn find_running_publisher(file: &NodeFile, stores: &StoreDirectories) -> Result<Option<NodeId>, ApiError> {
    let (report, replica) =
        fetch_replica_report(file, stores.trust.generation().number).map_err(ApiError::InvalidRequest)?;
    let is_heard = |silence_ms| Duration::from_millis(silence_ms) < TIMEOUT;
    let peers = replica.peers.iter().filter(|peer| peer.silence_ms.is_some_and(is_heard)).map(|peer| peer.node);
    Ok(peers.chain(report.name.get_node()).find(|node| node.role == Role::Publisher))
}

fn fetch_replica_report(file: &NodeFile, generation: u32) -> Result<(StatusReport, ReplicaStatus), String> {
    let address = file.management_address.ok_or("the node's file has no management_address to ask")?;
    let report: StatusReport = fetch_status(address).map_err(|error| error.to_string())?;
    let server = report.details.process.as_server().filter(|server| server.generation == generation);
    let replica = server.and_then(|server| server.role.get_replica()).cloned();
    let replica = replica.ok_or(format!("{address} is not a store or publisher of generation {generation}"))?;
    Ok((report, replica))
}

/// Returns a number that no confirmed version exceeds. Any quorum of an operator's stores has one that holds each.
fn find_confirmed_version(
    report: &StatusReport,
    replica: &ReplicaStatus,
    observations: &mut PeerObservations,
) -> Result<u64, String> {
    let own_version = report.health.version.unwrap_or(0) + replica.versions_behind;
    for traffic in &replica.peer_traffic {
        let (received_count, observation_count) = observations.entry(traffic.peer).or_default();
        *observation_count += u32::from(*received_count != traffic.received_count);
        *received_count = traffic.received_count;
    }
    let is_current = |node| observations.get(&node).is_some_and(|&(_, count)| count >= CURRENT_OBSERVATION_COUNT);
    let peers = replica.peers.iter().filter(|peer| peer.is_caught_up && is_current(peer.node));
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
