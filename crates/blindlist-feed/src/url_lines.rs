//! Lists of URLs to look up, in the encodings and line endings that feeds may have.

use std::io::{self, BufRead, BufReader, Read};

use blindlist_url::MAX_URL_BYTES;

use crate::input::open_text;
use crate::location::{remove_quotes, trim_padding};

/// Returns each line of `reader` that is not blank, as soon as it is complete.
///
/// A line may hold any bytes. One that exceeds [`MAX_URL_BYTES`] is cut to a size that still exceeds it.
pub fn read_url_lines<'a>(reader: impl Read + 'a) -> io::Result<impl Iterator<Item = io::Result<Vec<u8>>> + 'a> {
    let mut text = BufReader::new(open_text(reader, u64::MAX, &|_| {})?);
    Ok(std::iter::from_fn(move || read_url_line(&mut text).transpose()))
}

fn read_url_line(text: &mut impl BufRead) -> io::Result<Option<Vec<u8>>> {
    loop {
        let mut line = Vec::new();
        if text.take(MAX_URL_BYTES as u64 + 1).read_until(b'\n', &mut line)? == 0 {
            return Ok(None);
        }
        // The UTF-16 decoder replaces an incomplete last character, which would become a part of the URL.
        if line.len() <= MAX_URL_BYTES && line.ends_with("\u{fffd}".as_bytes()) {
            return Err(io::Error::new(io::ErrorKind::UnexpectedEof, "the last line ends within a character"));
        }
        line.pop_if(|byte| *byte == b'\n');
        if line.len() > MAX_URL_BYTES {
            text.skip_until(b'\n')?;
            return Ok(Some(line));
        }
        let url = String::from_utf8(line)
            .map_or_else(|error| trim_latin1_padding(error.into_bytes()), |line| extract_url(line).into());
        if !url.trim_ascii().is_empty() {
            return Ok(Some(url));
        }
    }
}

/// Removes Latin-1 no-break spaces around an ASCII `line`. In other text the byte 0xA0 may be part of a character.
fn trim_latin1_padding(line: Vec<u8>) -> Vec<u8> {
    let text: String = line.iter().copied().map(char::from).collect();
    let url = text.trim_matches([' ', '\t', '\u{a0}']);
    if url.is_ascii() { extract_url(url.to_owned()).into() } else { line }
}

/// Removes what a spreadsheet or a web page leaves around a URL, and what would become part of its host.
fn extract_url(line: String) -> String {
    let value = trim_padding(&line);
    match remove_quotes(value) {
        Some(url) => url,
        // Canonicalisation ignores ASCII padding, so the result can repeat such a line as it is.
        None if value == line.trim_ascii() => line,
        None => value.to_owned(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn read_lines(bytes: &[u8]) -> Vec<Vec<u8>> {
        read_url_lines(bytes).unwrap().map(Result::unwrap).collect()
    }

    #[test]
    fn saved_forms_yield_the_same_urls() {
        let utf16: Vec<_> = "\u{feff}a.example\r\nb.example/é".encode_utf16().flat_map(u16::to_le_bytes).collect();
        let texts = [
            "a.example\rb.example/é\r",
            "\u{feff}a.example\r\n \r\n\u{feff}b.example/é",
            "a.example\u{a0}\n\u{a0}\n\u{200b} b.example/é\n",
            "\"a.example\"\n \"b.example/é\" \n",
        ];
        for bytes in texts.map(str::as_bytes).into_iter().chain([&utf16[..]]) {
            assert_eq!(read_lines(bytes), ["a.example".as_bytes(), "b.example/é".as_bytes()], "{bytes:?}");
        }
    }

    #[test]
    fn input_that_ends_within_a_utf16_code_unit_is_an_error() {
        let bytes: Vec<_> = "\u{feff}a.example\nb.example/x\n".encode_utf16().flat_map(u16::to_le_bytes).collect();
        let lines = read_url_lines(&bytes[..bytes.len() - 1]).unwrap().map(|line| line.map_err(|error| error.kind()));
        assert_eq!(Vec::from_iter(lines), [Ok(b"a.example".to_vec()), Err(io::ErrorKind::UnexpectedEof)]);
    }

    #[test]
    fn latin1_padding_is_removed() {
        assert_eq!(read_lines(b"a.example/x\xa0\n\xa0\nb/\x82\xa0\n"), [&b"a.example/x"[..], b"b/\x82\xa0"]);
    }

    #[test]
    fn only_lines_above_the_limit_are_cut() {
        for (size, expected) in [(0, 0), (1, 1), (100, 1)] {
            let lines = read_lines(&[&vec![b'a'; MAX_URL_BYTES + size][..], b"\r\n b/\xff"].concat());
            assert_eq!(lines[0].len(), MAX_URL_BYTES + expected);
            assert_eq!(lines[1..], [b" b/\xff"]);
        }
    }
}
