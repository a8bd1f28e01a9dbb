//! The MACs in a slot's address, which keep every share with the client and the keys that asked for it.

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
            key_tag: compute_tag(&self.keys_key, &[header.as_bytes(), keys]),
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
        let SlotAddress { lease_index, sequence, slot_index, .. } = address;
        compute_tag(&self.owner_key, &[&ticket_id, lease_index.as_bytes(), sequence.as_bytes(), slot_index.as_bytes()])
    }
}

fn compute_tag(key: &[u8; 32], parts: &[&[u8]]) -> [u8; 8] {
    let mut hasher = blake3::Hasher::new_keyed(key);
    parts.iter().for_each(|part| _ = hasher.update(part));
    let hash = hasher.finalize();
    std::array::from_fn(|index| hash.as_bytes()[index])
}
