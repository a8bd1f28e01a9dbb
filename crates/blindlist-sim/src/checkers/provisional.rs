//! P2 for provisional results: each is true of the prefilter or version behind it, and none is left out.

use blindlist_client::{CheckResult, CheckUpdate, ThreatType};
use blindlist_protocol::LinkProfile;
use blindlist_url::hash_expression;

use super::answers::{check_freshness, find_matches, list_uncancelled_expressions};
use crate::ledger::Ledger;
use crate::workload::{PendingCheck, ProvisionalUpdate, list_url_expressions};

/// Checks the provisional updates of a finished `check`.
pub(crate) fn check_provisional_results(
    ledger: &Ledger,
    profile: &LinkProfile,
    check: &PendingCheck,
    result: &CheckResult,
) -> Result<(), String> {
    let PendingCheck { url, provisional_updates: updates, .. } = check;
    let require =
        |condition, text| if condition { Ok(()) } else { Err(format!("{url} {text}: {updates:?}, then {result:?}")) };
    for (index, provisional) in updates.iter().enumerate() {
        if let CheckUpdate::FirstMatch { version, found } = &provisional.update {
            require(
                find_matches(ledger, url, *version)?
                    .iter()
                    .any(|other| (&other.expression, other.threat_type) == (&found.expression, found.threat_type)),
                "had a wrong first match",
            )?;
            require(provisional.threat_type == Some(found.threat_type), "had a first match with two threat types")?;
            require(index + 1 == updates.len(), "had a provisional result after its first match")?;
        } else if updates.len() == 1
            && matches!(result, CheckResult::Refused { .. })
            && may_have_found_record(ledger, profile, check, provisional)
        {
            // The check has found a record, and was refused before it had ruled out an exception.
        } else {
            // The prefilter may have advanced between the submission and the update. A client that had none first takes
            // the mirror's snapshot, which may be of any earlier version.
            let filter_numbers = || [check.filter_number.unwrap_or(0)].into_iter().chain(provisional.filter_number);
            let numbers = filter_numbers().min().unwrap_or(0)..=filter_numbers().max().unwrap_or(0);
            let list_types = |number| list_prefix_types(ledger, url, number, profile.prefilter_bits);
            let threat_types = Vec::from_iter(ledger.iter_numbers(numbers).flat_map(list_types));
            require(index == 0 && !threat_types.is_empty(), "was suspected without a match of its prefilter")?;
            let has_type = provisional.threat_type.is_some_and(|threat_type| threat_types.contains(&threat_type));
            require(has_type, "was suspected of another threat than its prefilter has")?;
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
    let has_first_match = updates.last().is_some_and(|last| last.update != CheckUpdate::Suspected);
    match result {
        CheckResult::Refused { suspected, threat_type, verified_threat_type, .. } => {
            let reported_type = updates.last().and_then(|last| last.threat_type);
            let decided_type = reported_type.filter(|_| has_first_match);
            require(*verified_threat_type == decided_type, "has a wrong verified_threat_type")?;
            require(*threat_type == reported_type, "was refused with a wrong threat_type")?;
            require(*suspected != updates.is_empty(), "has a wrong suspected flag")
        }
        // Without the version's prefilter, the last lookup may be the one that rules out an exception.
        CheckResult::Listed { matches, version }
            if matches.len() > 1 && !check.may_be_cached && check.filter_number == Some(*version) =>
        {
            require(has_first_match, "needed several records and had no first match")
        }
        _ => Ok(()),
    }
}

/// Returns whether `check` may have found a record with the threat type of `provisional` before it knew the exceptions.
///
/// The record's version must have been fresh during the check, and not that of the prefilter, which has the exceptions.
fn may_have_found_record(
    ledger: &Ledger,
    profile: &LinkProfile,
    check: &PendingCheck,
    provisional: &ProvisionalUpdate,
) -> bool {
    let hashes = Vec::from_iter(list_url_expressions(&check.url).iter().map(|text| hash_expression(text)));
    ledger
        .iter_numbers(..)
        .filter(|&number| check_freshness(ledger, number, check.submit_time, profile.freshness()).is_ok())
        .filter(|&number| [check.filter_number, provisional.filter_number] != [Some(number); 2])
        .filter_map(|number| ledger.get_list(number))
        .flat_map(|list| hashes.iter().filter_map(|hash| list.get(hash)?.threat_type()))
        .any(|threat_type| provisional.threat_type == Some(threat_type))
}

/// Returns the threat type that the prefilter of the version `number` has for each uncancelled expression of `url`.
fn list_prefix_types(ledger: &Ledger, url: &str, number: u64, prefix_bits: Option<u8>) -> Vec<ThreatType> {
    let (Some(list), Some(prefix_bits)) = (ledger.get_list(number), prefix_bits) else { return Vec::new() };
    let get_prefix =
        |hash: [u8; 32]| u64::from_be_bytes(std::array::from_fn(|index| hash[index])) >> (64 - prefix_bits);
    let find_type = |expression: &String| {
        let prefix = get_prefix(hash_expression(expression));
        list.values()
            .filter(|record| get_prefix(record.hash()) == prefix)
            .filter_map(|record| record.threat_type())
            .min()
    };
    list_uncancelled_expressions(list, url).iter().filter_map(find_type).collect()
}
