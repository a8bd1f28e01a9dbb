//! Messages, manifests, certificates and configuration.
