//! Certify: every replica signs the header that it computed and sends the vote to all. A majority
//! of matching votes is a certificate, and makes the block and all before it final.
//!
//! Matching digests alone would not make an *order* final: a block of an old term can be on a
//! majority of disks and still be replaced (Figure 8 of the Raft paper). So a replica votes on a
//! block only while its own term is the block's. A majority of such votes is Raft's commit rule and
//! agreement on the result at once, one hop sooner than the leader could tell anybody.

use std::{collections::BTreeMap, sync::Arc};

use kestrel_types::{
    Certificate, Claim, FinalBlock, Height, Record, ReplicaId, Verifier, Vote, quorum,
};

use crate::{
    ArchiveJob, Command, Divergence, ExecutionJob, Message, Notice, Replica, Signer, Standing,
    Tuning, speculate::Chain,
};

pub(crate) struct Certifier {
    signer: Signer,
    verifier: Arc<dyn Verifier>,
    /// Verified votes above the newest certificate: at most one for each replica and height.
    votes: BTreeMap<Height, Vec<(ReplicaId, Vote)>>,
    own_vote: Option<Vote>,
    newest: Option<Certificate>,
    /// Verified certificates of blocks that this replica has not finalised.
    waiting: BTreeMap<Height, Certificate>,
    /// The bound on both maps.
    heights_max: usize,
}

impl Replica {
    /// Votes for each block of the current term that has become durable.
    pub(crate) fn vote(&mut self) {
        if self.standing() == Standing::Suspect {
            return;
        }
        let term = self.order.as_ref().map_or(self.promise.term, |order| order.term());
        while let Some(header) = self.chain.next_durable() {
            if header.term == term && header.height > self.certifier.certified_height() {
                let vote = self.certifier.sign(self.id(), Claim::of(&header));
                // Each takes a while to send, and all but the worst site have time to spare.
                let mut peers = Vec::from_iter(self.peers.others());
                peers.sort_by_key(|peer| Some(*peer) != self.beat.setter);
                for peer in peers {
                    self.send(peer, Message::Vote(vote));
                }
            }
        }
    }

    /// Makes final all that is both certified and executed here.
    pub(crate) fn finalize(&mut self) {
        while let Some(certificate) = self.certifier.take_lowest(&self.chain) {
            let height = certificate.claim.block.height;
            let ours = *self.chain.header(height).expect("it was taken because it is executed");
            if Claim::of(&ours) != certificate.claim {
                self.halted = true;
                self.out.push(Command::Halt(Box::new(Divergence { ours, theirs: certificate })));
                return;
            }
            self.finalize_through(certificate);
        }
    }

    fn finalize_through(&mut self, certificate: Certificate) {
        let certified = certificate.claim.block;
        let mut blocks = Vec::new();
        while self.chain.final_height() < certified.height {
            let executed = self.chain.pop_final(self.now());
            let own = (executed.block.id == certified).then(|| certificate.clone());
            blocks.push(FinalBlock { executed, certificate: own });
        }
        let inherited = blocks.iter().filter(|it| it.executed.header.term < certified.term).count();
        if inherited > 0 {
            self.notice(Notice::InheritedFinal { blocks: inherited as u64 });
        }
        self.writer.write_lazily(Record::Certificate(certificate), &mut self.out);
        self.compact_order();

        let blocks: Arc<[FinalBlock]> = blocks.into();
        // In this order: a read that the archive lets through must find the state as far along.
        self.out.push(Command::Execute(ExecutionJob::Finalize(blocks.clone())));
        self.out.push(Command::Archive(ArchiveJob::Append(blocks.clone())));
        blocks.iter().for_each(|block| self.unarchived.add(block));
        blocks.iter().for_each(|block| self.answer(block));
    }
}

impl Certifier {
    pub(crate) fn new(
        signer: Signer,
        verifier: Arc<dyn Verifier>,
        newest: Option<Certificate>,
        tuning: &Tuning,
    ) -> Self {
        let (votes, waiting) = Default::default();
        let heights_max = 4 * tuning.window_blocks_max as usize;
        Self { signer, verifier, votes, own_vote: None, newest, waiting, heights_max }
    }

    pub(crate) fn newest(&self) -> Option<&Certificate> {
        self.newest.as_ref()
    }

    pub(crate) fn certified_height(&self) -> Height {
        self.newest.as_ref().map_or(Height(0), |newest| newest.claim.block.height)
    }

    /// This replica's newest vote, while it may still be needed.
    pub(crate) fn open_vote(&self) -> Option<Vote> {
        self.own_vote.filter(|vote| vote.claim.block.height > self.certified_height())
    }

    /// Counts a peer's vote. Those that come too late to matter are not even verified.
    pub(crate) fn count(&mut self, voter: ReplicaId, vote: Vote) {
        let block = vote.claim.block;
        let mut earlier = self.votes.get(&block.height).into_iter().flatten();
        let stale = earlier.any(|(id, old)| *id == voter && old.claim.block.term >= block.term);
        if block.height > self.certified_height()
            && !stale
            && self.verifier.is_signed(&vote.claim, voter, &vote.signature)
        {
            self.tally(voter, vote);
        }
    }

    /// Takes a certificate from a peer, if it is for a block above `needed_above`.
    pub(crate) fn learn(&mut self, certificate: Certificate, needed_above: Height) {
        let height = certificate.claim.block.height;
        if height > needed_above
            && !self.waiting.contains_key(&height)
            && certificate.verify(&*self.verifier).is_ok()
        {
            self.keep(certificate);
        }
    }

    fn sign(&mut self, me: ReplicaId, claim: Claim) -> Vote {
        let vote = Vote { claim, signature: (self.signer)(&claim) };
        self.own_vote = Some(vote);
        self.tally(me, vote);
        vote
    }

    fn tally(&mut self, voter: ReplicaId, vote: Vote) {
        let votes = self.votes.entry(vote.claim.block.height).or_default();
        votes.retain(|(id, _)| *id != voter);
        votes.push((voter, vote));
        let matching = || votes.iter().filter(|(_, other)| other.claim == vote.claim);
        if matching().count() >= quorum(self.verifier.replicas()) {
            let signatures = matching().map(|(id, vote)| (*id, vote.signature)).collect();
            self.keep(Certificate { claim: vote.claim, signatures });
        } else if self.votes.len() > self.heights_max {
            self.votes.pop_first();
        }
    }

    fn keep(&mut self, certificate: Certificate) {
        let height = certificate.claim.block.height;
        if height > self.certified_height() {
            self.votes = self.votes.split_off(&height);
            self.votes.remove(&height);
            self.newest = Some(certificate.clone());
        }
        self.waiting.insert(height, certificate);
        // A replica that lags needs the lowest ones next, and the highest to get to the end.
        if self.waiting.len() > self.heights_max
            && let Some(&spare) = self.waiting.keys().nth_back(1)
        {
            self.waiting.remove(&spare);
        }
    }

    /// The lowest certificate above the final header, once its block is executed here. If another
    /// block stands at its height, that one is stale, and the certificate waits for its own.
    fn take_lowest(&mut self, chain: &Chain) -> Option<Certificate> {
        while let Some(lowest) = self.waiting.first_entry() {
            let block = lowest.get().claim.block;
            if block.height > chain.final_height() {
                let ready = block.height <= chain.executed() && chain.contains(block);
                return ready.then(|| lowest.remove());
            }
            lowest.remove();
        }
        None
    }
}
