//! Business days over many blocks, and the listings. The single rules are among the tables.

use std::collections::BTreeSet;

use kestrel_ledger::{
    FinalState, Genesis, GenesisAccount, GenesisMember, Import, Ledger, OfferScan, Options,
};
use kestrel_model::{Model, Traffic, block};
use kestrel_types::*;

use crate::{SMALL, against_model::assert_reads_agree, extend, restore};

/// The other tests' ledgers are dated 1970-01-01, and so close only one day.
#[test]
fn days_follow_each_other_through_rollbacks_and_restores() {
    follow_days(RulesVersion::V4, 20);
    // These refuse more of the random closes and settlements.
    follow_days(RulesVersion::NEWEST, 60);
}

fn follow_days(rules: RulesVersion, seeds: u64) {
    let (mut days, mut settlements) = (0, 0);
    for seed in 0..seeds {
        let mut traffic = Traffic::new(seed, SMALL);
        let genesis = Genesis { time: Timestamp(1 << 50), ..traffic.genesis() };
        let mut model = Model::new(&genesis);
        (model.header.rules, model.header.next_rules) = (rules, rules);
        let mut ledger = Ledger::genesis_under(rules, genesis, Options::default()).unwrap();
        let mut closed = Vec::<Box<ClosedDay>>::new();
        for height in (1..=90).map(Height) {
            let kept = extend(&mut traffic, &mut ledger, 4).remove(0);
            model.check(&kept);
            closed.extend(kept.close.clone());
            ledger.finalize(height);
            assert_reads_agree(&ledger.final_state(), &model);
            ledger.rollback(height);
            if height.0 % 7 == 0 {
                ledger = restore(&ledger.checkpoint(), 1);
            }
        }
        for [before, after] in closed.array_windows() {
            assert_eq!(after.day.number, before.day.number + 1);
            assert_eq!(after.day.from_height, before.day.to_height.next());
            assert!(
                before
                    .positions
                    .iter()
                    .zip(&after.positions)
                    .all(|(old, new)| old.closing == new.opening)
            );
            settlements += after.positions.iter().filter(|it| it.settled.0 != 0).count();
            days += 1;
        }
    }
    assert!(days > 100 && settlements > 100, "{days} days, {settlements} settlements");
}

#[test]
fn a_ledger_keeps_to_as_many_positions_as_a_close_can_hold() {
    let (currency, keys) = (Currency::EUR, vec![(KeyId(0), Digest::default())]);
    let member = |id| GenesisMember { id: MemberId(id), name: "".into(), keys: keys.clone() };
    let codes = ["EUR", "USD", "GBP", "CHF", "JPY", "SEK", "NOK", "DKK", "PLN", "CZK", "HUF"];
    let account = |nth: u64| GenesisAccount {
        id: AccountId(nth + 1),
        owner: MemberId(nth % 10_000 + 1),
        currency: Currency::from_iso_4217(codes[nth as usize / 10_000]).unwrap(),
        balance: Amount(1),
    };
    let with_positions = |count| {
        let genesis = Genesis {
            members: (0..=10_000).map(member).collect(),
            accounts: (0..count).map(account).collect(),
            ..Genesis::default()
        };
        Ledger::genesis(genesis, Options::default())
    };
    assert!(with_positions(100_001).err().unwrap().to_string().contains("100001 positions"));

    let mut ledger = with_positions(100_000).unwrap();
    let open =
        |id| Admin::OpenAccount { account: AccountId(1 << 20 | id), owner: MemberId(id), currency };
    let close = || Admin::CloseDay { date: BusinessDate(0) };
    for commands in [[close(), open(0), open(1)], [open(1), open(0), close()]] {
        let requests = (1..)
            .zip(commands)
            .map(|(seq, it)| Request { seq: Seq(seq), operation: Operation::Admin(it.into()) });
        let batch = Batch {
            client: ClientId { member: MemberId::OPERATOR, number: 0 },
            key: KeyId(0),
            timeline: TimelineId::FIRST,
            requests: requests.collect(),
            annex: Default::default(),
        };
        let expected = [Outcome::Settled, Outcome::Refused(Refusal::LedgerFull), Outcome::Settled];
        let executed = ledger.execute(&[block(Height(1), Timestamp(0), &[batch])]);
        assert_eq!(executed[0].effects, expected.map(Effect::Recorded));
        assert_eq!(executed[0].close.as_ref().unwrap().positions.len(), 100_000);
        ledger.rollback(Height(0));
    }
}

/// What comes of closing the first day of a migrated ledger, with so many requests behind the close in its block.
fn close_migrated(rules: RulesVersion, positions: u64, later: usize) -> Option<usize> {
    let mut import = Import::new([0; 32], Default::default());
    let currency =
        |nth: u64| String::from_iter([nth / 26, nth % 26, 0].map(|it| (b'A' + it as u8) as char));
    (0..10_000).for_each(|id| import.member(MemberId(id), "", MemberLimits::default()).unwrap());
    for nth in 0..positions {
        let (member, currency) = (MemberId(nth % 10_000), currency(nth / 10_000).parse().unwrap());
        let net_debit = Balance(if nth % 2 == 0 { 1 << 30 } else { -1 << 30 });
        import.position(member, currency, net_debit, Amount(0), None);
    }
    import.key(MemberId::OPERATOR, KeyId(0), Digest::default()).unwrap();
    let header = Header { rules, next_rules: rules, ..Header::default() };
    let mut ledger = import.finish(header, Globals::default(), Options::default()).unwrap();
    let batch = |operation, count| Batch {
        client: ClientId { member: MemberId::OPERATOR, number: 0 },
        key: KeyId(0),
        timeline: TimelineId::FIRST,
        requests: vec![Request { seq: Seq(1), operation }; count],
        annex: Default::default(),
    };
    let mut batches =
        vec![batch(Operation::Admin(Admin::CloseDay { date: BusinessDate(0) }.into()), 1)];
    batches.extend(vec![batch(Operation::Release(HoldId(1)), 1000); later / 1000]);
    let executed = ledger.execute(&[block(Height(1), Timestamp(0), &batches)]).remove(0);
    let Some(closed) = &executed.close else {
        assert_eq!(executed.effects[0], Effect::Recorded(Outcome::Refused(Refusal::LedgerFull)));
        return None;
    };
    assert_eq!(closed.positions.len() as u64, positions);
    Some(codec::encode(closed).len())
}

#[test]
fn a_migrated_ledger_closes_a_day_whose_figures_fit_its_block() {
    assert_eq!(close_migrated(RulesVersion::V4, 100_001, 0), None);
    assert!(close_migrated(RulesVersion::V5, 100_001, 20_000).is_some());
    assert!(close_migrated(RulesVersion::V5, 400_000, 0).is_some_and(|bytes| bytes < 11_000_000));
    assert_eq!(close_migrated(RulesVersion::V5, 400_000, 20_000), None);
}

#[test]
#[should_panic(expected = "K49: the close is refused")]
fn a_migrated_ledger_of_any_size_can_close_a_day() {
    assert!(
        close_migrated(RulesVersion::NEWEST, 500_000, 0).is_some(),
        "K49: the close is refused"
    );
}

/// In pages of two.
fn offers_of(state: &FinalState<'_>, member: MemberId) -> Vec<(MemberId, PaymentId, MemberId)> {
    let mut all = Vec::new();
    loop {
        let mut scan = OfferScan::new(member, all.last().map(|&(payer, id, _)| (payer, id)), 2);
        while scan.result().is_none() {
            scan.step(state, 3);
        }
        let page = Vec::from_iter(scan.result().unwrap().map(|it| (it.payer, it.id, it.payee)));
        all.extend(&page);
        if page.len() < 2 {
            return all;
        }
    }
}

pub(crate) fn assert_listings_agree(state: &FinalState<'_>, model: &Model, member: MemberId) {
    let mut day = Vec::from_iter(model.open_day().into_iter().filter(|it| it.member == member));
    day.sort_by_key(|it| it.currency);
    assert_eq!(state.open_day(member).positions, day);

    let mut later = model.members.iter().map(|it| it.0).skip_while(|id| *id != member);
    let listed = state.members_after(Some(member)).map(|all| Vec::from_iter(all.map(|it| it.id)));
    assert_eq!(listed, later.next().map(|_| later.collect()));

    let own = Vec::from_iter(model.accounts.iter().copied().filter(|it| it.owner == member));
    assert_eq!(Vec::from_iter(state.accounts_of(member, None).unwrap()), own);
    for account in &model.accounts {
        let rest = own.iter().position(|it| it == account).map(|nth| own[nth + 1..].to_vec());
        assert_eq!(state.accounts_of(member, Some(account.id)).map(Vec::from_iter), rest);
    }

    let open =
        model.holds.iter().filter(|it| it.member == member && it.expires > model.globals.elapsed.0);
    let mut after = Default::default();
    for expected in BTreeSet::from_iter(open.map(|it| (it.expires, it.id))) {
        let [(expires, hold)] = state.holds_of(member, after, 1)[..] else {
            panic!("a hold is missing")
        };
        assert_eq!(((expires.0, hold.id), Some(hold)), (expected, state.hold(member, hold.id)));
        after = (expires, hold.id);
    }
    assert_eq!(state.holds_of(member, after, 1), []);

    let mut offers = model.open_offers();
    offers.retain(|(payer, _, payee)| [payer, payee].contains(&&member));
    offers.sort();
    assert_eq!(offers_of(state, member), offers);
}
