//! The division of a share into fragments, and its reassembly.
//!
//! With paired slots both members of a group send the same fragments, and a client needs each of them once. With
//! located slots the members send two fragments each of a code over GF(4), and any two of the four give the share.

use blindlist_link::FrameWriter;
use zerocopy::little_endian::{U16, U32};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout, Unaligned};

use super::push_frame;
use crate::CLIENT_DATAGRAM_SIZE;

/// Fragment `i` of a coded share with the halves `a` and `b` is `COEFFICIENTS[i][0] * a + COEFFICIENTS[i][1] * b`.
const COEFFICIENTS: [[u8; 2]; 4] = [[1, 0], [0, 1], [1, 1], [1, 2]];

/// The start of an answer frame. One fragment of the operator's share follows, or nothing if the slot is refused.
#[derive(Clone, Copy, FromBytes, IntoBytes, KnownLayout, Immutable, Unaligned)]
#[repr(C)]
pub struct FragmentHeader {
    /// The request's sequence number.
    pub sequence: U32,
    /// The slot's index within the request.
    pub slot_index: U16,
    /// The fragment's index within the share, or within its code.
    pub fragment_index: u8,
}

impl FragmentHeader {
    /// The frame kind.
    pub const KIND: u8 = 19;
}

/// How the shares of a generation are cut.
#[derive(Clone, Copy, Debug)]
pub struct FragmentLayout {
    share_size: usize,
    /// The fragments that one member sends, which is also how many a client needs.
    fragment_count: usize,
    is_coded: bool,
}

impl FragmentLayout {
    /// The largest number of fragments. A client tracks those of a share in one byte.
    pub const MAX_FRAGMENT_COUNT: usize = u8::BITS as usize;

    /// Returns the layout in which both members send the same `fragment_count` parts.
    pub fn new_plain(share_size: usize, fragment_count: usize) -> Self {
        Self { share_size, fragment_count, is_coded: false }
    }

    /// Returns the layout in which any two of four fragments give the share. `share_size` is even.
    pub fn new_coded(share_size: usize) -> Self {
        assert!(share_size.is_multiple_of(2), "share_size={share_size} is odd");
        Self { share_size, fragment_count: 2, is_coded: true }
    }

    /// Returns the fragments that one member sends for a share.
    pub fn get_fragment_count(&self) -> usize {
        self.fragment_count
    }

    /// Returns the size of the largest frame body.
    pub fn get_body_size(&self) -> usize {
        size_of::<FragmentHeader>() + self.get_fragment_size()
    }

    /// Appends the fragments that the member `member_index` sends for `share`, or an empty one as the refusal.
    ///
    /// A coded response reserves no room for a handshake message, which displaces its last fragment.
    pub fn write_share(
        &self,
        writer: &mut FrameWriter<'_>,
        header: FragmentHeader,
        member_index: usize,
        share: Option<&[u8]>,
    ) {
        let mut push_fragment = |index: usize, fragment: &[u8]| {
            let body_size = size_of::<FragmentHeader>() + fragment.len();
            if !(self.is_coded && writer.is_displaced_by_handshake(body_size)) {
                push_frame(
                    writer,
                    FragmentHeader::KIND,
                    &FragmentHeader { fragment_index: index as u8, ..header },
                    fragment,
                );
            }
        };
        match share {
            None => push_fragment(0, &[]),
            Some(share) if self.is_coded => {
                let fragment = &mut [0; CLIENT_DATAGRAM_SIZE][..share.len() / 2];
                for (index, &coefficients) in COEFFICIENTS.iter().enumerate().skip(2 * member_index).take(2) {
                    combine_halves(coefficients, share, fragment);
                    push_fragment(index, fragment);
                }
            }
            Some(share) => {
                share.chunks(self.get_fragment_size()).enumerate().for_each(|(index, part)| push_fragment(index, part));
            }
        }
    }

    fn get_fragment_size(&self) -> usize {
        self.share_size.div_ceil(self.fragment_count)
    }
}

/// The fragments of one operator's share that have arrived. It allocates with the first.
#[derive(Clone, Default)]
pub struct PartialShare {
    bytes: Vec<u8>,
    /// A bit for each fragment index.
    received_mask: u8,
    is_complete: bool,
}

impl PartialShare {
    /// Returns whether no fragment has arrived.
    pub fn is_empty(&self) -> bool {
        self.received_mask == 0
    }

    /// Returns the share once enough fragments have arrived.
    pub fn get_share(&self) -> Option<&[u8]> {
        self.is_complete.then_some(&self.bytes)
    }

    /// Stores a fragment. One that is repeated, malformed or no longer needed is ignored.
    pub fn add_fragment(&mut self, layout: &FragmentLayout, index: usize, fragment: &[u8]) {
        let index_count = if layout.is_coded { COEFFICIENTS.len() } else { layout.fragment_count };
        if self.is_complete || index >= index_count || self.received_mask >> index & 1 == 1 {
            return;
        }
        self.bytes.resize(layout.share_size, 0);
        let position = if layout.is_coded { self.received_mask.count_ones() as usize } else { index };
        let destination = self.bytes.chunks_mut(layout.get_fragment_size()).nth(position);
        let Some(destination) = destination.filter(|destination| destination.len() == fragment.len()) else { return };
        destination.copy_from_slice(fragment);
        let first_index = self.received_mask.trailing_zeros() as usize;
        self.received_mask |= 1 << index;
        self.is_complete = self.received_mask.count_ones() as usize == layout.fragment_count;
        if self.is_complete && layout.is_coded {
            let inverse = invert_matrix([COEFFICIENTS[first_index], COEFFICIENTS[index]]);
            let fragments = self.bytes.clone();
            for (coefficients, half) in inverse.into_iter().zip(self.bytes.chunks_mut(fragments.len() / 2)) {
                combine_halves(coefficients, &fragments, half);
            }
        }
    }
}

/// Multiplies the four elements of `byte` by `factor`. Element `i` has bit `i + 4` as its coefficient of `x`, and bit
/// `i` as its constant term.
fn multiply_byte(factor: u8, byte: u8) -> u8 {
    let times_x = (byte ^ byte << 4) & 0xf0 | byte >> 4;
    byte & (factor & 1).wrapping_neg() ^ times_x & (factor >> 1).wrapping_neg()
}

/// Multiplies two elements of GF(4) = GF(2)[x] / (x^2 + x + 1), each given as a value below 4.
fn multiply_elements(left: u8, right: u8) -> u8 {
    let product = multiply_byte(left, (right & 2) << 3 | right & 1);
    product >> 3 | product & 1
}

fn invert_matrix([[a, b], [c, d]]: [[u8; 2]; 2]) -> [[u8; 2]; 2] {
    let determinant = multiply_elements(a, d) ^ multiply_elements(b, c);
    // The inverse of a nonzero element is its square.
    let inverse = multiply_elements(determinant, determinant);
    [[d, b], [c, a]].map(|row| row.map(|element| multiply_elements(inverse, element)))
}

fn combine_halves([first_factor, second_factor]: [u8; 2], bytes: &[u8], output: &mut [u8]) {
    let (first, second) = bytes.split_at(bytes.len() / 2);
    for (byte, (&first, &second)) in output.iter_mut().zip(first.iter().zip(second)) {
        *byte = multiply_byte(first_factor, first) ^ multiply_byte(second_factor, second);
    }
}

#[cfg(test)]
mod tests {
    use blindlist_link::{PlaintextTick, Shape};
    use blindlist_runtime::{Random, SeededRandom};
    use zerocopy::FromZeros;

    use super::*;

    fn create_fragments(layout: &FragmentLayout, member_index: usize, share: &[u8]) -> Vec<(usize, Vec<u8>)> {
        let tick = PlaintextTick::new(Shape { datagram_size: 1200, datagram_count: 4 }, |writer| {
            layout.write_share(writer, FragmentHeader::new_zeroed(), member_index, Some(share));
        });
        let frames = tick.iter_datagrams().flatten().map(|(_, body)| FragmentHeader::ref_from_prefix(body).unwrap());
        frames.map(|(header, fragment)| (header.fragment_index.into(), fragment.to_vec())).collect()
    }

    fn create_share(seed: u64, size: usize) -> Vec<u8> {
        let mut share = vec![0; size];
        SeededRandom::new(seed).fill_bytes(&mut share);
        share
    }

    #[test]
    fn any_two_of_four_coded_fragments_give_the_share_in_either_order() {
        let layout = FragmentLayout::new_coded(1696);
        for seed in 0..16 {
            let share = create_share(seed, 1696);
            let fragments = [0, 1].map(|member_index| create_fragments(&layout, member_index, &share)).concat();
            assert_eq!(fragments.len(), 4);
            for first in &fragments {
                for second in &fragments {
                    let mut partial = PartialShare::default();
                    for (index, fragment) in [first, second] {
                        partial.add_fragment(&layout, *index, fragment);
                    }
                    assert_eq!(partial.get_share(), (first.0 != second.0).then_some(&share[..]));
                }
            }
        }
    }

    #[test]
    fn malformed_fragments_are_ignored() {
        let share = create_share(1, 2000);
        for layout in [FragmentLayout::new_coded(2000), FragmentLayout::new_plain(2000, 3)] {
            let mut partial = PartialShare::default();
            for (index, fragment) in create_fragments(&layout, 1, &share) {
                assert_eq!(partial.get_share(), None);
                partial.add_fragment(&layout, index, &fragment[1..]);
                partial.add_fragment(&layout, index + 4, &fragment);
                partial.add_fragment(&layout, index + 250, &fragment);
                partial.add_fragment(&layout, index, &fragment);
            }
            assert_eq!(partial.get_share(), Some(&share[..]));
        }
    }
}
