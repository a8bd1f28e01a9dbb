//! The relay between a browser's native messaging and the agent's Unix socket.
//!
//! Both carry the messages of [`blindlist_api::agent_api`]; a frame of the browser has its size and an array of them.
//! The relay adds the events `connected` and `silence`. It measures the latter at the socket, where the browser's own
//! delays do not count.

use std::io::{self, BufRead, BufReader, Read, Write};
use std::net::{IpAddr, Shutdown};
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::Duration;

use blindlist_api::agent_api::{Command, Event, Request};
use blindlist_api::local_socket::{connect_socket, read_message, write_message};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

/// Fits the browser's longest URL, 2 MiB, with JSON escapes.
const MAX_FRAME_SIZE: u32 = 8 << 20;
/// The browser closes the port on a message above 1 MiB. The extension needs only the start of a URL or an expression.
const MAX_STRING_SIZE: usize = 1024;
/// Limits a frame of events to far less than 1 MiB.
const EVENT_BUFFER_SIZE: usize = 64 << 10;
/// The time in which further events can join a frame. A frame costs the browser far more than an event.
const BATCH_DELAY: Duration = Duration::from_micros(200);
const READ_TIMEOUT: Duration = Duration::from_secs(1);
/// An agent has hung after this many consecutive read timeouts. A suspension of the relay counts as at most one.
const MAX_TIMEOUT_COUNT: u32 = 5;

/// What a running agent does at once. A check is not among that, since it can wait for lookups.
#[derive(Default)]
struct PendingWork {
    /// A `watch_status` has no response yet.
    is_status_requested: AtomicBool,
    /// A write is in progress, behind which a `watch_status` could wait.
    is_writing: AtomicBool,
}

impl PendingWork {
    fn is_empty(&self) -> bool {
        !self.is_status_requested.load(Ordering::SeqCst) && !self.is_writing.load(Ordering::SeqCst)
    }
}

/// Reads from the agent, and writes `silence` to `output` at each read timeout while the agent hangs.
struct MonitoredReader<'a, R, W> {
    input: R,
    output: W,
    pending_work: &'a PendingWork,
}

impl<R: Read, W: Write> Read for MonitoredReader<'_, R, W> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let mut timeout_count = 0;
        loop {
            match self.input.read(buffer) {
                Err(error) if error.kind() == io::ErrorKind::Interrupted => continue,
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
                result => return result,
            }
            timeout_count = if self.pending_work.is_empty() { 0 } else { timeout_count + 1 };
            if timeout_count >= MAX_TIMEOUT_COUNT {
                let message = format!("no response within {:?}", MAX_TIMEOUT_COUNT * READ_TIMEOUT);
                write_frame(&mut self.output, &[json!({"event": "silence", "message": message})])?;
            }
        }
    }
}

#[derive(Serialize, Deserialize)]
#[serde(untagged)]
enum ExtensionMessage {
    Check(Request),
    Command(Command),
}

/// Relays between the standard streams and `api_socket`. The last event is an `error`, and the browser then closes.
pub fn relay_messages(api_socket: &Path) -> io::Result<()> {
    let mut output = io::stdout().lock();
    let message = match connect_socket(api_socket).map(|stream| relay_connection(&stream, &mut output)) {
        Err(error) => format!("the agent is not running: {error}"),
        Ok(Err(error)) => format!("the connection to the agent has failed: {error}"),
        Ok(Ok(())) => "the agent has closed the connection".to_owned(),
    };
    // Ignore the error: the browser has closed the port.
    let _ = write_frame(&mut output, &[Event::Error { message }]);
    // A browser whose write fails discards the unread events. Without `connected`, the extension would release requests.
    io::copy(&mut io::stdin(), &mut io::sink()).map(drop)
}

fn relay_connection(stream: &UnixStream, mut output: impl Write) -> io::Result<()> {
    write_frame(&mut output, &[json!({"event": "connected"})])?;
    let pending_work = Arc::new(PendingWork::default());
    let (request_stream, request_work) = (stream.try_clone()?, Arc::clone(&pending_work));
    // The end of either direction shuts the socket down, which ends the other.
    thread::Builder::new().name("requests".into()).spawn(move || {
        let _ = relay_requests(io::stdin().lock(), &request_stream, &request_work);
        request_stream.shutdown(Shutdown::Both)
    })?;
    relay_events(stream, output, &pending_work).and(stream.shutdown(Shutdown::Both))
}

fn relay_requests(mut input: impl BufRead, mut stream: &UnixStream, pending_work: &PendingWork) -> io::Result<()> {
    while !input.fill_buf()?.is_empty() {
        let mut lines = Vec::new();
        for mut message in read_frame(&mut input)? {
            match &mut message {
                ExtensionMessage::Check(Request { caller, .. }) => *caller = get_site(caller).to_owned(),
                ExtensionMessage::Command(Command::WatchStatus { .. }) => {
                    pending_work.is_status_requested.store(true, Ordering::SeqCst);
                }
                ExtensionMessage::Command(Command::Cancel { .. }) => {}
            }
            write_message(&mut lines, &message)?;
        }
        pending_work.is_writing.store(true, Ordering::SeqCst);
        stream.write_all(&lines)?;
        pending_work.is_writing.store(false, Ordering::SeqCst);
    }
    Ok(())
}

fn relay_events(stream: &UnixStream, output: impl Write, pending_work: &PendingWork) -> io::Result<()> {
    stream.set_read_timeout(Some(READ_TIMEOUT))?;
    let mut reader =
        BufReader::with_capacity(EVENT_BUFFER_SIZE, MonitoredReader { input: stream, output, pending_work });
    while let Some(event) = read_message::<Value>(&mut reader)? {
        let mut events = vec![event];
        thread::sleep(BATCH_DELAY);
        if rustix::io::ioctl_fionread(stream)? > 0 {
            reader.fill_buf()?;
        }
        while reader.buffer().contains(&b'\n') {
            events.extend(read_message::<Value>(&mut reader)?);
        }
        if events.iter().any(|event| event["event"] == "status") {
            pending_work.is_status_requested.store(false, Ordering::SeqCst);
        }
        events.iter_mut().for_each(truncate_strings);
        write_frame(&mut reader.get_mut().output, &events)?;
    }
    Ok(())
}

fn truncate_strings(value: &mut Value) {
    match value {
        Value::String(text) => text.truncate(text.floor_char_boundary(MAX_STRING_SIZE)),
        Value::Array(items) => items.iter_mut().for_each(truncate_strings),
        Value::Object(fields) => fields.values_mut().for_each(truncate_strings),
        Value::Null | Value::Bool(_) | Value::Number(_) => {}
    }
}

/// Returns the registrable domain of a host name, so that a site gets no more callers by using subdomains.
fn get_site(caller: &str) -> &str {
    psl::domain_str(caller).filter(|_| caller.parse::<IpAddr>().is_err()).unwrap_or(caller)
}

fn read_frame(input: &mut impl Read) -> io::Result<Vec<ExtensionMessage>> {
    let mut header = [0; 4];
    input.read_exact(&mut header)?;
    let size = u32::from_ne_bytes(header);
    if size > MAX_FRAME_SIZE {
        return Err(io::Error::other(format!("a message has {size} bytes; the maximum is {MAX_FRAME_SIZE}")));
    }
    let mut body = vec![0; size as usize];
    input.read_exact(&mut body)?;
    Ok(serde_json::from_slice(&body)?)
}

fn write_frame(output: &mut impl Write, event: &impl Serialize) -> io::Result<()> {
    let body = serde_json::to_vec(event)?;
    output.write_all(&[&(body.len() as u32).to_ne_bytes(), body.as_slice()].concat())?;
    output.flush()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn encode_frame(body: &str) -> Vec<u8> {
        [&(body.len() as u32).to_ne_bytes(), body.as_bytes()].concat()
    }

    #[test]
    fn callers_are_partitioned_by_site() {
        let cases = [
            ("a.b.example.co.uk", "example.co.uk"),
            ("a.user.github.io", "user.github.io"),
            ("192.0.2.1", "192.0.2.1"),
            ("[::1]", "[::1]"),
            ("#browser", "#browser"),
        ];
        for (caller, expected) in cases {
            let (stream, peer) = UnixStream::pair().unwrap();
            let frame = encode_frame(&format!(r#"[{{"id":1,"url":"a.test","caller":"{caller}"}}]"#));
            relay_requests(frame.as_slice(), &stream, &PendingWork::default()).unwrap();
            let request: Request = read_message(&mut BufReader::new(peer)).unwrap().unwrap();
            assert_eq!(request.caller, expected);
        }
    }

    #[test]
    fn queued_events_share_frames_in_their_order_and_below_the_limit_of_the_browser() {
        let (stream, mut peer) = UnixStream::pair().unwrap();
        let expected = Vec::from_iter((0..3000).map(|id| json!({"id": id, "event": "suspected"})));
        peer.write_all(String::from_iter(expected.iter().map(|event| format!("{event}\n"))).as_bytes()).unwrap();
        drop(peer);
        let (mut output, mut frames) = (Vec::new(), Vec::<Vec<Value>>::new());
        relay_events(&stream, &mut output, &PendingWork::default()).unwrap();
        let mut remainder = output.as_slice();
        while let Some((header, rest)) = remainder.split_first_chunk() {
            let body;
            (body, remainder) = rest.split_at(u32::from_ne_bytes(*header) as usize);
            assert!(body.len() <= 2 * EVENT_BUFFER_SIZE);
            frames.push(serde_json::from_slice(body).unwrap());
        }
        assert!(frames.len() < 10, "{} frames", frames.len());
        assert_eq!(frames.concat(), expected);
    }

    /// Fails with a timeout `self.0` times, and then ends.
    struct TimeoutReader(u32);

    impl Read for TimeoutReader {
        fn read(&mut self, _: &mut [u8]) -> io::Result<usize> {
            let Some(timeout_count) = self.0.checked_sub(1) else { return Ok(0) };
            self.0 = timeout_count;
            Err(io::ErrorKind::WouldBlock.into())
        }
    }

    fn count_silence_events(pending_work: &PendingWork, timeout_count: u32) -> usize {
        let mut reader = MonitoredReader { input: TimeoutReader(timeout_count), output: Vec::new(), pending_work };
        assert_eq!(reader.read(&mut [0]).unwrap(), 0);
        String::from_utf8_lossy(&reader.output).matches("silence").count()
    }

    #[test]
    fn silence_counts_only_between_a_forwarded_status_request_and_its_response() {
        let ((stream, mut peer), pending_work) = (UnixStream::pair().unwrap(), PendingWork::default());
        let send_frame = |body| relay_requests(encode_frame(body).as_slice(), &stream, &pending_work).unwrap();
        send_frame(r#"[{"id":1,"url":"a.test"}]"#);
        assert_eq!(count_silence_events(&pending_work, 100), 0);
        send_frame(r#"[{"command":"watch_status"}]"#);
        assert_eq!(count_silence_events(&pending_work, MAX_TIMEOUT_COUNT - 1), 0);
        assert_eq!(count_silence_events(&pending_work, MAX_TIMEOUT_COUNT + 1), 2);
        peer.write_all(b"{\"event\":\"status\"}\n").unwrap();
        peer.shutdown(Shutdown::Write).unwrap();
        relay_events(&stream, io::sink(), &pending_work).unwrap();
        assert_eq!(count_silence_events(&pending_work, 100), 0);
    }

    #[test]
    fn silence_counts_while_the_agent_does_not_read() {
        let ((stream, mut peer), pending_work) = (UnixStream::pair().unwrap(), PendingWork::default());
        let frame = encode_frame(&format!(r#"[{{"id":1,"url":"{}"}}]"#, "a".repeat(4 << 20)));
        rustix::net::sockopt::set_socket_send_buffer_size(&stream, 4096).unwrap();
        let event_count = thread::scope(|scope| {
            scope.spawn(|| relay_requests(frame.as_slice(), &stream, &pending_work));
            peer.read_exact(&mut [0]).unwrap();
            let event_count = count_silence_events(&pending_work, MAX_TIMEOUT_COUNT);
            drop(peer);
            event_count
        });
        assert_eq!(event_count, 1);
    }

    #[test]
    fn malformed_frames_are_errors() {
        let truncated = encode_frame(r#"{"id":1,"url":"a.test"}"#)[..10].to_vec();
        for frame in [truncated, encode_frame("[{}]"), u32::MAX.to_ne_bytes().to_vec(), vec![1]] {
            assert!(read_frame(&mut frame.as_slice()).is_err());
        }
    }
}
