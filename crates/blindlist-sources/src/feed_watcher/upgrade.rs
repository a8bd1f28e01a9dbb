//! What the state of an earlier release leaves to this one, or to a person.

use super::{FeedWatcher, Snapshot};
use crate::{AuditNote, EditContext, Failure, SizeOverrides, Sources};

pub(super) const UNCONFIRMED_FAULT_NAME: &str = "unconfirmed";
const MAX_NAMED_URLS: usize = 20;

impl FeedWatcher {
    /// Follows a poll that has imported every file of `snapshot`. If that is the first one after release 0.1.0 and a file
    /// has changed since, it removes the entries that no file has, as that release would.
    pub(super) fn finish_format_1_import(&self, snapshot: &Snapshot, context: EditContext) {
        let (record, files, catalog) = (&self.directory.format_1_record, &snapshot.listing.files, &snapshot.catalog);
        if !catalog.feeds.is_empty()
            || !catalog.removed_feeds.is_empty()
            || !files.keys().any(|name| record.has_name(name))
        {
            return;
        }
        if files.len() == record.count_files() && files.values().flatten().all(|file| record.has_file(file)) {
            // A person has published the other entries.
            return record.remove_file();
        }
        let note = AuditNote { user: "publisher".into(), action: "feeds reset".into(), ..AuditNote::default() };
        let reset_list = |has_hold: bool| {
            let context = EditContext { audit_note: Some(note), ..context };
            let reset = |sources: &Sources<'_>| Ok((sources.reset_to_feeds(SizeOverrides::default())?, ()));
            (!has_hold).then(|| self.editor.edit_list(context, reset)).transpose()
        };
        let has_hold =
            self.editor.query_list(|sources| Ok(sources.catalog.feeds.values().any(|feed| feed.hold.is_some())));
        let result = has_hold.and_then(reset_list);
        if let Err(failure) = result {
            tracing::warn!("cannot remove the entries that the feeds of release 0.1.0 have withdrawn: {failure}");
        }
    }

    /// Returns the fault of entries that may be listed only because of an upgrade.
    pub(super) fn find_upgrade_fault(&self) -> Result<Option<String>, Failure> {
        let record = &self.directory.format_1_record;
        let has_record = record.count_files() > 0;
        let (unattributed_count, urls) = self.editor.query_list(move |sources| {
            let counts =
                (has_record && !sources.catalog.feeds.is_empty()).then(|| sources.count_entries()).transpose()?;
            Ok((counts.map(|counts| counts.unattributed), sources.list_unconfirmed_fragments()?))
        })?;
        let mut causes = Vec::new();
        match unattributed_count {
            Some(0) => record.remove_file(),
            Some(count) => causes.push(format!(
                "{count} entries of release 0.1.0 are in no feed, which may have withdrawn them; repeat your own ones with \
                 `publish --update`, and then run `feeds reset`"
            )),
            None => {}
        }
        if !urls.is_empty() {
            causes.push(format!(
                "{} listed URLs have a fragment, and may be what an `allow` or a delete before release 0.3.0 meant; `allow` \
                 each, or repeat that decision without the fragment: {}",
                urls.len(),
                urls[..urls.len().min(MAX_NAMED_URLS)].join(" ")
            ));
        }
        Ok((!causes.is_empty()).then(|| format!("{UNCONFIRMED_FAULT_NAME}: {}", causes.join("; and "))))
    }
}
