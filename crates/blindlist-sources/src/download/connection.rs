//! Tells whether a response has ended with its connection.
//!
//! ureq reports a closed or reset connection as the end of a body without a length, and hides the length of a body that
//! it decodes. It reads no further than a length or a last chunk, so the connection shows what the headers do not.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use ureq::config::Config;
use ureq::unversioned::resolver::DefaultResolver;
use ureq::unversioned::transport::{Buffers, ConnectionDetails, Connector, DefaultConnector, NextTimeout, Transport};
use ureq::{Agent, Error};

/// Observes the reads of one request.
#[derive(Clone, Debug, Default)]
pub(super) struct ConnectionMonitor(Arc<AtomicBool>);

impl ConnectionMonitor {
    pub fn create_agent(&self, config: Config) -> Agent {
        Agent::with_parts(config, DefaultConnector::new().chain(self.clone()), DefaultResolver::default())
    }

    /// Returns whether a read has met the end of the connection, or an error.
    pub fn has_ended(&self) -> bool {
        self.0.load(Ordering::Relaxed)
    }
}

impl<Inner: Transport> Connector<Inner> for ConnectionMonitor {
    type Out = MonitoredTransport<Inner>;

    fn connect(&self, _: &ConnectionDetails, inner: Option<Inner>) -> Result<Option<Self::Out>, Error> {
        Ok(inner.map(|inner| MonitoredTransport { inner, monitor: self.clone() }))
    }
}

#[derive(Debug)]
pub(super) struct MonitoredTransport<Inner> {
    inner: Inner,
    monitor: ConnectionMonitor,
}

impl<Inner: Transport> Transport for MonitoredTransport<Inner> {
    fn buffers(&mut self) -> &mut dyn Buffers {
        self.inner.buffers()
    }

    fn transmit_output(&mut self, amount: usize, timeout: NextTimeout) -> Result<(), Error> {
        self.inner.transmit_output(amount, timeout)
    }

    fn await_input(&mut self, timeout: NextTimeout) -> Result<bool, Error> {
        let result = self.inner.await_input(timeout);
        self.monitor.0.fetch_or(!matches!(result, Ok(true)), Ordering::Relaxed);
        result
    }

    fn is_open(&mut self) -> bool {
        self.inner.is_open()
    }

    fn is_tls(&self) -> bool {
        self.inner.is_tls()
    }
}
