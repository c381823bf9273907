//! Booting, execution and snapshots over a simulated disk, with the test in the replica's place.

mod boot;
mod execution;
mod fetch;
mod rig;
