//! Memory and CPU share of a real agent process through start-up, deltas and a snapshot reload.

use std::fs::{self, File};
use std::io::{BufRead, BufReader, Write};
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::process::{Child, Command};
use std::time::{Duration, Instant};

use blindlist_client::{CallerId, CheckResult, Client, ClientOptions, read_clock};
use blindlist_protocol::{DeploymentSpec, FilterFile, FilterFileKind, Profile};
use blindlist_table::*;
use blindlist_url::hash_expression;

use crate::frontend::MockService;
use crate::{Result, read_cpu_time, wait_until};

const PREFIX_BITS: u32 = 40;
/// Additions only, which give the largest deltas.
const CHANGE_COUNTS: [u64; 3] = [300, 10_000, 300_000];
const CHECK_COUNT: usize = 200_000;

/// The agent process, which is killed on drop.
struct Agent(Child);

impl Drop for Agent {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

impl Agent {
    /// Prints the CPU time and the memory after `wait_for_end` has returned.
    fn measure_phase(&self, name: &str, wait_for_end: impl FnOnce() -> Result) -> Result {
        let process = self.0.id().to_string();
        let (start, start_cpu_time) = (Instant::now(), read_cpu_time(&process, "")?);
        wait_for_end()?;
        let seconds = start.elapsed().as_secs_f64();
        let cpu_seconds = read_cpu_time(&process, "")?.saturating_sub(start_cpu_time).as_secs_f64();
        let status = fs::read_to_string(format!("/proc/{process}/status"))?;
        let [resident, anonymous, peak] = ["VmRSS:", "RssAnon:", "VmHWM:"].map(|key| {
            let kibibytes = status.split_whitespace().skip_while(|word| *word != key).nth(1);
            kibibytes.and_then(|text| text.parse::<f64>().ok()).unwrap_or(f64::NAN) * 1024.0 / 1e6
        });
        println!(
            "{name}: {seconds:.1} s, CPU {:.1} ms ({:.3}%), resident {resident:.1} MB ({anonymous:.1} anonymous), peak {peak:.1} MB",
            cpu_seconds * 1e3,
            cpu_seconds / seconds * 100.0,
        );
        Ok(())
    }
}

/// Returns whether the agent answers a check of an unlisted URL at once, and so from the prefilter of version `number`.
fn is_filter_current(socket: &Path, number: u64) -> Result<bool> {
    let mut stream = UnixStream::connect(socket)?;
    stream.set_read_timeout(Some(Duration::from_millis(200)))?;
    // A new URL each time, so that the cache cannot answer.
    writeln!(stream, r#"{{"id":1,"url":"http://probe-{}.test/"}}"#, read_clock().time.0)?;
    let result = BufReader::new(stream).lines().nth(1).ok_or("the agent closed the connection")??;
    Ok(result.contains("not_listed") && result.contains(&format!(r#""version":{number}"#)))
}

/// Adds `change_count` hashes to `hashes`, and returns the encoded prefilter delta.
fn add_hashes(hashes: &mut Vec<[u8; 32]>, filter: &Prefilter, change_count: u64) -> Result<Vec<u8>> {
    let candidates = (0..).map(|index| hash_expression(&format!("{}-{index}.test/", hashes.len())));
    let added: Vec<_> = candidates.filter(|hash| !filter.contains(hash)).take(change_count as usize).collect();
    let mut table = Table::new(Geometry::new(2 * change_count)?, [0; 32]);
    let mut state = PrefilterState::from_table(filter.format(), &table, &PopularSites::default())?;
    let records = added.iter().filter_map(|&hash| Record::new(hash, ThreatType::Malware, "").ok());
    let (delta, _) = table.compute_delta(records.map(Change::Upsert).collect::<Vec<_>>(), false)?;
    let applied = table.apply_delta(&delta, &[0; 32])?;
    hashes.extend(added);
    Ok(state.apply_delta(&applied, &table, None)?.delta().encode())
}

pub fn measure_agent(max_records: u64, tick_ms: u32, binary: &str) -> Result {
    let mut spec = DeploymentSpec::with_load(Profile::Fleet, max_records, tick_ms, 2, 2)?;
    // As in the profile, so that a shorter tick sends the same deltas through the lane.
    spec.generation.freshness_ms = 20 * tick_ms;
    let mut service = MockService::start(&spec)?;
    let (directory, tick) = (tempfile::tempdir()?, Duration::from_millis(tick_ms.into()));
    let get_path = |name: &str| directory.path().join(name);
    let write_file = |name: &str, kind, version, payload: &[u8]| {
        let contents = FilterFile { kind, version, payload }.encode();
        println!("  {name}: {} bytes", contents.len());
        fs::write(get_path("temporary"), contents).and_then(|()| fs::rename(get_path("temporary"), get_path(name)))
    };
    let wait_for_version =
        |number| wait_until(20 * tick, || is_filter_current(&get_path("api.sock"), number).unwrap_or(false));

    let base_count = max_records.saturating_sub(CHANGE_COUNTS.iter().sum());
    let mut hashes: Vec<_> = (0..base_count).map(|index| hash_expression(&format!("{index}.test/"))).collect();
    let mut filter = Prefilter::build(PREFIX_BITS, hashes.iter().copied())?;
    let version = service.sign_version(Some(filter.digest()), &[]);
    write_file(FilterFile::SNAPSHOT_NAME, FilterFileKind::Snapshot, version.clone(), &filter.encode())?;
    service.list_version(version, Vec::new(), 0);
    measure_checks(&service, &get_path(FilterFile::SNAPSHOT_NAME))?;

    fs::write(get_path("client.toml"), toml::to_string(&service.deployment.get_client_config())?)?;
    let settings =
        "client_file = 'client.toml'\napi_socket = 'api.sock'\nfilter_source = '.'\nbind_address = '127.0.0.1:0'";
    fs::write(get_path("agent.toml"), settings)?;
    let agent = Agent(Command::new(binary).args(["agent", "--config"]).arg(get_path("agent.toml")).spawn()?);
    let wait_for_ticks = |count: u32| {
        std::thread::sleep(count * tick);
        Ok(())
    };
    agent.measure_phase("start-up", || wait_for_version(1))?;
    wait_for_ticks(1)?;
    agent.measure_phase("idle", || wait_for_ticks(2))?;
    for (parent_number, change_count) in (1..).zip(CHANGE_COUNTS) {
        let delta = add_hashes(&mut hashes, &filter, change_count)?;
        filter = Prefilter::build(PREFIX_BITS, hashes.iter().copied())?;
        let version = service.sign_version(Some(filter.digest()), &delta);
        write_file(&FilterFile::get_delta_name(parent_number), FilterFileKind::Delta, version.clone(), &delta)?;
        service.list_version(version, delta, 1);
        // No probe runs within the phase, because it would add to the CPU time.
        agent.measure_phase(&format!("{change_count} changes"), || wait_for_ticks(5))?;
        wait_for_version(parent_number + 1)?;
    }
    // The agent's version retires and a delta is missing, as after a long suspend.
    service.sign_version(Some(filter.digest()), &[]);
    let version = service.sign_version(Some(filter.digest()), &[]);
    write_file(FilterFile::SNAPSHOT_NAME, FilterFileKind::Snapshot, version.clone(), &filter.encode())?;
    service.list_version(version, Vec::new(), 0);
    agent.measure_phase("snapshot reload", || wait_for_ticks(5).and_then(|()| wait_for_version(6)))
}

/// Times checks of unlisted URLs with 12 expressions each, through the library.
fn measure_checks(service: &MockService, snapshot_path: &Path) -> Result {
    let client = Client::start(&service.deployment.get_client_config(), ClientOptions::default())?;
    client.checker().install_filter_file(read_clock(), File::open(snapshot_path)?)?;
    wait_until(Duration::from_secs(60), || {
        let status = client.checker().get_status(read_clock());
        status.version.is_some() && status.filter_version == status.version
    })?;
    let (mut durations, mut match_count) = (Vec::new(), 0);
    for index in 0..CHECK_COUNT {
        let url = format!("https://www.shop.site-{index}.example/articles/{index}.html?page=2");
        let (start, (sender, events)) = (Instant::now(), std::sync::mpsc::channel());
        client.checker().submit_check(read_clock(), CallerId(0), 0, url.as_bytes(), &sender);
        let update = events.try_recv().map(|event| event.update);
        durations.push(start.elapsed());
        let is_unlisted = matches!(update, Ok(blindlist_client::CheckUpdate::Final(CheckResult::NotListed { .. })));
        match_count += usize::from(!is_unlisted);
    }
    durations.sort_unstable();
    let [p50, p99, p999] = [500, 990, 999].map(|per_mille| durations[CHECK_COUNT * per_mille / 1000]);
    println!("{CHECK_COUNT} unlisted checks: p50 {p50:?}, p99 {p99:?}, p99.9 {p999:?}; {match_count} needed a slot");
    Ok(())
}
