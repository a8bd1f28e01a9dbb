//! The checks of `init push --seed`, before and after the hosts receive the file.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use blindlist_deploy::site::{DeploymentDirectory, PushedSeed, SeedOutcome, SitePlan};
use blindlist_protocol::{Manifest, NodeId, Party, RestoreDeclaration};
use blindlist_runtime::read_clock;
use blindlist_server::verify_seed_file;

use crate::commands::export::is_seed_file;
use crate::output::print_progress;

#[derive(clap::Args)]
pub struct SeedArguments {
    /// Give this seed file to the stopped nodes that have no version
    #[arg(long, value_name = "FILE")]
    pub seed: Option<PathBuf>,
    /// Start the restore of the seed file that all three parties have signed; it cannot be cancelled afterwards
    #[arg(long, requires = "seed")]
    restore: bool,
    /// Start it although a node has a later version, or does not answer
    #[arg(long, requires = "restore")]
    discard_later_versions: bool,
    /// Start it only if it has at least this serial
    #[arg(long, value_name = "N", requires = "restore")]
    serial: Option<u16>,
}

impl SeedArguments {
    /// Returns the seed file, if the nodes of `plan` may start from it.
    ///
    /// A publisher that starts from a backup would give the numbers of the lost versions to other lists, and one that
    /// only needs a copy gets it from the stores. So it takes a backup only in a restore.
    ///
    /// A store that starts in an abandoned history may never leave it. So outside a restore, a file that precedes the
    /// site's last signed restore is left out.
    pub fn read_seed(&self, site: &DeploymentDirectory, plan: &SitePlan) -> Result<Option<PushedSeed<'_>>> {
        let Some(path) = &self.seed else { return Ok(None) };
        let manifest = read_seed_manifest(site, path)?;
        let (version, name) = (manifest.compute_id(), path.display());
        let read_certificate = || site.read_history_certificate(|declaration| declaration.base == version);
        if self.restore {
            let certificate = read_certificate()?;
            let declaration = certificate
                .with_context(|| format!("{name}: no restore of it is declared; see `init restore`"))?
                .declaration;
            let (serial, min_serial) = (declaration.serial, self.serial.unwrap_or(0));
            ensure!(serial >= min_serial, "the signed restore has serial {serial}; expected at least {min_serial}");
            if !self.discard_later_versions {
                plan.check_restore(&declaration)?;
            }
            print_progress(format_args!("starting {}", describe_restore(&declaration)));
        } else if plan.file.party == Party::Publisher {
            ensure!(
                manifest.parent.number == 0 && read_certificate()?.is_none(),
                "{name} is a backup, which a publisher takes only with --restore; see `init restore`"
            );
        } else if let Ok(Some(certificate)) =
            site.read_history_certificate(|declaration| u32::from(declaration.serial) > manifest.get_history_serial())
        {
            print_progress(format_args!(
                "{name} is not used, since it precedes the signed restore with serial {}; the nodes refill from their peers",
                certificate.declaration.serial
            ));
            return Ok(None);
        }
        Ok(Some(PushedSeed {
            path,
            version: version.into(),
            starts_restore: self.restore,
            history_serial: manifest.get_history_serial(),
        }))
    }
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
///
/// With `starts_restore`, later versions belong to the history of that restore.
pub fn check_seed_outcomes(outcomes: &[(NodeId, SeedOutcome)], starts_restore: bool) -> Result<()> {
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
        starts_restore || outcomes.is_empty() || outcomes.iter().any(has_version),
        "no node took the seed file, since all have later versions"
    );
    Ok(())
}

pub fn describe_restore(RestoreDeclaration { serial, base, .. }: &RestoreDeclaration) -> String {
    format!("history {serial}, which continues from version {} ({})", base.number, base.digest)
}
