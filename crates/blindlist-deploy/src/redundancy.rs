//! Whether a party survives the loss of any one host, and of any one zone.

use std::collections::{BTreeMap, BTreeSet};

use blindlist_api::ApiError;
use blindlist_protocol::{DeploymentSpec, NodeId, Role};

use crate::placement::create_placement_error;

/// The cell of each worker and frontend.
type CellIndices = BTreeMap<NodeId, usize>;

/// What fails as a whole.
#[derive(Clone, Copy)]
enum FailureDomain {
    Host,
    /// One of `zone_count` zones.
    Zone {
        zone_count: usize,
    },
}

/// Fails if the loss of one host would stop the lookups of the operator of `nodes`, which has each node's host.
pub(crate) fn check_hosts(
    nodes: &[(NodeId, &str)],
    spec: &DeploymentSpec,
    cell_indices: &CellIndices,
) -> Result<(), ApiError> {
    check_domains(nodes, spec, cell_indices, FailureDomain::Host)
}

/// Fails if the loss of one zone would stop the party of `nodes`, which has each node's zone. Passes if none has one.
pub(crate) fn check_zones(
    nodes: &[(NodeId, Option<&str>)],
    spec: &DeploymentSpec,
    cell_indices: &CellIndices,
) -> Result<(), ApiError> {
    let zone_count = BTreeSet::from_iter(nodes.iter().filter_map(|&(_, zone)| zone)).len();
    if zone_count == 0 {
        return Ok(());
    }
    let require_zone = |&(node, zone): &(NodeId, Option<_>)| {
        let message = || format!("the host of {node} has no zone; expected one for all hosts of a party, or for none");
        Ok((node, zone.ok_or_else(|| create_placement_error(message()))?))
    };
    let nodes = nodes.iter().map(require_zone).collect::<Result<Vec<_>, ApiError>>()?;
    check_domains(&nodes, spec, cell_indices, FailureDomain::Zone { zone_count })
}

fn check_domains(
    nodes: &[(NodeId, &str)],
    spec: &DeploymentSpec,
    cell_indices: &CellIndices,
    domain: FailureDomain,
) -> Result<(), ApiError> {
    let mut sets = BTreeMap::<_, Vec<_>>::new();
    for &(node, location) in nodes {
        let set_size = match node.role {
            Role::Frontend => spec.generation.frontends_per_client.into(),
            Role::Worker if !spec.settings.get_assignment().is_pool() => spec.settings.get_assignment().get_set_size(),
            Role::Worker | Role::Store | Role::Publisher => usize::MAX,
        };
        sets.entry((node.role, cell_indices.get(&node), node.index as usize / set_size))
            .or_default()
            .push((node, location));
    }
    for ((role, ..), members) in sets {
        let Some((limit, description)) = find_limit(role, members.len(), spec, domain) else { continue };
        for &(_, location) in &members {
            let local =
                Vec::from_iter(members.iter().filter(|member| member.1 == location).map(|member| member.0.to_string()));
            if local.len() > limit {
                let subject = match &local[..=limit] {
                    [first, second] => format!("{first} and {second} are both"),
                    [node] => format!("{node} is"),
                    nodes => format!("{} and {} are all", nodes[..limit].join(", "), nodes[limit]),
                };
                let (preposition, kind) =
                    if matches!(domain, FailureDomain::Host) { ("on", "host") } else { ("in", "zone") };
                return Err(create_placement_error(format!(
                    "{subject} {preposition} {kind} {location}, whose loss would stop {}; expected at most {limit} {description} {preposition} a {kind}",
                    if role == Role::Publisher { "new versions" } else { "lookups" },
                )));
            }
        }
    }
    Ok(())
}

/// Returns how many of a set's `member_count` nodes with `role` may share a `domain`, and what they are called.
fn find_limit(
    role: Role,
    member_count: usize,
    spec: &DeploymentSpec,
    domain: FailureDomain,
) -> Option<(usize, &'static str)> {
    let spare_count = spec.settings.parity_shards;
    match (role, domain) {
        (Role::Store, _) => Some((1, "store of an operator")),
        (Role::Frontend, _) => Some((1, "frontend of a group")),
        // A pool with too few spares is overloaded, but does not stop.
        (Role::Worker, FailureDomain::Zone { zone_count }) if spec.settings.get_assignment().is_pool() => Some((
            spare_count.max(member_count.div_ceil(zone_count)).min(member_count - 1),
            "(parity_shards, or an equal share) of the workers of a pool",
        )),
        (Role::Worker, FailureDomain::Host) if spare_count == 0 => None,
        (Role::Worker, _) => Some((spare_count, "(parity_shards) of the workers of a pool or partition")),
        (Role::Publisher, FailureDomain::Host) => None,
        (Role::Publisher, _) => Some((member_count / 2, "(half of publisher_count) of the publishers")),
    }
}

#[cfg(test)]
mod tests {
    use blindlist_api::ProcessName;
    use blindlist_protocol::Profile;

    use super::*;

    /// Each of `locations` is named after the nodes in it.
    fn list_nodes<'a>(locations: &[&'a str]) -> Vec<(NodeId, &'a str)> {
        let parse_node = |name: &str| name.parse::<ProcessName>().unwrap().get_node().unwrap();
        locations.iter().flat_map(|&names| names.split(' ').map(move |name| (parse_node(name), names))).collect()
    }

    #[test]
    fn redundant_nodes_may_not_share_a_host() {
        let spec = DeploymentSpec::new(Profile::Small, 1000).unwrap();
        for (hosts, expected) in [
            (["a-store-0 a-frontend-1 a-frontend-2", "a-store-1 a-frontend-0 a-frontend-3"], true),
            (["a-worker-2 a-worker-3", "a-worker-0 a-worker-5"], true),
            (["a-worker-3 a-worker-5", "a-store-0"], false),
            (["a-store-0 a-store-2", "a-worker-0"], false),
            (["a-frontend-2 a-frontend-3", "a-store-0"], false),
        ] {
            assert_eq!(check_hosts(&list_nodes(&hosts), &spec, &CellIndices::new()).is_ok(), expected, "{hosts:?}");
        }
    }

    #[test]
    fn no_zone_may_hold_a_group_two_stores_most_publishers_or_an_unequal_share_of_a_pool() {
        let mut spec = DeploymentSpec::new(Profile::Fleet, 1000).unwrap();
        (spec.settings.pool_workers, spec.settings.parity_shards) = (4, 1);
        let cases: [(&[&str], _); 9] = [
            (&["a-store-0 a-frontend-0", "a-store-1 a-frontend-1", "a-store-2"], None),
            (&["a-worker-0 a-worker-3", "a-worker-1", "a-worker-2"], None),
            (&["publisher-0", "publisher-1", "publisher-2"], None),
            (&["a-store-0 a-store-1", "a-store-2"], Some("at most 1 store")),
            (&["a-store-0 a-frontend-2 a-frontend-3", "a-store-1"], Some("at most 1 frontend")),
            (&["a-worker-0 a-worker-1 a-worker-2", "a-worker-3", "a-store-0"], Some("at most 2 (parity_shards")),
            (&["a-worker-0 a-worker-1 a-worker-2 a-worker-3"], Some("at most 3 (parity_shards")),
            (&["publisher-0 publisher-1", "publisher-2"], Some("stop new versions")),
            (&["publisher-0"], Some("publisher_count")),
        ];
        for (zones, expected) in cases {
            let nodes = Vec::from_iter(list_nodes(zones).into_iter().map(|(node, zone)| (node, Some(zone))));
            match (check_zones(&nodes, &spec, &CellIndices::new()).map_err(|error| error.to_string()), expected) {
                (Err(message), Some(text)) => assert!(message.contains(text), "{message}"),
                (result, _) => assert_eq!(result.err().as_deref(), expected, "{zones:?}"),
            }
        }
    }

    #[test]
    fn all_hosts_of_a_party_have_a_zone_or_none_has() {
        let spec = DeploymentSpec::new(Profile::Fleet, 1000).unwrap();
        let nodes = list_nodes(&["a-store-0 a-store-1"]);
        check_zones(&[(nodes[0].0, None), (nodes[1].0, None)], &spec, &CellIndices::new()).unwrap();
        let error =
            check_zones(&[(nodes[0].0, Some("east")), (nodes[1].0, None)], &spec, &CellIndices::new()).unwrap_err();
        assert!(error.to_string().contains("the host of a-store-1 has no zone"), "{error}");
    }
}
