//! The list of targets.

mod imports;
mod messages;
mod nodes;
mod slices;
mod tables;

use crate::Target;

/// Declares one [`Target`] for each `name: create_seeds, run_input, mutation_count`.
macro_rules! declare_targets {
    ($($name:ident: $create_seeds:expr, $run_input:expr, $mutation_count:expr;)*) => {
        &[$(Target {
            name: stringify!($name),
            create_seeds: $create_seeds,
            run_input: $run_input,
            mutation_count: $mutation_count,
        }),*]
    };
}

/// Every fuzz target.
pub static TARGETS: &[Target] = declare_targets! {
    datagrams: nodes::create_datagram_seeds, nodes::run_datagrams, 100;
    lane: messages::create_lane_seeds, messages::run_lane, 3000;
    messages: messages::create_message_seeds, messages::run_message, 5000;
    client: || nodes::create_frame_seeds(nodes::CLIENT), |input| nodes::run_frames(nodes::CLIENT, input), 60;
    frontend: || nodes::create_frame_seeds(nodes::FRONTEND), |input| nodes::run_frames(nodes::FRONTEND, input), 60;
    worker: || nodes::create_frame_seeds(nodes::WORKER), |input| nodes::run_frames(nodes::WORKER, input), 60;
    store: || nodes::create_frame_seeds(nodes::STORE), |input| nodes::run_frames(nodes::STORE, input), 40;
    publisher: || nodes::create_frame_seeds(nodes::PUBLISHER), |input| nodes::run_frames(nodes::PUBLISHER, input), 40;
    node_files: nodes::create_file_seeds, nodes::run_file, 100;
    filter_file: nodes::create_filter_file_seeds, nodes::run_filter_file, 1000;
    table_delta: tables::create_delta_seeds, tables::run_delta, 300;
    table_snapshot: tables::create_snapshot_seeds, tables::run_snapshot, 300;
    answer: tables::create_answer_seeds, tables::run_answer, 5000;
    prefilter: tables::create_prefilter_seeds, tables::run_prefilter, 3000;
    slice: slices::create_slice_seeds, slices::run_slice, 300;
    shard_answers: slices::create_error_seeds, slices::run_decoder, 1000;
    url: imports::create_url_seeds, imports::run_url, 20_000;
    feed: imports::create_feed_seeds, imports::run_feed, 1000;
    capture: imports::create_capture_seeds, imports::run_capture, 500;
};

/// Returns whether `decode` accepts `bytes`, in which case `encode` must reproduce them.
fn check_canonical<T, E>(bytes: &[u8], decode: impl Fn(&[u8]) -> Result<T, E>, encode: impl Fn(&T) -> Vec<u8>) -> bool {
    decode(bytes).map(|value| assert!(encode(&value) == bytes, "two encodings decode to one value")).is_ok()
}
