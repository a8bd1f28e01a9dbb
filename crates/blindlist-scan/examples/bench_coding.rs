//! Times the operations around the scan: key generation, decoding, and converting and patching slices.
//!
//! `cargo run --release -p blindlist-scan --example bench_coding -- RECORDS`

use std::hint::black_box;
use std::time::Instant;

use blindlist_dpf::{Prg, generate_keys, get_key_size};
use blindlist_scan::{Backend, Coding, Decoder, Overlay, Slice, encode_slice, encode_slice_patch};
use blindlist_table::{Change, Geometry, MAX_DETAIL_SIZE, Record, Table, ThreatType};

const CHANGE_COUNTS: [u64; 2] = [300_000, 10_000];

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

    let mut table =
        Table::build(geometry, [0; 32], (CHANGE_COUNTS.iter().sum()..geometry.max_records()).map(create_record))?;
    measure("encode a parity slice", 1, || encode_slice(&table, &coding.get_slice_spec(15)));

    println!("a quarter of the table, in whole rows:");
    let (backend, spec) = (Backend::detect(), Coding::new(geometry, 1, 0, 2)?.get_slice_spec(0));
    let encoded = encode_slice(&table, &spec);
    measure("load", 1, || Slice::load(backend, spec, &encoded).unwrap());
    measure("load from a reader", 1, || Slice::read_encoded(backend, spec, &encoded[..]).unwrap());
    let mut slice = Slice::load(backend, spec, &encoded)?;
    measure("encode", 1, || slice.encode());
    measure("encode to a writer", 1, || slice.write_encoded(std::io::sink()).unwrap());
    let mut new_records = (0..).map(create_record);
    for change_count in CHANGE_COUNTS {
        let changes = new_records.by_ref().take(change_count as usize).map(Change::Upsert).collect();
        let (delta, _) = table.compute_delta(changes, false)?;
        let diff = table.apply_delta(&delta, &table.seed())?.into_diff().ok_or("RECORDS is too small for a patch")?;
        let patch = encode_slice_patch(&diff, &spec);
        measure(&format!("patch {change_count} additions"), 1, || slice.apply_patches(&[&patch]).unwrap());
        measure("  create their overlay", 1, || Overlay::new(backend, spec, &[&patch]).unwrap());
        let overlay = Overlay::new(backend, spec, &[&patch])?;
        println!("  it has {} rows in {} bytes", overlay.count_rows(), overlay.memory_size());
    }
    Ok(())
}

fn create_record(index: u64) -> Record {
    let hash = std::array::from_fn(|byte| (index + 1).to_le_bytes()[byte % 8]);
    Record::new(hash, ThreatType::Malware, &"x".repeat(MAX_DETAIL_SIZE))
        .expect("the detail is printable and not too long")
}
