//! Results on stdout and progress on stderr. Unlike `println!`, nothing here panics when a stream is closed.

use std::fmt::{self, Display};
use std::io::{self, Write};

use anyhow::Result;
use serde::Serialize;

/// The reader of stdout has exited. `main` reports it by exit code only.
#[derive(Debug)]
pub struct ClosedOutput;

impl Display for ClosedOutput {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("stdout is closed")
    }
}

impl std::error::Error for ClosedOutput {}

/// Converts the error of a write to stdout.
pub fn convert_output_error(error: io::Error) -> anyhow::Error {
    match error.kind() {
        io::ErrorKind::BrokenPipe => ClosedOutput.into(),
        _ => anyhow::Error::new(error).context("cannot write to stdout"),
    }
}

/// Writes one line to stdout.
pub fn print_line(line: impl Display) -> Result<()> {
    writeln!(io::stdout(), "{line}").map_err(convert_output_error)
}

/// Writes `value` to stdout as one line of JSON.
pub fn print_json(value: &impl Serialize) -> Result<()> {
    print_line(serde_json::to_string(value)?)
}

/// Writes one line to stderr, if it is open.
pub fn print_progress(line: impl Display) {
    // One write, so that the line is not interleaved with those of other threads.
    let _ = io::stderr().write_all(format!("{line}\n").as_bytes());
}

/// Escapes the characters of untrusted `text` that could control a terminal or reorder what it displays.
pub fn escape_text(text: &str) -> String {
    let mut escaped = String::with_capacity(text.len());
    for character in text.chars() {
        match character {
            '"' | '\'' | '\\' => escaped.push(character),
            _ => escaped.extend(character.escape_debug()),
        }
    }
    escaped
}

/// Prints a binary file.
pub fn print_bytes(bytes: &[u8]) -> Result<()> {
    let mut output = io::stdout().lock();
    anyhow::ensure!(!io::IsTerminal::is_terminal(&output), "the output is binary; redirect stdout to a file");
    output.write_all(bytes).and_then(|()| output.flush()).map_err(convert_output_error)
}
