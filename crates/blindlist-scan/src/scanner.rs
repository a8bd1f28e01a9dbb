//! Divides a batch among threads.

use std::cell::RefCell;
use std::sync::Mutex;

use blindlist_dpf::{Prg, get_key_size};

use crate::Slice;
use crate::buffer::Buffer;
use crate::kernel::{ANSWER_CHUNK_KEY_COUNT, KeyBlock};
use crate::leaf_queue::LeafQueue;

/// Every block but the last is a multiple of this many keys, which fill the widest register tile.
const BLOCK_KEY_MULTIPLE: usize = 2 * ANSWER_CHUNK_KEY_COUNT;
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

/// Evaluates batches of keys against slices, on a fixed set of threads.
#[derive(Debug)]
pub struct Scanner {
    pool: Option<rayon::ThreadPool>,
}

impl Scanner {
    /// Starts `thread_count` threads, each of which first calls `on_thread_start`.
    ///
    /// With a `thread_count` of 0 or 1 there is no thread and no such call: scans run on the caller's thread.
    ///
    /// # Panics
    /// If the operating system refuses a thread, as [`std::thread::spawn`] does.
    pub fn new(thread_count: usize, on_thread_start: fn()) -> Self {
        let start_pool = || {
            rayon::ThreadPoolBuilder::new()
                .num_threads(thread_count)
                .thread_name(|index| format!("scan-{index}"))
                .start_handler(move |_| on_thread_start())
                .build()
                .expect("cannot start the scan threads")
        };
        Self { pool: (thread_count > 1).then(start_pool) }
    }

    /// Returns the number of threads that work on one scan.
    pub fn thread_count(&self) -> usize {
        self.pool.as_ref().map_or(1, rayon::ThreadPool::current_num_threads)
    }

    /// Overwrites `answers` with one slice answer for each of the concatenated `keys`.
    ///
    /// # Panics
    /// Unless `keys` holds a whole number of keys for the slice's geometry, and `answers` has
    /// [`Coding::slice_answer_size`](crate::Coding::slice_answer_size) bytes for each.
    pub fn scan(&self, slice: &Slice, prg: &Prg, keys: &[u8], answers: &mut [u8]) {
        let coding = slice.spec().coding();
        let (key_size, answer_size) = (get_key_size(coding.geometry().row_count()), coding.slice_answer_size());
        assert_eq!(keys.len() % key_size, 0, "keys length is not a multiple of key_size={key_size}");
        assert_eq!(answers.len(), keys.len() / key_size * answer_size, "wrong length of answers");
        if keys.is_empty() {
            return;
        }
        let kernel = slice.backend().get_kernel().expect("Slice::load checked the backend");
        answers.fill(0);
        let chunks: Vec<_> = answers.chunks_mut(ANSWER_CHUNK_KEY_COUNT * answer_size).map(Mutex::new).collect();
        let thread_count = self.thread_count();
        let block_key_count = choose_block_key_count(slice, keys.len() / key_size, thread_count);
        let blocks: Vec<(KeyBlock, LeafQueue)> = keys
            .chunks(block_key_count * key_size)
            .zip(chunks.chunks(block_key_count / ANSWER_CHUNK_KEY_COUNT))
            .map(|(keys, answers)| {
                (KeyBlock { slice, prg, keys, answers }, LeafQueue::new(slice.spec().leaves(), thread_count))
            })
            .collect();

        // A thread starts on a block of its own, then takes leaves from the blocks that are unfinished.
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
            Some(pool) => pool.in_place_scope(|scope| {
                for thread_index in 0..thread_count {
                    scope.spawn(move |_| run_thread(thread_index));
                }
            }),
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
