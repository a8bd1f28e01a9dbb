//! Places a link's ticks on a periodic schedule, to find missing and surplus ticks.

use std::collections::VecDeque;

use crate::Interval;

/// How far, in ticks, a late tick may be from the empty position that it belongs to.
const MAX_LATENESS: i64 = 3;
/// The fraction of a tick by which the schedule follows the sender in each tick. It absorbs clock drift and the error
/// of the inferred interval, so a rate change of less than this goes undetected.
const MAX_SLEW: f64 = 0.01;
const PHASE_SAMPLE_COUNT: usize = 7;
/// A shift of the following ticks by this fraction of a tick is a restart of the schedule.
const MIN_PHASE_CHANGE: f64 = 0.2;
/// The ticks over which an offset is estimated, so that a few late ones do not move it.
const OFFSET_WINDOW: usize = 32;
/// A busy machine can delay one link's ticks behind another's by this many seconds.
const MIN_OFFSET_CHANGE: f64 = 0.01;

#[derive(Default)]
pub(crate) struct Placement {
    /// Periods without a missing tick, from their first tick to their last.
    pub runs: Vec<Interval>,
    pub missing_count: u64,
    pub late_count: u64,
    pub phase_change_count: u64,
    /// The times of ticks for which the schedule has no position.
    pub surplus: Vec<f64>,
}

/// Places `times`, which are in ascending order, on a schedule with `interval`.
pub(crate) fn assign_tick_indices(times: &[f64], interval: f64) -> Placement {
    let mut placement = Placement::default();
    let positions = assign_positions(times, interval, &mut placement.phase_change_count);
    // The last positions of recent gaps, and recent ticks that share their position with the previous tick.
    let mut empty_positions = VecDeque::new();
    let mut collisions = VecDeque::new();
    for (index, (&time, &position)) in times.iter().zip(&positions).enumerate() {
        let previous = index.checked_sub(1).map_or(position - 1, |previous| positions[previous]);
        if position == previous {
            collisions.push_back((position, time));
        }
        placement.missing_count += (position - previous - 1).max(0) as u64;
        empty_positions.extend((previous + 1).max(position - MAX_LATENESS)..position);
        match placement.runs.last_mut() {
            Some(run) if position - previous <= 1 => run.end = time,
            _ => placement.runs.push(Interval { start: time, end: time }),
        }
    }
    // A capture may start with a late tick, whose own position precedes it.
    empty_positions.push_front(-1);
    for (position, time) in collisions {
        while empty_positions.pop_front_if(|empty| *empty < position - MAX_LATENESS).is_some() {}
        match empty_positions.pop_front_if(|empty| *empty <= position + MAX_LATENESS) {
            Some(empty) => {
                placement.late_count += 1;
                placement.missing_count -= u64::from(empty >= 0);
            }
            None => placement.surplus.push(time),
        }
    }
    placement
}

/// Returns the nearest position for each of `times`, in non-decreasing order from 0.
fn assign_positions(times: &[f64], interval: f64, phase_change_count: &mut u64) -> Vec<i64> {
    let mut positions = Vec::with_capacity(times.len());
    // The due time of `position`.
    let (mut position, mut due_time) = (0, estimate_due_time(times, interval));
    for (index, &time) in times.iter().enumerate() {
        let mut step = ((time - due_time) / interval).round().max(0.0);
        due_time += step * interval;
        if index > 0 && step != 1.0 {
            // After a gap or a collision, the following ticks tell whether the sender has a new schedule.
            let new_due_time = estimate_due_time(&times[index..], interval);
            let is_new_phase = get_phase_distance(new_due_time, due_time, interval) >= MIN_PHASE_CHANGE;
            if is_new_phase {
                *phase_change_count += 1;
                (due_time, step) = (new_due_time, step.max(1.0));
            }
        }
        due_time += (time - due_time).clamp(-MAX_SLEW * interval, MAX_SLEW * interval);
        position += (step as i64).min(i64::from(u32::MAX));
        positions.push(position);
    }
    positions
}

/// Returns the due time nearest to the first of `times`, in the phase that the first few of them agree on best.
fn estimate_due_time(times: &[f64], interval: f64) -> f64 {
    let medoid = find_phase_medoid(&times[..times.len().min(PHASE_SAMPLE_COUNT)], interval);
    medoid.map_or(0.0, |medoid| medoid - ((medoid - times[0]) / interval).round() * interval)
}

/// Returns the start of the first window of `times` whose offset from `reference_times` is not that of the first window.
pub(crate) fn find_offset_change(times: &[f64], reference_times: &[f64], interval: f64) -> Option<f64> {
    let compute_offset = |&time: &f64| {
        let index = reference_times.partition_point(|&other| other <= time).checked_sub(1)?;
        Some(time - reference_times[index]).filter(|&offset| offset < 2.0 * interval)
    };
    let mut windows = times.chunks_exact(OFFSET_WINDOW).filter_map(|window| {
        let offsets: Vec<f64> = window.iter().map(compute_offset).collect::<Option<_>>()?;
        Some((window[0], find_phase_medoid(&offsets, interval)?))
    });
    let (_, expected) = windows.next()?;
    let changed =
        windows.find(|&(_, offset)| get_phase_distance(offset, expected, interval) * interval > MIN_OFFSET_CHANGE);
    changed.map(|(time, _)| time)
}

/// Returns the one of `times` whose phase is nearest to those of all others.
fn find_phase_medoid(times: &[f64], interval: f64) -> Option<f64> {
    let sum_distances = |time: f64| times.iter().map(|&other| get_phase_distance(time, other, interval)).sum::<f64>();
    let distances = times.iter().map(|&time| (sum_distances(time), time));
    distances.min_by(|left, right| left.0.total_cmp(&right.0)).map(|(_, time)| time)
}

/// Returns the distance between the phases of two times, from 0 to 0.5 ticks.
fn get_phase_distance(first: f64, second: f64, interval: f64) -> f64 {
    let difference = (first - second) / interval;
    (difference - difference.round()).abs()
}
