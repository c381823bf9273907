//! Who may change the directory, and that it survives a rollback and a snapshot.

use kestrel_model::{block, signing_key};
use kestrel_types::*;

use crate::{SMALL, restore, start};

const BANK: MemberId = MemberId(1);

fn batch(member: MemberId, key: u32, seq: u64, operation: Operation) -> Batch {
    let (client, requests) =
        (ClientId { member, number: 0 }, vec![Request { seq: Seq(seq), operation }]);
    Batch {
        client,
        key: KeyId(key),
        timeline: TimelineId::FIRST,
        requests,
        annex: Annex::default(),
    }
}

#[test]
fn a_daily_key_can_sign_off_but_cannot_end_the_screening() {
    let (_, mut ledger, _) = start(0, SMALL, 1);
    let key = signing_key(BANK, 1);
    let add = Operation::Admin(Admin::adding(key.identity, key.credential(Role::Daily)).into());
    let signed = |seq, operation| {
        key.signed(batch(BANK, 1, seq, operation), ClusterId::default(), Expiry(u64::MAX))
    };
    let batches = [
        batch(MemberId::OPERATOR, 0, 1, add),
        signed(1, Operation::set_signed_off(BANK, true)),
        signed(2, Operation::set_signed_off(MemberId(2), true)),
        signed(3, Operation::set_offers_only(BANK, false)),
    ];
    let effects = &ledger.execute(&[block(Height(1), Timestamp(0), &batches)])[0].effects;
    let [settled, refused] =
        [Outcome::Settled, Outcome::Refused(Refusal::NotOperator)].map(Effect::Recorded);
    assert_eq!(effects[1..], [settled, refused, Effect::Denied(Denial::NotPermitted)]);
}

#[test]
fn a_presence_is_undone_with_its_block_and_kept_in_a_snapshot() {
    let (_, mut ledger, _) = start(0, SMALL, 1);
    let (from, to, currency) = (AccountId(100), AccountId(101), Currency::EUR);
    let (owner, bic) = (MemberId::OPERATOR, "ALPHDEFF".parse().ok());
    let setup = [
        Admin::OpenAccount { account: from, owner, currency },
        Admin::OpenAccount { account: to, owner: BANK, currency },
        Admin::Issue { account: from, amount: Amount(9) },
        Admin::SetBic { member: BANK, bic, account: None },
    ];
    let setup = (1..).zip(setup).map(|(seq, it)| batch(owner, 0, seq, Operation::Admin(it.into())));
    ledger.execute(&[block(Height(1), Timestamp(0), &Vec::from_iter(setup))]);
    let insist = [batch(BANK, 0, 1, Operation::set_offers_only(BANK, true))];
    let pay = [batch(owner, 0, 5, Operation::Transfer(Transfer::new(from, to, Amount(2))))];
    let [insist, pay_early] = [&insist, &pay].map(|it| [block(Height(2), Timestamp(0), it)]);

    ledger.execute(&insist);
    ledger.rollback(Height(1));
    assert_eq!(ledger.execute(&pay_early)[0].effects, [Effect::Recorded(Outcome::Settled)]);
    ledger.rollback(Height(1));
    ledger.execute(&insist);
    ledger.finalize(Height(2));
    let mut restored = restore(&ledger.checkpoint(), 1);
    let entry = restored.final_state().directory_after(Some(owner)).unwrap().next().unwrap();
    assert_eq!((entry.bic, entry.presence.offers_only), (bic, true));
    let effects = &restored.execute(&[block(Height(3), Timestamp(0), &pay)])[0].effects;
    assert_eq!(*effects, [Effect::Recorded(Outcome::Refused(Refusal::UnknownPayee))]);
}
