//! The configuration of the C allocator, for programs that own their process.

/// Makes the allocator return each large buffer to the system when it is freed.
///
/// By default glibc raises this threshold after the first such buffer, and each thread's arena then keeps several.
pub fn fix_mmap_threshold() {
    #[cfg(all(target_os = "linux", target_env = "gnu"))]
    #[allow(unsafe_code, reason = "mallopt has no safe wrapper")]
    // SAFETY: `mallopt` takes no pointer and locks the allocator itself.
    unsafe {
        libc::mallopt(libc::M_MMAP_THRESHOLD, 256 << 10);
    }
}
