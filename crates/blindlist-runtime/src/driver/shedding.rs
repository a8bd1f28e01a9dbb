//! Makes the kernel drop a random share of a socket's datagrams while the node cannot keep up with them.
//!
//! Otherwise the queue grows until every datagram is too old to be of use. A shorter queue would always drop the same
//! senders: those whose phase falls into the node's batch. The share follows from the delay in the queue alone, by the
//! proportional-integral controller of PIE (RFC 8033). See journal/link-throughput.md.

use std::net::UdpSocket;
use std::time::Duration;

use socket2::{SockFilter, SockRef};

use crate::Time;

/// One batch interval of profile `fleet`, so that each window has the end of a batch, where the queue is shortest.
const WINDOW: Duration = Duration::from_millis(100);
/// A request of profile `fleet` may wait for about 250 ms.
const TARGET_DELAY: Duration = Duration::from_millis(30);
/// The change of the drop probability in one window, per second of delay above the target.
const INTEGRAL_GAIN: f64 = 0.4;
/// The change of the drop probability per second by which the delay has changed.
const PROPORTIONAL_GAIN: f64 = 3.0;
/// Multiplies the drop probability after a window in which the queue was empty.
const DECAY_FACTOR: f64 = 0.8;
/// A lower probability counts as 0.
const MIN_DROP_PROBABILITY: f64 = 0.01;
const MAX_DROP_PROBABILITY: f64 = 0.99;

#[derive(Default)]
pub(super) struct LoadShedder {
    window_end: Time,
    /// The shortest delay in this window.
    min_delay: Option<Duration>,
    /// That of the previous window.
    previous_delay: Duration,
    drop_probability: f64,
}

impl LoadShedder {
    /// Records how long the oldest datagram that is still queued may have waited. It is zero for an empty queue.
    pub fn record_delay(&mut self, delay: Duration) {
        self.min_delay = Some(self.min_delay.map_or(delay, |min_delay| min_delay.min(delay)));
    }

    /// Returns the drop probability if it has changed.
    pub fn poll_probability(&mut self, now: Time) -> Option<f64> {
        if now < self.window_end {
            return None;
        }
        self.window_end = now + WINDOW;
        let delay = self.min_delay.take().unwrap_or_default();
        let previous_delay = std::mem::replace(&mut self.previous_delay, delay);
        let probability = if delay.is_zero() {
            self.drop_probability * DECAY_FACTOR
        } else if self.drop_probability == 0.0 && (previous_delay <= TARGET_DELAY || delay < previous_delay) {
            // A pause of the process leaves a long queue, which then shrinks without any drop.
            0.0
        } else {
            self.drop_probability
                + INTEGRAL_GAIN * (delay.as_secs_f64() - TARGET_DELAY.as_secs_f64())
                + PROPORTIONAL_GAIN * (delay.as_secs_f64() - previous_delay.as_secs_f64())
        };
        let probability = if probability < MIN_DROP_PROBABILITY { 0.0 } else { probability.min(MAX_DROP_PROBABILITY) };
        (std::mem::replace(&mut self.drop_probability, probability) != probability).then_some(probability)
    }
}

/// Makes the kernel drop each packet for `socket` with `probability`, before it is queued.
pub(super) fn set_drop_probability(socket: &UdpSocket, probability: f64) -> std::io::Result<()> {
    let threshold = (probability * f64::from(u32::MAX)) as u32;
    // The program returns how many bytes to keep.
    let instructions = [
        (libc::BPF_LD | libc::BPF_W | libc::BPF_ABS, 0, (libc::SKF_AD_OFF + libc::SKF_AD_RANDOM).cast_unsigned()),
        (libc::BPF_JMP | libc::BPF_JGE | libc::BPF_K, 1, threshold),
        (libc::BPF_RET | libc::BPF_K, 0, u32::MAX),
        (libc::BPF_RET | libc::BPF_K, 0, 0),
    ];
    SockRef::from(socket).attach_filter(&instructions.map(|(code, jf, k)| SockFilter::new(code as u16, 0, jf, k)))
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    /// Returns the drop probability and the queue's delay in each millisecond, for a node that is paused in `pause`.
    ///
    /// It spends the first 40 ms of every 100 on its batch, and can receive one datagram in each other millisecond.
    fn simulate_queue(get_load: impl Fn(u64) -> f64, pause: std::ops::Range<u64>) -> Vec<(f64, u64)> {
        let (mut shedder, mut queue, mut arrivals) = (LoadShedder::default(), VecDeque::new(), 0.0);
        let step = |millis: u64| {
            arrivals += 0.6 * get_load(millis) * (1.0 - shedder.drop_probability);
            queue.extend(std::iter::repeat_n(millis, arrivals as usize));
            arrivals = arrivals.fract();
            if millis % 100 >= 40 && !pause.contains(&millis) {
                queue.pop_front();
                shedder.record_delay(Duration::from_millis(queue.front().map_or(0, |arrival| millis - arrival)));
                shedder.poll_probability(Time(0) + Duration::from_millis(millis));
            }
            (shedder.drop_probability, queue.front().map_or(0, |arrival| millis - arrival))
        };
        (0..30_000).map(step).collect()
    }

    #[test]
    fn overload_drops_only_the_excess_and_keeps_the_queue_short_until_it_ends() {
        for load in [1.1, 1.5, 2.0, 3.0] {
            let samples = simulate_queue(|millis| if millis < 20_000 { load } else { 0.5 }, 0..0);
            let steady = &samples[10_000..20_000];
            let accepted = steady.iter().map(|(probability, _)| load * (1.0 - probability)).sum::<f64>() / 10_000.0;
            let max_delay = steady.iter().map(|&(_, delay)| delay).max();
            assert!(accepted > 0.9 && max_delay < Some(200), "load={load} accepted={accepted} max_delay={max_delay:?}");
            assert!(samples[23_000..].iter().all(|&(probability, _)| probability == 0.0), "load={load}");
        }
    }

    #[test]
    fn pause_below_the_capacity_drops_nothing() {
        for (load, pause_millis) in [(0.95, 0), (0.5, 300), (0.8, 300), (0.5, 5000)] {
            let samples = simulate_queue(|_| load, 1000..1000 + pause_millis);
            assert!(samples.iter().all(|&(probability, _)| probability == 0.0), "load={load} pause={pause_millis}");
        }
    }

    #[test]
    fn kernel_drops_with_the_probability_that_was_last_set() {
        let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
        socket.connect(socket.local_addr().unwrap()).unwrap();
        set_drop_probability(&socket, 0.75).unwrap();
        socket.set_nonblocking(true).unwrap();
        let is_delivered = |_: &usize| socket.send(&[0]).is_ok() && socket.recv(&mut [0]).is_ok();
        // The mean is 4,000, and the standard deviation 110.
        let sent_count = (1..100_000).filter(is_delivered).nth(999).unwrap();
        assert!(sent_count > 3000, "sent_count={sent_count}");
        set_drop_probability(&socket, 0.0).unwrap();
        socket.set_nonblocking(false).unwrap();
        socket.set_read_timeout(Some(Duration::from_secs(30))).unwrap();
        assert!((0..1000).all(|index| is_delivered(&index)));
    }
}
