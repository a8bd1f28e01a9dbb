//! Exhaustive exploration of the agreement rules.
