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

/// Undoes a successful [`raise_thread_priority`]. The thread keeps its nice value.
pub fn restore_thread_priority() {
    #[cfg(target_os = "linux")]
    #[allow(unsafe_code, reason = "the safe wrapper also changes the nice value")]
    // SAFETY: zero is valid for every field, and the call only reads the parameters.
    unsafe {
        libc::pthread_setschedparam(libc::pthread_self(), libc::SCHED_OTHER, &std::mem::zeroed());
    }
}

/// Asks for the shortest time slice, with which a waking thread preempts normal threads from Linux 6.12 on.
///
/// It needs no privilege, and gives the thread no more CPU time (journal/send-times.md).
pub fn shorten_time_slice() {
    #[cfg(target_os = "linux")]
    if let Some(attributes) = read_scheduling_attributes() {
        let attributes = libc::sched_attr { sched_runtime: MIN_SLICE_NANOSECONDS, ..attributes };
        #[allow(unsafe_code, reason = "sched_setattr has no safe wrapper")]
        // SAFETY: the call reads `attributes.size` bytes, which `sched_getattr` has limited to the size of the type.
        unsafe {
            libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0);
        }
    }
}

#[cfg(target_os = "linux")]
const MIN_SLICE_NANOSECONDS: u64 = 100_000;

/// Returns the attributes of the calling thread, unless a sandbox refuses the call.
#[cfg(target_os = "linux")]
#[allow(unsafe_code, reason = "sched_getattr has no safe wrapper")]
fn read_scheduling_attributes() -> Option<libc::sched_attr> {
    // SAFETY: zero is valid for every field, and the call writes at most the given size.
    unsafe {
        let mut attributes: libc::sched_attr = std::mem::zeroed();
        let status = libc::syscall(libc::SYS_sched_getattr, 0, &raw mut attributes, size_of::<libc::sched_attr>(), 0);
        (status == 0).then_some(attributes)
    }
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

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[test]
    fn short_time_slice_keeps_the_policy_and_the_nice_value() {
        lower_thread_priority();
        let before = read_scheduling_attributes().unwrap();
        shorten_time_slice();
        let after = read_scheduling_attributes().unwrap();
        assert_eq!((after.sched_policy, after.sched_nice), (before.sched_policy, before.sched_nice));
        // Linux has no slice to report before 6.12, and none to set for the idle policy.
        if before.sched_runtime > 0 && before.sched_policy == libc::SCHED_OTHER as u32 {
            assert_eq!(after.sched_runtime, MIN_SLICE_NANOSECONDS);
        }
    }
}
