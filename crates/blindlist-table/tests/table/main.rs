//! Tests of the public API, by topic.

mod formats;
mod geometry;
mod model;
mod prefilter;
mod proofs;
mod stripes;
mod support;
mod updates;
