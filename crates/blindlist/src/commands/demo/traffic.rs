//! The demo's traffic measurement, from the socket counters of the processes. `audit` checks captures tick by tick.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use blindlist_api::ProcessName;
use blindlist_api::management::Traffic;
use blindlist_launcher::LocalCluster;

use crate::output::print_line;

const MIN_TICKS_PER_PHASE: u32 = 12;
/// A phase starts and ends inside a tick, and a process that gets no CPU skips ticks.
const RATE_TOLERANCE: f64 = 0.15;
const COLUMN_NAMES: [&str; 4] =
    ["agent sent datagrams/s", "agent sent kB/s", "agent received kB/s", "servers sent kB/s"];

/// The rates of one phase, in the order of [`COLUMN_NAMES`].
type Rates = [f64; 4];

pub struct TrafficMeter<'a> {
    cluster: &'a LocalCluster,
    excluded: ProcessName,
    phase_duration: Duration,
    phases: Vec<(&'static str, Rates)>,
}

impl<'a> TrafficMeter<'a> {
    /// Measures every process other than `excluded`.
    pub fn new(cluster: &'a LocalCluster, excluded: ProcessName, request_interval: Duration) -> Self {
        let phase_duration = MIN_TICKS_PER_PHASE * request_interval;
        Self { cluster, excluded, phase_duration, phases: Vec::new() }
    }

    /// Records the rates over a period that starts with `action`.
    pub fn measure_phase(&mut self, name: &'static str, action: impl FnOnce() -> Result<()>) -> Result<()> {
        let (start, before) = (Instant::now(), self.read_counters()?);
        action()?;
        self.cluster.wait_until(Duration::MAX, || Ok((start.elapsed() < self.phase_duration).then(String::new)))?;
        let mut rates = Rates::default();
        for ((process, first), (_, last)) in before.into_iter().zip(self.read_counters()?) {
            let per_millisecond = |read: fn(&Traffic) -> u64| {
                (read(&last) - read(&first)) as f64 / (last.uptime_ms - first.uptime_ms) as f64
            };
            if process == ProcessName::Agent {
                rates[0] = 1000.0 * per_millisecond(|traffic| traffic.sent_datagrams);
                rates[1] = per_millisecond(|traffic| traffic.sent_bytes);
                rates[2] = per_millisecond(|traffic| traffic.received_bytes);
            } else {
                rates[3] += per_millisecond(|traffic| traffic.sent_bytes);
            }
        }
        self.phases.push((name, rates));
        Ok(())
    }

    /// Prints all phases, and fails if one differs from the first.
    pub fn print_comparison(&self) -> Result<()> {
        print_line(format_args!("   {:<14} {}", "phase", COLUMN_NAMES.join("  ")))?;
        for (name, rates) in &self.phases {
            let cells = rates.iter().zip(COLUMN_NAMES).map(|(rate, column)| format!("{rate:>0$.0}", column.len()));
            print_line(format_args!("   {name:<14} {}", cells.collect::<Vec<_>>().join("  ")))?;
        }
        let ((first_name, first_rates), others) = self.phases.split_first().context("no phase was measured")?;
        for (name, rates) in others {
            for ((actual, expected), column) in rates.iter().zip(first_rates).zip(COLUMN_NAMES) {
                ensure!(
                    (actual - expected).abs() < RATE_TOLERANCE * expected,
                    "{column} is {actual:.0} in phase `{name}` and {expected:.0} in phase `{first_name}`; \
                     on an overloaded machine, processes skip ticks"
                );
            }
        }
        Ok(())
    }

    fn read_counters(&self) -> Result<Vec<(ProcessName, Traffic)>> {
        let processes = self.cluster.get_status().nodes.into_iter().filter(|node| node.name != self.excluded);
        let counters = processes.map(|node| {
            self.cluster.check_running(node.name)?;
            Ok((node.name, node.report.with_context(|| format!("{} does not respond", node.name))?.traffic))
        });
        counters.collect()
    }
}
