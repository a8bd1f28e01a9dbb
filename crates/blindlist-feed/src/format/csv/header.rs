//! Finds the delimiter and the column names of a table.

use super::padding::PaddingRemover;
use super::{DELIMITERS, configure_reader};
use crate::ColumnName;
use crate::format::table::Role;
use crate::location::{parse_url, trim_padding};

/// The position and the columns of a header.
#[derive(Clone)]
pub(in crate::format) struct Header {
    /// 0 if the file has no header line.
    pub(super) line: u64,
    pub(super) delimiter: u8,
    /// A column without a name has its number, from 1.
    pub(super) names: Vec<String>,
    pub(super) location_index: usize,
    /// Without a header line, the fields of a comment or short line above the rows. They may be names or a title.
    pub(super) possible_names: Option<Vec<String>>,
}

impl Header {
    fn new(line: u64, delimiter: u8, mut names: Vec<String>, location_index: usize) -> Self {
        for (number, name) in (1..).zip(&mut names).filter(|(_, name)| name.is_empty()) {
            *name = format!("{number}");
        }
        Self { line, delimiter, names, location_index, possible_names: None }
    }

    /// Sets `possible_names` from the start of the file, `prefix`.
    pub fn with_possible_names(self, prefix: &str) -> Self {
        let lines = prefix.lines().map(|line| trim_padding(line).trim_start_matches(['#', ' ']));
        let records = lines.filter(|text| !text.is_empty()).map(|text| split_record(text, self.delimiter));
        let is_row =
            |fields: &Vec<String>| fields.len() > 1 && fields.get(self.location_index).is_some_and(is_location);
        let fields = records.take_while(|fields| !is_row(fields)).last();
        Self { possible_names: fields.filter(|fields| self.line == 0 && fields.len() > 1), ..self }
    }

    /// Parses `text`, which may be a comment, if it has several columns and names `url_column` or a location column.
    pub fn parse(text: &str, line: u64, next_line: &str, url_column: Option<&ColumnName>) -> Option<Self> {
        let text = Some(text.trim_start_matches(['#', ' '])).filter(|text| !text.contains("://"))?;
        DELIMITERS.into_iter().filter(|delimiter| text.as_bytes().contains(delimiter)).find_map(|delimiter| {
            let names = split_record(text, delimiter);
            let stated_index = names.iter().position(|name| url_column.is_some_and(|column| column.matches_name(name)));
            let stated_index = stated_index.filter(|&index| names[index].parse::<u16>().is_err());
            let index = stated_index.or_else(|| names.iter().position(|name| Role::from_name(name) <= Role::Value))?;
            // In the record `7,domain,lure.example` the word is an indicator's type.
            let has_location_below = || split_record(next_line, delimiter).get(index).is_some_and(is_location);
            (!is_data(&names) || has_location_below()).then(|| Self::new(line, delimiter, names, index))
        })
    }

    /// Returns a commented header with the delimiter of the record `text`, or `None` if the comment is prose. A
    /// spreadsheet that changes the delimiter leaves a commented header as it was.
    pub fn fit_to_record(&self, text: &str) -> Option<Self> {
        let is_fitting = |&delimiter: &u8| split_record(text, delimiter).len() == self.names.len();
        let delimiter = std::iter::once(self.delimiter).chain(DELIMITERS).find(is_fitting)?;
        Some(Self { delimiter, ..self.clone() })
    }

    /// Returns the header of a table whose names are unknown or absent, if more than `min_count` of the numbered `rows`
    /// have the same delimiter, and one has a location.
    pub fn infer_from_rows(rows: &[(u64, &str)], min_count: usize) -> Option<Self> {
        let count_rows = |delimiter: u8| rows.iter().filter(|(_, text)| text.as_bytes().contains(&delimiter)).count();
        b"\t|;, ".iter().filter(|&&delimiter| count_rows(delimiter) > min_count).find_map(|&delimiter| {
            let records = || rows.iter().map(|&(line, text)| (line, split_record(text, delimiter)));
            // Words are columns only after a location. Other text is prose.
            let column_count = if delimiter == b' ' { 1 } else { usize::MAX };
            let (_, record) =
                records().find(|(_, fields)| fields.len() > 1 && fields.iter().take(column_count).any(is_location))?;
            let first_record = records().find(|(_, fields)| {
                fields.len() == record.len() && fields.iter().filter(|field| !field.is_empty()).count() > 1
            });
            let last_index = records().rev().find_map(|(_, fields)| fields.iter().position(is_location))?;
            let header = first_record
                .filter(|(_, fields)| !is_data(fields) || delimiter != b' ' && is_irregular_header(fields, last_index));
            let (line, names) = header.unwrap_or((0, vec![String::new(); record.len()]));
            Some(Self::new(line, delimiter, names, record.iter().position(is_location)?))
        })
    }

    /// Returns numbered columns for the delimiter that the most `rows` have.
    pub fn infer_from_some_rows(rows: &[(u64, &str)]) -> Option<Self> {
        let count_rows = |delimiter: &u8| rows.iter().filter(|(_, text)| text.as_bytes().contains(delimiter)).count();
        let delimiter = b" ,;|\t".iter().copied().max_by_key(count_rows)?;
        let column_count = rows.iter().map(|(_, text)| split_record(text, delimiter).len()).max()?;
        (column_count > 1).then(|| Self::new(0, delimiter, vec![String::new(); column_count], 0))
    }
}

fn is_location(field: impl AsRef<str>) -> bool {
    parse_url(field.as_ref()).is_ok()
}

fn is_data(fields: &[String]) -> bool {
    fields.iter().any(|field| field.starts_with(|character: char| character.is_ascii_digit()) || is_location(field))
}

/// Returns whether `fields` are names, although some may resemble a host or start with a
/// digit, as `Lfd.Nr` and `1. Meldung` do. Later rows have their location at `location_index`.
fn is_irregular_header(fields: &[String], location_index: usize) -> bool {
    let is_word =
        |name: &String| !name.is_empty() && name.chars().all(|letter| letter.is_alphabetic() || letter == ' ');
    let is_value = |field: &String| field.contains("://") || !field.is_empty() && !field.contains(char::is_alphabetic);
    fields.get(location_index).is_some_and(is_word) && !fields.iter().any(is_value)
}

fn split_record(text: &str, delimiter: u8) -> Vec<String> {
    // Building a CSV reader takes tens of microseconds.
    if !text.contains('"') {
        let fields = text.split(char::from(delimiter)).filter(|field| delimiter != b' ' || !field.is_empty());
        return fields.map(|field| trim_padding(field).to_owned()).collect();
    }
    let reader = configure_reader(delimiter).from_reader(PaddingRemover::new(text.as_bytes(), delimiter));
    let record = reader.into_records().next().and_then(Result::ok).unwrap_or_default();
    record.iter().map(|field| trim_padding(field).to_owned()).collect()
}
