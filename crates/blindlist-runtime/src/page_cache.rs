//! Reads that never wait for a disk.

use std::fs::File;
use std::io::{self, ErrorKind};

/// Fills `buffer` from `offset` of `file`, or fails if that would block or the system cannot tell.
#[cfg_attr(not(target_os = "linux"), expect(unused_variables, reason = "only Linux has such a read"))]
pub fn read_page_cache(file: &File, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
    #[cfg(target_os = "linux")]
    {
        let (size, flags) = (buffer.len(), rustix::io::ReadWriteFlags::NOWAIT);
        if rustix::io::preadv2(file, &mut [io::IoSliceMut::new(buffer)], offset, flags)? == size {
            return Ok(());
        }
    }
    Err(ErrorKind::WouldBlock.into())
}
