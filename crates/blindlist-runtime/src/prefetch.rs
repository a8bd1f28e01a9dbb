//! Hints that start to load memory into the cache. They change no result.
//!
//! A frontend visits each of millions of sessions a few times in a tick, so every visit misses all caches. Loading
//! the next few together overlaps those misses (journal/link-throughput.md).

/// How many items a loop loads ahead, or together. More would not fit the first-level cache with their buffers.
pub const PREFETCH_COUNT: usize = 16;
const CACHE_LINE_SIZE: usize = 64;

/// Loads all of `value`, without what it points to.
#[inline]
pub fn prefetch_value<T: ?Sized>(value: &T) {
    prefetch_range(std::ptr::from_ref(value).cast(), size_of_val(value));
}

/// Loads the whole capacity of `buffer`.
#[inline]
pub fn prefetch_buffer(buffer: &Vec<u8>) {
    prefetch_range(buffer.as_ptr(), buffer.capacity());
}

/// Pops an item of `free_list`, and calls `prefetch` with the one that a later call pops.
#[inline]
pub fn pop_and_prefetch<T>(free_list: &mut Vec<T>, prefetch: impl FnOnce(&T)) -> Option<T> {
    if let Some(item) = free_list.iter().nth_back(PREFETCH_COUNT / 4) {
        prefetch(item);
    }
    free_list.pop()
}

#[inline]
fn prefetch_range(start: *const u8, size: usize) {
    let offset = start.addr() % CACHE_LINE_SIZE;
    for line_index in 0..(offset + size).div_ceil(CACHE_LINE_SIZE) {
        branches::prefetch_read_data::<_, 0>(start.wrapping_sub(offset).wrapping_add(line_index * CACHE_LINE_SIZE));
    }
}
