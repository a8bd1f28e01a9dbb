//! Depth-first DPF expansion of one vector of keys.

use std::arch::x86_64::*;

use blindlist_dpf::{LEAF_BLOCK_COUNT, Prg};

use super::prefetch::{CACHE_LINE_SIZE, Prefetch, Region, get_region};
use super::{Blocks, Simd, build_array, get_block_index, transpose_bytes};
use crate::kernel::{Key, get_path_steps};

type RoundKeys<K = __m128i> = [K; 11];

/// One round's AES key for each key of a vector.
trait RoundKey<S: Simd>: Copy {
    /// Returns the round keys for vector `index` of a [`Blocks`].
    fn get_vector(&self, simd: S, index: usize) -> S::Vector;
}

impl<S: Simd> RoundKey<S> for __m128i {
    #[inline(always)]
    fn get_vector(&self, simd: S, _index: usize) -> S::Vector {
        simd.broadcast_block(*self)
    }
}

impl<S: Simd> RoundKey<S> for Blocks<S> {
    #[inline(always)]
    fn get_vector(&self, _simd: S, index: usize) -> S::Vector {
        self[index]
    }
}

/// The AES key schedules of a [`Prg`], or of one for each key of a vector.
struct Ciphers<K = __m128i> {
    tree: RoundKeys<K>,
    leaf: RoundKeys<K>,
}

impl Ciphers {
    fn new(_simd: impl Simd, prg: &Prg) -> Self {
        // SAFETY: every implementation of `Simd` requires AES-NI and SSSE3.
        unsafe { Self { tree: expand_aes_key(prg.tree_key()), leaf: expand_aes_key(prg.leaf_key()) } }
    }
}

#[expect(clippy::large_enum_variant, reason = "nearly all vectors have the large variant")]
enum VectorCiphers<S: Simd> {
    Shared(Ciphers),
    /// For keys of several list versions. They take 64 times the cache.
    PerKey(Box<Ciphers<Blocks<S>>>),
}

impl<S: Simd> VectorCiphers<S> {
    fn new(simd: S, keys: &[Key]) -> Self {
        if keys.iter().all(|key| std::ptr::eq(key.prg, keys[0].prg)) {
            return Self::Shared(Ciphers::new(simd, keys[0].prg));
        }
        let mut per_key = Box::new(Ciphers { tree: [[simd.zero(); 16]; 11], leaf: [[simd.zero(); 16]; 11] });
        for (index, key) in keys.iter().enumerate() {
            let Ciphers { tree, leaf } = Ciphers::new(simd, key.prg);
            for (blocks, round_key) in per_key.tree.iter_mut().zip(tree).chain(per_key.leaf.iter_mut().zip(leaf)) {
                // SAFETY: both types are 16 bytes, and every bit pattern is valid for both.
                S::as_blocks(blocks)[get_block_index::<S>(index)] =
                    unsafe { std::mem::transmute::<__m128i, [u8; 16]>(round_key) };
            }
        }
        Self::PerKey(per_key)
    }
}

/// The AES-128 key schedule. With four equal columns, `aesenclast` applies only the S-box and the round constant.
#[target_feature(enable = "aes,ssse3")]
fn expand_aes_key(key: &[u8; 16]) -> RoundKeys {
    let mut round_keys = [to_block(u128::from_le_bytes(*key)); 11];
    for (round, constant) in [0x01, 0x02, 0x04, 0x08, 0x10, 0x20, 0x40, 0x80, 0x1b, 0x36].into_iter().enumerate() {
        let mut words = round_keys[round];
        let rotated = _mm_shuffle_epi8(words, _mm_set1_epi32(0x0c0f_0e0d));
        words = _mm_xor_si128(words, _mm_slli_si128::<4>(words));
        words = _mm_xor_si128(words, _mm_slli_si128::<8>(words));
        round_keys[round + 1] = _mm_xor_si128(words, _mm_aesenclast_si128(rotated, _mm_set1_epi32(constant)));
    }
    round_keys
}

#[inline(always)]
fn to_block(value: u128) -> __m128i {
    // SAFETY: both types are 16 bytes, and every bit pattern is valid for both.
    unsafe { std::mem::transmute(value) }
}

/// The keys of one vector.
pub(super) struct KeyVector<'a, S: Simd> {
    path: TreePath<'a, S>,
    ciphers: VectorCiphers<S>,
}

/// The correction words of a vector of keys, and their seeds on the path to the most recent leaf.
struct TreePath<'a, S: Simd> {
    /// For each level from the root on, its seeds and its correction word, which for a leaf has several blocks. The
    /// parts that every leaf needs are therefore at the end.
    storage: &'a mut [Blocks<S>],
    level_count: usize,
    leaf: Option<usize>,
}

impl<'a, S: Simd> KeyVector<'a, S> {
    /// Returns the length of the `storage` of [`KeyVector::new`].
    pub fn get_storage_length(level_count: usize) -> usize {
        16 * (2 * level_count + 1 + LEAF_BLOCK_COUNT)
    }

    /// Lanes beyond the end of `keys` evaluate whatever `storage` holds. No other lane's answer depends on them.
    pub fn new(simd: S, level_count: usize, keys: &[Key], storage: &'a mut [S::Vector]) -> Self {
        let storage: &mut [Blocks<S>] = storage.as_chunks_mut().0;
        for (index, Key { view: key, .. }) in keys.iter().enumerate() {
            let block_index = get_block_index::<S>(index);
            S::as_blocks(&mut storage[0])[block_index] = *key.root;
            for (level, word) in key.correction_words.iter().enumerate() {
                S::as_blocks(&mut storage[2 * level + 1])[block_index] = *word;
            }
            for (blocks, word) in storage[2 * level_count + 1..].iter_mut().zip(key.leaf_correction) {
                S::as_blocks(blocks)[block_index] = *word;
            }
        }
        Self { path: TreePath { storage, level_count, leaf: None }, ciphers: VectorCiphers::new(simd, keys) }
    }

    /// Returns the part of the storage that the expansion of `leaf` uses.
    #[inline(always)]
    pub fn get_region(&self, leaf: usize) -> Region {
        let TreePath { storage, level_count, leaf: previous_leaf } = &self.path;
        let first_level = level_count - get_path_steps(*level_count, *previous_leaf, leaf).count();
        get_region(&storage[2 * first_level..])
    }

    /// Writes the selection of the rows of `leaf` to `selection`, and those of its Merkle levels to `folded`, where a
    /// level of `n` vectors starts at index `n`. Meanwhile it fetches `regions`.
    #[inline(always)]
    pub fn expand_leaf(
        &mut self,
        simd: S,
        leaf: usize,
        selection: &mut [S::Vector],
        folded: &mut [S::Vector],
        regions: [Region; 2],
    ) {
        match &self.ciphers {
            VectorCiphers::Shared(ciphers) => self.path.expand_leaf(simd, ciphers, leaf, selection, folded, regions),
            VectorCiphers::PerKey(ciphers) => self.path.expand_leaf(simd, ciphers, leaf, selection, folded, regions),
        }
    }
}

impl<S: Simd> TreePath<'_, S> {
    #[inline(always)]
    fn expand_leaf(
        &mut self,
        simd: S,
        ciphers: &Ciphers<impl RoundKey<S>>,
        leaf: usize,
        selection: &mut [S::Vector],
        folded: &mut [S::Vector],
        regions: [Region; 2],
    ) {
        simd.run(
            #[inline(always)]
            || {
                self.descend_to_leaf(simd, &ciphers.tree, leaf);
                self.expand_seeds(simd, &ciphers.leaf, selection, folded, regions);
                // The levels that are shorter than a block.
                for length in [8, 4, 2].map(|group_count| group_count * S::DIGIT_COUNT) {
                    for index in length..2 * length {
                        folded[index] = simd.xor(folded[index + length], folded[index + 2 * length]);
                    }
                }
            },
        );
    }

    #[inline(always)]
    fn descend_to_leaf(&mut self, simd: S, round_keys: &RoundKeys<impl RoundKey<S>>, leaf: usize) {
        let level_count = self.level_count;
        let high_half = simd.broadcast_block(to_block(u128::MAX << 64));
        let previous_leaf = self.leaf.replace(leaf);
        let mut steps = get_path_steps(level_count, previous_leaf, leaf);
        // Where the two paths part, the new seed is the sibling of the old one: their XOR is the parent.
        if previous_leaf.is_some()
            && let Some((level, _)) = steps.next()
        {
            let [seeds, _, children] = self.storage[2 * level..].first_chunk_mut().expect("the path has this level");
            *children = build_array!(16, |index| simd.xor(seeds[index], children[index]));
        }
        for (level, is_right) in steps {
            let [seeds, corrections, children] =
                self.storage[2 * level..].first_chunk_mut().expect("the path has this level");
            let side_mask = simd.broadcast_block(to_block(if is_right { u128::MAX } else { 0 }));
            let inputs =
                build_array!(16, |index| simd.xor(simd.swap_halves(seeds[index]), simd.and(seeds[index], high_half)));
            encrypt_blocks(
                simd,
                round_keys,
                #[inline(always)]
                |index| simd.xor(inputs[index], round_keys[0].get_vector(simd, index)),
                children,
                #[inline(always)]
                |index| {
                    let last_key = round_keys[10].get_vector(simd, index);
                    let correction = simd.and(corrections[index], simd.get_control_mask(seeds[index]));
                    simd.xor(simd.xor(simd.xor(last_key, inputs[index]), correction), simd.and(seeds[index], side_mask))
                },
            );
        }
    }

    #[inline(always)]
    fn expand_seeds(
        &self,
        simd: S,
        round_keys: &RoundKeys<impl RoundKey<S>>,
        selection: &mut [S::Vector],
        folded: &mut [S::Vector],
        regions: [Region; 2],
    ) {
        let level_count = self.level_count;
        let seeds = &self.storage[2 * level_count];
        let masks = build_array!(16, |index| simd.get_control_mask(seeds[index]));
        // The last round's XOR also adds the seed and the correction.
        let seeds = &build_array!(16, |index| simd.xor(seeds[index], round_keys[10].get_vector(simd, index)));
        let (selection, folded) = (&mut selection[..S::SELECTION_LENGTH], &mut folded[..S::SELECTION_LENGTH]);
        for (block, corrections) in self.storage[2 * level_count + 1..][..LEAF_BLOCK_COUNT].iter().enumerate() {
            for (address, size) in regions {
                let line_count = size.div_ceil(2 * LEAF_BLOCK_COUNT * CACHE_LINE_SIZE) * 2;
                Prefetch::new_stream(address.wrapping_add(block * line_count * CACHE_LINE_SIZE))
                    .fetch_lines(line_count);
            }
            let tweak = simd.broadcast_block(to_block(2 * block as u128));
            // Otherwise the compiler hoists these 32 loads out of the loop, and spills the round keys to make room.
            let (seeds, masks) = std::hint::black_box((seeds, &masks));
            let mut outputs = [simd.zero(); 16];
            encrypt_blocks(
                simd,
                round_keys,
                #[inline(always)]
                |index| {
                    let [first_key, last_key] = build_array!([0 10], |round| round_keys[round].get_vector(simd, index));
                    simd.xor(seeds[index], simd.xor(simd.xor(first_key, last_key), tweak))
                },
                &mut outputs,
                #[inline(always)]
                |index| simd.xor(seeds[index], simd.and(corrections[index], masks[index])),
            );
            let bytes = transpose_bytes(simd, outputs);
            store_block(simd, bytes, block, selection, folded);
        }
    }
}

/// Stores the selection `bytes` of a `block`. A block in the second half of a level also completes one of the next
/// level, whose stores then overlap with the AES rounds of the next block.
#[inline(always)]
fn store_block<S: Simd>(
    simd: S,
    bytes: Blocks<S>,
    block: usize,
    selection: &mut [S::Vector],
    folded: &mut [S::Vector],
) {
    for digit in 0..S::DIGIT_COUNT {
        let get_index = |block: usize, group: usize| (16 * block + group) * S::DIGIT_COUNT + digit;
        let mut digits = build_array!(16, |group| simd.get_digit(bytes[group], digit));
        build_array!(16, |group| selection[get_index(block, group)] = digits[group]);
        let Some(mut position) = block.checked_sub(4) else { continue };
        let mut sibling = build_array!(16, |group| selection[get_index(position, group)]);
        for block_count in [4, 2, 1] {
            digits = build_array!(16, |group| simd.xor(digits[group], sibling[group]));
            build_array!(16, |group| folded[get_index(block_count + position, group)] = digits[group]);
            let Some(next_position) = position.checked_sub(block_count / 2).filter(|_| block_count > 1) else { break };
            position = next_position;
            sibling = build_array!(16, |group| folded[get_index(block_count + position, group)]);
        }
    }
}

/// Encrypts into `outputs[index]`, from the state `get_first_state(index)` after the first round key on, and with
/// `get_last_key(index)` as the last round key.
#[inline(always)]
fn encrypt_blocks<S: Simd>(
    simd: S,
    round_keys: &RoundKeys<impl RoundKey<S>>,
    get_first_state: impl Fn(usize) -> S::Vector,
    outputs: &mut Blocks<S>,
    get_last_key: impl Fn(usize) -> S::Vector,
) {
    for start in (0..16).step_by(S::AES_STATE_COUNT) {
        let mut states = [simd.zero(); 16];
        let states = &mut states[..S::AES_STATE_COUNT];
        build_array!(16, |index| if let Some(state) = states.get_mut(index) {
            *state = get_first_state(start + index);
        });
        // Unrolled, the compiler orders the rounds of many states so that each waits for the previous one.
        let middle_keys =
            if S::AES_STATE_COUNT > 4 { std::hint::black_box(&round_keys[1..10]) } else { &round_keys[1..10] };
        for round_key in middle_keys {
            for (index, state) in states.iter_mut().enumerate() {
                *state = simd.encrypt_round(*state, round_key.get_vector(simd, start + index));
            }
        }
        build_array!(16, |index| if let Some(&state) = states.get(index) {
            outputs[start + index] = simd.encrypt_last_round(state, get_last_key(start + index));
        });
    }
}
