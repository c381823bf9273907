//! What the snapshot worker knows of seals, and when it asks the cluster for one.

use std::time::Duration;

use kestrel_store::snapshot::SealProof;
use kestrel_types::{Globals, Height};

#[derive(Default)]
pub(super) struct Seals {
    /// That of the last final block that changed the floor or a seal.
    latest: Option<SealProof>,
    /// That of the snapshot which is being written, if a later seal has overtaken it.
    overtaken: Option<SealProof>,
    /// No seal is asked for before this time.
    quiet_until: Duration,
}

impl Seals {
    /// Takes note of a final block. `writing` is the sealed snapshot that is not yet on disk.
    pub(super) fn learn(&mut self, proof: SealProof, writing: Option<Height>) {
        let earlier = self.latest.replace(proof);
        if let Some(earlier) = earlier.filter(|it| writing.is_some() && it.height() == writing) {
            self.overtaken = Some(earlier);
        }
    }

    pub(super) fn proof_of(&self, height: Height) -> Option<&SealProof> {
        self.latest.iter().chain(&self.overtaken).find(|it| it.height() == Some(height))
    }

    /// The lowest sealed snapshot that would let every block below the floor be deleted.
    pub(super) fn needed_by_floor(&self) -> Height {
        Height(self.globals().floor.0.saturating_sub(1))
    }

    /// The height of the newest complete seal.
    pub(super) fn newest(&self) -> Option<Height> {
        self.globals().seal.map(|seal| seal.height)
    }

    /// The height to ask for now, so that the replica comes to hold a certified snapshot at `wanted` or above.
    /// `uncertified` is the sealed snapshot that it is writing, or holds without a proof.
    pub(super) fn ask(
        &mut self,
        wanted: Height,
        uncertified: Option<Height>,
        (now, interval): (Duration, Duration),
    ) -> Option<Height> {
        let at_least = match uncertified {
            Some(height) if self.proof_of(height).is_some() => return None,
            Some(height) => height,
            // A seal of which it has no snapshot is of no use to it.
            None => wanted.max(self.newest().map_or(Height(0), Height::next)),
        };
        self.pace(at_least, (now, interval))
    }

    /// Asks for no seal before this time.
    pub(super) fn postpone(&mut self, until: Duration) {
        self.quiet_until = until;
    }

    /// Lets one request through in each interval.
    pub(super) fn pace(
        &mut self,
        at_least: Height,
        (now, interval): (Duration, Duration),
    ) -> Option<Height> {
        (now >= self.quiet_until).then(|| {
            self.quiet_until = now + interval;
            at_least
        })
    }

    fn globals(&self) -> Globals {
        self.latest.as_ref().map(|it| it.globals.globals).unwrap_or_default()
    }
}
