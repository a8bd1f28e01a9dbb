//! `init site`, `init sign` and `init push`: a deployment from the output of `plan`. They combine the other steps.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Result, ensure};
use blindlist_deploy::config::read_toml;
use blindlist_deploy::map_in_parallel;
use blindlist_deploy::site::{DeploymentDirectory, KeyMode, RootKey, SiteOptions};
use blindlist_protocol::Party;
use blindlist_runtime::read_clock;

use super::pushed_seed::{SeedArguments, check_seed_outcomes};
use super::{
    DEFAULT_DELEGATION_DAYS, DEFAULT_DIRECTORY_DAYS, PartyArgument, RootKeyArgument, Validity, print_delegation,
    select_nodes,
};
use crate::commands::selection::NodeSelection;
use crate::output::{print_line, print_progress};

const DEFAULT_REMOTE_COMMAND: &str = "ssh -o BatchMode=yes -o ConnectTimeout=5 -o ServerAliveInterval=5 \"$BLINDLIST_HOST\" \
                                      sudo -u blindlist env -C /etc/blindlist";

#[derive(clap::Args)]
pub struct SiteArguments {
    /// The party
    #[arg(long, value_enum)]
    party: PartyArgument,
    /// The --output directory of `plan`
    #[arg(long, value_name = "DIR")]
    plan: PathBuf,
    /// The hosts' addresses, in the format of /etc/hosts [default: resolve their names]
    #[arg(long, value_name = "FILE")]
    addresses: Option<PathBuf>,
    /// The first port
    #[arg(long, value_name = "PORT", default_value_t = 20_000)]
    base_port: u16,
    /// Each host keeps its data in the subdirectory of DIR that has the site's name, g1 by default
    #[arg(long, value_name = "DIR", default_value = "/var/lib/blindlist")]
    data_root: PathBuf,
    /// A shell command that runs its arguments on $BLINDLIST_HOST, in the directory that holds the sites
    #[arg(long, value_name = "COMMAND", default_value = DEFAULT_REMOTE_COMMAND)]
    remote_command: String,
}

#[derive(clap::Args)]
pub struct SignArguments {
    #[command(flatten)]
    key: RootKeyArgument,
    /// Create the root key first
    #[arg(long)]
    new_root: bool,
    #[command(flatten)]
    validity: Validity,
}

#[derive(clap::Args)]
pub struct PushArguments {
    #[command(flatten)]
    seed: SeedArguments,
    /// Create new keys for nodes that have some
    #[arg(long)]
    rotate: bool,
    #[command(flatten)]
    nodes: NodeSelection,
}

pub fn create_site(site: &DeploymentDirectory, arguments: SiteArguments) -> Result<()> {
    let SiteArguments { party, plan, addresses: address_file, base_port, data_root, remote_command } = arguments;
    let options = SiteOptions { party: Party::ALL[party as usize], base_port, data_root, remote_command, address_file };
    let plan = site.create(&read_toml(&plan.join("spec.toml"))?, &read_toml(&plan.join("placement.toml"))?, options)?;
    print_line(format_args!("placed {} nodes on {} hosts", plan.iter_nodes().count(), plan.file.hosts.len()))
}

pub fn sign_site(site: &DeploymentDirectory, arguments: SignArguments) -> Result<ExitCode> {
    let (plan, key_path) = (site.read_plan()?, &arguments.key.root_key);
    let not_after = arguments.validity.get_not_after(DEFAULT_DELEGATION_DAYS)?;
    if arguments.new_root {
        print_line(format_args!(
            "root key of {}: {}",
            plan.file.party,
            site.create_root_key(plan.file.party, key_path)?
        ))?;
    }
    let key = RootKey::read(key_path)?;
    let revoked_nodes = site.list_revoked_nodes(&key, &plan)?;
    let nodes = Vec::from_iter(plan.iter_nodes().map(|(node, _)| node).filter(|node| !revoked_nodes.contains(node)));
    let delegations = site.sign_delegations(&key, &plan, &nodes, not_after)?;
    let path = site.sign_public_file(&key, &plan, arguments.validity.get_not_after(DEFAULT_DIRECTORY_DAYS)?)?;
    if !revoked_nodes.is_empty() {
        return Ok(report_partial_failure(format!(
            "{}: its key is revoked or replaced; once its host is trustworthy, fetch the host's key with `init push`, \
             or create another with --rotate\n\
             The other {} nodes and {} are signed.",
            Vec::from_iter(revoked_nodes.iter().map(ToString::to_string)).join(", "),
            delegations.len(),
            path.display()
        )));
    }
    delegations.iter().try_for_each(|delegation| print_delegation("signed", delegation))?;
    print_line(format_args!("wrote {}", path.display()))?;
    Ok(site.describe_deferred_requests(&nodes, &delegations).map_or(ExitCode::SUCCESS, report_partial_failure))
}

pub fn push_site(site: &DeploymentDirectory, arguments: PushArguments) -> Result<ExitCode> {
    let (plan, nodes) = select_nodes(site, &arguments.nodes)?;
    ensure!(plan.file.remote_command.is_some(), "site.toml has no remote_command; see `init site --help`");
    plan.check_placement()?;
    let awaited_files = site.list_awaited_files(&plan);
    ensure!(arguments.seed.seed.is_none() || awaited_files.is_empty(), "--seed needs the files {awaited_files:?}");
    if awaited_files.is_empty() {
        site.write_configuration(&plan)?;
        site.check_served_profiles(&plan)?;
        for party in Party::ALL {
            print_progress(format_args!("root key of {party}: {}", site.read_root(party)?));
        }
    } else {
        print_progress(format_args!("creating only keys; the configuration needs {awaited_files:?}"));
    }
    let seed = arguments.seed.read_seed(site, &plan)?;
    let key_mode = if arguments.rotate { KeyMode::Rotate } else { KeyMode::Keep };
    let hosts = plan.group_by_host(|node| nodes.contains(&node));
    let results = map_in_parallel(&hosts, |(host, nodes)| site.push_to_host(&plan, (host, nodes), key_mode, seed));
    let (mut failures, mut seed_outcomes) = (Vec::new(), Vec::new());
    for ((host, nodes), result) in hosts.iter().zip(results) {
        let states = result.map_err(|error| failures.push(format!("{host}: {error}"))).unwrap_or_default();
        for (node, state) in nodes.iter().zip(states) {
            let key = state.get_verifying_key();
            match state.not_after {
                Some(time) => print_line(format_args!("{node}: installed key {key}, valid until Unix time {time}")),
                None => print_line(format_args!("{node}: requested key {key}")),
            }?;
            seed_outcomes.extend(state.seed_outcome.map(|outcome| (*node, outcome)));
        }
    }
    let failure = (!failures.is_empty())
        .then(|| format!("{} of {} hosts were not updated:\n{}", failures.len(), hosts.len(), failures.join("\n")));
    if let Some(failure) = &failure {
        ensure!(failures.len() < hosts.len(), "{failure}");
    }
    check_seed_outcomes(&seed_outcomes, seed.is_some_and(|seed| seed.starts_restore))?;
    if awaited_files.is_empty() && plan.file.party == Party::Publisher {
        print_line(format_args!("wrote {}", site.write_client_file(read_clock().unix_seconds)?.display()))?;
    }
    Ok(failure.map_or(ExitCode::SUCCESS, report_partial_failure))
}

/// Prints `message`, and returns the exit code of a command that has done its work except for some hosts.
fn report_partial_failure(message: String) -> ExitCode {
    print_progress(format_args!("error: {message}"));
    ExitCode::FAILURE
}
