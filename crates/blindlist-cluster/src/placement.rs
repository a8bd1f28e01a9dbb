//! The assignment of processes to hosts.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, ToSocketAddrs};

use serde::{Deserialize, Serialize};

use crate::{ClusterError, ProcessName};

/// The contents of a placement file.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Placement {
    /// Makes management endpoints listen on each host's address instead of loopback.
    #[serde(default)]
    pub expose_management: bool,
    /// The hosts by name.
    pub hosts: BTreeMap<String, Host>,
}

/// One machine of a [`Placement`].
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Host {
    /// The address at which other hosts reach this one. The default is the address that its name resolves to.
    pub address: Option<IpAddr>,
    /// Replaces `address` as the address that sockets are bound to.
    pub bind_ip: Option<IpAddr>,
    /// The scan threads of each worker on this host.
    pub worker_threads: Option<std::num::NonZeroUsize>,
    /// Process names. The index may be `*` or an inclusive range: `a-store-*`, `a-worker-{0..7}`.
    pub processes: Vec<String>,
}

impl Placement {
    /// Returns the host name of each of `names`. Every node needs exactly one host; the agent needs at most one.
    pub(crate) fn assign_hosts(
        &self,
        names: &BTreeSet<ProcessName>,
    ) -> Result<BTreeMap<ProcessName, &str>, ClusterError> {
        let report = |message: String| Err(ClusterError::InvalidRequest(format!("invalid placement: {message}")));
        let mut assignment = BTreeMap::new();
        for (host_name, host) in &self.hosts {
            for pattern in &host.processes {
                let mut matches = names.iter().filter(|&&name| matches_pattern(name, pattern)).peekable();
                if matches.peek().is_none() {
                    return report(format!("{pattern:?} on host {host_name} matches no process"));
                }
                for &name in matches {
                    if let Some(other) = assignment.insert(name, host_name.as_str()) {
                        return report(format!("{name} is on both {other} and {host_name}"));
                    }
                }
            }
        }
        let unplaced = names.iter().filter(|&&name| name != ProcessName::Agent && !assignment.contains_key(&name));
        match unplaced.map(ToString::to_string).collect::<Vec<_>>().join(", ") {
            list if list.is_empty() => Ok(assignment),
            list => report(format!("no host runs {list}")),
        }
    }

    /// Returns the address of each host.
    pub(crate) fn resolve_addresses(&self) -> Result<BTreeMap<&str, IpAddr>, ClusterError> {
        let resolve = |name: &str| Some((name, 0).to_socket_addrs().ok()?.min()?.ip());
        let addresses = self.hosts.iter().map(|(name, host)| match host.address.or_else(|| resolve(name)) {
            Some(address) => Ok((name.as_str(), address)),
            None => Err(ClusterError::InvalidRequest(format!("host {name} has no address and does not resolve"))),
        });
        addresses.collect()
    }
}

/// Returns whether `pattern`, in the form of [`Host::processes`], selects `name`.
pub fn matches_pattern(name: ProcessName, pattern: &str) -> bool {
    let text = name.to_string();
    let (Some(node), Some((prefix, indices))) = (name.get_node(), pattern.rsplit_once('-')) else {
        return text == pattern;
    };
    let parse_range = || {
        let (first, last) = indices.strip_prefix('{')?.strip_suffix('}')?.split_once("..")?;
        Some(first.parse().ok()?..=last.parse().ok()?)
    };
    let has_index = indices == "*" || parse_range().is_some_and(|range| range.contains(&node.index));
    text == pattern || (has_index && text == format!("{prefix}-{}", node.index))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn patterns_select_names_ranges_and_wildcards() {
        let name = "a-worker-12".parse().unwrap();
        for pattern in ["a-worker-12", "a-worker-*", "a-worker-{3..12}"] {
            assert!(matches_pattern(name, pattern), "{pattern}");
        }
        for pattern in ["a-worker-1", "b-worker-*", "a-*", "a-worker-{0..11}", "agent", ""] {
            assert!(!matches_pattern(name, pattern), "{pattern}");
        }
    }
}
