//! The truth: the one log that majorities have signed for.
//!
//! It is worked out from the signatures as they are made, so it knows that a block is final no
//! later than any replica can. Each such block is executed once more, on a ledger that never
//! speculates, rolls back or restarts; and that ledger's balances are checked by plain arithmetic.

use std::{
    collections::{BTreeMap, BTreeSet},
    slice,
    sync::Arc,
};

use kestrel_ledger::{FinalState, Ledger};
use kestrel_types::{
    Account, AccountId, Admin, Block, BlockId, Certificate, Claim, ClientId, Digest, EPOCH_TERMS,
    Effect, Epoch, Executed, Handover, Header, Height, Operation, Outcome, Place, ReplicaId,
    ReplicaSet, Seq, Term, TimelineId, Verifier,
};

use super::time::TimeEffects;
use crate::{
    Mark, Marks,
    keys::Keys,
    scenario::CLUSTER,
    violation::{Checked, Promise, ensure},
    workload::ACCOUNTS_MAX,
};

/// Every account that there could be.
pub(crate) type Accounts = [Option<Account>; ACCOUNTS_MAX as usize];

pub(crate) fn accounts(state: &FinalState<'_>) -> Accounts {
    std::array::from_fn(|index| state.account(AccountId(index as u64 + 1)))
}

/// A block that some replica has executed.
struct Candidate {
    executed: Arc<Executed>,
    hash: Digest,
    executed_by: ReplicaSet,
    /// By the term that the votes name.
    signed_by: BTreeMap<Term, ReplicaSet>,
}

/// A final block.
pub(super) struct Link {
    pub(super) header: Header,
    pub(super) time: TimeEffects,
    hash: Digest,
    /// The earliest term of any certificate that makes it final, which may be later than its own.
    final_in: Term,
    accounts: Accounts,
}

/// What the log says about one sequence number.
#[derive(Debug, Default)]
pub(crate) struct Fate {
    /// The request that used it up.
    pub(crate) first: Option<(Operation, Outcome, Place)>,
    /// Whether it came again after that.
    pub(crate) repeated: bool,
}

pub(crate) struct Chain {
    /// They know every epoch that has begun. Their handovers bear no signatures.
    keys: Keys,
    reference: Ledger,
    /// The height that this cluster began at. Any blocks below it are those of a backup.
    genesis: Height,
    /// By height, from zero.
    links: Vec<Link>,
    /// By height. There is one for each term at most.
    candidates: BTreeMap<Height, Vec<Candidate>>,
    fates: BTreeMap<(ClientId, Seq), Fate>,
    pub(crate) payment_ids: super::payment_ids::PaymentIds,
    pub(crate) offers: super::offers::Offers,
    pub(crate) days: super::days::Days,
    pub(crate) returns: super::returns::Returns,
    pub(crate) unrecorded: super::unrecorded::Unrecorded,
    retired: BTreeSet<ClientId>,
}

impl Chain {
    pub(crate) fn new(reference: Ledger, keys: Keys) -> Self {
        let links = vec![Link::of(&reference)];
        let (candidates, fates, retired) = Default::default();
        Self {
            keys,
            reference,
            genesis: Height(0),
            links,
            candidates,
            fates,
            payment_ids: Default::default(),
            offers: Default::default(),
            days: Default::default(),
            returns: Default::default(),
            unrecorded: Default::default(),
            retired,
        }
    }

    /// The chain of a cluster that was restored from a backup of these blocks.
    pub(crate) fn restored(mut self, blocks: &[Arc<Executed>]) -> Self {
        for executed in blocks {
            let extended = self
                .learn(ReplicaId(0), executed)
                .and_then(|()| self.extend(executed, executed.header.term, &mut Marks::default()));
            extended.expect("the old cluster kept its promises");
        }
        self.reference = self.reference.refound(CLUSTER);
        self.links.push(Link::of(&self.reference));
        Self { genesis: self.height(), ..self }
    }

    pub(crate) fn height(&self) -> Height {
        self.tip().header.height
    }

    pub(crate) fn keys(&self) -> &Keys {
        &self.keys
    }

    /// There are none of an epoch that has not begun.
    pub(crate) fn voters_of(&self, epoch: Epoch) -> ReplicaSet {
        self.keys.span(epoch).map(|it| it.voters).unwrap_or_default()
    }

    pub(crate) fn roster_hash(&self) -> Digest {
        self.reference.final_state().globals().roster.hash
    }

    pub(crate) fn roster(&self) -> Arc<kestrel_types::Roster> {
        self.reference.final_state().roster()
    }

    /// The handover with which an epoch began.
    pub(crate) fn handover_to(&self, epoch: Epoch) -> Option<&Handover> {
        self.keys.handovers().get(epoch.0.checked_sub(1)? as usize)
    }

    /// Its block.
    pub(super) fn closing_before(&self, epoch: Epoch) -> Option<&Arc<Executed>> {
        self.block(self.handover_to(epoch)?.header.height)
    }

    /// Whether a block was cut above a closing one by the old epoch's leader. Execution may have reached it
    /// before the replica saw that, and its result is then thrown away.
    pub(crate) fn is_void(&self, header: &Header) -> bool {
        header.epoch > Epoch::FIRST
            && self
                .handover_to(header.epoch)
                .is_none_or(|it| header.term.0 < it.header.term.0 + EPOCH_TERMS)
    }

    pub(crate) fn genesis(&self) -> Height {
        self.genesis
    }

    /// The first retained height, as of the last final block.
    pub(crate) fn floor(&self) -> Height {
        self.reference.final_state().globals().floor.max(Height(1))
    }

    pub(crate) fn has_forgotten_ids(&self) -> bool {
        self.reference.final_state().globals().payment_ids.has_forgotten()
    }

    pub(crate) fn has_rules_3(&self) -> bool {
        self.reference.final_header().rules >= kestrel_types::RulesVersion::V3
    }

    /// Depends on every final block.
    pub(crate) fn fingerprint(&self) -> u64 {
        u64::from_le_bytes(*self.tip().hash.0.first_chunk().expect("a digest has 32 bytes"))
    }

    pub(crate) fn fate(&self, client: ClientId, seq: Seq) -> Option<&Fate> {
        self.fates.get(&(client, seq))
    }

    pub(crate) fn fates(&self) -> impl Iterator<Item = (ClientId, Seq, &Fate)> {
        self.fates.iter().map(|((client, seq), fate)| (*client, *seq, fate))
    }

    pub(crate) fn accounts_at(&self, height: Height) -> Option<&Accounts> {
        self.link(height).map(|link| &link.accounts)
    }

    pub(crate) fn header(&self, height: Height) -> Option<&Header> {
        self.link(height).map(|link| &link.header)
    }

    /// The final block at this height.
    pub(super) fn block(&self, height: Height) -> Option<&Arc<Executed>> {
        self.candidate(height, self.link(height)?.hash).map(|found| &found.executed)
    }

    /// The header at this height, if it was made final in a term before `term`.
    pub(crate) fn final_before(&self, height: Height, term: Term) -> Option<&Header> {
        self.link(height).filter(|link| link.final_in < term).map(|link| &link.header)
    }

    pub(crate) fn is_final(&self, claim: &Claim) -> bool {
        self.link(claim.block.height).is_some_and(|link| link.hash == claim.header)
    }

    /// The block behind a claim, if any replica computed it.
    pub(crate) fn executed(&self, claim: &Claim) -> Option<Arc<Executed>> {
        self.candidate(claim.block.height, claim.header).map(|found| found.executed.clone())
    }

    /// A replica has executed a block. All that execute the same block must get the same result,
    /// whatever each has rolled back on the way.
    pub(crate) fn learn(&mut self, replica: ReplicaId, executed: &Arc<Executed>) -> Checked {
        let BlockId { term, height } = executed.block.id;
        let rivals = self.candidates.entry(height).or_default();
        let index = rivals.iter().position(|it| it.executed.block.id.term == term);
        let index = index.unwrap_or_else(|| {
            let (executed_by, signed_by) = Default::default();
            let (executed, hash) = (executed.clone(), executed.header.hash());
            rivals.push(Candidate { executed, hash, executed_by, signed_by });
            rivals.len() - 1
        });
        let known = &mut rivals[index];
        known.executed_by.set(replica, true);
        ensure!(known.executed.block == executed.block, OneOrder, "two blocks are {height}@{term}");
        ensure!(
            (known.executed.header, &known.executed.effects)
                == (executed.header, &executed.effects),
            OneOrder,
            "replica {replica} got another result for block {height}@{term} than others before it"
        );
        Ok(())
    }

    /// Whether some replica has executed other bytes at this block's term and height.
    pub(crate) fn has_rival(&self, block: &Block) -> bool {
        let mut rivals = self.candidates.get(&block.id.height).into_iter().flatten();
        rivals.any(|it| it.executed.block.id == block.id && it.executed.block != *block)
    }

    /// A replica has signed a block that some replica executed.
    pub(crate) fn count_vote(
        &mut self,
        voter: ReplicaId,
        claim: &Claim,
        marks: &mut Marks,
    ) -> Checked {
        let mut rivals = self.candidates.get_mut(&claim.block.height).into_iter().flatten();
        let candidate = rivals.find(|it| it.hash == claim.header).expect("it was executed");
        let header = candidate.executed.header;
        let is_own_term = claim.block.term == header.term;
        let is_allowed = is_own_term || candidate.executed.next_roster().is_some();
        let signers = candidate.signed_by.entry(claim.block.term).or_default();
        signers.set(voter, true);
        let (signers, voters) = (signers.len(), self.voters_of(header.epoch));
        ensure!(
            is_allowed && voters.contains(voter) && !self.is_void(&header),
            OneOrder,
            "replica {voter} has no vote on {claim:?}"
        );
        if signers >= voters.quorum() && !is_own_term {
            marks.hit(Mark::ClosedByClosingVotes);
        }
        if signers < voters.quorum() {
            return Ok(());
        }
        let (mut height, mut hash, mut ancestry) = (claim.block.height, claim.header, Vec::new());
        while height > self.height() {
            let Some(Candidate { executed, .. }) = self.candidate(height, hash) else {
                return Promise::OneOrder
                    .broken(format!("nobody executed the ancestors of {claim:?}"));
            };
            ancestry.push(executed.clone());
            (height, hash) = (height.previous(), executed.header.parent);
        }
        ensure!(
            self.link(height).is_some_and(|link| link.hash == hash),
            OneOrder,
            "a majority signed {:?}, which does not follow the final block at {height}",
            claim.block
        );
        // A late vote can complete a certificate of an earlier term than the first one's.
        let (term, known) = (claim.block.term, height.0 as usize);
        let later = self.links[..=known].iter_mut().rev().take_while(|link| link.final_in > term);
        later.for_each(|link| link.final_in = term);
        ancestry.iter().rev().try_for_each(|executed| self.extend(executed, term, marks))
    }

    /// A replica takes this header for final.
    pub(crate) fn check_final(&self, replica: ReplicaId, header: &Header) -> Checked {
        let (id, link) = (header.id(), self.link(header.height));
        ensure!(link.is_some(), Durable, "replica {replica} finalised {id:?} without a majority");
        let same = link.is_some_and(|link| link.header == *header);
        ensure!(
            same,
            OneOrder,
            "replica {replica} finalised {id:?}, but another block is final there"
        );
        Ok(())
    }

    fn extend(&mut self, executed: &Executed, term: Term, marks: &mut Marks) -> Checked {
        let id = executed.block.id;
        let expected = self.reference.execute(slice::from_ref(&executed.block)).remove(0);
        self.reference.finalize(id.height);
        ensure!(
            (expected.header, &expected.effects) == (executed.header, &executed.effects),
            OneOrder,
            "the final result of {id:?} is not that of executing the log in order"
        );
        crate::signed::check(executed, marks)?;
        let time = TimeEffects::of(executed, &self.reference.final_state());
        let link = Link { final_in: term, time, ..Link::of(&self.reference) };
        let balances = self.record_requests(executed)?;
        ensure!(balances == link.balances(), AtMostOnce, "the balances after {id:?} do not add up");
        self.days.record(executed, &link.accounts)?;
        self.links.push(link);

        if let Some(roster) = executed.next_roster() {
            let certificate = Certificate {
                claim: Claim::closing(&executed.header, term),
                signatures: Vec::new(),
            };
            let state = self.reference.final_state().globals_proof();
            let handover = Handover::new(executed.header, &state, certificate, roster.clone());
            self.keys = self.keys.through([self.keys.handovers(), &[handover]].concat());
        }
        let quorum = self.voters_of(executed.header.epoch).quorum();
        let mut losers = self.candidates[&id.height].iter().filter(|it| it.executed.block.id != id);
        if losers.clone().any(|loser| loser.executed.next_roster().is_some()) {
            marks.hit(Mark::ClosingRolledBack);
        }
        if losers.any(|loser| loser.executed_by.len() >= quorum) {
            marks.hit(Mark::FigureEight);
        }
        Ok(())
    }

    /// Notes the fate of each request, and returns the balances that its settled ones lead to.
    fn record_requests(&mut self, executed: &Executed) -> Checked<Vec<i64>> {
        check_timelines(executed)?;
        self.unrecorded.record(executed);
        self.payment_ids.record(executed)?;
        self.returns.record(executed, self.floor())?;
        let mut balances = self.tip().balances();
        let mut credit = |account: AccountId, amount| balances[account.0 as usize - 1] += amount;
        for payment in
            self.offers.record(executed, self.reference.final_state().globals().elapsed)?
        {
            credit(payment.from, -(payment.amount.0 as i64));
            credit(payment.to, payment.amount.0 as i64);
        }
        for (index, (client, request)) in (0..).zip(executed.body.requests()) {
            let (seq, operation) = (request.seq, &request.operation);
            let is_retired = self.is_retired(client);
            let fate = self.fates.entry((client, seq)).or_default();
            let effect = executed.effects[index as usize];
            match effect {
                _ if request.number().is_none() => {}
                Effect::Recorded(outcome) => {
                    ensure!(!is_retired, AtMostOnce, "{seq} of the retired {client:?} was applied");
                    let place = Place { height: executed.header.height, index };
                    let earlier = fate.first.replace((operation.clone(), outcome, place));
                    ensure!(earlier.is_none(), AtMostOnce, "{seq} of {client:?} was applied twice");
                }
                Effect::Duplicate => {
                    ensure!(fate.first.is_some(), NeverLost, "{seq} of {client:?} is no duplicate");
                    fate.repeated = true;
                }
                Effect::Retired => {
                    ensure!(is_retired, NeverLost, "{client:?} is not retired");
                    fate.repeated = true;
                }
                Effect::OtherTimeline
                | Effect::Denied(_)
                | Effect::OverBound
                | Effect::HeldBack(_)
                | Effect::KeyRevoked
                | Effect::Suspended
                | Effect::Mistimed => {}
            }
            if effect != Effect::Recorded(Outcome::Settled) {
                continue;
            }
            if let Operation::Withdraw(it) = operation.inner() {
                credit(it.account, -(it.amount.0 as i64));
            }
            for payment in operation.payments() {
                credit(payment.from, -(payment.amount.0 as i64));
                credit(payment.to, payment.amount.0 as i64);
            }
            let Operation::Admin(admin) = operation.inner() else { continue };
            match **admin {
                Admin::Issue { account, amount }
                | Admin::IssueWithReference { account, amount, .. } => {
                    credit(account, amount.0 as i64)
                }
                Admin::RetireClients { member, first, last } => {
                    self.retired.extend((first..=last).map(|number| ClientId { member, number }));
                }
                _ => {}
            }
        }
        Ok(balances)
    }

    pub(crate) fn is_retired(&self, client: ClientId) -> bool {
        self.retired.contains(&client)
    }

    fn tip(&self) -> &Link {
        self.links.last().expect("genesis is final")
    }

    pub(super) fn link(&self, height: Height) -> Option<&Link> {
        self.links.get(height.0 as usize)
    }

    fn candidate(&self, height: Height, hash: Digest) -> Option<&Candidate> {
        self.candidates.get(&height)?.iter().find(|it| it.hash == hash)
    }
}

impl Link {
    fn of(ledger: &Ledger) -> Self {
        let header = *ledger.final_header();
        let accounts = accounts(&ledger.final_state());
        Self {
            header,
            hash: header.hash(),
            final_in: header.term,
            time: TimeEffects::default(),
            accounts,
        }
    }

    fn balances(&self) -> Vec<i64> {
        self.accounts.iter().map(|it| it.as_ref().map_or(0, |it| it.balance.0)).collect()
    }
}

/// Execution turns away exactly the batches that name another timeline than their block's.
fn check_timelines(Executed { header, body, effects, .. }: &Executed) -> Checked {
    let own = TimelineId::of(header.cluster, header.term);
    let named = body.batches.iter().flat_map(|batch| batch.requests.iter().map(|_| batch.timeline));
    for (named, effect) in named.zip(effects) {
        let is_right = (named != own) == (*effect == Effect::OtherTimeline);
        ensure!(is_right, AtMostOnce, "a request of timeline {named} is {effect:?} in {own}");
    }
    Ok(())
}
