//! Software prefetching, which the innermost loop spreads evenly over its iterations.

use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};

const CACHE_LINE_SIZE: usize = 64;

/// Memory that the innermost loop fetches: `stride` bytes, at most a cache line, for each group.
#[derive(Clone, Copy)]
pub(super) struct Prefetch {
    address: *const u8,
    stride: usize,
}

impl Prefetch {
    /// Fetches one cache line for each group, from `address` on.
    #[inline(always)]
    pub fn new_stream(address: *const u8) -> Self {
        Self { address, stride: CACHE_LINE_SIZE }
    }

    /// Spreads `size` bytes from `address` on over the multiplication of `group_count` groups.
    #[inline(always)]
    pub fn new_spread(address: *const u8, size: usize, group_count: usize) -> Self {
        Self { address, stride: size.div_ceil(group_count.max(1)).min(CACHE_LINE_SIZE) }
    }

    /// Returns the part that is fetched with the next `group_count` groups, and skips it.
    #[inline(always)]
    pub fn take_groups(&mut self, group_count: usize) -> Self {
        let address = self.address.wrapping_add(self.stride * group_count);
        std::mem::replace(self, Self { address, ..*self })
    }

    /// Returns whether one cache line covers the part of two groups.
    #[inline(always)]
    pub fn is_sparse(&self) -> bool {
        2 * self.stride <= CACHE_LINE_SIZE
    }

    /// Fetches the part of the next two groups as `line_count` cache lines: 2, or 1 if it is sparse.
    #[inline(always)]
    pub fn fetch_pair(&mut self, line_count: usize) {
        let Self { address, stride } = self.take_groups(2);
        for line in 0..line_count {
            prefetch_line(address.wrapping_add(line * stride));
        }
    }
}

/// Regions of memory that are fetched one after another during a known number of calls of the innermost loop.
#[derive(Default)]
pub(super) struct PrefetchQueue {
    /// Each with the number of calls that it has left. The current one is last.
    regions: Vec<(Prefetch, usize)>,
    group_count: usize,
}

impl PrefetchQueue {
    /// Divides `call_count` calls of `group_count` groups among `regions`, which are start addresses and sizes. If the
    /// calls are too few, the last regions are left out.
    #[inline(always)]
    pub fn schedule_regions(&mut self, regions: &[(*const u8, usize)], mut call_count: usize, group_count: usize) {
        let mut remaining_size: usize = regions.iter().map(|(_, size)| size).sum();
        self.group_count = group_count;
        self.regions.clear();
        for &(address, size) in regions {
            let own_count =
                (call_count * size).div_ceil(remaining_size).max(size.div_ceil(group_count * CACHE_LINE_SIZE));
            self.regions.push((Prefetch::new_spread(address, size, own_count * group_count), own_count));
            (call_count, remaining_size) = (call_count.saturating_sub(own_count), remaining_size - size);
        }
        self.regions.reverse();
    }

    /// Returns the part of the next call.
    #[inline(always)]
    pub fn take_call(&mut self) -> Prefetch {
        let Some((region, call_count)) = self.regions.last_mut() else {
            return Prefetch { address: std::ptr::from_ref(self).cast(), stride: 0 };
        };
        let prefetch = region.take_groups(self.group_count);
        *call_count -= 1;
        if *call_count == 0 {
            self.regions.pop();
        }
        prefetch
    }
}

#[inline(always)]
fn prefetch_line(address: *const u8) {
    // SAFETY: SSE is part of x86-64, and a prefetch of any address has no effect on the program.
    unsafe { _mm_prefetch::<_MM_HINT_T0>(address.cast()) };
}
