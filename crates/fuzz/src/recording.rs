//! What a real cluster sends and stores while it starts, settles every kind of operation, and takes
//! back a replica that lost its disk.

use std::{mem, sync::LazyLock, time::Duration};

use kestrel_node::Work;
use kestrel_replica::{CallId, Envelope, Event, Submission};
use kestrel_store::SimDisk;
use kestrel_types::*;

use crate::host::{Host, REPLICAS};

/// Every message takes one step.
pub(crate) const STEP: Duration = Duration::from_millis(20);
/// The replica that loses its disk, and its life after that.
pub(crate) const LATECOMER: (u8, u64) = (2, 2);

pub(crate) static RECORDING: LazyLock<Recording> = LazyLock::new(record);

pub(crate) struct Recording {
    pub(crate) envelopes: Vec<Envelope>,
    /// What the latecomer received at each step. Given the same, it does the same.
    pub(crate) inboxes: Vec<Vec<Envelope>>,
    pub(crate) blocks: Vec<FinalBlock>,
    pub(crate) receipts: Vec<Receipt>,
    pub(crate) balance: BalanceProof,
    /// Replica 0's data and boot marker.
    pub(crate) disks: [SimDisk; 2],
}

/// A batch for each kind of operation.
pub(crate) fn batches() -> Vec<Batch> {
    let (account, member, key) = (AccountId(9), MemberId(3), KeyId(1));
    let (amount, currency) = (Amount(5), Currency::EUR);
    let transfer = || Transfer::new(AccountId(1), AccountId(3), amount);
    let hold = |id| Operation::Hold(Hold { id, transfer: transfer(), lifetime_ms: 999_999 }.into());
    let payments = [
        Operation::Transfer(Transfer { reference: Some("invoice 7".into()), ..transfer() }),
        Operation::Linked([transfer(), Transfer::new(AccountId(2), AccountId(4), amount)].into()),
        hold(HoldId(1)),
        hold(HoldId(2)),
        hold(HoldId(3)),
        Operation::Confirm(Confirm { id: HoldId(1), transfer: transfer() }.into()),
        Operation::Release(HoldId(2)),
        Operation::Transfer(Transfer { amount: Amount(u64::MAX), ..transfer() }),
    ];
    let [signer, approver] = [5, 6].map(|id| kestrel_model::signing_key(MemberId::OPERATOR, id));
    let (date, reference) = (BusinessDate(0), "RTGS 1".into());
    let settlement =
        Settlement { member: MemberId(1), currency, date, amount: Balance(5), reference };
    let administration = [
        Admin::adding(signer.identity, signer.credential(Role::Full)),
        Admin::adding_proven(
            approver.identity,
            approver.credential(Role::Approver),
            approver.proof(),
        ),
        Admin::AddMember { member, name: "New Bank".into() },
        Admin::AddKey { member, key, hash: Digest([9; 32]) },
        Admin::RevokeKey { member, key },
        Admin::OpenAccount { account, owner: member, currency },
        Admin::SetFrozen { account, frozen: false },
        Admin::SetOverdraft { account: AccountId(2), limit: amount },
        Admin::SetDebitCap { member: MemberId(1), currency, cap: Some(Amount(500)) },
        Admin::Issue { account: AccountId(1), amount },
        Admin::CloseAccount { account },
        Admin::SetLimits { member, change: LimitsChange { weight: Some(2), ..Default::default() } },
        Admin::RetireClients { member: MemberId(1), first: 5, last: 9 },
        Admin::ReleaseHolds { member: MemberId(1), lasting_until: Timestamp(u64::MAX) },
        Admin::SetRoster { roster: Default::default() },
        Admin::ConfirmDate { date: Timestamp(u64::MAX) },
        Admin::CloseDay { date },
        Admin::RecordSettlement { settlement },
    ];
    let administration = administration.map(|it| (MemberId::OPERATOR, Operation::Admin(it.into())));
    let all = payments.map(|it| (MemberId(1), it)).into_iter().chain(administration);
    let batch = |((member, operation), seq)| Batch {
        client: ClientId { member, number: 0 },
        key: KeyId(0),
        timeline: TimelineId::FIRST,
        requests: vec![Request { seq: Seq(seq), operation }],
        annex: Default::default(),
    };
    let mut batches = Vec::from_iter(all.zip(1..).map(batch));
    let policy = Operation::Admin(Admin::SetPolicy { policy: Policy::default() }.into());
    let (cluster, expires) = (ClusterId::default(), Expiry(u64::MAX));
    let mut order =
        Batch { key: signer.identity.key, ..batch(((MemberId::OPERATOR, policy), 1000)) };
    let signatures = Vec::from_iter(approver.approve(Order::of(&order, cluster, expires)));
    order.annex.approval = Some(Approval { expires, signatures }.into());
    batches.push(signer.signed(order, cluster, expires));
    batches
}

pub(crate) fn deliver(inbox: &[Envelope]) -> Vec<Work> {
    inbox.iter().map(|envelope| Work::Replica(Event::Message(envelope.clone()))).collect()
}

struct Cluster {
    /// Each host, with the time since it booted.
    hosts: Vec<(Host, Duration)>,
    flying: Vec<Envelope>,
    envelopes: Vec<Envelope>,
    inboxes: Vec<Vec<Envelope>>,
}

impl Cluster {
    fn step(&mut self, mut submission: Option<Submission>) {
        let arrived = mem::take(&mut self.flying);
        for (id, (host, now)) in (0..).zip(&mut self.hosts) {
            let inbox: Vec<_> =
                arrived.iter().filter(|it| it.route.to.replica.0 == id).cloned().collect();
            let mut work = deliver(&inbox);
            work.extend(submission.take().map(|it| Work::Replica(Event::Submit(it))));
            self.flying.extend(host.step(*now, work).expect("nothing fails"));
            self.inboxes.extend((id == LATECOMER.0).then_some(inbox));
            *now += STEP;
        }
        self.envelopes.extend(arrived);
    }

    fn run_until(&mut self, is_done: impl Fn(&Host, Duration) -> bool) {
        while !self.hosts.iter().all(|(host, now)| is_done(host, *now)) {
            assert!(self.hosts[0].1 < Duration::from_secs(60), "the cluster is stuck");
            self.step(None);
        }
    }
}

fn record() -> Recording {
    let hosts = (0..REPLICAS).map(|id| (Host::empty(id, 1), Duration::ZERO)).collect();
    let mut cluster = Cluster { hosts, flying: vec![], envelopes: vec![], inboxes: vec![] };
    for (host, now) in &mut cluster.hosts {
        let sent = host.step(*now, vec![Work::Replica(Event::Bootstrap)]);
        cluster.flying.extend(sent.expect("nothing fails"));
    }
    let is_well = |host: &Host, monotonic| {
        let clock = kestrel_replica::Clock { monotonic, raw: monotonic, wall: Timestamp(0) };
        let status = host.node.replica.status(clock);
        status.serving && !status.holds_batches && host.node.history.gaps().is_empty()
    };
    cluster.run_until(is_well);
    for (call, batch) in (0..).zip(batches()) {
        cluster.step(Some(Submission::new(CallId(call), &batch)));
    }
    cluster.run_until(is_well);
    cluster.hosts[usize::from(LATECOMER.0)] =
        (Host::empty(LATECOMER.0, LATECOMER.1), Duration::ZERO);
    cluster.inboxes.clear();
    cluster.run_until(is_well);
    cluster.step(Some(Submission::new(CallId(0), &batches()[0])));
    let query = Batch::querying(MemberId(1), TimelineId::FIRST, Query::Balance(AccountId(1)));
    cluster.step(Some(Submission::new(CallId(1), &query)));
    cluster.run_until(is_well);

    let Cluster { mut hosts, envelopes, inboxes, .. } = cluster;
    let Host { node, disk, boot_marker } = hosts.swap_remove(0).0;
    let heights = (1..=node.history.newest().0).map(Height);
    let blocks: Vec<_> = heights.map(|it| node.history.block(it).expect("it is held")).collect();
    let receipt = |block: &FinalBlock| {
        let finality = node.history.finality(block.executed.header.height).ok()?;
        let whole = Receipt::build(&block.executed, 0, finality)?;
        Some([whole.clone().redacted(|it| it.to.0 == 3), whole])
    };
    let receipts = blocks.iter().filter_map(receipt).flatten().collect();
    let proven = node.execution.final_state().proven_balance(AccountId(1));
    let proven = proven.expect("the query is final");
    let finality = node.history.finality(proven.height).expect("it is held");
    let balance = proven.with(finality);
    Recording { envelopes, inboxes, blocks, receipts, balance, disks: [disk, boot_marker] }
}
