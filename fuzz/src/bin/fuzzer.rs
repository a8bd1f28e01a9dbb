//! Runs the target that `BLINDLIST_FUZZ_TARGET` names under libFuzzer. `fuzz/run` starts it.
//!
//! Without that variable it prints the names of all targets. It writes the target's seeds to `BLINDLIST_FUZZ_SEEDS`.

#![no_main]

use std::path::Path;
use std::sync::OnceLock;
use std::{env, fs, process};

use blindlist_fuzz::{TARGETS, Target};
use blindlist_runtime::SeededRandom;

static TARGET: OnceLock<&Target> = OnceLock::new();

fn select_target() -> &'static Target {
    let Ok(name) = env::var("BLINDLIST_FUZZ_TARGET") else {
        TARGETS.iter().for_each(|target| println!("{}", target.name));
        process::exit(0);
    };
    let target = TARGETS.iter().find(|target| target.name == name).expect("BLINDLIST_FUZZ_TARGET names a target");
    let seeds = (target.create_seeds)();
    if let Some(directory) = env::var_os("BLINDLIST_FUZZ_SEEDS") {
        for (index, seed) in seeds.iter().enumerate() {
            fs::write(Path::new(&directory).join(format!("seed-{index}")), seed).expect("the directory is writable");
        }
    }
    target
}

libfuzzer_sys::fuzz_target!(init: { TARGET.get_or_init(select_target); }, |input: &[u8]| {
    (TARGET.get_or_init(select_target).run_input)(input);
});

// Half of the mutations are libFuzzer's, which learn from the comparisons in the code.
libfuzzer_sys::fuzz_mutator!(|buffer: &mut [u8], size: usize, max_size: usize, seed: u32| {
    if seed.is_multiple_of(2) {
        return libfuzzer_sys::fuzzer_mutate(buffer, size, max_size);
    }
    let mut input = buffer[..size].to_vec();
    (TARGET.get_or_init(select_target).mutate_input)(&mut SeededRandom::new(seed.into()), &mut input);
    input.truncate(max_size);
    buffer[..input.len()].copy_from_slice(&input);
    input.len()
});
