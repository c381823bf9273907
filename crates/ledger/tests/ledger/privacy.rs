//! What a member can learn of others from the proofs of its own balance.

use std::collections::BTreeSet;

use kestrel_ledger::{Genesis, GenesisAccount, GenesisMember, Ledger};
use kestrel_model::block;
use kestrel_types::*;

use crate::prove;

/// Members 1 and 2 own the accounts of those ids, which were opened one after the other.
const SPY: u64 = 1;
const VICTIM: u64 = 2;
/// Another account of the victim's, whose proofs it shows to the spy.
const SHOWN: u64 = 4;

struct Neighbourhood(Ledger);

impl Neighbourhood {
    fn new() -> Self {
        let keys = vec![(KeyId(0), Digest::default())];
        let member = |id| GenesisMember { id: MemberId(id), name: "".into(), keys: keys.clone() };
        let accounts = "account,member,balance\n1,1,1000\n2,2,1000\n3,3,0\n4,2,0\n5,0,0\n6,3,0";
        let genesis = Genesis {
            members: (0..4).map(member).collect(),
            accounts: GenesisAccount::from_csv(accounts.as_bytes()).unwrap(),
            ..Genesis::default()
        };
        Self(Ledger::genesis(genesis, Default::default()).unwrap())
    }

    /// Executes one request, a second after the last.
    fn send(&mut self, member: u64, operation: Operation) -> Effect {
        let height = self.0.tip().height.next();
        let client = ClientId { member: MemberId(member), number: height.0 };
        let requests = vec![Request { seq: Seq(1), operation }];
        let batch = Batch {
            client,
            key: KeyId(0),
            timeline: TimelineId::FIRST,
            requests,
            annex: Default::default(),
        };
        let times = BlockTime { time: Timestamp(height.0 * 1_000_000), elapsed_us: 1_000_000 };
        let executed = self.0.execute(&[block(height, times, &[batch])]);
        self.0.finalize(height);
        executed[0].effects[0]
    }

    fn settle(&mut self, member: u64, operation: Operation) {
        assert_eq!(self.send(member, operation), Effect::Recorded(Outcome::Settled));
    }

    /// The hash of the victim's account, from a proof of its other one in the same block.
    fn spy(&mut self) -> Digest {
        prove(&mut self.0, [SHOWN, VICTIM])[0].path.siblings[0][0]
    }

    /// Every hash in the spy's own proof, from a block that proves all accounts.
    fn hashes(&mut self) -> Vec<Digest> {
        let [proof, ..] = prove(&mut self.0, [SPY, 2, 3, 4, 5, 6]);
        proof.path.siblings.into_iter().flatten().chain([proof.rest]).collect()
    }

    /// Which of them differ after a request.
    fn changes(&mut self, member: u64, operation: Operation) -> (Effect, Vec<bool>) {
        let (before, effect) = (self.hashes(), self.send(member, operation));
        (effect, before.iter().zip(self.hashes()).map(|(old, new)| *old != new).collect())
    }
}

fn transfer(from: u64, to: u64, amount: u64) -> Transfer {
    Transfer::new(AccountId(from), AccountId(to), Amount(amount))
}

/// The spy pays the victim a cent at a time, and waits for the hash from before the payment.
#[test]
fn a_neighbour_cannot_count_out_the_amount_of_a_payment() {
    let mut ledger = Neighbourhood::new();
    let before = ledger.spy();
    ledger.settle(VICTIM, Operation::Transfer(transfer(VICTIM, 3, 37)));
    let amount = (1..=100).find(|_| {
        ledger.settle(SPY, Operation::Transfer(transfer(SPY, VICTIM, 1)));
        ledger.spy() == before
    });
    assert_eq!(amount, None);
}

#[test]
fn an_account_that_returns_to_an_earlier_state_has_a_new_hash() {
    let account = AccountId(VICTIM);
    let hold = |id, lifetime_ms| {
        let transfer = transfer(VICTIM, 3, 5);
        (VICTIM, Operation::Hold(Box::new(Hold { id: HoldId(id), transfer, lifetime_ms })))
    };
    let admin = |admin| (0, Operation::Admin(Box::new(admin)));
    let there_and_back = [
        (VICTIM, Operation::Transfer(transfer(VICTIM, 3, 5))),
        (3, Operation::Transfer(transfer(3, VICTIM, 5))),
        hold(1, 60_000),
        (VICTIM, Operation::Release(HoldId(1))),
        admin(Admin::SetFrozen { account, frozen: true }),
        admin(Admin::SetFrozen { account, frozen: false }),
        admin(Admin::SetOverdraft { account, limit: Amount(9) }),
        admin(Admin::SetOverdraft { account, limit: Amount(0) }),
        hold(2, 1),
        // The hold expires meanwhile.
        admin(Admin::Issue { account: AccountId(3), amount: Amount(1) }),
    ];
    let mut ledger = Neighbourhood::new();
    let mut seen = BTreeSet::from([ledger.spy()]);
    for (member, operation) in there_and_back {
        ledger.settle(member, operation.clone());
        assert!(seen.insert(ledger.spy()), "after {operation:?}");
    }
}

/// Or the spy could find out who its neighbours are for free, and without their knowing.
#[test]
fn a_request_that_its_payee_does_not_see_changes_the_same_hashes_as_any_other() {
    let (mut ledger, probe) = (Neighbourhood::new(), transfer(SPY, VICTIM, 1));
    let link = Operation::Linked([probe.clone(), transfer(SPY, 3, u64::MAX)].into());
    let hold = Hold { id: HoldId(1), transfer: probe, lifetime_ms: 60_000 };
    let (_, unrelated) = ledger.changes(3, Operation::Release(HoldId(9)));
    for probe in [link, Operation::Hold(Box::new(hold)), Operation::Release(HoldId(1))] {
        assert_eq!(ledger.changes(SPY, probe).1, unrelated);
    }
}

/// Whatever the layout of the tree, the same hashes of the proof must change for every pair of accounts,
/// and for a request that changes no account at all.
#[test]
fn on_a_quiet_ledger_a_neighbour_cannot_see_which_two_accounts_a_payment_was_between() {
    let mut ledger = Neighbourhood::new();
    let mut changes = BTreeSet::new();
    for (member, from, to, amount) in
        [(2, 2, 3, 37), (2, 2, 4, 1), (3, 3, 5, 1), (2, 4, 6, 1), (3, 6, 5, 1), (2, 2, 3, u64::MAX)]
    {
        let (effect, changed) =
            ledger.changes(member, Operation::Transfer(transfer(from, to, amount)));
        assert_eq!(effect == Effect::Recorded(Outcome::Settled), amount != u64::MAX);
        changes.insert(changed);
    }
    assert_eq!(changes.len(), 1, "S6: the proofs show who paid whom");
}

/// The victim has shown the spy one proof. From then on the spy looks only at proofs of its own account.
#[test]
fn one_proof_does_not_let_a_neighbour_watch_for_its_owners_next_payment() {
    let mut ledger = Neighbourhood::new();
    let [shown] = prove(&mut ledger.0, [VICTIM]);
    let mut is_recognised = |member, from, to| {
        ledger.settle(member, Operation::Transfer(transfer(from, to, 1)));
        let [own, hidden] = prove(&mut ledger.0, [SPY, VICTIM]);
        let fits = |account: Account, blind| {
            own.path.siblings[0][0].0 == Account::DOMAIN.hash(&account.leaf(&blind))
        };
        assert!(fits(hidden.account, hidden.blind), "the guesses must fit the layout of the tree");
        // It tries what it was shown then, what it is shown now, and no blind at all.
        [shown.blind, own.blind, [0; 16]].into_iter().any(|blind| fits(shown.account, blind))
    };
    let (while_idle, after_paying) = (is_recognised(SPY, SPY, 3), is_recognised(VICTIM, VICTIM, 3));
    assert_eq!(while_idle, after_paying, "K3: one proof shows when its owner next pays");
}
