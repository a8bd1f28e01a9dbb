//! Times versions of the scan and the issue limit in random order, on one random slice of 16M records with new keys in
//! each round, and compares their answers. `build.sh` builds it.
//!
//! compare RANGE_COUNT DATA_SHARDS KEYS OVERLAYS THREADS ROUNDS

use std::arch::asm;
use std::time::Instant;

use blindlist_dpf::{Prg, get_key_size};
use blindlist_table::Geometry;
use rand_chacha::ChaCha8Rng;
use rand_chacha::rand_core::{Rng, SeedableRng};

const LIMIT_ITERATION_COUNT: usize = 5_000_000;
const LEAF_COUNT: usize = 2048;

/// Takes the keys, and returns the answers and the result of [`measure_seconds`].
type Scan = Box<dyn Fn(&[u8]) -> (Vec<u8>, [f64; 2])>;

unsafe extern "C" {
    /// The CPU time of the process in microseconds.
    safe fn clock() -> i64;
}

/// Returns the wall time and the CPU time.
fn measure_seconds(run: impl FnOnce()) -> [f64; 2] {
    let (start, cpu_start) = (Instant::now(), clock());
    run();
    [start.elapsed().as_secs_f64(), (clock() - cpu_start) as f64 / 1e6]
}

/// An iteration has the work of 24 `gf2p8affineqb`, as in `issue_limit.rs`.
fn run_limit() {
    let mut operands = [0; 2048];
    ChaCha8Rng::seed_from_u64(0).fill_bytes(&mut operands);
    // SAFETY: the instructions are checked, and the loads stay within `operands`.
    unsafe {
        if is_x86_feature_detected!("avx512bw") && is_x86_feature_detected!("gfni") {
            asm!(
                ".irp r,16,17,18,19,20,21,22,23,24,25,26,27,30,31", "vmovdqu64 zmm\\r, [rsi+64*\\r]", ".endr",
                "2:", ".irp r,16,17,18,19,20,21,22,23,24,25,26,27",
                "vgf2p8affineqb zmm0, zmm\\r, zmm30, 0", "vgf2p8affineqb zmm1, zmm\\r, zmm31, 0",
                ".endr", "dec rcx", "jnz 2b",
                inout("rcx") LIMIT_ITERATION_COUNT => _, in("rsi") operands.as_ptr(), clobber_abi("C"),
            );
        } else {
            assert!(is_x86_feature_detected!("avx2"), "the CPU lacks AVX2");
            asm!(
                "2:", ".rept 8", ".irp r,0,1,2,3,4,5,6,7,8,9,10,11",
                "vpshufb ymm12, ymm13, ymm14", "vpxor ymm\\r, ymm\\r, ymm12",
                ".endr", ".endr", "dec rcx", "jnz 2b",
                inout("rcx") LIMIT_ITERATION_COUNT => _, clobber_abi("C"),
            );
        }
    }
}

/// Returns the body of a patch of whole rows with the size of 750 additions: one record in 0.42 rows per leaf.
fn create_patch(leaf_count: usize, level_count: usize, random: &mut ChaCha8Rng) -> Vec<u8> {
    let mut indices: Vec<u32> =
        (0..leaf_count * 42 / 100).map(|_| random.next_u32() % (1024 * leaf_count as u32)).collect();
    indices.sort_unstable();
    let mut patch = Vec::new();
    for level in 0..level_count {
        indices.dedup();
        patch.extend([indices.len() as u32].iter().chain(&indices).flat_map(|value| value.to_le_bytes()));
        for index in &mut indices {
            let mut value = vec![0; if level == 0 { 1024 } else { 32 }];
            let start = random.next_u32() as usize * 256 % value.len();
            random.fill_bytes(value[start..].chunks_mut(256).next().unwrap());
            patch.extend(value);
            *index /= 2;
        }
    }
    patch
}

macro_rules! list_versions {
    ($($name:ident)*) => {[$((stringify!($name), (|geometry, [range_count, shard_count, key_count, overlay_count, thread_count]| {
        use $name::*;
        let backend = std::env::var("BACKEND").map_or(Backend::detect(), |name| name.parse().unwrap());
        let spec = Coding::new(geometry, shard_count, 0, range_count).unwrap().get_slice_spec(0);
        let header = [1 | shard_count << 16, LEAF_COUNT, range_count, 0].map(|field| (field as u32).to_le_bytes()).concat();
        let (mut random, mut encoded) = (ChaCha8Rng::seed_from_u64(1), [b"BLSL", &header[..]].concat());
        encoded.resize(spec.encoded_size(), 0);
        random.fill_bytes(&mut encoded[4 + header.len()..]);
        let slice = Slice::load(backend, spec, &encoded).unwrap();
        let overlays = Vec::from_iter((0..overlay_count).map(|_| {
            let body = create_patch(spec.leaves().len(), spec.levels().count(), &mut random);
            Overlay::new(backend, spec, &[&[b"BLSP", &header[..], &body].concat()]).unwrap()
        }));
        let (scanner, prg) = (Scanner::new(thread_count, || {}), Prg::derive(&[1; 32]));
        let (answer_size, run_length) = (spec.coding().slice_answer_size(), key_count.div_ceil(overlay_count + 1));
        Box::new(move |keys| {
            let mut answers = vec![1; key_count * answer_size];
            let runs = keys.chunks(keys.len() / key_count * run_length).zip(answers.chunks_mut(run_length * answer_size));
            let mut runs = Vec::from_iter(runs.enumerate().map(|(index, (keys, answers))| {
                let answers = answers.chunks_mut(answer_size).collect();
                KeyRun { slice: &slice, prg: &prg, overlays: Vec::from_iter(overlays.get(index)), keys, answers }
            }));
            let seconds = measure_seconds(|| scanner.scan_runs(&mut runs));
            (answers, seconds)
        })
    }) as fn(Geometry, [usize; 5]) -> Scan)),*]};
}

fn get_interquartile_mean(values: impl Iterator<Item = f64>) -> f64 {
    let mut values: Vec<f64> = values.collect();
    values.sort_by(f64::total_cmp);
    let middle = &values[values.len() / 4..values.len() - values.len() / 4];
    middle.iter().sum::<f64>() / middle.len() as f64
}

fn main() {
    let arguments: Vec<usize> = std::env::args().skip(1).map(|argument| argument.parse().unwrap()).collect();
    let [range_count, shard_count, key_count, overlay_count, thread_count, round_count] = arguments[..] else {
        panic!("usage: compare RANGE_COUNT DATA_SHARDS KEYS OVERLAYS THREADS ROUNDS");
    };
    let geometry = Geometry::new(16_000_000).unwrap();
    let versions = include!(concat!(env!("CARGO_MANIFEST_DIR"), "/versions.rs"));
    let scans = versions.map(|(_, create_scan)| {
        create_scan(geometry, [range_count, shard_count, key_count, overlay_count, thread_count])
    });
    let (mut random, mut keys) =
        (ChaCha8Rng::seed_from_u64(2), vec![0; key_count * get_key_size(geometry.row_count())]);
    let (mut rounds, mut is_different) = (Vec::new(), versions.map(|_| false));
    for _ in 0..=round_count {
        random.fill_bytes(&mut keys);
        let mut results = versions.map(|_| Default::default());
        let mut order = Vec::from_iter(0..scans.len());
        order.sort_by_cached_key(|_| random.next_u32());
        order.into_iter().for_each(|index| results[index] = scans[index](&keys));
        (0..scans.len()).for_each(|index| is_different[index] |= results[index].0 != results[0].0);
        let limit = measure_seconds(|| {
            std::thread::scope(|scope| (0..thread_count).for_each(|_| drop(scope.spawn(run_limit))))
        });
        rounds.push((results.map(|(_, seconds)| seconds), limit));
    }
    // The first round faults in the working memory.
    let rounds = &rounds[1..];
    let scan_work = (LEAF_COUNT / range_count * key_count * 2048 / shard_count) as f64;
    let limit_work = (24 * LIMIT_ITERATION_COUNT * thread_count) as f64;
    let limit = get_interquartile_mean(rounds.iter().map(|(_, limit)| limit_work / limit[1]));
    println!("{arguments:?}: limit {:.2} G per CPU second; by wall time and by CPU time:", limit / 1e9);
    for (index, (name, _)) in versions.iter().enumerate() {
        print!("{name:>8}");
        for (clock, cpu_count) in [thread_count as f64, 1.0].into_iter().enumerate() {
            let rate = get_interquartile_mean(rounds.iter().map(|(times, _)| scan_work / times[index][clock]));
            let ratio = get_interquartile_mean(rounds.iter().map(|(times, _)| times[0][clock] / times[index][clock]));
            print!("  {:3.0}% {ratio:.3}", 100.0 * rate / cpu_count / limit);
        }
        println!("{}", if is_different[index] { "  ANSWERS DIFFER" } else { "" });
    }
    std::process::exit(is_different.contains(&true).into());
}
