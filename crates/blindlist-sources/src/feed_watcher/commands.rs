//! The commands that need the files of the directory: `feeds accept` and `feeds reset`.

use std::io::ErrorKind;

use blindlist_runtime::lock;

use super::FeedWatcher;
use crate::catalog::Catalog;
use crate::download::compute_url_digest;
use crate::feed_files::{FeedFile, SETTINGS_FILE_NAME};
use crate::feed_settings::WatchedSettings;
use crate::{Contents, EditContext, Failure, FeedAction, FeedBatch, PublishReport, SizeOverrides};

impl FeedWatcher {
    /// Makes the present file of the feed `name` its contents, or removes the feed if it has no file. For
    /// `feeds.toml` it does that with the settings.
    pub fn accept_feed(&self, name: &str, context: EditContext) -> Result<PublishReport, Failure> {
        let refuse = |cause: String| Failure::Refused(format!("feed {name}: {cause}"));
        if !self.directory.has_path() {
            return Err(refuse("this publisher runs without feed_directory; set it, and restart the publisher".into()));
        }
        let is_downloaded = self.refresh_download(name, &context)?;
        let mut local = lock(&self.local_state);
        let mut snapshot = self.take_snapshot(&mut local)?;
        let settings = self.choose_settings(&snapshot, name == SETTINGS_FILE_NAME);
        let mut settings = settings.map_err(|error| refuse(error.to_string()))?;
        if let Some(Err(error)) = settings.feeds.get(name) {
            return Err(refuse(error.to_string()));
        }
        let download_fault =
            self.directory.add_downloads(&mut snapshot.listing, &settings.feeds, local.term_start).remove(name);
        let file = snapshot.listing.files.remove(name);
        let file =
            file.filter(|file| !file.as_ref().is_err_and(|error| error.kind() == ErrorKind::NotFound)).transpose();
        let file = file.map_err(|error| refuse(download_fault.clone().unwrap_or(error.to_string())))?;
        let has_url = matches!(settings.feeds.get(name), Some(Ok(WatchedSettings { download: Some(_), .. })));
        let is_unconfirmed = has_url && !is_downloaded && snapshot.listing.initial_names.contains(name);
        if is_unconfirmed && !self.is_last_imported_file(&snapshot.catalog, name, file.as_ref()) {
            let cause = download_fault.unwrap_or("its server has not answered".into());
            return Err(refuse(format!("this publisher's download may be older than the published one; {cause}")));
        }
        if !has_url && local.term_start.is_none() && self.has_missed_delivery(&snapshot.catalog, name, file.as_ref()) {
            return Err(refuse(
                "this standby has not had the last imported file; run the command at the leader".into(),
            ));
        }
        let mut batch = FeedBatch::default();
        (batch.settings, batch.remover_id) = (settings.update, Some(self.directory.publisher_id));
        match file {
            Some(file) => {
                let settings = settings.feeds.remove(name).and_then(Result::ok);
                self.directory.debounce_file(&file, snapshot.listing_time);
                let (parsed, contents) = self
                    .directory
                    .import_file(
                        (name, &file),
                        &settings.unwrap_or_default(),
                        true,
                        (snapshot.max_records, snapshot.unix_seconds),
                    )
                    .map_err(|refusal| refuse(refusal.cause))?;
                batch.add_feed(name.to_owned(), FeedAction::Accept(parsed), contents);
            }
            None if snapshot.catalog.feeds.contains_key(name) => {
                batch.add_feed(name.to_owned(), FeedAction::Remove, Contents::default());
            }
            None if name == SETTINGS_FILE_NAME => {}
            None => {
                return Err(refuse(format!(
                    "no such feed; the feeds are {:?}",
                    Vec::from_iter(snapshot.catalog.feeds.keys())
                )));
            }
        }
        let (report, mut refusals) = self.publish_batch(batch, context.clone())?;
        refusals.remove(name).map_or(Ok(()), |cause| Err(refuse(cause.to_string())))?;
        if !context.dry_run {
            local.rejections.remove(name);
            lock(&self.file_faults).remove(name);
            self.refresh_report()?;
        }
        Ok(report)
    }

    fn is_last_imported_file(&self, catalog: &Catalog, name: &str, file: Option<&FeedFile>) -> bool {
        let file_digest = file.and_then(|file| self.directory.read_digest(name, file).ok());
        file_digest.is_some() && file_digest == catalog.feeds.get(name).and_then(|feed| feed.history.file_digest)
    }

    /// Downloads the feed `name` if it has a `url`, unless the leader's last download is the one that its fault
    /// describes. Returns whether a request has succeeded.
    fn refresh_download(&self, name: &str, context: &EditContext) -> Result<bool, Failure> {
        let mut downloads = self.directory.list_downloads().into_iter().flatten();
        let download = downloads.find(|(digest, settings)| *digest == compute_url_digest(name, &settings.url));
        let Some((digest, settings)) = download else { return Ok(false) };
        let (downloader, name) = (&self.directory.downloader, name.to_owned());
        let is_rolled_back = self
            .editor
            .query_list(move |sources| Ok(sources.catalog.feeds.get(&name).is_some_and(|feed| feed.is_rolled_back)))?;
        let (term_start, now) = (self.editor.get_term_start(), self.editor.read_monotonic_time());
        let is_current = term_start.is_some() && term_start == downloader.find_download(&digest).1.term_start;
        Ok((is_rolled_back || !is_current)
            && downloader.request_download(&digest, &settings, (term_start, now), &*context.is_current))
    }

    /// Runs [`reset_to_feeds`](crate::Sources::reset_to_feeds), unless a feed has another fault than an override: the unattributed entries may
    /// be those of a file that has never been imported.
    pub fn reset_list(&self, context: EditContext, overrides: SizeOverrides) -> Result<PublishReport, Failure> {
        if !context.dry_run {
            if self.editor.get_term_start().is_none() {
                // Only the leader knows the faults of its files.
                self.take_over(&context)?;
            }
            self.publish_changed_files()?;
        }
        let mut report = self.read_report()?;
        report.feeds.retain(|_, feed| !feed.has_decision_fault());
        if let Some(fault) = report.describe_faults().next() {
            return Err(Failure::Refused(format!("{fault}; resolve that first")));
        }
        let (report, ()) =
            self.editor.edit_list(context, move |sources| Ok((sources.reset_to_feeds(overrides)?, ())))?;
        self.refresh_decisions(false);
        Ok(report)
    }
}
