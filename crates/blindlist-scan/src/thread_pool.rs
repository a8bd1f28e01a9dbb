//! Runs one function on the threads of a pool.
//!
//! The threads form a tree in which each wakes its children, and they sleep without spinning. With rayon's
//! pool, a scan on 32 threads of a virtual machine takes about 0.7 ms longer (`journal/scan-all-cores.md`).

use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::mpsc::{Receiver, Sender, channel};
use std::sync::{Arc, PoisonError, RwLock};

/// The threads that the caller and each thread wake. Every level of the tree may wait for a CPU.
const CHILD_COUNT: usize = 4;

/// A function of the thread index.
type Job<'a> = dyn Fn(usize) + Sync + 'a;

/// A borrowed [`Job`] without its lifetime.
struct JobPointer(*const Job<'static>);

// SAFETY: the pointer is used only as a shared reference to a function that is `Sync`.
unsafe impl Send for JobPointer {}
// SAFETY: as for `Send`.
unsafe impl Sync for JobPointer {}

/// One thread's request to take part in a call of [`ThreadPool::run_job`].
#[derive(Clone)]
struct Task {
    /// Locked for reading while a thread runs the job, and `None` once the borrow has ended.
    job: Arc<RwLock<Option<JobPointer>>>,
    result_sender: Sender<std::thread::Result<()>>,
    /// Whether the thread passes the task on to its children.
    is_forwarded: bool,
}

/// The threads end after the pool is dropped.
#[derive(Debug)]
pub(crate) struct ThreadPool {
    threads: Vec<Sender<Task>>,
    running_job_count: AtomicUsize,
}

impl ThreadPool {
    /// # Panics
    /// If the operating system refuses a thread.
    pub fn new(thread_count: usize, on_thread_start: fn()) -> Self {
        let (threads, receivers): (Vec<_>, Vec<_>) = (0..thread_count).map(|_| channel()).unzip();
        for (thread_index, receiver) in receivers.into_iter().enumerate() {
            let children = threads.chunks(CHILD_COUNT).nth(thread_index + 1).unwrap_or_default().to_vec();
            let run_thread = move || {
                on_thread_start();
                process_tasks(thread_index, receiver, &children);
            };
            let builder = std::thread::Builder::new().name(format!("scan-{thread_index}"));
            builder.spawn(run_thread).expect("cannot start the scan threads");
        }
        Self { threads, running_job_count: AtomicUsize::new(0) }
    }

    pub fn thread_count(&self) -> usize {
        self.threads.len()
    }

    /// Calls `job` at most once on each thread, and waits for the calls that have started when the first one returns.
    ///
    /// So `job` must return only when no work is left for a further thread. In exchange, a thread that waits for a
    /// CPU delays nothing. If a call panics, so does this function, after all calls have ended.
    pub fn run_job(&self, job: &Job) {
        // SAFETY: only the lifetime changes, and `process_tasks` justifies the dereference.
        let pointer = JobPointer(unsafe { std::mem::transmute::<*const Job<'_>, *const Job<'static>>(job) });
        let job = Arc::new(RwLock::new(Some(pointer)));
        let (result_sender, results) = channel();
        // Threads that run another job need no wake-up, and must not wait until their parent has finished it.
        let is_forwarded = self.running_job_count.fetch_add(1, Ordering::Relaxed) == 0;
        let receiver_count = if is_forwarded { CHILD_COUNT.min(self.threads.len()) } else { self.threads.len() };
        send_task(&self.threads[..receiver_count], &Task { job: Arc::clone(&job), result_sender, is_forwarded });
        let first_result = results.recv();
        *job.write().unwrap_or_else(PoisonError::into_inner) = None;
        self.running_job_count.fetch_sub(1, Ordering::Relaxed);
        let first_result = first_result.expect("on_thread_start panicked");
        if let Err(payload) = results.try_iter().fold(first_result, Result::and) {
            resume_unwind(payload);
        }
    }
}

fn process_tasks(thread_index: usize, tasks: Receiver<Task>, children: &[Sender<Task>]) {
    for task in tasks {
        let Ok(guard) = task.job.try_read() else { continue };
        let Some(JobPointer(job)) = *guard else { continue };
        send_task(if task.is_forwarded { children } else { &[] }, &task);
        // SAFETY: `run_job` borrows the function until it has cleared the pointer, which `guard` prevents.
        let result = catch_unwind(AssertUnwindSafe(|| unsafe { (*job)(thread_index) }));
        task.result_sender.send(result).expect("run_job keeps the receiver until it has the write lock");
    }
}

/// Does not panic, since `run_job` must not unwind while a thread has its job.
fn send_task(threads: &[Sender<Task>], task: &Task) {
    for thread in threads {
        // A thread is missing only if `on_thread_start` panicked. The others then do its work.
        let _ = thread.send(task.clone());
    }
}

#[cfg(test)]
mod tests {
    use std::sync::{Barrier, Mutex};
    use std::time::Duration;

    use super::*;

    #[test]
    fn unfinished_job_reaches_every_thread_once() {
        for thread_count in [1, 2, 3, 6, 7, 33] {
            let pool = ThreadPool::new(thread_count, || {});
            for _ in 0..10 {
                let (indices, barrier) = (Mutex::new(Vec::new()), Barrier::new(thread_count));
                pool.run_job(&|index| {
                    barrier.wait();
                    indices.lock().unwrap().push(index);
                });
                let mut indices = indices.into_inner().unwrap();
                indices.sort_unstable();
                assert_eq!(indices, Vec::from_iter(0..thread_count));
            }
        }
    }

    #[test]
    fn stalled_thread_neither_delays_a_job_nor_runs_it_later() {
        static START_BARRIER: Barrier = Barrier::new(2);
        let pool = ThreadPool::new(2, || {
            if std::thread::current().name() == Some("scan-1") {
                START_BARRIER.wait();
            }
        });
        let call_count = AtomicUsize::new(0);
        let count_call = |_| _ = call_count.fetch_add(1, Ordering::Relaxed);
        pool.run_job(&count_call);
        START_BARRIER.wait();
        // Both threads reach this job only after they have handled the previous one.
        pool.run_job(&|_| _ = START_BARRIER.wait());
        assert_eq!(call_count.load(Ordering::Relaxed), 1);
    }

    #[test]
    fn thread_that_is_late_in_one_job_keeps_no_other_thread_from_the_next() {
        let (pool, first_barrier, second_barrier) = (ThreadPool::new(9, || {}), Barrier::new(10), Barrier::new(9));
        std::thread::scope(|scope| {
            // Thread 0, the parent of threads 4 to 7, stays in the first job until the other eight are in the second.
            scope.spawn(|| {
                pool.run_job(&|index| {
                    first_barrier.wait();
                    (index == 0).then(|| second_barrier.wait());
                });
            });
            first_barrier.wait();
            pool.run_job(&|index| _ = (index != 0).then(|| second_barrier.wait()));
        });
        assert_eq!(pool.running_job_count.into_inner(), 0);
    }

    #[test]
    fn panic_reaches_the_caller_after_the_other_calls_end() {
        let (pool, barrier) = (ThreadPool::new(5, || {}), Barrier::new(5));
        for is_panic_first in [true, false] {
            let finished_count = AtomicUsize::new(0);
            let job = |index| {
                barrier.wait();
                if (index == 0) != is_panic_first {
                    std::thread::sleep(Duration::from_millis(50));
                }
                assert_ne!(index, 0, "deliberate panic");
                finished_count.fetch_add(1, Ordering::Relaxed);
            };
            assert!(catch_unwind(AssertUnwindSafe(|| pool.run_job(&job))).is_err());
            assert_eq!(finished_count.into_inner(), 4);
        }
    }
}
