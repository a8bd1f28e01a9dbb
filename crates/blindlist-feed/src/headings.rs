//! Tells a report, whose sections may link to harmless sites, from a plain list with stray words.

/// A section has fewer entries, unless its heading is set off from them.
const MAX_SECTION_ENTRIES: u64 = 100;

/// An unreadable line of a plain list that may be a heading.
pub(crate) struct Heading {
    pub line: u64,
    /// The entries before it.
    pub entry_index: u64,
    /// Whether its text is known to precede no threats.
    pub is_known: bool,
    /// Whether a capital, punctuation or its spacing sets it off from the entries.
    pub is_set_off: bool,
}

/// Whether a line follows a blank one, and whether the previous line with text does.
#[derive(Clone, Copy)]
pub(crate) struct Spacing {
    pub follows_blank_line: bool,
    pub previous_follows_blank_line: bool,
}

impl Spacing {
    pub const FILE_START: Self = Self { follows_blank_line: true, previous_follows_blank_line: false };

    /// Returns the spacing after `line`.
    pub fn pass_line(self, line: &[u8]) -> Self {
        if line.trim_ascii_start().is_empty() {
            Self { follows_blank_line: true, ..self }
        } else {
            Self { follows_blank_line: false, previous_follows_blank_line: self.follows_blank_line }
        }
    }

    /// Returns the spacing after the whole lines of `block`, of which it reads only the last ones.
    pub fn pass_block(self, block: &[u8]) -> Self {
        let text = block.trim_ascii_end();
        let start =
            text.iter().enumerate().rev().filter(|(_, byte)| **byte == b'\n').nth(1).map_or(0, |(index, _)| index + 1);
        block[start..].split_inclusive(|&byte| byte == b'\n').fold(self, Self::pass_line)
    }
}

/// Returns the line of the heading that makes a file with `entry_count` entries a report.
pub(crate) fn find_report_heading(headings: &[Heading], entry_count: u64) -> Option<u64> {
    let is_stray_word = |heading: &&Heading| {
        let section_start = if heading.is_known { heading.entry_index } else { 0 };
        !heading.is_set_off && entry_count >= section_start + MAX_SECTION_ENTRIES
    };
    let headings = Vec::from_iter(headings.iter().filter(|heading| !is_stray_word(heading)));
    let is_report = entry_count < MAX_SECTION_ENTRIES * headings.len() as u64;
    headings
        .iter()
        .find(|heading| heading.is_known)
        .or(headings.get(1).filter(|_| is_report))
        .map(|heading| heading.line)
}
