//! Slices, patches and the decoder of shard answers.

use std::sync::LazyLock;

use blindlist_dpf::{Prg, get_key_size};
use blindlist_runtime::{Random, SeededRandom};
use blindlist_scan::{
    Backend, Coding, Decoder, PatchExpander, PatchedSlice, Scanner, Slice, SliceSpec, encode_slice, encode_slice_patch,
    patch_encoded_slice,
};
use blindlist_table::{CellPatch, MAX_STRIPE_COUNT, NODE_SIZE, Stripe, compute_root};

use super::tables::{TABLE, create_delta};

const DATA_SHARD_COUNT: usize = 13;
const SHARD_COUNT: usize = 16;
/// The bytes of a slice that an input replaces in a seed, which include the header.
const SLICE_PREFIX_SIZE: usize = 256;

static CODING: LazyLock<Coding> =
    LazyLock::new(|| Coding::new(TABLE.geometry(), DATA_SHARD_COUNT, SHARD_COUNT - DATA_SHARD_COUNT, 1).unwrap());
static ENCODED_SLICE: LazyLock<Vec<u8>> = LazyLock::new(|| encode_slice(&TABLE, &get_spec()));
/// The answers of all shards of the first partition to one key.
static SHARD_ANSWERS: LazyLock<Vec<u8>> = LazyLock::new(|| {
    let specs = (0..SHARD_COUNT).map(|index| CODING.get_slice_spec(index));
    let slices = specs.map(|spec| Slice::load(Backend::detect(), spec, &encode_slice(&TABLE, &spec)).unwrap());
    slices.flat_map(|slice| scan_slice(&slice)).collect()
});

/// Both partitions of one stripe, as a pool's worker holds them.
static STRIPE_SLICES: LazyLock<[Slice; 2]> = LazyLock::new(|| {
    let table = TABLE.clone().with_stripes(MAX_STRIPE_COUNT);
    let coding = Coding::new(table.geometry(), 1, 0, 1).unwrap().with_stripe(Stripe::new(MAX_STRIPE_COUNT, 1));
    let specs = [0, 1].map(|index| coding.get_slice_spec(index));
    specs.map(|spec| Slice::load(Backend::detect(), spec, &encode_slice(&table, &spec)).unwrap())
});

fn get_spec() -> SliceSpec {
    CODING.get_slice_spec(DATA_SHARD_COUNT)
}

fn scan_slice(slice: &Slice) -> Vec<u8> {
    let mut key = vec![0; get_key_size(TABLE.geometry().row_count())];
    SeededRandom::new(0).fill_bytes(&mut key);
    let mut answer = vec![0; CODING.slice_answer_size()];
    Scanner::new(1, || ()).scan(slice, &Prg::derive(&[0; 32]), &key, &mut answer);
    answer
}

pub fn create_slice_seeds() -> Vec<Vec<u8>> {
    let diff = TABLE.clone().apply_delta(&create_delta(), &TABLE.seed()).unwrap().into_diff().unwrap();
    vec![ENCODED_SLICE[..SLICE_PREFIX_SIZE].to_vec(), encode_slice_patch(&diff, &get_spec())]
}

/// Uses `input` as a patch, or else as the start of a slice. All backends must agree on the result.
pub fn run_slice(input: &[u8]) -> bool {
    let mut expected = ENCODED_SLICE.clone();
    let is_patch = patch_encoded_slice(&get_spec(), &mut expected, input).is_ok();
    if !is_patch {
        expected = [input, ENCODED_SLICE.get(input.len()..).unwrap_or_default()].concat();
    }
    let answers = Backend::list_supported().into_iter().map(|backend| {
        let patched = Slice::load(backend, get_spec(), &ENCODED_SLICE).unwrap().with_patch(input);
        assert_eq!(patched.is_ok(), is_patch, "{backend}");
        let slice = patched.or_else(|_| Slice::load(backend, get_spec(), &expected)).ok()?;
        assert!(slice.encode() == expected, "{backend}");
        Some(scan_slice(&slice))
    });
    let answers: Vec<_> = answers.collect();
    assert!(answers.iter().all(|answer| *answer == answers[0]), "the backends disagree");
    answers[0].is_some()
}

pub fn create_cell_patch_seeds() -> Vec<Vec<u8>> {
    let diff = TABLE.clone().apply_delta(&create_delta(), &TABLE.seed()).unwrap().into_diff().unwrap();
    // Each cell of the first rows gets the contents of one in the other sub-table.
    let moves = (0..256_u32).flat_map(|cell| [cell, 4096 + 16 * cell]).flat_map(u32::to_le_bytes).collect();
    vec![diff.cells, moves]
}

/// Whatever cells `input` changes, the derived root must be that of all rows and nodes of the patched slice.
pub fn run_cell_patch(input: &[u8]) -> bool {
    let Ok(cells) = CellPatch::decode(TABLE.geometry(), input) else { return false };
    let concatenated = CellPatch::concatenate(TABLE.geometry(), &[input, &[]]).unwrap();
    assert!(*concatenated == *input, "two encodings decode to one value");
    let (mut expander, mut patch) = (PatchExpander::new(cells), Vec::new());
    let partitions = STRIPE_SLICES.each_ref().map(|slice| PatchedSlice { slice, overlays: Vec::new() });
    for slice in &*STRIPE_SLICES {
        let (spec, stripe) = (slice.spec(), slice.spec().coding().stripe());
        let actual = expander.expand_slice(&spec, &partitions, &mut patch);
        let (patched, mut rows) =
            (slice.with_patch(&patch).unwrap(), vec![0; spec.get_index_range(0).len() * stripe.row_size()]);
        patched.read_values(0, 0, &mut rows);
        let get_stored_value = |level, index| {
            let mut value = [0; NODE_SIZE];
            patched.read_values(level, index as usize, &mut value);
            value
        };
        let rows = (0..).zip(rows.chunks(stripe.row_size()));
        let expected = compute_root(TABLE.geometry(), stripe, spec.subtable(), rows, get_stored_value);
        assert!(actual.is_some() && actual == expected, "spec={spec:?}");
    }
    true
}

pub fn create_error_seeds() -> Vec<Vec<u8>> {
    vec![vec![0xff, 0xff, 3, 7, 1, 3, 90, 2], vec![0xfe, 0x7e, 0, 0, 1]]
}

/// An input is the mask of the present shards, then triples of a shard, a byte offset and an error to add there.
pub fn run_decoder(input: &[u8]) -> bool {
    let Some((&mask, errors)) = input.split_first_chunk() else { return false };
    let (present, answer_size) = (u64::from(u16::from_le_bytes(mask)), CODING.slice_answer_size());
    let mut answers = SHARD_ANSWERS.clone();
    for &[shard, offset, error] in errors.as_chunks().0 {
        answers[usize::from(shard) % SHARD_COUNT * answer_size + usize::from(offset) % answer_size] ^= error;
    }
    let pairs = answers.chunks(answer_size).zip(SHARD_ANSWERS.chunks(answer_size));
    let wrong =
        present & pairs.enumerate().map(|(shard, (left, right))| u64::from(left != right) << shard).sum::<u64>();
    let mut decoder = Decoder::new(*CODING);
    let [expected, actual] = [(&*SHARD_ANSWERS, u64::MAX), (&answers, present)].map(|(answers, present)| {
        let mut output = vec![0; TABLE.geometry().subtable_answer_size()];
        decoder.decode(answers, present, &mut output).map(|decoded| (decoded.faulty_shards, output))
    });
    let Some(spare_count) = present.count_ones().checked_sub(DATA_SHARD_COUNT as u32) else { return false };
    if wrong.count_ones() <= spare_count / 2 {
        assert_eq!(actual, expected.map(|(_, output)| (wrong, output)));
    } else if wrong.count_ones() <= spare_count.div_ceil(2) {
        assert!(actual.is_err(), "shards {wrong:#x} of {present:#x} are wrong but undetected");
    }
    actual.is_ok()
}
