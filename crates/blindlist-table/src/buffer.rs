//! Zero-initialized arrays that use huge pages when they are large.

use std::ops::{Deref, DerefMut};

use memmap2::MmapMut;
use zerocopy::{FromBytes, Immutable, IntoBytes};

use crate::parallel;

/// Smallest size in bytes that gets its own mapping.
const MIN_MAPPED_SIZE: usize = 16 << 20;
const HUGE_PAGE_SIZE: usize = 2 << 20;

/// A type for which every bit pattern is valid.
pub(crate) trait Element: FromBytes + IntoBytes + Immutable + Copy + Send + Sync {}

impl<T: FromBytes + IntoBytes + Immutable + Copy + Send + Sync> Element for T {}

/// A fixed-length array. Pages that are never written take no memory.
pub(crate) enum Buffer<T> {
    Heap(Vec<T>),
    Mapped(MmapMut),
}

impl<T: Element> Buffer<T> {
    pub(crate) fn new_zeroed(length: usize) -> Self {
        let size = length * size_of::<T>();
        if size >= MIN_MAPPED_SIZE
            && let Ok(mapping) = MmapMut::map_anon(size)
        {
            // Without huge pages the mapping is slower but still correct.
            #[cfg(target_os = "linux")]
            let _ = mapping.advise(memmap2::Advice::HugePage);
            return Self::Mapped(mapping);
        }
        Self::Heap(T::new_vec_zeroed(length).unwrap_or_else(|_| panic!("failed to allocate {size} bytes")))
    }
}

impl<T: Element> Deref for Buffer<T> {
    type Target = [T];

    fn deref(&self) -> &[T] {
        match self {
            Self::Heap(elements) => elements,
            Self::Mapped(mapping) => <[T]>::ref_from_bytes(mapping).expect("a mapping is page-aligned"),
        }
    }
}

impl<T: Element> DerefMut for Buffer<T> {
    fn deref_mut(&mut self) -> &mut [T] {
        match self {
            Self::Heap(elements) => elements,
            Self::Mapped(mapping) => <[T]>::mut_from_bytes(mapping).expect("a mapping is page-aligned"),
        }
    }
}

impl<T: Element> Clone for Buffer<T> {
    fn clone(&self) -> Self {
        if let Self::Heap(elements) = self {
            return Self::Heap(elements.clone());
        }
        let mut copy = Self::new_zeroed(self.len());
        let source = self.as_bytes();
        parallel::map_chunks(copy.as_mut_bytes(), HUGE_PAGE_SIZE, true, |offset, destination| {
            let chunk = &source[offset..][..destination.len()];
            // Skipping zero chunks keeps the copy of an empty table unallocated.
            if chunk.chunks(1024).any(|block| *block != [0; 1024][..block.len()]) {
                destination.copy_from_slice(chunk);
            }
        });
        copy
    }
}
