//! A publisher's part in the agreement: it chooses an epoch, fences the lower ones and signs proposals.

use blindlist_protocol::messages::replication::{Ballot, Progress, Recovery, ReplicaReport};
use blindlist_protocol::{Delegated, Digest, NodeSecret, Operator, VersionId, is_successor_number};
use blindlist_runtime::{Now, Random};

use crate::epoch::{draw_epoch, get_counter, is_within_delegation};
use crate::{Proposal, State, StoredVersions, View};

/// The state of one publisher process within one history.
pub struct Proposer {
    secret: NodeSecret,
    history_id: Digest,
    /// `promise` is this process's epoch once `fence` exists.
    state: State,
    fence: Option<Delegated<Ballot>>,
    proposal: Option<Delegated<Ballot>>,
    /// Whether the process may propose in its epoch.
    pub is_leader: bool,
    /// The highest epoch that this process has seen. It never falls within a history.
    pub known_epoch: u64,
    /// Whether `known_epoch` includes the epoch of every leader from before this process started.
    is_synchronized: bool,
    /// Whether this process or, as far as the stores tell, another publisher has an epoch and reaches both operators.
    pub has_leader: bool,
    progress: [Progress; 2],
}

impl Proposer {
    /// Returns a standby that holds the version number `saved`, and its successor `staged`.
    pub fn new(secret: NodeSecret, history_id: Digest, saved: u64, staged: Option<Proposal>) -> Self {
        let state = State { saved, staged, ..State::default() };
        Self {
            secret,
            history_id,
            state,
            fence: None,
            proposal: None,
            is_leader: false,
            known_epoch: 0,
            is_synchronized: false,
            has_leader: false,
            progress: Default::default(),
        }
    }

    /// Adopts `secret`, and signs the current ballots with it. The epoch continues.
    pub fn set_secret(&mut self, secret: &NodeSecret) {
        self.secret = secret.clone();
        for ballot in self.fence.iter_mut().chain(&mut self.proposal) {
            *ballot = Delegated::sign(*ballot.get_unverified(), secret);
        }
    }

    /// Returns the epoch of the process while it leads or is a candidate.
    pub fn get_epoch(&self) -> Option<u64> {
        self.fence.as_ref().map(|_| self.state.promise)
    }

    /// Returns whether the process knows the epoch of every leader from before its start, so that it can confirm one.
    pub fn is_synchronized(&self) -> bool {
        self.is_synchronized
    }

    /// Returns whether a version that the process has proposed is unsaved.
    pub fn has_proposal(&self) -> bool {
        self.proposal.is_some()
    }

    /// Returns the report for the next tick.
    pub fn create_report(&self) -> ReplicaReport {
        ReplicaReport {
            recovery: match (self.is_leader, self.is_synchronized) {
                (true, _) => Recovery::CaughtUp,
                (false, true) => Recovery::Unconfirmed,
                (false, false) => Recovery::Incomplete,
            },
            known_epoch: self.known_epoch,
            has_leader: self.has_leader && self.fence.is_some(),
            progress: self.progress,
            promise: self.fence.clone(),
            saved: self.state.saved,
            staged: self.proposal.clone(),
            ..ReplicaReport::default()
        }
    }

    /// Records the epochs in `view`, and returns whether one of them is higher than this process's own.
    ///
    /// `expired_epoch` is the highest epoch of an expired key. It shows no running publisher, but stores may have promised it.
    /// A leader that `is_yielding` lets the standbys take over.
    pub fn follow_epochs(&mut self, view: &View, expired_epoch: u64, is_yielding: bool) -> bool {
        let promises = view.stores.iter().flatten().flatten().map(|report| report.state.promise);
        self.known_epoch = promises.fold(self.known_epoch.max(expired_epoch), u64::max);
        self.is_synchronized |= view.has_voter_quorums();
        self.has_leader = view.has_both_quorums(|_| true)
            && if self.fence.is_some() { !is_yielding } else { !view.lacks_leader(self.known_epoch) };
        self.get_epoch().is_some_and(|epoch| epoch < self.known_epoch)
    }

    /// Gives up the epoch, and makes the process a standby.
    pub fn resign_epoch(&mut self) {
        (self.fence, self.proposal, self.is_leader, self.state.promise) = (None, None, false, 0);
    }

    /// Signs an epoch above the known ones and `saved_epoch`, which no store has promised after a restore.
    ///
    /// The error is the Unix time after which the key's delegation would have to end.
    pub fn start_epoch(&mut self, saved_epoch: u64, now: Now, random: &mut dyn Random) -> Result<(), u64> {
        let highest = self.known_epoch.max(saved_epoch);
        let epoch = draw_epoch(highest, self.secret.get_node().index, now.unix_seconds, random);
        let fence = epoch.map(|epoch| self.sign_ballot(epoch, None)).filter(is_within_delegation);
        let fence = fence.ok_or(get_counter(highest).max(now.unix_seconds))?;
        self.known_epoch = fence.get_unverified().epoch;
        (self.state.promise, self.fence, self.has_leader) = (self.known_epoch, Some(fence), true);
        Ok(())
    }

    /// Follows the stores, proposes again what they may have chosen, and returns the version to stage.
    pub fn advance_agreement(&mut self, view: &View, stored: StoredVersions) -> Option<VersionId> {
        // A dry run discards what a standby has staged, and the stores may have dropped it too.
        self.state.staged.take_if(|held| !self.is_leader && Some(held.version) != stored.staged);
        self.state = State { promise: self.state.promise, ..self.state.follow_view(view, stored) };
        if !self.is_leader && self.fence.is_some() && view.allows_proposals(&self.state) {
            tracing::info!(epoch = self.state.promise, version = self.state.saved, "leading");
            self.is_leader = true;
        }
        match self.state.staged {
            None => self.proposal = None,
            Some(held) if self.is_leader && held.epoch < self.state.promise => self.propose_version(held.version),
            Some(_) => {}
        }
        if let Some(Proposal { version, .. }) = self.state.staged {
            self.progress = Operator::BOTH.map(|operator| view.get_progress(operator, version));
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
        (self.proposal, self.progress) =
            (Some(self.sign_ballot(self.state.promise, Some(version))), Default::default());
    }

    fn sign_ballot(&self, epoch: u64, version: Option<VersionId>) -> Delegated<Ballot> {
        Delegated::sign(Ballot { history_id: self.history_id, epoch, version }, &self.secret)
    }
}
