//! What a session may claim: one request in each tick, and an even share of the high priorities.

use std::time::Duration;

use blindlist_protocol::LinkProfile;
use blindlist_protocol::messages::client::SlotHeader;
use blindlist_protocol::messages::is_sequence_after;
use blindlist_runtime::Time;

/// Returns the priority of a slot at an overloaded link or worker. It is at least 1, and the same at both operators.
///
/// Multiples of the golden ratio spread consecutive sequence numbers evenly over the range. The client's own byte only
/// breaks ties: it moves a slot by at most a sixteenth of the range.
pub(super) fn compute_priority(header: &SlotHeader) -> u8 {
    let fraction = header.sequence.get().wrapping_add(header.slot_index.get().into()).wrapping_mul(0x9e37_79b9);
    1 + ((u64::from(fraction) * 240) >> 32) as u8 + header.priority / 16
}

/// The parameters of the generic cell rate algorithm.
#[derive(Clone, Copy)]
pub(super) struct RequestRate {
    request_cost: Duration,
    burst_tolerance: Duration,
}

impl RequestRate {
    pub fn new(link_profile: &LinkProfile) -> Self {
        Self {
            // A sixteenth below the tick, so that a client with a fast clock is never limited.
            request_cost: link_profile.request_interval() * 15 / 16,
            // After a pause of the frontend, the requests of at most this time arrive at once.
            burst_tolerance: link_profile.get_lease_timeout(),
        }
    }

    /// Advances `theoretical_time` by `request_count` requests and returns true, unless that exceeds the tolerance.
    fn charge_requests(self, now: Time, theoretical_time: &mut Time, request_count: u32) -> bool {
        let cost = self.request_cost * request_count;
        let is_conforming = cost <= (now + self.burst_tolerance) - *theoretical_time;
        if is_conforming {
            *theoretical_time = now.max(*theoretical_time + cost);
        }
        is_conforming
    }
}

/// How a request relates to its session's rate.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum RateClass {
    Conforming,
    /// The sequence numbers advance faster than the ticks, which would let the client choose its priorities.
    SkippedSequence,
    OverRate,
}

#[derive(Default)]
pub(super) struct RequestLimiter {
    newest_sequence: Option<u32>,
    /// The theoretical arrival time of the last request, if each request takes one tick.
    request_time: Time,
    /// The same, if each sequence number takes one tick.
    sequence_time: Time,
    /// Bit `n` is set if `newest_sequence - 1 - n` has not arrived, and `sequence_time` has been charged for it.
    missing_sequences: u32,
    /// The sequence numbers for which `request_time` has been charged, whichever member has received them.
    charged_sequences: SequenceWindow,
}

/// A set of the 32 sequence numbers up to its newest.
#[derive(Default)]
struct SequenceWindow {
    newest: u32,
    /// Bit `n` is set if the set contains `newest - n`.
    bits: u32,
}

impl SequenceWindow {
    /// Returns whether the set contains `sequence`, or `None` if that is too old.
    fn find_sequence(&self, sequence: u32) -> Option<bool> {
        if self.bits == 0 || is_sequence_after(sequence, self.newest) {
            return Some(false);
        }
        Some(self.bits.checked_shr(self.newest.wrapping_sub(sequence))? & 1 == 1)
    }

    fn insert_sequence(&mut self, sequence: u32) {
        if self.bits == 0 || is_sequence_after(sequence, self.newest) {
            (self.bits, self.newest) = (self.bits.unbounded_shl(sequence.wrapping_sub(self.newest)), sequence);
        }
        self.bits |= 1_u32.unbounded_shl(self.newest.wrapping_sub(sequence));
    }
}

impl RequestLimiter {
    /// Charges the request `sequence`. Returns `None` if it is not newer than all before it.
    pub fn classify_request(&mut self, now: Time, sequence: u32, rate: RequestRate) -> Option<RateClass> {
        let previous = self.newest_sequence.unwrap_or(sequence.wrapping_sub(1));
        if !is_sequence_after(sequence, previous) {
            return None;
        }
        self.newest_sequence = Some(sequence);
        let distance = sequence.wrapping_sub(previous);
        self.missing_sequences = self.missing_sequences.unbounded_shl(distance);
        Some(if !self.charge_sequence(now, sequence, rate) {
            RateClass::OverRate
        } else if rate.charge_requests(now, &mut self.sequence_time, distance) {
            self.missing_sequences |= !u32::MAX.unbounded_shl(distance - 1);
            RateClass::Conforming
        } else {
            rate.charge_requests(now, &mut self.sequence_time, 1);
            RateClass::SkippedSequence
        })
    }

    /// Charges the request `sequence` and returns true, once, if a successor has overtaken it and it is within the rate.
    pub fn accept_reordered_request(&mut self, now: Time, sequence: u32, rate: RequestRate) -> bool {
        let Some(newest) = self.newest_sequence else { return false };
        let bit = self.missing_sequences & 1_u32.unbounded_shl(newest.wrapping_sub(sequence).wrapping_sub(1));
        self.missing_sequences ^= bit;
        bit != 0 && self.charge_sequence(now, sequence, rate)
    }

    /// Charges the request `sequence`, which a worker has answered. It may have reached only the other member.
    pub fn charge_answered_request(&mut self, now: Time, sequence: u32, rate: RequestRate) {
        if self.charged_sequences.find_sequence(sequence) == Some(false) {
            self.charged_sequences.insert_sequence(sequence);
            // The slot has been served, so its cost counts even beyond the tolerance.
            self.request_time = now.max(self.request_time + rate.request_cost);
        }
    }

    /// Returns whether the request `sequence` is within the rate, and charges it unless that has been done.
    fn charge_sequence(&mut self, now: Time, sequence: u32, rate: RequestRate) -> bool {
        let is_conforming = self.charged_sequences.find_sequence(sequence) == Some(true)
            || rate.charge_requests(now, &mut self.request_time, 1);
        if is_conforming {
            self.charged_sequences.insert_sequence(sequence);
        }
        is_conforming
    }
}

#[cfg(test)]
mod tests {
    use blindlist_protocol::{DeploymentSpec, Profile};
    use blindlist_runtime::{Random, SeededRandom};

    use super::*;

    fn create_link_profile(profile: Profile) -> LinkProfile {
        DeploymentSpec::new(profile, 16_000_000).unwrap().create_link_profile()
    }

    fn compute_highest_priority(sequence: u32) -> u8 {
        compute_priority(&SlotHeader {
            sequence: sequence.into(),
            slot_index: 0.into(),
            version: 1.into(),
            priority: 255,
        })
    }

    #[test]
    fn fast_clock_loss_and_pauses_of_the_frontend_leave_every_request_conforming() {
        for (seed, profile) in (0..30).zip([Profile::Small, Profile::Reference, Profile::Fleet].into_iter().cycle()) {
            let (link_profile, mut random) = (create_link_profile(profile), SeededRandom::new(seed));
            let (rate, mut limiter) = (RequestRate::new(&link_profile), RequestLimiter::default());
            let (first_sequence, mut resume_time) = (random.next_u64() as u32, Time(0));
            for index in 0..5000 {
                let send_time = Time(0) + link_profile.request_interval() * index * 999 / 1000;
                if random.next_below(300) == 0 {
                    resume_time = send_time + link_profile.get_lease_timeout();
                }
                if random.next_below(4) > 0 {
                    let class =
                        limiter.classify_request(send_time.max(resume_time), first_sequence.wrapping_add(index), rate);
                    assert_eq!(class, Some(RateClass::Conforming), "seed={seed} index={index}");
                }
            }
        }
    }

    #[test]
    fn overtaken_request_is_accepted_once_and_only_after_a_conforming_successor() {
        let (rate, mut limiter) = (RequestRate::new(&create_link_profile(Profile::Fleet)), RequestLimiter::default());
        let now = Time(10_u64.pow(12));
        for (newest, expected) in [(10, vec![]), (13, vec![11, 12]), (30, vec![])] {
            limiter.classify_request(now, newest, rate);
            let accepted =
                (0..40).chain(0..40).filter(|&sequence| limiter.accept_reordered_request(now, sequence, rate));
            assert_eq!(Vec::from_iter(accepted), expected);
        }
    }

    #[test]
    fn flood_gets_a_burst_of_five_and_a_fifteenth_more_than_one_request_per_tick() {
        let (rate, mut limiter) = (RequestRate::new(&create_link_profile(Profile::Fleet)), RequestLimiter::default());
        let classes = (0..=15 * 300)
            .map(|index| limiter.classify_request(Time(10_u64.pow(12) + u64::from(index) * 100_000_000), index, rate));
        assert_eq!(classes.filter(|&class| class != Some(RateClass::OverRate)).count(), 5 + 16);
    }

    #[test]
    fn client_that_skips_to_sequences_of_high_priority_gains_under_a_sixth_of_its_slots() {
        const TICK_COUNT: u32 = 1000;
        let link_profile = create_link_profile(Profile::Fleet);
        // The thresholds of 1.3, 1.5 and 2 times overload.
        for threshold in [60, 85, 128] {
            let (mut limiter, mut sequence, mut served_count) = (RequestLimiter::default(), 0, 0);
            for index in 0..TICK_COUNT {
                sequence = (sequence + 1..).find(|&next| compute_highest_priority(next) >= threshold).unwrap();
                let now = Time(0) + link_profile.request_interval() * index;
                let class = limiter.classify_request(now, sequence, RequestRate::new(&link_profile));
                served_count += u32::from(class == Some(RateClass::Conforming));
            }
            let fair_count = TICK_COUNT * (256 - u32::from(threshold)) / 256;
            assert!(served_count < fair_count + TICK_COUNT / 6, "threshold={threshold} served_count={served_count}");
        }
    }
}
