//! Details change no state, and are covered by their request's signature and leaf.

use kestrel_model::{block, signing_key};
use kestrel_types::*;

use crate::{
    SMALL,
    proofs::{certify, cluster_keys},
    start_under,
};

const BANK: MemberId = MemberId(1);
const NOW_S: u32 = 1_800_000_000;

fn details(bytes: &'static [u8]) -> Option<Details> {
    Details::new(bytes).unwrap()
}

fn batch(member: MemberId, key: u32, operations: Vec<(u64, Operation)>) -> Batch {
    let requests =
        operations.into_iter().map(|(seq, operation)| Request { seq: Seq(seq), operation });
    let (client, key) = (ClientId { member, number: 0 }, KeyId(key));
    Batch {
        client,
        key,
        timeline: TimelineId::FIRST,
        requests: requests.collect(),
        annex: Annex::default(),
    }
}

/// Two signed payments with these details, which differ only in their ids.
fn signed(details: &Option<Details>) -> Batch {
    let transfer = Operation::Transfer(Transfer::new(AccountId(101), AccountId(102), Amount(1)));
    let pay = |nth| {
        let (id, operation) =
            (PaymentId([nth; 16]), transfer.clone().with_details(details.clone()));
        (0, Operation::Identified(Box::new(Identified { id, created_s: NOW_S, operation })))
    };
    let unsigned = batch(BANK, 1, vec![pay(1), pay(2)]);
    signing_key(BANK, 1).signed(unsigned, ClusterId::default(), Expiry(u64::MAX))
}

/// Executes a block in which the requests of `payments` have the indexes from 4 on.
fn execute(rules: RulesVersion, payments: Batch) -> std::sync::Arc<Executed> {
    let (key, currency) = (signing_key(BANK, 1), Currency::EUR);
    let setup = [
        Admin::adding(key.identity, key.credential(Role::Daily)),
        Admin::OpenAccount { account: AccountId(101), owner: BANK, currency },
        Admin::OpenAccount { account: AccountId(102), owner: MemberId(2), currency },
        Admin::Issue { account: AccountId(101), amount: Amount(9) },
    ];
    let setup = (1..).zip(setup.map(|it| Operation::Admin(it.into()))).collect();
    let (_, mut ledger, _) = start_under(rules, 0, SMALL, 1);
    let batches = [batch(MemberId::OPERATOR, 0, setup), payments];
    ledger.execute(&[block(Height(1), Timestamp(u64::from(NOW_S) * 1_000_000), &batches)]).remove(0)
}

fn receipt(executed: &Executed, index: u32) -> Receipt {
    let credential = signing_key(BANK, 1).credential(Role::Daily);
    Receipt::build_signed(executed, index, certify(executed.header), Some(credential)).unwrap()
}

fn verify(receipt: &Receipt) -> Result<Fact, Invalid> {
    receipt.verify(&cluster_keys(&receipt.finality.header))
}

fn showing(mut receipt: Receipt, details: Option<Details>) -> Receipt {
    let Content::Whole(operation, currency) = receipt.content else { panic!("it is a transfer") };
    receipt.content = Content::Whole(operation.with_details(details), currency);
    receipt
}

#[test]
fn details_change_the_root_of_the_requests_and_not_the_state() {
    let [none, some] = [None, details(b"Anna")].map(|it| execute(RulesVersion::V4, signed(&it)));
    assert_eq!(some.effects, [Effect::Recorded(Outcome::Settled); 6]);
    assert_eq!((&some.effects, some.header.state), (&none.effects, none.header.state));
    assert_ne!(some.header.requests_root, none.header.requests_root);
    let early = execute(RulesVersion::V3, signed(&details(b"Anna")));
    assert!(early.effects.len() == 4 && early.body.parcels[0].is_cut_short);
}

#[test]
fn no_gateway_can_change_add_or_drop_the_details_of_a_signed_batch() {
    let all = [None, details(b"Anna"), details(b"Anne")];
    for (sent, forwarded) in all.iter().flat_map(|sent| all.iter().map(move |it| (sent, it))) {
        let batch = Batch { annex: signed(sent).annex, ..signed(forwarded) };
        let expected = match sent == forwarded {
            true => Effect::Recorded(Outcome::Settled),
            false => Effect::Denied(Denial::Forged),
        };
        assert_eq!(execute(RulesVersion::V4, batch).effects[4], expected);
    }
}

#[test]
fn a_receipt_verifies_with_its_own_details_or_with_none() {
    let executed = execute(RulesVersion::V4, signed(&details(b"Anna")));
    let whole = receipt(&executed, 4);
    assert!(whole.authorisation.is_some() && whole.details() == details(b"Anna").as_ref());
    let fact = verify(&whole).unwrap();
    for receipt in [whole.clone(), whole.redacted(|_| true)] {
        let bare = receipt.clone().without_details();
        assert_eq!((verify(&bare), bare.details()), (Ok(fact.clone()), None));
        assert_eq!((verify(&receipt), bare.clone().without_details()), (Ok(fact.clone()), bare));
        for other in [None, details(b"Anne")] {
            assert_eq!(verify(&showing(receipt.clone(), other)), Err(Invalid::NotInHeader));
        }
    }
    let plain = receipt(&execute(RulesVersion::V4, signed(&None)), 4);
    assert_eq!(verify(&showing(plain, details(b"Anna"))), Err(Invalid::NotInHeader));
}

#[test]
fn no_other_receipt_helps_to_guess_the_details_that_one_hides() {
    let executed = execute(RulesVersion::V4, signed(&details(b"Anna")));
    let (hidden, other) = (receipt(&executed, 4).without_details(), receipt(&executed, 5));
    let plain = receipt(&execute(RulesVersion::V4, signed(&None)), 5);
    let stamp = |it: &Receipt| it.authorisation.as_ref().unwrap().stamp;
    for known in [other, plain] {
        let guess = showing(known, details(b"Anna")).without_details();
        assert!(guess.numbers != hidden.numbers && stamp(&guess) != stamp(&hidden));
    }
}

#[test]
fn only_a_payment_decodes_under_details_and_only_under_one_set_of_them() {
    let transfer = Operation::Transfer(Transfer::new(AccountId(1), AccountId(2), Amount(3)));
    let detailed = transfer.clone().with_details(details(b"x"));
    let sound = detailed.clone().in_currency(Currency::EUR).with_id(PaymentId([1; 16]));
    assert_eq!(codec::decode(&codec::encode(&sound)), Ok(sound.clone()));

    let (plain, bytes) = (codec::encode(&transfer), codec::encode(&detailed));
    let wrapper = bytes.strip_suffix(&plain[..]).unwrap();
    let stated = codec::encode(&transfer.in_currency(Currency::EUR));
    let of_length = |length| [&wrapper[..1], &codec::encode(&vec![0u8; length]), &plain].concat();
    assert!(codec::decode::<Operation>(&of_length(DETAILS_BYTES_MAX)).is_ok());
    for bytes in [
        of_length(0),
        of_length(DETAILS_BYTES_MAX + 1),
        [&wrapper.repeat(1 << 20)[..], &plain].concat(),
        [wrapper, &codec::encode(&sound)].concat(),
        [wrapper, &codec::encode(&Operation::Release(HoldId(1)))].concat(),
        [stated.strip_suffix(&plain[..]).unwrap(), &bytes].concat(),
    ] {
        assert_eq!(codec::decode::<Operation>(&bytes), Err(codec::Malformed));
    }
}
