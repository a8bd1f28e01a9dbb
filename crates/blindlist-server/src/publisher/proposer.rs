//! A publisher's part in the agreement: it chooses an epoch, fences the lower ones and signs proposals.

use blindlist_protocol::messages::replication::{Ballot, Recovery, ReplicaReport};
use blindlist_protocol::{Delegated, Digest, NodeSecret, STORE_QUORUM, VersionId, is_successor_number};
use blindlist_runtime::{Now, Random};

use crate::replica::agreement::{Proposal, State, StoredVersions, View};
use crate::replica::epoch::{draw_epoch, get_counter, get_publisher_index};
use crate::replica::peers::is_within_delegation;

/// What a higher epoch means for this process.
pub(super) enum EpochChange {
    None,
    /// The process has chosen a new epoch, and must fence the stores before it proposes.
    Renewed,
    /// The publisher with this index has started since.
    Fenced(u32),
    /// No higher epoch is available to a key whose delegation does not end after this Unix time.
    Exhausted(u64),
}

pub(super) struct Proposer {
    secret: NodeSecret,
    history_id: Digest,
    /// `promise` is this process's epoch once `fence` exists.
    state: State,
    fence: Option<Delegated<Ballot>>,
    proposal: Option<Delegated<Ballot>>,
    pub is_leader: bool,
    /// The epoch of a publisher that started earlier but drew it at the same time. It does not fence this process.
    pub earlier_epoch: u64,
}

impl Proposer {
    pub fn new(secret: NodeSecret, history_id: Digest, saved: u64, staged: Option<Proposal>) -> Self {
        let state = State { saved, staged, ..State::default() };
        Self { secret, history_id, state, fence: None, proposal: None, is_leader: false, earlier_epoch: 0 }
    }

    /// Adopts `secret`, and signs the current ballots with it. The epoch continues.
    pub fn set_secret(&mut self, secret: &NodeSecret) {
        self.secret = secret.clone();
        for ballot in self.fence.iter_mut().chain(&mut self.proposal) {
            *ballot = Delegated::sign(*ballot.get_unverified(), secret);
        }
    }

    pub fn get_epoch(&self) -> Option<u64> {
        self.fence.as_ref().map(|_| self.state.promise)
    }

    pub fn has_proposal(&self) -> bool {
        self.proposal.is_some()
    }

    pub fn create_report(&self) -> ReplicaReport {
        ReplicaReport {
            recovery: if self.is_leader { Recovery::CaughtUp } else { Recovery::Incomplete },
            promise: self.fence.clone(),
            saved: self.state.saved,
            staged: self.proposal.clone(),
            ..ReplicaReport::default()
        }
    }

    /// Chooses an epoch once a quorum of each operator has answered, and reacts to higher ones afterwards.
    ///
    /// `expired_epoch` is the highest epoch of an expired key. It shows no running publisher, but stores may have promised it.
    /// `saved_epoch` is that of the saved version, which no store has promised after a restore.
    pub fn update_epoch(
        &mut self,
        view: &View,
        expired_epoch: u64,
        saved_epoch: u64,
        now: Now,
        random: &mut dyn Random,
    ) -> EpochChange {
        let promises = view.stores.iter().flatten().flatten().map(|report| report.state.promise);
        let promised = promises.fold(expired_epoch, u64::max);
        let highest = if self.is_leader { promised } else { promised.max(saved_epoch) };
        let own_index = self.secret.get_node().index;
        let has_answers = view.stores.iter().all(|stores| stores.iter().flatten().count() >= STORE_QUORUM);
        match self.get_epoch() {
            None if !has_answers => return EpochChange::None,
            Some(epoch) if highest <= epoch => return EpochChange::None,
            Some(_)
                if highest == promised
                    && highest > expired_epoch
                    && highest != self.earlier_epoch
                    && get_publisher_index(highest) != own_index =>
            {
                return EpochChange::Fenced(get_publisher_index(highest));
            }
            // A higher epoch with this index is from an earlier process at this address.
            _ => {}
        }
        let epoch = draw_epoch(highest, own_index, now.unix_seconds, random);
        let Some(fence) = epoch.map(|epoch| self.sign_ballot(epoch, None)).filter(is_within_delegation) else {
            return EpochChange::Exhausted(get_counter(highest).max(now.unix_seconds));
        };
        self.state.promise = fence.get_unverified().epoch;
        (self.fence, self.proposal, self.is_leader) = (Some(fence), None, false);
        EpochChange::Renewed
    }

    /// Follows the stores, proposes again what they may have chosen, and returns the version to stage.
    pub fn advance_agreement(&mut self, view: &View, stored: StoredVersions) -> Option<VersionId> {
        self.state = State { promise: self.state.promise, ..self.state.follow_view(view, stored) };
        if !self.is_leader && self.fence.is_some() && view.allows_proposals(&self.state) {
            tracing::info!(epoch = self.state.promise, version = self.state.saved, "fenced both operators");
            self.is_leader = true;
        }
        match self.state.staged {
            None => self.proposal = None,
            Some(held) if self.is_leader && held.epoch < self.state.promise => self.propose_version(held.version),
            Some(_) => {}
        }
        self.state.select_proposal(view).map(|proposal| proposal.version)
    }

    /// Proposes a version that this process has built as the leader, unless it has proposed another with that parent.
    pub fn propose_new_version(&mut self, version: VersionId) {
        if self.is_leader && self.proposal.is_none() && is_successor_number(self.state.saved, version.number) {
            self.propose_version(version);
        }
    }

    fn propose_version(&mut self, version: VersionId) {
        self.state.staged = Some(Proposal { epoch: self.state.promise, version });
        self.proposal = Some(self.sign_ballot(self.state.promise, Some(version)));
    }

    fn sign_ballot(&self, epoch: u64, version: Option<VersionId>) -> Delegated<Ballot> {
        Delegated::sign(Ballot { history_id: self.history_id, epoch, version }, &self.secret)
    }
}
