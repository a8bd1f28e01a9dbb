//! The checks of `init push --seed`, before and after the hosts receive the file.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use blindlist_deploy::site::{DeploymentDirectory, SeedOutcome};
use blindlist_protocol::{Manifest, NodeId, Party, RestoreDeclaration, ShortVersionId};
use blindlist_runtime::read_clock;
use blindlist_server::verify_seed_file;

use crate::commands::export::is_seed_file;
use crate::output::print_progress;

/// Returns the version in the seed file `path`, if the nodes of `party` may start from it.
///
/// A publisher that starts from a backup would give the numbers of the lost versions to other lists, and one that only
/// needs a copy gets it from the stores. So it takes a backup only in a declared restore.
pub fn read_seed_version(site: &DeploymentDirectory, party: Party, path: &Path) -> Result<ShortVersionId> {
    let manifest = read_seed_manifest(site, path)?;
    let version = manifest.compute_id();
    let certificate = site.read_history_certificate(|declaration| declaration.base == version)?;
    ensure!(
        certificate.is_some() || party != Party::Publisher || manifest.parent.number == 0,
        "{} is a backup, and no restore of it is declared; see `init restore`",
        path.display()
    );
    certificate
        .inspect(|certificate| print_progress(format_args!("starting {}", describe_restore(&certificate.declaration))));
    Ok(version.into())
}

/// Returns the manifest in the seed file `path`, if the nodes of `site` can import it.
pub fn read_seed_manifest(site: &DeploymentDirectory, path: &Path) -> Result<Manifest> {
    let describe_read = || format!("cannot read {}", path.display());
    ensure!(is_seed_file(path).with_context(describe_read)? && path.is_file(), "{} is not a seed file", path.display());
    let bytes = std::fs::read(path).with_context(describe_read)?;
    let (trust, describe_use) = (site.read_trust()?.1, || format!("cannot use the seed file {}", path.display()));
    let manifest = verify_seed_file(&trust, &bytes, read_clock().unix_seconds).with_context(describe_use)?;
    print_progress(format_args!(
        "the seed file has version {} with {} records",
        manifest.number, manifest.record_count
    ));
    Ok(manifest)
}

/// Prints what each store and publisher did with the seed file. Fails unless they will continue from its version.
pub fn check_seed_outcomes(outcomes: &[(NodeId, SeedOutcome)]) -> Result<()> {
    let mut failures = Vec::new();
    for (node, outcome) in outcomes {
        if outcome.is_failure() {
            failures.push(format!("{node} {outcome}"));
        } else {
            print_progress(format_args!("{node} {outcome}"));
        }
    }
    ensure!(failures.is_empty(), "{} nodes did not take the seed file:\n{}", failures.len(), failures.join("\n"));
    let has_version = |(_, outcome): &(_, _)| matches!(outcome, SeedOutcome::Stored | SeedOutcome::Present);
    ensure!(
        outcomes.is_empty() || outcomes.iter().any(has_version),
        "no node took the seed file, since all have later versions"
    );
    Ok(())
}

pub fn describe_restore(RestoreDeclaration { serial, base, .. }: &RestoreDeclaration) -> String {
    format!("history {serial}, which continues from version {} ({})", base.number, base.digest)
}
