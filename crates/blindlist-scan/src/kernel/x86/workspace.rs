//! Divides a thread's scratch buffer into arrays of vectors.

use super::Simd;
use crate::buffer::{Buffer, HUGE_PAGE_SIZE};

/// From this size on, the scratch buffer is made of whole huge pages. Contiguous memory fills the L2 cache evenly.
const MIN_HUGE_SCRATCH_SIZE: usize = 256 << 10;

/// Returns arrays with the given `lengths` and arbitrary contents, enlarging `scratch` if necessary.
pub(super) fn allocate_vectors<S: Simd, const N: usize>(
    scratch: &mut Buffer,
    lengths: [usize; N],
) -> [&mut [S::Vector]; N] {
    // The extra vector allows an aligned start.
    let size = (lengths.iter().sum::<usize>() + 1) * size_of::<S::Vector>();
    if scratch.len() < size {
        let size = if size < MIN_HUGE_SCRATCH_SIZE { size } else { size.next_multiple_of(HUGE_PAGE_SIZE) };
        *scratch = Buffer::new(size).expect("cannot allocate the scan's working memory");
    }
    // SAFETY: every bit pattern is a valid vector, and a vector has no padding.
    let (_, mut vectors, _) = unsafe { scratch.align_to_mut::<S::Vector>() };
    lengths.map(|length| vectors.split_off_mut(..length).expect("the buffer holds the sum of the lengths"))
}
