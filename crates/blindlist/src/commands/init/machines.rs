//! `init add-machine`, `init remove-machine` and `init remove-drained-groups`.

use std::collections::BTreeMap;
use std::net::IpAddr;

use anyhow::Result;
use blindlist_api::ApiError;
use blindlist_deploy::site::{DeploymentDirectory, NewMachine, SitePlan};

use crate::output::{print_line, print_progress};

#[derive(clap::Args)]
pub struct AddArguments {
    /// The name of the new host
    #[arg(value_name = "HOST")]
    name: String,
    /// The host's address [default: resolve its name]
    #[arg(long, value_name = "IP")]
    address: Option<IpAddr>,
    /// The host's zone, if the others have one
    #[arg(long)]
    zone: Option<String>,
    /// The index of the pool's cell [default: the first]
    #[arg(long, value_name = "INDEX")]
    cell: Option<usize>,
}

pub fn add_machine(site: &DeploymentDirectory, AddArguments { name, address, zone, cell }: AddArguments) -> Result<()> {
    edit_site(site, |plan| site.add_machine(plan, NewMachine { name, address, zone, cell_index: cell }))
}

/// Applies `edit`, and prints the name of each node that is on a host where it was not before.
pub fn edit_site(site: &DeploymentDirectory, edit: impl FnOnce(&SitePlan) -> Result<SitePlan, ApiError>) -> Result<()> {
    let previous = site.read_plan()?;
    let (plan, previous_hosts) = (edit(&previous)?, BTreeMap::from_iter(previous.iter_nodes()));
    for (node, host) in plan.iter_nodes().filter(|(node, host)| previous_hosts.get(node) != Some(host)) {
        print_progress(format_args!("{node} is now on host {host}"));
        print_line(node)?;
    }
    Ok(())
}
