//! A hash map whose keys need no keyed hash.

use std::collections::HashMap;
use std::hash::{BuildHasherDefault, Hasher};

/// Its keys are uniform values of at most 8 bytes that no client can choose, such as MACs. It is never iterated.
pub type UniformKeyMap<K, V> = HashMap<K, V, BuildHasherDefault<UniformKeyHasher>>;

/// The keys are already uniform, so one multiplication is enough to spread them over 64 bits.
#[derive(Default)]
pub struct UniformKeyHasher(u64);

impl Hasher for UniformKeyHasher {
    #[inline]
    fn write(&mut self, bytes: &[u8]) {
        self.0 = bytes.iter().fold(self.0, |state, &byte| state << 8 | u64::from(byte));
    }

    #[inline]
    fn finish(&self) -> u64 {
        self.0.wrapping_mul(0x9e37_79b9_7f4a_7c15)
    }
}
