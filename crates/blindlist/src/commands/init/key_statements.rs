//! `init revoke` and `init rotate-root`. `docs/keys.md` has the procedures.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use blindlist_deploy::site::{Revocation, RootKey, Site};
use blindlist_protocol::{Party, PublicKey};
use blindlist_runtime::read_clock;
use serde::Deserialize;
use serde::de::value::{Error, StrDeserializer};

use super::RootKeyArgument;
use crate::commands::selection::NodeSelection;
use crate::output::print_line;

#[derive(clap::Args)]
pub struct RevokeArguments {
    #[command(flatten)]
    root: RootKeyArgument,
    /// Also revoke this node key, as `init sign` has printed it
    #[arg(long = "key", value_name = "HEX", value_parser = parse_public_key)]
    keys: Vec<PublicKey>,
    /// Retire the root key that `init rotate-root` has replaced
    #[arg(long)]
    previous_root: bool,
    #[command(flatten)]
    nodes: NodeSelection,
}

#[derive(clap::Args)]
pub struct RotateRootArguments {
    #[command(flatten)]
    root: RootKeyArgument,
    /// The file for the new secret root key, which must not exist
    #[arg(long, value_name = "FILE")]
    new_root_key: PathBuf,
}

fn parse_public_key(text: &str) -> Result<PublicKey, Error> {
    PublicKey::deserialize(StrDeserializer::new(text))
}

pub fn revoke_keys(site: &Site, arguments: RevokeArguments) -> Result<()> {
    let RevokeArguments { root, keys, previous_root, nodes: selection } = arguments;
    let (plan, root) = (site.read_plan()?, RootKey::read(&root.root_key)?);
    let nodes = selection.resolve(&Vec::from_iter(plan.iter_nodes()))?.unwrap_or_default();
    ensure!(
        previous_root || !keys.is_empty() || !nodes.is_empty(),
        "expected a node, --host, --key or --previous-root"
    );
    let revocation = Revocation {
        keys: keys.into_iter().collect(),
        nodes,
        hosts: selection.host,
        retires_previous_root: previous_root,
    };
    let keys = site.revoke_keys(&root, &plan, revocation, read_clock().unix_seconds)?;
    keys.iter().try_for_each(|key| print_line(format_args!("revoked key {key}")))?;
    print_statement(site, plan.file.party)
}

pub fn rotate_root(site: &Site, arguments: RotateRootArguments) -> Result<()> {
    let party = site.read_plan()?.file.party;
    site.rotate_root(&RootKey::read(&arguments.root.root_key)?, party, &arguments.new_root_key)?;
    print_line(format_args!("root key of {party}: {}", site.read_root(party)?))?;
    print_statement(site, party)
}

fn print_statement(site: &Site, party: Party) -> Result<()> {
    let (path, serial) = (site.get_key_statement_file(party), site.read_key_statement(party)?.get_serial());
    print_line(format_args!("wrote {} with serial {serial}", path.display()))
}
