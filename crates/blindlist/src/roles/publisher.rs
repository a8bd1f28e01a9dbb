//! The publisher process: its node, its local API and its watched directory.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::{Context, Result};
use blindlist_api::management::Health;
use blindlist_deploy::config::NodeFile;
use blindlist_deploy::durable_file::{PUBLIC_MODE, replace_file};
use blindlist_deploy::reports::RoleReport;
use blindlist_feed::{ImportMode, ImportOptions};
use blindlist_protocol::{FileId, NodeConfig, NodeSecret, Role};
use blindlist_publisher::{RequestHandler, Submitter, get_publisher_health};
use blindlist_runtime::{
    Executor, FileDisk, Job, Now, OsRandom, Priority, Random, ThreadExecutor, lock, lower_thread_priority, read_clock,
};
use blindlist_server::{KeyStatus, Publisher, PublisherStatus};
use blindlist_service::spawn_thread;
use blindlist_sources::{FeedDirectory, FeedWatcher, FileTiming, ListEditor, list_exempt_hashes};

use super::publisher_socket::serve_requests;
use super::{ManagedNode, NodeArguments, NodeProcess};
use crate::import::{DEBOUNCE_INTERVAL, load_popular_sites};

const METADATA_TIMEOUT: Duration = Duration::from_secs(10);
const READ_TIMEOUT: Duration = Duration::from_mins(2);
/// The last importer of a feed sees a claim within one and a half poll intervals.
const CLAIM_TIMEOUT_POLL_COUNT: u32 = 2;

/// Runs each job under a lock of `directory`, which several publishers may share.
struct FilterExecutor {
    directory: PathBuf,
    thread: ThreadExecutor,
}

impl Executor for FilterExecutor {
    fn submit_job(&self, job: Job) {
        let directory = self.directory.clone();
        self.thread.submit_job(Box::new(move || {
            // The job reports an unusable directory.
            let _lock = File::open(directory).and_then(|file| file.lock().map(|()| file));
            job();
        }));
    }
}

pub fn run_publisher(arguments: NodeArguments) -> Result<()> {
    let reloaded_sites = Arc::new(Mutex::new(None));
    let new_sites = Arc::clone(&reloaded_sites);
    let reload_sites = move |file: &NodeFile| {
        let sites = load_popular_sites(file)?;
        *lock(&new_sites) = Some(sites);
        Ok(())
    };
    let (process, resources) = NodeProcess::open_with_reload_hook(arguments, Role::Publisher, Arc::new(reload_sites))?;
    let section = process.loaded.file.publisher.clone().context("the configuration lacks the [publisher] section")?;
    let mut publisher = Publisher::new(&process.loaded.config, process.loaded.secret.clone(), resources, read_clock())?
        .with_required_seed(!process.loaded.file.get_new_list_marker().exists())
        .with_exempt_hashes(list_exempt_hashes);
    if let Some(directory) = &section.filter_directory {
        let disk =
            FileDisk::open_public(directory, |name| name.starts_with("filter") || FileId::parse_name(name).is_some());
        publisher = publisher
            .with_filter_disk(Arc::new(disk.context("cannot open filter_directory")?))
            .with_filter_executor(Arc::new(FilterExecutor {
                directory: directory.clone(),
                thread: ThreadExecutor::new("filter-files", Priority::Background),
            }));
    }
    let (popular_hosts, popular_sites) = load_popular_sites(&process.loaded.file)?;
    if let Some(sites) = popular_sites {
        publisher = publisher.with_popular_sites(sites);
    }

    let node_file = process.loaded.file.clone();
    let remove_marker =
        move || node_file.remove_new_list_marker().inspect_err(|error| tracing::warn!("{error}")).is_ok();
    let (submitter, mut exchange_requests) = Submitter::new(remove_marker);
    let submitter = Arc::new(submitter);
    let marker_submitter = Arc::clone(&submitter);
    spawn_thread("new-list", move || marker_submitter.wait_for_first_version())?;
    let (editor, write_versions) = ListEditor::new(submitter.clone(), popular_hosts);
    spawn_thread("list-editor", write_versions)?;
    let reloaded_editor = editor.clone();
    let between_steps = move |publisher: &mut Publisher| {
        if let Some((hosts, sites)) = reloaded_sites.try_lock().ok().and_then(|mut sites| sites.take()) {
            reloaded_editor.set_popular_hosts(hosts);
            publisher.set_popular_sites(sites);
        }
        exchange_requests(publisher);
    };
    let generation = process.trust.generation().clone();
    // These limits only bound the memory of an input. The table that it is applied to may be smaller.
    let max_records = process.trust.get_link_profiles().newest.get_max_geometry().max_records();
    let mut options = ImportOptions::new(ImportMode::Replace, max_records);
    options.allow_public_suffixes = section.allow_public_suffixes;
    let has_feed_directory = section.feed_directory.is_some();
    let data_directory = &process.loaded.file.data_directory;
    // A standby's data directory may be a copy of the leader's.
    let publisher_id = load_publisher_id(data_directory) ^ u64::from(process.loaded.config.node.index);
    let poll_interval = Duration::from_millis(generation.publish_interval_ms.into());
    let timing = FileTiming {
        debounce_interval: DEBOUNCE_INTERVAL,
        metadata_timeout: METADATA_TIMEOUT,
        read_timeout: READ_TIMEOUT,
        claim_timeout: poll_interval * CLAIM_TIMEOUT_POLL_COUNT,
    };
    let directory = FeedDirectory::new(section.feed_directory, options, data_directory, publisher_id, timing);
    // It also runs without a directory, to report the feeds of another publisher as missing.
    let watcher = Arc::new(FeedWatcher::new(directory, editor.clone()));
    spawn_watcher_threads(&watcher, poll_interval)?;
    let handler = RequestHandler { submitter, editor, watcher: Arc::clone(&watcher), has_feed_directory };
    serve_requests(&section.api_socket, handler, publisher.trust().clone())?;
    process.run(publisher, between_steps, move |status| RoleReport::Publisher { status, sources: watcher.get_report() })
}

fn spawn_watcher_threads(watcher: &Arc<FeedWatcher>, interval: Duration) -> Result<()> {
    let spawn = |name, watch: fn(&FeedWatcher, Duration)| {
        let watcher = Arc::clone(watcher);
        spawn_thread(name, move || {
            lower_thread_priority();
            watch(&watcher, interval);
        })
    };
    spawn("feed-watcher", FeedWatcher::watch_directory)?;
    spawn("feed-downloads", FeedWatcher::watch_downloads)?;
    spawn("feed-stalls", |watcher, _| watcher.watch_stalls())?;
    Ok(())
}

/// Returns the random number that tells a restart on `data_directory` from a takeover by another publisher.
fn load_publisher_id(data_directory: &Path) -> u64 {
    let path = data_directory.join("publisher-id");
    fs::read_to_string(&path).ok().and_then(|text| text.parse().ok()).unwrap_or_else(|| {
        let id = OsRandom.next_u64();
        // A publisher also starts on a full disk. Its successor then counts as another one.
        let _ = replace_file(&path, id.to_string().as_bytes(), PUBLIC_MODE);
        id
    })
}

impl ManagedNode for Publisher {
    type Status = PublisherStatus;

    fn create_snapshot(&self, now: Now) -> PublisherStatus {
        self.get_status(now)
    }

    fn get_health(status: &PublisherStatus) -> Health {
        get_publisher_health(status)
    }

    fn get_key_status(&self) -> KeyStatus {
        Publisher::get_key_status(self)
    }

    fn apply_config(&mut self, config: &NodeConfig, secret: &NodeSecret, now: Now) -> Result<()> {
        Ok(self.reload(config, secret, now)?)
    }
}
