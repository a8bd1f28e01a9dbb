//! Software prefetching, which the innermost loop spreads evenly over its iterations.

use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};

pub(super) const CACHE_LINE_SIZE: usize = 64;

/// A start address and a size.
pub(super) type Region = (*const u8, usize);

#[inline(always)]
pub(super) fn get_region<T>(elements: &[T]) -> Region {
    (elements.as_ptr().cast(), size_of_val(elements))
}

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

    /// Fetches the next `line_count` cache lines of a stream.
    #[inline(always)]
    pub fn fetch_lines(&mut self, line_count: usize) {
        for _ in 0..line_count / 2 {
            self.fetch_pair(2);
        }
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
pub(super) struct PrefetchQueue<'a> {
    regions: &'a [Region],
    /// The bytes of the first region that have been fetched.
    offset: usize,
    stride: usize,
    group_count: usize,
}

impl<'a> PrefetchQueue<'a> {
    /// Divides `call_count` calls of `group_count` groups among `regions`. If the calls are too few, the last regions
    /// are left out.
    #[inline(always)]
    pub fn new(regions: &'a [Region], call_count: usize, group_count: usize) -> Self {
        let size: usize = regions.iter().map(|(_, size)| size).sum();
        // With a power of two, a region of stripes ends together with a call.
        let stride = size.div_ceil(call_count * group_count).next_power_of_two().min(CACHE_LINE_SIZE);
        Self { regions, offset: 0, stride, group_count }
    }

    /// Returns the part of the next call.
    #[inline(always)]
    pub fn take_call(&mut self) -> Prefetch {
        let Some((&(address, size), later_regions)) = self.regions.split_first() else {
            return Prefetch { address: std::ptr::from_ref(self).cast(), stride: 0 };
        };
        let prefetch = Prefetch { address: address.wrapping_add(self.offset), stride: self.stride };
        self.offset += self.stride * self.group_count;
        if self.offset >= size {
            (self.regions, self.offset) = (later_regions, 0);
        }
        prefetch
    }
}

/// Memory that is read after a tile, and fetched a few cache lines at a time during its largest product.
#[derive(Default)]
pub(super) struct LookaheadPrefetch {
    /// They are fetched from the last to the first.
    pub regions: Vec<Region>,
    call_line_count: usize,
}

impl LookaheadPrefetch {
    /// Spreads `regions` over `call_count` calls of [`Self::fetch_next`].
    pub fn set_call_count(&mut self, call_count: usize) {
        let line_count: usize = self.regions.iter().map(|(_, size)| size.div_ceil(CACHE_LINE_SIZE)).sum();
        self.call_line_count = line_count.div_ceil(call_count);
    }

    #[inline(always)]
    pub fn fetch_next(&mut self) {
        let mut remaining_count = self.call_line_count;
        while remaining_count > 0
            && let Some((address, size)) = self.regions.last_mut()
        {
            let line_count = remaining_count.min(size.div_ceil(CACHE_LINE_SIZE));
            (0..line_count).for_each(|line| prefetch_line(address.wrapping_add(line * CACHE_LINE_SIZE)));
            *address = address.wrapping_add(line_count * CACHE_LINE_SIZE);
            *size = size.saturating_sub(line_count * CACHE_LINE_SIZE);
            remaining_count -= line_count;
            if *size == 0 {
                self.regions.pop();
            }
        }
    }
}

#[inline(always)]
pub(super) fn prefetch_line(address: *const u8) {
    // SAFETY: SSE is part of x86-64, and a prefetch of any address has no effect on the program.
    unsafe { _mm_prefetch::<_MM_HINT_T0>(address.cast()) };
}
