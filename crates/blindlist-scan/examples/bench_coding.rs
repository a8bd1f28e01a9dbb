//! Times the operations around the scan, for 13 + 3 coding: key generation, decoding, slice encoding and patching.
//!
//! `cargo run --release -p blindlist-scan --example bench_coding -- RECORDS`

use std::hint::black_box;
use std::time::Instant;

use blindlist_dpf::{Prg, generate_keys, get_key_size};
use blindlist_scan::{Backend, Coding, Decoder, Slice, encode_slice, encode_slice_patch};
use blindlist_table::{Change, Geometry, Record, Table, ThreatType};

/// Prints the median and the range of 7 samples of `call_count` calls each.
fn measure<R>(name: &str, call_count: u32, mut function: impl FnMut() -> R) {
    let mut durations = [(); 7].map(|()| {
        let start = Instant::now();
        (0..call_count).for_each(|_| drop(black_box(function())));
        start.elapsed() / call_count
    });
    durations.sort_unstable();
    println!("{name:<36}{:.2?} ({:.2?} to {:.2?})", durations[3], durations[0], durations[6]);
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let geometry = Geometry::new(std::env::args().nth(1).ok_or("usage: bench_coding RECORDS")?.parse()?)?;
    let (prg, row_count) = (Prg::derive(&[0; 32]), geometry.row_count());
    let mut keys = [(); 2].map(|()| vec![0; get_key_size(row_count)]);
    measure("generate a key pair", 10_000, || {
        generate_keys(&prg, row_count, black_box(7), &[[1; 16], [2; 16]], keys.each_mut().map(Vec::as_mut_slice));
    });

    // The time of these operations does not depend on the data, and all-zero answers are consistent.
    let coding = Coding::new(geometry, 13, 3, 1)?;
    let mut answers = vec![0; coding.shard_count() * coding.slice_answer_size()];
    let (mut decoder, mut output) = (Decoder::new(coding), vec![0; geometry.subtable_answer_size()]);
    measure("decode 16 of 16", 10_000, || decoder.decode(&answers, 0xffff, &mut output).unwrap());
    measure("decode 13 of 16", 10_000, || decoder.decode(&answers, 0xfff8, &mut output).unwrap());
    answers[0] = 1;
    measure("decode with a wrong shard", 10_000, || decoder.decode(&answers, 0xffff, &mut output).unwrap());

    let mut table = Table::new(geometry, [0; 32]);
    let build_change = |index: u8| Record::new([index + 1; 32], ThreatType::Malware, "").map(Change::Upsert);
    let (delta, _) = table.compute_delta((0..250).map(build_change).collect::<Result<_, _>>()?, false)?;
    let diff = table.apply_delta(&delta, &table.seed())?.into_diff().ok_or("RECORDS is too small for a patch")?;
    let spec = coding.get_slice_spec(15);
    measure("encode a parity slice", 1, || encode_slice(&table, &spec));
    let (encoded, patch) = (encode_slice(&table, &spec), encode_slice_patch(&diff, &spec));
    measure("load a slice", 1, || Slice::load(Backend::detect(), spec, &encoded).unwrap());
    let slice = Slice::load(Backend::detect(), spec, &encoded)?;
    measure("copy and patch 250 changes", 1, || slice.with_patch(&patch).unwrap());
    measure("encode a loaded slice", 1, || slice.encode());
    Ok(())
}
