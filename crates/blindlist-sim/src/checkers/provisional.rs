//! P2 for provisional results: each is true of the prefilter or version behind it, and none is left out.

use blindlist_client::{CheckResult, CheckUpdate};
use blindlist_url::hash_expression;

use super::answers::find_matches;
use crate::ledger::Ledger;
use crate::workload::{PendingCheck, list_url_expressions};

/// Checks the provisional updates of a finished `check`. The generation's prefilter has prefixes of `prefix_bits`.
pub(crate) fn check_provisional_results(
    ledger: &Ledger,
    prefix_bits: Option<u8>,
    check: &PendingCheck,
    result: &CheckResult,
) -> Result<(), String> {
    let PendingCheck { url, provisional_updates: updates, .. } = check;
    let require =
        |condition, text| if condition { Ok(()) } else { Err(format!("{url} {text}: {updates:?}, then {result:?}")) };
    for (index, provisional) in updates.iter().enumerate() {
        if let CheckUpdate::FirstMatch { version, found } = &provisional.update {
            require(find_matches(ledger, url, *version)?.contains(found), "had a wrong first match")?;
            require(index + 1 == updates.len(), "had a provisional result after its first match")?;
        } else {
            // The prefilter may have advanced between the submission and the update.
            let filter_numbers = || check.filter_number.into_iter().chain(provisional.filter_number);
            let numbers = filter_numbers().min().unwrap_or(0)..=filter_numbers().max().unwrap_or(0);
            let has_match = |number| prefix_bits.is_some_and(|bits| has_prefix_match(ledger, url, number, bits));
            require(
                index == 0 && ledger.iter_numbers(numbers).any(has_match),
                "was suspected without a match of its prefilter",
            )?;
        }
    }
    let list_listed = |number| find_matches(ledger, url, number).into_iter().flatten().map(|found| found.expression);
    // The caller's cache may prove that the client's version does not list an expression.
    let may_be_removed = |expression: &String, number: u64| {
        let mut numbers = ledger.iter_numbers(check.version_number.unwrap_or(number).min(number)..);
        check.may_be_cached && numbers.any(|number| list_listed(number).all(|listed| listed != *expression))
    };
    if check
        .filter_number
        .is_some_and(|number| list_listed(number).any(|expression| !may_be_removed(&expression, number)))
    {
        let is_suspected =
            updates.first().is_some_and(|first| first.update == CheckUpdate::Suspected && first.is_immediate);
        require(is_suspected, "is in its client's prefilter and was not suspected at once")?;
    }
    match result {
        CheckResult::Refused { suspected, .. } => {
            require(*suspected != updates.is_empty(), "has a wrong suspected flag")
        }
        CheckResult::Listed { matches, .. } if matches.len() > 1 && !check.may_be_cached => {
            let has_first_match = updates.last().is_some_and(|last| last.update != CheckUpdate::Suspected);
            require(has_first_match, "needed several records and had no first match")
        }
        _ => Ok(()),
    }
}

/// Returns whether the version `number` has a record with the first `prefix_bits` of an expression of `url`.
fn has_prefix_match(ledger: &Ledger, url: &str, number: u64, prefix_bits: u8) -> bool {
    let get_prefix =
        |hash: &[u8; 32]| u64::from_be_bytes(std::array::from_fn(|index| hash[index])) >> (64 - prefix_bits);
    let prefixes = Vec::from_iter(list_url_expressions(url).iter().map(|text| get_prefix(&hash_expression(text))));
    ledger.get_list(number).is_some_and(|list| list.keys().any(|hash| prefixes.contains(&get_prefix(hash))))
}
