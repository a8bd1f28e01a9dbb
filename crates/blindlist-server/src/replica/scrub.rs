//! The periodic check of the list in memory.

use std::time::Duration;

use blindlist_runtime::{Task, Time};

use super::files::HistoryError;
use super::jobs::Jobs;
use super::list::SharedList;

const JOB_INTERVAL: Duration = Duration::from_secs(2);
/// The jobs in which every part is verified, at most. That takes four minutes.
const JOBS_PER_PASS: usize = 120;

#[derive(Default)]
pub(super) struct MemoryScrub {
    /// Yields the next `part_index`.
    task: Option<Task<Result<usize, HistoryError>>>,
    part_index: usize,
    next_time: Time,
}

impl MemoryScrub {
    /// Starts the job that is due, and returns the fault that the previous one has found.
    pub fn poll_fault(&mut self, jobs: &Jobs, list: &SharedList, now: Time) -> Option<HistoryError> {
        match Task::take_finished(&mut self.task) {
            Some(Err(error)) => return Some(error),
            Some(Ok(part_index)) => self.part_index = part_index,
            None => {}
        }
        if self.task.is_none() && now >= self.next_time {
            let (list, start) = (list.clone(), self.part_index);
            self.next_time = now + JOB_INTERVAL;
            self.task = Some(jobs.spawn_compute(move || {
                let Some(list) = &*list.lock_list() else { return Ok(0) };
                let part_count = list.table().get_part_count();
                let end = part_count.min(start + part_count.div_ceil(JOBS_PER_PASS));
                list.verify_memory(start..end).map(|()| end % part_count)
            }));
        }
        None
    }
}
