//! The MACs in a slot's address, which keep every share with the client and the keys that asked for it.
//!
//! A member accepts an answer for a slot that the lease's current session sent with the same address. It **adopts** a
//! slot that it never received if the session has presented the ticket of the owner tag, at most four sequences past
//! its acknowledged one. That renews no lease and acknowledges nothing. So no share reaches another client, and answers
//! to different keys never mix.
//!
//! A worker evaluates one key for each owner tag. Each member charges the session's rate also for the answers with
//! its owner tag, so the requests to both members share one rate.

use blindlist_protocol::messages::batch::SlotAddress;
use blindlist_protocol::messages::client::SlotHeader;
use blindlist_protocol::{SecretKey, encode};
use zerocopy::IntoBytes;

/// Both members of a group have the same keys, which clients cannot learn, so no client can search for a collision.
pub(super) struct SlotTagger {
    owner_key: [u8; 32],
    keys_key: [u8; 32],
}

impl SlotTagger {
    pub fn new(ticket_key: &SecretKey, group_index: usize) -> Self {
        let derive_key = |context| blake3::derive_key(context, &encode(&(ticket_key, group_index)));
        Self { owner_key: derive_key("blindlist slot owner tag v1"), keys_key: derive_key("blindlist slot key tag v1") }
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
            key_tag: truncate_hash(
                blake3::Hasher::new_keyed(&self.keys_key).update(header.as_bytes()).update(keys).finalize(),
            ),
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

    fn compute_owner_tag(&self, ticket_id: [u8; 8], address: &SlotAddress) -> [u8; 8] {
        // The ticket ID takes the place of the key tag, so that one short hash covers it and the last three fields.
        let input = SlotAddress { key_tag: ticket_id, ..*address };
        truncate_hash(blake3::keyed_hash(&self.owner_key, &input.as_bytes()[size_of_val(&input.owner_tag)..]))
    }
}

fn truncate_hash(hash: blake3::Hash) -> [u8; 8] {
    std::array::from_fn(|index| hash.as_bytes()[index])
}
