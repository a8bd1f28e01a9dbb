//! The program's allocator: mimalloc for servers and tools, and the system's for the agent.
//!
//! With the system's allocator, a frontend spends a fifth of its time in it (journal/frontend-cpu.md). With mimalloc,
//! an idle agent keeps 24 MB of private memory instead of 3 (journal/prefilter-downloads.md).

#![allow(unsafe_code, reason = "`GlobalAlloc` is an unsafe trait")]

use std::alloc::{GlobalAlloc, Layout, System};
use std::sync::atomic::{AtomicBool, Ordering};

use mimalloc::MiMalloc;

#[global_allocator]
static ALLOCATOR: Allocator = Allocator { uses_system: AtomicBool::new(false) };

/// Makes all later allocations the system's. Call it before the program starts a thread.
pub fn use_system_allocator() {
    ALLOCATOR.uses_system.store(true, Ordering::Relaxed);
}

struct Allocator {
    uses_system: AtomicBool,
}

impl Allocator {
    fn is_system_block(&self, pointer: *mut u8) -> bool {
        // SAFETY: the function accepts any address.
        self.uses_system.load(Ordering::Relaxed) && !unsafe { libmimalloc_sys::mi_is_in_heap_region(pointer.cast()) }
    }
}

// SAFETY: each call is passed on unchanged, and a block returns to the allocator that it came from.
unsafe impl GlobalAlloc for Allocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the caller's obligations.
        unsafe { if self.uses_system.load(Ordering::Relaxed) { System.alloc(layout) } else { MiMalloc.alloc(layout) } }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the caller's obligations.
        unsafe {
            if self.uses_system.load(Ordering::Relaxed) {
                System.alloc_zeroed(layout)
            } else {
                MiMalloc.alloc_zeroed(layout)
            }
        }
    }

    unsafe fn realloc(&self, pointer: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        // SAFETY: the caller's obligations.
        unsafe {
            if self.is_system_block(pointer) {
                System.realloc(pointer, layout, size)
            } else {
                MiMalloc.realloc(pointer, layout, size)
            }
        }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        // SAFETY: the caller's obligations.
        unsafe {
            if self.is_system_block(pointer) {
                System.dealloc(pointer, layout)
            } else {
                MiMalloc.dealloc(pointer, layout)
            }
        }
    }
}
