//! The Rust client of Kestrel.

mod profile;

pub use profile::{Profile, ProfileError, ReplicaProfile};
