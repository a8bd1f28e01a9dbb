//! The assignment of sessions to the batches within one tick of a client link.
//!
//! A client sends on its own clock, at the same instant to both operators. Each frontend places the session in the
//! first batch with room after its requests arrive, so no client waits for two misaligned schedules.
//!
//! A reservation in a batch is never taken away. An address gets as many as its leases would need at random phases, so
//! it cannot crowd others out of any batch. Its further sessions are unreserved: they use the room that is left.
//!
//! | Resource | Limit | Beyond it |
//! |---|---|---|
//! | Requests of a session | 16 in 15 ticks, with a burst of one lease timeout | Ignored: no slot, and no move |
//! | Sequence numbers of a session | The same, since they determine the priority | Priority 0 |
//! | Reservations of an address in one batch | Its leases' mean share plus three standard deviations. A reservation is never taken away | The batch's spare room, at priority 0 |
//! | New sessions and moves of an address in one tick | Twice its leases, plus 2 | The same; new sessions share a 32nd of the batch |

use std::collections::BTreeMap;

use blindlist_link::AddressGroup;

use super::session_lists::SessionLists;

/// A session stays in its phase while its requests wait at most this many batches, which absorbs jitter.
const JITTER_TICKS: usize = 1;
/// The new sessions of addresses that replace their sessions too often share this fraction of a batch.
const CHURN_SHARE_DIVISOR: usize = 32;

/// The batch of a session.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Phase {
    pub index: u32,
    pub is_reserved: bool,
}

impl Phase {
    fn get_list_index(self) -> usize {
        2 * self.index as usize + usize::from(self.is_reserved)
    }
}

/// The session that asks for a phase.
#[derive(Clone, Copy)]
pub(super) struct PhaseRequester {
    pub session_index: u32,
    pub address_group: AddressGroup,
    /// The leases of `address_group`.
    pub lease_count: usize,
}

/// How often the sessions of an address group have taken a new phase in one client tick.
#[derive(Clone, Copy, Default)]
struct RecentPlacements {
    /// The number of that tick, modulo 2^32.
    period: u32,
    count: u32,
}

fn get_placement_indices(address_group: AddressGroup) -> [usize; 2] {
    [address_group.index(), AddressGroup::COUNT + address_group.get_second_index()]
}

pub(super) struct PhaseTable {
    /// Indexed by [`Phase::get_list_index`].
    sessions: SessionLists,
    /// The current reservations of each address group in each phase. No count is 0.
    reservation_counts: Vec<BTreeMap<AddressGroup, u32>>,
    /// A count-min sketch, indexed by [`get_placement_indices`], so that one hash collision limits no other address.
    recent_placements: Vec<RecentPlacements>,
    pub phase_capacity: usize,
    /// The most batches that a request can skip and still be answered within the deadline.
    max_wait_ticks: usize,
}

impl PhaseTable {
    pub fn new(phase_count: usize, phase_capacity: usize, max_wait_ticks: usize) -> Self {
        Self {
            sessions: SessionLists::new(2 * phase_count),
            reservation_counts: vec![BTreeMap::new(); phase_count],
            recent_placements: vec![RecentPlacements::default(); 2 * AddressGroup::COUNT],
            phase_capacity,
            max_wait_ticks,
        }
    }

    /// Returns whether a request that waits for a whole client tick misses the deadline.
    pub fn is_tick_past_deadline(&self) -> bool {
        self.get_phase_count() > self.max_wait_ticks + 1
    }

    /// Returns the last batch tick that meets the deadline of a request that arrives before `next_tick`.
    pub fn get_last_timely_tick(&self, next_tick: u64) -> u64 {
        next_tick + self.max_wait_ticks as u64
    }

    /// Returns the last tick before `next_tick` that has forwarded the batch of `phase`.
    pub fn find_previous_tick(&self, phase: Phase, next_tick: u64) -> Option<u64> {
        let elapsed = next_tick.checked_sub(u64::from(phase.index) + 1)?;
        Some(next_tick - 1 - u64::from(self.get_phase_index(elapsed)))
    }

    /// Returns the sessions that have a phase, which are those that send slots.
    pub fn count_sessions(&self) -> usize {
        (0..2 * self.get_phase_count()).map(|index| self.sessions.get_list(index).len()).sum()
    }

    /// Returns the sessions with or without a reservation whose batch is forwarded in `tick`.
    pub fn get_sessions(&self, tick: u64, is_reserved: bool) -> &[u32] {
        self.sessions.get_list(Phase { index: self.get_phase_index(tick), is_reserved }.get_list_index())
    }

    /// Moves a session whose request arrived before `next_tick` to a phase that meets the deadline, and returns it.
    ///
    /// Returns `None`, and leaves the session in its `current` phase, if no such phase has room.
    pub fn place_session(
        &mut self,
        requester: PhaseRequester,
        current: Option<Phase>,
        next_tick: u64,
    ) -> Option<Phase> {
        let phase = self.select_phase(requester, current, next_tick)?;
        if Some(phase) != current {
            let PhaseRequester { session_index, address_group, .. } = requester;
            self.remove_session(session_index, address_group, current);
            self.insert_session(session_index, address_group, phase);
            let count = self.count_recent_placements(address_group, next_tick) + 1;
            for index in get_placement_indices(address_group) {
                let count = count.max(self.get_placement_count(index, next_tick));
                self.recent_placements[index] = RecentPlacements { period: self.get_period(next_tick), count };
            }
        }
        Some(phase)
    }

    /// Adds a session without a phase to `phase`, whatever its room.
    pub fn insert_session(&mut self, session_index: u32, address_group: AddressGroup, phase: Phase) {
        self.sessions.move_session(session_index, phase.get_list_index());
        if phase.is_reserved {
            *self.reservation_counts[phase.index as usize].entry(address_group).or_default() += 1;
        }
    }

    pub fn remove_session(&mut self, session_index: u32, address_group: AddressGroup, phase: Option<Phase>) {
        self.sessions.remove_session(session_index);
        if let Some(Phase { index, is_reserved: true }) = phase {
            let counts = &mut self.reservation_counts[index as usize];
            match counts.get_mut(&address_group) {
                Some(count @ 2..) => *count -= 1,
                _ => _ = counts.remove(&address_group),
            }
        }
    }

    fn select_phase(&self, requester: PhaseRequester, current: Option<Phase>, next_tick: u64) -> Option<Phase> {
        let timely_count = self.get_phase_count().min(self.max_wait_ticks + 1);
        let timely_indices = (next_tick..).take(timely_count).map(|tick| self.get_phase_index(tick));
        let is_current = |index: u32| current.is_some_and(|phase| phase.index == index);
        let wait = timely_indices.clone().position(is_current);
        // Within a short tick, moves can wrap around instead of cancelling, which would change the rate of responses.
        let max_wait = if self.is_tick_past_deadline() { JITTER_TICKS } else { self.max_wait_ticks };
        let near_phase = current.filter(|_| wait.is_some_and(|wait| wait <= max_wait));
        let mut indices = near_phase.map(|phase| phase.index).into_iter().chain(timely_indices);

        let count_others = |index, is_reserved| {
            let phase = Phase { index, is_reserved };
            self.sessions.get_list(phase.get_list_index()).len() - usize::from(current == Some(phase))
        };
        // A new session has a new rate limit, so an address could otherwise send a slot in every batch under one lease.
        let is_churning = self.count_recent_placements(requester.address_group, next_tick) as usize
            >= 2 * (requester.lease_count + 1);
        let max_unreserved_count =
            self.phase_capacity.div_ceil(if is_churning && current.is_none() { CHURN_SHARE_DIVISOR } else { 1 });
        let has_room = |index| {
            count_others(index, false)
                < max_unreserved_count.min(self.phase_capacity.saturating_sub(count_others(index, true)))
        };
        let is_held = |index| current == Some(Phase { index, is_reserved: true });
        let can_reserve = |index| {
            !is_churning && count_others(index, true) < self.phase_capacity && self.is_within_share(requester, index)
        };
        // A reservation may take the room of an unreserved session, whose responses continue.
        let reserved_index = indices.clone().find(|&index| is_held(index) || can_reserve(index));
        let index = reserved_index.or_else(|| indices.find(|&index| has_room(index)))?;
        Some(Phase { index, is_reserved: reserved_index.is_some() })
    }

    /// Returns whether the requester's address group may make one more reservation in the phase `index`.
    fn is_within_share(&self, requester: PhaseRequester, index: u32) -> bool {
        let PhaseRequester { address_group, lease_count, .. } = requester;
        // Three standard deviations above the mean.
        let mean_count = lease_count.div_ceil(self.get_phase_count());
        let share = mean_count + (9 * mean_count).isqrt();
        self.reservation_counts[index as usize].get(&address_group).is_none_or(|&count| (count as usize) < share)
    }

    fn count_recent_placements(&self, address_group: AddressGroup, tick: u64) -> u32 {
        let [first, second] = get_placement_indices(address_group).map(|index| self.get_placement_count(index, tick));
        first.min(second)
    }

    fn get_placement_count(&self, index: usize, tick: u64) -> u32 {
        let recent = self.recent_placements[index];
        if recent.period == self.get_period(tick) { recent.count } else { 0 }
    }

    fn get_phase_count(&self) -> usize {
        self.reservation_counts.len()
    }

    fn get_phase_index(&self, tick: u64) -> u32 {
        (tick % self.get_phase_count() as u64) as u32
    }

    fn get_period(&self, tick: u64) -> u32 {
        (tick / self.get_phase_count() as u64) as u32
    }
}

#[cfg(test)]
mod tests {
    use blindlist_runtime::{Random, SeededRandom};

    use super::*;

    fn create_requester(session_index: u32, address: u32, lease_count: usize) -> PhaseRequester {
        PhaseRequester { session_index, address_group: AddressGroup::from_hash(address), lease_count }
    }

    /// Places a session that has an address of its own, and returns its phase index.
    fn place_new_session(table: &mut PhaseTable, session_index: u32, next_tick: u64) -> Option<u32> {
        let requester = create_requester(session_index, session_index, 1);
        table.place_session(requester, None, next_tick).map(|phase| phase.index)
    }

    #[test]
    fn crowded_phase_keeps_its_first_sessions() {
        let mut table = PhaseTable::new(4, 1, 3);
        let phases: Vec<_> = (0..5).map(|session_index| place_new_session(&mut table, session_index, 6)).collect();
        assert_eq!(phases, [Some(2), Some(3), Some(0), Some(1), None]);
        assert_eq!(table.get_sessions(10, true), [0]);
    }

    #[test]
    fn session_is_never_placed_past_the_deadline() {
        let mut table = PhaseTable::new(10, 1, 1);
        let phases: Vec<_> = (0..3).map(|session_index| place_new_session(&mut table, session_index, 9)).collect();
        assert_eq!(phases, [Some(9), Some(0), None]);
        let phase = table.place_session(create_requester(3, 3, 1), None, 5);
        assert_eq!(table.place_session(create_requester(3, 3, 1), phase, 9), None);
        assert_eq!(table.get_sessions(5, true), [3]);
    }

    #[test]
    fn jitter_moves_no_session_whose_tick_is_within_the_deadline() {
        let (mut table, requester) = (PhaseTable::new(4, 4, 3), create_requester(0, 0, 1));
        let phase = table.place_session(requester, None, 0);
        for next_tick in (1..20).map(|index| 4 * index + index % 4) {
            assert_eq!(table.place_session(requester, phase, next_tick), phase, "next_tick={next_tick}");
        }
    }

    #[test]
    fn drifting_client_never_waits_more_than_two_batches() {
        for step in [1, 299] {
            let mut table = PhaseTable::new(300, 4, 1);
            let mut phase = None;
            for request_index in 0..1000_u64 {
                let next_tick = request_index * 300 + request_index / 3 * step;
                phase = table.place_session(create_requester(9, 0, 1), phase, next_tick);
                assert!((next_tick..next_tick + 2).any(|tick| table.get_sessions(tick, true) == [9]));
            }
            assert_eq!((0..600).flat_map(|list_index| table.sessions.get_list(list_index)).count(), 1);
        }
    }

    #[test]
    fn address_that_replaces_its_session_in_every_batch_gets_four_reservations_per_tick() {
        let (mut table, requester) = (PhaseTable::new(300, 129, 2), create_requester(0, 0, 1));
        let reserved_ticks = (0..600).filter(|&tick| {
            let phase = table.place_session(requester, None, tick);
            table.remove_session(0, requester.address_group, phase);
            phase.unwrap().is_reserved
        });
        assert_eq!(Vec::from_iter(reserved_ticks), [0, 1, 2, 3, 300, 301, 302, 303]);
    }

    /// The sizes are those of profile `fleet`, with 97% of the leases in use.
    #[test]
    fn random_moves_of_one_address_leave_a_reservation_for_every_other_client() {
        const MOVING_COUNT: u32 = 1000;
        for seed in 0..10 {
            let (mut table, mut random) = (PhaseTable::new(300, 129, 2), SeededRandom::new(seed));
            let (mut phases, mut session_indices) = ([None; MOVING_COUNT as usize], MOVING_COUNT..);
            for tick in 0..600 {
                for _ in 0..random.next_below(1 << seed) {
                    let session_index = random.next_below(MOVING_COUNT.into()) as u32;
                    let phase = &mut phases[session_index as usize];
                    let requester = create_requester(session_index, 0, MOVING_COUNT as usize);
                    *phase = table.place_session(requester, *phase, tick).or(*phase);
                }
                for session_index in session_indices.by_ref().take(if tick < 300 { 0 } else { 96 }) {
                    let requester = create_requester(session_index, 1 + session_index % 16_000, 2);
                    let phase = table.place_session(requester, None, tick);
                    assert!(phase.is_some_and(|phase| phase.is_reserved), "seed={seed} tick={tick}");
                }
            }
        }
    }

    #[test]
    fn address_that_shares_the_index_of_a_churning_one_gets_a_reservation() {
        let mut table = PhaseTable::new(100, 32, 2);
        let place_count =
            (0..50).filter_map(|index| table.place_session(create_requester(index, 7, 1), None, 0)).count();
        assert!(place_count < 10, "place_count={place_count}");
        let phase = table.place_session(create_requester(50, 7 + AddressGroup::COUNT as u32, 1), None, 0);
        assert!(phase.is_some_and(|phase| phase.is_reserved), "phase={phase:?}");
    }
}
