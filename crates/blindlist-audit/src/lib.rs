//! Checks from a packet capture that every link carries the same datagram count and bytes in every tick.
//!
//! The audit needs no key, configuration or counter of the audited system: it infers each link's tick and shape from
//! the capture. The module `link` has the rules, and `docs/testing.md` their limits.

#![forbid(unsafe_code)]

mod capture;
mod command;
mod grid;
mod join;
mod link;
mod packet;
mod plot;
mod report;
mod stream;
mod table;
mod ticks;

use std::io;
use std::path::PathBuf;

pub use capture::Capture;
pub use command::{AuditArgs, run_audit};
pub use packet::UdpPacket;
pub use plot::render_plot;
pub use report::{AuditOptions, Interval, LinkReport, Report, Verdict, Violation, ViolationKind};
pub use ticks::Volume;

/// Why an audit could not be run.
#[derive(Debug, thiserror::Error)]
pub enum AuditError {
    /// A file could not be read or written.
    #[error("{}: {source}", path.display())]
    File {
        /// The file.
        path: PathBuf,
        /// The cause.
        source: io::Error,
    },
    /// The input is not a capture, or is damaged.
    #[error("invalid pcap or pcapng data after {packet_count} packets: {reason}")]
    Format {
        /// Packets before the damage.
        packet_count: u64,
        /// The parser's message.
        reason: String,
    },
    /// The capture has a link-layer header that the audit cannot parse.
    #[error("unsupported link type {0}; expected Ethernet, loopback, raw IP or Linux cooked capture")]
    LinkType(i32),
}
