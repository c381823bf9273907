//! `docs/receipts.vectors.json` is what the ledger really produces, and each vector verifies or
//! fails as it says. A change to it is a change of format: `KESTREL_BLESS=1` writes it anew.

use std::error::Error;

use kestrel_api::{json, pb};
use kestrel_ledger::{Genesis, GenesisAccount, GenesisMember, Ledger, Options};
use kestrel_model::block;
use kestrel_types::Roster;
use kestrel_types::*;
use serde_json::{Value, json};

const PATH: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../docs/receipts.vectors.json");
const CLUSTER: ClusterId = ClusterId(Digest([0xc1; 32]));
const ACCOUNTS: &str = "account,member,balance,currency\n1,0,0,EUR\n2,1,1000,EUR\n3,2,0,EUR\n4,2,7,EUR\n5,1,0,EUR\n6,1,9,CHF\n7,2,0,CHF";

#[test]
fn the_committed_vectors_are_current() {
    let text = format!("{:#}\n", vectors());
    if std::env::var_os("KESTREL_BLESS").is_some() {
        std::fs::write(PATH, &text).unwrap();
    }
    assert!(std::fs::read_to_string(PATH).unwrap() == text, "the format has changed");
}

#[test]
fn each_vector_verifies_or_fails_as_it_says() {
    for vector in vectors()["vectors"].as_array().unwrap() {
        assert_eq!(verify(&vector["proof"]).is_ok(), vector["valid"], "{}", vector["name"]);
    }
}

/// The name of what `proof` proves.
fn verify(proof: &Value) -> Result<&'static str, Box<dyn Error>> {
    let mut keys = ClusterKeys::new(CLUSTER, Roster::founding(public_keys()));
    keys.extend(handover())?;
    if proof.get("account").is_some() {
        BalanceProof::try_from(json::decode::<pb::BalanceProof>(proof)?)?.verify(&keys)?;
        Ok("balance")
    } else {
        Ok(Receipt::try_from(json::decode::<pb::Receipt>(proof)?)?.verify(&keys)?.code())
    }
}

fn vectors() -> Value {
    let mut ledger = genesis();
    let requests = requests();
    let batches = requests.iter().zip(1..).map(|((_, member, operation), seq)| Batch {
        client: ClientId { member: MemberId(*member), number: 77 },
        key: KeyId(0),
        timeline: TimelineId::FIRST,
        requests: vec![Request { seq: Seq(seq), operation: operation.clone() }],
        annex: Default::default(),
    });
    let ask = |id| Batch::querying(MemberId(2), TimelineId::FIRST, Query::Balance(AccountId(id)));
    let batches = batches.chain([1, 3, 4, 6, 7, 2].map(ask));
    let time = Timestamp(1_800_000_000_000_000);
    let blocks = [
        block(Height(1), time, &batches.collect::<Vec<_>>()),
        block(Height(2), BlockTime { time, elapsed_us: 60_000_000 }, &[]),
    ];
    let executed = ledger.execute(&blocks);
    ledger.finalize(Height(1));

    let header = &executed[0].header;
    let receipt = |index, finality, payee: Option<AccountId>| {
        let whole = Receipt::build(&executed[0], index, finality).unwrap();
        let receipt = payee.into_iter().fold(whole, |it, payee| it.redacted(|leg| leg.to == payee));
        json::encode(&pb::Receipt::from(&receipt))
    };
    let own = || certify(*header, None, CLUSTER);
    let balance = ledger.final_state().proven_balance(AccountId(2)).unwrap().with(own());
    let balance = json::encode(&pb::BalanceProof::from(&balance));
    let (link, payee) = (3, Some(AccountId(3)));
    let inherited = receipt(0, certify(*header, Some(executed[1].header), CLUSTER), None);

    let expiry = |index| {
        let receipt =
            Receipt::build(&executed[1], index, certify(executed[1].header, None, CLUSTER));
        json::encode(&pb::Receipt::from(&receipt.unwrap()))
    };
    let at = |epoch, height| Header { epoch: Epoch(epoch), height: Height(height), ..*header };
    let beyond = at(1, 11);
    let below = Header { parent: beyond.hash(), ..at(0, 9) };
    let late = Header { time: Timestamp(CLOSED_AT.0 + 1), ..at(0, 9) };
    let with_details = signed_details(|it| it);
    let without_details = signed_details(Receipt::without_details);
    let showing = |proof: &Value, details: Option<&str>| {
        let mut proof = proof.clone();
        let request = proof["request"].as_object_mut().unwrap();
        request.remove("details");
        request.extend(details.map(|it| ("details".into(), hex::encode(it).into())));
        proof
    };
    let each = requests.iter().zip(0..).map(|((name, ..), at)| (*name, receipt(at, own(), None)));
    let valid = each.chain([
        ("a link as one payee sees it", receipt(link, own(), payee)),
        ("a transfer as its payee sees it", receipt(0, own(), payee)),
        ("final through a descendant", inherited.clone()),
        ("an expired hold", expiry(0)),
        ("an expired offer", expiry(1)),
        ("a balance", balance.clone()),
        ("a signed link as one payee sees it", signed_link(|_| {})),
        ("a signed offer with its details", with_details.clone()),
        ("details as their payee sees them", signed_details(|it| it.redacted(|_| true))),
        ("an offer that hides its details", without_details.clone()),
        ("signed by the next epoch's voters", receipt(0, certify_in_next_epoch(beyond), None)),
    ]);
    let foreign = certify(*header, None, ClusterId(Digest([0xc2; 32])));
    let invalid =
        forgeries(&receipt(0, own(), None), &receipt(link, own(), payee), &inherited, &balance);
    let later = certify(Header { epoch: Epoch(1), ..*header }, None, CLUSTER);
    let invalid = invalid.chain([
        ("another signer", signed_link(|it| it.key.0 += 1)),
        ("a later expiry", signed_link(|it| it.signature.expires.0 += 1)),
        ("other details", showing(&with_details, Some("Anne"))),
        ("details left out beside their salts", showing(&with_details, None)),
        ("details beside their salted hashes", showing(&without_details, Some("Anna"))),
        ("signed for another cluster", receipt(0, foreign, None)),
        ("signed in another membership epoch", receipt(0, later, None)),
        ("retired keys at a later height", receipt(0, certify(at(0, 11), None, CLUSTER), None)),
        ("retired keys at a later time", receipt(0, certify(late, None, CLUSTER), None)),
        (
            "a new header under an old descendant",
            receipt(0, certify(beyond, Some(below), CLUSTER), None),
        ),
        ("new keys at an earlier height", receipt(0, certify_in_next_epoch(at(1, 10)), None)),
        ("an epoch that no handover reaches", receipt(0, certify_in_next_epoch(at(2, 20)), None)),
    ]);

    let vector = |valid| move |(name, proof): (_, Value)| json!({ "name": name, "valid": valid, "proves": verify(&proof).ok(), "proof": proof });
    json!({
        "cluster": CLUSTER.0.to_string(),
        "public_keys": public_keys().map(hex::encode).collect::<Vec<_>>(),
        "handovers": [json::encode(&pb::Handover::from(&handover()))],
        "vectors": valid.map(vector(true)).chain(invalid.map(vector(false))).collect::<Vec<_>>(),
    })
}

/// The receipt of the last request of a signed batch of 34, after an `edit` of its signature.
fn signed_link(edit: impl Fn(&mut Authorisation)) -> Value {
    let link = Operation::Linked(
        [2, 3].map(|to| Transfer::new(AccountId(1), AccountId(to), Amount(1))).into(),
    );
    let links = (1..=34).map(|seq| Request { seq: Seq(seq), operation: link.clone() }).collect();
    let mut receipt = last_signed(links).redacted(|leg| leg.to == AccountId(3));
    edit(receipt.authorisation.as_mut().unwrap());
    json::encode(&pb::Receipt::from(&receipt))
}

/// The receipt of a signed offer with details, as `show` leaves it.
fn signed_details(show: impl Fn(Receipt) -> Receipt) -> Value {
    let transfer = Transfer::new(AccountId(2), AccountId(3), Amount(1));
    let offer = Operation::Offer { transfer, lifetime_ms: 10_000 }.in_currency(Currency::EUR);
    let operation = offer.with_details(Details::new(&b"Anna"[..]).unwrap());
    let dated = Identified { id: PaymentId([1; 16]), created_s: 1_800_000_000, operation };
    let request = Request { seq: Seq(0), operation: Operation::Identified(dated.into()) };
    json::encode(&pb::Receipt::from(&show(last_signed(vec![request]))))
}

/// The receipt of the last of these requests, which member 1 signs as one batch.
fn last_signed(requests: Vec<Request>) -> Receipt {
    let index = requests.len() as u32;
    let key = kestrel_model::signing_key(MemberId(1), 1);
    let batch = |member, key, requests| Batch {
        client: ClientId { member: MemberId(member), number: 77 },
        key: KeyId(key),
        timeline: TimelineId::FIRST,
        requests,
        annex: Default::default(),
    };
    let add = Operation::Admin(Admin::adding(key.identity, key.credential(Role::Daily)).into());
    let batches = [
        batch(0, 0, vec![Request { seq: Seq(1), operation: add }]),
        key.signed(batch(1, 1, requests), CLUSTER, Expiry(1_800_000_300)),
    ];
    let executed =
        genesis().execute(&[block(Height(1), Timestamp(1_800_000_000_000_000), &batches)]);
    let (finality, signer) =
        (certify(executed[0].header, None, CLUSTER), key.credential(Role::Daily));
    Receipt::build_signed(&executed[0], index, finality, Some(signer)).unwrap()
}

fn forgeries(
    plain: &Value,
    link: &Value,
    inherited: &Value,
    balance: &Value,
) -> impl Iterator<Item = (&'static str, Value)> + use<> {
    let votes = plain["finality"]["votes"].as_array().unwrap();
    let forgeries = [
        ("another amount", plain, "/request/transfer/amount", json!("101")),
        ("another sequence number", plain, "/request/seq", json!("2")),
        ("another currency", plain, "/currency", json!("GBP")),
        ("no currency", plain, "/currency", Value::Null),
        ("another currency of a leg", link, "/legs/0/currency", json!("GBP")),
        ("a currency for a hidden leg", link, "/legs/1/currency", json!("EUR")),
        ("a currency for a whole link", link, "/currency", json!("EUR")),
        ("a client number beside a seal", link, "/client", json!("77")),
        ("a sequence number beside a seal", link, "/request/seq", json!("4")),
        ("an index beyond the tree", plain, "/path/index", json!(1 << 20)),
        ("another time", plain, "/finality/header/time_us", json!("1")),
        ("other rules", plain, "/finality/header/rules", json!(1)),
        ("three signers", plain, "/finality/votes", json!(votes[..3])),
        ("a repeated signer", plain, "/finality/votes/3", votes[0].clone()),
        ("a signature under another's name", plain, "/finality/votes/3/replica", json!(5)),
        ("a hidden leg left out", link, "/legs", json!([link["legs"][0]])),
        ("a broken chain", inherited, "/finality/header/requests_total", json!("1")),
        ("another balance", balance, "/account/balance", json!("1")),
    ];
    let forged = forgeries.map(|(name, proof, field, value)| {
        let mut proof = proof.clone();
        let (parent, field) = field.rsplit_once('/').expect(name);
        match (proof.pointer_mut(parent).expect(name), value) {
            (Value::Object(fields), Value::Null) => drop(fields.remove(field)),
            (Value::Array(items), value) => items[field.parse::<usize>().expect(name)] = value,
            (parent, value) => parent[field] = value,
        }
        (name, proof)
    });
    forged.into_iter()
}

/// A name, a sender and an operation of every kind.
fn requests() -> Vec<(&'static str, u64, Operation)> {
    let pay = |to, amount| Transfer::new(AccountId(2), AccountId(to), Amount(amount));
    let long = Transfer { reference: Some("é".repeat(32).into()), ..pay(3, 1) };
    let francs = Transfer { from: AccountId(6), ..pay(7, 9) };
    let hold = |id| Box::new(Hold { id: HoldId(id), transfer: pay(4, 50), lifetime_ms: 60_000 });
    let confirm = Box::new(Confirm { id: HoldId(8), transfer: pay(4, 20) });
    let admin = |name, admin| (name, 0, Operation::Admin(Box::new(admin)));
    let (member, key, account, currency) = (MemberId(3), KeyId(6), AccountId(9), Currency::EUR);
    let (payer, id) = (MemberId(1), |nth| PaymentId([nth; 16]));
    let invoice = Transfer { reference: Some("invoice-21".into()), ..pay(4, 5) };
    let offer = |nth| Operation::offer(id(nth), invoice.clone(), 10_000);
    let accept = |nth| Operation::Accept { payer, id: id(nth) };
    let without = [ReplicaId(1), ReplicaId(5)].into();
    let change = LimitsChange {
        ranges_max: Some(1),
        holds_max: Some(0),
        transfers_per_second: None,
        history_bytes_per_day: Some(1 << 40),
        weight: Some(5),
        suspended: Some(true),
    };
    let approver =
        MemberKey::signing(Identity { member: MemberId::OPERATOR, key: KeyId(9) }, [9; 32]);
    vec![
        ("a transfer", 1, Operation::Transfer(pay(3, 100))),
        ("a refused transfer", 1, Operation::Transfer(pay(3, u64::MAX))),
        ("a transfer whose leaf takes 256 bytes", 1, Operation::Transfer(long)),
        ("a link", 1, Operation::Linked([pay(3, 200), pay(1, 2)].into())),
        ("a link in two currencies", 1, Operation::Linked([pay(3, 1), francs].into())),
        ("a refused link", 1, Operation::Linked([pay(3, 1), pay(3, 0)].into())),
        ("a hold", 1, Operation::Hold(hold(8))),
        ("a confirmation", 1, Operation::Confirm(confirm)),
        ("a hold that is released", 1, Operation::Hold(hold(7))),
        ("a hold that stays open", 1, Operation::Hold(hold(9))),
        ("a release", 1, Operation::Release(HoldId(7))),
        ("a refused release", 1, Operation::Release(HoldId(8))),
        (
            "a withdrawal",
            1,
            Operation::Withdraw(Box::new(Withdrawal {
                account: AccountId(2),
                amount: Amount(3),
                reference: "to RTGS".into(),
            })),
        ),
        admin(
            "an issue with a reference",
            Admin::IssueWithReference {
                account: AccountId(5),
                amount: Amount(3),
                reference: "from RTGS".into(),
            },
        ),
        admin(
            "a block on debits",
            Admin::SetBlocked { account: AccountId(5), debits: true, credits: false },
        ),
        ("an offer", 1, offer(1)),
        ("an acceptance", 2, accept(1)),
        ("an offer that is rejected", 1, offer(2)),
        ("a rejection", 2, Operation::Reject { payer, id: id(2), reason: "AC04".parse().unwrap() }),
        ("an offer that expires", 1, offer(3)),
        ("an offer that is cancelled", 1, offer(4)),
        admin(
            "a block on credits",
            Admin::SetBlocked { account: AccountId(4), debits: false, credits: true },
        ),
        ("an acceptance that cannot be paid", 2, accept(4)),
        admin("a limit on offers", Admin::SetOfferLimit { member: payer, offers_max: 7 }),
        admin("the close of a day", Admin::CloseDay { date: BusinessDate(20_849) }),
        admin(
            "a settlement",
            Admin::RecordSettlement {
                settlement: Settlement {
                    member: payer,
                    currency: Currency::EUR,
                    date: BusinessDate(20_849),
                    amount: Balance(-7),
                    reference: "RTGS-9".into(),
                },
            },
        ),
        admin(
            "a settlement model",
            Admin::SetSettlementModel {
                currency: "USD".parse().unwrap(),
                model: SettlementModel::Net,
            },
        ),
        admin(
            "a net settlement",
            Admin::SettleNet {
                settlement: Settlement {
                    member: payer,
                    currency: Currency::EUR,
                    date: BusinessDate(20_849),
                    amount: Balance(-7),
                    reference: "RTGS-10".into(),
                },
                account: AccountId(2),
            },
        ),
        admin("a new member", Admin::AddMember { member, name: "Third Bank".into() }),
        admin("a new key", Admin::AddKey { member, key, hash: Digest([0xab; 32]) }),
        admin("a revocation", Admin::RevokeKey { member, key }),
        admin("a new account", Admin::OpenAccount { account, owner: member, currency }),
        admin("a freeze", Admin::SetFrozen { account, frozen: true }),
        admin("a closure", Admin::CloseAccount { account }),
        admin("an issue", Admin::Issue { account: AccountId(5), amount: Amount(300) }),
        admin("an overdraft", Admin::SetOverdraft { account: AccountId(2), limit: Amount(40) }),
        admin("a cap", Admin::SetDebitCap { member, currency, cap: Some(Amount(5000)) }),
        admin("a lifted cap", Admin::SetDebitCap { member, currency, cap: None }),
        admin("a roster", Admin::SetRoster { roster: one_observer() }),
        admin("a floor", Admin::SetFloor { height: Height(2), parent: Digest([8; 32]) }),
        admin("a refused activation", Admin::ActivateRules { rules: RulesVersion(2), without }),
        admin("new limits", Admin::SetLimits { member, change }),
        admin("retired clients", Admin::RetireClients { member, first: 10, last: 99 }),
        admin("no holds to release", Admin::ReleaseHolds { member, lasting_until: Timestamp(7) }),
        admin("a confirmed date", Admin::ConfirmDate { date: Timestamp(1_800_000_000_000_000) }),
        admin(
            "an approver",
            Admin::adding_proven(
                approver.identity,
                approver.credential(Role::Approver),
                approver.proof(),
            ),
        ),
    ]
}

fn genesis() -> Ledger {
    let keys = vec![(KeyId(0), Digest::default())];
    let member = |id| GenesisMember { id: MemberId(id), name: "".into(), keys: keys.clone() };
    let genesis = Genesis {
        cluster: CLUSTER,
        members: (0..3).map(member).collect(),
        accounts: GenesisAccount::from_csv(ACCOUNTS.as_bytes()).unwrap(),
        ..Genesis::default()
    };
    Ledger::genesis(genesis, Options::default()).unwrap()
}

fn signing_key(replica: u8) -> SigningKey {
    SigningKey::from_bytes(&[replica; 32])
}

fn public_keys() -> impl Iterator<Item = VerifyingKey> {
    (0..7).map(|replica| signing_key(replica).verifying_key())
}

fn certify(header: Header, descendant: Option<Header>, cluster: ClusterId) -> Finality {
    let claim = Claim::of(&descendant.unwrap_or(header));
    let certificate = votes(claim, &[0, 2, 3, 6], cluster);
    Finality { header, descendants: descendant.into_iter().collect(), certificate }
}

const CLOSED_AT: Timestamp = Timestamp(1_900_000_000_000_000);
const NEXT_VOTERS: [u8; 3] = [2, 9, 31];

/// Closes the first epoch at height 10, by closing votes.
fn handover() -> Handover {
    let voter = |id| RosterEntry {
        role: ReplicaRole::Voter,
        key: signing_key(id).verifying_key().into(),
        peer_address: format!("site-{id}.example:7400"),
        client_address: format!("site-{id}.example:7401"),
    };
    let replicas = NEXT_VOTERS.into_iter().map(|id| (ReplicaId(id), voter(id))).collect();
    let roster = Roster { epoch: Epoch(1), replicas, ..Roster::default() };
    let id = RosterId { epoch: roster.epoch, hash: roster.hash() };
    let globals = Globals { roster: id, ..Globals::default() };
    let state = GlobalsProof { globals, tables: Digest([1; 32]), balances: Digest::default() };
    let (height, term) = (Height(10), Term(3));
    let header = Header {
        cluster: CLUSTER,
        term,
        height,
        time: CLOSED_AT,
        state: state.state(),
        ..Header::default()
    };
    Handover::new(
        header,
        &state,
        votes(Claim::closing(&header, Term(4)), &[0, 2, 3, 6], CLUSTER),
        roster,
    )
}

fn certify_in_next_epoch(header: Header) -> Finality {
    let certificate = votes(Claim::of(&header), &NEXT_VOTERS[1..], CLUSTER);
    Finality { header, descendants: Vec::new(), certificate }
}

fn votes(claim: Claim, signers: &[u8], cluster: ClusterId) -> Certificate {
    let vote = |id: &u8| (ReplicaId(*id), claim.sign(cluster, &signing_key(*id)));
    Certificate { claim, signatures: signers.iter().map(vote).collect() }
}

fn one_observer() -> Roster {
    let entry = RosterEntry {
        role: ReplicaRole::Observer,
        key: [7; 32].into(),
        peer_address: "reads.example:7100".into(),
        client_address: "reads.example:7200".into(),
    };
    Roster { replicas: [(ReplicaId(7), entry)].into_iter().collect(), ..Roster::default() }
}
