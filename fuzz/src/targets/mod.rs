//! The list of targets.

mod imports;
mod messages;
mod nodes;
mod slices;
mod tables;

use self::nodes::{CLIENT, FRONTEND, PUBLISHER, STORE, WORKER, create_frame_seeds, run_frames};
use crate::Target;
use crate::mutation::{mutate_bytes, mutate_script};

/// Declares one [`Target`] for each `name: create_seeds, run_input, mutate_input, mutation_count`.
macro_rules! declare_targets {
    ($($name:ident: $create_seeds:expr, $run_input:expr, $mutate_input:expr, $mutation_count:expr;)*) => {
        &[$(Target {
            name: stringify!($name),
            create_seeds: $create_seeds,
            run_input: $run_input,
            mutate_input: $mutate_input,
            mutation_count: $mutation_count,
        }),*]
    };
}

/// Every fuzz target.
pub static TARGETS: &[Target] = declare_targets! {
    datagrams: nodes::create_datagram_seeds, nodes::run_datagrams, mutate_script, 100;
    lane: messages::create_lane_seeds, messages::run_lane, mutate_bytes, 3000;
    messages: messages::create_message_seeds, messages::run_message, mutate_bytes, 5000;
    client: || create_frame_seeds(CLIENT), |input| run_frames(CLIENT, input), mutate_script, 60;
    frontend: || create_frame_seeds(FRONTEND), |input| run_frames(FRONTEND, input), mutate_script, 60;
    worker: || create_frame_seeds(WORKER), |input| run_frames(WORKER, input), mutate_script, 60;
    store: || create_frame_seeds(STORE), |input| run_frames(STORE, input), mutate_script, 40;
    publisher: || create_frame_seeds(PUBLISHER), |input| run_frames(PUBLISHER, input), mutate_script, 40;
    node_files: nodes::create_file_seeds, nodes::run_file, mutate_bytes, 100;
    filter_file: nodes::create_filter_file_seeds, nodes::run_filter_file, mutate_bytes, 1000;
    table_delta: tables::create_delta_seeds, tables::run_delta, mutate_bytes, 300;
    table_snapshot: tables::create_snapshot_seeds, tables::run_snapshot, mutate_bytes, 300;
    answer: tables::create_answer_seeds, tables::run_answer, mutate_bytes, 5000;
    prefilter: tables::create_prefilter_seeds, tables::run_prefilter, mutate_bytes, 3000;
    slice: slices::create_slice_seeds, slices::run_slice, mutate_bytes, 300;
    cell_patch: slices::create_cell_patch_seeds, slices::run_cell_patch, mutate_bytes, 300;
    shard_answers: slices::create_error_seeds, slices::run_decoder, mutate_bytes, 1000;
    url: imports::create_url_seeds, imports::run_url, mutate_bytes, 20_000;
    feed: imports::create_feed_seeds, imports::run_feed, mutate_bytes, 1000;
    capture: imports::create_capture_seeds, imports::run_capture, mutate_bytes, 500;
};

/// Returns whether `decode` accepts `bytes`, in which case `encode` must reproduce them.
fn check_canonical<T, E>(bytes: &[u8], decode: impl Fn(&[u8]) -> Result<T, E>, encode: impl Fn(&T) -> Vec<u8>) -> bool {
    decode(bytes).map(|value| assert!(encode(&value) == bytes, "two encodings decode to one value")).is_ok()
}
