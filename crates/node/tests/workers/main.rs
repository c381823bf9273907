//! Booting and the workers over a simulated disk, with the test in the replica's place.

mod ages;
mod archive;
mod boot;
mod builds;
mod early_stamps;
mod execution;
mod fetch;
mod forged;
mod layers;
mod random_ages;
mod repeats;
mod rig;
mod sectors;
mod stranded;
mod strangers;
mod tails;
