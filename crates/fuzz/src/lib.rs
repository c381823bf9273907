//! Entry points and seeds for fuzzing all that Kestrel reads from a network or a disk.
//!
//! Decoding is the easy half, so each target goes on to *use* what it decoded. The seeds are what a
//! small real cluster sent and stored, and the guards that would stop nearly every mutation at the
//! door are lifted: any signature passes, and checksums are repaired.
//!
//! `fuzz/` runs the targets under libFuzzer; this crate's test runs them on seeded mutations.

mod api;
mod backup;
mod client;
mod datagram;
mod disk;
mod files;
mod host;
mod link;
mod peer;
mod port;
mod recording;

use kestrel_ed25519::differential;

/// One way in.
pub struct Target {
    /// Its name on the command line.
    pub name: &'static str,
    /// Takes any bytes. It must not panic, hang or run out of memory.
    pub run: fn(&[u8]),
    /// Valid inputs to start from.
    pub seeds: fn() -> Vec<Vec<u8>>,
}

/// Every way in.
pub const TARGETS: [Target; 19] = [
    Target { name: "link", run: link::read, seeds: link::links },
    Target { name: "datagram", run: datagram::receive, seeds: datagram::conversations },
    Target { name: "envelope", run: peer::envelope, seeds: peer::envelopes },
    Target { name: "block", run: peer::block, seeds: peer::blocks },
    Target { name: "chunk", run: peer::chunk, seeds: peer::chunks },
    Target { name: "workers", run: peer::workers, seeds: peer::worker_messages },
    Target { name: "replica", run: peer::replica, seeds: peer::messages },
    Target { name: "disk", run: disk::boot, seeds: disk::files },
    Target { name: "backup", run: backup::audit, seeds: backup::files },
    Target { name: "api", run: api::call, seeds: api::calls },
    Target { name: "port", run: port::converse, seeds: port::conversations },
    Target { name: "submit", run: client::submit, seeds: client::submissions },
    Target { name: "response", run: client::response, seeds: client::responses },
    Target { name: "text", run: client::text, seeds: client::texts },
    Target { name: "iso20022", run: files::iso20022, seeds: files::messages },
    Target { name: "csv", run: files::csv, seeds: files::tables },
    Target { name: "json", run: files::json, seeds: files::instructions },
    Target { name: "config", run: api::config, seeds: api::configs },
    Target { name: "ed25519", run: differential::run, seeds: differential::seeds },
];

/// The target of this name.
///
/// # Panics
///
/// If there is none.
pub fn target(name: &str) -> &'static Target {
    TARGETS.iter().find(|target| target.name == name).expect("a known target")
}
