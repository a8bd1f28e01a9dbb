//! The relay between a browser's native messaging and the agent's Unix socket.
//!
//! Both carry the messages of [`blindlist_api::agent_api`]; a frame of the browser has its size and an array of them.

use std::io::{self, BufRead, BufReader, Read, Write};
use std::net::{IpAddr, Shutdown};
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::thread;
use std::time::Duration;

use blindlist_api::agent_api::{Command, Event, Request};
use blindlist_api::local_socket::{connect_socket, read_message, write_message};
use serde::{Deserialize, Serialize};
use serde_json::Value;

/// Fits the browser's longest URL, 2 MiB, with JSON escapes.
const MAX_FRAME_SIZE: u32 = 8 << 20;
/// The browser closes the port on a message above 1 MiB. The extension needs only the start of a URL or an expression.
const MAX_STRING_SIZE: usize = 1024;
/// Limits a frame of events to far less than 1 MiB.
const EVENT_BUFFER_SIZE: usize = 64 << 10;
/// The time in which further events can join a frame. A frame costs the browser far more than an event.
const BATCH_DELAY: Duration = Duration::from_micros(200);

#[derive(Serialize, Deserialize)]
#[serde(untagged)]
enum ExtensionMessage {
    Check(Request),
    Command(Command),
}

/// Relays between the standard streams and `api_socket` until either side closes.
pub fn relay_messages(api_socket: &Path) -> io::Result<()> {
    let mut output = io::stdout().lock();
    let result = connect_socket(api_socket).and_then(|stream| {
        let request_stream = stream.try_clone()?;
        thread::Builder::new().name("requests".into()).spawn(move || {
            // The shutdown ends the other direction, and the extension refuses its unanswered checks.
            let _ = relay_requests(io::stdin().lock(), &request_stream);
            request_stream.shutdown(Shutdown::Both)
        })?;
        relay_events(&stream, &mut output)
    });
    result.or_else(|error| {
        write_frame(&mut output, &[Event::Error { message: format!("the agent is not running: {error}") }])
    })
}

fn relay_requests(mut input: impl BufRead, mut stream: &UnixStream) -> io::Result<()> {
    while !input.fill_buf()?.is_empty() {
        let mut lines = Vec::new();
        for mut message in read_frame(&mut input)? {
            if let ExtensionMessage::Check(Request { caller, .. }) = &mut message {
                *caller = get_site(caller).to_owned();
            }
            write_message(&mut lines, &message)?;
        }
        stream.write_all(&lines)?;
    }
    Ok(())
}

fn relay_events(stream: &UnixStream, output: &mut impl Write) -> io::Result<()> {
    let mut reader = BufReader::with_capacity(EVENT_BUFFER_SIZE, stream);
    while let Some(event) = read_message::<Value>(&mut reader)? {
        let mut events = vec![event];
        thread::sleep(BATCH_DELAY);
        if rustix::io::ioctl_fionread(stream)? > 0 {
            reader.fill_buf()?;
        }
        while reader.buffer().contains(&b'\n') {
            events.extend(read_message::<Value>(&mut reader)?);
        }
        events.iter_mut().for_each(truncate_strings);
        write_frame(output, &events)?;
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
            relay_requests(frame.as_slice(), &stream).unwrap();
            let request: Request = read_message(&mut BufReader::new(peer)).unwrap().unwrap();
            assert_eq!(request.caller, expected);
        }
    }

    #[test]
    fn queued_events_share_frames_in_their_order_and_below_the_limit_of_the_browser() {
        let (stream, mut peer) = UnixStream::pair().unwrap();
        let expected = Vec::from_iter((0..3000).map(|id| serde_json::json!({"id": id, "event": "suspected"})));
        peer.write_all(String::from_iter(expected.iter().map(|event| format!("{event}\n"))).as_bytes()).unwrap();
        drop(peer);
        let (mut output, mut frames) = (Vec::new(), Vec::<Vec<Value>>::new());
        relay_events(&stream, &mut output).unwrap();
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

    #[test]
    fn malformed_frames_are_errors() {
        let truncated = encode_frame(r#"{"id":1,"url":"a.test"}"#)[..10].to_vec();
        for frame in [truncated, encode_frame("[{}]"), u32::MAX.to_ne_bytes().to_vec(), vec![1]] {
            assert!(read_frame(&mut frame.as_slice()).is_err());
        }
    }
}
