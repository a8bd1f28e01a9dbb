//! Hashes many rows or nodes of one Merkle level, each in one lane of the CPU's vectors.
//!
//! The `blake3` crate has one key for all lanes, whereas here the key holds the position. This is its compression
//! function (BLAKE3 specification, section 2.2) for inputs of one chunk. Clients verify proofs with the crate itself.

use blake3::{BLOCK_LEN, CHUNK_LEN};

use crate::merkle::{EMPTY_HASH, Node, TreeId, create_position_key, hash_position};

const LANE_COUNT: usize = 16;
/// Fewer inputs are hashed faster one by one.
const MIN_LANE_COUNT: usize = 4;

const IV: [u32; 4] = [0x6a09_e667, 0xbb67_ae85, 0x3c6e_f372, 0xa54f_f53a];
const MESSAGE_PERMUTATION: [usize; 16] = [2, 6, 3, 10, 7, 0, 4, 13, 1, 11, 12, 5, 9, 14, 15, 8];
const CHUNK_START: u32 = 1;
const CHUNK_END: u32 = 2;
const ROOT: u32 = 8;
const KEYED_HASH: u32 = 16;

/// One word of each input.
type Lanes = [u32; LANE_COUNT];

/// Fills `hashes` with those of some positions at `level` of `tree`, by the rules of [`crate::merkle`].
///
/// `write_input(position, input)` fills the `input_size` bytes for `hashes[position]`, and returns its index in the level.
pub(crate) fn hash_inputs(
    (tree, level): (TreeId, u32),
    input_size: usize,
    hashes: &mut [Node],
    write_input: impl Fn(usize, &mut [u8]) -> u32,
) {
    // The rest of the last block stays zero.
    let stride = input_size.next_multiple_of(BLOCK_LEN);
    let mut inputs = vec![0; hashes.len().min(LANE_COUNT) * stride];
    // The position and the index of each lane that has an input.
    let mut lanes = Vec::with_capacity(LANE_COUNT);
    for position in 0..hashes.len() {
        let input = &mut inputs[lanes.len() * stride..][..input_size];
        let index = write_input(position, input);
        if input.iter().fold(0, |union, byte| union | byte) == 0 {
            hashes[position] = EMPTY_HASH;
        } else {
            lanes.push((position, index));
        }
        if lanes.len() < LANE_COUNT && position + 1 < hashes.len() {
            continue;
        }
        if lanes.len() < MIN_LANE_COUNT || input_size > CHUNK_LEN {
            for (&(position, index), input) in lanes.iter().zip(inputs.chunks(stride)) {
                hashes[position] = hash_position(tree, level, index, &input[..input_size]);
            }
        } else {
            let mut values = [EMPTY_HASH; LANE_COUNT];
            values.iter_mut().zip(&lanes).for_each(|(key, lane)| *key = create_position_key(tree, level, lane.1));
            hash_lanes(&mut values, &inputs, input_size);
            values.iter().zip(&lanes).for_each(|(hash, lane)| hashes[lane.0] = *hash);
        }
        lanes.clear();
    }
}

/// Replaces each key in `values` with the keyed hash of its input. Each of the `inputs` is padded to whole blocks.
#[multiversion::multiversion(targets("x86_64+avx512f+avx512bw+avx512vl", "x86_64+avx2"))]
fn hash_lanes(values: &mut [Node; LANE_COUNT], inputs: &[u8], input_size: usize) {
    let block_count = input_size.div_ceil(BLOCK_LEN);
    let (mut chaining_value, mut message) = ([[0; LANE_COUNT]; 8], [[0; LANE_COUNT]; 16]);
    for (lane, key) in values.iter().enumerate() {
        write_lane(&mut chaining_value, lane, key);
    }
    for block in 0..block_count {
        for (lane, blocks) in inputs.as_chunks::<BLOCK_LEN>().0.chunks_exact(block_count).take(LANE_COUNT).enumerate() {
            write_lane(&mut message, lane, &blocks[block]);
        }
        let start_flags = if block == 0 { CHUNK_START } else { 0 };
        let end_flags = if block + 1 == block_count { CHUNK_END | ROOT } else { 0 };
        let block_size = BLOCK_LEN.min(input_size - block * BLOCK_LEN) as u32;
        compress_lanes(&mut chaining_value, &message, block_size, KEYED_HASH | start_flags | end_flags);
    }
    for (lane, hash) in values.iter_mut().enumerate() {
        for (bytes, words) in hash.as_chunks_mut().0.iter_mut().zip(&chaining_value) {
            *bytes = words[lane].to_le_bytes();
        }
    }
}

#[inline(always)]
fn write_lane(words: &mut [Lanes], lane: usize, bytes: &[u8]) {
    for (words, &bytes) in words.iter_mut().zip(bytes.as_chunks().0) {
        words[lane] = u32::from_le_bytes(bytes);
    }
}

/// The compiler vectorizes the loop over the lanes, as long as its body has no loop.
#[inline(always)]
fn compress_lanes(chaining_value: &mut [Lanes; 8], message: &[Lanes; 16], block_size: u32, flags: u32) {
    for lane in 0..LANE_COUNT {
        let mut state = [0, 0, 0, 0, 0, 0, 0, 0, IV[0], IV[1], IV[2], IV[3], 0, 0, block_size, flags];
        state.iter_mut().zip(&*chaining_value).for_each(|(word, words)| *word = words[lane]);
        let mut words = [0; 16];
        words.iter_mut().zip(message).for_each(|(word, words)| *word = words[lane]);
        run_round(&mut state, &mut words);
        run_round(&mut state, &mut words);
        run_round(&mut state, &mut words);
        run_round(&mut state, &mut words);
        run_round(&mut state, &mut words);
        run_round(&mut state, &mut words);
        run_round(&mut state, &mut words);
        for (index, words) in chaining_value.iter_mut().enumerate() {
            words[lane] = state[index] ^ state[index + 8];
        }
    }
}

/// Mixes the columns and the diagonals of `state`, and permutes `words` for the next round.
#[inline(always)]
fn run_round(state: &mut [u32; 16], words: &mut [u32; 16]) {
    mix_words(state, [0, 4, 8, 12], words[0], words[1]);
    mix_words(state, [1, 5, 9, 13], words[2], words[3]);
    mix_words(state, [2, 6, 10, 14], words[4], words[5]);
    mix_words(state, [3, 7, 11, 15], words[6], words[7]);
    mix_words(state, [0, 5, 10, 15], words[8], words[9]);
    mix_words(state, [1, 6, 11, 12], words[10], words[11]);
    mix_words(state, [2, 7, 8, 13], words[12], words[13]);
    mix_words(state, [3, 4, 9, 14], words[14], words[15]);
    let previous = *words;
    words.iter_mut().zip(MESSAGE_PERMUTATION).for_each(|(word, index)| *word = previous[index]);
}

/// The quarter-round `G`.
#[inline(always)]
fn mix_words(state: &mut [u32; 16], [a, b, c, d]: [usize; 4], first: u32, second: u32) {
    state[a] = state[a].wrapping_add(state[b]).wrapping_add(first);
    state[d] = (state[d] ^ state[a]).rotate_right(16);
    state[c] = state[c].wrapping_add(state[d]);
    state[b] = (state[b] ^ state[c]).rotate_right(12);
    state[a] = state[a].wrapping_add(state[b]).wrapping_add(second);
    state[d] = (state[d] ^ state[a]).rotate_right(8);
    state[c] = state[c].wrapping_add(state[d]);
    state[b] = (state[b] ^ state[c]).rotate_right(7);
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Stripe;

    #[test]
    fn every_input_size_and_lane_count_matches_the_library() {
        let tree = TreeId { stripe: Stripe::new(4, 2), subtable: 1 };
        let mut bytes = vec![0; 4096];
        blake3::Hasher::new().finalize_xof().fill(&mut bytes);
        for (input_size, count) in [64, 288, 1024, 2048].into_iter().flat_map(|size| (0..60).map(move |n| (size, n))) {
            let get_input = |position: usize| (position % 5 != 3).then(|| &bytes[position..][..input_size]);
            let get_index = |position: usize| (position as u32).wrapping_mul(0x9e37_79b9);
            let mut actual = vec![[1; 32]; count];
            hash_inputs((tree, 3), input_size, &mut actual, |position, input| {
                input.copy_from_slice(get_input(position).unwrap_or(&vec![0; input_size]));
                get_index(position)
            });
            let expected = (0..count).map(|position| {
                get_input(position).map_or(EMPTY_HASH, |input| hash_position(tree, 3, get_index(position), input))
            });
            assert_eq!(actual, Vec::from_iter(expected), "input_size={input_size} count={count}");
        }
    }
}
