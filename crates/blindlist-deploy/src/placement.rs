//! The assignment of processes to hosts.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, Ipv6Addr, SocketAddr, ToSocketAddrs};
use std::path::PathBuf;

use blindlist_api::{ApiError, ProcessName};
use blindlist_protocol::{Cell, Endpoint, FrontendAddresses, NodeId, Operator, Party, Role, Topology};
use serde::{Deserialize, Serialize};

use crate::config::NodeFile;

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
    /// The failure domain: hosts with the same zone may all fail together. All hosts of a party have one, or none has.
    pub zone: Option<String>,
    /// Replaces `address` as the address that sockets are bound to.
    pub bind_ip: Option<IpAddr>,
    /// Further [`Endpoint`]s of each frontend on the host. `{port}` stands for its public port and `{node}` for its name.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub endpoints: Vec<String>,
    /// The `certificate_file` of each frontend on the host, as an absolute path.
    pub certificate_file: Option<PathBuf>,
    /// The scan threads of each worker on this host.
    pub worker_threads: Option<std::num::NonZeroUsize>,
    /// Process names. The index may be `*` or an inclusive range: `a-store-*`, `a-worker-{0..7}`.
    pub processes: Vec<String>,
}

impl Host {
    /// Returns a file for `node` with only the fields that the host decides.
    pub(crate) fn create_node_defaults(&self, node: NodeId) -> NodeFile {
        let is_frontend = node.role == Role::Frontend;
        NodeFile {
            bind_ip: self.bind_ip,
            public_bind_ip: (is_frontend && !self.endpoints.is_empty()).then_some(Ipv6Addr::UNSPECIFIED.into()),
            certificate_file: self.certificate_file.clone().filter(|_| is_frontend),
            ..NodeFile::default()
        }
    }
}

/// Returns the endpoints of the frontends of `topology` whose host has any, by public address.
pub(crate) fn collect_endpoints<'a>(
    operator: Operator,
    topology: &Topology,
    get_host: impl Fn(NodeId) -> Option<&'a Host>,
) -> Result<BTreeMap<SocketAddr, Vec<Endpoint>>, ApiError> {
    let mut endpoints = BTreeMap::<_, Vec<_>>::new();
    for (index, FrontendAddresses { public, .. }) in topology.cells.iter().flat_map(Cell::iter_frontends) {
        let node = NodeId::new(operator, Role::Frontend, index);
        let templates = get_host(node).map_or(&[][..], |host| &host.endpoints);
        if templates.len() > Endpoint::MAX_COUNT {
            let (count, limit) = (templates.len(), Endpoint::MAX_COUNT);
            return Err(ApiError::InvalidRequest(format!("{node} has {count} endpoints; expected at most {limit}")));
        }
        for template in templates {
            let text = template.replace("{port}", &public.port().to_string()).replace("{node}", &node.to_string());
            endpoints.entry(public).or_default().push(Endpoint::try_from(text)?);
        }
    }
    Ok(endpoints)
}

pub(crate) fn create_placement_error(message: String) -> ApiError {
    ApiError::InvalidRequest(format!("invalid placement: {message}"))
}

impl Placement {
    /// Returns the hosts and processes of `party`, or for `None` those of the agent.
    pub fn select_party(&self, party: Option<Party>) -> Result<Self, ApiError> {
        let find_party = |pattern: &str| Party::ALL.into_iter().find(|party| pattern.starts_with(&format!("{party}-")));
        let mut placement = self.clone();
        for (name, host) in &mut placement.hosts {
            let is_unknown =
                |pattern: &&String| find_party(pattern).is_none() && !matches_pattern(ProcessName::Agent, pattern);
            if let Some(pattern) = host.processes.iter().find(is_unknown) {
                return Err(create_placement_error(format!("{pattern:?} on host {name} matches no process")));
            }
            host.processes.retain(|pattern| find_party(pattern) == party);
        }
        placement.hosts.retain(|_, host| !host.processes.is_empty());
        Ok(placement)
    }

    /// Returns the host name of each of `names`. Every node needs exactly one host; the agent needs at most one.
    pub fn assign_hosts(&self, names: &BTreeSet<ProcessName>) -> Result<BTreeMap<ProcessName, &str>, ApiError> {
        let report = |message: String| Err(create_placement_error(message));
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
    pub fn resolve_addresses(&self) -> Result<BTreeMap<&str, IpAddr>, ApiError> {
        let resolve = |name: &str| Some((name, 0).to_socket_addrs().ok()?.min()?.ip());
        let addresses = self.hosts.iter().map(|(name, host)| match host.address.or_else(|| resolve(name)) {
            Some(address) => Ok((name.as_str(), address)),
            None => Err(ApiError::InvalidRequest(format!("host {name} has no address and does not resolve"))),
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
