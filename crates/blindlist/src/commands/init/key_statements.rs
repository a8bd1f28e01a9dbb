//! `init revoke` and `init rotate-root`. `docs/keys.md` has the procedures.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use blindlist_deploy::site::{DeploymentDirectory, Revocation, RootKey};
use blindlist_protocol::{Digest, Party, PublicKey, VersionId};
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
    /// The newest saved version, as `versions newest` prints it; nodes accept it even if all its keys are revoked
    #[arg(long, value_name = "NUMBER:DIGEST", value_parser = parse_version_id)]
    saved_version: Option<VersionId>,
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

fn parse_version_id(text: &str) -> Result<VersionId> {
    let (number, digest) = text.split_once(':').context("expected NUMBER:DIGEST")?;
    Ok(VersionId { number: number.parse()?, digest: Digest::deserialize(StrDeserializer::<Error>::new(digest))? })
}

pub fn revoke_keys(site: &DeploymentDirectory, arguments: RevokeArguments) -> Result<()> {
    let RevokeArguments { root, keys, saved_version, previous_root, nodes: selection } = arguments;
    let (plan, root) = (site.read_plan()?, RootKey::read(&root.root_key)?);
    let nodes = selection.resolve(&Vec::from_iter(plan.iter_nodes()))?.unwrap_or_default();
    ensure!(
        previous_root || saved_version.is_some() || !keys.is_empty() || !nodes.is_empty(),
        "expected a node, --host, --key, --saved-version or --previous-root"
    );
    let revocation =
        Revocation { keys: keys.into_iter().collect(), nodes, saved_version, retires_previous_root: previous_root };
    site.revoke_keys(&root, &plan, &revocation)?;
    revocation.nodes.iter().try_for_each(|node| print_line(format_args!("revoked every key of {node}")))?;
    revocation.keys.iter().try_for_each(|key| print_line(format_args!("revoked key {key}")))?;
    print_statement(site, plan.file.party)
}

pub fn rotate_root(site: &DeploymentDirectory, arguments: RotateRootArguments) -> Result<()> {
    let party = site.read_plan()?.file.party;
    site.rotate_root(&RootKey::read(&arguments.root.root_key)?, party, &arguments.new_root_key)?;
    print_line(format_args!("root key of {party}: {}", site.read_root(party)?))?;
    print_statement(site, party)
}

fn print_statement(site: &DeploymentDirectory, party: Party) -> Result<()> {
    let (path, serial) = (site.get_key_statement_file(party), site.read_key_statement(party)?.get_serial());
    print_line(format_args!("wrote {} with serial {serial}", path.display()))
}
