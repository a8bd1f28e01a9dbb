//! Percent-decoding and percent-encoding.

use std::borrow::Cow;

/// Percent-decodes `input` until no escape remains, in one pass.
///
/// A decoded byte can only complete an escape that ends at that byte, so the output is reduced like a stack. Each
/// reduction shortens it by two bytes, which bounds the total work by the input length.
pub(crate) fn decode_repeatedly(input: &[u8]) -> Cow<'_, [u8]> {
    if !input.contains(&b'%') {
        return Cow::Borrowed(input);
    }
    let mut output = Vec::with_capacity(input.len());
    for &byte in input {
        output.push(byte);
        while let Some(decoded) = decode_trailing_escape(&output) {
            output.truncate(output.len() - 3);
            output.push(decoded);
        }
    }
    Cow::Owned(output)
}

/// Percent-decodes each escape of `input`, but none that decoding produces.
pub(crate) fn decode_once(mut input: &[u8]) -> Vec<u8> {
    let mut output = Vec::with_capacity(input.len());
    while let Some(&byte) = input.first() {
        let decoded = input.get(..3).and_then(decode_trailing_escape);
        output.push(decoded.unwrap_or(byte));
        input = &input[if decoded.is_some() { 3 } else { 1 }..];
    }
    output
}

fn decode_trailing_escape(bytes: &[u8]) -> Option<u8> {
    let &[.., b'%', high, low] = bytes else { return None };
    u8::try_from(char::from(high).to_digit(16)? << 4 | char::from(low).to_digit(16)?).ok()
}

/// Appends `bytes`, encoding spaces, control bytes, non-ASCII bytes, `#` and `%`.
pub(crate) fn append_encoded(output: &mut String, bytes: &[u8]) {
    for &byte in bytes {
        if byte.is_ascii_graphic() && byte != b'#' && byte != b'%' {
            output.push(char::from(byte));
        } else {
            append_escape(output, byte);
        }
    }
}

/// Appends `byte` as `%XX`, in uppercase.
pub(crate) fn append_escape(output: &mut String, byte: u8) {
    const DIGITS: &[u8; 16] = b"0123456789ABCDEF";
    output.extend([b'%', DIGITS[usize::from(byte >> 4)], DIGITS[usize::from(byte & 15)]].map(char::from));
}
