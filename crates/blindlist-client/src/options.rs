//! The settings of one client.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use crate::{Fetcher, SharedFilters};

/// Settings that concern one client only.
#[derive(Clone, Debug)]
pub struct ClientOptions {
    /// A check is refused this long after its submission. The queue holds what the slots carry in half of it.
    ///
    /// The default is 3 s, or longer if the client has too few slots for the largest URL, a tick above 300 ms, or a
    /// deadline that leaves no time to repeat a lost slot. A check that new versions have delayed has twice the
    /// default, unless a slot has failed and it has no decision. A value that is set is never exceeded.
    /// Without a fresh version, or while an operator is silent, a check is refused within 3 s, whatever this value.
    pub check_timeout: Option<Duration>,
    /// The verified answers that are cached for each caller until the version changes.
    pub cache_capacity: usize,
    /// The connection ID of the client's links, for a program that runs many clients on one socket. Random if `None`.
    pub route: Option<u32>,
    /// Clients that get clones of one value share the memory of their prefilters.
    pub shared_filters: SharedFilters,
    /// Where a [`Client`](crate::Client) keeps the prefilter and the key statements between runs. It holds only
    /// public data, and may be deleted while no client uses it. Without one, every start needs a snapshot.
    pub state_directory: Option<PathBuf>,
    /// The `http(s)` URLs or directories from which a [`Client`](crate::Client) loads static prefilter files, in order of
    /// preference. `{generation}` stands for the `number` in the client's file. A deployment with a prefilter needs one.
    pub filter_sources: Vec<String>,
    /// Fetches the URLs of `filter_sources` in place of the built-in HTTP client.
    pub fetcher: Option<Arc<dyn Fetcher>>,
    /// Runs a [`Client`](crate::Client) without links, for a device that cannot send in every tick.
    ///
    /// It saves the links' 1 MB an hour and their wake-ups. It is off because every check then ends with
    /// [`Refusal::LinksDisabled`](crate::Refusal::LinksDisabled), suspected or not, and because the times of
    /// [`Checker::update_prefilter`](crate::Checker::update_prefilter) follow the
    /// user's activity. See `journal/protection-state.md`.
    pub disable_links: bool,
    /// The UDP address of a [`Client`](crate::Client). The default is a free port, and a new one on each network.
    pub bind_address: Option<SocketAddr>,
    /// `http://[USER:PASSWORD@]HOST:PORT`, for streams and for the built-in fetcher. The default is the system's proxy.
    pub proxy: Option<String>,
}

impl Default for ClientOptions {
    fn default() -> Self {
        Self {
            check_timeout: None,
            cache_capacity: 2048,
            route: None,
            shared_filters: SharedFilters::default(),
            state_directory: None,
            filter_sources: Vec::new(),
            fetcher: None,
            disable_links: false,
            bind_address: None,
            proxy: None,
        }
    }
}
