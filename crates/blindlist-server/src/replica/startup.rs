//! The jobs with which a store or publisher reads its data directory.

use blindlist_protocol::messages::replication::Ballot;
use blindlist_protocol::{Delegated, HistoryScope, Trust, VersionId, is_successor_number};
use blindlist_runtime::{Disk, ExitReason, Now};

use super::files::{FileKind, FileName, HistoryError, Staged};
use super::history::History;
use super::list::{List, ListSummary};
use super::load::Loader;
use super::peers::get_proposal;
use super::save_times::SaveTimes;
use super::seed::{SEED_FILE_NAME, SeedProof, unpack_seed_file};
use super::steps::RECENT_VERSION_COUNT;
use super::transfer::ReadFailure;

/// What the data directory holds.
pub(crate) struct Loaded {
    pub history: History,
    pub saved: u64,
    pub staged: Option<(Staged, Delegated<Ballot>)>,
    pub summary: ListSummary,
    pub damaged_files: Vec<ReadFailure>,
    pub save_times: SaveTimes,
    pub has_seed_file: bool,
}

/// Rebuilds the newest saved version in `output`, and stages the version of `ballot` if its file is usable.
///
/// Imports the seed file if there is neither.
pub(crate) fn load_directory(
    disk: &dyn Disk,
    trust: &Trust,
    scope: &HistoryScope,
    now: Now,
    output: &mut Option<List>,
    ballot: Option<Delegated<Ballot>>,
) -> Result<Loaded, ExitReason> {
    let describe_error = |error: HistoryError| error.to_exit_reason("cannot use the data directory");
    let loaded = load_files(disk, trust, output, ballot).map_err(describe_error)?;
    if loaded.saved > 0 || loaded.staged.is_some() {
        return Ok(loaded);
    }
    let describe_seed_error =
        |error: HistoryError| error.to_exit_reason(&format!("cannot import the file {SEED_FILE_NAME:?}"));
    let ballot = match unpack_seed_file(disk, trust, scope, now).map_err(describe_seed_error)? {
        None => return Ok(loaded),
        Some(SeedProof::Proposed(ballot)) => Some(*ballot),
        Some(SeedProof::Saved(_)) => None,
    };
    let mut seeded = load_files(disk, trust, output, ballot).map_err(describe_error)?;
    match seeded.damaged_files.pop() {
        Some((_, error)) if seeded.saved == 0 && seeded.staged.is_none() => Err(describe_seed_error(error)),
        _ => Ok(seeded),
    }
}

/// Replaces `list` by the version `saved` from the files, and stages `staged` if its file is valid.
///
/// Returns the summary, and whether it has staged that version.
pub(super) fn reload_list(
    disk: &dyn Disk,
    trust: &Trust,
    list: &mut Option<List>,
    saved: u64,
    staged: Option<(VersionId, FileKind)>,
) -> Result<(ListSummary, bool), ExitReason> {
    let mut loader = Loader::open(disk, trust).map_err(|error| error.to_exit_reason("cannot load the list again"))?;
    // The memory need not hold two lists.
    *list = None;
    if saved > 0 {
        let rebuilt = loader.rebuild_list(Some(saved), RECENT_VERSION_COUNT);
        let message = format!("cannot load version {saved} again from its files; a restart fetches it");
        *list = Some(rebuilt.ok_or(ExitReason::Temporary(message))?);
    }
    let is_staged = staged.and_then(|(version, kind)| loader.stage_version(list, version, kind)).is_some();
    Ok((list.as_ref().map(List::summarize).unwrap_or_default(), is_staged))
}

fn load_files(
    disk: &dyn Disk,
    trust: &Trust,
    output: &mut Option<List>,
    ballot: Option<Delegated<Ballot>>,
) -> Result<Loaded, HistoryError> {
    let mut loader = Loader::open(disk, trust)?;
    let mut list = loader.rebuild_list(None, RECENT_VERSION_COUNT);
    let saved = list.as_ref().map_or(0, |list| list.get_base_id().number);
    let staged = ballot.and_then(|ballot| {
        let id = get_proposal(&ballot)
            .map(|proposal| proposal.version)
            .filter(|id| is_successor_number(saved, id.number))?;
        let kind = FileKind::select_staged(saved);
        let (signed, file_size) = loader.stage_version(&mut list, id, kind)?;
        Some((Staged { id, signed, file: FileName::new(id, kind), file_size }, ballot))
    });
    let summary = list.as_ref().map(List::summarize).unwrap_or_default();
    *output = list;
    Ok(Loaded {
        history: loader.history,
        saved,
        staged,
        summary,
        damaged_files: loader.damaged_files,
        save_times: SaveTimes::read(disk),
        has_seed_file: disk.list_files()?.iter().any(|name| name == SEED_FILE_NAME),
    })
}
