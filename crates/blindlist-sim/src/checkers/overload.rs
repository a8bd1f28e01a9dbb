//! P6: overload and lost shards delay or refuse checks, but every check ends, and no queue grows without bound.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::Cluster;
use crate::ledger::Ledger;
use crate::workload::{CALLER_COUNT, Workload};

/// A client notices an expired check within a tick and this long.
const EXPIRY_SLACK: Duration = Duration::from_millis(1100);

pub(crate) fn check_queues(cluster: &Cluster, ledger: &Ledger, workload: &Workload) -> Result<(), String> {
    let link_profile = cluster.link_profile();
    let mut oldest_checks: BTreeMap<_, _> = cluster.list_clients().into_iter().map(|host| (host, None)).collect();
    for check in workload.iter_pending() {
        oldest_checks.entry(check.client).or_default().get_or_insert(check);
    }
    for (host, oldest_check) in oldest_checks {
        let (Some(running_since), Some(client), Some(status)) =
            (cluster.get_running_since(host), cluster.get_client(host), cluster.get_client_status(host))
        else {
            continue;
        };
        // Lookups in flight return to the queue when they fail, and each caller may fill a whole share.
        let request_count = (2 * link_profile.deadline_ms / link_profile.request_interval_ms + 1) as usize;
        let bound = CALLER_COUNT * status.queue_capacity + request_count * usize::from(link_profile.slots_per_request);
        if status.queued_lookups > bound {
            return Err(format!(
                "{} queues {} lookups; the bound is {bound}",
                cluster.get_name(host),
                status.queued_lookups
            ));
        }
        let Some(check) = oldest_check else { continue };
        // Only a check that a new version may have restarted has its timeout twice.
        let timeout_count = 1 + u32::from(check.version_number != Some(ledger.get_newest_number()));
        let timeout = client.max_check_timeout.max(client.checker.get_check_timeout()) * timeout_count;
        let deadline = (check.submit_time + timeout).max(running_since);
        if cluster.get_time() > deadline + link_profile.request_interval() + EXPIRY_SLACK {
            let age = cluster.get_time() - check.submit_time;
            return Err(format!("{} has no result for {} after {age:?}", cluster.get_name(host), check.url));
        }
    }
    Ok(())
}
