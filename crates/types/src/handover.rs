//! How one epoch's voters name the next, and the keys that follow from a chain of such handovers.

use std::sync::Arc;

use kestrel_ed25519::{Rule, Signed};
use serde::{Deserialize, Serialize};

use crate::{
    Certificate, Claim, ClusterId, Digest, Epoch, EpochSpan, Finality, GlobalsProof, Header,
    Height, ReplicaId, ReplicaSet, Roster, RosterId, Signature, Timeline, Unproven, Verifier,
    VerifyingKey, state_digest,
};

/// The old voters' proof that their epoch has ended, and of who votes in the next. It shows no row,
/// and its form does not depend on the rules, so it is public and is kept for ever.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Handover {
    /// The closing block's header, which is the last of the old epoch.
    pub header: Header,
    /// The old voters' votes for it. They may be [closing votes](Claim::closing).
    pub certificate: Certificate,
    /// The replicas of the next epoch, as they stood after the closing block.
    pub roster: Roster,
    /// The root of the balances that the closing block proves, or zero.
    pub balances: Digest,
    /// The digest of the remaining state, to which the [roster is bound](RosterId::bind).
    pub remainder: Digest,
}

impl Handover {
    /// That of a closing block, given the globals and the roster after it.
    pub fn new(
        header: Header,
        state: &GlobalsProof,
        certificate: Certificate,
        roster: Roster,
    ) -> Self {
        let (balances, remainder) = (state.balances, state.globals.remainder(state.tables));
        Self { header, certificate, roster, balances, remainder }
    }

    /// The proof that the closing block is final.
    pub fn finality(&self) -> Finality {
        let certificate = self.certificate.clone();
        Finality { header: self.header, descendants: Vec::new(), certificate }
    }

    /// Checks that the voters of the header's epoch made it final, and that it names this roster.
    pub fn verify(&self, verifier: &dyn Verifier) -> Result<(), Unproven> {
        if verifier.is_foreign(self.header.cluster) {
            return Err(Unproven::OtherCluster(self.header.cluster.0));
        }
        let id = RosterId { epoch: self.roster.epoch, hash: self.roster.hash() };
        let is_named = self.header.epoch.0.checked_add(1) == Some(id.epoch.0)
            && self.header.state == state_digest(self.balances, id.bind(self.remainder));
        is_named.then_some(()).ok_or(Unproven::NotHandedOver)?;
        self.finality().verify(verifier)
    }
}

/// All that is needed to check a cluster's word without trusting any one replica.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ClusterKeys {
    /// The cluster.
    pub cluster: ClusterId,
    /// The timeline that the last recovery began. Receipts and proofs of any other are refused.
    pub timeline: Option<Timeline>,
    founding: Roster,
    /// The nth closes epoch n. Each was verified with the keys that the one before it names.
    handovers: Vec<Handover>,
}

impl ClusterKeys {
    /// The keys of a cluster's first epoch and timeline.
    pub fn new(cluster: ClusterId, founding: Roster) -> Self {
        Self { cluster, timeline: None, founding, handovers: Vec::new() }
    }

    /// These keys in a timeline, without the handovers that it has given up.
    #[must_use]
    pub fn in_timeline(mut self, timeline: Option<Timeline>) -> Self {
        if let Some(timeline) = &timeline {
            let kept = self.handovers.iter().take_while(|it| timeline.admits_final(&it.finality()));
            self.handovers.truncate(kept.count());
        }
        Self { timeline, ..self }
    }

    /// These keys for a history that ends at this header. If a recovery has given that up, they lack the handovers
    /// of later timelines, which say nothing of where an epoch ended in its own.
    #[must_use]
    pub fn for_history_through(mut self, end: &Finality) -> Self {
        if self.timeline.as_ref().is_some_and(|it| !it.admits_final(end)) {
            let made_in = |it: &Certificate| it.claim.block.term.timeline();
            self.handovers.retain(|it| made_in(&it.certificate) <= made_in(&end.certificate));
        }
        self
    }

    /// These keys with other handovers, which the caller has verified.
    #[must_use]
    pub fn trusting(self, handovers: Vec<Handover>) -> Self {
        Self { handovers, ..self }
    }

    /// The roster with which the newest known epoch began.
    pub fn roster(&self) -> &Roster {
        self.handovers.last().map_or(&self.founding, |it| &it.roster)
    }

    /// The roster with which a known epoch began.
    pub fn roster_of(&self, epoch: Epoch) -> Option<&Roster> {
        match epoch.0.checked_sub(1) {
            None => Some(&self.founding),
            Some(closed) => self.closing(Epoch(closed)).map(|it| &it.roster),
        }
    }

    /// Every known handover, the oldest first.
    pub fn handovers(&self) -> &[Handover] {
        &self.handovers
    }

    /// The handovers that someone lacks who knows of no epoch after `known`.
    pub fn handovers_after(&self, known: Epoch) -> &[Handover] {
        let skipped = usize::try_from(known.0).ok();
        skipped.and_then(|skipped| self.handovers.get(skipped..)).unwrap_or_default()
    }

    /// Verifies the handover that closes the newest known epoch, and adds it. Returns whether it is
    /// new: one that is known already changes nothing.
    pub fn extend(&mut self, handover: Handover) -> Result<bool, Unproven> {
        if let Some(known) = self.closing(handover.header.epoch) {
            return (known.header == handover.header).then_some(false).ok_or(Unproven::EpochEnded);
        }
        handover.verify(self)?;
        if self.timeline.as_ref().is_some_and(|it| !it.admits_final(&handover.finality())) {
            return Err(Unproven::OtherTimeline);
        }
        self.handovers.push(handover);
        Ok(true)
    }

    /// Forgets all but the first `count` handovers.
    pub fn truncate(&mut self, count: usize) {
        self.handovers.truncate(count);
    }

    /// Whether this replica was a voter of any known epoch, with this key.
    pub fn has_voted(&self, id: ReplicaId, key: &VerifyingKey) -> bool {
        let later = self.handovers.iter().map(|it| &it.roster);
        [&self.founding].into_iter().chain(later).any(|it| it.voting_key(id) == Some(key))
    }

    fn closing(&self, epoch: Epoch) -> Option<&Handover> {
        self.handovers_after(epoch).first()
    }
}

impl Verifier for ClusterKeys {
    fn voters(&self) -> ReplicaSet {
        self.roster().voters()
    }

    fn epoch(&self) -> Epoch {
        Epoch(self.handovers.len() as u64)
    }

    fn span(&self, epoch: Epoch) -> Option<EpochSpan> {
        let before = epoch.0.checked_sub(1).and_then(|it| self.closing(Epoch(it)));
        Some(EpochSpan {
            voters: self.roster_of(epoch)?.voters(),
            first: before.map_or(Height(0), |it| Height(it.header.height.0.saturating_add(1))),
            closing: self.closing(epoch).map(|it| (it.header.height, it.header.time)),
        })
    }

    fn roster_of(&self, epoch: Epoch) -> Option<&Roster> {
        self.roster_of(epoch)
    }

    fn handovers(&self) -> &[Handover] {
        &self.handovers
    }

    fn with_verified(&self, handovers: Vec<Handover>) -> Option<Arc<dyn Verifier>> {
        Some(Arc::new(self.clone().trusting(handovers)))
    }

    fn is_signed(&self, claim: &Claim, signer: ReplicaId, signature: &Signature) -> bool {
        let key = self.roster_of(claim.epoch).and_then(|roster| roster.voting_key(signer));
        let message = &claim.message(self.cluster);
        key.is_some_and(|key| {
            let signed = Signed { key: key.as_bytes(), message, signature };
            kestrel_ed25519::Verifier::shared().verify(Rule::Strict, &[signed]) == [true]
        })
    }

    fn is_foreign(&self, cluster: ClusterId) -> bool {
        cluster != self.cluster
    }

    fn timeline(&self) -> Option<&Timeline> {
        self.timeline.as_ref()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{BlockId, Globals, SigningKey, Term, Timestamp};

    /// The only voter of an epoch.
    fn secret(epoch: u64) -> SigningKey {
        SigningKey::from([epoch as u8; 32])
    }

    fn roster(epoch: u64) -> Roster {
        Roster { epoch: Epoch(epoch), ..Roster::founding([secret(epoch).verifying_key()]) }
    }

    fn header(epoch: u64, height: u64) -> Header {
        let (epoch, time) = (Epoch(epoch), Timestamp(height));
        Header { epoch, term: Term(1), height: Height(height), time, ..Header::default() }
    }

    fn certify(claim: Claim, signer: u64) -> Certificate {
        let signature = claim.sign(ClusterId::default(), &secret(signer));
        Certificate { claim, signatures: vec![(ReplicaId(0), signature)] }
    }

    fn handover(closed: u64, height: u64) -> Handover {
        let roster = roster(closed + 1);
        let id = RosterId { epoch: roster.epoch, hash: roster.hash() };
        let globals = Globals { roster: id, ..Globals::default() };
        let state = GlobalsProof { globals, tables: Digest([1; 32]), balances: Digest([2; 32]) };
        let header = Header { state: state.state(), ..header(closed, height) };
        Handover::new(header, &state, certify(Claim::closing(&header, Term(3)), closed), roster)
    }

    /// Epochs that end at heights 10 and 20, and a third.
    fn keys() -> ClusterKeys {
        let mut keys = ClusterKeys::new(ClusterId::default(), roster(0));
        assert_eq!([handover(0, 10), handover(1, 20)].map(|it| keys.extend(it)), [Ok(true); 2]);
        keys
    }

    fn verify(chain: &[Header], signer: u64) -> Result<(), Unproven> {
        let mut chain = chain.to_vec();
        (1..chain.len()).for_each(|nth| chain[nth].parent = chain[nth - 1].hash());
        let certificate = certify(Claim::of(chain.last().unwrap()), signer);
        Finality { header: chain.remove(0), descendants: chain, certificate }.verify(&keys())
    }

    #[test]
    fn keys_speak_only_for_their_own_epochs_heights_and_times() {
        let late = Header { time: Timestamp(11), ..header(0, 9) };
        for (chain, signer, expected) in [
            (&[header(0, 9), header(0, 10)][..], 0, Ok(())),
            (&[header(1, 11)], 1, Ok(())),
            (&[header(2, 99)], 2, Ok(())),
            (&[header(0, 11)], 0, Err(Unproven::EpochEnded)),
            (&[header(1, 10)], 1, Err(Unproven::EpochEnded)),
            (&[late, header(0, 10)], 0, Err(Unproven::EpochEnded)),
            (&[header(1, 11)], 0, Err(Unproven::BadSignature(ReplicaId(0)))),
            (&[header(3, 99)], 3, Err(Unproven::UnknownEpoch)),
            (&[header(0, 50), header(0, 9)], 0, Err(Unproven::BrokenChain)),
            (&[header(2, 8), header(0, 9)], 0, Err(Unproven::BrokenChain)),
            (&[header(0, 10), header(1, 11)], 1, Err(Unproven::BrokenChain)),
        ] {
            assert_eq!(verify(chain, signer), expected, "{chain:?}");
        }
        let bare = certify(Claim::of(&header(0, 11)), 0);
        assert_eq!(bare.verify(&keys()), Err(Unproven::EpochEnded));
    }

    #[test]
    fn only_the_newest_voters_hand_over_and_only_to_the_roster_that_they_signed() {
        let mut keys = keys();
        assert_eq!(keys.extend(handover(0, 10)), Ok(false));
        assert_eq!(keys.extend(handover(0, 9)), Err(Unproven::EpochEnded));
        assert_eq!(keys.extend(handover(3, 40)), Err(Unproven::UnknownEpoch));
        let swapped =
            Handover { roster: Roster { epoch: Epoch(3), ..roster(9) }, ..handover(2, 30) };
        assert_eq!(keys.extend(swapped), Err(Unproven::NotHandedOver));
        let mut retired = handover(2, 30);
        retired.certificate = certify(retired.certificate.claim, 1);
        assert_eq!(keys.extend(retired), Err(Unproven::BadSignature(ReplicaId(0))));
        assert_eq!(keys.epoch(), Epoch(2));
    }

    #[test]
    fn only_a_later_timelines_handover_is_left_out_for_a_history_that_was_given_up() {
        let end = BlockId { term: Term(1), height: Height(15) };
        let timeline = Timeline::default().branch(end, Term(3), 0).unwrap();
        let mut later = handover(1, 20);
        later.certificate.claim.block.term = timeline.first_term;
        let terms = [Term(1), timeline.first_term];
        let keys = keys().in_timeline(Some(timeline)).trusting(vec![handover(0, 10), later]);
        for (epoch, term, is_certified) in
            [(1, terms[0], true), (0, terms[0], false), (1, terms[1], false)]
        {
            let header = Header { term, ..header(epoch, 30) };
            let certificate = certify(Claim::of(&header), epoch);
            let end = Finality { header, descendants: Vec::new(), certificate };
            let keys = keys.clone().for_history_through(&end);
            assert_eq!(end.verify(&keys).is_ok(), is_certified, "{epoch} {term}");
            assert!(end.verify_kept(&keys).is_err());
        }
    }

    #[test]
    fn a_recovery_voids_the_handovers_above_its_branch_point() {
        let end = BlockId { term: Term(1), height: Height(15) };
        let mut keys = keys().in_timeline(Timeline::default().branch(end, Term(3), 0));
        assert_eq!(keys.epoch(), Epoch(1));
        assert_eq!(keys.extend(handover(1, 20)), Err(Unproven::OtherTimeline));
    }
}
