//! Exhaustive exploration of declared restores, undeclared rollbacks and returning disks.
//!
//! Operator A has three correct stores and a frontend, which no rollback affects. Operator B is malicious: it signs
//! every version, offers any saved version to any store, lists whatever A lists, and shows any certificate, also one
//! that lacks the publisher's signature. The publisher remembers nothing, and continues from any quorum.

use std::collections::BTreeMap;
use std::sync::{LazyLock, Mutex};

use blindlist_protocol::{
    Deployment, DeploymentSpec, HistoryCertificate, HistoryScope, Manifest, ManifestExtension, Profile,
    RestoreDeclaration, Signed, Trust,
};
use blindlist_runtime::{SeededRandom, lock};
use stateright::{Checker, HasDiscoveries, Model, Property};

use crate::{QUORUMS, STORE_COUNT, VersionId, allows_proposal};

const FIRST_SERIAL: u16 = 128;

static DEPLOYMENT: LazyLock<(Deployment, Trust)> = LazyLock::new(|| {
    let (spec, mut ports) = (DeploymentSpec::new(Profile::Small, 100).unwrap(), 1000..);
    let get_address = |_, _| ([127, 0, 0, 1], ports.next().unwrap()).into();
    let deployment = Deployment::generate(&spec, u64::MAX, &mut SeededRandom::new(1), get_address).unwrap();
    let trust = Trust::new(&deployment.trust).unwrap();
    (deployment, trust)
});

/// A rule that the model breaks by falsifying the input or the output of its function.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Defect {
    /// The roots sign a second restore with one serial.
    RepeatedSerial,
    /// The signatures of two roots suffice.
    TwoRoots,
    /// A store enters any other history.
    LowerSerial,
    /// A store takes the saved versions of every history.
    NoMembership,
    /// A restored history continues the numbers of its base.
    ContinuedNumbers,
    /// A store that has entered a history votes at once.
    NoRecovery,
    /// A store takes any later number that no certificate links to its own.
    NoEpochCheck,
    /// Stores vote whatever their frontend knows.
    IgnoredFrontend,
    /// The client moves to any version with a later epoch.
    EpochOrder,
    /// The client forgets a contradiction when it sees the next version.
    ForgottenContradiction,
}

#[derive(Clone, Copy)]
struct Restores {
    max_version_count: usize,
    max_restore_count: usize,
    /// Whether every disk may return to the backup at once, which is outside the assumption of P3.
    has_rollback: bool,
    defect: Option<Defect>,
}

/// An index into [`System::versions`].
type VersionIndex = u8;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Version {
    number: u64,
    epoch: u8,
    serial: u16,
    parent: Option<VersionIndex>,
    /// The index of the history in which it was saved, which tells the two of [`Defect::RepeatedSerial`] apart.
    history_index: u8,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct History {
    serial: u16,
    base: Option<VersionIndex>,
    is_forged: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Store {
    history: History,
    saved: Option<VersionIndex>,
    is_voter: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct System {
    /// Every version that has a certificate.
    versions: Vec<Version>,
    /// History 0 and the declared ones.
    histories: Vec<History>,
    stores: [Store; STORE_COUNT],
    has_old_disk: bool,
    /// The epoch of the publisher, which is 1 after the rollback.
    epoch: u8,
    frontend_version: VersionIndex,
    client_version: VersionIndex,
    is_client_refusing: bool,
    /// Whether the client has seen a version that repeats the number of its own, of an ancestor or of the successor.
    has_client_seen_loss: bool,
    violation: Option<Violation>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Violation {
    UndeclaredLoss,
    RepeatedKnownNumber,
    WrongAnswer,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Save {
        quorum: [usize; 2],
    },
    Offer {
        index: usize,
        version: VersionIndex,
    },
    Declare {
        base: VersionIndex,
    },
    ShowCertificate {
        index: usize,
        history: History,
    },
    Recover {
        index: usize,
    },
    /// Store 0 returns with a disk that ends at any saved version.
    ReturnOldDisk {
        version: VersionIndex,
    },
    RollBack,
    InformFrontend {
        version: VersionIndex,
    },
    InformClient {
        version: VersionIndex,
    },
}

impl System {
    fn get_version(&self, index: VersionIndex) -> Version {
        self.versions[usize::from(index)]
    }

    fn create_manifest(&self, version: Version) -> Manifest {
        let trust = &DEPLOYMENT.1;
        Manifest {
            deployment: trust.deployment_id(),
            number: version.number,
            epoch: version.epoch.into(),
            parent: version.parent.map_or(VersionId::default(), |parent| self.get_manifest(parent).compute_id()),
            issue_time: version.history_index.into(),
            seed: Default::default(),
            roots: Default::default(),
            record_count: 0,
            delta: Default::default(),
            filter: None,
            extension: Some(ManifestExtension {
                history_serial: version.serial.into(),
                ..ManifestExtension::new(trust.initial_geometry())
            }),
        }
    }

    fn get_manifest(&self, index: VersionIndex) -> Manifest {
        self.create_manifest(self.get_version(index))
    }

    fn is_ancestor(&self, ancestor: VersionIndex, descendant: VersionIndex) -> bool {
        std::iter::successors(Some(descendant), |&index| self.get_version(index).parent).any(|index| index == ancestor)
    }

    /// Returns whether `index` precedes the rollback, and follows the version that it has returned to.
    fn is_lost(&self, index: VersionIndex) -> bool {
        index > 0 && self.get_version(index).epoch < self.epoch
    }
}

impl Restores {
    /// Returns the result of verifying the certificate of `history`.
    fn verify_history(&self, system: &System, history: History) -> Option<HistoryScope> {
        type Cache = BTreeMap<(u16, VersionId, bool), Option<HistoryScope>>;
        static CACHE: Mutex<Cache> = Mutex::new(BTreeMap::new());
        let (deployment, trust) = &*DEPLOYMENT;
        let Some(base) = history.base else { return Some(HistoryScope::new_initial(trust)) };
        let (base, is_forged) =
            (system.get_manifest(base).compute_id(), history.is_forged && self.defect != Some(Defect::TwoRoots));
        let verify_certificate = || {
            let declaration = RestoreDeclaration::new(trust, history.serial, base);
            let signers = [0, 1, if is_forged { 1 } else { 2 }];
            HistoryCertificate::new(signers.map(|index| Signed::sign(declaration, &deployment.root_secrets[index])))?
                .verify(trust)
                .ok()
        };
        lock(&CACHE).entry((history.serial, base, is_forged)).or_insert_with(verify_certificate).clone()
    }

    fn save_version(&self, system: &mut System, quorum: [usize; 2]) -> Option<()> {
        let [first, second] = quorum.map(|index| system.stores[index]);
        let parent = first.saved.filter(|_| first == second && first.is_voter)?;
        let parent_number = system.get_version(parent).number;
        let number = match self.defect {
            Some(Defect::ContinuedNumbers) => parent_number + 1,
            _ => self.verify_history(system, first.history)?.get_next_number(parent_number),
        };
        let history_index = system.histories.iter().position(|&history| history == first.history).unwrap_or(0) as u8;
        let version =
            Version { number, epoch: system.epoch, serial: first.history.serial, parent: Some(parent), history_index };
        // A publisher that repeats a version does so with other contents.
        let known = system.get_manifest(system.frontend_version).compute_id();
        let proposed = VersionId { number, ..VersionId::default() };
        (allows_proposal(known, proposed) || self.defect == Some(Defect::IgnoredFrontend)).then_some(())?;
        if number == known.number {
            system.violation = Some(Violation::RepeatedKnownNumber);
        }
        quorum.into_iter().for_each(|index| system.stores[index].saved = Some(system.versions.len() as u8));
        system.versions.push(version);
        Some(())
    }

    fn take_version(&self, system: &mut System, index: usize, version: VersionIndex) -> Option<()> {
        let (store, manifest) = (system.stores[index], system.get_manifest(version));
        (self.verify_history(system, store.history)?.contains(&manifest) || self.defect == Some(Defect::NoMembership))
            .then_some(())?;
        if let Some(saved_index) = store.saved {
            let saved = system.get_manifest(saved_index);
            let may_follow = match manifest.parent.number <= saved.number {
                true => manifest.parent == saved.compute_id(),
                false => manifest.may_descend_from(&saved) || self.defect == Some(Defect::NoEpochCheck),
            };
            may_follow.then_some(())?;
            if !system.is_ancestor(saved_index, version) && !system.is_lost(saved_index) {
                system.violation = Some(Violation::UndeclaredLoss);
            }
        }
        system.stores[index].saved = Some(version);
        Some(())
    }

    fn enter_history(&self, system: &mut System, index: usize, history: History) -> Option<()> {
        let present = system.stores[index].history;
        let is_later = self.verify_history(system, present)?.precedes(&self.verify_history(system, history)?);
        (is_later || self.defect == Some(Defect::LowerSerial) && history != present).then_some(())?;
        if history.is_forged || history.serial <= present.serial {
            system.violation = Some(Violation::UndeclaredLoss);
        }
        system.stores[index] = Store { history, saved: None, is_voter: self.defect == Some(Defect::NoRecovery) };
        Some(())
    }

    /// A store votes once it holds the versions of both other stores, whose reports count only in its own history.
    fn finish_recovery(system: &mut System, index: usize) -> Option<()> {
        let Store { history, saved, .. } = system.stores[index];
        let is_covered = |peer: &Store| {
            peer.history == history
                && peer.saved.is_none_or(|held| saved.is_some_and(|own| system.is_ancestor(held, own)))
        };
        system.stores.iter().all(is_covered).then(|| system.stores[index].is_voter = true)
    }

    fn inform_client(&self, system: &mut System, version: VersionIndex) {
        let (served, current) = (system.get_manifest(version), system.get_manifest(system.client_version));
        let is_restored = served.get_history_serial() > current.get_history_serial();
        let is_repeated = system.is_lost(system.client_version)
            && served.epoch > current.epoch
            && served.get_history_serial() == current.get_history_serial()
            && served.number <= current.number + 1
            && !system.is_ancestor(system.client_version, version);
        system.has_client_seen_loss = is_repeated || system.has_client_seen_loss && !is_restored;
        let stays_refusing =
            system.is_client_refusing && !is_restored && self.defect != Some(Defect::ForgottenContradiction);
        system.is_client_refusing = stays_refusing || served.contradicts(&current);
        let is_adopted = !system.is_client_refusing && served.is_newer_than(&current);
        if is_adopted || self.defect == Some(Defect::EpochOrder) && served.epoch > current.epoch {
            system.violation = system.violation.or(system.has_client_seen_loss.then_some(Violation::WrongAnswer));
            system.client_version = version;
        }
    }
}

impl Model for Restores {
    type State = System;
    type Action = Action;

    fn init_states(&self) -> Vec<System> {
        let store = Store { saved: Some(0), is_voter: true, ..Store::default() };
        let (versions, histories) = (vec![Version { number: 1, ..Version::default() }], vec![History::default()]);
        vec![System { versions, histories, stores: [store; STORE_COUNT], ..System::default() }]
    }

    fn actions(&self, system: &System, actions: &mut Vec<Action>) {
        let versions = 0..system.versions.len() as u8;
        if system.versions.len() < self.max_version_count {
            actions.extend(QUORUMS.map(|quorum| Action::Save { quorum }));
        }
        if system.histories.len() <= self.max_restore_count {
            actions.extend(versions.clone().map(|base| Action::Declare { base }));
        }
        let forged = History { serial: FIRST_SERIAL + 10, base: Some(0), is_forged: true };
        for (index, store) in system.stores.iter().enumerate() {
            actions.extend(versions.clone().map(|version| Action::Offer { index, version }));
            actions.extend(
                system.histories.iter().chain([&forged]).map(|&history| Action::ShowCertificate { index, history }),
            );
            actions.push(Action::Recover { index });
            // A store vouches only for a version that follows its start, so never for one that the rollback has lost.
            let served = store.saved.filter(|&version| store.is_voter && version > 0 && !system.is_lost(version));
            if let Some(version) = served.filter(|&version| self.has_rollback && Some(version) != store.history.base) {
                actions.extend([Action::InformFrontend { version }, Action::InformClient { version }]);
            }
        }
        if !system.has_old_disk {
            actions.extend(versions.map(|version| Action::ReturnOldDisk { version }));
        }
        actions.extend((self.has_rollback && system.epoch == 0).then_some(Action::RollBack));
    }

    fn next_state(&self, previous: &System, action: Action) -> Option<System> {
        let mut system = previous.clone();
        match action {
            Action::Save { quorum } => self.save_version(&mut system, quorum)?,
            Action::Offer { index, version } => self.take_version(&mut system, index, version)?,
            Action::Declare { base } => {
                let earlier_count =
                    if self.defect == Some(Defect::RepeatedSerial) { 0 } else { system.histories.len() - 1 };
                system.histories.push(History {
                    serial: FIRST_SERIAL + earlier_count as u16,
                    base: Some(base),
                    is_forged: false,
                });
            }
            Action::ShowCertificate { index, history } => self.enter_history(&mut system, index, history)?,
            Action::Recover { index } => Self::finish_recovery(&mut system, index)?,
            Action::ReturnOldDisk { version } => {
                let history = system.histories[usize::from(system.get_version(version).history_index)];
                (system.stores[0], system.has_old_disk) =
                    (Store { history, saved: Some(version), is_voter: false }, true);
            }
            Action::RollBack => {
                (system.stores, system.epoch) = ([Store { saved: Some(0), ..Store::default() }; STORE_COUNT], 1);
            }
            Action::InformFrontend { version } => {
                let [known, next] = [system.frontend_version, version].map(|index| system.get_version(index).number);
                (next > known).then(|| system.frontend_version = version)?;
            }
            Action::InformClient { version } => self.inform_client(&mut system, version),
        }
        (system != *previous).then_some(system)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("only an undeclared rollback repeats a number", |_, system: &System| {
                let is_repeated = |(index, version): (usize, &Version)| {
                    system.versions[..index]
                        .iter()
                        .any(|other| (other.number, other.epoch) == (version.number, version.epoch))
                };
                !system.versions.iter().enumerate().any(is_repeated)
            }),
            Property::always("a store holds only versions of its history", |_, system: &System| {
                let is_member = |store: &Store, saved| {
                    system.get_version(saved).serial == store.history.serial || Some(saved) == store.history.base
                };
                system.stores.iter().all(|store| store.saved.is_none_or(|saved| is_member(store, saved)))
            }),
            Property::always("only a later declared restore takes a version from a store", |_, system: &System| {
                system.violation != Some(Violation::UndeclaredLoss)
            }),
            Property::always("no number that the frontend knows is repeated", |_, system: &System| {
                system.violation != Some(Violation::RepeatedKnownNumber)
            }),
            Property::always(
                "a client that has seen the loss answers only after a declared restore",
                |_, system: &System| system.violation != Some(Violation::WrongAnswer),
            ),
            Property::always("a client refuses only after an undeclared rollback", |_, system: &System| {
                !system.is_client_refusing || system.epoch > 0
            }),
            Property::sometimes("a returning disk joins a restored history", |model: &Self, system: &System| {
                let is_restored = |version| system.get_version(version).serial >= FIRST_SERIAL;
                system.has_old_disk
                    && system.stores.iter().all(|store| store.is_voter && store.saved.is_some_and(is_restored))
                    && (!model.has_rollback || system.epoch > 0 && is_restored(system.client_version))
            }),
        ]
    }
}

const DECLARED: Restores = Restores { max_version_count: 4, max_restore_count: 2, has_rollback: false, defect: None };
const UNDECLARED: Restores = Restores { max_version_count: 5, max_restore_count: 0, has_rollback: true, defect: None };
const BOTH: Restores = Restores { max_version_count: 4, max_restore_count: 1, ..UNDECLARED };

#[test]
fn restores_rollbacks_and_returning_disks_break_no_property() {
    for model in [DECLARED, UNDECLARED, BOTH] {
        let checker = model.checker().threads(2).spawn_dfs().join();
        println!("{} distinct states", checker.unique_state_count());
        let mut discoveries = checker.discoveries();
        let has_example = discoveries.remove("a returning disk joins a restored history").is_some();
        assert!(discoveries.is_empty(), "{discoveries:#?}");
        assert_eq!(has_example, model.max_restore_count > 0);
    }
}

#[test]
fn each_removed_rule_breaks_a_property() {
    use Defect::*;
    let declared = [RepeatedSerial, TwoRoots, LowerSerial, NoMembership, ContinuedNumbers, NoRecovery]
        .map(|defect| (defect, DECLARED));
    let undeclared =
        [NoEpochCheck, IgnoredFrontend, EpochOrder, ForgottenContradiction].map(|defect| (defect, UNDECLARED));
    for (defect, model) in declared.into_iter().chain(undeclared) {
        let checker = Restores { defect: Some(defect), ..model }.checker();
        let discoveries = checker.finish_when(HasDiscoveries::AnyFailures).spawn_bfs().join().discoveries();
        let failure = discoveries.iter().find(|(name, _)| !name.starts_with("a returning disk"));
        let (name, path) = failure.unwrap_or_else(|| panic!("the model has no counterexample for {defect:?}"));
        println!("{defect:?} breaks {name:?} in {} steps", path.clone().into_actions().len());
    }
}
