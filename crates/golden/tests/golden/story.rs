//! Makes up the blocks and messages that an unreleased version pins. Once they are pinned, the
//! tests read them from the files, so this may change freely.

use anyhow::{Result, bail};
use kestrel_ledger::{Genesis, Ledger, Options};
use kestrel_model::{Shape, Traffic, attested_block, block, closing_block, next_roster};
use kestrel_server::Transcript;
use kestrel_types::*;
use kestrel_types::{Epoch, Evidence, Original, PaymentStage, Return, ReturnOf, Roster};

use crate::{cases, files, release::Files};

const SHAPE: Shape = Shape { accounts: 14, batches_max: 16, others_share: 0.5 };
const RANDOM_BLOCKS: u64 = 150;
const SWEEP_ROWS_MAX: u32 = 2;
const SEEDS_MAX: u64 = 5000;

/// Random traffic shows far more of the rules' order and bounds than a script would. This takes the
/// first seed that leaves out no case.
pub(crate) fn pin() -> Result<Files> {
    let mut fewest_missing: Option<Vec<_>> = None;
    for seed in 0..SEEDS_MAX {
        let mut traffic = Traffic::new(seed, SHAPE);
        traffic.set_cluster(files::CLUSTER);
        let mut genesis = Genesis { cluster: files::CLUSTER, ..traffic.genesis() };
        genesis.limits.sweep_rows_max = SWEEP_ROWS_MAX.try_into()?;
        let new_ledger = || Ledger::genesis(genesis.clone(), Options::default());
        let blocks = blocks(&mut traffic, new_ledger()?);
        let missing = cases::missing(&new_ledger()?.execute(&blocks));
        if missing.is_empty() {
            let mut files = files::write(new_ledger()?, &blocks)?;
            files.extend(files::under("peers", conversation()?));
            return Ok(files);
        }
        fewest_missing = fewest_missing.into_iter().chain([missing]).min_by_key(Vec::len);
    }
    bail!("the model's traffic never shows {:?}: teach it to", fewest_missing.unwrap_or_default())
}

/// Only the last block activates rules, so the trial rules execute none, and are free to change.
fn blocks(traffic: &mut Traffic, mut ledger: Ledger) -> Vec<Block> {
    let mut blocks = vec![bounds(Height(1)), unknown_operation(Height(2)), crowds(Height(3))];
    let [first, second] = [2, 1].map(|id| Query::Balance(AccountId(id)));
    let queries = [first, second, Query::Seal { at_least: Height(4) }];
    let queries =
        queries.map(|query| Batch::querying(MemberId::OPERATOR, TimelineId::FIRST, query));
    let batches = [&queries[..], &deadlines_and_files(Timestamp(5000))].concat();
    blocks.push(block(Height(4), BlockTime { time: Timestamp(5000), elapsed_us: 3000 }, &batches));
    blocks.extend(settlements(Height(5)));
    ledger.execute(&blocks);
    while ledger.tip().height.0 < RANDOM_BLOCKS {
        let (parent, block) = (ledger.tip(), traffic.block(ledger.tip().height.next()));
        let header = ledger.execute(std::slice::from_ref(&block))[0].header;
        if header.next_rules == parent.next_rules {
            blocks.push(block);
        } else {
            ledger.rollback(parent.height);
        }
    }
    blocks.push(unready_rosters(ledger.tip().height.next(), &mut ledger));
    let activate =
        Admin::ActivateRules { rules: RulesVersion::TRIAL, without: [ReplicaId(2)].into() };
    let support = Support(vec![Some(RulesSet::KNOWN), Some(RulesSet::KNOWN), None]);
    let floor = |height| admin(Admin::SetFloor { height: Height(height), parent: Digest([8; 32]) });
    let batch = operators_batch(1000, vec![floor(1), floor(u64::MAX), floor(2), admin(activate)]);
    blocks.push(attested_block(ledger.tip().height.next(), Timestamp(0), &support, &[batch]));
    blocks
}

/// An offer on each side of its deadline, files of which one is forgotten, and an instruction of release 0.4.0 that uses
/// up its alias.
fn deadlines_and_files(now: Timestamp) -> [Batch; 6] {
    let transfer = Transfer::new(AccountId(1000), AccountId(1001), Amount(1));
    let offer = |nth: u8| {
        let offer = Operation::Offer { transfer: transfer.clone(), lifetime_ms: 1 };
        offer.until(Timestamp(now.0 + (u64::from(nth) << 40))).with_id(PaymentId([90 + nth; 16]))
    };
    let member = MemberId(900);
    let setup = [
        Admin::AddMember { member, name: "".into() },
        Admin::AddKey { member, key: KeyId(0), hash: Digest::default() },
        Admin::RetireClients { member, first: 5, last: LATE_CLIENT },
    ];
    let file = |count: u64| Batch {
        client: ClientId { member, number: NAMES_CLIENT },
        ..operators_batch(count << FILE_HASH_BITS, vec![Operation::Release(HoldId(0))])
    };
    let details = Details::new(&br#"{"$iso20022":1,"PmtId":{"TxId":"A"}}"#[..]).unwrap();
    let named =
        |id| Operation::Transfer(transfer.clone()).with_details(details.clone()).with_id(id);
    let named = |id| Batch {
        client: ClientId { member, number: UNCLAIMING_CLIENT },
        ..operators_batch(0, vec![named(id)])
    };
    let [paid, barred] = [Subject::Payment.message_id("A"), PaymentId::from_name("A")].map(named);
    let first =
        operators_batch(158, setup.map(admin).into_iter().chain([offer(0), offer(1)]).collect());
    [first, file(1), file(2), file(FILE_NAMES_MAX + 1), paid, barred]
}

/// Executes and returns a block whose rosters cannot close the epoch.
fn unready_rosters(height: Height, ledger: &mut Ledger) -> Block {
    let previous =
        ledger.globals_proof(height.previous()).expect("it is executed").globals.roster.hash;
    let propose = |id| admin(Admin::SetRoster { roster: next_roster(Epoch(1), previous, &[id]) });
    let block = closing_block(
        height,
        Timestamp(0),
        &[],
        &[operators_batch(900, vec![propose(9), propose(0)])],
    );
    ledger.execute(std::slice::from_ref(&block));
    block
}

fn admin(command: Admin) -> Operation {
    Operation::Admin(command.into())
}

fn operators_batch(first_seq: u64, operations: Vec<Operation>) -> Batch {
    let numbered = operations.into_iter().zip(first_seq..);
    let requests = numbered.map(|(operation, seq)| Request { seq: Seq(seq), operation }).collect();
    Batch {
        client: ClientId { member: MemberId::OPERATOR, number: 1 << 40 },
        key: KeyId(0),
        timeline: TimelineId::FIRST,
        requests,
        annex: Default::default(),
    }
}

/// Requests on both sides of the bounds that random traffic seldom comes near.
fn bounds(height: Height) -> Block {
    let (payer, payee) = (AccountId(1000), AccountId(1001));
    let (owner, currency) = (MemberId::OPERATOR, Currency::EUR);
    let commands = [
        Admin::OpenAccount { account: payer, owner, currency },
        Admin::OpenAccount { account: payee, owner, currency },
        Admin::Issue { account: payer, amount: Amount(100) },
    ];
    let transfer = Transfer::new(payer, payee, Amount(1));
    let hold =
        |lifetime_ms| Hold { id: HoldId(lifetime_ms), transfer: transfer.clone(), lifetime_ms };
    let link = |legs| Operation::Linked(vec![transfer.clone(); legs].into());
    let mut operations = Vec::from(commands.map(admin));
    let lifetimes = [HOLD_LIFETIME_MS_MAX, HOLD_LIFETIME_MS_MAX + 1];
    operations.extend(lifetimes.map(|lifetime_ms| Operation::Hold(hold(lifetime_ms).into())));
    operations.extend([LINKED_TRANSFERS_MAX, LINKED_TRANSFERS_MAX + 1].map(link));
    let (member, spare) = (MemberId(1), AccountId(1002));
    let pay = |from, to| Operation::Transfer(Transfer::new(from, to, Amount(5)));
    let retire = Admin::RetireClients { member, first: 1000, last: 2000 };
    operations.extend([
        admin(Admin::OpenAccount { account: spare, owner, currency }),
        admin(Admin::SetOverdraft { account: spare, limit: Amount(5) }),
        pay(spare, payee),
        admin(Admin::SetOverdraft { account: spare, limit: Amount(4) }),
        pay(payee, spare),
        admin(Admin::CloseAccount { account: spare }),
        pay(payee, spare),
        admin(Admin::SetFrozen { account: spare, frozen: false }),
        admin(Admin::RetireClients { member, first: 0, last: u64::MAX }),
        admin(Admin::RevokeKey { member: owner, key: KeyId(0) }),
        admin(retire.clone()),
        admin(retire),
        admin(Admin::SetRoster { roster: Roster { epoch: Epoch(1), ..Roster::default() } }),
        admin(Admin::SetRoster { roster: Roster::default() }),
        admin(Admin::SetRoster { roster: Roster::default() }),
        admin(Admin::ConfirmDate { date: Timestamp(4000) }),
    ]);
    let list = |member, bic: &str, account| {
        admin(Admin::SetBic { member, bic: bic.parse().ok(), account })
    };
    operations.extend([
        list(owner, "GAMMGB2L", Some(payer)),
        list(member, "GAMMGB2L", None),
        list(member, "DELTGB2L", Some(payer)),
    ]);
    let id = |nth| PaymentId([nth; 16]);
    let offer = |nth, lifetime_ms| Operation::offer(id(nth), transfer.clone(), lifetime_ms);
    let accept = |nth| Operation::Accept { payer: owner, id: id(nth) };
    let block_credits =
        |credits| admin(Admin::SetBlocked { account: payee, debits: false, credits });
    operations.extend([
        admin(Admin::SetOfferLimit { member: owner, offers_max: 4 }),
        Operation::Offer { transfer: transfer.clone(), lifetime_ms: 1 },
        offer(1, OFFER_LIFETIME_MS_MAX + 1),
        offer(2, OFFER_LIFETIME_MS_MAX),
    ]);
    operations.extend((3..=6).map(|nth| offer(nth, 1)));
    operations.extend([
        accept(2),
        Operation::Reject { payer: owner, id: id(3), reason: "AC04".parse().unwrap() },
        block_credits(true),
        accept(4),
        block_credits(false),
    ]);
    for length in [TEXT_BYTES_MAX + 1, TEXT_BYTES_MAX] {
        let name = "n".repeat(length).into();
        operations.push(admin(Admin::AddMember { member: MemberId(1000), name }));
    }
    // These come last, since whatever follows a mistimed request is mistimed too.
    operations.extend([0, u32::MAX].map(|created_s| {
        let (id, operation) = (PaymentId::from_name(&created_s.to_string()), pay(payer, payee));
        Operation::Identified(Box::new(Identified { id, created_s, operation }))
    }));
    let late = Batch { timeline: TimelineId(1), ..operators_batch(0, operations[..1].to_vec()) };
    block(
        height,
        Timestamp(0),
        &[late, operators_batch(0, operations), returns(transfer), notices()],
    )
}

/// One day in a net currency, a prefunded one, one that has no model, and one that becomes net after the close.
fn settlements(height: Height) -> [Block; 2] {
    let (payer, payee, date) = (MemberId::OPERATOR, MemberId(2), BusinessDate(0));
    let [net, prefunded, neither, late] =
        ["GBP", "SEK", "NOK", "DKK"].map(|it| it.parse().unwrap());
    let choose = |currency, model| admin(Admin::SetSettlementModel { currency, model });
    let mut day =
        vec![choose(net, SettlementModel::Net), choose(prefunded, SettlementModel::Prefunded)];
    for (currency, id) in [(net, 4000), (prefunded, 4002), (neither, 4004), (late, 4006)] {
        let [from, to] = [id, id + 1].map(AccountId);
        day.extend([
            admin(Admin::OpenAccount { account: from, owner: payer, currency }),
            admin(Admin::OpenAccount { account: to, owner: payee, currency }),
            admin(Admin::SetOverdraft { account: from, limit: Amount(9) }),
            Operation::Transfer(Transfer::new(from, to, Amount(7))),
        ]);
    }
    let settlement = |member, currency, amount| Settlement {
        member,
        currency,
        date,
        amount: Balance(amount),
        reference: "RTGS".into(),
    };
    let settle_net = |member, amount, id| {
        admin(Admin::SettleNet {
            settlement: settlement(member, net, amount),
            account: AccountId(id),
        })
    };
    let record =
        |currency| admin(Admin::RecordSettlement { settlement: settlement(payer, currency, 7) });
    let reserved = Transfer::new(AccountId(4000), AccountId(4001), Amount(1));
    day.extend([
        admin(Admin::SetDebitCap { member: payer, currency: net, cap: Some(Amount(7)) }),
        Operation::Hold(Hold { id: HoldId(4000), transfer: reserved, lifetime_ms: 1 }.into()),
        admin(Admin::CloseDay { date }),
        record(neither),
        choose(late, SettlementModel::Net),
    ]);
    let next_day = vec![
        admin(Admin::RecordSettlement {
            settlement: Settlement { date: BusinessDate(1), ..settlement(payer, net, 0) },
        }),
        settle_net(payer, 8, 4000),
        choose(net, SettlementModel::Prefunded),
        settle_net(payee, -7, 4001),
        settle_net(payer, 7, 4000),
        settle_net(payee, -7, 4001),
        settle_net(payee, -7, 4001),
        record(prefunded),
        admin(Admin::SettleNet {
            settlement: settlement(payer, prefunded, 7),
            account: AccountId(4002),
        }),
        record(neither),
        admin(Admin::RecordSettlement { settlement: settlement(payer, late, 0) }),
        choose(late, SettlementModel::Net),
        admin(Admin::RecordSettlement { settlement: settlement(payer, late, 0) }),
        admin(Admin::RecordSettlement { settlement: settlement(payee, late, 0) }),
        admin(Admin::CloseDay { date: BusinessDate(0) }),
    ];
    [
        block(height, Timestamp(0), &[operators_batch(500, day)]),
        block(height.next(), Timestamp(0), &[operators_batch(600, next_day)]),
    ]
}

/// Transfers that state a currency or have details. Then returns of a payment of 1: one that fits, one too many, one of no payment, and one with no evidence.
fn returns(transfer: Transfer) -> Batch {
    let of = ReturnOf { payment_id: PaymentId([1; 16]), reason: "AC04".parse().unwrap() };
    let sent =
        Operation::from(Return { transfer: transfer.clone(), payer: MemberId::OPERATOR, of });
    let stated = ["EUR", "USD"]
        .map(|it| Operation::Transfer(transfer.clone()).in_currency(it.parse().unwrap()));
    let detailed = [1, DETAILS_BYTES_MAX].map(|length| {
        Operation::Transfer(transfer.clone()).with_details(Details::new(vec![7; length]).unwrap())
    });
    let operations = (20..24).map(|nth| sent.clone().with_id(PaymentId([nth; 16])));
    let mut batch =
        operators_batch(100, stated.into_iter().chain(detailed).chain(operations).collect());
    let original = Evidence::Found(Original { amount: Amount(1), date: Timestamp(0) });
    batch.annex.originals =
        [(4, original), (5, original), (6, Evidence::Absent(PaymentStage::Ended))].into();
    batch
}

/// A notice of each kind from the payer, and then from the payee. Each may send only three of them.
fn notices() -> Batch {
    let (to, payment_id) = (MemberId(1), PaymentId([1; 16]));
    let each = [MemberId::OPERATOR, to].into_iter().flat_map(|payer| {
        let reason = "DUPL".parse().ok().filter(|_| payer == to);
        NoticeKind::ALL.map(|kind| Notice { to, payer, payment_id, kind, reason })
    });
    let operations = each.zip(30..).map(|(notice, nth)| {
        let details = Details::new(vec![7; usize::from(nth % 2)]).unwrap();
        Operation::from(notice).with_details(details).with_id(PaymentId([nth; 16]))
    });
    let mut batch = operators_batch(150, operations.collect());
    let original = Evidence::Found(Original { amount: Amount(1), date: Timestamp(0) });
    batch.annex.originals = (0..8).map(|at| (at, original)).collect();
    batch
}

/// More holds that expire together than a block releases, of two members in turn; and more holds
/// and clients than one command of the operator frees.
fn crowds(height: Height) -> Block {
    let (mut setup, mut batches) = (Vec::new(), Vec::new());
    let (crowd, currency) = (u64::from(SWEEP_ROWS_MAX) + 1, Currency::EUR);
    for (member, shortest_ms) in [(1, 1), (2, 1), (3, 99)].map(|(id, ms)| (MemberId(id), ms)) {
        let account = AccountId(2000 + member.0);
        setup.push(Admin::OpenAccount { account, owner: member, currency });
        setup.push(Admin::Issue { account, amount: Amount(100) });
        for (number, lifetime_ms) in (3000..3000 + crowd).zip(shortest_ms..) {
            let transfer = Transfer::new(account, AccountId(1000), Amount(5));
            let hold = Operation::Hold(Hold { id: HoldId(number), transfer, lifetime_ms }.into());
            batches.push(Batch {
                client: ClientId { member, number },
                ..operators_batch(0, vec![hold])
            });
        }
    }
    let sweeps = [
        Admin::ReleaseHolds { member: MemberId(3), lasting_until: Timestamp(0) },
        Admin::RetireClients { member: MemberId(3), first: 3000, last: 4000 },
    ];
    batches.insert(0, operators_batch(200, setup.into_iter().map(admin).collect()));
    batches.push(operators_batch(300, sweeps.map(admin).into()));
    // The last rows move into the places of those that expire, and so show in which order they did.
    let transfer = Transfer::new(AccountId(1000), AccountId(1001), Amount(1));
    let lasting = |id| Hold { id: HoldId(id), transfer: transfer.clone(), lifetime_ms: 99 };
    batches
        .push(operators_batch(400, (0..4).map(|id| Operation::Hold(lasting(id).into())).collect()));
    block(height, Timestamp(0), &batches)
}

/// A block with a batch of some later release between two sound ones.
fn unknown_operation(height: Height) -> Block {
    let encode = |seq| codec::encode(&operators_batch(seq, vec![Operation::Release(HoldId(0))]));
    let mut unknown = encode(101);
    let tag = unknown.len() - 2;
    unknown[tag] = 127;
    let ticket = Ticket { replica: ReplicaId(0), incarnation: Incarnation(0), number: 0 };
    let parcel = Parcel { ticket, bytes: [encode(100), unknown, encode(102)].concat().into() };
    let id = BlockId { term: Term(1), height };
    Block { id, bytes: Block::pack(Timestamp(0), &[0; 32], &[parcel]) }
}

/// What the replicas of a small cluster say as it starts, settles, and takes back an empty disk.
fn conversation() -> Result<Files> {
    let messages = (kestrel_fuzz::target("envelope").seeds)().into_iter().map(hex::encode);
    let links = (kestrel_fuzz::target("link").seeds)();
    let links = links.iter().filter_map(|seed| Transcript::read(&seed[1..], seed.len()));
    let reports = links.flat_map(|link| link.reports).map(|it| serde_json::to_string(&it));
    let reports: Vec<_> = reports.collect::<Result<_, _>>()?;
    Ok(Files::from([
        ("messages.hex".into(), files::lines(messages)),
        ("reports.jsonl".into(), files::lines(reports)),
    ]))
}
