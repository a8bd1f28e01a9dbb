//! `plan`: the machines, topology and bandwidth for a number of online clients.

mod comparison;
mod layout;
mod memory;
mod mirrors;
mod report;
mod traffic;

use std::num::{NonZeroU32, NonZeroUsize};
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, Result, ensure};
use blindlist_deploy::Placement;
use blindlist_deploy::config::read_toml;
use blindlist_protocol::{DefaultLoad, DeploymentSpec, Profile, STORE_COUNT, SlotKind};
use blindlist_runtime::count_cpus;
use blindlist_table::{MAX_RECORDS, MAX_STRIPE_COUNT};

use self::comparison::{Comparison, LayoutSummary, PriceArguments};
use self::layout::{CellDesign, Hardware, Layout};
use self::mirrors::MirrorArguments;
use self::report::Report;
use super::spec::{ProfileArgument, WorkerArguments};
use crate::capacity::measure_scan_rate;
use crate::cost_model::{DEFAULT_UTILIZATION, MAX_POOL_SIZE, get_layout_costs};
use crate::machine::select_backend;
use crate::output::{print_json, print_line, print_progress};

#[derive(clap::Args)]
pub struct Arguments {
    /// The clients that are online at the same time
    #[arg(long, value_name = "N", default_value = "1000000")]
    clients: NonZeroU32,
    /// The capacity of the table
    #[arg(long, value_name = "N", default_value_t = 16_000_000, value_parser = clap::value_parser!(u64).range(1..=MAX_RECORDS))]
    records: u64,
    /// The workers, deadline and frontend redundancy
    #[arg(long, value_enum, default_value = "fleet")]
    profile: ProfileArgument,
    /// 1, or in profile fleet 4: each slot then gives the decision and a quarter of the detail [default: 4 in profile fleet]
    #[arg(long, value_name = "N")]
    stripes: Option<u8>,
    /// The tick [default: the profile's]
    #[arg(long, value_name = "MS")]
    tick_ms: Option<u32>,
    /// The slots of each client in a tick [default: the profile's]
    #[arg(long, value_name = "N")]
    slots_per_client: Option<NonZeroU32>,
    #[command(flatten)]
    workers: WorkerArguments,
    /// The largest UDP payload on server links [default: 1400]
    #[arg(long, value_name = "BYTES")]
    datagram_size: Option<usize>,
    /// The machines of each operator [default: the fewest that suffice]
    #[arg(long, value_name = "N")]
    machines: Option<NonZeroUsize>,
    /// Spread each party over this many zones, at least 3, and size for the loss of one
    #[arg(long, value_name = "N", default_value_t = 1)]
    zones: usize,
    /// The publishers, of which one leads [default: 3 in profile fleet or with --zones, otherwise 1]
    #[arg(long, value_name = "N")]
    publishers: Option<NonZeroUsize>,
    /// The CPUs of one machine [default: this machine's]
    #[arg(long, value_name = "N")]
    machine_cpus: Option<NonZeroUsize>,
    /// The rate of one CPU in table terabytes times slots per second with these --stripes, parity not counted [default: measured here]
    #[arg(long, value_name = "TB_PER_S")]
    scan_rate: Option<f64>,
    /// The largest share of a machine's CPUs to plan for, with the spare machines down
    #[arg(long, value_name = "SHARE", default_value_t = DEFAULT_UTILIZATION)]
    utilization: f64,
    /// The megabytes per second that one machine may send; the default is 80% of 10 Gbit/s
    #[arg(long, value_name = "MB_PER_S", default_value = "1000")]
    send_rate: NonZeroU32,
    #[command(flatten)]
    mirrors: MirrorArguments,
    #[command(flatten)]
    prices: PriceArguments,
    /// Write spec.toml and placement.toml for `init site` or `cluster generate` to this directory
    #[arg(long, value_name = "DIR")]
    output: Option<PathBuf>,
    /// The number of the generation in spec.toml
    #[arg(long, value_name = "N", default_value = "1")]
    generation: NonZeroU32,
    /// Print one JSON object
    #[arg(long)]
    json: bool,
}

impl Arguments {
    fn create_spec(&self, stripe_count: u8) -> Result<DeploymentSpec> {
        let profile = Profile::from(self.profile);
        let DefaultLoad { tick_ms, client_count: default_clients, slots_per_tick: default_slots } =
            profile.get_default_load();
        let slots_per_client = self.slots_per_client.map_or(default_slots / default_clients, NonZeroU32::get);
        let mut spec =
            DeploymentSpec::with_load(profile, self.records, self.tick_ms.unwrap_or(tick_ms), 1, slots_per_client)?;
        spec.set_stripe_count(profile, stripe_count)?;
        spec.set_worker_layout(profile, self.workers.get_layout())?;
        spec.settings.datagram_size = self.datagram_size.unwrap_or(spec.settings.datagram_size);
        spec.generation.number = self.generation.get();
        let default_count = if self.zones > 1 { STORE_COUNT } else { spec.publisher_count };
        spec.publisher_count = self.publishers.map_or(default_count, NonZeroUsize::get);
        ensure!(self.zones == 1 || spec.publisher_count > 1, "--publishers is 1; with --zones, expected at least 2");
        spec.validate()?;
        Ok(spec)
    }

    /// Returns the machines' figures for `spec`, and measures its scan unless `--scan-rate` gives that of `chosen`.
    fn get_hardware(&self, spec: &DeploymentSpec, chosen: &DeploymentSpec) -> Result<Hardware> {
        let [own, given] = [spec, chosen].map(|spec| get_layout_costs(&spec.generation).relative_scan_rate);
        let scan_rate = match self.scan_rate {
            Some(terabytes) => terabytes * 1e12 * (own / given),
            None => {
                let stripe_count = spec.generation.get_stripe_count();
                print_progress(format_args!("measuring the scan of --stripes {stripe_count} on {} CPUs", count_cpus()));
                measure_scan_rate(spec, select_backend(None)?, count_cpus())?
            }
        };
        ensure!(scan_rate.is_normal() && scan_rate > 0.0, "--scan-rate must be a positive number");
        Ok(Hardware {
            cpu_count: self.machine_cpus.map_or_else(count_cpus, NonZeroUsize::get),
            scan_rate,
            utilization: self.utilization,
            send_rate: f64::from(self.send_rate.get()) * 1e6,
        })
    }

    fn list_designs(&self, spec: &DeploymentSpec) -> Result<Vec<CellDesign>> {
        CellDesign::list_designs(spec.clone(), self.profile.into(), self.workers.get_layout(), self.zones)
    }

    /// Returns the layout with `stripe_count` on the machines of `--machines` if they suffice, or else on the fewest.
    fn choose_alternative(&self, stripe_count: u8, chosen: &DeploymentSpec) -> Result<Layout> {
        let spec = self.create_spec(stripe_count)?;
        let (designs, hardware) = (self.list_designs(&spec)?, self.get_hardware(&spec, chosen)?);
        let choose_layout = |machine_count| Layout::choose(&designs, self.clients.get(), hardware, machine_count);
        let layout = self.machines.and_then(|count| choose_layout(Some(count.get())).ok());
        layout.filter(Layout::is_sufficient).map_or_else(|| choose_layout(None), Ok)
    }

    /// Returns the summary of `layout`, and with located slots that of the other stripe count.
    fn compare_layouts(&self, layout: &Layout) -> Comparison {
        let has_stripes = layout.spec.generation.get_slot_kind() == SlotKind::Located;
        let summarize = |stripe_count: u8| {
            if stripe_count == layout.spec.generation.get_stripe_count() {
                return Some(LayoutSummary::new(layout, &self.prices));
            }
            let other = has_stripes.then(|| self.choose_alternative(stripe_count, &layout.spec))?;
            let other = other.inspect_err(|error| print_progress(format_args!("--stripes {stripe_count}: {error}")));
            Some(LayoutSummary::new(&other.ok()?, &self.prices))
        };
        Comparison([1, MAX_STRIPE_COUNT].into_iter().filter_map(summarize).collect())
    }
}

/// Exits with 1 if the given machines cannot serve the clients.
pub fn run(arguments: Arguments) -> Result<ExitCode> {
    let utilization = arguments.utilization;
    ensure!(utilization > 0.0 && utilization <= 1.0, "--utilization is {utilization}; expected above 0 and at most 1");
    let zone_count = arguments.zones;
    ensure!(
        zone_count == 1 || (STORE_COUNT..=MAX_POOL_SIZE).contains(&zone_count),
        "--zones is {zone_count}; expected 1, or {STORE_COUNT} to {MAX_POOL_SIZE}, since each store needs its own"
    );
    arguments.prices.validate()?;
    let spec = arguments
        .create_spec(arguments.stripes.unwrap_or(Profile::from(arguments.profile).get_default_stripe_count()))?;
    let mirrors = arguments.mirrors.estimate_load(&spec.generation, arguments.clients.get())?;
    let (designs, hardware) = (arguments.list_designs(&spec)?, arguments.get_hardware(&spec, &spec)?);
    let layout =
        Layout::choose(&designs, arguments.clients.get(), hardware, arguments.machines.map(NonZeroUsize::get))?;
    let summary = LayoutSummary::new(&layout, &arguments.prices);
    let report = Report::new(&layout, summary, arguments.compare_layouts(&layout), mirrors)?;
    if let Some(directory) = &arguments.output {
        check_placement_replaceable(&directory.join("placement.toml"))?;
        let files =
            [("spec.toml", toml::to_string(&layout.spec)?), ("placement.toml", toml::to_string(&report.placement)?)];
        for (name, text) in files {
            let path = directory.join(name);
            std::fs::create_dir_all(directory)
                .and_then(|()| std::fs::write(&path, text))
                .with_context(|| format!("cannot write {}", path.display()))?;
        }
    }
    if arguments.json { print_json(&report) } else { print_line(&report) }?;
    Ok(if report.summary.is_sufficient { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

/// Fails if the file at `path` has the addresses that a person adds to a plan, or is no placement.
fn check_placement_replaceable(path: &Path) -> Result<()> {
    let has_no_address = |placement: Placement| placement.hosts.values().all(|host| host.address.is_none());
    ensure!(
        !path.exists() || read_toml(path).is_ok_and(has_no_address),
        "{} has been edited; move it or choose another --output",
        path.display()
    );
    Ok(())
}
