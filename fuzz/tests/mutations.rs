//! Runs every target over its seeds and over seeded mutations of them.

use std::panic::catch_unwind;
use std::path::Path;
use std::{fs, thread};

use blindlist_fuzz::{TARGETS, Target};
use blindlist_runtime::{Random, SeededRandom};

fn check_target(target: &Target) {
    let seeds = (target.create_seeds)();
    assert!(!seeds.is_empty(), "target {} has no seed", target.name);
    for (index, seed) in seeds.iter().enumerate() {
        assert!((target.run_input)(seed), "target {} does not accept its seed {index}", target.name);
    }
    let mut random = SeededRandom::new(1);
    for seed in seeds.iter().cycle().take(target.mutation_count) {
        let mut input = seed.clone();
        (0..=random.next_below(4)).for_each(|_| (target.mutate_input)(&mut random, &mut input));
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
