//! Thread priorities and affinity. They change only on Linux.

/// Lowers the calling thread's priority below that of the process's main thread. Idempotent.
pub fn lower_thread_priority() {
    #[cfg(target_os = "linux")]
    {
        use rustix::process::{getpid, getpriority_process, setpriority_process};
        /// Gives a background thread a third of a normal thread's weight. `SCHED_IDLE` or nice 19 would leave it under
        /// 2% of a core that any other program uses (journal/runtime-driver.md).
        const BACKGROUND_NICE_INCREMENT: i32 = 5;
        // A nice value belongs to a thread. A sandbox may refuse the call, which costs only send jitter.
        if let Ok(main_nice) = getpriority_process(Some(getpid())) {
            let _ = setpriority_process(Some(rustix::thread::gettid()), main_nice + BACKGROUND_NICE_INCREMENT);
        }
    }
}

/// Moves the calling thread to the lowest real-time priority (`SCHED_RR`), and returns whether that is permitted.
///
/// Call it on a driver thread after it has started all other threads, since new threads inherit the policy.
/// With scans on every core it cuts the p99 lateness of a deadline from 8 ms to under 1 ms (journal/runtime-driver.md).
/// It needs `CAP_SYS_NICE` or an `RLIMIT_RTPRIO` of at least 1.
pub fn raise_thread_priority() -> bool {
    #[cfg(target_os = "linux")]
    {
        use thread_priority::{RealtimeThreadSchedulePolicy, ThreadPriority, ThreadSchedulePolicy};
        let policy = ThreadSchedulePolicy::Realtime(RealtimeThreadSchedulePolicy::RoundRobin);
        let thread = thread_priority::thread_native_id();
        thread_priority::set_thread_priority_and_policy(thread, ThreadPriority::Min, policy).is_ok()
    }
    #[cfg(not(target_os = "linux"))]
    false
}

/// Binds the calling thread to one of the process's CPUs, another one in each call, unless a quota limits the process.
///
/// After each preemption the scheduler would otherwise leave two busy threads on one CPU for a while, and another idle.
pub fn pin_thread_to_next_cpu() {
    #[cfg(target_os = "linux")]
    {
        use std::sync::atomic::{AtomicUsize, Ordering};

        use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
        static CALL_COUNT: AtomicUsize = AtomicUsize::new(0);
        let Ok(allowed) = sched_getaffinity(None) else { return };
        let cpus = Vec::from_iter((0..CpuSet::MAX_CPU).filter(|&cpu| allowed.is_set(cpu)));
        if std::thread::available_parallelism().is_ok_and(|count| count.get() == cpus.len()) {
            let mut set = CpuSet::new();
            set.set(cpus[CALL_COUNT.fetch_add(1, Ordering::Relaxed) % cpus.len()]);
            let _ = sched_setaffinity(None, &set);
        }
    }
}
