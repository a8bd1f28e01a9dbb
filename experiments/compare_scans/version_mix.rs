//! Times versions of the scan on slices of the stripes of 16M records, with the keys divided among list versions, and
//! compares their answers. `PROGRAM=version_mix build.sh` builds it.
//!
//! compare THREADS ROUNDS MIX...
//!
//! A mix such as `900+600L+36Ls` has the keys of each version in a stripe, and its overlays: `s` for 750 changes, and `L`
//! for 300,000. Versions share the overlays that have the same letter at the same position. As in a worker of eight
//! threads, each thread has 512 leaves, or `LEAF_COUNT`. `STRIPE_COUNT=1` scans whole records, and `DATA_SHARDS=13` a coded slice.

use std::collections::{BTreeMap, BTreeSet};

use blindlist_dpf::{Prg, get_key_size};
use blindlist_table::{Geometry, Stripe, TableDiff};
use rand_chacha::ChaCha8Rng;
use rand_chacha::rand_core::{Rng, SeedableRng};

/// For each list version, its key count and the letters of its overlays.
type Mix = Vec<(usize, String)>;
/// Takes the keys. Returns the answers and the CPU seconds.
type Scan = Box<dyn Fn(&[u8], &Mix) -> (Vec<u8>, f64)>;

unsafe extern "C" {
    /// The CPU time of the process in microseconds.
    safe fn clock() -> i64;
}

fn read_count(variable: &str, default: usize) -> usize {
    std::env::var(variable).map_or(default, |count| count.parse().unwrap())
}

/// Returns the body of a patch that changes one record in each of `row_count` rows.
fn create_patch(geometry: Geometry, [row_size, cell_size, node_size]: [usize; 3], leaf_count: usize, row_count: usize, seed: u64) -> Vec<u8> {
    let mut random = ChaCha8Rng::seed_from_u64(seed);
    let rows = Vec::from_iter((0..row_count).map(|_| random.next_u32() % (1024 * leaf_count as u32)));
    let mut patch = Vec::new();
    for level in 0..=geometry.depth() {
        let mut indices = Vec::from_iter(rows.iter().map(|&row| geometry.get_ancestor_index(row, level)));
        indices.sort_unstable();
        indices.dedup();
        patch.extend([indices.len() as u32].iter().chain(&indices).flat_map(|value| value.to_le_bytes()));
        for _ in indices {
            let mut value = vec![0; if level == 0 { row_size } else { node_size }];
            let start = random.next_u32() as usize % row_size.div_ceil(cell_size) * cell_size * usize::from(level == 0);
            random.fill_bytes(value[start..].chunks_mut(cell_size).next().unwrap());
            patch.extend(value);
        }
    }
    patch
}

macro_rules! list_versions {
    ($($name:ident)*) => {[$((stringify!($name), (|geometry, thread_count, mixes| {
        use $name::*;
        let backend = std::env::var("BACKEND").map_or(Backend::detect(), |name| name.parse().unwrap());
        let stripe = Stripe::new(read_count("STRIPE_COUNT", 4) as u8, 0);
        let range_count = 2048 / read_count("LEAF_COUNT", 512) / thread_count.min(2);
        let coding = Coding::new(geometry, read_count("DATA_SHARDS", 1), 0, range_count).unwrap();
        let spec = coding.with_stripe(stripe).get_slice_spec(0);
        let empty_diff = TableDiff { stripes: vec![Default::default(); 4], ..Default::default() };
        let header = &encode_slice_patch(&empty_diff, &spec)[..20];
        let mut encoded = [b"BLSL", &header[4..]].concat();
        encoded.resize(spec.encoded_size(), 0);
        ChaCha8Rng::seed_from_u64(1).fill_bytes(&mut encoded[header.len()..]);
        let create_overlay = |(position, letter): (usize, char)| {
            let (leaf_count, coding) = (spec.leaves().len(), spec.coding());
            let row_count = leaf_count * if letter == 'L' { 14_600 } else { 42 } / 100;
            let sizes = [coding.get_width(0), stripe.cell_size(), coding.get_width(1)];
            let body = create_patch(geometry, sizes, leaf_count, row_count, position as u64);
            ((position, letter), Overlay::new(backend, spec, &[&[header, &body].concat()]).unwrap())
        };
        let slices = Vec::from_iter((0..thread_count.div_ceil(2)).map(|_| {
            let names = BTreeSet::from_iter(mixes.iter().flatten().flat_map(|run| run.1.char_indices()));
            (Slice::load(backend, spec, &encoded).unwrap(), BTreeMap::from_iter(names.into_iter().map(create_overlay)))
        }));
        let prgs = Vec::from_iter((0..=u8::MAX).map(|version| Prg::derive(&[version; 32])));
        let (key_size, answer_size) = (get_key_size(geometry.row_count()), spec.coding().slice_answer_size());
        let scanner = Scanner::new(thread_count, || {});
        Box::new(move |keys, mix| {
            let mut answers = vec![1; slices.len() * keys.len() / key_size * answer_size];
            let (mut parts, mut runs) = (answers.chunks_mut(answer_size), Vec::new());
            for (slice, overlays) in &slices {
                let mut keys = keys;
                for (version, &(count, ref letters)) in mix.iter().enumerate() {
                    let (keys, answers) = (keys.split_off(..count * key_size).unwrap(), parts.by_ref().take(count).collect());
                    let overlays = Vec::from_iter(letters.char_indices().map(|name| &overlays[&name]));
                    runs.push(KeyRun { slice, prg: &prgs[version], overlays, keys, answers });
                }
            }
            let start = clock();
            scanner.scan_runs(&mut runs);
            let seconds = (clock() - start) as f64 / 1e6;
            (answers, seconds)
        })
    }) as fn(Geometry, usize, &[Mix]) -> Scan)),*]};
}

fn parse_mix(text: &str) -> Mix {
    let parse_run = |run: &str| {
        let (count, letters) = run.split_at(run.find(char::is_alphabetic).unwrap_or(run.len()));
        (count.parse().unwrap(), letters.to_string())
    };
    text.split('+').map(parse_run).collect()
}

fn get_interquartile_mean(values: impl Iterator<Item = f64>) -> f64 {
    let mut values: Vec<f64> = values.collect();
    values.sort_by(f64::total_cmp);
    let middle = &values[values.len() / 4..values.len() - values.len() / 4];
    middle.iter().sum::<f64>() / middle.len() as f64
}

fn main() {
    let arguments = Vec::from_iter(std::env::args().skip(1));
    let [thread_count, round_count, names @ ..] = &arguments[..] else { panic!("usage: compare THREADS ROUNDS MIX...") };
    let (thread_count, round_count): (usize, usize) = (thread_count.parse().unwrap(), round_count.parse().unwrap());
    let (geometry, mixes) = (Geometry::new(16_000_000).unwrap(), Vec::from_iter(names.iter().map(|name| parse_mix(name))));
    let versions = include!(concat!(env!("CARGO_MANIFEST_DIR"), "/versions.rs"));
    let scans = versions.map(|(_, create_scan)| create_scan(geometry, thread_count, &mixes));
    let (mut random, mut rounds) = (ChaCha8Rng::seed_from_u64(2), Vec::new());
    for _ in 0..=round_count {
        let mut times = vec![vec![0.0; scans.len()]; mixes.len()];
        let mut mix_order = Vec::from_iter(0..mixes.len());
        mix_order.sort_by_cached_key(|_| random.next_u32());
        for mix in mix_order {
            let key_count: usize = mixes[mix].iter().map(|run| run.0).sum();
            let (mut keys, mut expected) = (vec![0; key_count * get_key_size(geometry.row_count())], None);
            random.fill_bytes(&mut keys);
            let mut order = Vec::from_iter(0..scans.len());
            order.sort_by_cached_key(|_| random.next_u32());
            for scan in order {
                let (answers, seconds) = scans[scan](&keys, &mixes[mix]);
                assert!(*expected.get_or_insert_with(|| answers.clone()) == answers, "the answers differ");
                times[mix][scan] = 1e9 * seconds / (read_count("LEAF_COUNT", 512) * thread_count * key_count) as f64;
            }
        }
        rounds.push(times);
    }
    // The first round faults in the working memory.
    let rounds = &rounds[1..];
    println!("CPU ns for a key and leaf; relative to the first mix; speed-up: {:?}", versions.map(|(name, _)| name));
    for (mix, name) in names.iter().enumerate() {
        print!("{name:>28}");
        for scan in 0..scans.len() {
            let get_mean = |get_value: &dyn Fn(&[Vec<f64>]) -> f64| get_interquartile_mean(rounds.iter().map(|times: &Vec<_>| get_value(times)));
            let time = get_mean(&|times| times[mix][scan]);
            let relative = get_mean(&|times| times[mix][scan] / times[0][scan]);
            print!(" | {time:5.1} {relative:.3} {:.3}", get_mean(&|times| times[mix][0] / times[mix][scan]));
        }
        println!();
    }
}
