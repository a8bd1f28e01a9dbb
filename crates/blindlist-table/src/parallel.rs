//! Loops that use the thread pool only on request, so that small tables never start or wake a thread.

use std::cmp::Ordering;

use rayon::prelude::*;

/// Smallest number of items (rows, nodes or records) for which waking the pool pays off.
const MIN_PARALLEL_ITEMS: usize = 1 << 15;

pub(crate) fn is_large(item_count: usize) -> bool {
    item_count >= MIN_PARALLEL_ITEMS
}

/// Returns `operation(index)` for each index in `0..count`, in order.
pub(crate) fn map_indices<R: Send>(count: usize, is_parallel: bool, operation: impl Fn(usize) -> R + Sync) -> Vec<R> {
    if is_parallel { (0..count).into_par_iter().map(&operation).collect() } else { (0..count).map(operation).collect() }
}

/// Returns `operation(item)` for each item, in order.
pub(crate) fn map_items<T: Sync, R: Send>(items: &[T], operation: impl Fn(&T) -> R + Sync) -> Vec<R> {
    map_indices(items.len(), is_large(items.len()), |index| operation(&items[index]))
}

/// Returns `operation(index of the chunk's first item, chunk)` for each chunk, in order.
pub(crate) fn map_chunks<T: Send, R: Send>(
    items: &mut [T],
    chunk_length: usize,
    is_parallel: bool,
    operation: impl Fn(usize, &mut [T]) -> R + Sync,
) -> Vec<R> {
    let process_chunk = |(index, chunk): (usize, &mut [T])| operation(index * chunk_length, chunk);
    if is_parallel {
        items.par_chunks_mut(chunk_length).enumerate().map(process_chunk).collect()
    } else {
        items.chunks_mut(chunk_length).enumerate().map(process_chunk).collect()
    }
}

/// Sorts `items`. The order of equal items is unspecified.
pub(crate) fn sort_by<T: Send>(items: &mut [T], compare: impl Fn(&T, &T) -> Ordering + Sync) {
    if is_large(items.len()) { items.par_sort_unstable_by(compare) } else { items.sort_unstable_by(compare) }
}

/// Returns `header` followed by one part per element of `part_sizes`. `write_part(index, part)` fills a zeroed part.
pub(crate) fn concatenate_parts(
    header: &[u8],
    part_sizes: &[usize],
    is_parallel: bool,
    write_part: impl Fn(usize, &mut [u8]) + Sync,
) -> Vec<u8> {
    let mut bytes = vec![0; header.len() + part_sizes.iter().sum::<usize>()];
    let mut remaining = &mut bytes[..];
    crate::encoding::write_bytes(&mut remaining, header);
    let mut parts: Vec<&mut [u8]> =
        part_sizes.iter().map(|&size| remaining.split_off_mut(..size).expect("bytes holds every part")).collect();
    map_chunks(&mut parts, 1, is_parallel, |index, part| write_part(index, part[0]));
    bytes
}
