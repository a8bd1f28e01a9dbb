//! Unix sockets that only their owner can reach, and the JSON lines that they carry.

use std::fs::{self, File};
use std::io::{self, BufRead, Read, Write};
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileTypeExt;
use std::os::unix::net::{UnixListener, UnixStream};
use std::path::Path;

use rustix::net::{AddressFamily, SocketAddrUnix, SocketFlags, SocketType};
use serde::Serialize;
use serde::de::DeserializeOwned;

/// Fits a URL of the largest accepted size with every byte escaped.
pub const MAX_LINE_SIZE: u64 = 6 * blindlist_url::MAX_URL_BYTES as u64 + (1 << 16);
const LISTEN_BACKLOG: i32 = 1024;

/// Calls `operation` with a short alias of `path`, because a socket address holds only 108 bytes.
fn use_short_path<T>(path: &Path, operation: impl FnOnce(&Path) -> io::Result<T>) -> io::Result<T> {
    let path = std::path::absolute(path)?;
    let (Some(parent), Some(name)) = (path.parent(), path.file_name()) else {
        return Err(io::ErrorKind::InvalidInput.into());
    };
    let directory = File::open(parent)?;
    operation(&Path::new("/proc/self/fd").join(directory.as_raw_fd().to_string()).join(name))
}

/// Connects to the socket at `path`.
pub fn connect_socket(path: &Path) -> io::Result<UnixStream> {
    use_short_path(path, |path| UnixStream::connect(path))
}

/// Listens at `path` with mode 0600, replacing the socket of a process that has exited.
pub fn bind_socket(path: &Path) -> io::Result<UnixListener> {
    path.parent().map_or(Ok(()), fs::create_dir_all)?;
    let is_socket = fs::symlink_metadata(path).is_ok_and(|metadata| metadata.file_type().is_socket());
    if is_socket && connect_socket(path).is_err_and(|error| error.kind() == io::ErrorKind::ConnectionRefused) {
        fs::remove_file(path)?;
    }
    use_short_path(path, |path| {
        let socket = rustix::net::socket_with(AddressFamily::UNIX, SocketType::STREAM, SocketFlags::CLOEXEC, None)?;
        rustix::net::bind(&socket, &SocketAddrUnix::new(path)?)?;
        // No connection is possible before `listen`, so the mode from the umask is never in effect.
        rustix::fs::chmod(path, rustix::fs::Mode::from_raw_mode(0o600))?;
        rustix::net::listen(&socket, LISTEN_BACKLOG)?;
        Ok(socket.into())
    })
}

/// Reads one line of JSON, or returns `None` at the end of the stream.
pub fn read_message<T: DeserializeOwned>(reader: &mut impl BufRead) -> io::Result<Option<T>> {
    let mut line = Vec::new();
    let size = reader.take(MAX_LINE_SIZE).read_until(b'\n', &mut line)?;
    if size as u64 == MAX_LINE_SIZE {
        return Err(io::Error::new(io::ErrorKind::InvalidData, format!("a line exceeds {MAX_LINE_SIZE} bytes")));
    }
    (size > 0).then(|| Ok(serde_json::from_slice(&line)?)).transpose()
}

/// Writes `message` as one line of JSON.
pub fn write_message(writer: &mut (impl Write + ?Sized), message: &impl Serialize) -> io::Result<()> {
    let mut line = serde_json::to_vec(message)?;
    line.push(b'\n');
    writer.write_all(&line)
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::PermissionsExt;

    use super::*;

    #[test]
    fn socket_with_long_path_is_private_exclusive_and_replaceable() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("d".repeat(200)).join("api.sock");
        let listener = bind_socket(&path).unwrap();
        assert_eq!(fs::metadata(&path).unwrap().permissions().mode() & 0o777, 0o600);
        connect_socket(&path).unwrap();
        assert_eq!(bind_socket(&path).unwrap_err().kind(), io::ErrorKind::AddrInUse);
        // A child that another test forks may hold the descriptor until it executes; a shutdown affects that copy too.
        rustix::net::shutdown(&listener, rustix::net::Shutdown::Both).unwrap();
        drop(listener);
        bind_socket(&path).unwrap();
    }
}
