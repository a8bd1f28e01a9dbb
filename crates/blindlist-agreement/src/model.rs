//! Exhaustive exploration of the agreement rules for one version number.
//!
//! Operator A has three correct stores, one of which may lose its disk. Operator B is either malicious, and reports
//! whatever lets A's stores and the publishers proceed, or correct, with stores that act in unison. Any report that a
//! store has ever sent may be the latest that a receiver has, which covers loss, delay, partitions and crashes.
//! [`restores`] takes the result as one step, and explores several numbers and histories. [`election`] adds the
//! recovery from the publishers.

mod election;
mod restores;

use std::collections::BTreeSet;

use blindlist_protocol::ByteArray;
use stateright::{Checker, HasDiscoveries, Model, Property};

use super::*;

/// The index of operator B among the modelled stores.
const B: usize = STORE_COUNT;
const AGREEMENT: &str = "receipts name one version";

/// A rule that the model breaks by falsifying the input or the output of the agreement functions.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Defect {
    /// A restarted store acts at once.
    NoRecovery,
    /// The answer of one store of the same operator completes a recovery.
    OnePeerSuffices,
    /// A store votes once it has recovered through the other operator.
    OtherOperatorSuffices,
    /// Reports from before a disk loss still form quorums.
    NoIncarnations,
    /// Staging counts as a vote even after a higher promise.
    NoFence,
    /// A new publisher disregards what the stores have staged.
    NoCompletion,
    /// A store signs without a quorum of its own operator.
    NoOwnQuorum,
}

#[derive(Clone, Copy)]
struct Agreement {
    is_b_malicious: bool,
    epoch_count: u64,
    /// Whether store 0 of A loses its disk.
    has_disk_loss: bool,
    /// Whether the version is the first after a seed file, to which store 0 returns. It then need not wait for one store.
    has_seed_file: bool,
    defect: Option<Defect>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Store {
    report: Report,
    /// The sent reports that can complete a quorum, each in its most permissive form.
    sent: BTreeSet<Report>,
    /// The answers that a recovering store has received.
    answers: [Option<Report>; STORE_COUNT + 1],
    has_signed: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct System {
    stores: [Store; STORE_COUNT + 1],
    proposals: BTreeSet<Proposal>,
    /// Every version for which a correct store has signed a receipt.
    signed: BTreeSet<VersionId>,
    is_disk_lost: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Promise { index: usize, epoch: u64 },
    Stage { index: usize, proposal: Proposal },
    Sign { index: usize },
    Propose { epoch: u64, held: Option<Proposal> },
    LoseDisk,
    Answer { index: usize, peer: usize },
    Recover { index: usize },
}

fn create_report(state: State) -> Report {
    Report { state, recovery: Recovery::CaughtUp, ..Report::default() }
}

fn create_view(reports: [Option<Report>; STORE_COUNT + 1]) -> View {
    View { stores: [[reports[0], reports[1], reports[2]], [reports[B]; STORE_COUNT]], ..View::default() }
}

/// Returns `state` after it has learned of a ballot and, if that has a proposal, obtained the version.
fn receive_ballot(state: State, promise: u64, staged: Option<Proposal>) -> State {
    let view =
        View { publishers: vec![create_report(State { promise, staged, ..State::default() })], ..View::default() };
    state.follow_view(
        &view,
        StoredVersions { saved: 0, staged: staged.or(state.staged).map(|proposal| proposal.version) },
    )
}

impl Agreement {
    fn get_store_count(&self) -> usize {
        if self.is_b_malicious { B } else { B + 1 }
    }

    /// Returns whether `condition` holds for some view of sent reports. A malicious B reports `false_report`.
    fn has_view(&self, system: &System, false_report: State, condition: impl Fn(&View) -> bool) -> bool {
        let false_reports = BTreeSet::from([create_report(false_report)]);
        let reports_of_b = if self.is_b_malicious { &false_reports } else { &system.stores[B].sent };
        QUORUMS.into_iter().any(|[first_index, second_index]| {
            system.stores[first_index].sent.iter().any(|&first| {
                system.stores[second_index].sent.iter().any(|&second| {
                    reports_of_b.iter().any(|&other| {
                        let mut reports = [None, None, None, Some(other)];
                        (reports[first_index], reports[second_index]) = (Some(first), Some(second));
                        condition(&create_view(reports))
                    })
                })
            })
        })
    }

    fn propose_version(&self, system: &mut System, epoch: u64, held: Option<Proposal>) -> Option<()> {
        let promised = State { promise: epoch, ..State::default() };
        let state = receive_ballot(promised, 0, held);
        let claimed = match self.defect {
            Some(Defect::NoCompletion) => State { saved: 1, ..state },
            _ => state,
        };
        self.has_view(system, promised, |view| view.allows_proposals(&claimed)).then_some(())?;
        let own_version = VersionId { number: 1, digest: ByteArray([epoch as u8; 32]) };
        system.proposals.insert(Proposal { epoch, version: state.staged.map_or(own_version, |held| held.version) });
        Some(())
    }

    fn sign_receipt(&self, system: &mut System, index: usize) -> Option<()> {
        let state = system.stores[index].report.state;
        let version = state.staged.filter(|_| state.receipt.is_none())?.version;
        let false_report = State { receipt: Some(version), ..State::default() };
        let may_sign = self.has_view(system, false_report, |view| state.confirm_staged(view, false).receipt.is_some());
        (may_sign || (self.defect == Some(Defect::NoOwnQuorum) && state.is_vote)).then_some(())?;
        // The other stores forget their receipts, which only adds behaviours and saves states.
        if index == 0 {
            (system.stores[0].report.state.receipt, system.stores[0].has_signed) = (Some(version), true);
        }
        system.signed.insert(version);
        Some(())
    }

    fn lose_disk(&self, system: &mut System) {
        let store = &mut system.stores[0];
        store.report = Report::default();
        store.report.incarnations[0] = u64::from(self.defect != Some(Defect::NoIncarnations));
        // An old copy of the disk is the worse case, since the store cannot tell that it has lost anything.
        store.report.recovery =
            if self.defect == Some(Defect::NoRecovery) { Recovery::CaughtUp } else { Recovery::Unconfirmed };
        system.is_disk_lost = true;
    }

    fn record_answer(system: &mut System, index: usize, peer: usize) {
        if peer != B {
            system.stores[peer].report.incarnations[index] = system.stores[index].report.incarnations[index];
            system.stores[index].report.incarnations[peer] = system.stores[peer].report.incarnations[peer];
        }
        let (answer, store) = (system.stores[peer].report, &mut system.stores[index]);
        // Catching up with an answer after it has arrived is equivalent to doing so before, which has fewer states.
        if store.report.recovery != Recovery::CaughtUp && store.report.state.covers(&answer.state) {
            store.answers[peer] = Some(create_report(State::default()));
        }
    }

    fn finish_recovery(&self, store: &mut Store, index: usize) -> Option<()> {
        let mut reports = store.answers;
        if self.defect == Some(Defect::OnePeerSuffices) {
            reports[..B].fill(store.answers[..B].iter().find_map(|&answer| answer));
        }
        reports[index] = Some(store.report);
        if self.is_b_malicious {
            reports[B] = Some(create_report(State::default()));
        }
        let (view, store_id) = (create_view(reports), (Operator::A, index));
        let may_vote = view.allows_votes(store_id) || self.defect == Some(Defect::OtherOperatorSuffices);
        (view.allows_serving(store_id) && may_vote
            || self.has_seed_file && view.allows_restore_without_one_store(store_id))
        .then_some(())?;
        (store.report.recovery, store.answers) = (Recovery::CaughtUp, Default::default());
        Some(())
    }

    /// Lets every store that has caught up vote, and records what it then sends.
    fn send_reports(&self, system: &mut System) {
        let proposed_epochs: Vec<_> = system.proposals.iter().map(|proposal| proposal.epoch).collect();
        let is_fence_pending = |state: &State| state.promise > 0 && !proposed_epochs.contains(&state.promise);
        for store in system.stores.iter_mut() {
            let report = &mut store.report;
            if report.recovery == Recovery::CaughtUp {
                report.state = report.state.confirm_staged(&View::default(), true);
                report.state.is_vote |= self.defect == Some(Defect::NoFence) && report.state.staged.is_some();
                let vote = State { staged: report.state.staged, is_vote: true, ..State::default() };
                let promise = State { is_vote: false, receipt: None, ..report.state };
                store.sent.extend(report.state.is_vote.then_some(Report { state: vote, ..*report }));
                // A later answer to the same fence only has more staged, so it allows nothing that the first does not.
                let is_same_answer =
                    |sent: &Report| sent.state.promise == promise.promise && sent.incarnations == report.incarnations;
                if !store.sent.iter().any(is_same_answer) {
                    store.sent.insert(Report { state: promise, ..*report });
                }
            }
            store.sent.retain(|sent| sent.state.is_vote || is_fence_pending(&sent.state));
        }
    }
}

impl Model for Agreement {
    type State = System;
    type Action = Action;

    fn init_states(&self) -> Vec<System> {
        let mut system = System::default();
        system.stores.iter_mut().for_each(|store| store.report = create_report(State::default()));
        vec![system]
    }

    fn actions(&self, system: &System, actions: &mut Vec<Action>) {
        for (index, store) in system.stores.iter().enumerate().take(self.get_store_count()) {
            let State { promise, staged, .. } = store.report.state;
            actions.extend((promise + 1..=self.epoch_count).map(|epoch| Action::Promise { index, epoch }));
            let newer = system.proposals.iter().filter(|&&proposal| Some(proposal) > staged);
            actions.extend(newer.map(|&proposal| Action::Stage { index, proposal }));
            // A store may sign before it may vote.
            actions.push(Action::Sign { index });
            actions.extend((store.report.recovery != Recovery::CaughtUp).then_some(Action::Recover { index }));
            let peers = (0..self.get_store_count()).filter(|&peer| peer != index && index == 0 && system.is_disk_lost);
            actions.extend(peers.map(|peer| Action::Answer { index, peer }));
        }
        for epoch in (1..=self.epoch_count).filter(|&epoch| system.proposals.iter().all(|other| other.epoch != epoch)) {
            let earlier = system.proposals.iter().filter(|proposal| proposal.epoch < epoch).copied().map(Some);
            actions.extend(earlier.chain([None]).map(|held| Action::Propose { epoch, held }));
        }
        actions.extend((self.has_disk_loss && !system.is_disk_lost).then_some(Action::LoseDisk));
    }

    fn next_state(&self, previous: &System, action: Action) -> Option<System> {
        let mut system = previous.clone();
        let mut update_state = |index: usize, epoch, proposal| {
            let state = &mut system.stores[index].report.state;
            *state = receive_ballot(*state, epoch, proposal);
        };
        match action {
            Action::Promise { index, epoch } => update_state(index, epoch, None),
            Action::Stage { index, proposal } => update_state(index, 0, Some(proposal)),
            Action::Sign { index } => self.sign_receipt(&mut system, index)?,
            Action::Propose { epoch, held } => self.propose_version(&mut system, epoch, held)?,
            Action::LoseDisk => self.lose_disk(&mut system),
            Action::Answer { index, peer } => Self::record_answer(&mut system, index, peer),
            Action::Recover { index } => self.finish_recovery(&mut system.stores[index], index)?,
        }
        self.send_reports(&mut system);
        (system != *previous).then_some(system)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(AGREEMENT, |_, system: &System| system.signed.len() <= 1),
            Property::always("a store holds what it has signed once it has caught up", |_, system: &System| {
                let mut signers = system.stores.iter().filter(|store| store.has_signed);
                signers.all(|Store { report, .. }| {
                    let is_held = report.state.staged.is_some_and(|proposal| system.signed.contains(&proposal.version));
                    is_held || report.recovery != Recovery::CaughtUp
                })
            }),
            Property::sometimes(
                "a later publisher completes a version, and store 0 signs it",
                |model: &Self, system: &System| {
                    let is_completion = |proposal: &Proposal| u64::from(proposal.version.digest.0[0]) < proposal.epoch;
                    system.is_disk_lost == model.has_disk_loss
                        && system.proposals.iter().any(is_completion)
                        && system.stores[0].report.state.receipt.is_some()
                },
            ),
        ]
    }
}

const MALICIOUS_OPERATOR: Agreement =
    Agreement { is_b_malicious: true, epoch_count: 2, has_disk_loss: true, has_seed_file: false, defect: None };

fn check_model(model: Agreement) {
    let checker = model.checker().threads(2).spawn_dfs().join();
    println!("{} distinct states", checker.unique_state_count());
    checker.assert_properties();
}

#[test]
fn one_operator_keeps_agreement_through_a_disk_loss_while_the_other_is_malicious() {
    check_model(MALICIOUS_OPERATOR);
}

#[test]
fn three_publishers_keep_agreement() {
    check_model(Agreement { epoch_count: 3, has_disk_loss: false, ..MALICIOUS_OPERATOR });
}

#[test]
fn two_correct_operators_keep_agreement_through_a_disk_loss() {
    check_model(Agreement { is_b_malicious: false, ..MALICIOUS_OPERATOR });
}

#[test]
fn start_without_one_store_keeps_agreement_through_a_return_to_the_seed_file_if_the_other_operator_is_correct() {
    check_model(Agreement { is_b_malicious: false, has_seed_file: true, ..MALICIOUS_OPERATOR });
}

/// Store 0 has voted with the silent store. It cannot tell that from a start at which that store has never run.
#[test]
fn known_issue_start_without_one_store_trusts_the_other_operator_after_a_return_to_the_seed_file() {
    let checker = Agreement { has_seed_file: true, ..MALICIOUS_OPERATOR }.checker();
    let checker = checker.finish_when(HasDiscoveries::AllOf([AGREEMENT].into())).spawn_bfs().join();
    println!("{:?}", checker.assert_any_discovery(AGREEMENT).into_actions());
}

#[test]
fn each_removed_rule_breaks_a_property() {
    use Defect::*;
    for defect in
        [NoRecovery, OnePeerSuffices, OtherOperatorSuffices, NoIncarnations, NoFence, NoCompletion, NoOwnQuorum]
    {
        let checker = Agreement { defect: Some(defect), ..MALICIOUS_OPERATOR }.checker();
        let checker = checker.finish_when(HasDiscoveries::AnyFailures).spawn_bfs().join();
        let discoveries = checker.discoveries();
        let failure = discoveries.iter().find(|(name, _)| !name.starts_with("a later publisher"));
        let (name, path) = failure.unwrap_or_else(|| panic!("the model has no counterexample for {defect:?}"));
        println!("{defect:?} breaks {name:?} in {} steps", path.clone().into_actions().len());
    }
}
