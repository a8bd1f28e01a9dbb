//! Combined keys, compared with the reference evaluation of ordinary keys.

use blindlist_dpf::*;

fn generate_pair(prg: &Prg, row_count: u32, subtable: u8, row: u32, seeds: &[[u8; 16]; 2]) -> [Vec<u8>; 2] {
    let mut keys = [(); 2].map(|()| vec![0; get_combined_key_size(row_count)]);
    generate_combined_keys(prg, row_count, subtable, row, seeds, keys.each_mut().map(Vec::as_mut_slice));
    keys
}

fn derive_key(prg: &Prg, row_count: u32, combined_key: &[u8], subtable: usize) -> Vec<u8> {
    let mut key = vec![0; get_key_size(row_count)];
    derive_subtable_key(prg, row_count, combined_key, subtable, &mut key);
    key
}

fn create_random_stream(seed: u32) -> impl FnMut(&mut [u8]) {
    let mut reader = blake3::Hasher::new().update(&seed.to_le_bytes()).finalize_xof();
    move |bytes| reader.fill(bytes)
}

const LEAF_COUNTS: [u32; 6] = [1, 2, 3, 4, 13, 129];

#[test]
fn derived_keys_select_only_the_row_of_the_subtable() {
    let prg = Prg::derive(&[1; 32]);
    for row_count in LEAF_COUNTS.map(|leaf_count| leaf_count * 1024) {
        let (mut fill_random, mut seeds) = (create_random_stream(row_count), [[0; 16]; 2]);
        let rows = (0..row_count).step_by(row_count as usize / 1024 * 11 - 10).chain([row_count - 1]);
        for (subtable, row) in rows.flat_map(|row| [(0, row), (1, row)]) {
            fill_random(seeds.as_flattened_mut());
            let keys = generate_pair(&prg, row_count, subtable, row, &seeds);
            for index in 0..2 {
                let derived_keys = keys.each_ref().map(|key| derive_key(&prg, row_count, key, index));
                let [mut first, second] = derived_keys.map(|key| evaluate_key(&prg, row_count, &key));
                first[row as usize / 8] ^= u8::from(index == usize::from(subtable)) << (row % 8);
                assert!(first == second, "row_count={row_count} subtable={subtable} row={row} index={index}");
            }
        }
    }
}

/// Servers trust no client, so this holds for any bytes, not only for generated keys.
#[test]
fn derived_keys_evaluate_as_the_halves_of_the_combined_key() {
    let prg = Prg::derive(&[2; 32]);
    for leaf_count in LEAF_COUNTS {
        let (row_count, padded_row_count) = (leaf_count * 1024, leaf_count.next_power_of_two() * 1024);
        let (mut fill_random, mut key) = (create_random_stream(row_count), vec![0; get_combined_key_size(row_count)]);
        for _ in 0..50 {
            fill_random(&mut key);
            let bits = evaluate_key(&prg, 2 * padded_row_count, &key);
            for (subtable, half) in bits.chunks(bits.len() / 2).enumerate() {
                let actual = evaluate_key(&prg, row_count, &derive_key(&prg, row_count, &key, subtable));
                assert!(actual == half[..row_count as usize / 8], "leaf_count={leaf_count} subtable={subtable}");
            }
        }
    }
}

#[test]
fn keys_of_the_full_list_have_the_documented_sizes() {
    assert_eq!([get_key_size(1 << 21), get_combined_key_size(1 << 21)], [320, 336]);
}

#[test]
#[should_panic(expected = "row is not below row_count=3072")]
fn row_in_the_padding_is_rejected() {
    generate_pair(&Prg::derive(&[1; 32]), 3072, 0, 3072, &[[1; 16], [2; 16]]);
}

#[test]
fn keys_match_test_vectors() {
    let lines: Vec<&str> = include_str!("combined-vectors.txt").lines().filter(|line| !line.starts_with('#')).collect();
    assert_eq!(lines.len(), 5);
    for line in lines {
        let fields: Vec<&str> = line.split(' ').collect();
        let decode = |index: usize| hex::decode(fields[index]).unwrap();
        let (prg, row_count) = (Prg::derive(&decode(0).try_into().unwrap()), fields[1].parse().unwrap());
        let seeds = [4, 5].map(|index| decode(index).try_into().unwrap());
        let keys = generate_pair(&prg, row_count, fields[2].parse().unwrap(), fields[3].parse().unwrap(), &seeds);
        assert_eq!(keys, [6, 7].map(decode), "row_count={row_count}");
        assert_eq!([0, 1].map(|subtable| derive_key(&prg, row_count, &keys[0], subtable)), [8, 9].map(decode));
    }
}
