//! Correctness, test vectors and statistical indistinguishability of DPF keys.

use blindlist_dpf::{Prg, evaluate_key, generate_keys, get_key_size};

fn derive_seeds(label: &str, index: u32) -> [[u8; 16]; 2] {
    let bytes = blake3::derive_key(label, &index.to_le_bytes());
    let (seeds, _) = bytes.as_chunks();
    [seeds[0], seeds[1]]
}

fn generate_pair(prg: &Prg, row_count: u32, row: u32, seeds: &[[u8; 16]; 2]) -> [Vec<u8>; 2] {
    let mut keys = [(); 2].map(|()| vec![0; get_key_size(row_count)]);
    generate_keys(prg, row_count, row, seeds, keys.each_mut().map(Vec::as_mut_slice));
    keys
}

fn get_bit(bytes: &[u8], index: usize) -> bool {
    bytes[index / 8] >> (index % 8) & 1 == 1
}

#[test]
fn evaluations_differ_only_at_the_row() {
    let prg = Prg::derive(&[1; 32]);
    for row_count in [1024, 2048, 3072, 13 * 1024, 129 * 1024] {
        for row in (0..row_count).step_by(row_count as usize / 1024 * 5 - 4).chain([row_count - 1]) {
            let keys = generate_pair(&prg, row_count, row, &derive_seeds("correctness", row));
            let [mut first, second] = keys.map(|key| evaluate_key(&prg, row_count, &key));
            assert_eq!(first.len() * 8, row_count as usize);
            first[row as usize / 8] ^= 1 << (row % 8);
            assert!(first == second, "row_count={row_count} row={row}");
        }
    }
}

/// Each line: manifest digest, row count, row, both seeds, both keys, BLAKE3 of the first key's evaluation.
#[test]
fn keys_match_test_vectors() {
    let lines: Vec<&str> = include_str!("vectors.txt").lines().filter(|line| !line.starts_with('#')).collect();
    assert_eq!(lines.len(), 5);
    for line in lines {
        let fields: Vec<&str> = line.split(' ').collect();
        let decode = |index: usize| hex::decode(fields[index]).unwrap();
        let prg = Prg::derive(&decode(0).try_into().unwrap());
        let (row_count, row) = (fields[1].parse().unwrap(), fields[2].parse().unwrap());
        let keys = generate_pair(&prg, row_count, row, &[3, 4].map(|index| decode(index).try_into().unwrap()));
        assert_eq!(keys, [decode(5), decode(6)], "row_count={row_count}");
        assert_eq!(blake3::hash(&evaluate_key(&prg, row_count, &keys[0])).to_hex().as_str(), fields[7]);
    }
}

const SAMPLE_COUNT: u32 = 2000;
const SAMPLE_ROW_COUNT: u32 = 8192;
/// Standard deviations. An unbiased bit exceeds this with probability 2e-9; the tests examine about 10^5 bits.
const MAX_DEVIATION: f64 = 6.0;

/// Returns the largest deviation from a fair coin, in standard deviations, over every bit of `sample` and every
/// XOR of two bits that are one block apart.
fn measure_bias(sample: impl Fn(u32) -> Vec<u8>) -> f64 {
    let bit_count = sample(0).len() * 8;
    let mut counts = vec![[0u32; 2]; bit_count];
    for bytes in (0..SAMPLE_COUNT).map(sample) {
        for (index, count) in counts.iter_mut().enumerate() {
            count[0] += u32::from(get_bit(&bytes, index));
            count[1] += u32::from(get_bit(&bytes, index) ^ get_bit(&bytes, (index + 128) % bit_count));
        }
    }
    let total = f64::from(SAMPLE_COUNT);
    counts.as_flattened().iter().map(|&count| (2.0 * f64::from(count) - total).abs() / total.sqrt()).fold(0.0, f64::max)
}

#[test]
fn one_key_and_its_evaluation_are_unbiased_for_every_row() {
    let prg = Prg::derive(&[2; 32]);
    for row in [0, 1, 5000, SAMPLE_ROW_COUNT - 1] {
        for party in 0..2 {
            let bias = measure_bias(|index| {
                let key = &generate_pair(&prg, SAMPLE_ROW_COUNT, row, &derive_seeds("bias", index))[party];
                [key.clone(), evaluate_key(&prg, SAMPLE_ROW_COUNT, key)].concat()
            });
            assert!(bias < MAX_DEVIATION, "row={row} party={party} bias={bias}");
        }
    }
}

#[test]
fn bias_check_detects_a_row_dependent_bit_and_a_repeated_seed() {
    let prg = Prg::derive(&[2; 32]);
    let generate = |index: u32| generate_pair(&prg, SAMPLE_ROW_COUNT, 1, &derive_seeds("bias", index))[0].clone();
    let leak_row_bit = |index: u32| {
        let mut key = generate(index);
        key[16] |= 1;
        key
    };
    assert!(measure_bias(leak_row_bit) > MAX_DEVIATION);
    assert!(measure_bias(|index| generate(index % 16)) > MAX_DEVIATION);
}
