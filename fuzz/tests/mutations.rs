//! Runs every target over its seeds and over seeded mutations of them.

use std::panic::catch_unwind;
use std::path::Path;
use std::{fs, thread};

use blindlist_fuzz::{TARGETS, Target};
use blindlist_runtime::{Random, SeededRandom};

fn mutate_input(random: &mut SeededRandom, seed: &[u8]) -> Vec<u8> {
    let mut input = seed.to_vec();
    for _ in 0..=random.next_below(4) {
        let [start, source] = [(); 2].map(|()| random.next_below(input.len() as u64) as usize);
        let end = input.len().min(start + 1 + random.next_below(12) as usize);
        match random.next_below(8) {
            0 => drop(input.drain(start..end)),
            1 => {
                drop(input.splice(start..start, input[source..].iter().take(end - start).copied().collect::<Vec<_>>()))
            }
            2 => input[start..end].fill(0),
            3 => input[start..end].fill(0xff),
            4 => random.fill_bytes(&mut input[start..end]),
            _ => input[start..end].iter_mut().take(1).for_each(|byte| *byte ^= 1 << random.next_below(8)),
        }
    }
    input
}

fn check_target(target: &Target) {
    let seeds = (target.create_seeds)();
    assert!(!seeds.is_empty(), "target {} has no seed", target.name);
    for (index, seed) in seeds.iter().enumerate() {
        assert!((target.run_input)(seed), "target {} does not accept its seed {index}", target.name);
    }
    let mut random = SeededRandom::new(1);
    for seed in seeds.iter().cycle().take(target.mutation_count) {
        let input = mutate_input(&mut random, seed);
        if catch_unwind(|| (target.run_input)(&input)).is_err() {
            let path = Path::new(env!("CARGO_TARGET_TMPDIR")).join(format!("{}-failure", target.name));
            fs::write(&path, input).unwrap();
            panic!("target {} fails on the input in {}", target.name, path.display());
        }
    }
}

#[test]
fn every_target_accepts_its_seeds_and_survives_mutations() {
    thread::scope(|scope| {
        for target in TARGETS {
            thread::Builder::new().name(target.name.into()).spawn_scoped(scope, || check_target(target)).unwrap();
        }
    });
}
