//! Exhaustive exploration of a disk's return while the stores sign a jump that skips its version.
//!
//! Five correct stores have voted for the jump, and the sixth has saved the skipped version. A receipt, once signed,
//! may complete a certificate at any later time. The model has no restarts.

use blindlist_protocol::STORE_COUNT;
use stateright::{Checker, Model, Property};

use super::*;
use crate::replica::agreement::Report;

const PARENT_NUMBER: u64 = 2;
const SKIPPED_NUMBER: u64 = 3;
const JUMP_NUMBER: u64 = 1 << 32;

/// A rule that the model breaks by falsifying the output of its function.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Defect {
    /// A store with a receipt takes the skipped version at once.
    NeverBound,
    /// It never takes it.
    AlwaysBound,
    /// It takes it and keeps the receipt.
    KeepsReceipt,
}

struct Survivor(Option<Defect>);

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct System {
    /// The stores of operator A, and then those of operator B.
    states: [State; 2 * STORE_COUNT],
    has_signed: [bool; 2 * STORE_COUNT],
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Sign(usize),
    Save(usize, u64),
}

impl System {
    fn create_view(&self) -> View {
        let create_report = |index: usize| Some(Report { state: self.states[index], ..Report::default() });
        let stores = [0, STORE_COUNT].map(|first| std::array::from_fn(|index| create_report(first + index)));
        View { stores, ..View::default() }
    }

    fn has_jump_certificate(&self) -> bool {
        self.has_signed.chunks(STORE_COUNT).all(|flags| flags.iter().filter(|&&has_signed| has_signed).count() >= 2)
    }
}

impl Model for Survivor {
    type State = System;
    type Action = Action;

    fn init_states(&self) -> Vec<System> {
        let mut states = [State { saved: PARENT_NUMBER, ..State::default() }; 2 * STORE_COUNT];
        states[0].saved = SKIPPED_NUMBER;
        vec![System { states, has_signed: Default::default() }]
    }

    fn actions(&self, system: &System, actions: &mut Vec<Action>) {
        let is_binding = match self.0 {
            Some(Defect::NeverBound) => false,
            Some(Defect::AlwaysBound) => true,
            _ => system.create_view().is_jump_binding(PARENT_NUMBER, JUMP_NUMBER, true),
        };
        for (index, state) in system.states.iter().enumerate().filter(|(_, state)| state.saved == PARENT_NUMBER) {
            actions.extend(state.receipt.is_none().then_some(Action::Sign(index)));
            actions.extend((state.receipt.is_none() || !is_binding).then_some(Action::Save(index, SKIPPED_NUMBER)));
            actions.extend(system.has_jump_certificate().then_some(Action::Save(index, JUMP_NUMBER)));
        }
    }

    fn next_state(&self, previous: &System, action: Action) -> Option<System> {
        let mut system = previous.clone();
        match action {
            Action::Sign(index) => {
                system.states[index].receipt = Some(VersionId { number: JUMP_NUMBER, ..VersionId::default() });
                system.has_signed[index] = true;
            }
            Action::Save(index, saved) => {
                let state = &mut system.states[index];
                let receipt =
                    if self.0 == Some(Defect::KeepsReceipt) { state.receipt } else { state.retain_receipt(saved) };
                *state = State { saved, receipt, ..*state };
            }
        }
        Some(system)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("no quorum leaves a jump that has a certificate", |_, system: &System| {
                let view = system.create_view();
                let has_left = |operator| view.find_quorum(operator, |store| store.state.saved == SKIPPED_NUMBER);
                !system.has_jump_certificate()
                    || Operator::BOTH.into_iter().all(|operator| has_left(operator).is_none())
            }),
            Property::always("one history ends with both quorums free to vote", |model: &Self, system: &System| {
                let is_free =
                    |state: State, saved| state.saved == saved && state.receipt.is_none_or(|id| id.number <= saved);
                let has_quorums = |saved| system.create_view().has_both_quorums(|store| is_free(store.state, saved));
                !model.next_steps(system).is_empty() || [SKIPPED_NUMBER, JUMP_NUMBER].into_iter().any(has_quorums)
            }),
        ]
    }
}

#[test]
fn one_history_continues_after_a_disk_returns_during_a_jump() {
    Survivor(None).checker().spawn_bfs().join().assert_properties();
}

#[test]
fn each_removed_rule_breaks_a_property() {
    for defect in [Defect::NeverBound, Defect::AlwaysBound, Defect::KeepsReceipt] {
        let discoveries = Survivor(Some(defect)).checker().spawn_bfs().join().discoveries();
        assert!(!discoveries.is_empty(), "the model has no counterexample for {defect:?}");
    }
}
