//! The STIX patterns that entries can represent: equality with URLs, names and addresses, joined by `OR`.

/// The object paths whose values are listed.
const LOCATION_PATHS: [&str; 7] = [
    "url:value",
    "domain-name:value",
    "hostname:value",
    "x-opencti-hostname:value",
    "ipv4-addr:value",
    "ipv6-addr:value",
    "network-traffic:dst_ref.value",
];

/// The object paths that `AND` may add to one location. An entry covers every port.
const ADDRESS_DETAIL_PATHS: [&str; 2] = ["network-traffic:dst_ref.type", "network-traffic:dst_port"];

#[derive(PartialEq)]
enum Token<'a> {
    /// An object path, an operator or a number.
    Word(&'a str),
    Text(String),
}

/// Returns the locations of which each one alone satisfies `pattern`, or `None` if it has any other condition on one.
/// Also returns whether it compares anything else.
pub(super) fn list_values(pattern: &str) -> Option<(Vec<String>, bool)> {
    let tokens = split_tokens(pattern)?;
    let is_connective = |token: &Token<'_>| matches!(token, Token::Word("AND" | "OR"));
    let (mut values, mut location_count, mut has_other_path) = (Vec::new(), 0, false);
    for comparison in tokens.split(is_connective) {
        let [Token::Word(path), Token::Word("=" | "IN"), operands @ ..] = comparison else { return None };
        if !LOCATION_PATHS.contains(path) {
            has_other_path |= !ADDRESS_DETAIL_PATHS.contains(path);
            // A qualifier or `FOLLOWEDBY` here would also restrict the other comparisons.
            operands.iter().skip(1).all(|operand| matches!(operand, Token::Text(_))).then_some(())?;
            continue;
        }
        location_count += 1;
        for operand in operands {
            let Token::Text(value) = operand else { return None };
            let prefix_length = if value.contains(':') { "/128" } else { "/32" };
            let address = value.strip_suffix(prefix_length).filter(|_| *path != "url:value");
            values.push(address.unwrap_or(value).to_owned());
        }
    }
    let is_conjunction = tokens.contains(&Token::Word("AND"));
    let is_narrower = is_conjunction && (location_count > 1 || has_other_path || tokens.contains(&Token::Word("OR")));
    (values.is_empty() || !is_narrower).then_some((values, has_other_path))
}

/// Omits brackets, parentheses and commas, which do not change the meaning of a pattern with one kind of connective.
fn split_tokens(mut text: &str) -> Option<Vec<Token<'_>>> {
    let is_separator = |character: char| character.is_whitespace() || "[](),".contains(character);
    let mut tokens = Vec::new();
    loop {
        text = text.trim_start_matches(is_separator);
        let (token, remainder) = match text.as_bytes() {
            [] => return Some(tokens),
            [b'\'', ..] => split_text(&text[1..])?,
            [b'=', ..] => (Token::Word("="), &text[1..]),
            _ => {
                let end = text.find(|character| is_separator(character) || character == '=').unwrap_or(text.len());
                // In `url:value!='x'` the word is not a known path.
                (Token::Word(&text[..end]), &text[end..])
            }
        };
        tokens.push(token);
        text = remainder;
    }
}

/// Splits `text` after the quote that ends its string literal. A backslash escapes the next character.
fn split_text(text: &str) -> Option<(Token<'_>, &str)> {
    let (mut value, mut characters) = (String::new(), text.chars());
    loop {
        match characters.next()? {
            '\'' => return Some((Token::Text(value), characters.as_str())),
            '\\' => value.push(characters.next()?),
            character => value.push(character),
        }
    }
}
