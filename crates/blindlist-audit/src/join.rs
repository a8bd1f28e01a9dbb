//! Finds where a client's join ends. A join has its own pace and sizes, and may have more bursts than the link after it.

use crate::ticks::Burst;

/// A client whose tick is longer asks for admission at this interval, and gets one status for each request.
const JOIN_INTERVAL: f64 = 0.25;
/// The longest time from a handshake to the last status of the join.
const JOIN_TIMEOUT: f64 = 15.5;
/// The most by which the random delays of requests change a gap, or separate the requests to two frontends.
pub(crate) const MAX_JITTER: f64 = 0.05;
/// The bursts of a join in addition to its pace: those of TLS, of the WebSocket upgrade and of the link's handshake.
const MAX_HANDSHAKE_BURST_COUNT: usize = 4;

/// Returns the number of `replies` before the first response, if they start with a handshake and fit a join.
///
/// Responses are the first run of equal bursts that is larger than its predecessor and slower than the join.
pub(crate) fn count_join_replies(replies: &[Burst]) -> Option<usize> {
    let start_time = replies.first().filter(|first| first.has_handshake)?.start;
    let mut index = 1;
    for run in replies[1..].chunk_by(|left, right| left.volume == right.volume) {
        let (previous, size) = (replies[index - 1], run[0].volume.byte_count);
        let join_time = previous.start - start_time;
        if join_time > JOIN_TIMEOUT || index > MAX_HANDSHAKE_BURST_COUNT + (join_time / JOIN_INTERVAL) as usize {
            return None;
        }
        // A single burst has no pace of its own, so the next one decides.
        let sample = &replies[index..replies.len().min(index + run.len().max(2))];
        let is_slow = |pair: &&[Burst]| {
            pair[1].start - pair[0].start > JOIN_INTERVAL + MAX_JITTER * 2.0 && pair[1].volume.byte_count <= size
        };
        let has_long_tick = sample.len() == 1 || 2 * sample.windows(2).filter(is_slow).count() >= sample.len();
        if !run[0].has_handshake && size > previous.volume.byte_count && has_long_tick {
            return Some(index);
        }
        index += run.len();
    }
    None
}

/// Returns the number of `requests` with which a client that no frontend answers slows from the join to its last pace.
pub(crate) fn count_retries(requests: &[Burst]) -> usize {
    let gaps: Vec<f64> = requests.windows(2).map(|pair| pair[1].start - pair[0].start).collect();
    let is_backoff = requests.iter().all(|request| request.has_handshake && request.volume == requests[0].volume)
        && gaps.first().is_some_and(|&gap| gap >= JOIN_INTERVAL - MAX_JITTER)
        && gaps.windows(2).all(|pair| pair[1] >= pair[0] - MAX_JITTER);
    gaps.last().filter(|_| is_backoff).map_or(0, |last| gaps.iter().take_while(|&gap| last - gap > MAX_JITTER).count())
}
