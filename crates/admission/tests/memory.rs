//! How members share a gateway's memory while a crowd keeps it full.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use kestrel_admission::{AdmissionControl, Offer};
use kestrel_replica::{CallId, Interest, Status, Tuning};
use kestrel_sim::timed::{Cluster, Setup, transfer};
use kestrel_types::{
    Batch, ClientId, Details, KeyId, MemberId, MemberLimits, Operation, Request, Seq, TimelineId,
};

const STEP: Duration = Duration::from_millis(5);
/// A member that waits is tried only with its keep-alive, or at once after a reply.
const STEPS_PER_TRY: u64 = 10;
const BYTES_MAX: usize = 4 << 20;
/// What the replica answers in each step. All the memory passes in 0.6 s.
const DRAINED_BYTES: usize = BYTES_MAX / 120;

/// A gateway whose members always have another batch.
struct Crowd {
    control: AdmissionControl,
    steps: u64,
    calls: u64,
    /// By member.
    batches: Vec<Batch>,
    served_bytes: Vec<usize>,
    /// The call, the member and the size of each batch that is in.
    pending: VecDeque<(CallId, usize, usize)>,
    drained_bytes: usize,
}

fn batch(member: usize, transfers: usize) -> Batch {
    let details = Details::new(vec![0; 2048]).unwrap();
    let operation = Operation::Transfer(transfer()).with_details(details);
    Batch {
        client: ClientId { member: MemberId(member as u64), number: 0 },
        key: KeyId(0),
        timeline: TimelineId::FIRST,
        requests: vec![Request { seq: Seq(0), operation }; transfers],
        annex: Default::default(),
    }
}

impl Crowd {
    /// Each member has a weight, and so many transfers in a batch. The first is the operator.
    fn new(members: &[(u32, usize)]) -> Self {
        let status = Status { at: Duration::ZERO, ..Cluster::with(Setup::default()).status(0) };
        let tuning = Tuning { gateway_bytes_max: BYTES_MAX, ..Tuning::default() };
        let mut control = AdmissionControl::new(Arc::new(status), &tuning);
        for (id, &(weight, _)) in (0..).zip(members) {
            let limits = MemberLimits { weight, ..Default::default() };
            control.set_limits(MemberId(id), limits);
        }
        let batches = members.iter().enumerate().map(|(id, it)| batch(id, it.1)).collect();
        let (served_bytes, pending) = (vec![0; members.len()], VecDeque::new());
        Self { control, steps: 0, calls: 0, batches, served_bytes, pending, drained_bytes: 0 }
    }

    fn offer(&mut self, batch: &Batch) -> Option<(CallId, usize)> {
        self.calls += 1;
        let (offer, before) =
            (Offer::new(CallId(self.calls), batch, Interest::default()), self.control.bytes());
        let call = self.control.admit(STEP * self.steps as u32, &offer).ok()?.call();
        assert!(self.control.bytes() <= BYTES_MAX);
        Some((call, self.control.bytes() - before))
    }

    fn send(&mut self, member: usize) {
        let mut batch = self.batches[member].clone();
        // Under a new number each time, so that none counts as a batch that returns.
        while let Some((call, bytes)) = {
            batch.client.number = self.calls;
            self.offer(&batch)
        } {
            self.pending.push_back((call, member, bytes));
        }
    }

    fn step(&mut self) {
        self.steps += 1;
        self.drained_bytes += DRAINED_BYTES;
        while let Some((call, member, bytes)) =
            self.pending.pop_front_if(|it| it.2 <= self.drained_bytes)
        {
            self.drained_bytes -= bytes;
            self.served_bytes[member] += bytes;
            self.control.on_reply(call);
            self.send(member);
        }
        let first = (self.steps % STEPS_PER_TRY) as usize;
        (first..self.batches.len()).step_by(STEPS_PER_TRY as usize).for_each(|it| self.send(it));
    }
}

#[test]
fn a_light_member_and_a_busy_operators_command_get_in_at_once_beside_a_crowd() {
    let mut crowd = Crowd::new(&[(1, 32); 100]);
    let plain = |member| {
        let requests = vec![Request { seq: Seq(0), operation: Operation::Transfer(transfer()) }];
        Batch { requests, ..batch(member, 0) }
    };
    for _ in 0..400 {
        crowd.step();
        for member in [0, 500] {
            let (call, _) = crowd.offer(&plain(member)).expect("it is not refused");
            crowd.control.on_reply(call);
        }
    }
}

#[test]
fn busy_members_get_bytes_by_their_weights_whatever_the_sizes_of_their_batches() {
    let kinds = [(1, 32), (1, 32), (1, 8), (3, 32), (1, 16)];
    let members = Vec::from_iter(kinds.into_iter().cycle().take(100));
    let mut crowd = Crowd::new(&members);
    (0..400).for_each(|_| crowd.step());
    crowd.served_bytes.fill(0);
    (0..4000).for_each(|_| crowd.step());
    let shares = crowd.served_bytes.iter().zip(&members);
    let shares = Vec::from_iter(shares.map(|(bytes, it)| bytes / it.0 as usize));
    let (least, most) = (shares.iter().min().unwrap(), shares.iter().max().unwrap());
    assert!(4 * most <= 5 * least, "{shares:?}");
    let served_bytes: usize = crowd.served_bytes.iter().sum();
    assert!(served_bytes >= 3990 * DRAINED_BYTES, "the replica is never left idle");
}

#[test]
fn memory_is_not_kept_for_members_that_have_stopped_trying() {
    let mut crowd = Crowd::new(&[(1, 32); 100]);
    (0..200).for_each(|_| crowd.step());
    std::mem::take(&mut crowd.pending).into_iter().for_each(|it| crowd.control.on_reply(it.0));
    let newcomer = batch(500, 256);
    assert!(crowd.offer(&newcomer).is_none());
    crowd.steps += 12 * STEPS_PER_TRY;
    assert!(crowd.offer(&newcomer).is_some());
}
