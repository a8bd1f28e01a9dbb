//! The rules by which stores and publishers agree on each version, as pure functions.
//!
//! Each operator's three stores are the acceptors of a Paxos instance per parent version, and the publishers are the
//! proposers. A store signs a receipt only for a version that both instances have chosen, so one correct operator
//! suffices for agreement. Every node sends its whole [`State`] in every tick; there are no other messages.
//!
//! 1. A publisher that finds no leader signs a higher epoch. It leads once a quorum of each operator has promised that
//!    epoch, it is elected, and it holds everything that they hold. It first proposes again what is staged.
//! 2. A store stages the proposal with the highest epoch that any peer shows it. It votes if its recovery allows it, it
//!    has promised no higher epoch, and two voters of the other operator have staged the version. Ballots are signed,
//!    so stores pass them on and finish a version without the publisher.
//! 3. A store signs a receipt when, for each operator, it sees a quorum of votes in one epoch or a receipt.
//! 4. Any node that sees a quorum of receipts from each operator forms the certificate.
//!
//! In steps 2 and 3 the leader's word replaces the other operator's reports, so the operators need no link to each other.
//! Agreement never rests on the other operator, which may lie.
//!
//! All of this happens within one [history](blindlist_protocol::HistoryScope). A node that enters a later one starts
//! with an empty state, and the reports and ballots of other histories are in no view.
//!
//! A quorum is two stores of one operator that name each other's present process, so a report from before a disk loss
//! counts for nothing. In step 1 both must be allowed to vote.

#![forbid(unsafe_code)]

mod election;
mod election_timer;
mod epoch;
#[cfg(test)]
mod model;
mod proposer;
mod recovery;
mod validity_grant;

use blindlist_protocol::messages::replication::{Progress, Recovery};
use blindlist_protocol::{MAX_PUBLISHERS, Operator, STORE_COUNT, STORE_QUORUM, VersionId, is_successor_number};

pub use self::election_timer::{ElectionTimer, Turn};
pub use self::epoch::{get_publisher_index, is_within_delegation};
pub use self::proposer::Proposer;
pub use self::recovery::StoreId;
pub use self::validity_grant::ValidityGrantRule;

/// The epoch of seed files. Nothing precedes a proposal in it, so it gets no votes.
pub const SEED_EPOCH: u64 = 0;
const QUORUMS: [[usize; STORE_QUORUM]; 3] = [[0, 1], [0, 2], [1, 2]];

/// A version that a publisher has signed a ballot for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Proposal {
    /// The epoch of the ballot.
    pub epoch: u64,
    /// The proposed version.
    pub version: VersionId,
}

/// What a node has committed to. A store reports a state only once it is durable.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct State {
    /// The highest epoch seen. The store votes in no lower one.
    pub promise: u64,
    /// The number of the newest saved version that the node holds.
    pub saved: u64,
    /// The successor of `saved` that the node holds. Without `is_vote` it only constrains later publishers.
    pub staged: Option<Proposal>,
    /// Whether the store has voted for `staged`.
    pub is_vote: bool,
    /// The version of the latest receipt.
    pub receipt: Option<VersionId>,
}

/// What a node's disk and table hold now, which may be ahead of its [`State`].
#[derive(Clone, Copy, Debug)]
pub struct StoredVersions {
    /// The number of the newest saved version.
    pub saved: u64,
    /// Its successor.
    pub staged: Option<VersionId>,
}

/// A node's state as another node received it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Report {
    /// What the sender has committed to.
    pub state: State,
    /// How far `state` can be relied on.
    pub recovery: Recovery,
    /// The process of each store of the sender's operator, as the sender knows it.
    pub incarnations: [u64; STORE_COUNT],
    /// The process of each publisher that endorses a store's promise, or 0.
    pub endorsers: [u64; MAX_PUBLISHERS],
    /// The publishers in the sender's configuration.
    pub publisher_count: u8,
    /// The highest epoch that a publisher's process knows.
    pub known_epoch: u64,
    /// Whether a store hears the publisher of its promise, and that one works.
    pub has_leader: bool,
}

/// The latest report of each node. Every one of them was sent after the receiving process started.
#[derive(Clone, Debug, Default)]
pub struct View {
    /// Indexed by operator and store index. A store's view includes its own report.
    pub stores: [[Option<Report>; STORE_COUNT]; 2],
    /// The reports of the publishers that a store hears.
    pub publishers: Vec<Report>,
    /// The publishers in the receiver's configuration, whether they run or not.
    pub publisher_count: u8,
    /// What the leaders report of the operator to which the receiving store does not belong.
    pub relayed: Vec<(Operator, VersionId, Progress)>,
}

impl State {
    /// Returns the proposal to hold: the one with the highest epoch among the successors of `saved`.
    pub fn select_proposal(&self, view: &View) -> Option<Proposal> {
        let is_successor = |version: VersionId| is_successor_number(self.saved, version.number);
        // The first number of a history does not show its parent, which is the saved version of its holder.
        let find_successor = |holder: &Self| {
            holder.staged.filter(|Proposal { version, .. }| {
                version.number == self.saved + 1 || holder.saved == self.saved && is_successor(*version)
            })
        };
        (view.iter_reports().map(|report| &report.state).chain([self]))
            .filter_map(find_successor)
            // The quorum rules already imply this. It also holds when more disks are lost than they allow for.
            .filter(|Proposal { version, .. }| self.receipt.is_none_or(|id| !is_successor(id) || id == *version))
            .max_by_key(|proposal| proposal.epoch)
    }

    /// Returns the state that records `stored` and the highest epoch in `view`.
    pub fn follow_view(&self, view: &View, stored: StoredVersions) -> Self {
        let mut next = *self;
        next.promise = view.iter_reports().map(|report| report.state.promise).fold(self.promise, u64::max);
        if stored.saved != self.saved {
            (next.saved, next.staged, next.is_vote) = (stored.saved, None, false);
        }
        let held = next.select_proposal(view).filter(|proposal| Some(proposal.version) == stored.staged);
        if let Some(proposal) = held.filter(|_| held != next.staged) {
            (next.staged, next.is_vote, next.promise) = (held, false, next.promise.max(proposal.epoch));
        }
        next
    }

    /// Returns the state with the vote and the receipt that a store may add once it has caught up.
    pub fn confirm_staged(&self, view: &View, may_vote: bool) -> Self {
        let mut next = *self;
        if let Some(Proposal { epoch, version }) = self.staged {
            next.is_vote |= may_vote && epoch == self.promise && epoch != SEED_EPOCH;
            if Operator::BOTH.into_iter().all(|operator| view.has_chosen(operator, version)) {
                next.receipt = Some(version);
            }
        }
        next
    }

    /// Returns whether this state holds everything that `other` may have voted for or promised.
    fn covers(&self, other: &Self) -> bool {
        let get_position = |state: &Self| (state.saved, state.staged.map(|proposal| proposal.epoch));
        self.promise >= other.promise && get_position(self) >= get_position(other)
    }
}

/// Returns whether a store may vote for `proposed`, if one of its frontends or workers knows of the saved version `known`.
///
/// The quorum rules imply this unless every disk has been rolled back.
pub fn allows_proposal(known: VersionId, proposed: VersionId) -> bool {
    known.number < proposed.number || known == proposed
}

impl Report {
    /// Returns whether the store has caught up. One that may not vote shows it only by signing a receipt.
    pub fn is_caught_up(&self) -> bool {
        self.recovery == Recovery::CaughtUp || self.state.receipt.is_some()
    }
}

impl View {
    fn iter_reports(&self) -> impl Iterator<Item = &Report> {
        self.stores.iter().flatten().flatten().chain(&self.publishers)
    }

    /// Returns the indices of a quorum of `operator` whose reports satisfy `condition`.
    ///
    /// The members must name each other's present process. Otherwise one of them may have lost its disk, and have
    /// recovered from the other before that one reached its state.
    pub fn find_quorum(
        &self,
        operator: Operator,
        condition: impl Fn(&Report) -> bool,
    ) -> Option<[usize; STORE_QUORUM]> {
        self.find_joint_quorum(operator, |members| members.into_iter().all(&condition))
    }

    /// Like [`find_quorum`](Self::find_quorum), for a `condition` on both reports.
    fn find_joint_quorum(
        &self,
        operator: Operator,
        condition: impl Fn([&Report; STORE_QUORUM]) -> bool,
    ) -> Option<[usize; STORE_QUORUM]> {
        let get_member = |index: usize| self.stores[operator.index()][index].as_ref();
        QUORUMS.into_iter().find(|quorum| match quorum.map(get_member) {
            [Some(first), Some(second)] => {
                condition([first, second])
                    && quorum.iter().all(|&index| first.incarnations[index] == second.incarnations[index])
            }
            _ => false,
        })
    }

    /// Returns whether both operators have a quorum whose reports satisfy `condition`.
    pub fn has_both_quorums(&self, condition: impl Fn(&Report) -> bool) -> bool {
        Operator::BOTH.into_iter().all(|operator| self.find_quorum(operator, &condition).is_some())
    }

    /// Returns whether a quorum of `operator` voted for `version` in one epoch. A receipt is evidence of that too.
    fn has_chosen(&self, operator: Operator, version: VersionId) -> bool {
        self.relayed.contains(&(operator, version, Progress::Chosen))
            || self.stores[operator.index()].iter().flatten().any(|Report { state, .. }| {
                let has_same_vote = |other: &Report| other.state.is_vote && other.state.staged == state.staged;
                state.receipt == Some(version)
                    || (state.staged.is_some_and(|proposal| proposal.version == version)
                        && self.find_quorum(operator, has_same_vote).is_some())
            })
    }

    /// Returns how far `operator` is from choosing `version`.
    pub fn get_progress(&self, operator: Operator, version: VersionId) -> Progress {
        let can_vote = |Report { state, recovery, .. }: &Report| {
            state.staged.is_some_and(|proposal| proposal.version == version)
                && (state.is_vote || *recovery == Recovery::CaughtUp)
        };
        if self.has_chosen(operator, version) {
            Progress::Chosen
        } else if self.find_quorum(operator, can_vote).is_some()
            || self.relayed.contains(&(operator, version, Progress::Staged))
        {
            Progress::Staged
        } else {
            Progress::Pending
        }
    }

    /// Returns whether the publisher with `state` may propose in the epoch `state.promise`.
    ///
    /// Its first proposal must then be the version of `state.staged`, if there is one.
    pub fn allows_proposals(&self, state: &State) -> bool {
        // A reported vote or receipt is true of any disk. That a store has given no other is true only of a voter.
        let is_fenced =
            |store: &Report| self.is_voter(store) && store.state.promise == state.promise && state.covers(&store.state);
        let elects =
            |members: [&Report; STORE_QUORUM]| members.into_iter().all(is_fenced) && self.has_electors(members);
        Operator::BOTH.into_iter().all(|operator| self.find_joint_quorum(operator, elects).is_some())
    }
}
