//! Reads pcap and pcapng files into bursts of packets on each link.

use std::collections::BTreeMap;
use std::io::Read;
use std::net::SocketAddr;

use pcap_parser::{Block, Linktype, PcapBlockOwned, PcapError, create_reader};

use crate::AuditError;
use crate::packet::{Packet, Segment, UdpPacket, parse_frame};
use crate::ticks::Burst;

const READ_BUFFER_SIZE: usize = 4 << 20;

/// The UDP traffic of one or more capture files. Memory grows with the number of bursts, not of packets.
#[derive(Debug, Default)]
pub struct Capture {
    /// Bursts by source and destination.
    pub(crate) links: BTreeMap<(SocketAddr, SocketAddr), Vec<Burst>>,
    /// The TCP segments that open a connection or have a payload, with their times.
    pub(crate) streams: BTreeMap<(SocketAddr, SocketAddr), Vec<(f64, Segment)>>,
    pub(crate) packet_count: u64,
    pub(crate) ignored_packet_count: u64,
    /// Whether a file ended inside a packet record, as it does when the capturing program is killed.
    pub(crate) is_truncated: bool,
}

/// What is needed to interpret the packet records of one interface.
struct Interface {
    link_type: Linktype,
    units_per_second: f64,
    offset_seconds: f64,
}

impl Capture {
    /// Adds the packets of a pcap or pcapng stream.
    pub fn read_packets(&mut self, input: impl Read + Send) -> Result<(), AuditError> {
        let mut reader = create_reader(READ_BUFFER_SIZE, input).map_err(|error| self.create_format_error(error))?;
        let mut interfaces = Vec::new();
        loop {
            match reader.next() {
                Ok((size, block)) => {
                    self.add_block(block, &mut interfaces)?;
                    reader.consume(size);
                }
                Err(PcapError::Eof) => return Ok(()),
                Err(PcapError::UnexpectedEof) => break,
                Err(PcapError::Incomplete(_)) => {
                    let old_size = reader.data().len();
                    reader.refill().map_err(|error| self.create_format_error(error))?;
                    if reader.data().len() == old_size && old_size > 0 {
                        break;
                    }
                }
                Err(error) => return Err(self.create_format_error(error)),
            }
        }
        self.is_truncated = true;
        Ok(())
    }

    /// Adds one packet that was sent at `unix_seconds`.
    pub fn add_packet(&mut self, unix_seconds: f64, packet: UdpPacket) {
        self.packet_count += 1;
        let bursts = self.links.entry((packet.source, packet.destination)).or_default();
        let packet =
            Burst { start: unix_seconds, end: unix_seconds, volume: packet.volume, has_handshake: packet.is_handshake };
        if !bursts.last_mut().is_some_and(|last| last.try_merge(&packet)) {
            bursts.push(packet);
        }
    }

    fn add_block(&mut self, block: PcapBlockOwned<'_>, interfaces: &mut Vec<Interface>) -> Result<(), AuditError> {
        let (interface_index, seconds, units, frame) = match block {
            PcapBlockOwned::LegacyHeader(header) => {
                let units_per_second = if header.is_nanosecond_precision() { 1e9 } else { 1e6 };
                interfaces.push(Interface { link_type: header.network, units_per_second, offset_seconds: 0.0 });
                return Ok(());
            }
            PcapBlockOwned::NG(Block::SectionHeader(_)) => {
                interfaces.clear();
                return Ok(());
            }
            PcapBlockOwned::NG(Block::InterfaceDescription(description)) => {
                let exponent = i32::from(description.if_tsresol & 0x7f);
                let units_per_second = if description.if_tsresol & 0x80 == 0 { 10_f64 } else { 2.0 }.powi(exponent);
                let offset_seconds = description.ts_offset() as f64;
                interfaces.push(Interface { link_type: description.linktype, units_per_second, offset_seconds });
                return Ok(());
            }
            PcapBlockOwned::Legacy(packet) => (0, packet.ts_sec, u64::from(packet.ts_usec), packet.data),
            PcapBlockOwned::NG(Block::EnhancedPacket(packet)) => {
                let frame = packet.data.get(..packet.caplen as usize).unwrap_or(packet.data);
                (packet.if_id as usize, 0, u64::from(packet.ts_high) << 32 | u64::from(packet.ts_low), frame)
            }
            PcapBlockOwned::NG(_) => return Ok(()),
        };
        let interface =
            interfaces.get(interface_index).ok_or_else(|| self.create_format_error("undeclared interface"))?;
        let time = interface.offset_seconds + f64::from(seconds) + units as f64 / interface.units_per_second;
        match parse_frame(interface.link_type, frame)? {
            Some(Packet::Udp(packet)) => self.add_packet(time, packet),
            Some(Packet::Tcp(link, segment)) if segment.is_syn || segment.payload_size > 0 => {
                self.streams.entry(link).or_default().push((time, segment));
            }
            _ => self.ignored_packet_count += 1,
        }
        Ok(())
    }

    fn create_format_error(&self, reason: impl ToString) -> AuditError {
        let reason = reason.to_string().chars().take(100).collect();
        AuditError::Format { packet_count: self.packet_count + self.ignored_packet_count, reason }
    }
}
