//! The Reed-Solomon code over GF(2^8). This is the only module that uses `rusty_erasure`.
//!
//! At each byte offset, shard `j` holds the value at the field element `j` of one polynomial of degree below `k`.
//! The code is systematic, and for `k = 1` it is replication.

use rusty_erasure::{Coder, Matrix, gf};

use crate::MAX_SHARD_COUNT;

/// Computes some shards from `k` others.
pub(crate) struct Interpolator(Coder);

impl Interpolator {
    /// `sources` and `targets` are disjoint, non-empty lists of shard indices.
    pub fn new(sources: &[u8], targets: &[u8]) -> Self {
        // Lagrange's formula. The coder expects the identity above the rows that it computes.
        let weights: Vec<u8> =
            sources.iter().map(|&source| gf::inv(multiply_differences(source, source, sources))).collect();
        let mut coefficients = Vec::new();
        for &point in sources.iter().chain(targets) {
            let get_coefficient = |(&source, &weight)| gf::mul(multiply_differences(point, source, sources), weight);
            coefficients.extend(sources.iter().zip(&weights).map(get_coefficient));
        }
        let matrix = Matrix::from_bytes(sources.len() + targets.len(), sources.len(), coefficients);
        Self(matrix.and_then(rusty_erasure::coder).expect("there are at most 64 shards, with a source and a target"))
    }

    /// Overwrites `targets` from `sources`. Both are consecutive shards of `length` bytes, in the order given to `new`.
    pub fn interpolate(&self, length: usize, sources: &[u8], targets: &mut [u8]) {
        let mut inputs: [&[u8]; MAX_SHARD_COUNT] = [&[]; _];
        let mut outputs: [&mut [u8]; MAX_SHARD_COUNT] = std::array::from_fn(|_| Default::default());
        inputs.iter_mut().zip(sources.chunks_exact(length)).for_each(|(input, shard)| *input = shard);
        outputs.iter_mut().zip(targets.chunks_exact_mut(length)).for_each(|(output, shard)| *output = shard);
        self.0.encode(&inputs[..self.0.k()], &mut outputs[..self.0.p()]).expect("every shard has `length` bytes");
    }
}

/// Returns the product of `point - other` over all `others` except `excluded`.
fn multiply_differences(point: u8, excluded: u8, others: &[u8]) -> u8 {
    others.iter().filter(|&&other| other != excluded).fold(1, |product, &other| gf::mul(product, point ^ other))
}

/// Returns the bit mask of those `shards` whose `values` (one byte each, from the same offset) are wrong.
///
/// The result is exact if at most `spare_count / 2` are wrong, and arbitrary otherwise.
pub(crate) fn locate_errors(shards: &[u8], values: &[u8], spare_count: usize) -> u64 {
    let mut syndromes = vec![0; spare_count];
    for (&shard, &value) in shards.iter().zip(values) {
        let mut term = gf::mul(value, gf::inv(multiply_differences(shard, shard, shards)));
        for syndrome in &mut syndromes {
            *syndrome ^= term;
            term = gf::mul(term, shard);
        }
    }
    let locator = find_characteristic_polynomial(&syndromes);
    let is_root = |&&shard: &&u8| locator.iter().fold(0, |sum, &coefficient| gf::mul(sum, shard) ^ coefficient) == 0;
    shards.iter().filter(is_root).fold(0, |mask, shard| mask | 1 << shard)
}

/// Berlekamp-Massey: returns the shortest linear recurrence of `sequence`, highest-degree coefficient first.
fn find_characteristic_polynomial(sequence: &[u8]) -> Vec<u8> {
    let mut current = vec![0; sequence.len() + 1];
    current[0] = 1;
    let (mut previous, mut previous_discrepancy) = (current.clone(), 1);
    let (mut degree, mut shift) = (0, 0);
    for index in 0..sequence.len() {
        shift += 1;
        let discrepancy = (0..=degree).fold(0, |sum, lag| sum ^ gf::mul(current[lag], sequence[index - lag]));
        if discrepancy == 0 {
            continue;
        }
        let uncorrected = current.clone();
        let scale = gf::mul(discrepancy, gf::inv(previous_discrepancy));
        for (coefficient, &term) in current[shift..].iter_mut().zip(&previous) {
            *coefficient ^= gf::mul(scale, term);
        }
        if 2 * degree <= index {
            (degree, previous, previous_discrepancy, shift) = (index + 1 - degree, uncorrected, discrepancy, 0);
        }
    }
    current.truncate(degree + 1);
    current
}
