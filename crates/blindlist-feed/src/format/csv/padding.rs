//! Removes the spaces that ThreatFox writes before a quoted field. The CSV parser would take its quotes as text.

use std::io::{self, Read};

#[derive(Clone, Copy, PartialEq, Eq)]
enum State {
    RecordStart,
    FieldStart,
    Unquoted,
    Quoted,
    /// After a quote that closes the field or is the first of a pair.
    AfterQuote,
    /// After a `#` and characters that a spreadsheet's error value has.
    ErrorValue,
    Comment,
}

/// Removes the spaces at the start of each field, and the quotes of comments, which need not be balanced.
pub(super) struct PaddingRemover<Reader> {
    reader: Reader,
    delimiter: u8,
    state: State,
}

impl<Reader> PaddingRemover<Reader> {
    pub fn new(reader: Reader, delimiter: u8) -> Self {
        Self { reader, delimiter, state: State::RecordStart }
    }

    /// Returns how many of the next `bytes` leave the state as it is.
    fn count_field_bytes(&self, bytes: &[u8]) -> usize {
        let end = match self.state {
            State::Quoted => bytes.iter().position(|&byte| byte == b'"'),
            State::Unquoted => bytes.iter().position(|&byte| byte == self.delimiter || byte == b'\n'),
            _ => Some(0),
        };
        end.unwrap_or(bytes.len())
    }

    /// Advances the state and returns whether `byte` is kept.
    fn accept_byte(&mut self, byte: u8) -> bool {
        self.state = match (self.state, byte) {
            (State::Quoted, b'"') => State::AfterQuote,
            (State::Quoted, _) => State::Quoted,
            (_, b'\n') => State::RecordStart,
            (State::RecordStart, b'#') | (State::ErrorValue, b'A'..=b'Z' | b'/' | b'0' | b'!' | b'?') => {
                State::ErrorValue
            }
            (State::ErrorValue, _) if byte == self.delimiter => State::FieldStart,
            (State::Comment | State::ErrorValue, b'"') => return false,
            (State::Comment | State::ErrorValue, _) => State::Comment,
            (State::RecordStart | State::FieldStart, b' ') => return false,
            (State::RecordStart | State::FieldStart | State::AfterQuote, b'"') => State::Quoted,
            _ if byte == self.delimiter => State::FieldStart,
            _ => State::Unquoted,
        };
        true
    }
}

impl<Reader: Read> Read for PaddingRemover<Reader> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        loop {
            let length = self.reader.read(buffer)?;
            let (mut index, mut kept_start, mut output_length) = (0, 0, 0);
            while index < length {
                let is_kept = self.accept_byte(buffer[index]);
                index += 1;
                if !is_kept {
                    buffer.copy_within(kept_start..index - 1, output_length);
                    output_length += index - 1 - kept_start;
                    kept_start = index;
                }
                index += self.count_field_bytes(&buffer[index..length]);
            }
            buffer.copy_within(kept_start..length, output_length);
            output_length += length - kept_start;
            // Returning 0 would signal the end of the input.
            if output_length > 0 || length == 0 {
                return Ok(output_length);
            }
        }
    }
}
