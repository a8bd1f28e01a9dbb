//! The [notice](crate::Authorizer::get_notice) that a link without a session sends in the clear, one part in each tick.
//!
//! A part is the notice's size (2), the part's index (1) and 32 bytes. It fits beside a hello in the smallest datagram.

use std::collections::BTreeMap;

use crate::MIN_DATAGRAM_SIZE;
use crate::datagram::{DATAGRAM_OVERHEAD, HEADER_SIZE, TrailerKind};
use crate::handshake::read_array;

const PREFIX_SIZE: usize = 3;
const PART_SIZE: usize = 32;
const _: () =
    assert!(DATAGRAM_OVERHEAD + PREFIX_SIZE + PART_SIZE + TrailerKind::PeerHello.get_size() <= MIN_DATAGRAM_SIZE);

/// Both directions of one link.
#[derive(Default)]
pub(super) struct Notices {
    next_index: usize,
    received_size: usize,
    received_parts: BTreeMap<u8, [u8; PART_SIZE]>,
}

/// Returns whether an unsealed datagram with this trailer has a part. Only these trailers name their sender.
pub(super) fn has_notice_part(kind: TrailerKind) -> bool {
    matches!(kind, TrailerKind::PeerHello | TrailerKind::PeerInvitation)
}

impl Notices {
    /// Writes the next part of `notice` to the unsealed `datagram`.
    pub(super) fn write_part(&mut self, notice: &[u8], datagram: &mut [u8]) {
        let Some((index, part)) = notice.chunks(PART_SIZE).enumerate().cycle().nth(self.next_index) else { return };
        let bytes = [&(notice.len() as u16).to_le_bytes()[..], &[index as u8], part].concat();
        datagram[HEADER_SIZE..][..bytes.len()].copy_from_slice(&bytes);
        self.next_index = index + 1;
    }

    /// Stores the part in the unsealed `datagram`.
    pub(super) fn read_part(&mut self, datagram: &[u8]) {
        let [low, high, index, part @ ..]: [u8; PREFIX_SIZE + PART_SIZE] = read_array(&datagram[HEADER_SIZE..]);
        let size = usize::from(u16::from_le_bytes([low, high]));
        if std::mem::replace(&mut self.received_size, size) != size {
            self.received_parts.clear();
        }
        if usize::from(index) * PART_SIZE < size {
            self.received_parts.insert(index, part);
        }
    }

    /// Returns the peer's notice once all of its parts have arrived, and starts to collect it again.
    pub(super) fn take_notice(&mut self) -> Option<Vec<u8>> {
        let is_complete = (1..=self.received_parts.len() * PART_SIZE).contains(&self.received_size);
        is_complete.then(|| {
            std::mem::take(&mut self.received_parts).into_values().flatten().take(self.received_size).collect()
        })
    }
}
