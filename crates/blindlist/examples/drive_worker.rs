//! Takes the place of all frontends of one worker, sends it keys at a fixed rate on real links, and checks every answer.
//!
//! It costs a fraction of frontends and clients, so the worker's links are the limit. experiments/worker_links.py runs it.
//! The keys repeat. The first answers to both keys of a pair are verified against the manifest, and later ones must equal them.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use blindlist_deploy::config::{LoadedNode, NodeFile};
use blindlist_dpf::{Prg, generate_combined_keys, get_combined_key_size};
use blindlist_link::{PeerConfig, PeerLinks, Schedule};
use blindlist_protocol::messages::batch::{AnswerHeader, BatchLayout, KeyHeader, SlotAddress};
use blindlist_protocol::messages::push_frame;
use blindlist_protocol::{NodeId, Role, SavedVersion, SlotFormat};
use blindlist_runtime::{
    Driver, FileDisk, Node, Now, OsRandom, Random, SeededRandom, SocketIndex, Time, Transmit, read_clock,
};
use blindlist_server::{create_batch_layout, read_saved_version};
use blindlist_table::{Geometry, verify_stripe_row};
use clap::Parser;

const ROW_COUNT: usize = 32;
/// The time for the handshakes and the worker's estimate of its speed.
const WARM_UP_TIME: Duration = Duration::from_secs(3);

#[derive(Parser)]
struct Arguments {
    /// The data directory of a stopped store
    #[arg(long)]
    store_directory: PathBuf,
    /// Slots per second, of all groups together
    #[arg(long)]
    rate: u32,
    #[arg(long)]
    window_seconds: u64,
    /// The configuration files of all frontends, which are stopped
    frontend_configs: Vec<PathBuf>,
}

/// What all members send.
struct Workload {
    version: SavedVersion,
    format: SlotFormat,
    geometry: Geometry,
    layout: BatchLayout,
    /// Both keys of each row.
    keys: Vec<Vec<u8>>,
    slots_per_tick: u32,
    interval: Duration,
    timeout: Duration,
    start_time: Time,
    /// The ticks whose slots count.
    window: std::ops::Range<u64>,
}

impl Workload {
    /// Returns the sub-table and the row of the key pair `pair_index`.
    fn get_target(geometry: Geometry, pair_index: usize) -> (u8, u32) {
        (pair_index as u8 & 1, pair_index as u32 * 7919 % geometry.row_count())
    }

    fn generate_keys(version: &SavedVersion, geometry: Geometry, keys_size: usize) -> Vec<Vec<u8>> {
        let generate_pair = |pair_index| {
            let (mut seeds, mut keys) = ([[0; 16]; 2], [vec![0; keys_size], vec![0; keys_size]]);
            OsRandom.fill_bytes(seeds.as_flattened_mut());
            let (subtable, row) = Self::get_target(geometry, pair_index);
            let outputs = keys.each_mut().map(|key| &mut key[..get_combined_key_size(geometry.row_count())]);
            let prg = Prg::derive(&version.id().digest.0);
            generate_combined_keys(&prg, geometry.row_count(), subtable, row, &seeds, outputs);
            keys
        };
        (0..ROW_COUNT).flat_map(generate_pair).collect()
    }
}

/// One member of a group. Both members send the same slots, and both get every answer.
struct Member<'a> {
    workload: &'a Workload,
    group_index: u64,
    links: PeerLinks,
    schedule: Schedule,
    /// The first answer to each key in each stripe, and a bit for each of its parts that has arrived.
    first_answers: Vec<(Vec<u8>, u64)>,
    on_time_bytes: usize,
    wrong_count: usize,
}

impl<'a> Member<'a> {
    fn new(workload: &'a Workload, node: &LoadedNode, member_count: u32) -> Result<Self> {
        let (LoadedNode { config, secret, .. }, trust) = (node, node.config.create_trust()?);
        let (index, address) = config.get_cell()?.0.iter_workers().next().context("the cell has no worker")?;
        let id = NodeId::new(config.get_operator()?, Role::Worker, index).into();
        let peers = vec![PeerConfig { id, address, shape: workload.layout.key_shape, interval: workload.interval }];
        let (identity, prologue) = (secret.create_identity(), trust.get_prologue());
        let authorizer = Arc::new(trust.clone());
        let answer_count = workload.keys.len() * usize::from(workload.format.stripe_count);
        Ok(Self {
            workload,
            group_index: u64::from(config.node.index) / 2,
            links: PeerLinks::new(config.node.into(), identity, prologue, authorizer, Box::new(OsRandom), 0, peers),
            schedule: Schedule::new(
                workload.start_time + workload.interval * config.node.index / member_count,
                workload.interval,
            ),
            first_answers: vec![(vec![0; workload.layout.answer_size], 0); answer_count],
            on_time_bytes: 0,
            wrong_count: 0,
        })
    }

    fn verify_first_answers(&self) -> Result<()> {
        let Workload { format, geometry, version, .. } = self.workload;
        let stripe_count = usize::from(format.stripe_count);
        for (pair_index, pair) in self.first_answers.chunks(2 * stripe_count).enumerate() {
            let (subtable, row) = Workload::get_target(*geometry, pair_index);
            for (sequence, ((first, _), (second, _))) in (0..).zip(pair.iter().zip(&pair[stripe_count..])) {
                let stripe = format.get_stripe(sequence, 0);
                let roots = version.manifest().get_roots(stripe).context("the manifest lacks a stripe")?;
                let padded = Vec::from_iter(first.iter().zip(second).map(|(first, second)| first ^ second));
                verify_stripe_row(
                    *geometry,
                    stripe,
                    &roots,
                    subtable,
                    row,
                    &format.remove_padding(*geometry, &padded)?,
                )?;
            }
        }
        Ok(())
    }
}

impl Node for Member<'_> {
    fn handle_datagram(&mut self, now: Now, _: SocketIndex, source: std::net::SocketAddr, datagram: &mut [u8]) {
        let Workload { layout, window, timeout, .. } = self.workload;
        let Some((_, frames)) = self.links.handle_datagram(now, source, datagram) else { return };
        for (_, body) in frames.filter(|&(kind, _)| kind == AnswerHeader::KIND) {
            let (header, parts) = layout.parse_answer(body).expect("the worker sends valid frames");
            let (answer, known_mask) = &mut self.first_answers[header.address.sequence.get() as usize];
            let expected = &mut answer[usize::from(header.part_index) * layout.part_size..][..parts.len()];
            let mask = layout.get_part_mask(header.part_index, parts.len());
            if *known_mask & mask == mask {
                self.wrong_count += usize::from(expected != parts);
            } else {
                expected.copy_from_slice(parts);
                *known_mask |= mask;
            }
            let tick = header.address.lease_index.get().into();
            if window.contains(&tick) && now.time - self.schedule.get_deadline(tick) <= *timeout {
                self.on_time_bytes += parts.len();
            }
        }
    }

    fn handle_timeout(&mut self, now: Now, output: &mut dyn Transmit) {
        let Some(tick) = self.schedule.poll_tick(now.time) else { return };
        let (workload, mut random) = (self.workload, SeededRandom::new(self.group_index << 32 | tick));
        self.links.send_tick(now, 0, output, |writer| {
            for _ in 0..workload.slots_per_tick {
                // The sequence selects the stripe and the key, and the lease index holds the tick.
                let sequence = random.next_below(self.first_answers.len() as u64) as usize;
                let header = KeyHeader {
                    address: SlotAddress {
                        owner_tag: random.next_u64().to_le_bytes(),
                        key_tag: [0; 8],
                        lease_index: (tick as u32).into(),
                        sequence: (sequence as u32).into(),
                        slot_index: 0.into(),
                    },
                    version: workload.version.id().get_key(),
                    timeout_ms: (workload.timeout.as_millis() as u16).into(),
                    priority: 1 + random.next_below(255) as u8,
                };
                let keys = &workload.keys[sequence / usize::from(workload.format.stripe_count)];
                push_frame(writer, KeyHeader::KIND, &header, keys);
            }
        });
    }

    fn get_next_deadline(&self) -> Time {
        self.schedule.get_next_deadline()
    }

    fn get_coalescing_interval(&self) -> Duration {
        Duration::from_millis(5)
    }
}

/// Returns the slots of the window whose answers the member has received in time.
fn run_member(workload: &Workload, node: &LoadedNode, member_count: u32) -> Result<usize> {
    let mut member = Member::new(workload, node, member_count)?;
    let mut driver = Driver::bind(&node.get_bind_addresses()?[..1])?;
    let end_time = member.schedule.get_deadline(workload.window.end) + workload.timeout;
    while read_clock().time < end_time {
        driver.run_once(&mut member)?;
    }
    ensure!(member.wrong_count == 0, "{} answer frames differ from the first answer", member.wrong_count);
    member.verify_first_answers()?;
    Ok(member.on_time_bytes / workload.layout.answer_size)
}

fn main() -> Result<()> {
    let arguments = Arguments::parse();
    let nodes = arguments.frontend_configs.iter().map(|path| NodeFile::load(path)).collect::<Result<Vec<_>, _>>()?;
    let (trust, settings) = (nodes[0].config.create_trust()?, nodes[0].config.get_cell_settings()?);
    let (version, _) = read_saved_version(&FileDisk::open(&arguments.store_directory)?, &trust, None)?;
    let (geometry, interval) = (trust.get_layout(version.manifest()).geometry, settings.batch_interval());
    let (layout, member_count) = (create_batch_layout(trust.link_profile(), &settings)?, nodes.len() as u32);
    let count_ticks = |duration: Duration| duration.div_duration_f64(interval) as u64;
    let window_ticks = count_ticks(Duration::from_secs(arguments.window_seconds));
    let workload = &Workload {
        keys: Workload::generate_keys(&version, geometry, layout.keys_size),
        version,
        format: trust.link_profile().get_slot_format(),
        geometry,
        layout,
        slots_per_tick: (interval * arguments.rate / (member_count / 2)).as_secs() as u32,
        interval,
        timeout: settings.reply_timeout(),
        start_time: read_clock().time,
        window: count_ticks(WARM_UP_TIME)..count_ticks(WARM_UP_TIME) + window_ticks,
    };
    ensure!(workload.slots_per_tick as usize <= layout.slot_count, "--rate exceeds the capacity of the links");
    let on_time_count = std::thread::scope(|scope| {
        let threads = Vec::from_iter(nodes.iter().map(|node| scope.spawn(|| run_member(workload, node, member_count))));
        threads.into_iter().map(|thread| thread.join().expect("no member panics")).sum::<Result<usize>>()
    })?;
    // Each member must get each answer, although one would suffice for the client.
    let due_count = u64::from(workload.slots_per_tick) * window_ticks * u64::from(member_count);
    println!("{:.2}% on time", 100.0 * on_time_count as f64 / due_count as f64);
    Ok(())
}
