//! Draws the requests. Some walks are also checked against the model, which is slow, and some states pass through a snapshot.

use kestrel_ledger::{Genesis, GenesisAccount, GenesisMember, Ledger, Options};
use kestrel_model::{Model, attested_block, key};
use kestrel_types::{SettlementModel::*, *};
use rand::{prelude::*, rngs::Xoshiro256PlusPlus};

use super::books::{Books, Holder, currencies, holder};
use crate::restore;

/// The operator is one of them.
const MEMBERS: u64 = 4;

pub(super) struct Walk {
    random: Xoshiro256PlusPlus,
    ledger: Ledger,
    model: Option<Model>,
    pub(super) books: Books,
    /// Amounts are small multiples of it.
    unit: u64,
    /// Gives each request its number, and its id.
    requests: u64,
    /// The next block's.
    batches: Vec<Batch>,
}

fn accounts() -> impl Iterator<Item = AccountId> {
    (0..MEMBERS).flat_map(|member| [1, 2, 11, 12].map(|it| AccountId(100 * member + it)))
}

impl Walk {
    pub(super) fn new(seed: u64, rules: RulesVersion, unit: u64) -> Self {
        let mut random = Xoshiro256PlusPlus::seed_from_u64(seed);
        let member = |id| {
            let keys = vec![(KeyId(0), key(id, KeyId(0)).hash())];
            GenesisMember { id, name: "".into(), keys }
        };
        let account = |id| {
            let (owner, currency) = holder(id);
            GenesisAccount { id, owner, currency, balance: Amount(0) }
        };
        let models = [Some(Net), Some(Net), Some(Prefunded), None];
        let models = currencies().map(|it| Some((it, (*models.choose(&mut random)?)?)));
        let genesis = Genesis {
            time: Timestamp(1 << 50),
            members: (0..MEMBERS).map(MemberId).map(member).collect(),
            accounts: accounts().map(account).collect(),
            ..Genesis::default()
        };
        let mut model = Model::new(&genesis);
        (model.header.rules, model.header.next_rules) = (rules, rules);
        let ledger = Ledger::genesis_under(rules, genesis, Options::default()).unwrap();
        let model = seed.is_multiple_of(7).then_some(model);
        let (books, batches) = Default::default();
        let mut walk = Self { random, ledger, model, books, unit, requests: 0, batches };
        for (currency, model) in models.into_iter().flatten() {
            walk.command(Admin::SetSettlementModel { currency, model });
        }
        for (member, currency) in accounts().step_by(2).map(holder) {
            let cap = Some(walk.amount());
            walk.command(Admin::SetDebitCap { member, currency, cap });
        }
        walk.execute();
        walk
    }

    pub(super) fn activate(&mut self, rules: RulesVersion) {
        self.command(Admin::ActivateRules { rules, without: [].into() });
        self.execute();
        assert_eq!(self.ledger.tip().next_rules, rules);
        self.books.inherit(&self.ledger.final_state());
    }

    /// One block.
    pub(super) fn step(&mut self) {
        for _ in 0..self.pick([1, 1, 2, 4]).unwrap() {
            match self.random.random_range(0..20) {
                0..9 => self.pay(),
                9..12 => _ = self.follow_up(),
                12..18 => self.administer(),
                _ => self.record_settlements(),
            }
        }
        self.execute();
    }

    fn execute(&mut self) {
        let parent = self.ledger.tip();
        let time = BlockTime { time: Timestamp(parent.time.0 + 1000), elapsed_us: 1000 };
        let support = Support(vec![Some(RulesSet::KNOWN)]);
        let batches = std::mem::take(&mut self.batches);
        let block = attested_block(parent.height.next(), time, &support, &batches);
        let executed = self.ledger.execute(&[block]).remove(0);
        self.model.iter_mut().for_each(|model| model.check(&executed));
        self.ledger.finalize(executed.header.height);
        if self.random.random_bool(0.01) {
            self.ledger = restore(&self.ledger.checkpoint(), 1);
        }
        self.books.follow(&executed, &self.ledger.final_state());
        if executed.close.is_some() {
            self.settle_at_the_central_bank();
        }
    }

    /// It goes by the trial balance. On some days a position is paid in part, or not at all.
    fn settle_at_the_central_bank(&mut self) {
        let is_whole = self.random.random_bool(0.7);
        for (holder, due, _) in self.books.dues().into_iter().filter(|(.., is_net)| *is_net) {
            let paid = if is_whole { due } else { self.pick([due, due / 2, 0]).unwrap() };
            self.books.unrecorded.insert(holder, paid);
        }
    }

    fn record_settlements(&mut self) {
        let Some(date) = self.books.last_close.date else { return };
        let dues = self.books.dues().into_iter().filter_map(|(holder, due, is_net)| {
            // A currency may have become net since the close, or have no model.
            let paid = self.books.unrecorded.get(&holder).copied();
            Some((paid.or(self.random.random_bool(0.5).then_some(due))?, holder, is_net))
        });
        let mut dues = Vec::from_iter(dues);
        dues.sort_unstable();
        for (amount, holder @ (member, currency), is_net) in dues.into_iter().rev() {
            let (amount, reference) = (Balance(amount), "".into());
            let settlement = Settlement { member, currency, date, amount, reference };
            let account = self.account_of(holder);
            match self.random.random_range(0..20) {
                0 => {}
                1 => self.command(Admin::RecordSettlement { settlement }),
                _ if amount.0 == 0 || !is_net => {
                    self.command(Admin::RecordSettlement { settlement })
                }
                _ => self.command(Admin::SettleNet { settlement, account }),
            }
        }
    }

    fn pay(&mut self) {
        let funded = self.books.accounts.iter().filter(|(_, it)| it.balance > 0);
        let funded = funded.map(|(id, _)| *id).choose(&mut self.random);
        let any = self.pick(accounts()).unwrap();
        let from = funded.filter(|_| self.random.random_bool(0.8)).unwrap_or(any);
        let (transfer, lifetime_ms) = (self.transfer(from), self.pick([20, 3_600_000]).unwrap());
        let operation = match self.random.random_range(0..10) {
            0..4 => Operation::Transfer(transfer),
            4 => {
                let from = self.account_of(holder(from));
                Operation::Linked([transfer, self.transfer(from)].into())
            }
            5 | 6 => Operation::Offer { transfer, lifetime_ms },
            7 => {
                let (id, lifetime_ms) = (HoldId(self.requests), lifetime_ms.into());
                Operation::Hold(Hold { id, transfer, lifetime_ms }.into())
            }
            _ => {
                let (amount, reference) = (transfer.amount, "".into());
                Operation::Withdraw(Withdrawal { account: from, amount, reference }.into())
            }
        };
        self.send(holder(from).0, operation.with_id(self.new_id()));
    }

    /// Ends a reservation, or returns a payment.
    fn follow_up(&mut self) -> Option<()> {
        let (is_paid, divisor) = (self.random.random_bool(0.8), self.pick([1, 1, 2])?);
        let reason = "AC04".parse().unwrap();
        match self.random.random_range(0..3) {
            0 => {
                let (&id, hold) = self.books.holds.iter().choose(&mut self.random)?;
                let Transfer { from, to, amount, .. } = hold.transfer;
                let transfer = Transfer::new(from, to, Amount(amount.0 / divisor));
                let confirm = Operation::Confirm(Confirm { id, transfer }.into());
                self.send(holder(from).0, if is_paid { confirm } else { Operation::Release(id) });
            }
            1 => {
                let (&id, offer) = self.books.offers.iter().choose(&mut self.random)?;
                let [payer, payee] =
                    [offer.transfer.from, offer.transfer.to].map(|it| holder(it).0);
                let reject = Operation::Reject { payer, id, reason };
                self.send(payee, if is_paid { Operation::Accept { payer, id } } else { reject });
            }
            _ => {
                let payment = self.books.payments.iter().choose(&mut self.random)?;
                let (&payment_id, &(Transfer { from, to, amount, .. }, original, _)) = payment;
                let transfer = Transfer::new(to, from, Amount(amount.0 / divisor));
                let (payer, of) = (holder(from).0, ReturnOf { payment_id, reason });
                let operation = Operation::from(Return { transfer, payer, of });
                self.send(holder(to).0, operation.with_id(self.new_id()));
                self.batches.last_mut()?.annex.originals.insert(0, Evidence::Found(original));
            }
        }
        Some(())
    }

    fn administer(&mut self) {
        let (account, amount) = (self.pick(accounts()).unwrap(), self.amount());
        let ((member, currency), is_rare) = (holder(account), self.random.random_bool(0.2));
        let limit = if is_rare { Amount(0) } else { amount };
        let command = match self.random.random_range(0..100) {
            0..15 => Admin::Issue { account, amount },
            15..20 => Admin::SetOverdraft { account, limit: amount },
            20..28 => Admin::SetOverdraft { account, limit: Amount(0) },
            28..40 => Admin::SetDebitCap { member, currency, cap: Some(limit) },
            40..42 => Admin::SetDebitCap { member, currency, cap: None },
            42..47 => Admin::SetBlocked { account, debits: is_rare, credits: false },
            47..52 => {
                let change = LimitsChange { suspended: Some(is_rare), ..LimitsChange::default() };
                Admin::SetLimits { member, change }
            }
            52 if is_rare => Admin::CloseAccount { account },
            52..72 => {
                Admin::SetSettlementModel { currency, model: self.pick([Net, Prefunded]).unwrap() }
            }
            _ => Admin::CloseDay { date: BusinessDate(self.books.last_close.number as u32) },
        };
        self.command(command);
    }

    fn transfer(&mut self, from: AccountId) -> Transfer {
        let to = self.pick(accounts().filter(|it| holder(*it).1 == holder(from).1 && *it != from));
        Transfer::new(from, to.unwrap(), self.amount())
    }

    fn account_of(&mut self, owner: Holder) -> AccountId {
        self.pick(accounts().filter(|it| holder(*it) == owner)).unwrap()
    }

    fn amount(&mut self) -> Amount {
        Amount(self.unit * self.pick([1, 1, 1, 2, 2, 3, 5]).unwrap())
    }

    fn pick<T>(&mut self, all: impl IntoIterator<Item = T>) -> Option<T> {
        all.into_iter().choose(&mut self.random)
    }

    fn new_id(&self) -> PaymentId {
        PaymentId(u128::from(self.requests + 1).to_le_bytes())
    }

    fn command(&mut self, command: Admin) {
        self.send(MemberId::OPERATOR, Operation::Admin(command.into()));
    }

    fn send(&mut self, member: MemberId, operation: Operation) {
        self.requests += 1;
        let seq = Seq(if operation.dedup() == Dedup::Number { self.requests } else { 0 });
        self.batches.push(Batch {
            client: ClientId { member, number: 0 },
            key: KeyId(0),
            timeline: TimelineId::FIRST,
            requests: vec![Request { seq, operation }],
            annex: Annex { absent_through: self.ledger.tip().height, ..Annex::default() },
        });
    }
}
