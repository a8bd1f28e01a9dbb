//! Frontend, worker, store and publisher state machines.
