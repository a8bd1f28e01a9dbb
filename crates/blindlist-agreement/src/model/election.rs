//! Exhaustive exploration of one takeover, and of a recovery that relies on the publishers.
//!
//! Publisher 0 leads epoch 1, and may never learn that publisher 1 has drawn epoch 2. Store 0 of operator A restarts
//! from an old disk, and any one publisher restarts and forgets everything. Operator B is malicious, and reports whatever
//! lets a node proceed. The first leader, the candidate, or store 0 after its restart, may have another `publisher_count`.
//! A receiver keeps a report for any time, which covers loss, delay, partitions and crashes.
//!
//! A node learns of epoch 2 only at the last moment at which that enables a step, because knowing it earlier only
//! disables others. A node that has a quorum of reports acts at once, and other pairs are discarded. Runs in which the
//! successor completes the first leader's proposal are left to the parent model.

use blindlist_protocol::{ByteArray, MAX_PUBLISHERS};
use stateright::{Checker, HasDiscoveries, Model, Property};

use super::{create_report, receive_ballot};
use crate::election::count_confirmers;
use crate::*;

const SAFETY: &str = "the first leader never saves a version if the successor proposes another";
const CANDIDATE: usize = 1;
const MAX_COUNT: usize = 3;

/// A rule that the model breaks by falsifying the input of the production functions.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Defect {
    /// A restarted store takes any leader's word.
    LeaderSuffices,
    /// A candidate leads on the stores' promises alone.
    NoElectors,
    /// The stores of a quorum may name different processes of an elector.
    AnyProcessElects,
    /// A publisher confirms a leader before it has heard the stores.
    NoSynchronization,
    /// A publisher counts as synchronized by a store that may not vote.
    AnyStoreSynchronizes,
    /// A standby confirms a leader although it knows a higher epoch.
    IgnoresKnownEpoch,
    /// A node takes its own `publisher_count` for that of its peers.
    IgnoresPublisherCount,
}

#[derive(Clone, Copy)]
struct Election {
    publisher_count: usize,
    /// The `publisher_count` of the first leader, that of the candidate, and that of store 0 after its restart.
    leader_count: u8,
    candidate_count: u8,
    restarted_store_count: u8,
    defect: Option<Defect>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Store {
    report: Report,
    /// Bit `k` of entry `e` is a vote in epoch `e + 1` that has named process `k` of store 0.
    votes: [u8; 2],
    /// Whether frames of the restarted publisher's first process can no longer arrive.
    has_dropped_publisher: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct System {
    stores: [Store; STORE_COUNT],
    /// The report of each publisher's present process.
    publishers: [Report; MAX_COUNT],
    /// The publisher that has restarted, and whether its first process knew epoch 2.
    restart: Option<(usize, bool)>,
    /// What its second process has heard, until it is synchronized.
    synchronization: [Option<Report>; STORE_COUNT],
    has_fence: bool,
    /// The answers to the fence of epoch 2, until it has a proposal.
    answers: [Option<Report>; STORE_COUNT],
    proposals: [Option<Proposal>; 2],
    is_disk_lost: bool,
    /// What store 0 has heard, until it may vote.
    covered_peers: [bool; STORE_COUNT],
    heard_publishers: [Option<Report>; MAX_COUNT],
    /// Whether it has recovered without store 1, and without the third publisher if there is one.
    has_recovered_from_publishers: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Campaign,
    Promise { index: usize },
    Answer { index: usize, elector: usize, names_first_process: bool },
    Propose,
    Stage { index: usize, epoch: u64 },
    RestartPublisher { publisher: usize, has_endorsed: bool },
    Synchronize { index: usize },
    LoseDisk,
    HearPeer { peer: usize },
    HearPublisher { publisher: usize },
    Recover,
}

fn create_promise(promise: u64) -> Report {
    create_report(State { promise, ..State::default() })
}

fn count_reports(reports: &[Option<Report>]) -> usize {
    reports.iter().flatten().count()
}

impl System {
    fn is_restarted(&self, publisher: usize) -> bool {
        self.restart.is_some_and(|(index, _)| index == publisher)
    }

    fn is_chosen(&self, epoch: u64) -> bool {
        let get_votes = |index: usize| self.stores[index].votes[epoch as usize - 1];
        QUORUMS.into_iter().any(|[first, second]| get_votes(first) & get_votes(second) != 0)
    }

    fn learn_epoch(&mut self, publisher: usize, epoch: u64) {
        let report = &mut self.publishers[publisher];
        if epoch > report.known_epoch {
            (report.known_epoch, report.state) = (epoch, State::default());
            report.recovery = report.recovery.min(Recovery::Unconfirmed);
        }
    }
}

impl Election {
    fn new(publisher_count: u8, defect: Option<Defect>) -> Self {
        Self {
            publisher_count: publisher_count.into(),
            leader_count: publisher_count,
            candidate_count: publisher_count,
            restarted_store_count: publisher_count,
            defect,
        }
    }

    fn find_counterexample(self) -> Option<Vec<Action>> {
        let checker = self.checker().finish_when(HasDiscoveries::AnyFailures).threads(2).spawn_dfs().join();
        checker.discovery(SAFETY).map(|path| path.into_actions())
    }

    fn get_publisher_count(&self, publisher: usize) -> u8 {
        match publisher {
            0 => self.leader_count,
            CANDIDATE => self.candidate_count,
            _ => self.publisher_count as u8,
        }
    }

    /// Returns `report` of a sender with `sender_count` publishers, as a node with `receiver_count` reads it.
    fn add_count(&self, report: Report, sender_count: u8, receiver_count: u8) -> Report {
        let is_ignored = self.defect == Some(Defect::IgnoresPublisherCount);
        Report { publisher_count: if is_ignored { receiver_count } else { sender_count }, ..report }
    }

    /// Returns the view of a node with `publisher_count` that has `stores` of operator A. B agrees to `epoch` and the count.
    fn create_view(&self, stores: [Option<Report>; STORE_COUNT], epoch: u64, publisher_count: u8) -> View {
        let false_report = Report { endorsers: [1; MAX_PUBLISHERS], publisher_count, ..create_promise(epoch) };
        let stores = std::array::from_fn(|index| {
            let is_restarted = index == 0 && stores[0]?.incarnations[0] == 1;
            let store_count = if is_restarted { self.restarted_store_count } else { self.publisher_count as u8 };
            Some(self.add_count(stores[index]?, store_count, publisher_count))
        });
        View { stores: [stores, [Some(false_report); STORE_COUNT]], publisher_count, ..View::default() }
    }

    /// The store promises epoch 2, and has heard every endorsement that could have reached it.
    fn answer_fence(&self, system: &mut System, index: usize, elector: usize, names_first_process: bool) -> Option<()> {
        system.learn_epoch(elector, 2);
        let report = &mut system.stores[index].report;
        report.state = receive_ballot(report.state, 2, None);
        let mut report = Some(*report).filter(|report| report.state.staged.is_none() && report.is_caught_up())?;
        for (publisher, present) in system.publishers.iter().enumerate().take(self.publisher_count) {
            report.endorsers[publisher] = u64::from(present.known_epoch == 2);
        }
        if let Some((publisher, has_endorsed)) = system.restart {
            let store = &mut system.stores[index];
            (!names_first_process || !store.has_dropped_publisher).then_some(())?;
            store.has_dropped_publisher |= !names_first_process;
            let second_process = if self.defect == Some(Defect::AnyProcessElects) { 1 } else { 2 };
            let endorser = &mut report.endorsers[publisher];
            *endorser = if names_first_process { has_endorsed.into() } else { *endorser * second_process };
        }
        system.answers[index] = Some(report);
        if count_reports(&system.answers) == STORE_QUORUM { self.propose_version(system, 2) } else { Some(()) }
    }

    fn propose_version(&self, system: &mut System, epoch: u64) -> Option<()> {
        let (publisher, state) = (epoch as usize - 1, create_promise(epoch).state);
        let mut view = self.create_view(system.answers, epoch, self.get_publisher_count(publisher));
        if self.defect == Some(Defect::NoElectors) {
            view.stores.iter_mut().flatten().flatten().for_each(|store| store.endorsers = [1; MAX_PUBLISHERS]);
        }
        (epoch == 1 || view.allows_proposals(&state)).then_some(())?;
        let version = VersionId { number: 1, digest: ByteArray([epoch as u8; 32]) };
        let proposal = Some(Proposal { epoch, version });
        let report = &mut system.publishers[publisher];
        (report.state.staged, report.recovery, system.proposals[publisher]) = (proposal, Recovery::CaughtUp, proposal);
        system.answers.iter_mut().filter(|_| epoch == 2).for_each(|answer| *answer = None);
        Some(())
    }

    fn synchronize_publisher(&self, system: &mut System, index: usize) -> Option<()> {
        let ((publisher, _), Report { state, mut recovery, incarnations, .. }) =
            (system.restart?, system.stores[index].report);
        if self.defect == Some(Defect::AnyStoreSynchronizes) {
            recovery = Recovery::CaughtUp;
        }
        system.stores[index].has_dropped_publisher = true;
        system.synchronization[index] = Some(Report { recovery, incarnations, ..Report::default() });
        system.learn_epoch(publisher, state.promise);
        if self.create_view(system.synchronization, 1, self.get_publisher_count(publisher)).has_voter_quorums() {
            (system.publishers[publisher].recovery, system.synchronization) = (Recovery::Unconfirmed, [None; 3]);
        }
        (recovery == Recovery::CaughtUp && count_reports(&system.synchronization) < STORE_QUORUM).then_some(())
    }

    fn recover_store(&self, system: &mut System) -> Option<()> {
        let mut stores = system.covered_peers.map(|is_covered| is_covered.then_some(create_promise(0)));
        stores[0] = Some(system.stores[0].report);
        let mut view = self.create_view(stores, 1, self.restarted_store_count);
        view.publishers.extend(system.heard_publishers.iter().enumerate().filter_map(|(publisher, report)| {
            Some(self.add_count((*report)?, self.get_publisher_count(publisher), self.restarted_store_count))
        }));
        match self.defect {
            Some(Defect::LeaderSuffices) => {
                view.publisher_count = 1;
                view.publishers.iter_mut().for_each(|report| report.publisher_count = 1);
            }
            Some(Defect::IgnoresKnownEpoch) => view.publishers.iter_mut().for_each(|report| report.known_epoch = 0),
            _ => {}
        }
        // No report of B is needed, and none could allow more.
        view.stores[Operator::B.index()] = Default::default();
        (view.allows_serving((Operator::A, 0)) && view.allows_votes((Operator::A, 0))).then_some(())?;
        system.has_recovered_from_publishers = !system.covered_peers[1] && system.heard_publishers[2].is_none();
        system.stores[0].report.recovery = Recovery::CaughtUp;
        (system.covered_peers, system.heard_publishers) = Default::default();
        Some(())
    }
}

impl Model for Election {
    type State = System;
    type Action = Action;

    fn init_states(&self) -> Vec<System> {
        let mut system = System::default();
        system.stores.iter_mut().for_each(|store| store.report = create_promise(1));
        system.publishers.fill(Report { recovery: Recovery::Unconfirmed, known_epoch: 1, ..Report::default() });
        system.publishers[0] = Report { known_epoch: 1, ..create_promise(1) };
        vec![system]
    }

    /// A later report of a sender could as well have been its first.
    fn actions(&self, system: &System, actions: &mut Vec<Action>) {
        let may_propose = |epoch: u64| {
            system.publishers[epoch as usize - 1].state.promise == epoch
                && system.proposals[epoch as usize - 1].is_none()
        };
        let is_recovering = system.stores[0].report.recovery != Recovery::CaughtUp;
        let may_campaign = !system.has_fence && system.publishers[CANDIDATE].recovery != Recovery::Incomplete;
        actions.extend(may_campaign.then_some(Action::Campaign));
        actions.extend(may_propose(1).then_some(Action::Propose));
        let is_synchronizing = system.publishers.iter().any(|report| report.recovery == Recovery::Incomplete);
        for index in 0..STORE_COUNT {
            actions.extend(system.proposals[0].map(|_| Action::Stage { index, epoch: 1 }));
            if is_synchronizing && system.synchronization[index].is_none() {
                actions.push(Action::Synchronize { index });
            }
            for elector in (0..self.publisher_count).filter(|_| may_propose(2) && system.answers[index].is_none()) {
                actions.extend([false, true].map(|names_first_process| Action::Answer {
                    index,
                    elector,
                    names_first_process,
                }));
            }
            actions.extend((system.is_disk_lost && index > 0).then_some(Action::HearPeer { peer: index }));
        }
        for publisher in 0..self.publisher_count.max(self.leader_count.into()) {
            if system.restart.is_none() {
                let restart_publisher = |has_endorsed| Action::RestartPublisher { publisher, has_endorsed };
                actions.extend([false, system.has_fence].map(restart_publisher));
            }
            if is_recovering && system.heard_publishers[publisher].is_none() {
                actions.push(Action::HearPublisher { publisher });
            }
        }
        actions.extend((!system.is_disk_lost).then_some(Action::LoseDisk));
        actions.extend((is_recovering && system.has_fence).then_some(Action::Promise { index: 0 }));
        actions.extend(is_recovering.then_some(Action::Recover));
    }

    /// Excludes the states in which epoch 2 can no longer get a proposal, or epoch 1 a quorum.
    fn within_boundary(&self, system: &System) -> bool {
        let is_lost = |index: usize| system.proposals[index].is_none() && system.publishers[index].state.promise == 0;
        let may_vote = |store: &Store| store.votes[0] != 0 || store.report.state.promise == 1;
        let has_voters = system.stores.iter().filter(|store| may_vote(store)).count()
            + usize::from(!system.is_disk_lost && !may_vote(&system.stores[0]))
            >= STORE_QUORUM;
        has_voters && !is_lost(0) && !(system.has_fence && is_lost(CANDIDATE))
    }

    fn next_state(&self, previous: &System, action: Action) -> Option<System> {
        let mut system = previous.clone();
        match action {
            Action::Campaign => {
                system.learn_epoch(CANDIDATE, 2);
                (system.publishers[CANDIDATE].state.promise, system.has_fence) = (2, true);
            }
            Action::Promise { index } => {
                let state = &mut system.stores[index].report.state;
                *state = receive_ballot(*state, 2, None);
            }
            Action::Stage { index, epoch } => {
                let (proposal, state) = (system.proposals[epoch as usize - 1], &mut system.stores[index].report.state);
                (proposal > state.staged).then_some(())?;
                *state = receive_ballot(*state, 0, proposal);
            }
            Action::Answer { index, elector, names_first_process } => {
                self.answer_fence(&mut system, index, elector, names_first_process)?
            }
            Action::Propose => self.propose_version(&mut system, 1)?,
            Action::RestartPublisher { publisher, has_endorsed } => {
                system.restart = Some((publisher, has_endorsed || system.publishers[publisher].known_epoch == 2));
                system.publishers[publisher] = Report::default();
                if self.defect == Some(Defect::NoSynchronization) {
                    system.publishers[publisher].recovery = Recovery::Unconfirmed;
                }
            }
            Action::Synchronize { index } => self.synchronize_publisher(&mut system, index)?,
            Action::LoseDisk => {
                let store = &mut system.stores[0];
                store.report = Report { recovery: Recovery::Unconfirmed, incarnations: [1, 0, 0], ..create_promise(1) };
                (store.has_dropped_publisher, system.is_disk_lost) = (system.restart.is_some(), true);
            }
            Action::HearPeer { peer } => {
                let Report { state, recovery, .. } = system.stores[0].report;
                system.stores[peer].report.incarnations[0] = 1;
                system.covered_peers[peer] |=
                    recovery != Recovery::CaughtUp && state.covers(&system.stores[peer].report.state);
            }
            Action::HearPublisher { publisher } => {
                system.heard_publishers[publisher] = Some(system.publishers[publisher]);
                system.stores[0].has_dropped_publisher |= system.is_restarted(publisher);
                if count_reports(&system.heard_publishers) == count_confirmers(self.restarted_store_count) {
                    self.recover_store(&mut system)?;
                }
            }
            Action::Recover => self.recover_store(&mut system)?,
        }
        for Store { report, votes, .. } in &mut system.stores {
            report.state = report.state.confirm_staged(&View::default(), report.recovery == Recovery::CaughtUp);
            if let Some(proposal) = report.state.staged.filter(|_| report.state.is_vote) {
                votes[proposal.epoch as usize - 1] |= 1 << report.incarnations[0];
            }
        }
        // Only an answer to the fence reads these.
        if system.proposals[1].is_some() {
            system.stores.iter_mut().for_each(|store| store.has_dropped_publisher = false);
            system.restart = system.restart.map(|_| {
                (
                    system.publishers.iter().position(|report| report.recovery == Recovery::Incomplete).unwrap_or(0),
                    false,
                )
            });
        }
        (system != *previous).then_some(system)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(SAFETY, |_, system: &System| system.proposals[1].is_none() || !system.is_chosen(1)),
            Property::sometimes(
                "the successor leads although the first leader has not heard of it",
                |_, system: &System| {
                    system.proposals[1].is_some() && system.publishers[0].recovery == Recovery::CaughtUp
                },
            ),
            Property::sometimes("store 0 saves a version beside a silent store", |_, system: &System| {
                let [restarted, silent, _] = &system.stores;
                system.has_recovered_from_publishers
                    && system.is_chosen(1)
                    && (restarted.votes[0], silent.votes[0]) == (0b10, 0)
            }),
        ]
    }
}

#[test]
fn takeover_keeps_agreement_through_a_disk_loss_and_a_publisher_restart() {
    for publisher_count in 2..=MAX_COUNT as u8 {
        let checker = Election::new(publisher_count, None).checker().threads(2).spawn_dfs().join();
        println!("publisher_count={publisher_count}: {} distinct states", checker.unique_state_count());
        checker.assert_properties();
    }
}

#[test]
fn mixed_publisher_counts_lose_a_version_only_if_they_are_ignored() {
    for (publisher_count, candidate_count, restarted_store_count) in [(3, 2, 3), (3, 3, 1), (2, 2, 1)] {
        for defect in [None, Some(Defect::IgnoresPublisherCount)] {
            let model = Election { candidate_count, restarted_store_count, ..Election::new(publisher_count, defect) };
            let path = model.find_counterexample();
            let counts = (publisher_count, candidate_count, restarted_store_count);
            assert_eq!(path.is_some(), defect.is_some(), "counts={counts:?}: {path:?}");
        }
    }
}

/// The first leader misses a change of `publisher_count` and the election that follows. Store 0 then restarts from an
/// old disk with `restarted_store_count`.
fn find_loss_after_count_change(leader_count: u8, changed_count: u8, restarted_store_count: u8) -> Option<Vec<Action>> {
    Election { leader_count, restarted_store_count, ..Election::new(changed_count, None) }.find_counterexample()
}

#[test]
fn leader_that_outlives_one_change_of_publisher_count_loses_no_version() {
    for (leader_count, changed_count) in [(1, 2), (3, 2)] {
        assert_eq!(find_loss_after_count_change(leader_count, changed_count, changed_count), None);
    }
}

/// The restarted store hears only nodes that have never seen the other count.
#[test]
fn known_issue_leader_that_outlives_a_change_of_publisher_count_is_confirmed_after_its_reversal() {
    for (leader_count, changed_count) in [(1, 2), (3, 2)] {
        let path = find_loss_after_count_change(leader_count, changed_count, leader_count);
        println!("{:?}", path.expect("the model has a counterexample"));
    }
}

/// Publisher 0 and store 2 are cut off while epoch 2 saves a version. Store 0 then restarts, and hears only them.
#[test]
fn stale_leader_recovers_no_store() {
    use Action::*;
    let mut actions = vec![Campaign];
    actions.extend([0, 1].map(|index| Answer { index, elector: 2, names_first_process: false }));
    actions.extend([Stage { index: 0, epoch: 2 }, Stage { index: 1, epoch: 2 }]);
    actions.extend([LoseDisk, HearPeer { peer: 2 }, HearPublisher { publisher: 0 }, Recover]);
    let recovery_length = actions.len();
    actions.extend([Propose, Stage { index: 0, epoch: 1 }, Stage { index: 2, epoch: 1 }]);
    let run_actions = |defect, length| {
        let model = Election::new(3, defect);
        actions[..length]
            .iter()
            .try_fold(model.init_states().remove(0), |system, &action| model.next_state(&system, action))
    };
    assert!(run_actions(None, recovery_length - 1).is_some() && run_actions(None, recovery_length).is_none());
    let system = run_actions(Some(Defect::LeaderSuffices), actions.len()).unwrap();
    assert!(system.is_chosen(1) && system.is_chosen(2));
}

#[test]
fn each_removed_rule_loses_a_version() {
    use Defect::*;
    for defect in
        [LeaderSuffices, NoElectors, AnyProcessElects, NoSynchronization, AnyStoreSynchronizes, IgnoresKnownEpoch]
    {
        let path = Election::new(3, Some(defect)).find_counterexample();
        let path = path.unwrap_or_else(|| panic!("the model has no counterexample for {defect:?}"));
        println!("{defect:?}: {path:?}");
    }
}
