//! Booting and the workers over a simulated disk, with the test in the replica's place.

mod archive;
mod backlogs;
mod boot;
mod budget;
mod builds;
mod excerpts;
mod execution;
mod fetch;
mod floor;
mod forged;
mod layers;
mod lookups;
mod probes;
mod repeats;
mod rig;
mod rivals;
mod seals;
mod sectors;
mod stranded;
mod strangers;
mod tails;
