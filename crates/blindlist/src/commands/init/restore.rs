//! `init restore`: one party's declaration of a restore. `docs/operations.md` has the procedure.

use std::path::PathBuf;

use anyhow::Result;
use blindlist_deploy::site::{DeploymentDirectory, RootKey};

use super::pushed_seed::{describe_restore, read_seed_manifest};
use crate::output::print_line;

#[derive(clap::Args)]
pub struct Arguments {
    /// Ask the party's nodes what they hold, and request the restore of this backup
    #[arg(long, value_name = "FILE", required_unless_present = "root_key")]
    seed: Option<PathBuf>,
    /// Request it although a node has a later version, or does not answer
    #[arg(long, requires = "seed")]
    discard_later_versions: bool,
    /// The lowest serial to use [default: that of a started restore of this backup, or else the next one]
    #[arg(long, value_name = "N", requires = "seed")]
    serial: Option<u16>,
    /// Offline: sign the request with this secret root key file
    #[arg(long, value_name = "FILE")]
    root_key: Option<PathBuf>,
}

pub fn declare_restore(site: &DeploymentDirectory, arguments: Arguments) -> Result<()> {
    let plan = site.read_plan()?;
    if let Some(path) = &arguments.seed {
        let (base, min_serial) = (read_seed_manifest(site, path)?, arguments.serial.unwrap_or(0));
        let request = site.request_restore(&plan, &base, min_serial, arguments.discard_later_versions)?;
        let description = describe_restore(&request.declaration);
        if request.is_started {
            print_line(format_args!("resuming {description}; only a higher --serial abandons its versions"))?;
        } else {
            print_line(format_args!("requested {description}"))?;
        }
    }
    if let Some(path) = &arguments.root_key {
        let (declaration, path) = site.sign_restore(&RootKey::read(path)?, plan.file.party)?;
        print_line(format_args!("signed {} in {}", describe_restore(&declaration), path.display()))?;
    }
    Ok(())
}
