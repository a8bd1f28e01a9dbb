//! The `site.toml` of one party, from the output of `plan`.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::path::{Path, PathBuf};

use blindlist_api::ApiError;
use blindlist_api::error::wrap_file_error;
use blindlist_protocol::{CellMembers, DeploymentSpec, NodeId, Party, Role};
use toml::Value;

use super::{DeploymentDirectory, SiteFile, SitePlan, check_absent, get_site_name};
use crate::config::{create_invalid_file_error, read_text, replace_toml};
use crate::durable_file::{PUBLIC_MODE, create_file};
use crate::placement::create_placement_error;
use crate::{Host, Placement};

/// The choices for a new site that `plan` does not make.
#[derive(Clone, Debug)]
pub struct SiteOptions {
    /// The owner of the site.
    pub party: Party,
    /// See [`SiteFile::base_port`].
    pub base_port: u16,
    /// The parent of each generation's [`SiteFile::data_root`].
    pub data_root: PathBuf,
    /// See [`SiteFile::remote_command`].
    pub remote_command: String,
    /// A file in the format of `/etc/hosts`, for hosts without an address. The default is to resolve their names.
    pub address_file: Option<PathBuf>,
}

impl DeploymentDirectory {
    /// Writes `site.toml` with the party's hosts of `placement`, the spec, the addresses and an operator's ticket key.
    pub fn create(
        &self,
        spec: &DeploymentSpec,
        placement: &Placement,
        options: SiteOptions,
    ) -> Result<SitePlan, ApiError> {
        let (path, party) = (self.get_site_file(), options.party);
        check_absent(&[&path])?;
        let own = placement.select_party(Some(party))?;
        if let Some(name) = own.hosts.keys().find(|&name| own.hosts[name].processes != placement.hosts[name].processes)
        {
            return Err(create_placement_error(format!("host {name} has processes of party {party} and of another")));
        }
        let file = SiteFile {
            data_root: options.data_root.join(get_site_name(spec)),
            remote_command: Some(options.remote_command),
            ..SiteFile::new(party, options.base_port, spec, pin_addresses(own, options.address_file.as_deref())?)
        };
        let plan = SitePlan::new(file, spec.clone())?;
        plan.check_placement()?;
        self.write_spec(spec)?;
        self.write_addresses(&plan)?;
        if party != Party::Publisher && !self.get_ticket_key_file().exists() {
            self.create_ticket_key()?;
        }
        // Last, so that the command can be repeated after a failure.
        create_file(&path, format_site_file(&plan.file).as_bytes(), PUBLIC_MODE)
            .map_err(wrap_file_error("write", &path))?;
        Ok(plan)
    }

    /// Writes the spec that all parties share.
    pub fn write_spec(&self, spec: &DeploymentSpec) -> Result<(), ApiError> {
        replace_toml(&self.get_public_file("spec"), spec)
    }
}

impl SitePlan {
    /// Returns the lines of `site.toml` that place cell `cell_index` like the first cell, on new hosts `HOST-cINDEX`.
    pub fn format_cell_hosts(&self, cell_index: u16, address_file: Option<&Path>) -> Result<String, ApiError> {
        let (settings, mut placement) = (&self.spec.settings, Placement::default());
        let [new, first] =
            [cell_index.into(), *self.file.cells.first().unwrap_or(&0)].map(|cell| CellMembers::new(&self.spec, cell));
        let has_any = |own: &[usize], other: &[usize]| own.iter().any(|index| other.contains(index));
        for members in &self.file.resized_cells {
            let cell = members.cell;
            if cell != new.cell && (has_any(&members.workers, &new.workers) || has_any(&members.groups, &new.groups)) {
                return Err(ApiError::InvalidRequest(format!(
                    "added machines of cell {cell} have the node names of cell {cell_index}; use a higher index"
                )));
            }
            if cell == first.cell
                && !(members.workers.starts_with(&first.workers) && members.groups.starts_with(&first.groups))
            {
                return Err(ApiError::InvalidRequest(format!(
                    "cell {cell} has lost machines, so it is no template; place the new cell in site.toml"
                )));
            }
        }
        for (node, host_name) in self.iter_nodes() {
            let count = match node.role {
                Role::Worker => settings.get_worker_count(),
                Role::Frontend => settings.get_frontend_count(&self.spec.create_link_profile()),
                Role::Store | Role::Publisher => continue,
            };
            if node.index as usize / count == self.file.cells[0] {
                let host = placement.hosts.entry(format!("{host_name}-c{cell_index}")).or_default();
                let index = usize::from(cell_index) * count + node.index as usize % count;
                host.processes.push(NodeId { index: index as u32, ..node }.to_string());
                (host.worker_threads, host.zone) =
                    (self.get_host(node).worker_threads, self.get_host(node).zone.clone());
            }
        }
        Ok(format_hosts(&pin_addresses(placement, address_file)?.hosts))
    }
}

/// Gives every host an address, so that the offline machine needs no resolver.
fn pin_addresses(mut placement: Placement, address_file: Option<&Path>) -> Result<Placement, ApiError> {
    let addresses = match address_file {
        Some(path) => {
            parse_address_file(&read_text(path)?).map_err(|message| create_invalid_file_error(path, message))?
        }
        None => placement.resolve_addresses()?.into_iter().map(|(name, ip)| (name.to_owned(), ip)).collect(),
    };
    for (name, host) in placement.hosts.iter_mut().filter(|(_, host)| host.address.is_none()) {
        let create_error = || ApiError::InvalidRequest(format!("the address file has no host {name}"));
        host.address = Some(*addresses.get(name).ok_or_else(create_error)?);
    }
    Ok(placement)
}

fn parse_address_file(text: &str) -> Result<BTreeMap<String, IpAddr>, String> {
    let mut addresses = BTreeMap::new();
    for (line, number) in text.lines().zip(1..) {
        let mut words = line.split('#').next().unwrap_or_default().split_whitespace();
        let Some(word) = words.next() else { continue };
        let ip = word.parse().map_err(|_| format!("line {number} starts with {word:?}; expected an IP address"))?;
        // As for the resolver, the first line of a name applies.
        words.for_each(|name| _ = addresses.entry(name.to_owned()).or_insert(ip));
    }
    Ok(addresses)
}

/// Puts the hosts last, so that a further host is an appended line.
fn format_site_file(file: &SiteFile) -> String {
    let SiteFile { party, base_port, expose_management, cells, .. } = file;
    let data_root = Value::from(file.data_root.display().to_string());
    let remote_command = Value::from(file.remote_command.clone().unwrap_or_default());
    format!(
        "party = \"{party}\"\nbase_port = {base_port}\ndata_root = {data_root}\nremote_command = {remote_command}\n\
         expose_management = {expose_management}\ncells = {cells:?}\ndrained_cells = []\n\n[hosts]\n{}\n",
        format_hosts(&file.hosts)
    )
}

fn format_hosts(hosts: &BTreeMap<String, Host>) -> String {
    let format_host = |(name, host): (&String, &Host)| {
        let is_bare_key = name.bytes().all(|byte| byte.is_ascii_alphanumeric() || byte == b'-');
        let key = if is_bare_key { name.clone() } else { Value::from(name.as_str()).to_string() };
        format!("{key} = {}", Value::try_from(host).expect("the host was read from TOML"))
    };
    hosts.iter().map(format_host).collect::<Vec<_>>().join("\n")
}
