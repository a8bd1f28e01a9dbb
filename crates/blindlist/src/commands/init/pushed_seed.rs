//! The checks of `init push --seed`, before and after the hosts receive the file.

use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use blindlist_deploy::site::{SeedOutcome, Site};
use blindlist_protocol::{Generation, Manifest, NodeId, ShortVersionId};
use blindlist_runtime::read_clock;
use blindlist_server::verify_seed_file;

use crate::commands::export::is_seed_file;
use crate::output::print_progress;

/// How far ahead of this machine's clock the signer of a repeated `init seed` may be.
const MAX_CLOCK_LEAD_SECONDS: u64 = 60;

/// Returns the version in the seed file `path`, if the nodes of `site` can import it.
pub fn read_seed_version(site: &Site, path: &Path) -> Result<ShortVersionId> {
    let describe_read = || format!("cannot read {}", path.display());
    ensure!(is_seed_file(path).with_context(describe_read)? && path.is_file(), "{} is not a seed file", path.display());
    let bytes = std::fs::read(path).with_context(describe_read)?;
    let (trust, describe_use) = (site.read_trust()?.1, || format!("cannot use the seed file {}", path.display()));
    let manifest = verify_seed_file(&trust, &bytes, read_clock().unix_seconds).with_context(describe_use)?;
    wait_for_issue_time(&manifest, trust.generation()).with_context(describe_use)?;
    print_progress(format_args!(
        "the seed file has version {} with {} records",
        manifest.number, manifest.record_count
    ));
    Ok(manifest.compute_id().into())
}

/// Returns once the clock has passed the number of a repeated `init seed`, which comes from its host's clock.
/// Until then, every start from that file would continue at the same number.
fn wait_for_issue_time(manifest: &Manifest, generation: &Generation) -> Result<()> {
    let has_clock_number = manifest.parent.number == 0 && manifest.number > generation.get_first_version_number();
    let lead_seconds = manifest.issue_time.checked_sub(read_clock().unix_seconds).filter(|_| has_clock_number);
    let Some(lead_seconds) = lead_seconds else { return Ok(()) };
    ensure!(
        lead_seconds <= MAX_CLOCK_LEAD_SECONDS,
        "its issue time is {lead_seconds} s ahead of this machine's clock, so version numbers could repeat; correct the \
         wrong clock, and if that is the publisher's, erase its data directory and repeat `init seed`"
    );
    std::thread::sleep(Duration::from_secs(lead_seconds + 1));
    Ok(())
}

/// Prints what each store and publisher did with the seed file. Fails unless they will continue from its version.
pub fn check_seed_outcomes(outcomes: &[(NodeId, Option<SeedOutcome>)]) -> Result<()> {
    let mut failures = Vec::new();
    for (node, outcome) in outcomes {
        match outcome {
            None => {
                failures.push(format!("{node} may lack the seed file; upgrade its host, which does not report that"))
            }
            Some(outcome) if outcome.is_failure() => failures.push(format!("{node} {outcome}")),
            Some(outcome) => print_progress(format_args!("{node} {outcome}")),
        }
    }
    ensure!(failures.is_empty(), "{} nodes did not take the seed file:\n{}", failures.len(), failures.join("\n"));
    let has_version = |(_, outcome): &(_, _)| matches!(outcome, Some(SeedOutcome::Stored | SeedOutcome::Present));
    ensure!(
        outcomes.is_empty() || outcomes.iter().any(has_version),
        "no node took the seed file, since all have later versions"
    );
    Ok(())
}
