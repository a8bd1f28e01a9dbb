//! The choice of free loopback ports.

use std::fs::{File, OpenOptions};
use std::io;
use std::net::{Ipv4Addr, TcpListener, UdpSocket};
use std::ops::Range;
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};

use blindlist_runtime::{OsRandom, Random};

use crate::ClusterError;

/// Below Linux's default ephemeral range, where any socket could take the port of a stopped node.
const PORT_RANGE: Range<usize> = 10_000..32_768;

/// Returns the first of `port_count` consecutive ports that are free for both UDP and TCP.
///
/// A cursor that the user's processes share makes the search round-robin. A cluster that is starting or stopped has
/// bound none of its ports, and the cursor keeps them from other clusters until the range wraps.
pub fn find_free_ports(port_count: usize) -> Result<u16, ClusterError> {
    let cursor_file = lock_cursor_file().ok();
    let mut bytes = [0; 2];
    let mut start = match &cursor_file {
        Some(file) if file.read_exact_at(&mut bytes, 0).is_ok() => usize::from(u16::from_le_bytes(bytes)),
        _ => PORT_RANGE.start + OsRandom.next_below(PORT_RANGE.len() as u64) as usize,
    };
    for _ in 0..2 * PORT_RANGE.len() / port_count {
        if start < PORT_RANGE.start || start + port_count > PORT_RANGE.end {
            start = PORT_RANGE.start;
        }
        let end = start + port_count;
        if end <= PORT_RANGE.end && (start..end).all(|port| is_port_free(port as u16)) {
            // Without the cursor the ports are still free now, so a failed write is not an error.
            let _ = cursor_file.map(|file| file.write_all_at(&(end as u16).to_le_bytes(), 0));
            return Ok(start as u16);
        }
        start = end;
    }
    Err(ClusterError::InvalidRequest(format!("no {port_count} consecutive ports are free in {PORT_RANGE:?}")))
}

/// Returns a free port below 1024, or `None` without the privilege to bind one.
///
/// The search starts according to `agent_port`, so that clusters that have not bound their ports get different ones.
pub(crate) fn find_privileged_port(agent_port: u16) -> Option<u16> {
    // 283 ports, a prime number. Browsers block none of them, and the packaged socket unit has 983.
    let ports = 700..983;
    ports.clone().cycle().skip(agent_port.into()).take(ports.len()).find(|&port| is_port_free(port))
}

fn is_port_free(port: u16) -> bool {
    let address = (Ipv4Addr::LOCALHOST, port);
    UdpSocket::bind(address).is_ok() && TcpListener::bind(address).is_ok()
}

fn lock_cursor_file() -> io::Result<File> {
    let user_id = rustix::process::geteuid().as_raw();
    // Not in `TMPDIR`: processes with different values of it still share the ports.
    let path = format!("/tmp/blindlist-next-port-{user_id}");
    let flags = rustix::fs::OFlags::NOFOLLOW.bits() as i32;
    let file = OpenOptions::new().read(true).write(true).create(true).mode(0o600).custom_flags(flags).open(path)?;
    if file.metadata()?.uid() != user_id {
        return Err(io::ErrorKind::PermissionDenied.into());
    }
    file.lock()?;
    Ok(file)
}
