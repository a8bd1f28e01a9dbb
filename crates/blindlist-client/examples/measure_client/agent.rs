//! Memory, CPU share and wake-ups of a real agent process, and the latency of an embedded client's checks, through
//! start-up, deltas, a restart and a snapshot reload.

use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::process::{Child, Command};
use std::time::{Duration, Instant};

use blindlist_client::{CallerId, CheckResult, CheckUpdate, Client, ClientOptions, read_clock};
use blindlist_protocol::{DeploymentSpec, FilterPointer, Profile};

use crate::publisher::MockPublisher;
use crate::{Result, read_cpu_time, wait_until};

/// Additions only, which give the largest deltas. The last nearly fills the toggled members, which slows a restart most.
const CHANGE_COUNTS: [u64; 4] = [300, 10_000, 300_000, 50_000];
const SAMPLE_INTERVAL: Duration = Duration::from_micros(500);
const RESTART_COUNT: usize = 5;

/// The agent process, which is killed on drop.
struct Agent(Child);

impl Drop for Agent {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

impl Agent {
    fn start(binary: &str, directory: &Path) -> Result<Self> {
        let mut command = Command::new(binary);
        command.args(["agent", "--config"]).arg(directory.join("agent.toml"));
        Ok(Self(command.env("STATE_DIRECTORY", directory.join("agent-state")).spawn()?))
    }

    /// Returns the times that any thread has gone to sleep.
    fn count_wakeups(&self) -> Result<f64> {
        let tasks = fs::read_dir(format!("/proc/{}/task", self.0.id()))?.flatten();
        Ok(tasks.filter_map(|task| read_status_field(&task.path(), "voluntary_ctxt_switches:")).sum())
    }

    /// Samples the agent's memory and a check of an unlisted URL of 12 expressions by `client`, for `duration`.
    fn measure_phase(&self, name: &str, client: &Client, duration: Duration) -> Result {
        let process = self.0.id().to_string();
        let read_megabytes =
            |key| read_status_field(&Path::new("/proc").join(&process), key).unwrap_or(f64::NAN) * 1024e-6;
        let (start, start_cpu_time, start_wakeups) =
            (Instant::now(), read_cpu_time(&process, "")?, self.count_wakeups()?);
        let (mut latencies, mut peak, mut unanswered_count) = (Vec::new(), 0_f64, 0);
        while start.elapsed() < duration {
            peak = peak.max(read_megabytes("RssAnon:"));
            std::thread::sleep(SAMPLE_INTERVAL);
            let url = format!("https://www.shop.site-{0}.example/articles/{0}.html?page=2", read_clock().time.0);
            let (check_start, (sender, events)) = (Instant::now(), std::sync::mpsc::channel());
            client.checker().submit_check(read_clock(), CallerId(0), 0, url.as_bytes(), &sender);
            let update = events.try_recv().map(|event| event.update);
            latencies.push(check_start.elapsed());
            unanswered_count += usize::from(!matches!(update, Ok(CheckUpdate::Final(CheckResult::NotListed { .. }))));
        }
        latencies.sort_unstable();
        let [p50, p99, p999] = [500, 990, 999].map(|per_mille| latencies[latencies.len() * per_mille / 1000]);
        let seconds = start.elapsed().as_secs_f64();
        println!(
            "{name}: CPU {:.3}%, {:.1} wake-ups a minute, private {:.1} MB (peak {peak:.1}), resident {:.1} MB; \
             {} checks: p50 {p50:?}, p99 {p99:?}, p99.9 {p999:?}, {unanswered_count} not answered at once",
            read_cpu_time(&process, "")?.saturating_sub(start_cpu_time).as_secs_f64() / seconds * 100.0,
            (self.count_wakeups()? - start_wakeups) / seconds * 60.0,
            read_megabytes("RssAnon:"),
            read_megabytes("VmRSS:"),
            latencies.len(),
        );
        Ok(())
    }
}

fn read_status_field(process_directory: &Path, key: &str) -> Option<f64> {
    let status = fs::read_to_string(process_directory.join("status")).ok()?;
    status.split_whitespace().skip_while(|word| *word != key).nth(1)?.parse().ok()
}

/// Returns the agent's first event for `url`.
fn read_first_event(directory: &Path, url: &str, timeout: Duration) -> Result<String> {
    let mut stream = UnixStream::connect(directory.join("api.sock"))?;
    stream.set_read_timeout(Some(timeout))?;
    writeln!(stream, r#"{{"id":1,"url":"{url}"}}"#)?;
    Ok(BufReader::new(stream).lines().nth(1).ok_or("the agent closed the connection")??)
}

/// Returns whether the agent answers a check of an unlisted URL at once, and so from the prefilter of version `number`.
fn is_filter_current(directory: &Path, number: u64) -> bool {
    // A new URL each time, so that the cache cannot answer.
    let event = read_first_event(directory, &format!("probe-{}.test", read_clock().time.0), Duration::from_millis(200));
    event.is_ok_and(|event| event.contains("not_listed") && event.contains(&format!(r#""version":{number}"#)))
}

/// Times starts of the agent without a served version or static files, until it suspects a listed URL.
fn measure_restarts(binary: &str, directory: &Path) -> Result {
    fs::rename(directory.join("files"), directory.join("hidden"))?;
    for _ in 0..RESTART_COUNT {
        let (start, _agent) = (Instant::now(), Agent::start(binary, directory)?);
        let event = loop {
            match read_first_event(directory, "1.test", Duration::from_secs(10)) {
                Err(_) if start.elapsed() < Duration::from_secs(10) => std::thread::sleep(Duration::from_millis(1)),
                result => break result?,
            }
        };
        println!("restart: after {:?}: {event}", start.elapsed());
    }
    Ok(fs::rename(directory.join("hidden"), directory.join("files"))?)
}

pub fn measure_agent(max_records: u64, tick_ms: u32, binary: &str) -> Result {
    let mut spec = DeploymentSpec::with_load(Profile::Fleet, max_records, tick_ms, 2, 2)?;
    // As in the profile, so that a shorter tick sends the same deltas through the lane.
    spec.generation.freshness_ms = 20 * tick_ms;
    let (root, tick) = (tempfile::tempdir()?, Duration::from_millis(tick_ms.into()));
    let (directory, files) = (root.path(), root.path().join("files"));
    let wait_for_version = |number| wait_until(20 * tick, || is_filter_current(directory, number));
    let base_count = max_records.saturating_sub(CHANGE_COUNTS.iter().sum());
    let mut publisher = MockPublisher::start(&spec, base_count, std::net::Ipv4Addr::LOCALHOST, directory)?;
    publisher.publish_version(0, 0)?;

    let config = publisher.service.deployment.get_client_config();
    let (state_directory, filter_sources) = (Some(directory.join("state")), vec![files.display().to_string()]);
    let client = Client::start(&config, ClientOptions { state_directory, filter_sources, ..ClientOptions::default() })?;
    let settings = "client_file = 'client.toml'\napi_socket = 'api.sock'\nfilter_source = 'files'";
    fs::write(directory.join("agent.toml"), settings)?;
    let agent = Agent::start(binary, directory)?;
    agent.measure_phase("start-up", &client, tick)?;
    agent.measure_phase("idle", &client, 2 * tick)?;
    for change_count in CHANGE_COUNTS {
        let number = publisher.publish_version(change_count, 0)?;
        agent.measure_phase(&format!("{change_count} changes"), &client, 5 * tick)?;
        wait_for_version(number)?;
    }
    drop(agent);
    publisher.service.list_no_version();
    measure_restarts(binary, directory)?;

    // The stored version has retired and no delta follows it, as after a long time offline.
    fs::remove_file(files.join(FilterPointer::NAME))?;
    publisher.publish_version(0, 0)?;
    Agent::start(binary, directory)?.measure_phase("snapshot reload", &client, 2 * tick)
}
