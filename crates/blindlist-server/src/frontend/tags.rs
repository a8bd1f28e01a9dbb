//! The MACs in a slot's address, which keep every share with the client and the keys that asked for it.
//!
//! A member accepts an answer for a slot that the lease's current session sent with the same address. It **adopts** a
//! slot that it never received if the session has presented the ticket of the owner tag, at most four sequences past
//! its acknowledged one. That renews no lease and acknowledges nothing. So no share reaches another client, and answers
//! to different keys never mix.
//!
//! A worker evaluates one key for each owner tag. Each member charges the session's rate also for the answers with
//! its owner tag, so the requests to both members share one rate.

use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use blindlist_protocol::messages::batch::SlotAddress;
use blindlist_protocol::messages::client::SlotHeader;
use blindlist_protocol::{SecretKey, encode};
use zerocopy::IntoBytes;

/// Both members of a group have the same keys, which clients cannot learn, so no client can search for a collision.
pub(super) struct SlotTagger {
    owner_key: [u8; 32],
    keys_key: [u8; 32],
    compression_key: LessSafeKey,
}

impl SlotTagger {
    pub fn new(ticket_key: &SecretKey, group_index: usize) -> Self {
        let derive_key = |context| blake3::derive_key(context, &encode(&(ticket_key, group_index)));
        let compression_key = UnboundKey::new(&AES_256_GCM, &derive_key("blindlist slot key compression v1"));
        Self {
            owner_key: derive_key("blindlist slot owner tag v1"),
            keys_key: derive_key("blindlist slot key tag v2"),
            compression_key: LessSafeKey::new(compression_key.expect("AES-256 keys have 32 bytes")),
        }
    }

    /// Returns the address of the slot with `header` and `keys` from the holder of `ticket_id`.
    pub fn create_address(
        &self,
        ticket_id: [u8; 8],
        lease_index: u32,
        header: &SlotHeader,
        keys: &[u8],
    ) -> SlotAddress {
        let address = SlotAddress {
            owner_tag: [0; 8],
            key_tag: self.compute_key_tag(header, keys),
            lease_index: lease_index.into(),
            sequence: header.sequence,
            slot_index: header.slot_index,
        };
        SlotAddress { owner_tag: self.compute_owner_tag(ticket_id, &address), ..address }
    }

    /// Returns whether `address` was created for the holder of `ticket_id`.
    pub fn is_owner(&self, ticket_id: [u8; 8], address: &SlotAddress) -> bool {
        address.owner_tag == self.compute_owner_tag(ticket_id, address)
    }

    /// A universal hash followed by a PRF, which is a PRF. BLAKE3 alone would need six sequential compressions.
    fn compute_key_tag(&self, header: &SlotHeader, keys: &[u8]) -> [u8; 8] {
        // With a fixed nonce, GMAC is GHASH plus a constant. Its value is never revealed.
        let nonce = Nonce::assume_unique_for_key([0; 12]);
        let digest = self.compression_key.seal_in_place_separate_tag(nonce, Aad::from(keys), &mut []);
        let mut input = [0; size_of::<SlotHeader>() + 16];
        let (header_bytes, digest_bytes) = input.split_at_mut(size_of::<SlotHeader>());
        header_bytes.copy_from_slice(header.as_bytes());
        digest_bytes.copy_from_slice(digest.expect("the keys are below AES-GCM's size limit").as_ref());
        truncate_hash(blake3::keyed_hash(&self.keys_key, &input))
    }

    fn compute_owner_tag(&self, ticket_id: [u8; 8], address: &SlotAddress) -> [u8; 8] {
        // The ticket ID takes the place of the key tag, so that one short hash covers it and the last three fields.
        let input = SlotAddress { key_tag: ticket_id, ..*address };
        truncate_hash(blake3::keyed_hash(&self.owner_key, &input.as_bytes()[size_of_val(&input.owner_tag)..]))
    }
}

fn truncate_hash(hash: blake3::Hash) -> [u8; 8] {
    std::array::from_fn(|index| hash.as_bytes()[index])
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use blindlist_runtime::SeededRandom;
    use zerocopy::FromBytes;

    use super::*;

    #[test]
    fn key_tag_depends_on_the_group_and_on_every_bit_of_the_header_and_the_keys() {
        let ticket_key = SecretKey::generate(&mut SeededRandom::new(1));
        let [tagger, partner, other] = [0, 0, 1].map(|group_index| SlotTagger::new(&ticket_key, group_index));
        let mut tags = BTreeSet::new();
        for bit_index in 0..8 * 400 {
            let mut body = [0; 400];
            body[bit_index / 8] = 1 << (bit_index % 8);
            let (header, keys) = SlotHeader::ref_from_prefix(&body).unwrap();
            let tag = tagger.compute_key_tag(header, keys);
            assert_eq!(tag, partner.compute_key_tag(header, keys));
            assert!(tags.insert(tag) && tags.insert(other.compute_key_tag(header, keys)), "bit_index={bit_index}");
        }
    }
}
