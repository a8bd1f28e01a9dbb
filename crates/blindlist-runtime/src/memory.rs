//! The return of freed memory to the operating system.

/// Returns the allocator's free pages to the operating system.
///
/// glibc has an arena for each thread, and keeps what is freed in one of them even if only other threads allocate.
pub fn release_free_memory() {
    #[cfg(all(target_os = "linux", target_env = "gnu"))]
    #[allow(unsafe_code, reason = "no safe wrapper of `malloc_trim` is among the dependencies")]
    // SAFETY: `malloc_trim` is thread-safe, has no preconditions and changes no allocation.
    unsafe {
        libc::malloc_trim(0);
    }
}
