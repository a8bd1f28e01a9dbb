//! Zero-initialized memory for slices and kernels, on huge pages where it is large enough.

use std::ops::{Deref, DerefMut};

use memmap2::MmapMut;

pub(crate) const HUGE_PAGE_SIZE: usize = 2 << 20;

/// A fixed-size byte buffer.
pub(crate) enum Buffer {
    Heap(Vec<u8>),
    Mapped { mapping: MmapMut, range: std::ops::Range<usize> },
}

impl Default for Buffer {
    fn default() -> Self {
        Self::Heap(Vec::new())
    }
}

impl Buffer {
    pub fn new(size: usize) -> std::io::Result<Self> {
        if size < HUGE_PAGE_SIZE {
            return Ok(Self::Heap(vec![0; size]));
        }
        // The extra page allows an aligned start. Pages that are never touched use no memory.
        let mapping = MmapMut::map_anon(size + HUGE_PAGE_SIZE)?;
        let start = mapping.as_ptr().addr().wrapping_neg() % HUGE_PAGE_SIZE;
        // The advice fails where transparent huge pages are unavailable, which costs only speed. It leaves out a partial
        // page at the end, which could double the memory of an overlay.
        #[cfg(target_os = "linux")]
        let _ = mapping.advise_range(memmap2::Advice::HugePage, start, size - size % HUGE_PAGE_SIZE);
        Ok(Self::Mapped { mapping, range: start..start + size })
    }
}

impl Deref for Buffer {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        match self {
            Self::Heap(bytes) => bytes,
            Self::Mapped { mapping, range } => &mapping[range.clone()],
        }
    }
}

impl DerefMut for Buffer {
    fn deref_mut(&mut self) -> &mut [u8] {
        match self {
            Self::Heap(bytes) => bytes,
            Self::Mapped { mapping, range } => &mut mapping[range.clone()],
        }
    }
}
