//! Schedules, frames and shapes.

use std::time::Duration;

use blindlist_link::{
    Frames, MIN_DATAGRAM_SIZE, PlaintextTick, Schedule, Shape, ShapeError, get_lane_request_size, get_max_body_size,
};
use blindlist_runtime::{Random, SeededRandom, Time};

use crate::lane::count_lane_bytes;
use crate::support::FRAME_DATA;

#[test]
fn schedule_skips_missed_ticks_and_keeps_its_phase() {
    let mut schedule = Schedule::new(Time(100), Duration::from_nanos(10));
    let ticks = [99, 100, 109, 113, 157, 158, 160].map(|time| schedule.poll_tick(Time(time)));
    assert_eq!(ticks, [None, Some(0), None, Some(1), Some(5), None, Some(6)]);
    assert_eq!((schedule.get_next_deadline(), schedule.get_skipped_tick_count()), (Time(170), 3));
}

#[test]
fn frames_end_at_padding_or_truncation() {
    assert_eq!(Frames::new(&[16, 1, 0, 7, 0, 1, 0, 7]).collect::<Vec<_>>(), [(16, &[7][..])]);
    assert_eq!(Frames::new(&[17, 0, 0, 16, 2, 0, 7]).collect::<Vec<_>>(), [(17, &[][..])]);
}

#[test]
fn oversized_frame_leaves_writer_usable() {
    let tick = PlaintextTick::new(Shape { datagram_size: 400, datagram_count: 2 }, |writer| {
        assert!(writer.push(FRAME_DATA, usize::MAX).is_none());
        assert!(writer.push(FRAME_DATA, get_max_body_size(400) + 1).is_none());
        assert!((0..2).all(|_| writer.push(FRAME_DATA, get_max_body_size(400)).is_some()));
        assert!(!writer.push_bytes(FRAME_DATA, &[]));
    });
    assert_eq!(tick.iter_datagrams().flatten().count(), 2);
}

#[test]
fn fitted_shape_holds_any_smaller_frames_and_the_lane() {
    let mut random = SeededRandom::new(1);
    for case in 0..2_000 {
        let max_size = MIN_DATAGRAM_SIZE + random.next_below(1_500) as usize;
        let frames: Vec<_> = (0..random.next_below(4))
            .map(|_| {
                (random.next_below(get_max_body_size(max_size) as u64 + 1) as usize, random.next_below(9) as usize)
            })
            .collect();
        let lane_bytes = (random.next_below(3) * random.next_below(3_000)) as usize;
        let shape = Shape::fit_frames(max_size, &frames, lane_bytes).unwrap();
        assert!(shape.datagram_size <= max_size);
        let mut expected = Vec::new();
        for &(size, count) in &frames {
            for _ in 0..count - random.next_below(case % 2 * count as u64) as usize {
                expected
                    .push(vec![expected.len() as u8; size - random.next_below(case % 3 * size as u64 / 2) as usize]);
            }
        }
        let (tick, actual_lane_bytes) = count_lane_bytes(shape, &expected);
        let actual: Vec<_> =
            tick.iter_datagrams().flatten().filter(|frame| frame.0 == FRAME_DATA).map(|frame| frame.1).collect();
        assert_eq!(actual, expected, "case={case}");
        assert!(actual_lane_bytes >= lane_bytes, "case={case}");
    }
}

#[test]
fn impossible_shapes_are_errors() {
    assert_eq!(Shape::fit_frames(100, &[], 0), Err(ShapeError::DatagramSize(100)));
    let expected = ShapeError::FrameSize { body_size: 1_200, max_body_size: 1_172 };
    assert_eq!(Shape::fit_frames(1_200, &[(1_200, 1)], 0), Err(expected));
    assert_eq!(Shape::fit_frames(1_200, &[(1_000, usize::MAX)], 0), Err(ShapeError::DatagramCount));
    assert_eq!(Shape::fit_frames(1_200, &[], usize::MAX), Err(ShapeError::DatagramCount));
}

#[test]
fn fleet_client_stays_under_hourly_byte_budget() {
    let request = Shape::fit_client_frames(1_200, &[(800, 1), (get_lane_request_size(40), 1)]).unwrap();
    let response = Shape::fit_frames(1_200, &[(100, 1), (850, 4)], 2_000).unwrap();
    let tick_bytes: usize =
        [request, response].iter().map(|shape| (shape.datagram_size + 28) * shape.datagram_count).sum();
    println!("{request:?} {response:?} bytes_per_hour={}", tick_bytes * 2 * 120);
    assert!(tick_bytes * 2 * 120 < 1_700_000);
}
