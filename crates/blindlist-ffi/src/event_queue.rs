//! The events that the program has not received, and the handle that shows an event loop whether there are any.

use std::collections::VecDeque;
use std::io;
use std::sync::{Arc, Condvar, Mutex, PoisonError};
use std::time::Duration;

use blindlist_client::{CheckEvent, EventSink, Protection, ProtectionSink};

pub(crate) enum QueuedEvent {
    Check(CheckEvent),
    ProtectionChange,
}

#[derive(Default)]
struct QueueState {
    events: VecDeque<QueuedEvent>,
    /// Whether `events` has a change of the protection, which stands for all later ones.
    has_protection_change: bool,
    /// Set exactly while `events` is not empty. It exists once the program has asked for it.
    signal: Option<Signal>,
}

#[derive(Clone, Default)]
pub(crate) struct EventQueue(Arc<(Mutex<QueueState>, Condvar)>);

impl EventQueue {
    pub fn receive_event(&self, timeout: Duration) -> Option<QueuedEvent> {
        let result = self.0.1.wait_timeout_while(lock(&self.0.0), timeout, |state| state.events.is_empty());
        let (mut state, _) = result.unwrap_or_else(PoisonError::into_inner);
        let event = state.events.pop_front()?;
        state.has_protection_change &= !matches!(event, QueuedEvent::ProtectionChange);
        state.signal.as_ref().filter(|_| state.events.is_empty()).inspect(|signal| signal.clear());
        Some(event)
    }

    pub fn get_handle(&self) -> io::Result<isize> {
        let mut state = lock(&self.0.0);
        if let Some(signal) = &state.signal {
            return Ok(signal.get_handle());
        }
        let signal = Signal::new()?;
        if !state.events.is_empty() {
            signal.set();
        }
        Ok(state.signal.insert(signal).get_handle())
    }

    fn push_event(&self, event: QueuedEvent) {
        let mut state = lock(&self.0.0);
        if matches!(event, QueuedEvent::ProtectionChange) && std::mem::replace(&mut state.has_protection_change, true) {
            return;
        }
        state.signal.as_ref().filter(|_| state.events.is_empty()).inspect(|signal| signal.set());
        state.events.push_back(event);
        self.0.1.notify_one();
    }
}

impl EventSink for EventQueue {
    fn send_event(&self, event: CheckEvent) {
        self.push_event(QueuedEvent::Check(event));
    }
}

impl ProtectionSink for EventQueue {
    fn send_protection(&self, _: Protection) -> bool {
        self.push_event(QueuedEvent::ProtectionChange);
        true
    }
}

/// A pipe that holds one byte or none, so no call on it blocks or fails.
#[cfg(unix)]
struct Signal(io::PipeReader, io::PipeWriter);

#[cfg(unix)]
impl Signal {
    fn new() -> io::Result<Self> {
        io::pipe().map(|(reader, writer)| Self(reader, writer))
    }

    fn get_handle(&self) -> isize {
        std::os::fd::AsRawFd::as_raw_fd(&self.0) as isize
    }

    fn set(&self) {
        let _ = io::Write::write_all(&mut &self.1, &[0]);
    }

    fn clear(&self) {
        let _ = io::Read::read_exact(&mut &self.0, &mut [0]);
    }
}

#[cfg(windows)]
use std::os::windows::io::{AsRawHandle, HandleOrNull, OwnedHandle};

use blindlist_runtime::lock;
#[cfg(windows)]
use windows_sys::Win32::System::Threading::{CreateEventW, ResetEvent, SetEvent};

/// A manual-reset event.
#[cfg(windows)]
struct Signal(OwnedHandle);

#[cfg(windows)]
impl Signal {
    fn new() -> io::Result<Self> {
        // SAFETY: both pointers may be NULL, and the result is NULL or a handle that nothing else owns.
        let handle = unsafe { HandleOrNull::from_raw_handle(CreateEventW(std::ptr::null(), 1, 0, std::ptr::null())) };
        handle.try_into().map(Self).map_err(|_| io::Error::last_os_error())
    }

    fn get_handle(&self) -> isize {
        self.0.as_raw_handle() as isize
    }

    fn set(&self) {
        // SAFETY: the handle is an open event.
        unsafe { SetEvent(self.0.as_raw_handle()) };
    }

    fn clear(&self) {
        // SAFETY: the handle is an open event.
        unsafe { ResetEvent(self.0.as_raw_handle()) };
    }
}
