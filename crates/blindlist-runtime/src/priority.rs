//! Thread priorities. They change only on Linux.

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
