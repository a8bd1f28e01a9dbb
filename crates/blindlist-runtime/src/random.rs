//! Sources of randomness.

use rand_chacha::ChaCha12Rng;
use rand_chacha::rand_core::{Rng, SeedableRng};

/// A source of uniformly random bytes.
pub trait Random: Send {
    /// Overwrites `destination`.
    fn fill_bytes(&mut self, destination: &mut [u8]);

    /// Returns a source that is independent of this one.
    fn fork(&mut self) -> Box<dyn Random>;

    /// Returns a uniform 64-bit value.
    fn next_u64(&mut self) -> u64 {
        let mut bytes = [0; 8];
        self.fill_bytes(&mut bytes);
        u64::from_le_bytes(bytes)
    }

    /// Returns a value in `0..bound` with a bias below `bound / 2^64`, or 0 if `bound` is 0.
    fn next_below(&mut self, bound: u64) -> u64 {
        ((u128::from(self.next_u64()) * u128::from(bound)) >> 64) as u64
    }
}

/// The operating system's generator. It keeps no state, so a fork or a restored VM image repeats no value.
pub struct OsRandom;

impl Random for OsRandom {
    fn fill_bytes(&mut self, destination: &mut [u8]) {
        getrandom::fill(destination).expect("the operating system's random generator is available");
    }

    fn fork(&mut self) -> Box<dyn Random> {
        Box::new(Self)
    }
}

/// A reproducible generator for simulations, tests and workloads.
pub struct SeededRandom(ChaCha12Rng);

impl SeededRandom {
    /// Returns the generator for `seed`.
    pub fn new(seed: u64) -> Self {
        Self(ChaCha12Rng::seed_from_u64(seed))
    }
}

impl Random for SeededRandom {
    fn fill_bytes(&mut self, destination: &mut [u8]) {
        self.0.fill_bytes(destination);
    }

    fn fork(&mut self) -> Box<dyn Random> {
        Box::new(Self(ChaCha12Rng::from_rng(&mut self.0)))
    }
}
