//! Import of blocklist feeds.
