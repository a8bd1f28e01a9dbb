//! Client library for private blocklist lookups.
