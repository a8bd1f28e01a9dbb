//! Divides a batch among threads.

use std::cell::RefCell;

use blindlist_dpf::{Prg, get_key_size};

use crate::answers::AnswerChunk;
use crate::buffer::Buffer;
use crate::kernel::{CHUNK_KEY_COUNT, KeyBlock, KeyChunk};
use crate::leaf_queue::LeafQueue;
use crate::thread_pool::ThreadPool;
use crate::{Overlay, Slice};

/// Every block but the last is a multiple of this many keys, which fill the widest register tile.
const BLOCK_KEY_MULTIPLE: usize = 2 * CHUNK_KEY_COUNT;
/// With narrow rows, the state of this many keys stays in the L2 cache.
const MAX_NARROW_BLOCK_KEY_COUNT: usize = 1024;
/// With wide rows, this many keys repay two levels of Strassen's algorithm.
const MAX_WIDE_BLOCK_KEY_COUNT: usize = 4096;
/// A thread's share of a block should be this long, so that the work at its start and end is negligible.
const MIN_LEAVES_PER_THREAD: usize = 64;

thread_local! {
    /// The kernels' working memory. Keeping it avoids page faults and cache misses at the start of every scan.
    static SCRATCH: RefCell<Buffer> = RefCell::default();
}

/// The keys of one list version in a call of [`Scanner::scan_runs`].
pub struct KeyRun<'a> {
    /// The AES keys of the version.
    pub prg: &'a Prg,
    /// The difference between the slice and the version, if there is one.
    pub overlay: Option<&'a Overlay>,
    /// Concatenated keys.
    pub keys: &'a [u8],
    /// Overwritten with one slice answer for each key.
    pub answers: &'a mut [u8],
}

impl KeyRun<'_> {
    fn split_chunks(&mut self, slice: &Slice) -> impl Iterator<Item = KeyChunk<'_>> + use<'_> {
        let (prg, overlay, keys, coding) = (self.prg, self.overlay, self.keys, slice.spec().coding());
        let (key_size, answer_size) = (get_key_size(coding.geometry().row_count()), coding.slice_answer_size());
        assert_eq!(keys.len() % key_size, 0, "keys length is not a multiple of key_size={key_size}");
        assert_eq!(self.answers.len(), keys.len() / key_size * answer_size, "wrong length of answers");
        if let Some(overlay) = overlay {
            let expected = (slice.backend(), slice.spec());
            assert_eq!((overlay.backend(), overlay.spec()), expected, "overlay belongs to another slice");
        }
        let answers = self.answers.chunks_mut(CHUNK_KEY_COUNT * answer_size);
        keys.chunks(CHUNK_KEY_COUNT * key_size).zip(answers).map(move |(keys, answers)| KeyChunk {
            prg,
            overlay,
            keys,
            answers: AnswerChunk::new(answers, answer_size),
        })
    }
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
        self.scan_runs(slice, &mut [KeyRun { prg, overlay: None, keys, answers }]);
    }

    /// Answers all `runs` in one pass over `slice`.
    ///
    /// # Panics
    /// Unless each run holds a whole number of keys for the slice's geometry, has
    /// [`Coding::slice_answer_size`](crate::Coding::slice_answer_size) bytes of `answers` for each, and has no overlay
    /// for another backend or specification.
    pub fn scan_runs(&self, slice: &Slice, runs: &mut [KeyRun<'_>]) {
        let chunks: Vec<KeyChunk> = runs.iter_mut().flat_map(|run| run.split_chunks(slice)).collect();
        if chunks.is_empty() {
            return;
        }
        let kernel = slice.backend().get_kernel().expect("Slice::load checked the backend");
        let thread_count = self.thread_count();
        let block_key_count = choose_block_key_count(slice, chunks.len() * CHUNK_KEY_COUNT, thread_count);
        let blocks: Vec<(KeyBlock, LeafQueue)> = chunks
            .chunks(block_key_count / CHUNK_KEY_COUNT)
            .map(|chunks| (KeyBlock { slice, chunks }, LeafQueue::new(slice.spec().leaves(), thread_count)))
            .collect();

        // A thread starts on a block of its own, then takes leaves from the blocks that are unfinished. When it
        // returns, every remaining leaf belongs to a thread that is running, as `run_job` requires.
        let run_thread = |thread_index: usize| {
            let (earlier, later) = blocks.split_at(thread_index * blocks.len() / thread_count);
            for (block, queue) in later.iter().chain(earlier) {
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

/// Larger blocks share more of the work on the table, but each thread that joins a block pays for all its answers.
fn choose_block_key_count(slice: &Slice, key_count: usize, thread_count: usize) -> usize {
    let max_count = if slice.layout().is_wide() { MAX_WIDE_BLOCK_KEY_COUNT } else { MAX_NARROW_BLOCK_KEY_COUNT };
    let keys_per_thread = key_count * slice.spec().leaves().len() / (thread_count * MIN_LEAVES_PER_THREAD);
    let limit =
        if thread_count == 1 { max_count } else { keys_per_thread.clamp(MAX_NARROW_BLOCK_KEY_COUNT, max_count) };
    let block_count = key_count.div_ceil(limit);
    key_count.div_ceil(block_count).next_multiple_of(BLOCK_KEY_MULTIPLE)
}
