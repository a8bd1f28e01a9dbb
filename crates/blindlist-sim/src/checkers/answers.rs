//! P2 and P4: an answer is exact for the version that it names, and that version is fresh.

use std::collections::BTreeMap;
use std::time::Duration;

use blindlist_client::Match;
use blindlist_protocol::{Operator, Role};
use blindlist_runtime::Time;
use blindlist_runtime::simulation::HostId;
use blindlist_table::{RecordKind, Stripe};
use blindlist_url::hash_expression;

use crate::Cluster;
use crate::ledger::{Ledger, List};
use crate::workload::{PendingCheck, list_url_expressions};

/// Returns the expressions of `url` that are no exception in `list`, and that no exception cancels.
///
/// It shares no code with the client. Of two expressions of one URL, the one with the shorter host and path covers the other.
pub(super) fn list_uncancelled_expressions(list: &List, url: &str) -> Vec<String> {
    let is_exception =
        |text: &String| list.get(&hash_expression(text)).is_some_and(|record| record.kind() == RecordKind::Exception);
    let (exceptions, mut expressions): (Vec<_>, Vec<_>) = list_url_expressions(url).into_iter().partition(is_exception);
    let measure_parts =
        |text: &str| text.split_once('/').map(|(host, path)| (host.len(), path.len())).unwrap_or_default();
    expressions.retain(|expression| {
        let (host_size, path_size) = measure_parts(expression);
        exceptions
            .iter()
            .map(|exception| measure_parts(exception))
            .all(|sizes| sizes.0 < host_size || sizes.1 < path_size)
    });
    expressions
}

/// Returns the entries that list `url` in `version`.
pub(super) fn find_matches(ledger: &Ledger, url: &str, version: u64) -> Result<Vec<Match>, String> {
    let list = ledger.get_list(version).ok_or_else(|| format!("{url} was answered from unsaved version {version}"))?;
    let find_match = |expression: String| {
        let record = list.get(&hash_expression(&expression))?;
        Some(Match { expression, threat_type: record.threat_type()?, detail: record.detail().to_owned() })
    };
    Ok(list_uncancelled_expressions(list, url).into_iter().filter_map(find_match).collect())
}

/// Compares the `matches` of `check` with the contents of `version`.
///
/// With stripes, the least specific ones may be missing if the check `is_expired` or has met a new version.
pub(crate) fn check_answer(
    ledger: &Ledger,
    check: &PendingCheck,
    version: u64,
    matches: &[Match],
    is_expired: bool,
) -> Result<(), String> {
    let url = &check.url;
    let expected = find_matches(ledger, url, version)?;
    let is_striped =
        ledger.get_version(version).is_some_and(|saved| saved.manifest().get_roots(Stripe::new(4, 0)).is_some());
    let allows_prefix = is_striped && (is_expired || check.version_number != Some(ledger.get_newest_number()));
    if matches == expected || allows_prefix && !matches.is_empty() && expected.starts_with(matches) {
        Ok(())
    } else {
        Err(format!("{url} in version {version} gave {matches:?}; expected {expected:?}"))
    }
}

/// Returns how long the successor of `version` had been saved at `answer_time`, which `bound` limits.
pub(crate) fn check_freshness(
    ledger: &Ledger,
    version: u64,
    answer_time: Time,
    bound: Duration,
) -> Result<Duration, String> {
    let staleness = ledger.get_save_time(version + 1).map_or(Duration::ZERO, |save_time| answer_time - save_time);
    if staleness > bound {
        return Err(format!(
            "an answer from version {version} {staleness:?} after its successor was saved; the bound is {bound:?}"
        ));
    }
    Ok(staleness)
}

/// Checks that no frontend of `operator` lists a version as fresh for longer than the bound allows.
///
/// A client takes the lower of two validities, so its answers alone would hide a fault of one operator. Yet that
/// operator's validity is all that protects the client when the other one is malicious.
pub(crate) fn check_listed_validity(cluster: &Cluster, ledger: &Ledger, operator: Operator) -> Result<(), String> {
    for host in cluster.list_nodes(operator, Role::Frontend) {
        for version in cluster.get_frontend_status(host).into_iter().flat_map(|status| status.versions) {
            let expiry = cluster.get_time() + Duration::from_millis(version.validity_ms.into());
            check_freshness(ledger, version.number, expiry, cluster.link_profile().freshness())
                .map_err(|error| format!("{} lists a validity that allows {error}", cluster.get_name(host)))?;
        }
    }
    Ok(())
}

/// The newest version that each client process has answered from, by its host and start count.
#[derive(Default)]
pub(crate) struct VersionOrderChecker(BTreeMap<(HostId, u64), u64>);

impl VersionOrderChecker {
    /// Checks that `check` was not answered from an older `version` than any earlier answer, even a concurrent check's.
    pub fn check_version(&mut self, check: &PendingCheck, version: u64) -> Result<(), String> {
        match self.0.insert((check.client, check.start_count), version) {
            Some(previous) if previous > version => {
                Err(format!("{} was answered from version {version} after an answer from {previous}", check.url))
            }
            _ => Ok(()),
        }
    }
}
