//! Liveness: no refusal while the faults are tolerated, and recovery without a person after all others.

use blindlist_client::{CheckUpdate, Refusal};
use blindlist_protocol::Role;
use blindlist_runtime::Time;
use blindlist_runtime::simulation::HostId;
use blindlist_url::hash_expression;

use crate::Cluster;
use crate::collisions::PREFIX_SIZE;
use crate::ledger::Ledger;
use crate::workload::{PendingCheck, list_url_expressions};

/// Fails if `check` was submitted at or after `strict_since`, from when no refusal is expected.
///
/// Only a striped detail may time out, and only beside a false match, whose lookups every new version repeats.
/// Returns whether the refusal has that exemption.
pub(crate) fn check_no_refusal(
    cluster: &Cluster,
    ledger: &Ledger,
    strict_since: Option<Time>,
    check: &PendingCheck,
    reason: Refusal,
) -> Result<bool, String> {
    if strict_since.is_none_or(|start| check.submit_time < start) {
        return Ok(false);
    }
    let is_striped = cluster.get_client(check.client).is_some_and(|client| client.node.link_profile().stripe_count > 1);
    let version_number = cluster.get_client_status(check.client).and_then(|status| status.version);
    if reason == Refusal::Timeout
        && is_striped
        && version_number > check.version_number
        && check.provisional_updates.iter().any(|event| matches!(event.update, CheckUpdate::FirstMatch { .. }))
        && has_false_match(ledger, check)
    {
        return Ok(true);
    }
    let age = cluster.get_time() - check.submit_time;
    Err(format!("{} refused {} after {age:?}: {reason}", cluster.get_name(check.client), check.url))
}

/// Returns whether a version since that of the client has another record with the prefix of an expression of `check`.
fn has_false_match(ledger: &Ledger, check: &PendingCheck) -> bool {
    let hashes = Vec::from_iter(list_url_expressions(&check.url).iter().map(|expression| hash_expression(expression)));
    let lists = ledger.iter_numbers(check.version_number.unwrap_or(0)..).filter_map(|number| ledger.get_list(number));
    lists
        .flat_map(|list| list.keys())
        .any(|listed| hashes.iter().any(|hash| hash != listed && hash[..PREFIX_SIZE] == listed[..PREFIX_SIZE]))
}

/// Returns the real and dummy slots of the running clients that were not verified within the deadline.
pub(crate) fn count_failed_slots(cluster: &Cluster) -> u64 {
    let statuses = cluster.list_clients().into_iter().filter_map(|host| cluster.get_client_status(host));
    statuses.map(|status| status.slots.late + status.slots.refused + status.slots.lost + status.slots.invalid).sum()
}

/// Returns the hosts that do not serve, or that lack the version `number`. One serving publisher suffices.
pub(crate) fn list_unrecovered_hosts(cluster: &Cluster, number: u64) -> Vec<HostId> {
    let has_leader = || cluster.list_role(Role::Publisher).into_iter().any(|host| cluster.is_serving(host));
    let is_recovered = |host| match cluster.get_node_id(host).map(|node| node.role) {
        Some(Role::Publisher) => has_leader(),
        _ if !cluster.is_serving(host) => false,
        Some(Role::Store) => cluster
            .get_store_status(host)
            .is_some_and(|status| status.replica.is_history_complete && status.saved_version >= Some(number)),
        Some(Role::Worker) => {
            cluster.get_worker_status(host).is_some_and(|status| status.held_versions.last() >= Some(&number))
        }
        Some(Role::Frontend) => cluster
            .get_frontend_status(host)
            .is_some_and(|status| status.versions.iter().any(|version| version.number >= number)),
        None => cluster.get_client_status(host).is_some_and(|status| {
            let needs_filter = cluster.link_profile().prefilter_bits.is_some() && cluster.serves_filter_files;
            let has_filter = !needs_filter || status.filter_version >= Some(number);
            status.version >= Some(number) && has_filter
        }),
    };
    cluster.list_hosts().into_iter().filter(|&host| !is_recovered(host)).collect()
}
