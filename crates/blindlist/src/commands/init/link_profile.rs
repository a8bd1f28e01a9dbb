//! `init link-profile`: the publisher's part in a change of the link profile. `docs/operations.md` has the procedure.

use anyhow::Result;
use blindlist_deploy::site::{DeploymentDirectory, RootKey};
use blindlist_protocol::LinkProfiles;

use super::RootKeyArgument;
use crate::commands::resize::ProfileArguments;
use crate::output::print_line;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    key: RootKeyArgument,
    #[command(flatten)]
    profile: ProfileArguments,
    /// The share of the clients that choose the new profile while both operators list both
    #[arg(long, value_name = "PERCENT", default_value_t = 50, value_parser = clap::value_parser!(u8).range(..=100))]
    percent: u8,
    /// Drop the previous profile, once both operators have moved every group
    #[arg(long, conflicts_with_all = ["tick_ms", "stripes", "max_depth", "percent"])]
    finish: bool,
}

pub fn sign_link_profiles(site: &DeploymentDirectory, arguments: Arguments) -> Result<()> {
    let (key, present) = (RootKey::read(&arguments.key.root_key)?, site.read_link_profiles()?);
    let profiles = match arguments.profile.create_change().derive_profile(&present.newest) {
        Some(newest) => present.begin_change(newest, arguments.percent)?,
        None if present.previous.is_some() && arguments.finish => present.finish_change(),
        None if present.previous.is_some() && arguments.percent != present.newest_percent => {
            LinkProfiles { serial: present.serial + 1, newest_percent: arguments.percent, ..present.clone() }
        }
        None => present.clone(),
    };
    if profiles != present {
        print_line(format_args!("wrote {}", site.sign_link_profiles(&key, profiles.clone())?.display()))?;
    }
    profiles
        .iter()
        .try_for_each(|profile| print_line(format_args!("profile {}: {}", profile.serial, profile.describe())))
}
