//! Deployments that are cheap to simulate: the smallest table, long ticks and a short freshness bound.

use std::time::Duration;

use blindlist_protocol::{DeploymentSpec, Generation, OperatorSettings, Profile, ProfileChange, SlotKind};
use blindlist_runtime::Random;
use blindlist_runtime::simulation::draw_bool;

use crate::{Misbehavior, PlantedBug};

/// Faults, checks and publications start between steps. Within a step, events run at their exact times.
pub(crate) const STEP: Duration = Duration::from_millis(61);

/// What a [`Simulation`](crate::Simulation) consists of.
#[derive(Clone, Debug)]
pub struct Parameters {
    /// The topology and the timing.
    pub spec: DeploymentSpec,
    /// The number of clients.
    pub client_count: usize,
    /// Whether all clients start with one IP address, as behind a NAT.
    pub has_shared_client_address: bool,
    /// The share of each client's slots that its checks need. At 0 the clients are idle.
    pub load: f64,
    /// The probability that an update has records that do not fit the table, so that the publisher reseeds it.
    pub reseed_probability: f64,
    /// The probability that an update also gives the table another `max_records`.
    pub resize_probability: f64,
    /// What a seed's run changes of the link profile, at a random time.
    pub profile_change: Option<ProfileChange>,
    /// Whether both operators decrypt their client links, which the key tests and the attacks need.
    pub is_intercepted: bool,
    /// What further sessions do at the first group of operator A, and their number. They have one address.
    pub misbehaving_sessions: Option<(Misbehavior, u32)>,
    /// The time in which three lanes carry the table, if the run fills it.
    pub transfer_time: Option<Duration>,
    /// A bug to plant, so that a test can show that a checker finds it.
    pub planted_bug: Option<PlantedBug>,
}

pub(crate) fn choose<T: Clone>(random: &mut dyn Random, options: &[T]) -> T {
    options[random.next_below(options.len() as u64) as usize].clone()
}

impl Default for Parameters {
    /// Two clients on a 250 ms tick, one group of two frontends, 2 + 1 coding and a freshness bound of 15 s.
    fn default() -> Self {
        let generation = Generation {
            number: 1,
            suite: Generation::PAIRED_SUITE,
            max_records: 4000,
            request_interval_ms: 250,
            slots_per_request: 3,
            deadline_ms: 1500,
            frontends_per_client: 2,
            client_lane_bytes: 1000,
            prefilter_bits: None,
            freshness_ms: 15_000,
            publish_interval_ms: 12_000,
            min_version_interval_ms: 2000,
        };
        let settings = OperatorSettings {
            pool_workers: 0,
            data_shards: 2,
            parity_shards: 1,
            row_ranges: 1,
            groups_per_cell: 1,
            // A restarted client takes a new lease while its old one runs out.
            leases_per_group: 6,
            link_room_percent: 120,
            batch_interval_ms: 250,
            reply_delay_ms: 750,
            reply_timeout_ms: 1000,
            control_interval_ms: 500,
            worker_lane_bytes: 12_000,
            frontend_lane_bytes: 2000,
            datagram_size: 16_000,
            max_records_limit: None,
        };
        let spec = DeploymentSpec {
            generation,
            settings,
            cell_count: 1,
            publisher_count: 2,
            replication_interval_ms: 250,
            replication_lane_bytes: 4000,
            publisher_lane_bytes: 0,
            retention_seconds: 7 * 24 * 3600,
            max_version_age_seconds: 24 * 3600,
        };
        Self {
            spec,
            client_count: 2,
            has_shared_client_address: false,
            load: 0.2,
            reseed_probability: 0.0,
            resize_probability: 0.0,
            profile_change: None,
            is_intercepted: false,
            misbehaving_sessions: None,
            transfer_time: None,
            planted_bug: None,
        }
    }
}

impl Parameters {
    /// Varies the slots, the coding or pool, the frontend groups, the tick, the prefilter, the datagram size and the publishers.
    pub(crate) fn draw(random: &mut dyn Random) -> Self {
        let mut parameters = Self { client_count: choose(random, &[1, 2, 2]), ..Self::default() };
        match random.next_below(8) {
            0 => parameters.use_long_tick(),
            1 | 2 => {
                parameters.use_long_tick();
                parameters.use_located_slots();
            }
            3 => parameters.use_located_slots(),
            _ => {}
        }
        let DeploymentSpec { generation, settings, cell_count, .. } = &mut parameters.spec;
        (settings.data_shards, settings.parity_shards) =
            choose(random, &[(1, 1), (1, 2), (2, 1), (2, 1), (2, 2), (3, 1)]);
        match random.next_below(16) {
            0 => settings.datagram_size = 1472,
            1 => (generation.max_records, settings.row_ranges) = (12_000, choose(random, &[1, 2])),
            2 => *cell_count = 2,
            3 | 4 => generation.prefilter_bits = Some(choose(random, &[16, 40])),
            5 | 6 => settings.groups_per_cell = 2,
            _ => {}
        }
        // Pools go with located slots, as in profile `fleet`, more often than with paired ones.
        if draw_bool(random, if generation.get_slot_kind() == SlotKind::Located { 0.7 } else { 0.2 }) {
            settings.row_ranges = choose(random, &[1, 1, 1, 2]);
            generation.max_records = generation.max_records.max(if settings.row_ranges > 1 { 12_000 } else { 0 });
            let (worker_count, spare_count) = choose(random, &[(1, 0), (2, 1), (3, 1), (3, 2), (4, 1), (5, 2), (7, 2)]);
            // An answer spans several small datagrams. They make refills slow to simulate, so few seeds have them.
            if random.next_below(6) == 0 {
                settings.datagram_size = choose(random, &[1200, 1472]);
            }
            parameters.use_pool(worker_count, spare_count);
        }
        parameters.reseed_probability = choose(random, &[0.0, 0.0, 0.0, 0.15]);
        parameters.spec.publisher_count = choose(random, &[1, 2, 3]);
        parameters
    }

    /// Gives one seed in 16 the client links of profile `fleet`, half of those hundreds of clients, and one in six
    /// misbehaving sessions.
    pub(crate) fn draw_clients(&mut self, random: &mut dyn Random) {
        let is_fleet = random.next_below(16) == 0;
        if is_fleet {
            self.use_fleet_links(choose(random, &[3000, 4000, 30_000, 30_000]));
            // The key test evaluates every key of an intercepted run.
            let is_large = random.next_below(2) == 0 && !self.is_intercepted;
            self.client_count = if is_large { 200 + random.next_below(101) } else { 2 + random.next_below(9) } as usize;
            // One address may take half of the leases, or 256.
            self.spec.settings.leases_per_group = 300 + 2 * self.client_count as u32;
        }
        // The proxy would give each of these sessions its own address.
        if !self.is_intercepted && draw_bool(random, if is_fleet { 0.75 } else { 0.2 }) {
            let DeploymentSpec { generation, settings, .. } = &mut self.spec;
            let misbehavior = choose(random, &Misbehavior::ALL);
            let session_count = match (is_fleet, misbehavior) {
                // Abandoned sessions would take all of a few leases, as any address may.
                (false, Misbehavior::NewSessions) => return,
                (false, _) | (_, Misbehavior::NewSessions) => 2,
                // Enough to fill every batch that meets the deadline.
                _ => 3 * settings.get_batch_slot_count(&generation.create_link_profile()) as u32,
            };
            settings.leases_per_group += if is_fleet { 0 } else { 2 * (session_count + 1) };
            self.misbehaving_sessions = Some((misbehavior, session_count));
        }
    }

    /// Switches to the generation of profile `fleet` scaled to `tick_ms`, on a pool.
    pub fn use_fleet_links(&mut self, tick_ms: u32) {
        *self = Self { is_intercepted: self.is_intercepted, load: 2.0, ..Self::default() };
        self.use_pool(3, 1);
        let DeploymentSpec { generation, settings, .. } = &mut self.spec;
        let fleet = DeploymentSpec::with_load(Profile::Fleet, generation.max_records, tick_ms, 1, 1);
        *generation = Generation {
            freshness_ms: 20 * tick_ms,
            publish_interval_ms: 10 * tick_ms,
            // As in the profile, three batches meet the deadline.
            deadline_ms: 3500,
            ..fleet.expect("the tick is valid").generation
        };
        (settings.batch_interval_ms, settings.reply_delay_ms, settings.reply_timeout_ms) = (250, 2250, 2250);
    }

    /// Lets versions expire within a run with a long tick.
    pub(crate) fn shorten_freshness(&mut self) {
        let generation = &mut self.spec.generation;
        generation.freshness_ms = generation.freshness_ms.min(20_000 + 6 * generation.request_interval_ms);
    }

    /// Lowers a pool's `reply_timeout_ms` to the least that is valid: seven batch ticks, or `reply_delay_ms`.
    pub(crate) fn shorten_reply_timeout(&mut self) {
        let settings = &mut self.spec.settings;
        settings.reply_timeout_ms = settings.reply_delay_ms.max(7 * settings.batch_interval_ms);
    }

    /// Returns the factor by which a long client tick stretches a fault schedule.
    pub(crate) fn get_time_scale(&self) -> u32 {
        1 + self.spec.generation.request_interval_ms / 7500
    }

    /// Draws another tick, stripe count or depth, or several of them.
    pub(crate) fn draw_profile_change(&mut self, random: &mut dyn Random) {
        let first = self.spec.create_link_profile();
        let tick_ms = match first.request_interval_ms {
            250 | 1000 => 500,
            4000 => 5000,
            tick_ms => tick_ms * 2 / 3,
        };
        let can_have_stripes = first.slot_kind == SlotKind::Located;
        let change = ProfileChange {
            request_interval_ms: draw_bool(random, 0.6).then_some(tick_ms),
            stripe_count: (can_have_stripes && draw_bool(random, 0.7)).then_some(5 - first.stripe_count),
            max_depth: draw_bool(random, 0.4).then_some(first.max_depth + 1),
        };
        self.use_profile_change(change);
    }

    /// Sizes the lanes and the load for `change` too, unless that changes nothing.
    pub fn use_profile_change(&mut self, change: ProfileChange) {
        if change.stripe_count.is_some() {
            // The workers get whole records and stripes at once.
            self.spec.settings.worker_lane_bytes *= if self.has_stripes() { 2 } else { 8 };
            self.load /= if self.has_stripes() { 1.0 } else { 4.0 };
        }
        self.profile_change = Some(change).filter(|&change| change != ProfileChange::default());
    }

    /// Returns whether slots read stripes at any time.
    pub(crate) fn has_stripes(&self) -> bool {
        let later_count = self.profile_change.and_then(|change| change.stripe_count);
        self.spec.generation.get_stripe_count() > 1 || later_count > Some(1)
    }

    /// Makes located slots rotate among four stripes, and gives the records details of up to 200 bytes.
    pub fn use_stripes(&mut self) {
        self.spec.generation.suite = Generation::STRIPED_SUITE;
        // The slices of four stripes have up to four times the bytes, and a record takes up to four slots.
        self.spec.settings.worker_lane_bytes *= 4;
        self.load /= 4.0;
    }

    /// Switches to the slots of profile `fleet`: one key, a located prefilter and coded fragments from two frontends.
    pub fn use_located_slots(&mut self) {
        let DeploymentSpec { generation, settings, .. } = &mut self.spec;
        (generation.suite, generation.frontends_per_client) = (Generation::LOCATED_SUITE, 2);
        generation.prefilter_bits = Some(45);
        settings.groups_per_cell = 1;
    }

    /// Switches to a pool of `worker_count` whole-table workers, of which `spare_count` may fail.
    pub fn use_pool(&mut self, worker_count: usize, spare_count: usize) {
        let settings = &mut self.spec.settings;
        (settings.pool_workers, settings.data_shards, settings.parity_shards) = (worker_count, 1, spare_count);
        // The table is four slices of the default coding.
        settings.worker_lane_bytes *= 4;
        // A key must outlast the silence of its first worker.
        (settings.batch_interval_ms, settings.reply_timeout_ms) = (125, 1250);
        self.spec.generation.deadline_ms = 1750;
    }

    /// Switches to a tick of several batches, one frontend per client and a prefilter.
    pub fn use_long_tick(&mut self) {
        let DeploymentSpec { generation, settings, .. } = &mut self.spec;
        generation.request_interval_ms = 1000;
        generation.frontends_per_client = 1;
        generation.client_lane_bytes = 2000;
        generation.prefilter_bits = Some(40);
        generation.min_version_interval_ms = 4000;
        generation.freshness_ms = 20_000;
        settings.groups_per_cell = 2;
    }
}
