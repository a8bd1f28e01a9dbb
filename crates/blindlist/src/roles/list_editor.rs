//! Runs operations on the [`Sources`] of the newest saved version.

use std::sync::{Arc, Mutex, PoisonError};

use blindlist_cluster::publisher_api::PublishReport;
use blindlist_server::{Edit, Outcome, Planner, Request, RequestMode};
use blindlist_sources::{PopularHosts, SourceError, Sources, Update};

use super::submitter::{Failure, Submitter};

/// Whether an edit is saved, and whether its requester still waits for it.
#[derive(Clone, Copy)]
pub(super) struct EditContext<'a> {
    pub dry_run: bool,
    pub is_current: &'a dyn Fn() -> bool,
}

#[derive(Clone)]
pub(super) struct ListEditor {
    submitter: Arc<Submitter>,
    popular_hosts: Arc<PopularHosts>,
}

impl ListEditor {
    pub fn new(submitter: Submitter, popular_hosts: PopularHosts) -> Self {
        Self { submitter: Arc::new(submitter), popular_hosts: Arc::new(popular_hosts) }
    }

    /// Saves the update that `operation` returns, and passes its other result on.
    pub fn edit_list<T: Send + 'static>(
        &self,
        context: EditContext<'_>,
        operation: impl FnOnce(&Sources<'_>) -> Result<(Update, T), SourceError> + Send + 'static,
    ) -> Result<(PublishReport, T), Failure> {
        let mode = if context.dry_run { RequestMode::DryRun } else { RequestMode::Write };
        self.run_operation(mode, context.is_current, operation)
    }

    /// Returns the result of `query` without waiting for the next version.
    pub fn query_list<T: Send + 'static>(
        &self,
        query: impl FnOnce(&Sources<'_>) -> Result<T, SourceError> + Send + 'static,
    ) -> Result<T, Failure> {
        Ok(self.run_operation(RequestMode::Query, &|| true, |sources| Ok((Update::default(), query(sources)?)))?.1)
    }

    fn run_operation<T: Send + 'static>(
        &self,
        mode: RequestMode,
        is_current: &dyn Fn() -> bool,
        operation: impl FnOnce(&Sources<'_>) -> Result<(Update, T), SourceError> + Send + 'static,
    ) -> Result<(PublishReport, T), Failure> {
        let value = Arc::new(Mutex::new(None));
        let (output, popular_hosts) = (Arc::clone(&value), Arc::clone(&self.popular_hosts));
        let planner: Planner = Box::new(move |table, metadata| {
            let result = Sources::open(table, metadata, &popular_hosts).and_then(|sources| operation(&sources));
            let (Update { changes, replace, metadata_changes }, value) = result.map_err(|error| error.to_string())?;
            *output.lock().unwrap_or_else(PoisonError::into_inner) = Some(value);
            Ok(Edit { changes, replace, metadata_changes })
        });
        let Outcome { version, added, changed, removed, record_count } =
            self.submitter.submit_request(Request { planner, mode }, is_current)?;
        let value = value.lock().unwrap_or_else(PoisonError::into_inner).take();
        Ok((
            PublishReport { version, added, changed, removed, record_count },
            value.expect("the planner has succeeded"),
        ))
    }
}
