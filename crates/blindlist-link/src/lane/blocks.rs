//! The buffer of a download, which grows with the data that arrives and not with the size that a source states.

use std::collections::BTreeMap;

const BLOCK_SIZE: usize = 1 << 20;

/// A sparse byte array.
#[derive(Default)]
pub(super) struct BlockBuffer {
    /// Keyed by offset divided by [`BLOCK_SIZE`]. A block ends with its highest written byte.
    blocks: BTreeMap<usize, Vec<u8>>,
}

impl BlockBuffer {
    /// Copies `data` to `offset` in a stream of `stream_size` bytes.
    pub(super) fn write_at(&mut self, mut offset: usize, mut data: &[u8], stream_size: usize) {
        while !data.is_empty() {
            let (block_index, start) = (offset / BLOCK_SIZE, offset % BLOCK_SIZE);
            let block_size = BLOCK_SIZE.min(stream_size - block_index * BLOCK_SIZE);
            let block = self.blocks.entry(block_index).or_insert_with(|| Vec::with_capacity(block_size));
            let (head, tail) = data.split_at(data.len().min(BLOCK_SIZE - start));
            block.resize(block.len().max(start + head.len()), 0);
            block[start..][..head.len()].copy_from_slice(head);
            (offset, data) = (offset + head.len(), tail);
        }
    }

    /// Returns the first `size` bytes, all of which must have been written. Each block is freed after its copy.
    pub(super) fn into_bytes(self, size: usize) -> Vec<u8> {
        let mut bytes = Vec::with_capacity(size);
        for block in self.blocks.into_values() {
            bytes.extend_from_slice(&block[..block.len().min(size - bytes.len())]);
        }
        bytes
    }

    #[cfg(test)]
    pub(super) fn get_allocated_size(&self) -> usize {
        self.blocks.values().map(Vec::capacity).sum()
    }
}
