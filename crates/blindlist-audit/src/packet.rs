//! From a captured frame to the addresses and volume of its UDP datagrams or its TCP segment.

use std::net::{IpAddr, SocketAddr};

use etherparse::{
    EtherType, IpNumber, Ipv6ExtensionSlice, LaxNetSlice, LaxSlicedPacket, TcpHeaderSlice, UdpHeaderSlice,
};
use pcap_parser::Linktype;

use crate::{AuditError, Volume};

const UDP_HEADER_SIZE: usize = 8;
/// The cleartext start of a link datagram: flags with the format version, then a connection ID.
const LINK_PREFIX_SIZE: usize = 5;
const LINK_VERSION_MASK: u8 = 0xe0;
const LINK_SEALED_FLAG: u8 = 1;
/// The kernel's limit for one segmentation or receive offload packet.
const MAX_SEGMENT_COUNT: usize = 128;

/// One captured packet.
#[derive(Clone, Copy, Debug)]
pub struct UdpPacket {
    /// The sender's socket.
    pub source: SocketAddr,
    /// The receiver's socket.
    pub destination: SocketAddr,
    /// Its datagrams: several if it is an offload packet.
    pub volume: Volume,
    /// Whether it starts with a link datagram that no session has sealed.
    pub is_handshake: bool,
}

/// One captured TCP segment.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Segment {
    pub sequence: u32,
    pub payload_size: u32,
    pub is_syn: bool,
}

pub(crate) enum Packet {
    Udp(UdpPacket),
    /// With its source and destination.
    Tcp((SocketAddr, SocketAddr), Segment),
}

/// Returns `None` for anything but UDP or TCP, and for later fragments. `frame` may be truncated after those headers.
pub(crate) fn parse_frame(link_type: Linktype, frame: &[u8]) -> Result<Option<Packet>, AuditError> {
    let parse_cooked = |protocol_offset: usize, header_size: usize| {
        let protocol = u16::from_be_bytes(*frame.get(protocol_offset..)?.first_chunk()?);
        Some(LaxSlicedPacket::from_ether_type(EtherType(protocol), frame.get(header_size..)?))
    };
    let packet = match link_type {
        Linktype::ETHERNET => LaxSlicedPacket::from_ethernet(frame).ok(),
        Linktype::NULL | Linktype::LOOP => frame.get(4..).and_then(|packet| LaxSlicedPacket::from_ip(packet).ok()),
        Linktype::RAW | Linktype::IPV4 | Linktype::IPV6 => LaxSlicedPacket::from_ip(frame).ok(),
        Linktype::LINUX_SLL => parse_cooked(14, 16),
        Linktype::LINUX_SLL2 => parse_cooked(0, 20),
        Linktype(other) => return Err(AuditError::LinkType(other)),
    };
    Ok(packet.and_then(|packet| parse_transport(&packet)))
}

fn parse_transport(packet: &LaxSlicedPacket<'_>) -> Option<Packet> {
    let (source, destination, is_later_fragment, transport_size): (IpAddr, IpAddr, _, usize) = match packet
        .net
        .as_ref()?
    {
        LaxNetSlice::Ipv4(ip) => {
            let header = ip.header();
            (
                header.source_addr().into(),
                header.destination_addr().into(),
                header.fragments_offset().value() > 0,
                header.payload_len().unwrap_or(0).into(),
            )
        }
        LaxNetSlice::Ipv6(ip) => {
            let is_later_fragment = ip.extensions().clone().into_iter().any(
                |extension| matches!(extension, Ipv6ExtensionSlice::Fragment(header) if header.fragment_offset().value() > 0),
            );
            (
                ip.header().source_addr().into(),
                ip.header().destination_addr().into(),
                is_later_fragment,
                usize::from(ip.header().payload_length()).saturating_sub(ip.extensions().slice().len()),
            )
        }
        LaxNetSlice::Arp(_) => return None,
    };
    let ip_payload = packet.ip_payload().filter(|_| !is_later_fragment)?;
    if ip_payload.ip_number == IpNumber::TCP {
        let header = TcpHeaderSlice::from_slice(ip_payload.payload).ok()?;
        let payload_size = transport_size.checked_sub(header.slice().len())? as u32;
        let link = ((source, header.source_port()).into(), (destination, header.destination_port()).into());
        return Some(Packet::Tcp(
            link,
            Segment { sequence: header.sequence_number(), payload_size, is_syn: header.syn() },
        ));
    }
    let header =
        UdpHeaderSlice::from_slice(ip_payload.payload).ok().filter(|_| ip_payload.ip_number == IpNumber::UDP)?;
    let size = usize::from(header.length()).checked_sub(UDP_HEADER_SIZE)?;
    let captured = &ip_payload.payload[UDP_HEADER_SIZE..];
    let datagram_count = count_segments(captured, size) as u64;
    Some(Packet::Udp(UdpPacket {
        source: SocketAddr::new(source, header.source_port()),
        destination: SocketAddr::new(destination, header.destination_port()),
        volume: Volume { datagram_count, byte_count: size as u64 },
        is_handshake: captured
            .first()
            .is_some_and(|flags| flags & LINK_VERSION_MASK != 0 && flags & LINK_SEALED_FLAG == 0),
    }))
}

/// Returns how many datagrams an offload packet of `size` bytes holds, judging by the `captured` start of it.
///
/// A capture does not record the segment size, but the datagrams of a link repeat their cleartext prefix. A packet
/// whose second datagram is beyond the snapshot length counts as one.
fn count_segments(captured: &[u8], size: usize) -> usize {
    let get_prefix = |bytes: &[u8]| {
        let &[flags, connection_id @ ..] = bytes.first_chunk::<LINK_PREFIX_SIZE>()?;
        Some((flags & LINK_VERSION_MASK, connection_id))
    };
    let Some(expected) = get_prefix(captured).filter(|&(version, _)| version != 0) else { return 1 };
    let is_segment_count = |&count: &usize| {
        size.is_multiple_of(count) && size / count >= LINK_PREFIX_SIZE && {
            let mut prefixes = captured.chunks(size / count).skip(1).filter_map(get_prefix).peekable();
            prefixes.peek().is_some() && prefixes.all(|prefix| prefix == expected)
        }
    };
    (2..=MAX_SEGMENT_COUNT).rev().find(is_segment_count).unwrap_or(1)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_an_unsealed_link_datagram_is_a_handshake() {
        for (payload, expected) in
            [(&[0x30][..], true), (&[0x21], false), (&[0x31], false), (&[0], false), (&[], false)]
        {
            let mut frame = Vec::new();
            etherparse::PacketBuilder::ipv4([1; 4], [2; 4], 64).udp(1, 2).write(&mut frame, payload).unwrap();
            let packet = parse_frame(Linktype::RAW, &frame).unwrap();
            assert!(matches!(packet, Some(Packet::Udp(udp)) if udp.is_handshake == expected), "{payload:?}");
        }
    }
}
