//! The rows of `lookups.csv` and `faults.csv`.

use std::fs::File;
use std::path::Path;
use std::time::Duration;

use blindlist_protocol::{NodeId, Operator, Role};
use clap::ValueEnum;
use csv::StringRecord;
use serde::Serialize;

use crate::LoadError;
use crate::clock::MAX_OFFSET_MS;
use crate::error::wrap_file_error;

pub(super) const LOOKUP_COLUMNS: [&str; 3] = ["offset_ms", "client_index", "url"];
pub(super) const FAULT_COLUMNS: [&str; 6] = ["offset_ms", "action", "operator", "role", "index", "duration_ms"];

/// One link check.
pub struct Lookup {
    /// The time at which it is submitted.
    pub offset: Duration,
    /// The client that submits it.
    pub client_index: u32,
    /// The URL.
    pub url: Box<str>,
}

/// What a fault does to a process.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, ValueEnum)]
#[serde(rename_all = "lowercase")]
pub enum FaultAction {
    /// SIGKILL, and a restart at the end
    Kill,
    /// SIGSTOP, and SIGCONT at the end
    Pause,
    /// Like kill, and the data directory is erased
    Wipe,
    /// The process neither sends nor receives datagrams
    Partition,
}

/// One row of `faults.csv`.
#[derive(Clone, Copy, Debug)]
pub struct Fault {
    /// The start of the fault.
    pub offset: Duration,
    /// What happens to the process.
    pub action: FaultAction,
    /// The process. An index beyond the topology wraps.
    pub node: NodeId,
    /// The time until the fault is undone.
    pub duration: Duration,
}

pub(super) fn read_lookups(path: &Path, client_count: u32) -> Result<Vec<Lookup>, LoadError> {
    let mut previous_offset = Duration::ZERO;
    read_rows(path, &LOOKUP_COLUMNS, |row| {
        let offset = parse_milliseconds("offset_ms", &row[0])?;
        if offset < std::mem::replace(&mut previous_offset, offset) {
            return Err(format!("offset_ms {} is less than that of the previous row", &row[0]));
        }
        let client_index = row[1].trim().parse().ok().filter(|&index| index < client_count);
        let client_index =
            client_index.ok_or_else(|| format!("client_index is {:?}; expected 0 to {}", &row[1], client_count - 1))?;
        // The URL is the last column, so its commas need no quotes.
        let url = row.iter().skip(2).collect::<Vec<_>>().join(",").into();
        Ok(Lookup { offset, client_index, url })
    })
}

pub(super) fn read_faults(path: &Path) -> Result<Vec<Fault>, LoadError> {
    read_rows(path, &FAULT_COLUMNS, |row| {
        let action = FaultAction::from_str(row[1].trim(), true)
            .map_err(|_| format!("action is {:?}; expected kill, pause, wipe or partition", &row[1]))?;
        Ok(Fault {
            offset: parse_milliseconds("offset_ms", &row[0])?,
            action,
            node: parse_node(row[2].trim(), row[3].trim(), row[4].trim())?,
            duration: parse_milliseconds("duration_ms", &row[5])?,
        })
    })
}

fn parse_node(operator: &str, role: &str, index: &str) -> Result<NodeId, String> {
    let role = [Role::Publisher, Role::Store, Role::Worker, Role::Frontend]
        .into_iter()
        .find(|candidate| candidate.to_string().eq_ignore_ascii_case(role))
        .ok_or_else(|| format!("role is {role:?}; expected publisher, store, worker or frontend"))?;
    let index = if index.is_empty() && role == Role::Publisher { Ok(0) } else { index.parse::<u32>() }
        .map_err(|_| format!("index is {index:?}; expected a non-negative integer"))?;
    if role == Role::Publisher {
        return Ok(NodeId::new_publisher(index as usize));
    }
    let operator = Operator::BOTH
        .into_iter()
        .find(|candidate| candidate.to_string().eq_ignore_ascii_case(operator))
        .ok_or_else(|| format!("operator is {operator:?}; expected a or b"))?;
    Ok(NodeId::new(operator, role, index as usize))
}

/// Parses a possibly fractional number of milliseconds, to the microsecond.
pub(super) fn parse_milliseconds(name: &str, text: &str) -> Result<Duration, String> {
    let value = text.trim().parse::<f64>().ok().filter(|value| (0.0..=MAX_OFFSET_MS as f64).contains(value));
    let value = value.ok_or_else(|| format!("{name} is {text:?}; expected a number from 0 to {MAX_OFFSET_MS}"))?;
    Ok(Duration::from_micros((value * 1000.0).round() as u64))
}

/// Applies `parse_row` to each row that has at least `columns`. The header row is optional.
fn read_rows<T>(
    path: &Path,
    columns: &[&str],
    mut parse_row: impl FnMut(&StringRecord) -> Result<T, String>,
) -> Result<Vec<T>, LoadError> {
    let file = File::open(path).map_err(wrap_file_error("read", path))?;
    let mut reader = csv::ReaderBuilder::new().has_headers(false).flexible(true).from_reader(file);
    let (mut row, mut values) = (StringRecord::new(), Vec::new());
    let get_line = |position: Option<&csv::Position>| position.map_or(0, csv::Position::line);
    while reader
        .read_record(&mut row)
        .map_err(|error| LoadError::invalid_line(path, get_line(error.position()), error))?
    {
        let is_header = values.is_empty() && row.iter().map(str::trim).eq(columns.iter().copied());
        if is_header || row.as_slice().trim().is_empty() {
            continue;
        }
        let value = match row.len() {
            count if count < columns.len() => Err(format!("found {count} columns; expected {}", columns.join(","))),
            _ => parse_row(&row),
        };
        values.push(value.map_err(|message| LoadError::invalid_line(path, get_line(row.position()), message))?);
    }
    Ok(values)
}
