//! Divides a batch among threads.

use std::cell::RefCell;
use std::cmp::Reverse;
use std::collections::BTreeSet;

use blindlist_dpf::{KeyView, Prg, get_key_size};

use crate::answers::AnswerChunk;
use crate::buffer::Buffer;
use crate::kernel::{CHUNK_KEY_COUNT, Kernel, Key, KeyBlock, KeyChunk};
use crate::leaf_queue::LeafQueue;
use crate::thread_pool::ThreadPool;
use crate::{Overlay, Slice};

/// Every block but the last is a multiple of this many keys, which fill the widest register tile.
const BLOCK_KEY_MULTIPLE: usize = 2 * CHUNK_KEY_COUNT;
/// The same with wide rows, where two levels of Strassen's algorithm cut the keys into four parts.
const WIDE_BLOCK_KEY_MULTIPLE: usize = 4 * CHUNK_KEY_COUNT;
/// With wide rows, the blocks of a slice may exceed their size by this many keys in all, which is faster than another pass.
const MAX_EXCESS_KEY_COUNT: usize = 256;

thread_local! {
    /// The kernels' working memory. Keeping it avoids page faults and cache misses at the start of every scan.
    static SCRATCH: RefCell<Buffer> = RefCell::default();
}

/// The keys of one slice and list version in a call of [`Scanner::scan_runs`].
pub struct KeyRun<'a> {
    /// The slice that answers the keys.
    pub slice: &'a Slice,
    /// The AES keys of the version.
    pub prg: &'a Prg,
    /// The differences whose XOR turns the slice into the version, in any order. Runs that list the same overlay share
    /// the work on it.
    pub overlays: Vec<&'a Overlay>,
    /// Concatenated keys.
    pub keys: &'a [u8],
    /// For each key, the bytes into which its slice answer is XORed. The scan threads thereby sum the answers from
    /// several slices, which would otherwise be serial work between two scans.
    pub answers: Vec<&'a mut [u8]>,
}

impl KeyRun<'_> {
    /// Returns each key with its answer.
    fn split_keys(&mut self) -> impl Iterator<Item = (Key<'_>, &mut [u8])> {
        let (slice, prg, overlays, keys) = (self.slice, self.prg, &self.overlays[..], self.keys);
        let coding = slice.spec().coding();
        let (row_count, answer_size) = (coding.geometry().row_count(), coding.slice_answer_size());
        let key_size = get_key_size(row_count);
        assert_eq!(keys.len() % key_size, 0, "keys length is not a multiple of key_size={key_size}");
        assert_eq!(self.answers.len(), keys.len() / key_size, "expected one answer for each key");
        assert!(self.answers.iter().all(|answer| answer.len() == answer_size), "expected answer_size={answer_size}");
        for overlay in overlays {
            let expected = (slice.backend(), slice.spec());
            assert_eq!((overlay.backend(), overlay.spec()), expected, "overlay belongs to another slice");
        }
        let keys = keys.chunks(key_size).map(move |key| Key { prg, overlays, view: KeyView::new(row_count, key) });
        keys.zip(self.answers.iter_mut().map(|answer| &mut **answer))
    }
}

/// Concatenates the keys of `runs`, which have one slice, so that those with the same large overlays are adjacent.
fn split_chunks<'a>(runs: &'a mut [KeyRun<'_>]) -> Vec<KeyChunk<'a>> {
    let mut runs = Vec::from_iter(runs);
    runs.sort_by_cached_key(|run| {
        let ranks = run.overlays.iter().map(|&overlay| (Reverse(overlay.count_rows()), std::ptr::from_ref(overlay)));
        BTreeSet::from_iter(ranks)
    });
    let mut keys = runs.into_iter().flat_map(KeyRun::split_keys);
    let take_chunk = || {
        let (keys, answers): (Vec<_>, Vec<_>) = keys.by_ref().take(CHUNK_KEY_COUNT).unzip();
        (!keys.is_empty()).then(|| KeyChunk { keys, answers: AnswerChunk::new(answers) })
    };
    std::iter::from_fn(take_chunk).collect()
}

/// Evaluates batches of keys against slices, on a fixed set of threads.
#[derive(Debug)]
pub struct Scanner {
    pool: Option<ThreadPool>,
}

impl Scanner {
    /// Starts `thread_count` threads, each of which first calls `on_thread_start`.
    ///
    /// With a `thread_count` of 0 or 1 there is no thread and no such call: scans run on the caller's thread.
    ///
    /// # Panics
    /// If the operating system refuses a thread, as [`std::thread::spawn`] does.
    pub fn new(thread_count: usize, on_thread_start: fn()) -> Self {
        Self { pool: (thread_count > 1).then(|| ThreadPool::new(thread_count, on_thread_start)) }
    }

    /// Returns the number of threads that work on one scan.
    pub fn thread_count(&self) -> usize {
        self.pool.as_ref().map_or(1, ThreadPool::thread_count)
    }

    /// Overwrites `answers` with one slice answer for each of the concatenated `keys`.
    ///
    /// # Panics
    /// As [`Scanner::scan_runs`] does.
    pub fn scan(&self, slice: &Slice, prg: &Prg, keys: &[u8], answers: &mut [u8]) {
        answers.fill(0);
        let answers = answers.chunks_mut(slice.spec().coding().slice_answer_size()).collect();
        self.scan_runs(&mut [KeyRun { slice, prg, overlays: Vec::new(), keys, answers }]);
    }

    /// Answers all `runs`. Consecutive runs of one slice share their passes over it, and no run is padded.
    ///
    /// One call for several slices is faster than a call for each: the threads spread over the slices, so fewer of them
    /// set up and merge the answers of each block of keys.
    ///
    /// # Panics
    /// Unless each run holds a whole number of keys for the slice's geometry, has
    /// [`Coding::slice_answer_size`](crate::Coding::slice_answer_size) bytes of `answers` for each, and has no overlay
    /// for another backend or specification.
    pub fn scan_runs(&self, runs: &mut [KeyRun<'_>]) {
        self.scan_with_kernels(runs, |slice| slice.backend().get_kernel().expect("Slice::load checked the backend"));
    }

    fn scan_with_kernels(&self, runs: &mut [KeyRun<'_>], get_kernel: impl Fn(&Slice) -> &'static dyn Kernel) {
        let slice_chunks: Vec<(&Slice, Vec<KeyChunk>)> = runs
            .chunk_by_mut(|first, second| std::ptr::eq(first.slice, second.slice))
            .map(|runs| (runs[0].slice, split_chunks(runs)))
            .collect();
        let (thread_count, mut blocks) = (self.thread_count(), Vec::new());
        let chunk_count: usize = slice_chunks.iter().map(|(_, chunks)| chunks.len()).sum();
        // The index in `blocks` of each chunk.
        let mut block_indices = Vec::new();
        for (slice, chunks) in slice_chunks.iter().filter(|(_, chunks)| !chunks.is_empty()) {
            let (kernel, leaves) = (get_kernel(slice), slice.spec().leaves());
            let block_length = choose_block_key_count(chunks.len() * CHUNK_KEY_COUNT, kernel, slice) / CHUNK_KEY_COUNT;
            for chunks in chunks.chunks(block_length) {
                let thread_leaf_count = leaves.len() / (thread_count * chunks.len()).div_ceil(chunk_count);
                block_indices.extend(std::iter::repeat_n(blocks.len(), chunks.len()));
                let queue = LeafQueue::new(leaves.clone(), thread_count);
                blocks.push((kernel, KeyBlock { slice, chunks, thread_leaf_count }, queue));
            }
        }
        if blocks.is_empty() {
            return;
        }

        // A thread starts on a block of its own, then takes leaves from the blocks that are unfinished. When it
        // returns, every remaining leaf belongs to a thread that is running, as `run_job` requires.
        let run_thread = |thread_index: usize| {
            let (earlier, later) =
                blocks.split_at(block_indices[(2 * thread_index + 1) * chunk_count / (2 * thread_count)]);
            for (kernel, block, queue) in later.iter().chain(earlier) {
                if let Some(mut leaves) = queue.join(thread_index) {
                    SCRATCH.with_borrow_mut(|scratch| kernel.scan_block(block, &mut leaves, scratch));
                }
            }
        };
        match &self.pool {
            None => run_thread(0),
            Some(pool) => pool.run_job(&run_thread),
        }
    }
}

/// Returns the size of the fewest blocks of about equal size that `kernel` accepts.
fn choose_block_key_count(key_count: usize, kernel: &dyn Kernel, slice: &Slice) -> usize {
    let (multiple, excess_count) = if slice.layout().is_wide() {
        (WIDE_BLOCK_KEY_MULTIPLE, MAX_EXCESS_KEY_COUNT)
    } else {
        (BLOCK_KEY_MULTIPLE, 0)
    };
    let block_count =
        key_count.saturating_sub(excess_count).div_ceil(kernel.get_max_block_key_count(slice.layout())).max(1);
    key_count.div_ceil(block_count).next_multiple_of(multiple)
}

#[cfg(all(test, target_arch = "x86_64"))]
mod tests {
    use blindlist_table::Geometry;
    use rand_chacha::ChaCha8Rng;
    use rand_chacha::rand_core::{Rng, SeedableRng};

    use super::*;
    use crate::coding::HEADER_SIZE;
    use crate::format::{SLICE_MAGIC, encode_header};
    use crate::kernel::{Avx2, Portable};
    use crate::{Backend, Coding};

    /// [`Backend::Avx2`] selects this kernel only on a CPU without VAES.
    #[test]
    fn avx2_without_vaes_matches_the_portable_kernel() {
        let Some(avx2) = Avx2::detect() else { return };
        let (mut random, prg) = (ChaCha8Rng::seed_from_u64(1), Prg::derive(&[1; 32]));
        for data_shard_count in [1, 13] {
            let coding = Coding::new(Geometry::new(35_000).unwrap(), data_shard_count, 0, 1).unwrap();
            let spec = coding.get_slice_spec(0);
            let mut encoded = encode_header(SLICE_MAGIC, &spec);
            encoded.resize(spec.encoded_size(), 0);
            random.fill_bytes(&mut encoded[HEADER_SIZE..]);
            let slice = Slice::load(Backend::Avx2, spec, &encoded).unwrap();
            let mut keys = vec![0; 530 * get_key_size(coding.geometry().row_count())];
            random.fill_bytes(&mut keys);
            let [actual, expected] = [avx2 as &dyn Kernel, &Portable].map(|kernel| {
                let mut answers = vec![0; 530 * coding.slice_answer_size()];
                let parts = answers.chunks_mut(coding.slice_answer_size()).collect();
                let run = KeyRun { slice: &slice, prg: &prg, overlays: Vec::new(), keys: &keys, answers: parts };
                Scanner::new(1, || {}).scan_with_kernels(&mut [run], |_| kernel);
                answers
            });
            assert!(actual == expected, "data_shard_count={data_shard_count}");
        }
    }
}
