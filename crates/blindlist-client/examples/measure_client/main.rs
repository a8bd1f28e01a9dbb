//! Measures what one client costs, against mock frontends on loopback. Linux only.
//!
//! ```text
//! measure_client bytes RECORDS                    link bytes of profile `fleet`, by tick and lane size
//! measure_client cpu RECORDS SLOTS_PER_TICK       CPU time per slot in profile `reference`
//! measure_client agent RECORDS TICK_MS BINARY     memory, CPU share and wake-ups of `BINARY agent` in profile `fleet`
//! measure_client serve MAX_RECORDS RECORDS IP DIRECTORY    the service of `experiments/downloads`
//! ```

mod agent;
mod frontend;
mod publisher;

use std::fs;
use std::net::Ipv4Addr;
use std::time::{Duration, Instant};

use blindlist_client::{Client, ClientOptions, read_clock};
use blindlist_link::Shape;
use blindlist_protocol::messages::client::ClientLayout;
use blindlist_protocol::{DeploymentSpec, Profile};

use crate::frontend::MockService;

type Result<T = ()> = std::result::Result<T, Box<dyn std::error::Error>>;

const UDP_AND_IPV4_HEADER_SIZE: usize = 28;
const CPU_MEASUREMENT_TIME: Duration = Duration::from_secs(10);

fn main() -> Result {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    match arguments.iter().map(String::as_str).collect::<Vec<_>>()[..] {
        ["bytes", records] => print_link_bytes(records.parse()?),
        ["cpu", records, slots_per_tick] => measure_cpu(records.parse()?, slots_per_tick.parse()?),
        ["agent", records, tick_ms, binary] => agent::measure_agent(records.parse()?, tick_ms.parse()?, binary),
        ["serve", max_records, records, ip, directory] => {
            publisher::serve_versions(max_records.parse()?, records.parse()?, ip.parse()?, directory.as_ref())
        }
        _ => Err("usage: measure_client bytes RECORDS | cpu RECORDS SLOTS_PER_TICK | agent RECORDS TICK_MS BINARY \
 | serve MAX_RECORDS RECORDS IP DIRECTORY"
            .into()),
    }
}

fn print_link_bytes(max_records: u64) -> Result {
    let mut generation = DeploymentSpec::with_load(Profile::Fleet, max_records, 30_000, 1, 1)?.generation;
    let get_size = |shape: Shape| shape.datagram_count * (shape.datagram_size + UDP_AND_IPV4_HEADER_SIZE);
    for lane_bytes in [generation.client_lane_bytes, 128, 300, 400, 800] {
        generation.client_lane_bytes = lane_bytes;
        let ClientLayout { request_shape, response_shape, slot, fragments, .. } =
            ClientLayout::new(&generation.create_link_profile())?;
        let (share_size, fragment_count) = (slot.get_share_size(), fragments.get_fragment_count());
        let link_count = 2 * usize::from(generation.frontends_per_client);
        let tick_size = link_count * (get_size(request_shape) + get_size(response_shape));
        let [at_30, at_45, at_60] = [30.0, 45.0, 60.0].map(|seconds| tick_size as f64 * 3600.0 / seconds / 1e6);
        println!(
            "lane {lane_bytes}: request {} x {}, response {} x {} (share of {share_size} in {fragment_count}); \
             MB/hour at a 30, 45, 60 s tick: {at_30:.3}, {at_45:.3}, {at_60:.3}",
            request_shape.datagram_count,
            request_shape.datagram_size,
            response_shape.datagram_count,
            response_shape.datagram_size,
        );
    }
    Ok(())
}

fn measure_cpu(max_records: u64, slots_per_tick: u32) -> Result {
    let mut service = MockService::start(
        &DeploymentSpec::with_load(Profile::Reference, max_records, 200, 1, slots_per_tick)?,
        Ipv4Addr::LOCALHOST,
    )?;
    let version = service.sign_version(None, &[], read_clock().unix_seconds);
    service.list_version(version, Vec::new(), 0);
    let client = Client::start(&service.deployment.get_client_config(), ClientOptions::default())?;
    let count_slots = || {
        let slots = client.checker().get_status(read_clock()).slots;
        (slots.on_time + slots.late, slots.lost + slots.refused + slots.invalid)
    };
    wait_until(Duration::from_secs(20), || count_slots().0 > 10 * u64::from(slots_per_tick))?;
    let (start_counts, start_time) = (count_slots(), read_cpu_time("self", "blindlist-link")?);
    std::thread::sleep(CPU_MEASUREMENT_TIME);
    let (end_counts, cpu_time) = (count_slots(), read_cpu_time("self", "blindlist-link")? - start_time);
    let (verified_count, failed_count) = (end_counts.0 - start_counts.0, end_counts.1 - start_counts.1);
    let microseconds = cpu_time.as_secs_f64() * 1e6 / verified_count as f64;
    println!("{microseconds:.1} us per slot; {verified_count} slots verified, {failed_count} failed");
    Ok(())
}

/// Returns the user and system time of the threads of `process` whose names start with `thread_prefix`.
fn read_cpu_time(process: &str, thread_prefix: &str) -> Result<Duration> {
    let mut nanoseconds = 0;
    for task in fs::read_dir(format!("/proc/{process}/task"))? {
        let path = task?.path();
        // A thread may have ended since the listing.
        if let [Ok(name), Ok(statistics)] = ["comm", "schedstat"].map(|file| fs::read_to_string(path.join(file)))
            && name.starts_with(thread_prefix)
        {
            nanoseconds += statistics.split(' ').next().unwrap_or_default().parse::<u64>()?;
        }
    }
    Ok(Duration::from_nanos(nanoseconds))
}

fn wait_until(timeout: Duration, mut condition: impl FnMut() -> bool) -> Result {
    let start = Instant::now();
    while !condition() {
        if start.elapsed() > timeout {
            return Err(format!("the condition is false after {timeout:?}").into());
        }
        std::thread::sleep(Duration::from_millis(100));
    }
    Ok(())
}
