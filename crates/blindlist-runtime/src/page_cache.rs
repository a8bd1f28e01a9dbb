//! Reads that never wait for a disk.

use std::fs::File;
use std::io::{self, ErrorKind};

/// Reads the cached parts of one file, which does not grow after the first read.
#[derive(Default)]
pub struct PageCacheReader {
    #[cfg(target_os = "linux")]
    mapping: std::sync::OnceLock<Option<residency::Mapping>>,
}

impl PageCacheReader {
    /// Fills `buffer` from `offset` of `file`, or fails if that would block or the system cannot tell.
    #[cfg_attr(not(target_os = "linux"), expect(unused_variables, reason = "only Linux has such a read"))]
    pub fn read_page_cache(&self, file: &File, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        #[cfg(target_os = "linux")]
        {
            // A miss with `NOWAIT` starts readahead, which waits while the device's queue is full.
            let (size, flags) = (buffer.len(), rustix::io::ReadWriteFlags::NOWAIT);
            let mapping = self.mapping.get_or_init(|| residency::Mapping::new(file));
            if !mapping.as_ref().is_some_and(|mapping| mapping.has_absent_page(offset as usize, size))
                && rustix::io::preadv2(file, &mut [io::IoSliceMut::new(buffer)], offset, flags)? == size
            {
                return Ok(());
            }
        }
        Err(ErrorKind::WouldBlock.into())
    }
}

#[cfg(target_os = "linux")]
#[allow(unsafe_code, reason = "mincore has no safe wrapper")]
mod residency {
    use std::fs::File;
    use std::os::fd::AsRawFd;
    use std::ptr;

    /// A mapping of a whole file. It permits no access, so it takes no memory and cannot fault.
    pub struct Mapping {
        address: usize,
        size: usize,
    }

    impl Mapping {
        pub fn new(file: &File) -> Option<Self> {
            let size = file.metadata().ok()?.len().try_into().ok()?;
            // SAFETY: the kernel chooses an unused range.
            let address =
                unsafe { libc::mmap(ptr::null_mut(), size, libc::PROT_NONE, libc::MAP_SHARED, file.as_raw_fd(), 0) };
            (address != libc::MAP_FAILED).then(|| Self { address: address.addr(), size })
        }

        /// Returns whether the kernel reports that the page cache lacks any of the `size` bytes at `offset`.
        pub fn has_absent_page(&self, offset: usize, size: usize) -> bool {
            let page_size = rustix::param::page_size();
            let start = offset / page_size * page_size;
            let length = offset.saturating_add(size).min(self.size).saturating_sub(start);
            let mut pages = vec![1_u8; length.div_ceil(page_size)];
            let address = ptr::without_provenance_mut(self.address.wrapping_add(start));
            // SAFETY: `pages` has a byte for each page of the range, which the kernel does not access.
            unsafe { libc::mincore(address, length, pages.as_mut_ptr()) };
            pages.iter().any(|flags| flags & 1 == 0)
        }
    }

    impl Drop for Mapping {
        fn drop(&mut self) {
            // SAFETY: this value owns the range, and nothing points into it.
            unsafe { libc::munmap(ptr::without_provenance_mut(self.address), self.size) };
        }
    }
}
