//! The rules and rows of a file that cancel its other entries.

use std::collections::{HashMap, HashSet};

use crate::entry::Position;
use crate::error::quote_name;
use crate::exceptions::StatedException;
use crate::indicators::{IndicatorVersion, list_superseded_hashes};
use crate::{ConflictWinner, RefusalReason, SettingHint};

type Hash = [u8; 32];

/// Why a row may or may not withdraw its entry. It refuses the file only if another row lists that entry.
#[derive(Clone)]
pub(crate) enum Ambiguity {
    /// `row_filter` rejects the row, and this value of it is not in the vocabulary.
    RejectedValue { column: Box<str>, value: Box<str> },
    /// The row is a withdrawal in a table with times, so the listing may be newer.
    UnorderedWithdrawal,
}

impl Ambiguity {
    pub fn create_refusal(&self, line: u64) -> RefusalReason {
        let (cause, hint) = match self {
            Self::RejectedValue { column, value } => (
                format!(
                    "its value {} in column {} may withdraw it (a `row_filter` with `!=` states that it does not)",
                    quote_name(value),
                    quote_name(column)
                ),
                SettingHint::new("withdrawal_filter", column, "=VALUES_THAT_WITHDRAW"),
            ),
            Self::UnorderedWithdrawal => (
                "it withdraws it, and either may be newer (`withdrawal`, `first_row` or `last_row` can win)".into(),
                SettingHint::new("conflict_winner", "withdrawal", ""),
            ),
        };
        RefusalReason::ConflictingRows { line, cause, hint }
    }
}

/// What a file, or a contiguous part of it, states about its other rows.
#[derive(Default)]
pub(crate) struct Cancellations {
    pub exceptions: Vec<StatedException>,
    /// The hashes of exceptions and of `$badfilter` rules.
    pub ordinary: Vec<Hash>,
    /// The same with `$important`.
    pub important: Vec<Hash>,
    /// Blocking rules with `$important`, which only an important exception cancels.
    pub important_rules: Vec<Hash>,
    /// The withdrawn rows.
    pub withdrawals: Vec<(Hash, Position)>,
    /// If the order of the rows decides: the withdrawals, and with `true` the listings, in input order.
    ordered_rows: Vec<(Hash, bool)>,
    winner: Option<ConflictWinner>,
    /// With the line of each row.
    pub ambiguities: Vec<(Hash, u64, Ambiguity)>,
    pub versions: Vec<IndicatorVersion>,
}

impl Cancellations {
    pub fn append(&mut self, other: &mut Self) {
        self.exceptions.append(&mut other.exceptions);
        self.ordinary.append(&mut other.ordinary);
        self.important.append(&mut other.important);
        self.important_rules.append(&mut other.important_rules);
        self.withdrawals.append(&mut other.withdrawals);
        self.ordered_rows.append(&mut other.ordered_rows);
        self.winner = self.winner.or(other.winner);
        self.ambiguities.append(&mut other.ambiguities);
        self.versions.append(&mut other.versions);
    }

    pub fn add_withdrawals(&mut self, hashes: impl Iterator<Item = Hash>, position: Position) {
        for hash in hashes {
            self.withdrawals.push((hash, position));
            self.ordered_rows.push((hash, false));
        }
    }

    /// Records the listings of a file in which the first or the last row of an entry is the `winner`.
    pub fn add_listings(&mut self, hashes: impl Iterator<Item = Hash>, winner: ConflictWinner) {
        self.winner = Some(winner);
        self.ordered_rows.extend(hashes.map(|hash| (hash, true)));
    }

    /// Discards each withdrawal against which a listing wins.
    pub fn remove_superseded_withdrawals(&mut self) {
        if self.winner == Some(ConflictWinner::FirstRow) {
            self.ordered_rows.reverse();
        }
        let mut is_listed: HashMap<_, _> = self.withdrawals.iter().map(|&(hash, _)| (hash, false)).collect();
        for (hash, is_listing) in &self.ordered_rows {
            is_listed.entry(*hash).and_modify(|is_listed| *is_listed = *is_listing);
        }
        self.withdrawals.retain(|(hash, _)| !is_listed[hash]);
    }

    pub fn list_cancelled_hashes(&self) -> HashSet<&Hash> {
        let important_rules: HashSet<_> = self.important_rules.iter().collect();
        let rules = self.ordinary.iter().filter(|hash| !important_rules.contains(hash)).chain(&self.important);
        rules
            .chain(self.withdrawals.iter().map(|(hash, _)| hash))
            .chain(list_superseded_hashes(&self.versions))
            .collect()
    }
}
