//! Safe Browsing URL canonicalisation and expressions.
