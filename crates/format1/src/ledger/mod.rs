//! Rules version 1. The files of release 0.1.0 pin every result, so nothing here may change one.
//!
//! This ledger executes only final blocks, on one thread. It has no undo, and answers no query.

mod admin;
mod numbers;
mod payments;
pub(crate) mod rows;
pub(crate) mod table;

use std::collections::BTreeSet;

use anyhow::{Result, ensure};
use hashbrown::HashSet;
use kestrel_types::{
    Batch, Block, Currencies, Digest, Effect, Executed, Header, HoldId, KeyId, MemberId, Opening,
    Operation, Outcome, Refusal, RulesVersion, Support, Timestamp, codec,
    merkle::{self, Domain, Node},
};
use table::{Accounts, Table};

const REST: Domain = Domain::named("kestrel rest v1");
const STATE: Domain = Domain::named("kestrel state v1");

type Verdict<T = ()> = Result<T, Refusal>;

/// A final state under rules version 1.
pub struct OldLedger {
    pub(crate) header: Header,
    pub(crate) params: rows::Params,
    pub(crate) accounts: Accounts,
    pub(crate) members: Table<rows::Member>,
    pub(crate) keys: Table<rows::Key>,
    pub(crate) positions: Table<rows::Position>,
    pub(crate) supplies: Table<rows::Supply>,
    pub(crate) holds: Table<rows::Hold>,
    pub(crate) retirements: Table<rows::Retirement>,
    pub(crate) ranges: Table<rows::Range>,
    /// Every hold, in the order in which they expire.
    pub(crate) expiries: BTreeSet<(Timestamp, MemberId, HoldId)>,
    pub(crate) block: BlockState,
}

/// What lasts only while one block executes.
#[derive(Default)]
pub(crate) struct BlockState {
    /// Where the lifetime of a new hold begins.
    holds_from: Timestamp,
    support: Support,
    effects: Vec<Effect>,
    currencies: Currencies,
    /// The accounts whose balances have changed, with their slots.
    openings: Vec<(usize, Opening)>,
    opened: HashSet<usize>,
    /// The holds that have expired, and that this block had no room to release.
    overdue: BTreeSet<(MemberId, HoldId)>,
}

impl OldLedger {
    /// The header of the last block.
    pub fn header(&self) -> &Header {
        &self.header
    }

    /// The ids of the operator's keys that are in force.
    pub fn operator_keys(&self) -> impl Iterator<Item = KeyId> {
        let in_force = self.keys.rows.iter().filter(|key| !key.revoked);
        in_force.filter(|key| key.member == MemberId::OPERATOR).map(|key| key.id)
    }

    /// Executes the next block.
    pub fn execute(&mut self, block: Block) -> Result<Executed> {
        let (parent, id) = (self.header, block.id);
        ensure!(id.height == parent.height.next(), "block {} is missing", parent.height.next());
        require_version_1(parent.next_rules)?;
        let body = block.open(RulesVersion::V1);
        let (_, holds_from): (Timestamp, Timestamp) =
            codec::decode_prefix(&block.bytes).unwrap_or_default().0;
        self.header.time = parent.time.max(body.time);
        self.block.holds_from = self.header.time.max(holds_from);
        self.block.support = body.support.clone();
        self.expire_holds();
        body.batches.iter().for_each(|batch| self.execute_batch(batch));

        let BlockState { effects, currencies, openings, .. } = std::mem::take(&mut self.block);
        let openings = openings.into_iter().map(|(_, opening)| opening).collect();
        let header = Header {
            term: id.term,
            height: id.height,
            requests_total: parent.requests_total + effects.len() as u64,
            parent: parent.hash(),
            state: self.digest(),
            ..self.header
        };
        let mut executed = Executed {
            block,
            body,
            header,
            effects,
            currencies,
            openings,
            events: Vec::new(),
            close: None,
        };
        executed.header.requests_root = executed.request_tree().root();
        self.header = executed.header;
        Ok(executed)
    }

    fn execute_batch(&mut self, batch: &Batch) {
        let (client, mut barred) = (batch.client, self.bar(batch));
        for (at, request) in batch.requests.iter().enumerate() {
            let effect = match barred {
                None | Some(Effect::Suspended | Effect::OverBound)
                    if self.is_used(client, request.seq.0) =>
                {
                    Effect::Duplicate
                }
                Some(effect) => effect,
                None if self.use_number(client, &batch.requests[at..]) => {
                    let verdict = self.apply(client.member, &request.operation);
                    Effect::Recorded(verdict.map_or_else(Outcome::Refused, |()| Outcome::Settled))
                }
                None => *barred.insert(Effect::OverBound),
            };
            self.block.effects.push(effect);
            if matches!(request.operation, Operation::Admin(_)) && barred.is_none() {
                barred = self.bar(batch);
            }
        }
    }

    /// Why none of a batch's requests can be recorded now, if that is so.
    fn bar(&self, batch: &Batch) -> Option<Effect> {
        let member = batch.client.member;
        let mut overdue =
            self.block.overdue.range((member, HoldId(0))..=(member, HoldId(u64::MAX)));
        if self.keys.get((member, batch.key)).is_none_or(|key| key.revoked) {
            Some(Effect::KeyRevoked)
        } else if self.retirement(member, batch.client.number).is_some() {
            Some(Effect::Retired)
        } else if self.member(member).is_ok_and(|member| member.limits.suspended) {
            Some(Effect::Suspended)
        } else {
            overdue.next().map(|_| Effect::OverBound)
        }
    }

    fn apply(&mut self, sender: MemberId, operation: &Operation) -> Verdict {
        match operation {
            Operation::Transfer(_) | Operation::Linked(_) => {
                self.link(sender, operation.payments())
            }
            Operation::Hold(hold) => self.hold(sender, hold),
            Operation::Confirm(confirm) => self.confirm(sender, confirm),
            Operation::Release(id) => self.release(sender, *id),
            Operation::Admin(admin) => self.administer(sender, admin),
            _ => unreachable!("rules 1 read no batch that has a later operation"),
        }?;
        for (leg, account) in operation.denominating_accounts().enumerate() {
            let slot = self.accounts.find(account).expect("the request settled");
            let BlockState { currencies, effects, .. } = &mut self.block;
            currencies.push(effects.len(), leg, self.accounts.rows[slot].currency);
        }
        Ok(())
    }

    fn member(&self, id: MemberId) -> Verdict<&rows::Member> {
        self.members.get(id).ok_or(Refusal::UnknownMember)
    }

    /// A header's `state`.
    pub(crate) fn digest(&mut self) -> Digest {
        let tables = [
            self.accounts.summary(self.params.secret),
            self.members.summary(),
            self.keys.summary(),
            self.positions.summary(),
            self.supplies.summary(),
            self.holds.summary(),
            self.retirements.summary(),
            self.ranges.summary(),
        ];
        let (lens, roots) = (tables.map(|(len, _)| len), tables.map(|(_, root)| root));
        let rest = REST.hash(&codec::encode(&(self.params, lens, roots)));

        let roots = self.accounts.group_roots();
        let mut salts = vec![Node::default(); roots.len()];
        let mut hasher = blake3::Hasher::new_keyed(&self.params.secret);
        hasher.update(&rest).finalize_xof().fill(salts.as_flattened_mut());
        let families = roots.iter().zip(salts).map(|(root, salt)| [*root, rest, rest, salt]);
        let mut masks = vec![Node::default(); roots.len()];
        merkle::hash_children(Vec::from_iter(families).iter(), &mut masks);
        Digest(STATE.hash([merkle::root(masks).0, rest].as_flattened()))
    }
}

pub(crate) fn require_version_1(rules: RulesVersion) -> Result<()> {
    ensure!(
        rules == RulesVersion::V1,
        "the ledger runs the trial rules of release 0.1.0, which only that release executes"
    );
    Ok(())
}

fn require(condition: bool, refusal: Refusal) -> Verdict {
    if condition { Ok(()) } else { Err(refusal) }
}
