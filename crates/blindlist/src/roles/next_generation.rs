//! Records the next generation in the replicated state, so that a publisher on another host knows that it exists.

use std::time::Duration;

use blindlist_api::ApiError;
use blindlist_deploy::site::Successor;
use blindlist_runtime::lock;
use blindlist_sources::{EditContext, Failure, PublishReport, Sources};

use super::forwarding::RequestForwarder;

fn convert_error(error: ApiError) -> Failure {
    Failure::Unavailable(error.to_string())
}

impl RequestForwarder {
    fn list_candidates(&self) -> Result<Vec<Successor>, Failure> {
        Successor::list_candidates(&self.config_path, self.generation).map_err(convert_error)
    }

    /// Returns the later generation on this host that gets the changes.
    pub(super) fn find_successor(&self) -> Result<Option<Successor>, Failure> {
        let candidates = self.list_candidates()?;
        let recorded = if candidates.len() > 1 { self.get_next_generation()? } else { None };
        Successor::select_candidate(candidates, recorded).map_err(convert_error)
    }

    /// Returns the recorded next generation. The state that a generation is seeded with names that generation itself.
    pub(super) fn get_next_generation(&self) -> Result<Option<u32>, Failure> {
        let number = self.editor.query_list(|sources| Ok(sources.get_next_generation()))?;
        Ok(number.filter(|number| *number > self.generation))
    }

    /// Records `successor` if it has a list. It does not replace an earlier generation, which may still have clients.
    pub(super) fn record_successor(&self, successor: &Successor, context: EditContext) -> Result<(), Failure> {
        let (own_number, number) = (self.generation, successor.generation);
        let select_number = move |sources: &Sources<'_>| {
            sources.get_next_generation().filter(|saved| (own_number + 1..=number).contains(saved))
        };
        if successor.has_list().map_err(convert_error)?
            && self.editor.query_list(move |sources| Ok(select_number(sources)))?.is_none()
        {
            // The edit may read a newer version than the query.
            self.editor.edit_list(context, move |sources| {
                Ok((sources.set_next_generation(select_number(sources).or(Some(number)))?, ()))
            })?;
        }
        Ok(())
    }

    /// Records the successor on this host once per `interval`, because an export may not have reached the publisher.
    /// It also invalidates that export once the successor has data, because a publisher on another host may forward changes.
    pub fn watch_successor(&self, interval: Duration) {
        loop {
            if let Ok(Some(successor)) = self.find_successor() {
                if let Err(error) = successor.invalidate_export(false) {
                    tracing::debug!("cannot invalidate the export for generation {}: {error}", successor.generation);
                }
                if let Err(failure) = self.record_successor(&successor, EditContext::default()) {
                    tracing::debug!("cannot record generation {}: {failure}", successor.generation);
                }
            }
            std::thread::sleep(interval);
        }
    }

    /// Returns the export token once the saved version names the successor on this host.
    pub fn start_forwarding(&self, context: EditContext) -> Result<u64, Failure> {
        let successor = self.find_successor()?.ok_or(Failure::Refused("it finds no next generation".into()))?;
        self.record_successor(&successor, context)?;
        match self.get_next_generation()? {
            Some(number) if number == successor.generation => Ok(*lock(&self.export_token)),
            Some(number) => Err(Failure::Refused(format!("it forwards changes to {}", describe_missing_site(number)))),
            None => Err(Failure::Refused(format!("generation {} has no export", successor.generation))),
        }
    }

    /// Removes the record of a next generation whose site is no longer on this host.
    pub fn end_forwarding(&self, context: EditContext) -> Result<PublishReport, Failure> {
        let Some(number) = self.get_next_generation()? else {
            return Err(Failure::NothingToChange("no next generation is recorded".into()));
        };
        if self.list_candidates()?.iter().any(|candidate| candidate.generation == number) {
            return Err(Failure::Refused(format!(
                "generation {number} has a site on this host; stop its nodes, and remove that site from the host of \
                 every publisher first"
            )));
        }
        Ok(self.editor.edit_list(context, |sources| Ok((sources.set_next_generation(None)?, ())))?.0)
    }
}

pub(super) fn describe_missing_site(generation: u32) -> String {
    format!(
        "generation {generation}, which has no site on this host; push that site and start its publisher, or run \
         `feeds end-forwarding` if that generation is retired"
    )
}
