//! The publisher process: its node, its local API and its watched directory.

use std::io::{self, BufReader};
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use blindlist_cluster::local_socket::write_message;
use blindlist_cluster::management::Health;
use blindlist_cluster::publisher_api::{Response, read_request};
use blindlist_feed::{ImportMode, ImportOptions, read_url_lines};
use blindlist_protocol::{NodeConfig, Role};
use blindlist_runtime::{FileDisk, Now, lower_thread_priority, read_clock};
use blindlist_server::{Publication, Publisher, PublisherStatus};
use blindlist_table::PopularSites;
use blindlist_url::{CanonicalUrl, hash_expression};
use rustix::event::{PollFd, PollFlags, Timespec};

use super::feed_watcher::FeedWatcher;
use super::submitter::Submitter;
use super::{ManagedNode, NodeArguments, NodeProcess};
use crate::service::{LocalConnection, UploadLimit, serve_local_api, spawn_thread};

const MAX_CONNECTIONS: usize = 64;
/// Each large request may hold a whole list in memory.
const MAX_UPLOADS: usize = 4;
const READ_TIMEOUT: Duration = Duration::from_secs(60);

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

    let (submitter, exchange_publications) = Submitter::new();
    let generation = process.trust.generation().clone();
    if let Some(directory) = section.feed_directory {
        let mut options = ImportOptions::new(ImportMode::Replace, generation.max_records);
        options.allow_public_suffixes = section.allow_public_suffixes;
        let data_directory = process.loaded.file.data_directory.clone();
        let watcher = FeedWatcher { directory, options, data_directory, submitter: submitter.clone() };
        let interval = Duration::from_millis(generation.publish_interval_ms.into());
        spawn_thread("feed-watcher", move || {
            lower_thread_priority();
            watcher.watch_directory(interval);
        })?;
    }
    // An update may delete every record and add as many.
    let max_change_count = 2 * generation.max_records;
    let uploads = UploadLimit::new(MAX_UPLOADS);
    serve_local_api(&section.api_socket, MAX_CONNECTIONS, move |connection| {
        serve_request(connection, &uploads, max_change_count, &submitter)
    })?;
    process.run(publisher, exchange_publications)
}

/// A visit looks up every expression of a URL, so all of them count as popular.
fn read_popular_sites(path: &Path) -> Result<PopularSites> {
    let mut hashes = Vec::new();
    for (entry_number, line) in (1..).zip(read_url_lines(std::fs::File::open(path)?)?) {
        let line = line?;
        if !line.trim_ascii_start().starts_with(b"#") {
            let url = CanonicalUrl::parse(&line).with_context(|| format!("non-blank line {entry_number}"))?;
            hashes.extend(url.get_expressions().iter().map(|expression| hash_expression(expression)));
        }
    }
    Ok(PopularSites::new(hashes)?)
}

fn serve_request(
    connection: &Arc<LocalConnection>,
    uploads: &UploadLimit,
    max_change_count: u64,
    submitter: &Submitter,
) -> io::Result<()> {
    let mut stream = &connection.socket;
    lower_thread_priority();
    stream.set_read_timeout(Some(READ_TIMEOUT))?;
    let request = read_request(&mut BufReader::new(uploads.create_reader(connection)), max_change_count);
    let _guard = connection.begin_request();
    let response = match request {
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
