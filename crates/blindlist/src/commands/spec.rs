//! The options that determine a [`DeploymentSpec`].

use std::num::NonZeroUsize;
use std::path::PathBuf;

use anyhow::{Context, Result};
use blindlist_deploy::config::{LOOPBACK_DATAGRAM_SIZE, override_worker_layout, read_toml};
use blindlist_deploy::{Host, matches_pattern};
use blindlist_protocol::{DEFAULT_PREFILTER_BITS, DefaultLoad, DeploymentSpec, NodeId, Profile, WorkerLayout};
use blindlist_scan::Backend;
use toml::{Table, Value};

use crate::small_profile::fit_small_spec;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, clap::ValueEnum)]
pub enum ProfileArgument {
    /// Runs both operators on two cores
    #[default]
    Small,
    /// A 200 ms tick of 4,096 slots over 32 shards per operator
    Reference,
    /// A 30 s tick with one slot per client, a prefilter and a pool of whole-table workers
    Fleet,
}

impl From<ProfileArgument> for Profile {
    fn from(argument: ProfileArgument) -> Self {
        [Self::Small, Self::Reference, Self::Fleet][argument as usize]
    }
}

#[derive(clap::Args)]
pub struct WorkerArguments {
    /// Make each cell a pool of this many whole-table workers [default in profile fleet: 3, or chosen by `plan`]
    #[arg(long, value_name = "N", conflicts_with = "data_shards")]
    pool_workers: Option<NonZeroUsize>,
    /// Make each cell erasure-coded, with K workers of a partition whose answers suffice [default: the profile's]
    #[arg(long, value_name = "K")]
    data_shards: Option<NonZeroUsize>,
    /// The workers of the pool, or of a partition, that may be slow or dead [default: the profile's]
    #[arg(long, value_name = "M")]
    parity_shards: Option<usize>,
}

impl WorkerArguments {
    pub fn get_layout(&self) -> WorkerLayout {
        WorkerLayout {
            pool_workers: self.pool_workers.map(NonZeroUsize::get),
            data_shards: self.data_shards.map(NonZeroUsize::get),
            parity_shards: self.parity_shards,
        }
    }
}

#[derive(clap::Args)]
pub struct SpecArguments {
    /// The topology and the default load
    #[arg(long, value_enum, default_value_t)]
    pub profile: ProfileArgument,
    /// Give clients a prefilter
    #[arg(long)]
    prefilter: bool,
    /// 1, or in profile fleet 4: each slot then gives the decision and a quarter of the detail [default: 4 in profile fleet]
    #[arg(long, value_name = "N")]
    stripes: Option<u8>,
    /// The tick [default: the profile's]
    #[arg(long, value_name = "MS")]
    tick_ms: Option<u32>,
    /// The clients that one cell admits, the agent included [default: the profile's]
    #[arg(long, value_name = "N")]
    clients: Option<u32>,
    /// The slots of one cell in a tick, shared equally among its clients [default: the profile's]
    #[arg(long, value_name = "N")]
    slots_per_tick: Option<u32>,
    #[command(flatten)]
    workers: WorkerArguments,
    /// The largest UDP payload on server links [default: 60000 on loopback, 1400 between machines]
    #[arg(long, value_name = "BYTES")]
    datagram_size: Option<usize>,
    /// A TOML file whose fields replace those of the resulting public/spec.toml
    #[arg(long, value_name = "FILE")]
    spec: Option<PathBuf>,
    /// Replace one field of the spec, such as generation.freshness_ms=20000; may be repeated
    #[arg(long, value_name = "FIELD=VALUE")]
    set: Vec<String>,
}

impl SpecArguments {
    /// Returns the spec. `loopback_backend` is the scan kernel if all processes will run on this machine.
    pub fn create_spec(&self, max_records: u64, loopback_backend: Option<Backend>) -> Result<DeploymentSpec> {
        let profile = Profile::from(self.profile);
        let has_default_load = [self.tick_ms, self.clients, self.slots_per_tick].iter().all(Option::is_none);
        let mut spec = match loopback_backend {
            Some(backend) if profile == Profile::Small && has_default_load => fit_small_spec(max_records, backend)?,
            _ => {
                let DefaultLoad { tick_ms, client_count: default_clients, .. } = profile.get_default_load();
                let clients = self.clients.unwrap_or(default_clients);
                let slots = self.slots_per_tick.unwrap_or(profile.get_default_slot_count(clients));
                DeploymentSpec::with_load(profile, max_records, self.tick_ms.unwrap_or(tick_ms), clients, slots)?
            }
        };
        spec.set_stripe_count(profile, self.stripes.unwrap_or(profile.get_default_stripe_count()))?;
        if self.prefilter {
            spec.generation.prefilter_bits.get_or_insert(DEFAULT_PREFILTER_BITS);
        }
        let overrides = self.read_overrides()?;
        let settings_fields = overrides.get("settings").and_then(Value::as_table).cloned().unwrap_or_default();
        spec.set_worker_layout(profile, override_worker_layout(self.workers.get_layout(), &settings_fields))?;
        let settings = &mut spec.settings;
        let default_datagram_size =
            if loopback_backend.is_some() { LOOPBACK_DATAGRAM_SIZE } else { settings.datagram_size };
        settings.datagram_size = self.datagram_size.unwrap_or(default_datagram_size);
        apply_overrides(&spec, overrides)
    }

    /// Lowers the profile's `publisher_count` to the publishers that `hosts` name, unless an option sets it.
    pub fn fit_publishers<'a>(&self, spec: &mut DeploymentSpec, hosts: impl Iterator<Item = &'a Host>) -> Result<()> {
        if !self.read_overrides()?.contains_key("publisher_count") {
            let patterns: Vec<_> = hosts.flat_map(|host| &host.processes).collect();
            let is_placed = |&index: &usize| {
                patterns.iter().any(|pattern| matches_pattern(NodeId::new_publisher(index).into(), pattern))
            };
            spec.publisher_count = (1..spec.publisher_count).rfind(is_placed).unwrap_or(0) + 1;
        }
        Ok(())
    }

    pub fn read_overrides(&self) -> Result<Table> {
        let mut overrides = self.spec.as_deref().map(read_toml).transpose()?.unwrap_or_default();
        for assignment in &self.set {
            merge_tables(&mut overrides, assignment.parse().with_context(|| format!("invalid --set {assignment:?}"))?);
        }
        Ok(overrides)
    }
}

fn apply_overrides(spec: &DeploymentSpec, overrides: Table) -> Result<DeploymentSpec> {
    let mut table = Table::try_from(spec)?;
    merge_tables(&mut table, overrides);
    let spec: DeploymentSpec = table.try_into().context("invalid --spec or --set")?;
    spec.validate()?;
    Ok(spec)
}

fn merge_tables(destination: &mut Table, source: Table) {
    for (key, value) in source {
        match (destination.get_mut(&key), value) {
            (Some(Value::Table(destination)), Value::Table(source)) => merge_tables(destination, source),
            (_, value) => drop(destination.insert(key, value)),
        }
    }
}

#[cfg(test)]
mod tests {
    use blindlist_protocol::WorkerAssignment::{self, Coded, Pool};
    use clap::{Args, Command, FromArgMatches};

    use super::*;

    fn get_fleet_assignment(options: &str) -> WorkerAssignment {
        let words = ["spec", "--profile", "fleet"].into_iter().chain(options.split_whitespace());
        let matches = SpecArguments::augment_args(Command::new("spec")).get_matches_from(words);
        let arguments = SpecArguments::from_arg_matches(&matches).unwrap();
        arguments.create_spec(100_000, None).unwrap().settings.get_assignment()
    }

    #[test]
    fn fleet_is_a_pool_unless_an_option_or_the_spec_sets_data_shards() {
        for (options, worker_count, spare_count) in [
            ("", 3, 1),
            ("--parity-shards 3", 5, 3),
            ("--pool-workers 1", 1, 0),
            ("--pool-workers 30 --parity-shards 2", 30, 2),
            ("--set settings.pool_workers=7 --set settings.data_shards=1", 7, 1),
        ] {
            assert_eq!(get_fleet_assignment(options), Pool { partition_count: 4, worker_count, spare_count });
        }
        for options in ["--data-shards 8", "--set settings.data_shards=8"] {
            let expected = Coded { partition_count: 2, data_shard_count: 8, parity_shard_count: 2 };
            assert_eq!(get_fleet_assignment(options), expected);
        }
    }
}
