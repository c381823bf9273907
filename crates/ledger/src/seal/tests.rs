//! What the sums and the seal each notice. These tests write to rows behind the ledger's back.

use std::{
    collections::BTreeMap,
    panic::{AssertUnwindSafe, catch_unwind},
    sync::Arc,
};

use kestrel_types::{merkle::Node, *};

use crate::{
    FinalState, Genesis, GenesisAccount, GenesisMember, Ledger, OfferScan, Options, Restore,
    rows::AccountRow,
    state::State,
    storage::{AnyChunk, Leaf, Row, Slot},
};

const ACCOUNTS: usize = 300;
const OPERATOR: MemberId = MemberId::OPERATOR;
const CLIENT: ClientId = ClientId { member: OPERATOR, number: 1 };

fn ledger() -> Ledger {
    let (owner, currency, balance) = (MemberId::OPERATOR, Currency::EUR, Amount(10));
    let keys = vec![(KeyId(0), Digest::default())];
    let account = |id| GenesisAccount { id: AccountId(id), owner, currency, balance };
    let genesis = Genesis {
        members: vec![GenesisMember { id: owner, name: "".into(), keys }],
        accounts: (1..=ACCOUNTS as u64).map(account).collect(),
        ..Genesis::default()
    };
    Ledger::genesis(genesis, Options::default()).unwrap()
}

fn corrupt(slot: usize) -> Ledger {
    let ledger = ledger();
    ledger.state.write().accounts.rows_mut()[slot].balance ^= 1 << 20;
    ledger
}

fn execute(ledger: &mut Ledger, batch: &Batch) -> Header {
    let ticket = Ticket { replica: ReplicaId(0), incarnation: Incarnation(0), number: 0 };
    let parcel = Parcel { ticket, bytes: codec::encode(batch).into() };
    let id = BlockId { term: Term(1), height: ledger.tip().height.next() };
    ledger.execute(&[Block { id, bytes: Block::pack(Timestamp(0), &[0; 32], &[parcel]) }])[0].header
}

fn asking(query: Query) -> Batch {
    Batch::querying(MemberId::OPERATOR, TimelineId::FIRST, query)
}

#[test]
fn a_corrupt_balance_changes_the_state_of_the_first_block_that_pays_from_it_or_proves_it() {
    let proof = asking(Query::Balance(AccountId(1)));
    let operation = Operation::Transfer(Transfer::new(AccountId(1), AccountId(2), Amount(1)));
    let requests = vec![Request { seq: Seq(1), operation }];
    for batch in [Batch { requests, annex: Annex::default(), ..proof.clone() }, proof] {
        assert_ne!(execute(&mut corrupt(0), &batch).state, execute(&mut ledger(), &batch).state);
    }
}

#[test]
#[should_panic(expected = "the ledger in memory is corrupt")]
fn a_sweep_finds_a_corrupt_account_that_no_block_touches() {
    execute(&mut corrupt(200), &asking(Query::Seal { at_least: Height(1) }));
}

#[test]
fn no_corrupt_account_or_total_is_read() {
    type Case = (fn(&mut State), fn(&FinalState<'_>));
    let account = |state: &FinalState<'_>| _ = state.account(AccountId(1));
    let cases: [Case; 8] = [
        (|it| it.accounts.rows_mut()[0].balance ^= 1 << 40, account),
        (|it| it.accounts.rows_mut()[0].id.0 ^= 1 << 9, account),
        (|it| it.accounts.rows_mut()[0].previous ^= 1, account),
        (|it| it.accounts.rows_mut().swap(0, 1), account),
        (|it| it.accounts.rows_mut()[9].held ^= 1, |it| _ = it.accounts(9).next()),
        (|it| it.positions.rows_mut()[0].net_debit ^= 1, |it| _ = it.member(MemberId::OPERATOR)),
        (|it| it.books.rows_mut()[0].issued ^= 1, |it| _ = it.open_day(MemberId::OPERATOR)),
        (|it| it.supplies.rows_mut()[0].money ^= 1, |it| _ = it.supply(Currency::EUR)),
    ];
    let operation = Operation::Transfer(Transfer::new(AccountId(1), AccountId(2), Amount(1)));
    let requests = vec![Request { seq: Seq(1), operation }];
    let payment =
        Batch { requests, annex: Annex::default(), ..asking(Query::Balance(AccountId(1))) };
    for (nth, (corrupt, read)) in cases.into_iter().enumerate() {
        // As it was loaded, beneath a speculative block, and once that is final.
        for steps in 0..3 {
            let mut ledger = ledger();
            if steps > 0 {
                execute(&mut ledger, &payment);
                ledger.finalize(Height(steps - 1));
            }
            read(&ledger.final_state());
            corrupt(&mut ledger.state.write());
            let answer = catch_unwind(AssertUnwindSafe(|| read(&ledger.final_state())));
            assert!(answer.is_err(), "case {nth} after {steps} steps");
        }
    }
}

/// A ledger with a row in each table that is read. The rows were loaded, are final, or lie beneath a speculative block.
fn furnished(steps: u64) -> Ledger {
    let transfer = Transfer::new(AccountId(1), AccountId(2), Amount(1));
    let hold = Hold { id: HoldId(7), transfer: transfer.clone(), lifetime_ms: 1000 };
    let operations = [
        Operation::Hold(hold.into()),
        Operation::Offer { transfer, lifetime_ms: 1000 }.with_id(PaymentId([1; 16])),
        Operation::Admin(Admin::RetireClients { member: OPERATOR, first: 5, last: 6 }.into()),
    ];
    let request = |(seq, operation)| Request { seq: Seq(seq), operation };
    let (mut ledger, query) = (ledger(), asking(Query::Balance(AccountId(1))));
    let requests = (1..).zip(operations).map(request).collect();
    execute(
        &mut ledger,
        &Batch { client: CLIENT, requests, annex: Annex::default(), ..query.clone() },
    );
    ledger.finalize(Height(1));
    if steps == 0 {
        let (header, params, globals, state) = ledger.into_parts();
        return Ledger::from_rows(header, params, globals, state, Options::default()).unwrap();
    } else if steps == 2 {
        execute(&mut ledger, &query);
    }
    ledger
}

/// Moves an index's only entry to another key.
fn misplace<K: Ord>(index: &mut BTreeMap<K, Slot>, change: impl Fn(&mut K)) {
    let (mut key, slot) = index.pop_first().unwrap();
    change(&mut key);
    index.insert(key, slot);
}

#[test]
fn no_other_corrupt_row_or_index_is_read() {
    type Case = (fn(&mut State), fn(&FinalState<'_>));
    const KEY: Identity = Identity { member: OPERATOR, key: KeyId(0) };
    let offers = |it: &FinalState<'_>| OfferScan::new(OPERATOR, None, 9).step(it, 9);
    let hold = |it: &FinalState<'_>| _ = it.hold(OPERATOR, HoldId(7));
    let holds = |it: &FinalState<'_>| _ = it.holds_of(OPERATOR, Default::default(), 9);
    let key = |it: &FinalState<'_>| _ = it.is_in_force(KEY);
    let member = |it: &FinalState<'_>| _ = it.member(OPERATOR);
    let is_used = |it: &FinalState<'_>| _ = it.is_used(CLIENT, Seq(3));
    let used = |it: &FinalState<'_>| _ = it.used(CLIENT, 9);
    let is_retired = |it: &FinalState<'_>| _ = it.is_retired(ClientId { number: 6, ..CLIENT });
    let account = |it: &FinalState<'_>| _ = it.account(AccountId(1));
    let accounts = |it: &FinalState<'_>| _ = it.accounts_of(OPERATOR, None).map(Iterator::count);
    let cases: &[Case] = &[
        (|it| it.offers.rows_mut()[0].amount ^= 1 << 40, offers),
        (|it| it.offers.rows_mut()[0].name.1.0[15] ^= 1, offers),
        (|it| it.offers.rows_mut()[0].to ^= 4, offers),
        (|it| it.accounts.rows_mut()[1].owner.0 ^= 1, offers),
        (|it| it.holds.rows_mut()[0].amount ^= 2, hold),
        (|it| it.holds.rows_mut()[0].id.0 ^= 8, hold),
        (|it| it.holds.rows_mut()[0].to.0 ^= 8, holds),
        (|it| it.accounts.rows_mut()[0].id.0 ^= 1 << 20, holds),
        (|it| it.holds.rows_and_index().1.by_id.0[0].clear(), hold),
        (|it| misplace(&mut it.holds.rows_and_index().1.by_member, |it| it.0.0 ^= 1), holds),
        (|it| it.keys.rows_mut()[0].revoked ^= true, key),
        (|it| it.keys.rows_mut()[0].credential.hash.0[31] ^= 1, key),
        (|it| it.keys.rows_mut()[0].member.0 ^= 1, member),
        (|it| misplace(&mut it.keys.rows_and_index().1.ordered, |it| it.1.0 ^= 1), key),
        (|it| it.members.rows_mut()[0].limits.suspended ^= true, member),
        (|it| it.members.rows_mut()[0].presence.signed_off ^= true, member),
        (|it| Arc::make_mut(&mut it.members.rows_and_index().1.by_id).0[0].clear(), member),
        (|it| misplace(&mut it.books.rows_and_index().1.by_member, |it| it.0.0 ^= 1), member),
        (|it| it.supplies.rows_and_index().1.0[0].clear(), member),
        (|it| it.ranges.rows_mut()[0].last ^= 1, is_used),
        (|it| it.ranges.rows_mut()[0].id_sum ^= 1, used),
        (|it| misplace(&mut it.ranges.rows_and_index().1.by_first, |it| it.1 ^= 8), is_used),
        (|it| misplace(&mut it.ranges.rows_and_index().1.by_first, |it| it.0.number ^= 1), used),
        (|it| it.retirements.rows_mut()[0].last ^= 2, is_retired),
        (|it| it.retirements.rows_mut()[0].first ^= 8, is_retired),
        (|it| it.accounts.slots().directory().flip(0, 3), account),
        (|it| it.accounts.slots().directory().flip(0, 50), account),
        (|it| it.accounts.rows_and_index().1.flip_first_step(1), accounts),
    ];
    for (nth, (corrupt, read)) in cases.iter().enumerate() {
        for steps in 0..3 {
            let ledger = furnished(steps);
            read(&ledger.final_state());
            corrupt(&mut ledger.state.write());
            let stop = catch_unwind(AssertUnwindSafe(|| read(&ledger.final_state())));
            let words = stop.err().and_then(|it| it.downcast_ref::<&str>().copied());
            assert!(
                words.is_some_and(|it| it.contains("corrupt")),
                "case {nth} after {steps} steps"
            );
        }
    }
}

/// Finds some of `changes` whose XOR is zero, by Gaussian elimination.
fn cancelling(changes: impl Iterator<Item = Node>) -> [bool; ACCOUNTS] {
    let mut basis: Vec<Option<(Node, [bool; ACCOUNTS])>> = vec![None; 256];
    for (nth, mut change) in changes.enumerate() {
        let mut chosen = std::array::from_fn(|at| at == nth);
        loop {
            let Some(bit) = (0..256).find(|bit| change[bit / 8] >> (bit % 8) & 1 == 1) else {
                return chosen;
            };
            let Some((other, others)) = basis[bit] else {
                basis[bit] = Some((change, chosen));
                break;
            };
            change = std::array::from_fn(|at| change[at] ^ other[at]);
            chosen = std::array::from_fn(|at| chosen[at] ^ others[at]);
        }
    }
    unreachable!("over 256 vectors of 256 bits are dependent")
}

#[test]
fn a_chunk_that_is_forged_with_the_secret_passes_the_sums_and_fails_the_seal() {
    let mut honest = ledger();
    let (checkpoint, mut rows) =
        (honest.checkpoint(), honest.state.read().accounts.rows().to_vec());
    let manifest = checkpoint.manifest();
    let tag = |row: AccountRow, slot| {
        let mut leaf = row.leaf();
        leaf.set_slot(slot);
        manifest.params.key(0).hash(&leaf)
    };
    let raised = |row: AccountRow| AccountRow { balance: 1_000_000, ..row };
    let chosen = cancelling(rows.iter().zip(0..).map(|(row, slot)| {
        let (old, new) = (tag(*row, slot), tag(raised(*row), slot));
        std::array::from_fn(|at| old[at] ^ new[at])
    }));
    rows.iter_mut().zip(chosen).filter(|(_, it)| *it).for_each(|(row, _)| *row = raised(*row));

    let mut restore = Restore::new(honest.tip(), manifest.clone(), Options::default()).unwrap();
    restore.add(0, &rows.encode()).unwrap();
    restore.add_many(1..manifest.chunks(), |index| Some(checkpoint.chunk(index))).unwrap();
    let forged = restore.finish().unwrap();
    assert!(forged.final_state().accounts(0).any(|account| account.balance.0 == 1_000_000));
    assert_ne!(forged.compute_seal(), honest.compute_seal());
}
