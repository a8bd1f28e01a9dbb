//! Times each stage of an update, from the delta to the overlays of a pool's worker. It needs 1 GB for 1M records.
//!
//! Usage: `bench_patches MAX_RECORDS STRIPE_COUNT CHANGE_COUNT...`

use std::time::Instant;

use blindlist_scan::{Backend, Coding, Overlay, PatchExpander, PatchedSlice, Slice, encode_slice, encode_slice_patch};
use blindlist_table::{CellPatch, Change, Geometry, Record, Stripe, Table, ThreatType};
use rand_chacha::ChaCha8Rng;
use rand_chacha::rand_core::{Rng, SeedableRng};

fn draw_record(random: &mut ChaCha8Rng) -> Record {
    let (mut hash, mut detail) = ([0; 32], [0; 200]);
    random.fill_bytes(&mut hash);
    random.fill_bytes(&mut detail);
    Record::new(hash, ThreatType::Phishing, str::from_utf8(&detail.map(|byte| b'0' + byte % 64)).unwrap()).unwrap()
}

fn measure_time<T>(total_seconds: &mut f64, operation: impl FnOnce() -> T) -> T {
    let (start, result) = (Instant::now(), operation());
    *total_seconds += start.elapsed().as_secs_f64();
    result
}

fn main() {
    let arguments = Vec::from_iter(std::env::args().skip(1).map(|argument| argument.parse::<usize>().unwrap()));
    let [max_records, stripe_count, ref change_counts @ ..] = arguments[..] else { panic!("too few arguments") };
    let (geometry, mut random) = (Geometry::new(max_records as u64).unwrap(), ChaCha8Rng::seed_from_u64(1));
    let records = (0..max_records * 93 / 100).map(|_| draw_record(&mut random));
    let mut table = Table::build(geometry, [0; 32], records).unwrap().with_stripes(stripe_count as u8);
    let load_stripe = |stripe| {
        let coding = Coding::new(geometry, 1, 0, 2).unwrap().with_stripe(stripe);
        let specs = (0..coding.worker_count()).map(|index| coding.get_slice_spec(index));
        Vec::from_iter(specs.map(|spec| Slice::load(Backend::detect(), spec, &encode_slice(&table, &spec)).unwrap()))
    };
    let stripes = Vec::from_iter(Stripe::iter_all(stripe_count as u8).map(load_stripe));
    // Each update follows the earlier ones, whose overlays the expansion reads too.
    let mut overlays = Vec::from_iter(stripes.iter().map(|slices| Vec::from_iter(slices.iter().map(|_| Vec::new()))));
    for &change_count in change_counts {
        let changes = (0..change_count).map(|_| Change::Upsert(draw_record(&mut random))).collect();
        let (delta, _) = table.compute_delta(changes, false).unwrap();
        let [mut apply, mut encode, mut expand, mut pack] = [0.0; 4];
        let applied = measure_time(&mut apply, || table.apply_delta(&delta, &[0; 32]).unwrap());
        let diff = applied.diff().expect("change_count is small enough for a diff");
        let mut expander = PatchExpander::new(CellPatch::decode(geometry, &diff.cells).unwrap());
        let (mut patch, mut xor_size) = (Vec::new(), 0);
        for (slices, overlays) in stripes.iter().zip(&mut overlays) {
            let partitions = slices.iter().zip(&*overlays);
            let partitions = Vec::from_iter(
                partitions.map(|(slice, overlays)| PatchedSlice { slice, overlays: Vec::from_iter(overlays) }),
            );
            let derive_overlay = |slice: &Slice| {
                let spec = slice.spec();
                measure_time(&mut expand, || expander.expand_slice(&spec, &partitions, &mut patch)).unwrap();
                assert!(patch == measure_time(&mut encode, || encode_slice_patch(diff, &spec)), "spec={spec:?}");
                xor_size += patch.len();
                measure_time(&mut pack, || Overlay::new(slice.backend(), spec, &[&patch]).unwrap())
            };
            let new_overlays = Vec::from_iter(slices.iter().map(derive_overlay));
            overlays.iter_mut().zip(new_overlays).for_each(|(overlays, overlay)| overlays.push(overlay));
        }
        println!(
            "{change_count} changes in {} rows: delta {} B, cell patch {} B, raw XOR patches {xor_size} B, diff {} B; \
             apply {apply:.3} s, encode XOR {encode:.3} s, expand {expand:.3} s, overlays {pack:.3} s",
            diff.rows.len(),
            delta.as_bytes().len(),
            diff.cells.len(),
            diff.get_memory_size(),
        );
    }
}
