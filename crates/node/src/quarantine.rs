//! Keeps a replica that diverged from starting again as if nothing had happened.
//!
//! The evidence is a text file: one line for the operator, then everything for an engineer.

use std::fmt::Debug;

use kestrel_replica::Divergence;
use kestrel_store::Disk;
use kestrel_types::Header;

use crate::Fatal;

const NAME: &str = "diverged";

/// Fails if an earlier life left evidence.
pub(crate) fn check(disk: &impl Disk) -> Result<(), Fatal> {
    let Some(evidence) = disk.read(NAME)? else { return Ok(()) };
    let verdict = String::from_utf8_lossy(&evidence).lines().next().unwrap_or_default().into();
    Err(Fatal::Quarantined(verdict))
}

/// Records that the replica contradicts a majority.
pub(crate) fn diverged(disk: &impl Disk, divergence: Divergence) -> Fatal {
    record(disk, &divergence.to_string(), &divergence);
    Fatal::Diverged(Box::new(divergence))
}

/// Records that the replica contradicts its own earlier life.
pub(crate) fn inconsistent(disk: &impl Disk, logged: &Header, replayed: &Header) -> Fatal {
    let verdict = format!(
        "at height {} its log holds header {}, but replaying the log gave {}",
        logged.height,
        logged.hash(),
        replayed.hash()
    );
    record(disk, &verdict, &(logged, replayed));
    Fatal::Quarantined(verdict)
}

fn record(disk: &impl Disk, verdict: &str, evidence: &dyn Debug) {
    // A failing disk must not hide the graver news.
    if let Err(error) = disk.replace(NAME, format!("{verdict}\n\n{evidence:#?}\n").as_bytes()) {
        tracing::error!(%error, ?evidence, "could not keep the evidence of divergence");
    }
}
