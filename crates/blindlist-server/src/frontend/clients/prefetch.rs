//! Loads the state of a few sessions into the cache before their turn.
//!
//! The path to a share is lease, session, pending requests, buffer. Each step is one pass over all the sessions, so
//! that their cache misses overlap.

use blindlist_runtime::{PREFETCH_COUNT, prefetch_value};
use smallvec::SmallVec;

use super::ClientSet;
use crate::frontend::session::ClientSession;
use crate::frontend::workers::SlotAnswers;

/// The session or lease indices of one pass. A datagram has up to three answer frames of a pool.
pub(in crate::frontend) type IndexList = SmallVec<[u32; 2 * PREFETCH_COUNT]>;

/// Loads the sessions at `indices` and their pending requests.
pub(super) fn prefetch_pending_requests(sessions: &[Option<ClientSession>], indices: &[u32]) {
    indices.iter().filter_map(|&index| sessions.get(index as usize)).for_each(prefetch_value);
    iter_sessions(sessions, indices).filter_map(|session| session.pending.as_deref()).for_each(prefetch_value);
}

fn iter_sessions<'a>(
    sessions: &'a [Option<ClientSession>],
    indices: &[u32],
) -> impl Iterator<Item = &'a ClientSession> {
    indices.iter().filter_map(|&index| sessions.get(index as usize)?.as_ref())
}

impl ClientSet {
    /// Loads what a request of each session reads.
    pub fn prefetch_for_requests(&self, session_indices: &[u32]) {
        prefetch_pending_requests(&self.sessions, session_indices);
        let lease_indices = iter_sessions(&self.sessions, session_indices).filter_map(|session| session.lease_index);
        lease_indices.for_each(|lease_index| self.leases.prefetch_holder(lease_index));
    }

    /// Loads what a first answer for each lease writes.
    pub fn prefetch_for_answers(&self, lease_indices: &[u32]) {
        lease_indices.iter().for_each(|&lease_index| self.leases.prefetch_holder(lease_index));
        let holders = lease_indices.iter().filter_map(|&lease_index| self.leases.get_holder(lease_index));
        let session_indices = IndexList::from_iter(holders.map(|holder| holder.requester.session_index));
        prefetch_pending_requests(&self.sessions, &session_indices);
        self.iter_first_answers(&session_indices)
            .filter(|answers| answers.is_empty())
            .for_each(SlotAnswers::prefetch_bytes);
    }

    /// Loads what the response to each session reads.
    pub fn prefetch_for_responses(&self, session_indices: &[u32]) {
        self.prefetch_for_requests(session_indices);
        self.iter_first_answers(session_indices).for_each(SlotAnswers::prefetch_bytes);
    }

    /// Yields the answers of each session's first slot, which is the only one where sessions are many.
    fn iter_first_answers(&self, session_indices: &[u32]) -> impl Iterator<Item = &SlotAnswers> {
        let requests = iter_sessions(&self.sessions, session_indices)
            .filter_map(|session| session.pending.as_ref()?.requests.first());
        requests.filter_map(|request| Some(&request.slots.first()?.as_ref()?.answers))
    }
}
