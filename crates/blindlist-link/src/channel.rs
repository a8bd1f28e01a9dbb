//! Sealing and opening datagrams with the keys of one handshake.

use std::sync::Arc;
use std::time::Duration;

use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use blindlist_runtime::Time;
use zeroize::Zeroizing;

use crate::counters::DropCause;
use crate::datagram::{HEADER_SIZE, Header, KEY_SIZE, MAX_TRAILER_SIZE, TAG_SIZE, Trailer};
use crate::replay::ReplayWindow;
use crate::{FrameWriter, MIN_DATAGRAM_SIZE, Shape};

/// Bytes after which keys are discarded: 2^35 AES blocks keep the distinguishing advantage below 2^-58.
const MAX_VOLUME: u64 = 1 << 39;
// A header has 32 bits of the counter.
const _: () = assert!(MAX_VOLUME / (MIN_DATAGRAM_SIZE as u64) < 1 << 31);
/// How long a session outlives its rekey interval. It bounds the use of an expired credential.
pub(crate) const REKEY_GRACE_PERIOD: Duration = Duration::from_secs(600);

/// A channel with a replay window of 448 datagrams.
pub(crate) type ClientChannel = Channel<8>;
/// A channel with a replay window of 32,704 datagrams.
pub(crate) type PeerChannel = Channel<512>;

/// When the initiator of a link repeats the handshake.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RekeyPolicy {
    /// The age of a session. One that is 10 minutes older is discarded.
    pub interval: Duration,
    /// Bytes in both directions. A session is discarded at 2^39.
    pub volume: u64,
}

impl RekeyPolicy {
    /// The default of [`PeerLinks`](crate::PeerLinks).
    pub const PEER: Self = Self { interval: Duration::from_secs(120), volume: 1 << 36 };
    /// The default of [`ClientLink`](crate::ClientLink).
    pub const CLIENT: Self = Self { interval: Duration::from_secs(3600), volume: 1 << 36 };
}

/// The Noise split keys, as seen from one end.
pub(crate) struct SessionKeys {
    pub send: Zeroizing<[u8; KEY_SIZE]>,
    pub receive: Zeroizing<[u8; KEY_SIZE]>,
}

/// A raw key takes 32 bytes and is expanded on each use; an expanded key takes about 600.
#[derive(Clone)]
enum Key {
    Raw(Zeroizing<[u8; KEY_SIZE]>),
    Expanded(Arc<LessSafeKey>),
}

impl Key {
    fn use_expanded<T>(&self, operation: impl FnOnce(&LessSafeKey) -> T) -> T {
        match self {
            Self::Raw(bytes) => operation(&expand_key(bytes)),
            Self::Expanded(key) => operation(key),
        }
    }
}

fn expand_key(bytes: &[u8; KEY_SIZE]) -> LessSafeKey {
    LessSafeKey::new(UnboundKey::new(&AES_256_GCM, bytes).expect("AES-256 keys have 32 bytes"))
}

/// Noise's AES-GCM nonce: 32 zero bits and the big-endian counter.
fn encode_nonce(counter: u64) -> Nonce {
    let mut nonce = [0; 12];
    nonce[4..].copy_from_slice(&counter.to_be_bytes());
    Nonce::assume_unique_for_key(nonce)
}

/// Calls `operation` with the associated data of `datagram` (header and trailer), its frames and its tag.
fn split_datagram<T>(
    header: &Header,
    datagram: &mut [u8],
    operation: impl FnOnce(&[u8], &mut [u8], &mut [u8]) -> T,
) -> T {
    let frame_size = header.get_frame_range(datagram.len()).len();
    let (header_bytes, rest) = datagram.split_at_mut(HEADER_SIZE);
    let (frames, rest) = rest.split_at_mut(frame_size);
    let (tag, trailer) = rest.split_at_mut(TAG_SIZE);
    if trailer.is_empty() {
        return operation(header_bytes, frames, tag);
    }
    let mut buffer = [0; HEADER_SIZE + MAX_TRAILER_SIZE];
    let associated_data = &mut buffer[..HEADER_SIZE + trailer.len()];
    associated_data[..HEADER_SIZE].copy_from_slice(header_bytes);
    associated_data[HEADER_SIZE..].copy_from_slice(trailer);
    operation(associated_data, frames, tag)
}

/// Both directions of one session.
pub(crate) struct Channel<const WINDOW_WORDS: usize> {
    send_key: Key,
    receive_key: Key,
    send_counter: u64,
    pub window: ReplayWindow<WINDOW_WORDS>,
    /// Bytes sealed and opened.
    volume: u64,
    pub creation_time: Time,
    /// The connection ID in outgoing headers.
    pub remote_id: u32,
    pub key_phase: bool,
}

impl<const WINDOW_WORDS: usize> Channel<WINDOW_WORDS> {
    pub(crate) fn new(keys: SessionKeys, remote_id: u32, creation_time: Time) -> Self {
        Self {
            send_key: Key::Raw(keys.send),
            receive_key: Key::Raw(keys.receive),
            send_counter: 0,
            window: ReplayWindow::new(),
            volume: 0,
            creation_time,
            remote_id,
            key_phase: false,
        }
    }

    /// Returns the channel that replaces this one in a rekey.
    pub(crate) fn create_successor(&self, keys: SessionKeys, creation_time: Time) -> Self {
        Self { key_phase: !self.key_phase, ..Self::new(keys, self.remote_id, creation_time) }
    }

    /// Spends memory to save the key expansion on each use.
    pub(crate) fn expand_keys(mut self) -> Self {
        for key in [&mut self.send_key, &mut self.receive_key] {
            if let Key::Raw(bytes) = key {
                *key = Key::Expanded(Arc::new(expand_key(bytes)));
            }
        }
        self
    }

    pub(crate) fn needs_rekey(&self, now: Time, policy: &RekeyPolicy) -> bool {
        now - self.creation_time >= policy.interval || self.volume >= policy.volume
    }

    pub(crate) fn is_exhausted(&self) -> bool {
        self.volume >= MAX_VOLUME
    }

    pub(crate) fn is_expired(&self, now: Time, policy: &RekeyPolicy) -> bool {
        self.is_exhausted() || now - self.creation_time >= policy.interval.saturating_add(REKEY_GRACE_PERIOD)
    }

    /// Takes the counters for one tick of `shape`.
    pub(crate) fn reserve_tick(&mut self, shape: Shape) -> ReservedTick {
        let (first_counter, remote_id, key_phase) = (self.send_counter, self.remote_id, self.key_phase);
        self.send_counter += shape.datagram_count as u64;
        self.volume += shape.get_total_size() as u64;
        ReservedTick { key: self.send_key.clone(), first_counter, remote_id, key_phase, shape }
    }

    /// Reserves a tick and [seals](ReservedTick::seal_datagrams) it.
    pub(crate) fn seal_tick(
        &mut self,
        buffer: &mut [u8],
        shape: Shape,
        trailer: Trailer,
        write: impl FnOnce(&mut FrameWriter),
    ) {
        self.reserve_tick(shape).seal_datagrams(buffer, trailer, write);
    }

    /// Decrypts the frames of `datagram` in place and returns whether its counter is the highest so far.
    pub(crate) fn open_datagram(&mut self, header: &Header, datagram: &mut [u8]) -> Result<bool, DropCause> {
        if !self.window.is_fresh(header.counter) {
            return Err(DropCause::Replayed);
        }
        split_datagram(header, datagram, |associated_data, frames, tag| {
            self.receive_key.use_expanded(|key| {
                key.open_in_place_separate_tag(encode_nonce(header.counter), Aad::from(associated_data), tag, frames)
                    .map(drop)
            })
        })
        .map_err(|_| DropCause::Unauthenticated)?;
        let is_newest = self.window.is_newest(header.counter);
        self.window.insert_counter(header.counter);
        self.volume += datagram.len() as u64;
        Ok(is_newest)
    }
}

/// The key and the counters of one tick, which any thread may seal, once.
pub(crate) struct ReservedTick {
    key: Key,
    first_counter: u64,
    remote_id: u32,
    key_phase: bool,
    shape: Shape,
}

impl ReservedTick {
    /// Lets `write` fill the zeroed `buffer` and encrypts it in place. The first datagram carries `trailer`.
    pub(crate) fn seal_datagrams(self, buffer: &mut [u8], mut trailer: Trailer, write: impl FnOnce(&mut FrameWriter)) {
        assert_eq!(buffer.len(), self.shape.get_total_size(), "each datagram needs a reserved counter");
        write(&mut FrameWriter::new(buffer, self.shape, trailer.kind.get_size()));
        self.key.use_expanded(|key| {
            for (counter, datagram) in (self.first_counter..).zip(buffer.chunks_exact_mut(self.shape.datagram_size)) {
                let header = Header {
                    is_sealed: true,
                    key_phase: self.key_phase,
                    trailer_kind: trailer.kind,
                    connection_id: self.remote_id,
                    counter,
                };
                header.write_with_trailer(datagram, trailer.bytes);
                split_datagram(&header, datagram, |associated_data, frames, tag| {
                    let sealed = key.seal_in_place_separate_tag(
                        encode_nonce(header.counter),
                        Aad::from(associated_data),
                        frames,
                    );
                    tag.copy_from_slice(sealed.expect("a datagram is below AES-GCM's size limit").as_ref());
                });
                trailer = Trailer::NONE;
            }
        });
    }
}

/// Fills the zeroed `buffer` with datagrams without frames. The first one carries `trailer`.
pub(crate) fn write_unsealed(buffer: &mut [u8], datagram_size: usize, connection_id: u32, mut trailer: Trailer) {
    for datagram in buffer.chunks_exact_mut(datagram_size) {
        Header { is_sealed: false, key_phase: false, trailer_kind: trailer.kind, connection_id, counter: 0 }
            .write_with_trailer(datagram, trailer.bytes);
        trailer = Trailer::NONE;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn channel_expires_at_volume_limit() {
        let keys = SessionKeys { send: [1; KEY_SIZE].into(), receive: [2; KEY_SIZE].into() };
        let mut channel = ClientChannel::new(keys, 0, Time(0));
        channel.volume = MAX_VOLUME - 1;
        assert!(channel.needs_rekey(Time(0), &RekeyPolicy::PEER) && !channel.is_expired(Time(0), &RekeyPolicy::PEER));
        channel.seal_tick(&mut [0; 400], Shape { datagram_size: 400, datagram_count: 1 }, Trailer::NONE, |_| ());
        assert!(channel.is_expired(Time(0), &RekeyPolicy::PEER));
    }
}
