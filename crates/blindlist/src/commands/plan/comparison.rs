//! Whole records and stripes side by side: machines, bytes, waits and monthly costs.

use std::fmt;

use anyhow::{Result, ensure};
use serde::Serialize;

use super::layout::Layout;

const SECONDS_PER_DAY: f64 = 86_400.0;
const DAYS_PER_MONTH: f64 = 365.25 / 12.0;

#[derive(clap::Args)]
pub struct PriceArguments {
    /// What one machine costs in a month, in any currency
    #[arg(long, value_name = "PRICE", requires = "egress_price")]
    machine_price: Option<f64>,
    /// What one gigabyte to the clients costs, in the same currency
    #[arg(long, value_name = "PRICE", requires = "machine_price")]
    egress_price: Option<f64>,
}

impl PriceArguments {
    pub fn validate(&self) -> Result<()> {
        for (name, price) in [("--machine-price", self.machine_price), ("--egress-price", self.egress_price)] {
            let price = price.unwrap_or_default();
            ensure!(price.is_finite() && price >= 0.0, "{name} is {price}; expected at least 0");
        }
        Ok(())
    }
}

/// Of one operator, without its traffic between zones and to the other parties.
#[derive(Clone, Copy, Serialize)]
struct MonthlyCost {
    machines: f64,
    egress: f64,
    total: f64,
}

/// The figures by which the layouts differ.
#[derive(Clone, Serialize)]
pub struct LayoutSummary {
    stripe_count: u8,
    pub is_sufficient: bool,
    pub machine_count: usize,
    /// What the machines carry at the planned utilization, without the spare ones.
    pub max_slots_per_second: f64,
    /// On the links to both operators.
    pub client_bytes_per_day: f64,
    /// The longest wait of a single lookup for its decision, without loss or a queue.
    pub decision_seconds: f64,
    /// The same for a record with 200 bytes of detail, and if a new version then discards all its chunks but the last.
    pub full_record_seconds: [f64; 2],
    /// What one operator sends to the clients.
    egress_bytes_per_month: f64,
    monthly_cost: Option<MonthlyCost>,
}

impl LayoutSummary {
    pub fn new(layout: &Layout, prices: &PriceArguments) -> Self {
        let (link_profile, traffic) = (layout.spec.create_link_profile(), &layout.traffic);
        let compute_wait = |slot_count: u32| {
            let request_count = slot_count.div_ceil(link_profile.slots_per_request.into());
            f64::from(request_count * link_profile.request_interval_ms + link_profile.deadline_ms) / 1000.0
        };
        let (stripe_count, machine_count) = (u32::from(link_profile.stripe_count), layout.get_machine_count());
        let link_seconds_per_day = f64::from(link_profile.frontends_per_client) * SECONDS_PER_DAY;
        let egress_bytes_per_month =
            f64::from(layout.client_count) * traffic.frontend_to_client * link_seconds_per_day * DAYS_PER_MONTH;
        let monthly_cost = prices.machine_price.zip(prices.egress_price).map(|(machine_price, egress_price)| {
            let (machines, egress) =
                (machine_price * machine_count as f64, egress_price * egress_bytes_per_month / 1e9);
            MonthlyCost { machines, egress, total: machines + egress }
        });
        Self {
            stripe_count: link_profile.stripe_count,
            is_sufficient: layout.is_sufficient(),
            machine_count,
            max_slots_per_second: layout.get_max_slot_rate(),
            client_bytes_per_day: 2.0
                * (traffic.client_to_frontend + traffic.frontend_to_client)
                * link_seconds_per_day,
            decision_seconds: compute_wait(1),
            full_record_seconds: [stripe_count, 2 * stripe_count - 1].map(compute_wait),
            egress_bytes_per_month,
            monthly_cost,
        }
    }

    fn list_rows(&self) -> Vec<(&'static str, String)> {
        let verdict = if self.is_sufficient { "" } else { ", too few" };
        let [record_wait, restarted_wait] = self.full_record_seconds;
        let mut rows = vec![
            ("per operator", format!("--stripes {}", self.stripe_count)),
            ("machines", format!("{}{verdict}", self.machine_count)),
            ("capacity, slots/s", format!("{:.0}", self.max_slots_per_second)),
            ("wait for a decision", format!("{:.1} s", self.decision_seconds)),
            ("for a full record", format!("{record_wait:.1} s")),
            ("across a new version", format!("{restarted_wait:.1} s")),
            ("a client's MB per day", format!("{:.1}", self.client_bytes_per_day / 1e6)),
            ("egress, TB per month", format!("{:.1}", self.egress_bytes_per_month / 1e12)),
        ];
        if let Some(MonthlyCost { machines, egress, total }) = self.monthly_cost {
            let costs =
                [("monthly cost, machines", machines), ("monthly cost, egress", egress), ("monthly cost", total)];
            rows.extend(costs.map(|(label, cost)| (label, format!("{cost:.0}"))));
        }
        rows
    }
}

/// The layouts in the order of their stripe counts.
#[derive(Serialize)]
pub struct Comparison(pub Vec<LayoutSummary>);

impl fmt::Display for Comparison {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let columns = Vec::from_iter(self.0.iter().map(LayoutSummary::list_rows));
        for (row_index, (label, _)) in columns[0].iter().enumerate() {
            write!(formatter, "{label:<24}")?;
            columns.iter().try_for_each(|column| write!(formatter, "{:>14}", column[row_index].1))?;
            writeln!(formatter)?;
        }
        Ok(())
    }
}
