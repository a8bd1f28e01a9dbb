//! Exhaustive exploration of the vouching rule over a sequence of versions, for the three stores of operator A.
//!
//! Any stores restart, each with any older disk. Operator B is malicious: it confirms whatever A confirms, and shows or
//! hides any certificate. A standby may fence the first publisher, which never learns of it and keeps reporting. The
//! model of the agreement shows that a number has one version, so there is one here.

use std::collections::BTreeSet;

use blindlist_protocol::{ByteArray, Operator, STORE_QUORUM};
use stateright::{Checker, HasDiscoveries, Model, Property, StateRecorder};

use super::*;
use crate::{Proposal, Report, State, View};

const SAFETY: &str = "a process vouches for no version whose successor an earlier process of its store has signed";
const INHERITANCE: &str = "the validity of an older version counts from before its successor was saved";

/// A weaker rule, which the model applies by falsifying the input of the production rule.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Defect {
    /// One peer's report counts for both.
    OnePeerSuffices,
    /// A store reports a version as current although it has voted for a successor.
    IgnoresVote,
    /// A store reports a version as current although it does not vouch itself.
    PeerNeedNotGrant,
    /// Votes from before a restart still form quorums.
    NoIncarnations,
    /// A publisher's word that a version is its newest suffices.
    NewestSuffices,
    /// A publisher's report counts for the manifests of other epochs.
    AnyEpoch,
    /// The version that a publisher has already proposed counts as new.
    IgnoresProposal,
    /// The age of a fenced publisher's version counts for the saved version with that number.
    AgeByNumber,
    /// A publisher that proposes its predecessor's version again reports that as its creation.
    AgeFromProposal,
    /// An age counts back from when the store uses it, not from the start of the process.
    AgeFromUse,
}

#[derive(Clone, Copy)]
struct GrantModel {
    version_count: u64,
    restart_count: u64,
    /// The stores with an index below this may restart.
    restarting_store_count: usize,
    /// Whether stores hear the publishers.
    has_publisher_reports: bool,
    /// Whether they hear only the ages of versions, which no other rule reads. The clock is the newest certified number.
    has_creation_ages: bool,
    defect: Option<Defect>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Store {
    /// A staged version is also a vote.
    state: State,
    rule: ValidityGrantRule,
    /// The process of each store, as this one knows it.
    incarnations: [u64; STORE_COUNT],
    /// The number that each peer has reported as current, or 0. It may be arbitrarily out of date.
    peer_numbers: [u64; STORE_COUNT],
    /// The highest number that any process of the store has signed.
    signed: u64,
    /// The highest number that an earlier process has signed.
    forgotten: u64,
    /// When the process started, if the model has creation ages.
    start_time: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct System {
    stores: [Store; STORE_COUNT],
    /// The epoch of each proposed version, from version 1.
    epochs: Vec<u64>,
    /// Each store's votes for the version after `chosen`. Any of them may still arrive.
    votes: [BTreeSet<Report>; STORE_COUNT],
    /// The highest number with a quorum of votes, which allows any store to sign it.
    chosen: u64,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Propose { epoch: u64 },
    Vote { index: usize },
    Sign { index: usize },
    Save { index: usize },
    Restart { index: usize, saved: u64 },
    HearPeer { index: usize, peer: usize },
    HearPublisher { index: usize, epoch: u64 },
    HearAges { index: usize, epoch: u64 },
}

fn create_id(number: u64) -> VersionId {
    VersionId { number, ..VersionId::default() }
}

impl System {
    fn get_certified_number(&self) -> u64 {
        let mut numbers = self.stores.each_ref().map(|store| store.signed);
        numbers.sort_unstable();
        numbers[STORE_COUNT - STORE_QUORUM]
    }

    fn get_incarnations(&self) -> [u64; STORE_COUNT] {
        std::array::from_fn(|index| self.stores[index].incarnations[index])
    }

    fn has_vote_quorum(&self) -> bool {
        [[0, 1], [0, 2], [1, 2]].into_iter().any(|[first_index, second_index]| {
            self.votes[first_index].iter().any(|&first| {
                self.votes[second_index].iter().any(|&second| {
                    let mut view = View::default();
                    (view.stores[0][first_index], view.stores[0][second_index]) = (Some(first), Some(second));
                    view.has_chosen(Operator::A, create_id(self.chosen + 1))
                })
            })
        })
    }
}

impl GrantModel {
    fn hear_peer(&self, system: &mut System, index: usize, peer: usize) {
        // A report is sent in a session between the two present processes.
        let incarnations = system.get_incarnations();
        system.stores[peer].incarnations[index] = incarnations[index];
        system.stores[index].incarnations[peer] = incarnations[peer];
        let Store { state, mut rule, .. } = system.stores[peer].clone();
        if self.defect == Some(Defect::IgnoresVote) {
            rule.voted_number = 0;
        }
        if self.defect == Some(Defect::PeerNeedNotGrant) {
            rule.start_granting(create_id(0));
        }
        system.stores[index].peer_numbers[peer] = if rule.is_current(state.saved, true) { state.saved } else { 0 };
    }

    fn hear_publisher(&self, system: &mut System, index: usize, epoch: u64) {
        // The first publisher stops at its last proposal, and never learns whether that was saved.
        let proposed = system.epochs.iter().filter(|&&other| other <= epoch).count() as u64;
        let has_proposal = self.defect != Some(Defect::IgnoresProposal);
        let store = &mut system.stores[index];
        store.rule.record_publisher_report(epoch, proposed - 1, has_proposal);
        match self.defect {
            Some(Defect::AnyEpoch) => store.rule.record_publisher_report(3 - epoch, proposed - 1, has_proposal),
            Some(Defect::NewestSuffices) if store.state.saved == proposed => {
                store.rule.start_granting(create_id(proposed));
            }
            _ => {}
        }
    }

    fn hear_ages(&self, system: &mut System, index: usize, epoch: u64) {
        let time = system.get_certified_number();
        let rule = &mut system.stores[index].rule;
        for (number, _) in (1..).zip(&system.epochs).filter(|&(_, &creator)| creator == epoch) {
            rule.record_creation_age(create_id(number), (time - (number - 1)) as u32);
        }
        // At this very moment, the first publisher may create a conflicting version, or the second repeat a proposal.
        let last_of_first = system.epochs.iter().filter(|&&creator| creator == 1).count() as u64;
        let conflicting = VersionId { number: last_of_first + 1, digest: ByteArray([1; 32]) };
        match (epoch, self.defect) {
            (1, Some(Defect::AgeByNumber)) => rule.record_creation_age(create_id(conflicting.number), 0),
            (1, _) => rule.record_creation_age(conflicting, 0),
            (_, Some(Defect::AgeFromProposal)) => rule.record_creation_age(create_id(last_of_first), 0),
            _ => {}
        }
    }

    /// Returns each version that `store` inherits a validity for, and the time from which that validity counts.
    fn iter_inherited(&self, system: &System, store: &Store) -> impl Iterator<Item = (u64, u64)> {
        let time =
            if self.defect == Some(Defect::AgeFromUse) { system.get_certified_number() } else { store.start_time };
        (1..store.state.saved).filter_map(move |number| {
            Some((number, time.saturating_sub(store.rule.find_parent_staleness_ms(create_id(number + 1))?.into())))
        })
    }

    /// Applies the rule at every store, and sends the votes.
    fn advance_stores(&self, system: &mut System) {
        let incarnations = system.get_incarnations();
        for (store, votes) in system.stores.iter_mut().zip(&mut system.votes) {
            let saved = create_id(store.state.saved);
            store.rule.accept_new_version(saved, system.epochs[saved.number as usize - 1]);
            let mut current: Vec<_> = store.peer_numbers.into_iter().map(create_id).collect();
            if self.defect == Some(Defect::OnePeerSuffices) {
                current = current.repeat(2);
            }
            store.rule.accept_peer_versions(saved, current.into_iter());
            if store.rule.first_number.is_some() {
                store.peer_numbers = Default::default();
            }
            if store.state.staged.is_some_and(|proposal| proposal.version.number == system.chosen + 1) {
                // The store may hear of a peer's restart at any time.
                let known = if self.defect == Some(Defect::NoIncarnations) {
                    [[0; STORE_COUNT]; 2]
                } else {
                    [store.incarnations, incarnations]
                };
                let state = State { staged: store.state.staged, is_vote: true, ..State::default() };
                votes.extend(known.map(|incarnations| Report { state, incarnations, ..Report::default() }));
            }
        }
        if system.has_vote_quorum() {
            (system.chosen, system.votes) = (system.chosen + 1, Default::default());
        }
    }
}

impl Model for GrantModel {
    type State = System;
    type Action = Action;

    fn init_states(&self) -> Vec<System> {
        let mut store = Store { state: State { saved: 1, ..State::default() }, signed: 1, ..Store::default() };
        store.rule.start_granting(create_id(1));
        vec![System {
            stores: [(); STORE_COUNT].map(|()| store.clone()),
            epochs: vec![1],
            chosen: 1,
            ..System::default()
        }]
    }

    fn actions(&self, system: &System, actions: &mut Vec<Action>) {
        let (proposed, certified) = (system.epochs.len() as u64, system.get_certified_number());
        let last_epoch = if self.has_publisher_reports { 2 } else { 1 };
        if proposed == certified && proposed < self.version_count {
            actions.extend((system.epochs[proposed as usize - 1]..=last_epoch).map(|epoch| Action::Propose { epoch }));
        }
        let may_restart = system.get_incarnations().iter().sum::<u64>() < self.restart_count;
        for (index, Store { state, rule, signed, .. }) in system.stores.iter().enumerate() {
            actions.extend((state.staged.is_none() && state.saved < proposed).then_some(Action::Vote { index }));
            let may_sign = (*signed..system.chosen).contains(&state.saved);
            actions.extend(may_sign.then_some(Action::Sign { index }));
            actions.extend((state.saved < certified).then_some(Action::Save { index }));
            if may_restart && index < self.restarting_store_count {
                actions.extend((1..=state.saved).map(|saved| Action::Restart { index, saved }));
            }
            if self.has_creation_ages && index < self.restarting_store_count {
                actions.extend((1..=last_epoch).map(|epoch| Action::HearAges { index, epoch }));
            } else if rule.first_number.is_none() {
                let peers = (0..STORE_COUNT).filter(|&peer| peer != index);
                actions.extend(peers.map(|peer| Action::HearPeer { index, peer }));
                let epochs = (1..=last_epoch).filter(|_| self.has_publisher_reports);
                actions.extend(epochs.map(|epoch| Action::HearPublisher { index, epoch }));
            }
        }
    }

    fn next_state(&self, previous: &System, action: Action) -> Option<System> {
        let mut system = previous.clone();
        match action {
            Action::Propose { epoch } => system.epochs.push(epoch),
            Action::Vote { index } => {
                let Store { state, rule, .. } = &mut system.stores[index];
                rule.record_vote(state.saved + 1);
                state.staged = Some(Proposal { epoch: 1, version: create_id(state.saved + 1) });
            }
            Action::Sign { index } => system.stores[index].signed = system.stores[index].state.saved + 1,
            Action::Save { index } => {
                let Store { state, rule, .. } = &mut system.stores[index];
                // A vote for a saved version has no effect, so forgetting it only merges states.
                (state.saved, state.staged, rule.voted_number) = (state.saved + 1, None, 0);
            }
            Action::Restart { index, saved } => {
                let (mut incarnations, signed) = (system.get_incarnations(), system.stores[index].signed);
                incarnations[index] += 1;
                let state = State { saved, ..State::default() };
                system.stores[index] = Store { state, incarnations, signed, forgotten: signed, ..Store::default() };
                system.stores[index].start_time =
                    if self.has_creation_ages { system.get_certified_number() } else { 0 };
            }
            Action::HearPeer { index, peer } => self.hear_peer(&mut system, index, peer),
            Action::HearPublisher { index, epoch } => self.hear_publisher(&mut system, index, epoch),
            Action::HearAges { index, epoch } => self.hear_ages(&mut system, index, epoch),
        }
        self.advance_stores(&mut system);
        (system != *previous).then_some(system)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(SAFETY, |_, system: &System| {
                system.stores.iter().all(|store| (1..store.forgotten).all(|number| !store.rule.allows_number(number)))
            }),
            Property::always(INHERITANCE, |model: &Self, system: &System| {
                system
                    .stores
                    .iter()
                    .flat_map(|store| model.iter_inherited(system, store))
                    .all(|(number, time)| time <= number)
            }),
            Property::sometimes(
                "a restarted store vouches for the parent and its parent",
                |model: &Self, system: &System| {
                    let store = &system.stores[0];
                    !model.has_creation_ages
                        || store.forgotten > 1 && model.iter_inherited(system, store).eq([(1, 1), (2, 2)])
                },
            ),
            Property::sometimes("after all restarts every store vouches again", |model: &Self, system: &System| {
                system.get_incarnations().iter().sum::<u64>() == model.restart_count
                    && (model.has_creation_ages
                        || system.stores.iter().all(|store| store.rule.allows_number(model.version_count)))
                    && system.stores[0].forgotten > 1
            }),
        ]
    }
}

const PEER_REPORTS: GrantModel = GrantModel {
    version_count: 2,
    restart_count: 3,
    restarting_store_count: STORE_COUNT,
    has_publisher_reports: false,
    has_creation_ages: false,
    defect: None,
};
const PUBLISHER_REPORTS: GrantModel = GrantModel {
    version_count: 3,
    restart_count: 2,
    restarting_store_count: 1,
    has_publisher_reports: true,
    has_creation_ages: false,
    defect: None,
};
const CREATION_AGES: GrantModel = GrantModel { has_creation_ages: true, ..PUBLISHER_REPORTS };

fn check_model(model: GrantModel) {
    let checker = model.checker().threads(2).spawn_dfs().join();
    println!("{} distinct states", checker.unique_state_count());
    checker.assert_properties();
}

#[test]
fn any_restarts_with_old_disks_renew_no_version() {
    check_model(PEER_REPORTS);
}

#[test]
fn fenced_publisher_and_replayed_certificates_renew_no_version() {
    check_model(PUBLISHER_REPORTS);
}

#[test]
fn creation_ages_extend_no_validity() {
    check_model(CREATION_AGES);
}

/// Store 2 is silent, and store 0 restarts and hears store 1 and a publisher that does not know of version 2.
///
/// The same reports occur whether or not stores 0 and 2 have saved that version, so no rule can let store 0 vouch.
#[test]
fn no_rule_lets_a_restarted_store_vouch_without_its_silent_peer_or_the_only_publisher() {
    use Action::*;
    let model = GrantModel { version_count: 2, restart_count: 1, ..PUBLISHER_REPORTS };
    let actions =
        [Restart { index: 0, saved: 1 }, HearPeer { index: 0, peer: 1 }, HearPublisher { index: 0, epoch: 1 }];
    let intact =
        actions.into_iter().try_fold(model.init_states().remove(0), |system, action| model.next_state(&system, action));
    let get_known_states =
        |system: &System| [0, 1].map(|index| Store { signed: 0, forgotten: 0, ..system.stores[index].clone() });
    let (recorder, list_systems) = StateRecorder::new_with_accessor();
    model.checker().visitor(recorder).spawn_bfs().join();
    let expected = get_known_states(&intact.unwrap());
    let equal_systems = list_systems().into_iter().filter(|system| get_known_states(system) == expected);
    assert_eq!(BTreeSet::from_iter(equal_systems.map(|system| system.get_certified_number())), [1, 2].into());
}

#[test]
fn each_weaker_rule_has_a_counterexample() {
    use Defect::*;
    let peer_models =
        [OnePeerSuffices, IgnoresVote, PeerNeedNotGrant, NoIncarnations].map(|defect| (PEER_REPORTS, defect));
    let publisher_models = [NewestSuffices, AnyEpoch, IgnoresProposal].map(|defect| (PUBLISHER_REPORTS, defect));
    let age_models = [AgeByNumber, AgeFromProposal, AgeFromUse].map(|defect| (CREATION_AGES, defect));
    for (model, defect) in peer_models.into_iter().chain(publisher_models).chain(age_models) {
        let property = if model.has_creation_ages { INHERITANCE } else { SAFETY };
        let checker = GrantModel { defect: Some(defect), ..model }.checker();
        let path = checker.finish_when(HasDiscoveries::AnyFailures).spawn_bfs().join().discovery(property);
        let path = path.unwrap_or_else(|| panic!("the model has no counterexample for {defect:?}"));
        println!("{defect:?}: {:?}", path.into_actions());
    }
}
