//! The assignment of sessions to the batches within one tick of a client link.
//!
//! A client sends on its own clock, at the same instant to both operators. Each frontend places the session in the
//! first batch with room after its requests arrive, so no client waits for two misaligned schedules, and clients that
//! crowd one instant cannot displace those that were there first.

/// A session stays in its phase while its requests wait at most this many batches, which absorbs jitter.
const JITTER_TICKS: usize = 1;

pub(super) struct PhaseTable {
    /// The session indices of each phase.
    phases: Vec<Vec<u32>>,
    phase_capacity: usize,
    /// The most batches that a request can skip and still be answered within the deadline.
    max_wait_ticks: usize,
}

impl PhaseTable {
    pub fn new(phase_count: usize, phase_capacity: usize, max_wait_ticks: usize) -> Self {
        Self { phases: vec![Vec::new(); phase_count], phase_capacity, max_wait_ticks }
    }

    pub fn get_phase_count(&self) -> u64 {
        self.phases.len() as u64
    }

    /// Returns whether a request that waits for a whole client tick misses the deadline.
    pub fn is_tick_past_deadline(&self) -> bool {
        self.phases.len() > self.max_wait_ticks + 1
    }

    /// Returns the sessions whose batch is forwarded in `tick`.
    pub fn get_sessions(&self, tick: u64) -> &[u32] {
        &self.phases[(tick % self.get_phase_count()) as usize]
    }

    /// Moves a session whose request arrived before `next_tick` to a phase that meets the deadline, and returns it.
    ///
    /// Returns `None`, and leaves the session in its `current` phase, if no such phase has room.
    pub fn place_session(&mut self, session_index: u32, current: Option<u32>, next_tick: u64) -> Option<u32> {
        let phase_count = self.phases.len();
        let first_phase = (next_tick % phase_count as u64) as usize;
        let wait = current.map_or(phase_count, |phase| (phase as usize + phase_count - first_phase) % phase_count);
        let timely_phase = current.filter(|_| wait <= self.max_wait_ticks);
        if timely_phase.is_some() && wait <= JITTER_TICKS {
            return timely_phase;
        }
        let mut nearer_phases =
            (0..wait.min(self.max_wait_ticks + 1)).map(|offset| (first_phase + offset) % phase_count);
        let Some(phase) = nearer_phases.find(|&phase| self.phases[phase].len() < self.phase_capacity) else {
            return timely_phase;
        };
        self.remove_session(session_index, current);
        self.phases[phase].push(session_index);
        Some(phase as u32)
    }

    pub fn remove_session(&mut self, session_index: u32, phase: Option<u32>) {
        let Some(sessions) = phase.map(|phase| &mut self.phases[phase as usize]) else { return };
        if let Some(position) = sessions.iter().position(|&index| index == session_index) {
            sessions.swap_remove(position);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn crowded_phase_keeps_its_first_sessions() {
        let mut table = PhaseTable::new(4, 1, 3);
        let phases: Vec<_> = (0..5).map(|session_index| table.place_session(session_index, None, 6)).collect();
        assert_eq!(phases, [Some(2), Some(3), Some(0), Some(1), None]);
        assert_eq!(table.get_sessions(10), [0]);
    }

    #[test]
    fn session_is_never_placed_past_the_deadline() {
        let mut table = PhaseTable::new(10, 1, 1);
        let phases: Vec<_> = (0..3).map(|session_index| table.place_session(session_index, None, 9)).collect();
        assert_eq!(phases, [Some(9), Some(0), None]);
        let phase = table.place_session(3, None, 5);
        assert_eq!(table.place_session(3, phase, 9), None);
        assert_eq!(table.get_sessions(5), [3]);
    }

    #[test]
    fn drifting_client_never_waits_more_than_two_batches() {
        for step in [1, 299] {
            let mut table = PhaseTable::new(300, 4, 1);
            let mut phase = None;
            for request_index in 0..1000_u64 {
                let next_tick = request_index * 300 + request_index / 3 * step;
                phase = table.place_session(9, phase, next_tick);
                assert!((next_tick..next_tick + 2).any(|tick| table.get_sessions(tick) == [9]));
            }
            assert_eq!(table.phases.iter().flatten().count(), 1);
        }
    }
}
