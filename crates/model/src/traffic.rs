//! Seeded traffic that is mostly sensible, often wrong and sometimes absurd.

use std::num::NonZero;

use kestrel_ledger::{Genesis, GenesisAccount, GenesisMember, Limits};
use kestrel_types::{
    AccountId, Admin, Amount, Batch, Block, BlockId, BlockTime, ClientId, ClusterId, Confirm,
    Currency, Digest, Epoch, Height, Hold, HoldId, Identity, Incarnation, KeyId, LimitsChange,
    MemberId, MemberKey, MemberLimits, Operation, Parcel, PaymentId, Query, Readiness, Ready,
    ReplicaId, ReplicaRole, Request, Roster, RosterEntry, RulesSet, RulesVersion, Seq, Support,
    Term, Ticket, TimelineId, Timestamp, Transfer, Withdrawal, codec,
};
use rand::prelude::*;
use rand_chacha::ChaCha8Rng;

use crate::{detail_traffic, return_traffic, signed_traffic::SignedTraffic};

/// Members at genesis, the operator among them. Account `n` belongs to member `n % MEMBERS`.
pub(crate) const MEMBERS: u64 = 4;
const CLIENTS: usize = 3;

/// The secret of a member's key.
pub fn key(member: MemberId, key: KeyId) -> MemberKey {
    let secret = blake3::hash(&codec::encode(&(member, key))).into();
    MemberKey { identity: Identity { member, key }, secret, signer: None }
}

/// A block of term 1 that holds `batches`.
pub fn block(height: Height, time: impl Into<BlockTime>, batches: &[Batch]) -> Block {
    attested_block(height, time, &Support::default(), batches)
}

/// The same, from a leader that says which rules the replicas can run.
pub fn attested_block(
    height: Height,
    time: impl Into<BlockTime>,
    support: &Support,
    batches: &[Batch],
) -> Block {
    let ticket = Ticket { replica: ReplicaId(0), incarnation: Incarnation(0), number: height.0 };
    let parcel = Parcel { ticket, bytes: batches.iter().flat_map(codec::encode).collect() };
    let salt = blake3::hash(&height.0.to_le_bytes()).into();
    let bytes = Block::pack_with(time, &salt, support, &[parcel]);
    Block { id: BlockId { term: Term(1), height }, bytes }
}

/// Likewise, with the leader's word that the voters are 0 to 2 and that these replicas are `ready`.
pub fn closing_block(height: Height, time: Timestamp, ready: &[u8], batches: &[Batch]) -> Block {
    let one = |id: &u8| {
        let (incarnation, tenure) = Default::default();
        (ReplicaId(*id), Ready { incarnation, tenure, next_key: [*id; 32].into() })
    };
    let voters = (0..3).map(|id| (ReplicaId(id), [id; 32].into())).collect();
    let readiness =
        Readiness { voters, ready: ready.iter().map(one).collect(), successors: Vec::new() };
    let Block { id, bytes } = attested_block(height, time, &Support::default(), batches);
    let attested = codec::encode(&(Support::default(), readiness));
    Block { id, bytes: [&bytes[..], &attested].concat().into() }
}

/// A roster of these voters, with the keys that a [`closing_block`] attests.
pub fn next_roster(epoch: Epoch, previous: Digest, voters: &[u8]) -> Roster {
    let voter = |id: &u8| {
        let (key, (peer_address, client_address)) = ([*id; 32].into(), Default::default());
        (
            ReplicaId(*id),
            RosterEntry { role: ReplicaRole::Voter, key, peer_address, client_address },
        )
    };
    Roster { epoch, previous, replicas: voters.iter().map(voter).collect() }
}

/// How large and how varied some traffic is.
#[derive(Clone, Copy, Debug)]
pub struct Shape {
    /// Accounts at genesis.
    pub accounts: u64,
    /// The most batches in a block. Each has up to six requests.
    pub batches_max: usize,
    /// The share of requests that are neither transfers nor links.
    pub others_share: f64,
}

/// Makes a genesis and blocks for it.
pub struct Traffic {
    random: ChaCha8Rng,
    shape: Shape,
    now: u64,
    signed: SignedTraffic,
    /// The highest number that each client has sent in order.
    seqs: [[u64; CLIENTS]; MEMBERS as usize + 2],
    /// Holds that were asked for lately, to be confirmed or released.
    holds: Vec<(MemberId, Hold)>,
    /// Offers that were made lately, each with its payer and its likely payee.
    offers: Vec<(MemberId, PaymentId, MemberId)>,
    /// The last retirement, which is sometimes repeated.
    retirement: Option<Admin>,
    /// Below this height, one voter lacks rules 4.
    pub upgraded_at: Height,
}

impl Traffic {
    /// The same seed and shape give the same traffic.
    pub fn new(seed: u64, shape: Shape) -> Self {
        let random = ChaCha8Rng::seed_from_u64(seed);
        Self {
            random,
            shape,
            now: 0,
            signed: SignedTraffic::new(seed),
            seqs: Default::default(),
            holds: Vec::new(),
            offers: Vec::new(),
            retirement: None,
            upgraded_at: Height(0),
        }
    }

    /// Signs for this cluster, in place of the default one.
    pub fn set_cluster(&mut self, cluster: ClusterId) {
        self.signed.cluster = cluster;
    }

    /// Names the ledger's first rules, if they are not the newest.
    pub fn set_rules(&mut self, rules: RulesVersion) {
        self.signed.has_proofs = rules >= RulesVersion::V5;
    }

    /// Few members, little money, and limits low enough to reach.
    pub fn genesis(&mut self) -> Genesis {
        let members = (0..MEMBERS).map(MemberId).map(|id| GenesisMember {
            id,
            name: format!("Bank {id}").into(),
            keys: vec![(KeyId(0), key(id, KeyId(0)).hash())],
        });
        let accounts = (1..=self.shape.accounts).map(|id| GenesisAccount {
            id: AccountId(id),
            owner: MemberId(id % MEMBERS),
            currency: self.currency(),
            balance: Amount(self.random.random_range(0..4) * 40),
        });
        let accounts = accounts.collect();
        let member = MemberLimits { ranges_max: 12, holds_max: 3, ..MemberLimits::default() };
        let sweep_rows_max = NonZero::new(self.random.random_range(1..3)).expect("not 0");
        let seal_interval_ms = NonZero::new(5).expect("not 0");
        let limits = Limits { member, sweep_rows_max, seal_interval_ms };
        let secret = self.random.random();
        Genesis { secret, limits, members: members.collect(), accounts, ..Genesis::default() }
    }

    /// A block for this height. A few are empty, damaged, or stamped by a mad clock. Sooner or
    /// later one activates the trial rules.
    pub fn block(&mut self, height: Height) -> Block {
        self.now += self.random.random_range(0..3) * 1000;
        let signed = self.signed.run();
        // Signatures expire by the second.
        self.now += if signed.is_empty() { 0 } else { 1_000_000 };
        let time = match self.random.random_range(0..2000) {
            0 => u64::MAX - 1500,
            1..100 => self.now / 2,
            _ => self.now,
        };
        let batches = self.random.random_range(0..=self.shape.batches_max);
        let queries = self.queries(height);
        let returns = return_traffic::batch(self.now ^ height.0 << 32, Timestamp(time))
            .filter(|_| self.shape.others_share > 0.0);
        let days = crate::day_traffic::batch(height, self.now);
        let days = (self.shape.others_share > 0.0).then_some(days);
        let models =
            days.is_some().then(|| crate::day_traffic::batch_of_models(height, self.now, MEMBERS));
        let detailed = detail_traffic::batch(self.now ^ height.0 << 32, Timestamp(time))
            .filter(|_| days.is_some());
        let notices = crate::notices::batch(self.now ^ height.0 << 32, Timestamp(time))
            .filter(|_| days.is_some());
        let directory = crate::directory::batch(height, self.now).filter(|_| days.is_some());
        let batches: Vec<_> = days
            .into_iter()
            .chain((0..batches).map(|_| self.batch()))
            .chain(returns)
            .chain(queries)
            .chain(signed)
            .chain(models)
            .chain(detailed)
            .chain(directory)
            .chain(notices)
            .collect();
        let elapsed_us = match self.random.random_range(0..2000) {
            0 => 1 << 50,
            draw => draw % 3 * 1000,
        };
        let Block { id, bytes } =
            block(height, BlockTime { time: Timestamp(time), elapsed_us }, &batches);
        let mut bytes = bytes.to_vec();
        match self.random.random_range(0..30) {
            0 => bytes.clear(),
            1 => {
                *bytes[32..].choose_mut(&mut self.random).expect("not empty") = self.random.random()
            }
            // Damage could name rules that nobody knows, so only sound blocks attest any.
            2..8 => {
                return attested_block(height, Timestamp(time), &self.support(height), &batches);
            }
            _ => {}
        }
        Block { id, bytes: bytes.into() }
    }

    fn support(&mut self, height: Height) -> Support {
        let (old, new) = (Some(RulesSet::RELEASED), Some(RulesSet::KNOWN));
        let one = |_| [None, old, new, new, new, new, new, new][self.random.random_range(0..8)];
        let mut sets = Vec::from_iter((0..3).map(one));
        if height < self.upgraded_at {
            sets[0] = Some(RulesSet { newest: RulesVersion::V3, has_trial: false });
        }
        Support(sets)
    }

    fn batch(&mut self) -> Batch {
        if self.random.random_bool(0.02) {
            return self.archivers_batch();
        }
        let (member, number) = (self.member(), self.random.random_range(0..CLIENTS));
        let requests = (0..self.random.random_range(0..=6))
            .map(|_| Request { seq: self.seq(member, number), operation: self.operation(member) });
        let requests = requests.collect();
        let key = KeyId(self.random.random_bool(0.05).into());
        let timeline = TimelineId(self.random.random_bool(0.02).into());
        Batch {
            client: ClientId { member, number: number as u64 },
            key,
            timeline,
            requests,
            annex: Default::default(),
        }
    }

    /// They are drawn apart from the requests, which therefore do not depend on them.
    fn queries(&self, height: Height) -> impl Iterator<Item = Batch> + use<> {
        let mut random = ChaCha8Rng::seed_from_u64(self.now ^ height.0 << 32);
        (0..[0, 0, 0, 0, 1, 1, 2, 7][random.random_range(0..8)]).map(move |_| {
            let query = match random.random_range(0..10) {
                0 => Query::Seal { at_least: Height(random.random_range(0..height.0 + 2)) },
                _ => Query::Balance(AccountId(random.random_range(0..20))),
            };
            Batch::querying(MemberId(1), TimelineId::FIRST, query)
        })
    }

    /// Most are within what an archiver key may send.
    fn archivers_batch(&mut self) -> Batch {
        let Identity { member, key } = Identity::FIRST_ARCHIVER;
        let admin = if self.random.random_bool(0.7) { self.set_floor() } else { self.admin() };
        let number = u64::from(key.0) - u64::from(self.random.random_bool(0.2));
        let request =
            Request { seq: self.seq(member, 0), operation: Operation::Admin(admin.into()) };
        Batch {
            client: ClientId { member, number },
            key,
            timeline: TimelineId::FIRST,
            requests: vec![request],
            annex: Default::default(),
        }
    }

    /// One of a fixed succession, so that some settle. A few name an id or an epoch that they may not.
    fn set_roster(&mut self) -> Admin {
        use ReplicaRole::Observer;
        let mut roster = Roster::default();
        for nth in 0..self.random.random_range(1..4u8) {
            roster.previous = if nth == 0 { Digest::default() } else { roster.hash() };
            let (peer_address, client_address) = (format!("a:{nth}"), format!("b:{nth}"));
            let entry =
                RosterEntry { role: Observer, key: [nth; 32].into(), peer_address, client_address };
            let id = if self.random.random_bool(0.1) { 6 } else { 7 + 12 * nth };
            roster.replicas.insert(ReplicaId(id), entry);
        }
        roster.epoch.0 = self.random.random_bool(0.1).into();
        Admin::SetRoster { roster }
    }

    fn set_floor(&mut self) -> Admin {
        let height = Height(self.random.random_range(0..1000) >> self.random.random_range(0..8));
        Admin::SetFloor { height, parent: Digest(self.random.random()) }
    }

    fn seq(&mut self, member: MemberId, client: usize) -> Seq {
        let highest = &mut self.seqs[member.0 as usize][client];
        Seq(match self.random.random_range(0..100) {
            0 => u64::MAX - self.random.random_range(0..4),
            1..6 => highest.saturating_sub(self.random.random_range(0..10)),
            6..12 => *highest + self.random.random_range(2..8),
            _ => {
                *highest += 1;
                *highest
            }
        })
    }

    fn operation(&mut self, member: MemberId) -> Operation {
        if !self.random.random_bool(self.shape.others_share) {
            let legs = match self.random.random_range(0..100) {
                0 => *[0, 16, 17].choose(&mut self.random).expect("not empty"),
                1..15 => self.random.random_range(1..4),
                _ => return Operation::Transfer(self.transfer(member)),
            };
            return Operation::Linked((0..legs).map(|_| self.transfer(member)).collect());
        }
        if self.random.random_bool(if member == MemberId::OPERATOR { 0.9 } else { 0.02 }) {
            return Operation::Admin(Box::new(self.admin()));
        }
        if self.random.random_bool(0.4) {
            return self.offer_or_answer(member);
        }
        if self.random.random_bool(0.1) {
            let Transfer { from: account, amount, reference, .. } = self.transfer(member);
            let reference = reference.unwrap_or_default();
            return Operation::Withdraw(Box::new(Withdrawal { account, amount, reference }));
        }
        let asked = self.holds.iter().rposition(|(owner, _)| *owner == member);
        if let Some(nth) = asked.filter(|_| self.random.random_bool(0.4)) {
            let (_, Hold { id, mut transfer, .. }) = self.holds.remove(nth);
            match self.random.random_range(0..6) {
                0 => return Operation::Release(id),
                1 => transfer.to = self.account(),
                2..4 => transfer.amount = self.amount(),
                _ => {}
            }
            return Operation::Confirm(Box::new(Confirm { id, transfer }));
        }
        let lifetime_ms = [0, 1, 2, 3, 8, 20, 50, u64::MAX][self.random.random_range(0..8)];
        let id = HoldId(self.random.random_range(0..8));
        let hold = Hold { id, transfer: self.transfer(member), lifetime_ms };
        self.holds.push((member, hold.clone()));
        Operation::Hold(Box::new(hold))
    }

    /// An offer is often answered twice, and sometimes by a stranger.
    fn offer_or_answer(&mut self, member: MemberId) -> Operation {
        let is_anybodys = self.random.random_bool(0.1);
        let made = self.offers.iter().rposition(|(.., payee)| *payee == member || is_anybodys);
        if let Some(nth) = made.filter(|_| self.random.random_bool(0.6)) {
            let (payer, id, _) =
                if self.random.random() { self.offers.remove(nth) } else { self.offers[nth] };
            let reason = "AC04".parse().expect("it is a reason");
            let is_accepted = self.random.random_bool(0.8);
            return if is_accepted {
                Operation::Accept { payer, id }
            } else {
                Operation::Reject { payer, id, reason }
            };
        }
        let lifetime_ms =
            [0, 1, 3, 8, 50, 50, 3_600_000, 3_600_001][self.random.random_range(0..8)];
        let (id, transfer) = (PaymentId(self.random.random()), self.transfer(member));
        self.offers.push((member, id, MemberId(transfer.to.0 % MEMBERS)));
        let offer = Operation::Offer { transfer, lifetime_ms };
        if self.random.random_bool(0.03) { offer } else { offer.with_id(id) }
    }

    fn admin(&mut self) -> Admin {
        let (member, account, amount) = (self.member(), self.account(), self.amount());
        let (id, currency) = (KeyId(self.random.random_range(0..3)), self.currency());
        let Identity { member: operator, key: archiver } = Identity::FIRST_ARCHIVER;
        match self.random.random_range(0..36) {
            31 if self.random.random_bool(0.5) => self.set_roster(),
            31 => self.set_floor(),
            33 if self.random.random_bool(0.2) => {
                Admin::RevokeKey { member: operator, key: archiver }
            }
            33 => Admin::AddKey {
                member: operator,
                key: archiver,
                hash: key(operator, archiver).hash(),
            },
            0..2 => {
                let name = "x".repeat(self.random.random_range(63..67)).into();
                Admin::AddMember { member: MemberId(member.0 + 1), name }
            }
            2..4 => Admin::AddKey { member, key: id, hash: key(member, id).hash() },
            4 => Admin::RevokeKey { member, key: id },
            5..9 => Admin::OpenAccount { account, owner: MemberId(account.0 % MEMBERS), currency },
            9..11 => {
                let [debits, credits] = [(); 2].map(|()| self.random.random_bool(0.3));
                Admin::SetBlocked { account, debits, credits }
            }
            11..13 => Admin::SetFrozen { account, frozen: self.random.random_bool(0.3) },
            13 => Admin::CloseAccount { account },
            14 => Admin::IssueWithReference { account, amount, reference: "funding".into() },
            15..17 => Admin::Issue { account, amount },
            17..21 => Admin::SetOverdraft { account, limit: amount },
            21..24 => {
                let cap = self.random.random_bool(0.8).then_some(amount);
                Admin::SetDebitCap { member, currency, cap }
            }
            24 => Admin::SetOfferLimit { member, offers_max: self.random.random_range(0..4) },
            25..27 => Admin::SetLimits { member, change: self.limits_change() },
            27..29 => {
                let (first, last) = (self.client_number(), self.client_number());
                self.retirement.take_if(|_| (first ^ last) % 2 == 0);
                self.retirement.get_or_insert(Admin::RetireClients { member, first, last }).clone()
            }
            29..31 => {
                let rules = [RulesVersion::NEWEST, RulesVersion::TRIAL, RulesVersion(u32::MAX)];
                let rules = *rules.choose(&mut self.random).expect("not empty");
                let without = (0..4).filter(|_| self.random.random_bool(0.2)).map(ReplicaId);
                Admin::ActivateRules { rules, without: without.collect() }
            }
            34 => Admin::ConfirmDate { date: Timestamp(self.now) },
            // Random spans seldom repeat.
            35 => Admin::RetireClients { member: MemberId(1), first: 5000, last: 6000 },
            _ => {
                let lasting_until = Timestamp(self.now * self.random.random_range(0..2) + 3000);
                Admin::ReleaseHolds { member, lasting_until }
            }
        }
    }

    fn limits_change(&mut self) -> LimitsChange {
        let mut one_of = |values: &[u32]| {
            values.choose(&mut self.random).copied().filter(|_| self.random.random_bool(0.4))
        };
        LimitsChange {
            ranges_max: one_of(&[0, 6, 14, 20]),
            holds_max: one_of(&[0, 2, 4, 6]),
            transfers_per_second: one_of(&[0, 1, 2, u32::MAX]),
            history_bytes_per_day: one_of(&[0, 1, 2, u32::MAX]).map(u64::from),
            weight: one_of(&[0, 1, 2, 1000, 1001]),
            suspended: one_of(&[0, 0, 0, 1]).map(|one| one == 1),
        }
    }

    /// Mostly one that no client has, so that the members keep most of theirs.
    fn client_number(&mut self) -> u64 {
        match self.random.random_range(0..8) {
            0 => u64::MAX,
            1 => self.random.random_range(0..2),
            _ => self.random.random_range(2..10),
        }
    }

    fn transfer(&mut self, member: MemberId) -> Transfer {
        let mut from = self.account();
        if self.random.random_bool(0.97) {
            from.0 = from.0 / MEMBERS * MEMBERS + member.0 % MEMBERS;
        }
        let length = self.random.random_range(0..640);
        let reference = (length <= 64).then(|| "r".repeat(length).into());
        Transfer { from, to: self.account(), amount: self.amount(), reference }
    }

    /// Often one of a few hot ones, and now and then one that genesis did not open.
    fn account(&mut self) -> AccountId {
        let end = if self.random.random_bool(0.3) { 8 } else { self.shape.accounts + 4 };
        AccountId(self.random.random_range(0..end))
    }

    fn amount(&mut self) -> Amount {
        let jitter = self.random.random_range(0..4);
        Amount(match self.random.random_range(0..100) {
            0 => u64::MAX - jitter,
            1 => i64::MAX as u64 - 1 + jitter,
            2..5 => (1 << 62) - jitter,
            5..8 => jitter,
            _ => self.random.random_range(0..12) * 5,
        })
    }

    fn member(&mut self) -> MemberId {
        let strangers = if self.random.random_bool(0.1) { 2 } else { 0 };
        MemberId(self.random.random_range(0..MEMBERS + strangers))
    }

    fn currency(&mut self) -> Currency {
        let is_rare = self.random.random_bool(0.1);
        if is_rare { "USD".parse().expect("three capitals") } else { Currency::EUR }
    }
}
