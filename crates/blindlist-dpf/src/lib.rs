//! Distributed point function keys and their reference evaluation.
