//! `init`: the keys and the configuration of one party of a real deployment. `docs/operations.md` gives the order.

mod deployment;
mod key_statements;
mod link_profile;
mod machines;
mod pushed_seed;
mod restore;
mod seed;

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Result, anyhow, ensure};
use blindlist_deploy::config::read_toml;
use blindlist_deploy::site::{DeploymentDirectory, KeyMode, RootKey, SiteFile, SitePlan, receive_request};
use blindlist_protocol::{Delegation, NodeId, Party};
use blindlist_runtime::read_clock;
use blindlist_table::MAX_RECORDS;
use clap::value_parser;

#[cfg(feature = "tools")]
pub use self::pushed_seed::describe_restore;
use super::selection::NodeSelection;
use super::spec::SpecArguments;
use crate::output::{print_json, print_line};

const SECONDS_PER_DAY: u64 = 24 * 3600;
const DEFAULT_DELEGATION_DAYS: u32 = 90;
const DEFAULT_DIRECTORY_DAYS: u32 = 365;

#[derive(clap::Args)]
pub struct Arguments {
    /// The site directory
    #[arg(long, global = true, default_value = ".")]
    dir: PathBuf,
    #[command(subcommand)]
    step: InitStep,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum PartyArgument {
    A,
    B,
    Publisher,
}

#[derive(clap::Args)]
struct RootKeyArgument {
    /// The party's secret root key file, outside the site directory
    #[arg(long, value_name = "FILE")]
    root_key: PathBuf,
}

#[derive(clap::Args)]
struct Validity {
    /// The days from now until the signature expires [default: 90 for a delegation, 365 for a directory]
    #[arg(long, value_name = "DAYS", value_parser = value_parser!(u32).range(1..=36_500))]
    valid_days: Option<u32>,
    /// The last Unix second of validity, instead of --valid-days
    #[arg(long, value_name = "TIME", conflicts_with = "valid_days", value_parser = value_parser!(u64).range(..1 << 40))]
    not_after: Option<u64>,
}

impl Validity {
    fn get_not_after(&self, default_days: u32) -> Result<u64> {
        let now = read_clock().unix_seconds;
        let days = u64::from(self.valid_days.unwrap_or(default_days));
        let not_after = self.not_after.unwrap_or(now + days * SECONDS_PER_DAY);
        ensure!(not_after > now, "--not-after is {not_after}; expected a Unix time after {now}");
        Ok(not_after)
    }
}

#[derive(clap::Subcommand)]
enum InitStep {
    /// Write the party's site.toml from the output of `plan`
    Site(deployment::SiteArguments),
    /// Configure the nodes, and send each host its files; the hosts create missing keys and install delegations
    Push(deployment::PushArguments),
    /// Offline: sign or renew every node's delegation, and the generation or the next directory
    Sign(deployment::SignArguments),
    /// Offline: revoke every key of the selected nodes, or the previous root key
    Revoke(key_statements::RevokeArguments),
    /// Offline: create the next root key, and sign it with the present one
    RotateRoot(key_statements::RotateRootArguments),
    /// Offline, publisher: begin or finish a change of the tick, the stripes or the depth
    LinkProfile(link_profile::Arguments),
    /// Request the restore of a backup, and sign that request offline
    Restore(restore::Arguments),
    /// Print the lines of site.toml for a further cell, placed like the first one on hosts named HOST-cINDEX
    Cell {
        /// The index of the cell
        index: u16,
        /// The hosts' addresses, in the format of /etc/hosts [default: resolve their names]
        #[arg(long, value_name = "FILE")]
        addresses: Option<PathBuf>,
    },
    /// Add a machine to a pool in site.toml, with a worker and its share of frontends; prints the nodes to start
    AddMachine(machines::AddArguments),
    /// Remove a pool's machine from site.toml, and move its frontends to other hosts; prints the nodes to start there
    RemoveMachine {
        /// The name of its host
        host: String,
    },
    /// Remove the drained_groups from site.toml, once their frontends have stopped
    RemoveDrainedGroups,
    /// On a host, through remote_command: execute one request of `init push` or `status`
    #[command(hide = true)]
    Receive,
    /// Offline: create the party's root key
    Root {
        /// The party
        #[arg(long, value_enum)]
        party: PartyArgument,
        #[command(flatten)]
        key: RootKeyArgument,
    },
    /// Offline, publisher: sign a configuration generation
    Generation {
        #[command(flatten)]
        key: RootKeyArgument,
        /// The number of the generation
        #[arg(long, default_value_t = 1, value_parser = value_parser!(u32).range(1..))]
        number: u32,
        /// The capacity of the table
        #[arg(long, value_name = "N", value_parser = value_parser!(u64).range(1..=MAX_RECORDS))]
        max_records: u64,
        #[command(flatten)]
        spec: Box<SpecArguments>,
    },
    /// Write the replication addresses that the other parties need
    Addresses,
    /// Offline, operator: sign the next directory of frontends
    Directory {
        #[command(flatten)]
        key: RootKeyArgument,
        #[command(flatten)]
        validity: Validity,
    },
    /// Write the configuration files of all nodes
    Configure,
    /// Print the names of the nodes
    Nodes {
        /// Only the frontends of the drained_groups
        #[arg(long)]
        drained: bool,
        #[command(flatten)]
        nodes: NodeSelection,
    },
    /// Operator: create the secret that its frontends share
    TicketKey,
    /// On the nodes' host: create missing node keys, and write a request for each node
    Keys {
        /// Create new keys for nodes that have some
        #[arg(long)]
        rotate: bool,
        #[command(flatten)]
        nodes: NodeSelection,
    },
    /// Offline: sign a delegation for each request, which also renews it
    Delegate {
        #[command(flatten)]
        key: RootKeyArgument,
        #[command(flatten)]
        validity: Validity,
        #[command(flatten)]
        nodes: NodeSelection,
    },
    /// On the nodes' host: put each delegation and its keys into the node's secret file
    Install {
        #[command(flatten)]
        nodes: NodeSelection,
    },
    /// Publisher: sign the first version as a seed file
    Seed(seed::Arguments),
    /// Write the clients' configuration file
    Client,
}

pub fn run(arguments: Arguments) -> Result<ExitCode> {
    let site = DeploymentDirectory::new(&arguments.dir);
    let print_path = |path: PathBuf| print_line(format_args!("wrote {}", path.display()));
    if matches!(arguments.step, InitStep::Addresses | InitStep::Configure) {
        site.read_plan()?.check_placement()?;
    }
    match arguments.step {
        InitStep::Site(arguments) => deployment::create_site(&site, arguments),
        InitStep::Push(arguments) => return deployment::push_site(&site, arguments),
        InitStep::Sign(arguments) => return deployment::sign_site(&site, arguments),
        InitStep::Revoke(arguments) => key_statements::revoke_keys(&site, arguments),
        InitStep::RotateRoot(arguments) => key_statements::rotate_root(&site, arguments),
        InitStep::LinkProfile(arguments) => link_profile::sign_link_profiles(&site, arguments),
        InitStep::Restore(arguments) => restore::declare_restore(&site, arguments),
        InitStep::Cell { index, addresses } => {
            print_line(site.read_plan()?.format_cell_hosts(index, addresses.as_deref())?)
        }
        InitStep::AddMachine(arguments) => machines::add_machine(&site, arguments),
        InitStep::RemoveMachine { host } => machines::edit_site(&site, |plan| site.remove_machine(plan, &host)),
        InitStep::RemoveDrainedGroups => machines::edit_site(&site, |plan| site.remove_drained_groups(plan)),
        InitStep::Receive => {
            print_json(&receive_request(&arguments.dir, std::io::stdin().lock(), read_clock().unix_seconds)?)
        }
        InitStep::Root { party, key } => {
            let party = Party::ALL[party as usize];
            print_line(format_args!("root key of {party}: {}", site.create_root_key(party, &key.root_key)?))
        }
        InitStep::Generation { key, number, max_records, spec: spec_arguments } => {
            let mut spec = spec_arguments.create_spec(max_records, None)?;
            if site.get_site_file().exists() {
                let file: SiteFile = read_toml(&site.get_site_file())?;
                spec_arguments.fit_publishers(&mut spec, file.hosts.values())?;
            }
            spec.generation.number = number;
            site.create_generation(&RootKey::read(&key.root_key)?, &spec)?.into_iter().try_for_each(print_path)
        }
        InitStep::Addresses => print_path(site.write_addresses(&site.read_plan()?)?),
        InitStep::Directory { key, validity } => {
            sign_directory(&site, &RootKey::read(&key.root_key)?, validity.get_not_after(DEFAULT_DIRECTORY_DAYS)?)
        }
        InitStep::Configure => configure_nodes(&site),
        InitStep::Nodes { drained, nodes } => {
            let (plan, nodes) = select_nodes(&site, &nodes)?;
            nodes.into_iter().filter(|&node| !drained || plan.is_drained(node)).try_for_each(print_line)
        }
        InitStep::TicketKey => print_path(site.create_ticket_key()?),
        InitStep::Keys { rotate, nodes } => select_nodes(&site, &nodes)?.1.into_iter().try_for_each(|node| {
            let key = site.request_delegation(node, if rotate { KeyMode::Rotate } else { KeyMode::Keep })?;
            print_line(format_args!("{node}: requested key {key}"))
        }),
        InitStep::Delegate { key, validity, nodes } => {
            let ((plan, nodes), key) = (select_nodes(&site, &nodes)?, RootKey::read(&key.root_key)?);
            let delegations =
                site.sign_delegations(&key, &plan, &nodes, validity.get_not_after(DEFAULT_DELEGATION_DAYS)?)?;
            delegations.iter().try_for_each(|delegation| print_delegation("signed", delegation))?;
            site.describe_deferred_requests(&nodes, &delegations).map_or(Ok(()), |message| Err(anyhow!(message)))
        }
        InitStep::Install { nodes } => select_nodes(&site, &nodes)?.1.into_iter().try_for_each(|node| {
            print_delegation("installed", &site.install_delegation(node, read_clock().unix_seconds)?)
        }),
        InitStep::Seed(arguments) => seed::write_seed_file(&site, arguments),
        InitStep::Client => print_path(site.write_client_file(read_clock().unix_seconds)?),
    }?;
    Ok(ExitCode::SUCCESS)
}

/// Returns the selected nodes, by default all.
fn select_nodes(site: &DeploymentDirectory, selection: &NodeSelection) -> Result<(SitePlan, Vec<NodeId>)> {
    let plan = site.read_plan()?;
    let nodes: Vec<_> = plan.iter_nodes().collect();
    let nodes = match selection.resolve(&nodes)? {
        Some(selected) => selected.into_iter().collect(),
        None => nodes.into_iter().map(|(node, _)| node).collect(),
    };
    Ok((plan, nodes))
}

fn sign_directory(site: &DeploymentDirectory, key: &RootKey, not_after: u64) -> Result<()> {
    let directory = site.sign_directory(key, &site.read_plan()?, not_after)?;
    print_line(format_args!("signed directory {}, valid until Unix time {not_after}", directory.serial))?;
    directory
        .groups
        .iter()
        .try_for_each(|group| print_line(format_args!("group {}: {:?}", group.index, group.frontends)))
}

fn configure_nodes(site: &DeploymentDirectory) -> Result<()> {
    let plan = site.read_plan()?;
    site.write_configuration(&plan)?;
    print_line(format_args!("configured {} nodes", plan.iter_nodes().count()))
}

fn print_delegation(action: &str, delegation: &Delegation) -> Result<()> {
    let Delegation { node, verifying_key, not_after, .. } = delegation;
    print_line(format_args!("{node}: {action} key {verifying_key}, valid until Unix time {not_after}"))
}
