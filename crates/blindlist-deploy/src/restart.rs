//! Whether nodes can stop without causing a refusal, judged by the reports of the nodes that would remain.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use blindlist_api::management::{Health, NotReadyCause};
use blindlist_protocol::{DeploymentSpec, NodeId, Role, STORE_COUNT, STORE_QUORUM};
use blindlist_server::DirectorySummary;

use crate::reports::{RoleReport, StatusReport};

/// One in this many of a stopping frontend's clients may be missing at a member that has run for a lease timeout.
///
/// By then every client has had four ticks to reach it, and the leases of those that left before its start have expired.
/// What remains are clients that join or leave between the two reports, and clients that only ever reach one member.
const LEASES_PER_TOLERATED_LEASE: usize = 1000;

/// The fields of a frontend's report that the decision needs.
#[derive(Clone, Debug)]
struct FrontendView {
    directory: DirectorySummary,
    lease_count: usize,
    confirmed_lease_count: usize,
    oldest_used_version: Option<u64>,
    lease_capacity: usize,
    lease_timeout: Duration,
    unusable_workers: Vec<usize>,
    silent_stores: Vec<usize>,
}

/// What a node reported. A node that did not respond has the default.
#[derive(Clone, Debug, Default)]
struct NodeView {
    /// A node without a report may be running and serving, so it is judged by the other nodes' reports alone.
    has_report: bool,
    /// A frontend without a report whose group is drained.
    is_silently_drained: bool,
    health: Health,
    uptime: Duration,
    /// The report lacks a field that this release requires.
    is_unreadable: bool,
    is_voter: bool,
    /// The oldest version that a store can rebuild.
    oldest_version: Option<u64>,
    is_history_complete: bool,
    is_backfilling: bool,
    /// The stores that a store or publisher hears, and that vote in its history.
    voting_peers: BTreeSet<NodeId>,
    /// Whether a store hears a leader or a quorum of the other operator, without which it learns of no proposal.
    hears_other_party: bool,
    /// The frontends that a store hears.
    heard_frontend_count: usize,
    /// The stores that a worker hears.
    heard_store_count: usize,
    /// Whether a publisher can neither lead nor confirm a leader.
    is_unsynchronized: bool,
    /// The versions that a worker holds or a frontend serves.
    versions: BTreeSet<u64>,
    frontend: Option<FrontendView>,
}

impl NodeView {
    fn new(report: &StatusReport) -> Self {
        let uptime = Duration::from_millis(report.traffic.uptime_ms);
        let mut view = Self { has_report: true, health: report.health, uptime, ..Self::default() };
        let Some(server) = report.details.process.as_server() else { return Self { is_unreadable: true, ..view } };
        // The last snapshot of a stalled thread may have any age.
        let replica = server.role.get_replica().filter(|_| view.health.cause != Some(NotReadyCause::LinkThreadStalled));
        let peers = replica.iter().flat_map(|replica| &replica.peers).filter(|peer| !peer.has_other_history);
        view.voting_peers = peers
            .clone()
            .filter(|peer| peer.is_caught_up && peer.node.role == Role::Store)
            .map(|peer| peer.node)
            .collect();
        match &server.role {
            RoleReport::Frontend(report) => {
                view.versions = report.versions.iter().map(|version| version.number).collect();
                view.frontend = Some(FrontendView {
                    directory: report.directory,
                    lease_count: report.lease_count,
                    confirmed_lease_count: report.confirmed_lease_count,
                    oldest_used_version: report.oldest_used_version,
                    lease_capacity: report.lease_capacity as usize,
                    lease_timeout: report.link_profile.get_lease_timeout(),
                    unusable_workers: report.unusable_workers.clone(),
                    silent_stores: report.silent_stores.clone(),
                });
            }
            RoleReport::Worker(report) => {
                view.versions = report.held_versions.iter().copied().collect();
                view.heard_store_count = report.responsive_store_count;
            }
            // A store that lacks a saved version, as on a full disk, cannot stage the next one.
            RoleReport::Store(status) => {
                view.is_voter = status.is_voter && status.replica.versions_behind == 0;
                let own_party = report.name.get_node().map(|node| node.party);
                let mut publishers = peers.filter(|peer| peer.node.role == Role::Publisher);
                view.hears_other_party = publishers.any(|peer| peer.is_caught_up)
                    || view.voting_peers.iter().filter(|peer| Some(peer.party) != own_party).count() >= STORE_QUORUM;
                view.heard_frontend_count = status.responsive_frontend_count;
                view.oldest_version = status.replica.oldest_version;
                view.is_history_complete = status.replica.is_history_complete;
                view.is_backfilling = status.replica.is_backfilling;
            }
            RoleReport::Publisher { status, .. } => view.is_unsynchronized = status.is_unsynchronized,
        }
        view
    }

    fn is_drained(&self) -> bool {
        self.is_silently_drained
            || self.frontend.as_ref().is_some_and(|view| !view.directory.has_own_group && view.lease_count == 0)
    }

    fn count_leases(&self) -> usize {
        self.frontend.as_ref().map_or(0, |view| view.lease_count)
    }

    fn count_confirmed_leases(&self) -> usize {
        self.frontend.as_ref().map_or(0, |view| view.confirmed_lease_count)
    }
}

/// The reports of all nodes of one or more parties.
#[derive(Clone, Debug)]
pub struct RestartChecker {
    spec: DeploymentSpec,
    /// The cell of each worker and frontend.
    cell_indices: BTreeMap<NodeId, usize>,
    nodes: BTreeMap<NodeId, NodeView>,
}

impl RestartChecker {
    /// Takes every node, with its report if it responded.
    pub fn new<'a>(
        spec: DeploymentSpec,
        cell_indices: BTreeMap<NodeId, usize>,
        reports: impl Iterator<Item = (NodeId, Option<&'a StatusReport>)>,
    ) -> Self {
        Self {
            spec,
            cell_indices,
            nodes: reports.map(|(node, report)| (node, report.map(NodeView::new).unwrap_or_default())).collect(),
        }
    }

    /// Takes the `frontends` that the site has drained. A silent one counts as drained unless another member disagrees.
    pub fn with_drained_frontends(mut self, frontends: &[NodeId]) -> Self {
        let get_group = |node: &NodeId| node.index / u32::from(self.spec.generation.frontends_per_client);
        let is_serving =
            |node: &&NodeId| self.nodes.get(node).is_some_and(|view| view.has_report && !view.is_drained());
        let serving_groups = BTreeSet::from_iter(frontends.iter().filter(is_serving).map(get_group));
        for node in frontends.iter().filter(|node| !serving_groups.contains(&get_group(node))) {
            self.nodes.entry(*node).and_modify(|view| view.is_silently_drained = !view.has_report);
        }
        self
    }

    /// Returns why `stopping` must not stop together now, or `None` if they may.
    pub fn check_restart_safety(&self, stopping: &BTreeSet<NodeId>) -> Option<String> {
        let is_affected = |node: &NodeId| stopping.iter().any(|other| other.party == node.party);
        if let Some((node, _)) = self.nodes.iter().find(|(node, view)| view.is_unreadable && is_affected(node)) {
            return Some(format!("this release cannot read the report of {node}"));
        }
        let get_cause = |node: NodeId| self.nodes.get(&node)?.health.cause;
        stopping.iter().find_map(|&node| match node.role {
            // Its peers may have expired too, and then only restarts end the outage.
            _ if get_cause(node) == Some(NotReadyCause::ReloadRequired) => None,
            _ if matches!(get_cause(node), Some(NotReadyCause::DelegationExpired | NotReadyCause::KeyRevoked)) => {
                Some(format!("{node} cannot start again until a renewed delegation is installed"))
            }
            Role::Publisher => self.check_publisher(node),
            Role::Store => self.check_store(node, stopping).or_else(|| self.check_cell_links(node, stopping)),
            Role::Worker => self.check_worker(node, stopping),
            Role::Frontend if self.nodes.get(&node).is_some_and(NodeView::is_drained) => None,
            Role::Frontend if self.spec.generation.frontends_per_client == 1 => self.check_other_groups(node, stopping),
            Role::Frontend => self.check_other_member(node, stopping),
        })
    }

    /// Returns the nodes of `role` and of the party of `node` that would remain, in the block of `size` indices `block`.
    fn iter_remaining<'a>(
        &'a self,
        (node, role): (NodeId, Role),
        (block, size): (usize, usize),
        stopping: &'a BTreeSet<NodeId>,
    ) -> impl Iterator<Item = (usize, &'a NodeView)> {
        let nodes = self.nodes.iter().filter(move |(other, _)| other.party == node.party && other.role == role);
        (nodes.filter(|(other, _)| !stopping.contains(other)).map(|(other, view)| (other.index as usize, view)))
            .filter(move |(index, _)| index / size == block)
    }

    /// While a store is down, only publishers that have kept running let another store of its operator restart.
    fn check_publisher(&self, node: NodeId) -> Option<String> {
        let publishers = self.nodes.iter().filter(|(other, _)| other.role == Role::Publisher);
        let count = publishers.map(|(_, view)| view.voting_peers.len()).max().unwrap_or(0);
        let is_needed = count < 2 * STORE_COUNT && !self.nodes.get(&node)?.is_unsynchronized;
        is_needed.then(|| {
            format!(
                "the publishers that respond hear {count} of {} stores vote; without {node}, one more restart of a store \
                 stops lookups",
                2 * STORE_COUNT
            )
        })
    }

    fn check_store(&self, node: NodeId, stopping: &BTreeSet<NodeId>) -> Option<String> {
        let own_stores = self.nodes.iter().filter(|(other, _)| (other.party, other.role) == (node.party, Role::Store));
        let newest_version = own_stores.clone().filter_map(|(_, view)| view.health.version).max();
        // A store is ready only while it vouches for its version.
        let is_voter = |view: &NodeView| view.health.is_ready && view.is_voter && view.health.version == newest_version;
        let voters: Vec<_> = own_stores.filter(|(other, view)| !stopping.contains(other) && is_voter(view)).collect();
        if let count @ ..STORE_QUORUM = voters.len() {
            return Some(format!(
                "{node} would leave {count} ready stores that have the newest version, vote and vouch; a quorum is {STORE_QUORUM}"
            ));
        }
        for &(voter, view) in &voters {
            if let Some((peer, _)) =
                voters.iter().find(|&&(peer, _)| peer != voter && !view.voting_peers.contains(peer))
            {
                return Some(format!("{node} would leave {voter}, which does not hear {peer} vote"));
            }
            if !view.hears_other_party {
                return Some(format!(
                    "{node} would leave {voter}, which hears neither a leader nor the other operator"
                ));
            }
        }
        // After a restore no history is complete, since the versions before the backup are gone.
        let has_versions = |view: &&NodeView| match self.nodes.get(&node).and_then(|own| own.oldest_version) {
            Some(oldest) => view.is_history_complete || view.oldest_version.is_some_and(|other| other <= oldest),
            None => !view.is_backfilling,
        };
        let count = voters.into_iter().map(|(_, view)| view).filter(has_versions).count();
        (count < STORE_QUORUM).then(|| {
            format!("{node} would leave {count} stores with its retained versions; a quorum is {STORE_QUORUM}")
        })
    }

    /// A frontend needs the grants of both remaining stores, which answer its requests. A worker needs one store.
    fn check_cell_links(&self, node: NodeId, stopping: &BTreeSet<NodeId>) -> Option<String> {
        let iter_role = |role| self.iter_remaining((node, role), (0, usize::MAX), stopping);
        let get_node = |role, index: usize| NodeId { role, index: index as u32, ..node };
        let frontends = iter_role(Role::Frontend).filter(|(_, view)| view.health.is_ready && !view.is_drained());
        let frontends = Vec::from_iter(frontends.filter_map(|(index, view)| Some((index, view.frontend.as_ref()?))));
        for (store_index, view) in iter_role(Role::Store) {
            let store = get_node(Role::Store, store_index);
            if let Some(&(index, _)) = frontends.iter().find(|(_, view)| view.silent_stores.contains(&store_index)) {
                return Some(format!(
                    "{node} would leave {store}, which {} does not hear",
                    get_node(Role::Frontend, index)
                ));
            }
            let (actual, expected) = (view.heard_frontend_count, frontends.len());
            if actual < expected {
                return Some(format!(
                    "{node} would leave {store}, which hears {actual} of {expected} serving frontends"
                ));
            }
        }
        let (index, _) =
            iter_role(Role::Worker).find(|(_, view)| view.health.is_ready && view.heard_store_count == 1)?;
        Some(format!("{node} may be the only store that {} hears", get_node(Role::Worker, index)))
    }

    fn check_worker(&self, node: NodeId, stopping: &BTreeSet<NodeId>) -> Option<String> {
        let (settings, index) = (&self.spec.settings, node.index as usize);
        let assignment = settings.get_assignment();
        let iter_cell = |role| {
            let is_in_cell = move |&(index, _): &(usize, _)| {
                self.cell_indices.get(&NodeId { role, index: index as u32, ..node }) == self.cell_indices.get(&node)
            };
            self.iter_remaining((node, role), (0, usize::MAX), stopping).filter(is_in_cell)
        };
        let frontends = || iter_cell(Role::Frontend).map(|(_, view)| view);
        if frontends().all(NodeView::is_drained) {
            return None;
        }
        // Clients may use any of them.
        let served_versions: BTreeSet<_> = frontends().flat_map(|view| view.versions.iter().copied()).collect();
        if served_versions.is_empty() {
            return Some(format!("no frontend of the cell of {node} reports a version"));
        }
        // A frontend that has just started serves no version and has not heard every worker yet.
        let serving = frontends().filter(|view| !view.versions.is_empty()).filter_map(|view| view.frontend.as_ref());
        let unusable: BTreeSet<_> = serving.flat_map(|view| &view.unusable_workers).collect();
        let set_size = if assignment.is_pool() { usize::MAX } else { assignment.get_set_size() };
        let workers = || iter_cell(Role::Worker).filter(|(other, _)| other / set_size == index / set_size);
        // A pool repeats a key only once, so those of a worker that has just restarted must be answered first.
        let has_just_started =
            |view: &NodeView| view.health.is_ready && view.uptime < self.spec.create_link_profile().deadline();
        if assignment.is_pool() && workers().any(|(_, view)| has_just_started(view)) {
            return Some(format!("another worker of the pool of {node} has just started"));
        }
        let count = workers()
            .filter(|(index, view)| view.versions.is_superset(&served_versions) && !unusable.contains(index))
            .count();
        let is_same_pool = |(other, cell): &(&NodeId, &usize)| {
            (other.party, other.role) == (node.party, node.role) && Some(*cell) == self.cell_indices.get(&node)
        };
        let (required_count, set_name) = match assignment.is_pool() {
            true => {
                (self.cell_indices.iter().filter(is_same_pool).count().saturating_sub(settings.parity_shards), "pool")
            }
            false => (assignment.get_required_count(), "partition"),
        };
        (count < required_count).then(|| {
            format!("{node} would leave {count} usable workers with every served version; its {set_name} needs {required_count}")
        })
    }

    /// A client presents one ticket to both members, so it has that ticket at each member that has confirmed its lease.
    fn check_other_member(&self, node: NodeId, stopping: &BTreeSet<NodeId>) -> Option<String> {
        let member_count = usize::from(self.spec.generation.frontends_per_client);
        let group = (node.index as usize / member_count, member_count);
        let mut members = self.iter_remaining((node, Role::Frontend), group, stopping);
        let Some((_, other)) = members.find(|(_, view)| view.health.is_ready) else {
            return Some(format!("{node} would leave no ready frontend in its group"));
        };
        let own = self.nodes.get(&node)?;
        let is_settled = other.frontend.as_ref().is_some_and(|view| other.uptime > view.lease_timeout);
        if !own.has_report && !is_settled {
            return Some(format!(
                "{node} does not respond, and the other member of its group may still lack its clients"
            ));
        }
        // Restarted stores vouch for no superseded version, so the other member may never serve the unused ones.
        let oldest_used_version = own.frontend.as_ref().and_then(|view| view.oldest_used_version);
        let mut required_versions = own.versions.range(oldest_used_version.or(own.health.version).unwrap_or(0)..);
        if let Some(version) = required_versions.find(|version| !other.versions.contains(version)) {
            return Some(format!("clients of {node} need version {version}, which the other member does not serve"));
        }
        let (own_count, other_count) = (own.count_confirmed_leases(), other.count_confirmed_leases());
        let tolerated_count = if is_settled { own_count / LEASES_PER_TOLERATED_LEASE } else { 0 };
        (other_count + tolerated_count < own_count).then(|| {
            format!("{node} has {own_count} clients and the other member of its group has admitted {other_count}")
        })
    }

    fn check_other_groups(&self, node: NodeId, stopping: &BTreeSet<NodeId>) -> Option<String> {
        let frontends = stopping.iter().filter(|other| other.party == node.party && other.role == Role::Frontend);
        let lease_capacity = self.spec.settings.leases_per_group as usize;
        let moving_count: usize = (frontends.filter_map(|other| self.nodes.get(other)))
            .map(|view| if view.has_report { view.count_leases() } else { lease_capacity })
            .sum();
        let free_count: usize = (self.iter_remaining((node, Role::Frontend), (0, usize::MAX), stopping))
            .filter_map(|(_, view)| view.frontend.as_ref().filter(|_| view.health.is_ready))
            .filter(|view| view.directory.has_own_group)
            .map(|view| view.lease_capacity.saturating_sub(view.lease_count))
            .sum();
        (free_count < moving_count.max(1)).then(|| {
            format!("{node} would displace {moving_count} clients; other groups have {free_count} free leases")
        })
    }
}

#[cfg(test)]
mod tests {
    use blindlist_protocol::{Operator, Profile};

    use super::*;
    use blindlist_api::ProcessName;

    fn parse_node(name: &str) -> NodeId {
        name.parse::<ProcessName>().unwrap().get_node().unwrap()
    }

    /// Returns the first `count` stores of both operators.
    fn list_stores(count: usize) -> BTreeSet<NodeId> {
        (0..count).map(|index| NodeId::new(Operator::BOTH[index / 3], Role::Store, index % 3)).collect()
    }

    /// Returns operator A with two cells, all ready with versions 4 and 5, and 3 of 8 leases taken in every group.
    fn create_checker(profile: Profile) -> RestartChecker {
        let spec = DeploymentSpec::new(profile, 1000).unwrap();
        let directory = DirectorySummary { serial: 1, not_after: 0, has_own_group: true };
        let frontend = FrontendView {
            directory,
            lease_count: 3,
            confirmed_lease_count: 3,
            oldest_used_version: Some(4),
            lease_capacity: 8,
            lease_timeout: spec.create_link_profile().get_lease_timeout(),
            unusable_workers: Vec::new(),
            silent_stores: Vec::new(),
        };
        let counts = [(Role::Store, 3), (Role::Worker, 2 * spec.settings.get_worker_count()), (Role::Frontend, 4)];
        let nodes = counts.into_iter().flat_map(|(role, count)| {
            let health = Health::new(Some(5), None);
            let view = NodeView {
                is_silently_drained: false,
                has_report: true,
                health,
                uptime: Duration::from_secs(5),
                is_unreadable: false,
                is_voter: true,
                oldest_version: Some(1),
                is_history_complete: true,
                is_backfilling: false,
                voting_peers: list_stores(6),
                hears_other_party: true,
                heard_frontend_count: 4,
                heard_store_count: 3,
                is_unsynchronized: false,
                versions: [4, 5].into(),
                frontend: (role == Role::Frontend).then(|| frontend.clone()),
            };
            (0..count).map(move |index| (NodeId::new(Operator::A, role, index), view.clone()))
        });
        let cells = counts[1..].iter().flat_map(|&(role, count)| {
            (0..count).map(move |index| (NodeId::new(Operator::A, role, index), 2 * index / count))
        });
        RestartChecker { nodes: nodes.collect(), cell_indices: cells.collect(), spec }
    }

    impl RestartChecker {
        fn is_safe(&self, names: &str) -> bool {
            self.check_restart_safety(&names.split(' ').map(parse_node).collect()).is_none()
        }

        fn get_view(&mut self, name: &str) -> &mut NodeView {
            self.nodes.get_mut(&parse_node(name)).unwrap()
        }

        fn get_frontend(&mut self, name: &str) -> &mut FrontendView {
            self.get_view(name).frontend.as_mut().unwrap()
        }
    }

    #[test]
    fn healthy_operator_tolerates_one_node_of_each_redundant_set() {
        let checker = create_checker(Profile::Small);
        assert!(checker.is_safe("a-store-0 a-worker-0 a-worker-3 a-worker-6 a-frontend-0 a-frontend-3 publisher-0"));
        for names in ["a-store-0 a-store-2", "a-worker-3 a-worker-5", "a-frontend-2 a-frontend-3"] {
            assert!(!checker.is_safe(names), "{names}");
        }
    }

    #[test]
    fn unresponsive_stale_and_unusable_peers_do_not_count() {
        let mut checker = create_checker(Profile::Small);
        *checker.get_view("a-store-1") = NodeView::default();
        checker.get_view("a-worker-1").versions = [4].into();
        checker.get_frontend("a-frontend-3").unusable_workers = vec![10];
        checker.get_frontend("a-frontend-1").confirmed_lease_count = 2;
        for name in ["a-store-0", "a-worker-0", "a-worker-9", "a-frontend-0"] {
            assert!(!checker.is_safe(name), "{name}");
        }
        assert!(checker.is_safe("a-store-1 a-worker-1 a-worker-3 a-worker-10 a-frontend-1"));
    }

    #[test]
    fn pool_may_lose_its_spares_if_the_others_hold_every_served_version() {
        let mut checker = create_checker(Profile::Fleet);
        assert!(checker.is_safe("a-worker-0 a-worker-3") && !checker.is_safe("a-worker-0 a-worker-2"));
        checker.get_view("a-worker-1").versions = [5].into();
        assert!(checker.is_safe("a-worker-1 a-worker-3") && !checker.is_safe("a-worker-0"));
        checker.get_view("a-worker-4").uptime = Duration::from_secs(2);
        assert!(checker.is_safe("a-worker-4") && !checker.is_safe("a-worker-3"));
    }

    #[test]
    fn member_may_stop_once_its_partner_has_its_versions_and_has_confirmed_its_leases() {
        let mut checker = create_checker(Profile::Fleet);
        checker.get_frontend("a-frontend-0").confirmed_lease_count = 100_000;
        checker.get_frontend("a-frontend-1").lease_count = 100_000;
        for (uptime_seconds, confirmed_count, expected) in
            [(31, 0, false), (31, 99_999, false), (31, 100_000, true), (121, 99_899, false), (121, 99_900, true)]
        {
            checker.get_view("a-frontend-1").uptime = Duration::from_secs(uptime_seconds);
            checker.get_frontend("a-frontend-1").confirmed_lease_count = confirmed_count;
            assert_eq!(checker.is_safe("a-frontend-0"), expected, "{confirmed_count} leases after {uptime_seconds} s");
        }
        checker.get_view("a-frontend-1").versions = [5].into();
        assert!(!checker.is_safe("a-frontend-0") && checker.is_safe("a-frontend-1"));
        checker.get_frontend("a-frontend-0").oldest_used_version = Some(5);
        assert!(checker.is_safe("a-frontend-0"));
    }

    #[test]
    fn store_that_does_not_vote_is_not_part_of_a_quorum() {
        let mut checker = create_checker(Profile::Small);
        checker.get_view("a-store-1").is_voter = false;
        assert!(checker.is_safe("a-store-1") && !checker.is_safe("a-store-0"));
    }

    #[test]
    fn store_may_stop_only_once_the_others_hold_its_retained_versions() {
        let mut checker = create_checker(Profile::Small);
        let view = checker.get_view("a-store-1");
        (view.oldest_version, view.is_history_complete, view.is_backfilling) = (Some(4), false, true);
        assert!(checker.is_safe("a-store-1") && !checker.is_safe("a-store-0"));
        checker.get_view("a-store-0").oldest_version = Some(4);
        assert!(checker.is_safe("a-store-0"));
        *checker.get_view("a-store-0") = NodeView::default();
        assert!(!checker.is_safe("a-store-0"));
    }

    #[test]
    fn store_may_stop_only_if_the_others_have_the_newest_version_and_hear_each_other_and_another_party() {
        let faults: [fn(&mut NodeView); 3] = [
            |view| view.health.version = Some(4),
            |view| _ = view.voting_peers.remove(&parse_node("a-store-1")),
            |view| view.hears_other_party = false,
        ];
        for (index, apply_fault) in faults.into_iter().enumerate() {
            let mut checker = create_checker(Profile::Small);
            apply_fault(checker.get_view("a-store-2"));
            assert!(checker.is_safe("a-store-2") && !checker.is_safe("a-store-0"), "fault {index}");
        }
    }

    #[test]
    fn store_may_stop_only_if_the_others_reach_the_serving_cells() {
        let mut checker = create_checker(Profile::Small);
        checker.get_frontend("a-frontend-3").silent_stores = vec![2];
        assert!(checker.is_safe("a-store-2") && !checker.is_safe("a-store-1"));
        checker.get_frontend("a-frontend-3").directory.has_own_group = false;
        checker.get_frontend("a-frontend-3").lease_count = 0;
        assert!(checker.is_safe("a-store-1"));
        checker.get_view("a-store-2").heard_frontend_count = 2;
        assert!(checker.is_safe("a-store-2") && !checker.is_safe("a-store-1"));
        checker.get_view("a-worker-0").heard_store_count = 1;
        assert!(!checker.is_safe("a-store-2"));
    }

    #[test]
    fn publisher_that_may_lead_or_confirm_may_stop_only_while_some_publisher_hears_every_store_vote() {
        let create_view = |is_ready, voter_count| NodeView {
            has_report: true,
            health: Health { is_ready, version: Some(5), cause: None },
            voting_peers: list_stores(voter_count),
            ..NodeView::default()
        };
        let cases = [
            (create_view(true, 6), 0, true),
            (create_view(true, 5), 5, false),
            (create_view(false, 4), 4, false),
            (create_view(false, 0), 6, true),
            (NodeView::default(), 5, false),
            (NodeView::default(), 6, true),
            (NodeView { is_unsynchronized: true, ..create_view(false, 4) }, 4, true),
        ];
        for (index, (view, other_voter_count, expected)) in cases.into_iter().enumerate() {
            let mut checker = create_checker(Profile::Small);
            checker.nodes.insert(parse_node("publisher-0"), view);
            checker.nodes.insert(parse_node("publisher-1"), create_view(true, other_voter_count));
            assert_eq!(checker.is_safe("publisher-0"), expected, "case {index}");
        }
    }

    #[test]
    fn cell_may_stop_once_it_is_unlisted_and_has_no_clients() {
        let mut checker = create_checker(Profile::Small);
        let cell = "a-frontend-2 a-frontend-3 a-worker-6 a-worker-7 a-worker-8";
        for name in ["a-frontend-2", "a-frontend-3"] {
            checker.get_frontend(name).directory.has_own_group = false;
        }
        for name in ["a-frontend-2", "a-frontend-3"] {
            assert!(!checker.is_safe(cell));
            checker.get_frontend(name).lease_count = 0;
        }
        assert!(checker.is_safe(cell) && checker.is_safe("a-worker-6 a-worker-7"));
    }

    #[test]
    fn only_frontend_of_a_group_needs_free_leases_in_listed_groups() {
        let mut checker = create_checker(Profile::Fleet);
        checker.spec.generation.frontends_per_client = 1;
        assert!(checker.is_safe("a-frontend-0 a-frontend-1"));
        checker.get_frontend("a-frontend-2").directory.has_own_group = false;
        assert!(checker.is_safe("a-frontend-0") && !checker.is_safe("a-frontend-0 a-frontend-1"));
    }

    #[test]
    fn node_without_a_report_is_assumed_to_serve() {
        let mut checker = create_checker(Profile::Fleet);
        *checker.get_view("a-frontend-0") = NodeView::default();
        assert!(!checker.is_safe("a-frontend-0"));
        checker.get_view("a-frontend-1").uptime = Duration::from_secs(121);
        assert!(checker.is_safe("a-frontend-0"));
        checker.spec.generation.frontends_per_client = 1;
        assert!(!checker.is_safe("a-frontend-0"));

        checker.nodes.insert(parse_node("publisher-0"), NodeView::default());
        assert!(!checker.is_safe("publisher-0"));
        let leader = checker.get_view("a-store-0").clone();
        checker.nodes.insert(parse_node("publisher-1"), leader);
        assert!(checker.is_safe("publisher-0"));
    }

    #[test]
    fn nothing_is_safe_without_reports() {
        for profile in [Profile::Small, Profile::Fleet] {
            let mut checker = create_checker(profile);
            checker.nodes.values_mut().for_each(|view| *view = NodeView::default());
            assert!(["a-store-0", "a-worker-0", "a-frontend-0"].iter().all(|name| !checker.is_safe(name)));
        }
    }
}
