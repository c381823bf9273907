//! Receipts and balance proofs verify, and nothing near them does.

use std::collections::BTreeSet;

use kestrel_model::{Shape, Traffic, block};
use kestrel_types::{
    AccountId, Admin, BalanceProof, Batch, Certificate, Claim, ClientId, ClusterKeys, Content,
    Currency, Effect, Fact, Finality, Header, Height, KeyId, Leg, MemberId, Numbers, Operation,
    Payment, Query, Receipt, ReplicaId, Request, Roster, Seq, SigningKey, TimelineId, Timestamp,
    codec,
};

use crate::{SMALL, extend, prove, query, start};

fn signers() -> impl Iterator<Item = (ReplicaId, SigningKey)> {
    (0..3).map(|id| (ReplicaId(id), SigningKey::from_bytes(&[id; 32])))
}

pub(crate) fn cluster_keys(header: &Header) -> ClusterKeys {
    let roster = Roster::founding(signers().map(|(_, key)| key.verifying_key()));
    ClusterKeys::new(header.cluster, roster)
}

pub(crate) fn certify(header: Header) -> Finality {
    let claim = Claim::of(&header);
    let signatures = signers().take(2).map(|(id, key)| (id, claim.sign(header.cluster, &key)));
    let certificate = Certificate { claim, signatures: signatures.collect() };
    Finality { header, descendants: Vec::new(), certificate }
}

fn opening(account: AccountId) -> Batch {
    let (owner, currency) = (MemberId::OPERATOR, Currency::EUR);
    let operation = Operation::Admin(Box::new(Admin::OpenAccount { account, owner, currency }));
    let requests = vec![Request { seq: Seq(0), operation }];
    Batch {
        client: ClientId { member: owner, number: 9 },
        key: KeyId(0),
        timeline: TimelineId::FIRST,
        requests,
        annex: Default::default(),
    }
}

/// `bytes` with each byte altered in turn.
fn alterations(bytes: Vec<u8>) -> impl Iterator<Item = Vec<u8>> {
    (0..bytes.len()).map(move |at| {
        let mut altered = bytes.clone();
        altered[at] ^= 1 << (at % 3);
        altered
    })
}

#[test]
fn every_recorded_request_has_a_receipt_that_cannot_be_altered() {
    let (mut traffic, mut ledger, _) = start(1, SMALL, 1);
    let keys = cluster_keys(&ledger.tip());
    for executed in extend(&mut traffic, &mut ledger, 25) {
        let finality = certify(executed.header);
        for (index, effect) in (0..).zip(&executed.effects) {
            let receipt = Receipt::build(&executed, index, finality.clone());
            assert_eq!(
                receipt.as_ref().map(|one| Effect::Recorded(one.outcome)).unwrap_or(*effect),
                *effect
            );
            assert_eq!(receipt.is_some(), matches!(effect, Effect::Recorded(_)));
            let Some(receipt) = receipt else { continue };
            let receipt = if index % 3 == 1 { receipt } else { receipt.redacted(|it| it.to.0 > 4) };
            assert!(receipt.verify(&keys).is_ok());
            // Signatures are slow to check, so only one receipt's are altered.
            let signatures =
                if index == 0 { 0 } else { codec::encode(&finality.certificate).len() };
            let bytes = codec::encode(&receipt);
            for altered in alterations(bytes.clone()).take(bytes.len() - signatures) {
                let Ok(altered) = codec::decode::<Receipt>(&altered) else { continue };
                assert!(altered.verify(&keys).is_err(), "{altered:?}");
            }
        }
    }
}

#[test]
fn a_receipt_proves_the_currency_of_each_payment() {
    let (mut traffic, mut ledger, mut model) = start(5, SMALL, 1);
    let (keys, mut seen) = (cluster_keys(&ledger.tip()), BTreeSet::new());
    for executed in extend(&mut traffic, &mut ledger, 100) {
        model.check(&executed);
        for index in 0..executed.effects.len() as u32 {
            let receipt = Receipt::build(&executed, index, certify(executed.header));
            let fact = receipt.map(|receipt| receipt.verify(&keys).unwrap());
            let Some(Fact::Settled(payments)) = fact else { continue };
            for Payment { transfer, currency } in payments {
                assert_eq!(currency, model.account(transfer.to).unwrap().currency);
                seen.insert(currency);
            }
        }
    }
    assert!(seen.len() > 1);
}

#[test]
fn a_payee_of_a_link_sees_only_its_own_transfer() {
    let (mut traffic, mut ledger, _) = start(2, SMALL, 1);
    let mut links = 0;
    for executed in extend(&mut traffic, &mut ledger, 40) {
        for (index, (_, request)) in (0..).zip(executed.body.requests()) {
            let Operation::Linked(link) = &request.operation else { continue };
            let [own, other] = &link[..] else { continue };
            let receipt = Receipt::build(&executed, index, certify(executed.header));
            let Some(receipt) = receipt.filter(|_| own != other) else { continue };
            let receipt = receipt.redacted(|leg| leg == own);
            let Content::Link(legs) = &receipt.content else { panic!("{receipt:?}") };
            assert!(legs.iter().map(Leg::shown).eq([Some(own), None]));
            assert!(matches!(receipt.numbers, Numbers::Sealed(_)));
            let fact = receipt.verify(&cluster_keys(&executed.header)).unwrap();
            assert!(matches!(fact, Fact::PartlyHidden { hidden: 1, .. } | Fact::Refused(_)));
            links += 1;
        }
    }
    assert!(links > 0);
}

#[test]
fn a_balance_is_proven_from_beneath_speculation() {
    let (mut traffic, mut ledger, mut model) = start(3, Shape { accounts: 16, ..SMALL }, 1);
    let keys = cluster_keys(&ledger.tip());
    let mut chain = extend(&mut traffic, &mut ledger, 5);
    chain.extend(ledger.execute(&[block(Height(6), Timestamp(0), &[opening(AccountId(19))])]));
    let everything = Vec::from_iter((0..20).map(|id| query(Query::Balance(AccountId(id)))));
    for height in (8..=40).step_by(2) {
        chain.extend(extend(&mut traffic, &mut ledger, 1));
        chain.extend(ledger.execute(&[block(Height(height), Timestamp(0), &everything)]));
    }
    for executed in chain {
        model.check(&executed);
        let height = executed.header.height;
        let early = ledger.final_state().proven_balance(AccountId(1));
        assert!(early.is_none_or(|proven| proven.height < height));
        ledger.finalize(height);
        for id in (0..20).map(AccountId).filter(|_| executed.body.batches == everything) {
            let proof = ledger.final_state().proven_balance(id);
            let proof = proof.map(|proven| proven.with(certify(executed.header)));
            assert_eq!(proof.as_ref().map(|proof| proof.account), model.account(id));
            proof.inspect(|proof| assert_eq!(proof.verify(&keys), Ok(())));
        }
    }
    assert_eq!(ledger.final_header().height, Height(40));
    assert!(model.accounts.len() > 16, "the tree has three levels");

    let proven = ledger.final_state().proven_balance(AccountId(5)).unwrap();
    let proof = proven.with(certify(model.header));
    for altered in alterations(codec::encode(&proof)) {
        let Ok(altered) = codec::decode::<BalanceProof>(&altered) else { continue };
        assert!(altered.verify(&keys).is_err(), "{altered:?}");
    }
}

/// Two clusters that differ only in their secrets share no node, so no node can be computed from
/// balances alone.
#[test]
fn a_proof_shows_no_hash_that_balances_alone_decide() {
    let [first, second] = [1, 2].map(|secret| {
        let mut genesis = Traffic::new(4, SMALL).genesis();
        genesis.secret = [secret; 32];
        let mut ledger = kestrel_ledger::Ledger::genesis(genesis, Default::default()).unwrap();
        let [proof, ..] = prove(&mut ledger, [1, 2, 3, 4]);
        proof.path.siblings.into_iter().flatten().chain([proof.rest]).collect::<Vec<_>>()
    });
    assert!(first.iter().all(|node| !second.contains(node)));
}
