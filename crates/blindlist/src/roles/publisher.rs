//! The publisher process: its node, its local API and its watched directory.

use std::io::{self, BufReader};
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::sync::{Arc, Mutex, PoisonError, mpsc};
use std::time::Duration;

use anyhow::{Context, Result};
use blindlist_cluster::local_socket::write_message;
use blindlist_cluster::management::Health;
use blindlist_cluster::publisher_api::{PublishReport, Response, read_request};
use blindlist_feed::{ImportMode, ImportOptions};
use blindlist_protocol::{NodeConfig, Role};
use blindlist_runtime::{FileDisk, Now, lower_thread_priority, read_clock};
use blindlist_server::{Outcome, Publication, PublishError, Publisher, PublisherStatus};
use blindlist_table::PopularSites;
use blindlist_url::{CanonicalUrl, hash_expression};
use rustix::event::{PollFd, PollFlags, Timespec};

use super::feed_watcher::watch_feed_directory;
use super::{ManagedNode, NodeArguments, NodeProcess};
use crate::service::{serve_local_api, spawn_thread};

/// Each connection may hold a whole list in memory.
const MAX_CONNECTIONS: usize = 4;
const READ_TIMEOUT: Duration = Duration::from_secs(60);

type PublishResult = Result<Outcome, PublishError>;

/// Passes publications to the link thread, one at a time.
#[derive(Clone)]
pub(super) struct Submitter(Arc<Mutex<(mpsc::Sender<Publication>, mpsc::Receiver<PublishResult>)>>);

impl Submitter {
    /// Waits for earlier publications and then for this one, unless `is_current` is false by its turn.
    pub fn submit_publication(&self, publication: Publication, is_current: impl FnOnce() -> bool) -> Response {
        let (sender, receiver) = &*self.0.lock().unwrap_or_else(PoisonError::into_inner);
        if !is_current() {
            return Response::Unavailable("the request was withdrawn".into());
        }
        match sender.send(publication).ok().and_then(|()| receiver.recv().ok()) {
            Some(Ok(outcome)) => Response::Completed(PublishReport {
                version: outcome.version,
                added: outcome.added,
                changed: outcome.changed,
                removed: outcome.removed,
                record_count: outcome.record_count,
            }),
            Some(Err(error @ (PublishError::Interrupted | PublishError::QueueFull { .. }))) => {
                Response::Unavailable(error.to_string())
            }
            Some(Err(error)) => Response::Refused(error.to_string()),
            None => Response::Unavailable("it is stopping; the version may still be saved".into()),
        }
    }
}

pub fn run_publisher(arguments: NodeArguments) -> Result<()> {
    let (process, resources) = NodeProcess::open(arguments, Role::Publisher)?;
    let section = process.loaded.file.publisher.clone().context("the configuration lacks the [publisher] section")?;
    let mut publisher = Publisher::new(&process.loaded.config, process.loaded.secret.clone(), resources, read_clock())?;
    if let Some(directory) = &section.filter_directory {
        let disk = std::fs::create_dir_all(directory).and_then(|()| FileDisk::open_unlocked(directory));
        publisher = publisher.with_filter_disk(Arc::new(disk.context("cannot open filter_directory")?));
    }
    if let Some(path) = &section.popular_sites_file {
        let sites =
            read_popular_sites(path).with_context(|| format!("cannot use popular_sites_file {}", path.display()))?;
        publisher = publisher.with_popular_sites(sites);
    }

    let ((publication_sender, publications), (outcome_sender, outcomes)) = (mpsc::channel(), mpsc::channel());
    let submitter = Submitter(Arc::new(Mutex::new((publication_sender, outcomes))));
    let generation = process.trust.generation().clone();
    if let Some(directory) = section.feed_directory {
        let mut options = ImportOptions::new(ImportMode::Replace, generation.max_records);
        options.allow_public_suffixes = section.allow_public_suffixes;
        let (submitter, interval) = (submitter.clone(), Duration::from_millis(generation.publish_interval_ms.into()));
        spawn_thread("feed-watcher", move || {
            lower_thread_priority();
            watch_feed_directory(&directory, &options, interval, &submitter);
        })?;
    }
    // An update may delete every record and add as many.
    let max_change_count = 2 * generation.max_records;
    serve_local_api(&section.api_socket, MAX_CONNECTIONS, move |stream| {
        serve_request(stream, max_change_count, &submitter)
    })?;

    process.run(publisher, |publisher| {
        // The receiver lasts as long as the API thread, which never ends.
        if let Some((_, outcome)) = publisher.poll_outcome() {
            let _ = outcome_sender.send(outcome);
        }
        if let Ok(publication) = publications.try_recv() {
            publisher.submit_publication(publication);
        }
    })
}

/// A visit looks up every expression of a URL, so all of them count as popular.
fn read_popular_sites(path: &Path) -> Result<PopularSites> {
    let mut hashes = Vec::new();
    for (line_number, line) in
        (1..).zip(std::fs::read_to_string(path)?.trim_start_matches('\u{feff}').lines().map(str::trim))
    {
        if !line.is_empty() && !line.starts_with('#') {
            let url = CanonicalUrl::parse(line.as_bytes()).with_context(|| format!("line {line_number}"))?;
            hashes.extend(url.get_expressions().iter().map(|expression| hash_expression(expression)));
        }
    }
    Ok(PopularSites::new(hashes)?)
}

fn serve_request(mut stream: &UnixStream, max_change_count: u64, submitter: &Submitter) -> io::Result<()> {
    lower_thread_priority();
    stream.set_read_timeout(Some(READ_TIMEOUT))?;
    let response = match read_request(&mut BufReader::new(stream), max_change_count) {
        Ok((header, changes)) => {
            let publication = Publication { changes, replace: header.replace, dry_run: header.dry_run };
            submitter.submit_publication(publication, || !is_closed(stream))
        }
        Err(error) => Response::Refused(format!("invalid request: {error}")),
    };
    write_message(&mut stream, &response)
}

fn is_closed(stream: &UnixStream) -> bool {
    let mut descriptors = [PollFd::new(stream, PollFlags::empty())];
    rustix::event::poll(&mut descriptors, Some(&Timespec::default())).is_ok()
        && descriptors[0].revents().contains(PollFlags::HUP)
}

impl ManagedNode for Publisher {
    type Status = PublisherStatus;

    fn create_snapshot(&self, now: Now) -> PublisherStatus {
        self.get_status(now)
    }

    fn get_health(status: &PublisherStatus) -> Health {
        Health { is_ready: status.is_leader && status.saved_version.is_some(), version: status.saved_version }
    }

    fn apply_config(&mut self, config: &NodeConfig, now: Now) -> Result<()> {
        Ok(self.reload(config, now)?)
    }
}
