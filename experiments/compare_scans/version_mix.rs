//! Times versions of the scan on one thread and one slice of a stripe of 16M records, with the keys divided among list
//! versions, and compares their answers. `PROGRAM=version_mix build.sh` builds it.
//!
//! compare KEYS ROUNDS

use std::time::Instant;

use blindlist_dpf::{Prg, get_key_size};
use blindlist_table::{Geometry, Stripe, TableDiff};
use rand_chacha::ChaCha8Rng;
use rand_chacha::rand_core::{Rng, SeedableRng};

/// For each list version, its share of the keys in thousandths, and whether it has an overlay.
const MIXES: [&[(usize, bool)]; 8] = [
    &[(1000, false)],
    &[(1000, true)],
    &[(993, false), (7, false)],
    &[(993, false), (7, true)],
    &[(993, true), (7, false)],
    &[(600, false), (400, false)],
    &[(600, false), (400, true)],
    &[(600, false), (393, true), (7, true)],
];

/// Takes the keys, and for each run its key count and whether it has an overlay. Returns the answers and the seconds.
type Scan = Box<dyn Fn(&[u8], &[(usize, bool)]) -> (Vec<u8>, f64)>;

/// Returns the body of a patch with the size of 750 additions: one record in 0.42 rows per leaf.
fn create_patch(stripe: Stripe, leaf_count: usize, level_count: usize, random: &mut ChaCha8Rng) -> Vec<u8> {
    let mut indices = Vec::from_iter((0..leaf_count * 42 / 100).map(|_| random.next_u32() % (1024 * leaf_count as u32)));
    indices.sort_unstable();
    let mut patch = Vec::new();
    for level in 0..level_count {
        indices.dedup();
        patch.extend([indices.len() as u32].iter().chain(&indices).flat_map(|value| value.to_le_bytes()));
        for index in &mut indices {
            let mut value = vec![0; if level == 0 { stripe.row_size() } else { 32 }];
            let start = random.next_u32() as usize % 4 * stripe.cell_size() * usize::from(level == 0);
            random.fill_bytes(value[start..].chunks_mut(stripe.cell_size()).next().unwrap());
            patch.extend(value);
            *index /= 2;
        }
    }
    patch
}

macro_rules! list_versions {
    ($($name:ident)*) => {[$((stringify!($name), (|geometry| {
        use $name::*;
        let backend = std::env::var("BACKEND").map_or(Backend::detect(), |name| name.parse().unwrap());
        let (stripe, mut random) = (Stripe::new(4, 0), ChaCha8Rng::seed_from_u64(1));
        let spec = Coding::new(geometry, 1, 0, 2).unwrap().with_stripe(stripe).get_slice_spec(0);
        let empty_diff = TableDiff { stripes: vec![Default::default(); 4], ..Default::default() };
        let header = &encode_slice_patch(&empty_diff, &spec)[..20];
        let mut encoded = [b"BLSL", &header[4..]].concat();
        encoded.resize(spec.encoded_size(), 0);
        random.fill_bytes(&mut encoded[header.len()..]);
        let slice = Slice::load(backend, spec, &encoded).unwrap();
        let versions = [1, 2, 3].map(|index| {
            let body = create_patch(stripe, spec.leaves().len(), spec.levels().count(), &mut random);
            (Prg::derive(&[index; 32]), Overlay::new(backend, spec, &[&[header, &body].concat()]).unwrap())
        });
        let (key_size, answer_size) = (get_key_size(geometry.row_count()), spec.coding().slice_answer_size());
        Box::new(move |mut keys, runs| {
            let mut answers = vec![1; keys.len() / key_size * answer_size];
            let mut parts = answers.chunks_mut(answer_size);
            let mut runs = Vec::from_iter(runs.iter().zip(&versions).map(|(&(count, has_overlay), (prg, overlay))| {
                let (keys, answers) = (keys.split_off(..count * key_size).unwrap(), parts.by_ref().take(count).collect());
                KeyRun { slice: &slice, prg, overlay: has_overlay.then_some(overlay), keys, answers }
            }));
            let start = Instant::now();
            Scanner::new(1, || {}).scan_runs(&mut runs);
            let seconds = start.elapsed().as_secs_f64();
            (answers, seconds)
        })
    }) as fn(Geometry) -> Scan)),*]};
}

fn main() {
    let arguments: Vec<usize> = std::env::args().skip(1).map(|argument| argument.parse().unwrap()).collect();
    let [mean_key_count, round_count] = arguments[..] else { panic!("usage: compare KEYS ROUNDS") };
    let geometry = Geometry::new(16_000_000).unwrap();
    let versions = include!(concat!(env!("CARGO_MANIFEST_DIR"), "/versions.rs"));
    let (scans, mut random) = (versions.map(|(_, create_scan)| create_scan(geometry)), ChaCha8Rng::seed_from_u64(2));
    let (mut totals, mut total_key_count) = (MIXES.map(|_| versions.map(|_| 0.0)), 0);
    for round in 0..round_count {
        // The counts cover every position within a pair of key vectors evenly.
        let key_count = mean_key_count - 64 + round * 128 / round_count;
        let mut keys = vec![0; key_count * get_key_size(geometry.row_count())];
        random.fill_bytes(&mut keys);
        total_key_count += key_count;
        let mut order = Vec::from_iter((0..MIXES.len()).flat_map(|mix| (0..scans.len()).map(move |scan| (mix, scan))));
        order.sort_by_cached_key(|_| random.next_u32());
        let mut expected_answers = MIXES.map(|_| None);
        for (mix, scan) in order {
            let mut runs = Vec::from_iter(MIXES[mix].iter().map(|&(share, flag)| ((key_count * share).div_ceil(1000), flag)));
            runs[0].0 = key_count - runs[1..].iter().map(|run| run.0).sum::<usize>();
            let (answers, seconds) = scans[scan](&keys, &runs);
            assert!(*expected_answers[mix].get_or_insert_with(|| answers.clone()) == answers, "the answers differ");
            totals[mix][scan] += seconds;
        }
    }
    let microseconds = 1e6 * totals[0][0] / total_key_count as f64;
    println!("{mean_key_count} keys: times of {:?} relative to {microseconds:.1} us per key", versions.map(|(name, _)| name));
    for (mix, times) in MIXES.iter().zip(totals) {
        println!("{:.3?} {mix:?}", times.map(|time| time / totals[0][0]));
    }
}
