//! What a signature binds, that no verdict depends on threads or guesses, and what a receipt shows of it.

use kestrel_ledger::{Genesis, GenesisAccount, GenesisMember, Ledger, Options};
use kestrel_model::{Model, block, signing_key};
use kestrel_types::{
    AccountId, Admin, Amount, Annex, Approval, Authorisation, Batch, Certificate, Claim, ClientId,
    ClusterId, ClusterKeys, Denial, Digest, Effect, Expiry, Finality, Height, Identified, Invalid,
    KeyId, MemberId, MemberKey, Operation, Order, Outcome, PaymentId, Policy, Receipt, Refusal,
    ReplicaId, Request, Role, Roster, RulesSet, RulesVersion, Seq, SigningKey, TimelineId,
    Timestamp, Transfer,
};

const CLUSTER: ClusterId = ClusterId(Digest([1; 32]));
const NOW: Timestamp = Timestamp(100_999_999);
const EXPIRES: Expiry = Expiry(100);
const SETTLED: Effect = Effect::Recorded(Outcome::Settled);
const FORGED: Effect = Effect::Denied(Denial::Forged);

fn key(member: u64) -> MemberKey {
    signing_key(MemberId(member), 1)
}

/// Members 1 to 3 own the accounts of those ids.
fn genesis() -> Genesis {
    let member = |id| GenesisMember { id: MemberId(id), name: "".into(), keys: Vec::new() };
    let accounts = "account,member,balance\n1,1,100000\n2,2,100000\n3,3,100000\n4,0,0";
    Genesis {
        cluster: CLUSTER,
        members: (0..4).map(member).collect(),
        credentials: (0..4).map(key).map(|it| (it.identity, it.credential(Role::Full))).collect(),
        policy: Policy { requires_signatures: true, approvals: 0 },
        accounts: GenesisAccount::from_csv(accounts.as_bytes()).unwrap(),
        ..Genesis::default()
    }
}

fn ledger(threads: usize) -> Ledger {
    Ledger::genesis(genesis(), Options { threads }).unwrap()
}

fn transfer(from: u64, to: u64) -> Transfer {
    Transfer::new(AccountId(from), AccountId(to), Amount(1))
}

fn unsigned(key: &MemberKey, first_seq: u64, operations: Vec<Operation>) -> Batch {
    let request = |(operation, seq)| Request { seq: Seq(seq), operation };
    Batch {
        client: ClientId { member: key.identity.member, number: 5 },
        key: key.identity.key,
        timeline: TimelineId::FIRST,
        requests: operations.into_iter().zip(first_seq..).map(request).collect(),
        annex: Annex::default(),
    }
}

fn payment(key: &MemberKey, seq: u64) -> Batch {
    let operation = Operation::Transfer(transfer(key.identity.member.0, 4));
    key.signed(unsigned(key, seq, vec![operation]), CLUSTER, EXPIRES)
}

fn commands(key: &MemberKey, commands: impl IntoIterator<Item = Admin>) -> Batch {
    let operations = commands.into_iter().map(|it| Operation::Admin(it.into())).collect();
    key.signed(unsigned(key, 1000, operations), CLUSTER, EXPIRES)
}

/// Whoever has a replica's directory can put any batch into a block, and has seen every earlier one.
#[test]
fn a_replica_cannot_make_a_members_request() {
    let (key, genuine) = (key(1), payment(&key(1), 1));
    let elsewhere = Batch { timeline: TimelineId(1 << 28), ..genuine.clone() };
    let alterations: [&dyn Fn(&mut Batch); 10] = [
        &|it| it.annex.signature = None,
        &|it| it.client.number += 1,
        &|it| it.client.member.0 += 1,
        &|it| it.key.0 += 1,
        &|it| it.requests[0].seq.0 += 1,
        &|it| it.requests[0].operation = Operation::Transfer(transfer(1, 2)),
        &|it| it.requests.extend(payment(&key, 2).requests),
        &|it| it.annex.signature.as_mut().unwrap().expires.0 += 1,
        &|it| *it = key.signed(it.clone(), ClusterId::default(), EXPIRES),
        &|it| it.annex = key.signed(elsewhere.clone(), CLUSTER, EXPIRES).annex,
    ];
    let mut batches = alterations.map(|_| genuine.clone()).to_vec();
    batches.iter_mut().zip(alterations).for_each(|(batch, alter)| alter(batch));
    batches.extend([genuine, payment(&key, 2)]);
    let executed = ledger(1).execute(&[block(Height(1), NOW, &batches)]).remove(0);
    assert_eq!(executed.effects, [&[FORGED; 11][..], &[SETTLED; 2]].concat());
    assert_eq!(executed.forgeries().len(), 10);
}

#[test]
fn a_signature_holds_through_its_last_second_and_an_expired_one_leaves_its_number_free() {
    let (key, late) = (key(1), Timestamp(NOW.0 + 1));
    let fresh = key.signed(payment(&key, 2), CLUSTER, Expiry(101));
    let blocks = [
        block(Height(1), NOW, &[payment(&key, 1)]),
        block(Height(2), late, &[payment(&key, 1), payment(&key, 2), fresh]),
        // The ledger's date never goes back.
        block(Height(3), NOW, &[payment(&key, 3)]),
    ];
    let effects =
        Vec::from_iter(ledger(1).execute(&blocks).iter().flat_map(|it| it.effects.clone()));
    let expired = Effect::Denied(Denial::Expired);
    assert_eq!(effects, [SETTLED, expired, expired, SETTLED, expired]);
}

#[test]
fn every_thread_count_gives_the_verdicts_of_checking_each_signature_alone() {
    let keys = [1, 2, 3].map(key);
    let batch = |nth: u64| {
        let mut batch = payment(&keys[nth as usize % 3], nth / 3);
        batch.client.number += u64::from(nth % 211 == 7);
        batch
    };
    let blocks = [0, 1, 2].map(|at| {
        block(Height(at + 1), NOW, &Vec::from_iter((at * 500..at * 500 + 500).map(batch)))
    });
    let (expected, mut model) = (ledger(1).execute(&blocks), Model::new(&genesis()));
    expected.iter().for_each(|executed| model.check(executed));
    assert_eq!(expected.iter().map(|it| it.forgeries().len()).sum::<usize>(), 8);
    for threads in [2, 3, 8] {
        assert!(ledger(threads).execute(&blocks) == expected, "{threads} threads");
    }
}

#[test]
fn a_key_that_was_rolled_back_signs_nothing_for_the_next_key_of_its_id() {
    let lost = signing_key(MemberId(1), 2);
    let kept = MemberKey { signer: key(3).signer, ..lost.clone() };
    let registration = |new: &MemberKey| {
        let add = Admin::adding(new.identity, new.credential(Role::Daily));
        block(Height(1), NOW, &[commands(&key(1), [add])])
    };
    let payments = block(Height(2), NOW, &[payment(&lost, 1), payment(&kept, 2)]);
    let mut ledger = ledger(1);
    assert_eq!(
        ledger.execute(&[registration(&lost), payments.clone()])[1].effects,
        [SETTLED, FORGED]
    );
    ledger.rollback(Height(0));
    assert_eq!(ledger.execute(&[registration(&kept), payments])[1].effects, [FORGED, SETTLED]);
}

#[test]
fn from_rules_3_an_order_with_a_payment_id_needs_a_number() {
    let effect = |rules, seq| {
        let (mut genesis, approver) = (genesis(), signing_key(MemberId::OPERATOR, 2));
        genesis.credentials.push((approver.identity, approver.credential(Role::Approver)));
        genesis.policy.approvals = 1;
        let operation =
            Operation::Admin(Admin::Issue { account: AccountId(1), amount: Amount(5) }.into());
        let named = Identified { id: PaymentId([7; 16]), created_s: 100, operation };
        let mut order = unsigned(&key(0), seq, vec![Operation::Identified(named.into())]);
        let signatures = Vec::from_iter(approver.approve(Order::of(&order, CLUSTER, EXPIRES)));
        order.annex.approval = Some(Approval { expires: EXPIRES, signatures }.into());
        let blocks = [block(Height(1), NOW, &[key(0).signed(order, CLUSTER, EXPIRES)])];
        let mut ledger = Ledger::genesis_under(rules, genesis, Options { threads: 1 }).unwrap();
        ledger.execute(&blocks)[0].effects[0]
    };
    assert_eq!(effect(RulesVersion::V2, 0), SETTLED);
    assert_eq!(effect(RulesVersion::V3, 0), Effect::Denied(Denial::NotPermitted));
    assert_eq!(effect(RulesVersion::V3, 1), SETTLED);
}

#[test]
fn a_member_adds_only_so_many_keys() {
    let add = |id| signing_key(MemberId(1), id);
    let add = |id| Admin::adding(add(id).identity, add(id).credential(Role::Full));
    let batch = commands(&key(1), [1000].into_iter().chain(2..34).map(add));
    let refused = [Effect::Recorded(Outcome::Refused(Refusal::TooManyKeys))];
    let effects = &ledger(1).execute(&[block(Height(1), NOW, &[batch])])[0].effects;
    assert_eq!(*effects, [&refused[..], &[SETTLED; 31], &refused].concat());
}

/// Signers in Go, Java, JavaScript and Python made this signature from docs/signing.md.
#[test]
fn the_signed_bytes_are_those_of_the_manual() {
    let pay = |seq: u64| {
        let plain = Transfer::new(AccountId(100), AccountId(200 + seq), Amount(1000));
        Operation::Transfer(Transfer { reference: Some("é".into()), ..plain })
    };
    let batch = unsigned(&signing_key(MemberId(17), 2), 0, (0..40).map(pay).collect());
    let message = batch.signed_message(CLUSTER, Digest([2; 32]), Expiry(1_800_000_000));
    let signature = "97d61f009ff4e6fdfba09cb695848aa1a6512e483d6b4d7255eb2bc61a36d683\
                     62211a4b3b1daf743a603864ae28d7cec579822f2d5c682d40a3731efc0c3108";
    let public_key = MemberKey::signing(batch.sender(), [3; 32]).public_key().unwrap();
    assert!(public_key.has_signed(&message, &signature.parse().unwrap()));
}

#[test]
fn a_receipt_shows_its_signer_and_no_part_of_that_can_be_changed() {
    let link = Operation::Linked([transfer(1, 2), transfer(1, 3)].into());
    let named = Identified { id: PaymentId([7; 16]), created_s: 100, operation: link.clone() };
    let mut operations = vec![Operation::Transfer(transfer(1, 2)); 70];
    (operations[35], operations[36]) = (link, Operation::Identified(named.into()));
    let batches =
        [payment(&key(2), 1), key(1).signed(unsigned(&key(1), 1, operations), CLUSTER, EXPIRES)];
    let executed = ledger(1).execute(&[block(Height(1), NOW, &batches)]).remove(0);

    let (voter, claim) = (SigningKey::from([8; 32]), Claim::of(&executed.header));
    let keys = ClusterKeys::new(CLUSTER, Roster::founding([voter.verifying_key()]));
    let certificate =
        Certificate { claim, signatures: vec![(ReplicaId(0), claim.sign(CLUSTER, &voter))] };
    let finality = Finality { header: executed.header, descendants: Vec::new(), certificate };
    let receipt = |index| {
        let credential = Some(key(1).credential(Role::Full));
        Receipt::build_signed(&executed, index, finality.clone(), credential).unwrap()
    };
    let for_payee = |receipt: Receipt| receipt.redacted(|leg| leg.to == AccountId(3));
    for receipt in (1..=70).map(receipt).flat_map(|it| [it.clone(), for_payee(it)]) {
        assert!(receipt.verify(&keys).is_ok());
        assert_eq!(receipt.authorisation.map(|it| it.public_key), key(1).public_key());
    }

    let (whole, shown) = (receipt(36).authorisation.unwrap(), for_payee(receipt(36)));
    assert_ne!(
        shown.authorisation.as_ref().unwrap().legs[0],
        whole.legs[0],
        "that stamp is hidden"
    );
    let alterations: [&dyn Fn(&mut Authorisation); 13] = [
        &|it| it.key.0 += 1,
        &|it| it.public_key = key(2).public_key().unwrap(),
        &|it| it.approvers.push(KeyId(4)),
        &|it| it.signature.expires.0 += 1,
        &|it| it.timeline.0 += 1,
        &|it| it.position -= 1,
        &|it| it.stamp.0[0] ^= 1,
        &|it| it.legs[0].0[0] ^= 1,
        &|it| it.legs.push(Digest::default()),
        &|it| it.leaves[0].0[0] ^= 1,
        &|it| it.groups.truncate(1),
        &|it| it.path.index -= 1,
        // A stranger signs the very same bytes with a key of its own.
        &|it| {
            let stranger = MemberKey { signer: key(2).signer, ..key(1) };
            it.public_key = stranger.public_key().unwrap();
            it.signature =
                *stranger.signed(batches[1].clone(), CLUSTER, EXPIRES).annex.signature.unwrap();
        },
    ];
    for (nth, alter) in alterations.into_iter().enumerate() {
        let mut altered = shown.clone();
        alter(altered.authorisation.as_mut().unwrap());
        assert_eq!(altered.verify(&keys), Err(Invalid::NotSigned), "alteration {nth}");
    }
    let twin = Receipt { authorisation: receipt(1).authorisation, ..receipt(2) };
    assert_eq!(twin.verify(&keys), Err(Invalid::NotSigned), "an equal transfer has its own");
}

/// Registering a key takes no proof that one holds it. Here member 2 registers member 1's, with its very salt.
#[test]
fn registering_anothers_public_key_gains_none_of_its_signatures_and_takes_none_away() {
    let (victim, borrowed) = (key(1), signing_key(MemberId(2), 2).identity);
    let registration = commands(&key(2), [Admin::adding(borrowed, victim.credential(Role::Full))]);
    let mut claimed = payment(&victim, 1);
    (claimed.client.member, claimed.key) = (borrowed.member, borrowed.key);
    let revoke = Admin::RevokeKey { member: borrowed.member, key: borrowed.key };
    let revocation = unsigned(&key(2), 1, vec![Operation::Admin(revoke.into())]);
    let revocation = key(2).signed(revocation, CLUSTER, EXPIRES);
    let batches = [registration, claimed, payment(&victim, 1), revocation, payment(&victim, 2)];
    let executed = ledger(1).execute(&[block(Height(1), NOW, &batches)]).remove(0);
    assert_eq!(executed.effects, [SETTLED, FORGED, SETTLED, SETTLED, SETTLED]);
}

#[test]
fn a_restart_presumes_signatures_valid_and_yet_denies_the_forgery_that_it_denied_before() {
    for forged_at in 0..=3 {
        let blocks = [1, 2, 3].map(|height| {
            let mut batch = payment(&key(1), height);
            batch.client.number += u64::from(height == forged_at);
            block(Height(height), NOW, &[batch, payment(&key(2), height)])
        });
        let (before, mut restarted) = (ledger(1).execute(&blocks), ledger(1));
        let logged = (&[before[0].header.state][..], &before[1].header);
        let mut after = restarted.redo_own(&blocks[..2], logged, RulesSet::KNOWN).unwrap();
        after.extend(restarted.execute(&blocks[2..]));
        assert!(after == before, "forged at {forged_at}");
    }
}
