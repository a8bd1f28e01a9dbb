//! P6: overload and lost shards delay or refuse checks, but every check ends, and no queue grows without bound.

use std::collections::BTreeSet;
use std::time::Duration;

use crate::Cluster;
use crate::workload::{CALLER_COUNT, Workload};

/// A client notices an expired check within a tick and this long.
const EXPIRY_SLACK: Duration = Duration::from_millis(1100);

pub(crate) fn check_queues(cluster: &Cluster, workload: &Workload) -> Result<(), String> {
    let generation = cluster.generation();
    let mut checked_hosts = BTreeSet::new();
    // The oldest check of each client that has one.
    for check in workload.iter_pending().filter(|check| checked_hosts.insert(check.client)) {
        let host = check.client;
        let (Some(running_since), Some(client), Some(status)) =
            (cluster.get_running_since(host), cluster.get_client(host), cluster.get_client_status(host))
        else {
            continue;
        };
        // Lookups in flight return to the queue when they fail, and each caller may fill a whole share.
        let request_count = (2 * generation.deadline_ms / generation.request_interval_ms + 1) as usize;
        let bound = CALLER_COUNT * status.queue_capacity + request_count * usize::from(generation.slots_per_request);
        if status.queued_lookups > bound {
            return Err(format!(
                "{} queues {} lookups; the bound is {bound}",
                cluster.get_name(host),
                status.queued_lookups
            ));
        }
        let deadline = (check.submit_time + client.checker.get_check_timeout()).max(running_since);
        if cluster.get_time() > deadline + generation.request_interval() + EXPIRY_SLACK {
            let age = cluster.get_time() - check.submit_time;
            return Err(format!("{} has no result for {} after {age:?}", cluster.get_name(host), check.url));
        }
    }
    Ok(())
}
