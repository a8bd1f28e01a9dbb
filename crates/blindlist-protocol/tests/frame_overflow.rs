//! Frames without room are counted in every build. The count is process-wide, so this test has its own binary.

use std::panic::catch_unwind;

use blindlist_link::{FrameWriter, PlaintextTick, Shape, get_frame_overflow_count};
use blindlist_protocol::messages::{Message, push_frame};
use serde::{Deserialize, Serialize};

const SHAPE: Shape = Shape { datagram_size: 400, datagram_count: 1 };

#[derive(Serialize, Deserialize)]
struct Payload(Vec<u8>);

impl Message for Payload {
    const KIND: u8 = 16;
    const MAX_SIZE: usize = 300;
}

#[test]
fn each_overflow_is_counted_and_fails_a_build_with_assertions() {
    type Write = fn(&mut FrameWriter);
    let cases: [(Write, u64); 4] = [
        (|writer| assert!(Payload(vec![0; 290]).write_frame(writer)), 0),
        (|writer| _ = Payload(vec![0; 310]).write_frame(writer), 1),
        (|writer| (0..2).for_each(|_| _ = Payload(vec![0; 290]).write_frame(writer)), 1),
        (|writer| push_frame(writer, Payload::KIND, &0u32, &[0; 400]), 1),
    ];
    for (case_index, (write, expected_count)) in cases.into_iter().enumerate() {
        let initial_count = get_frame_overflow_count();
        let has_panicked = catch_unwind(|| PlaintextTick::new(SHAPE, write)).is_err();
        assert_eq!(get_frame_overflow_count() - initial_count, expected_count, "case {case_index}");
        assert_eq!(has_panicked, expected_count > 0 && cfg!(debug_assertions), "case {case_index}");
    }
}
