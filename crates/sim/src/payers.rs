//! Processes that keep no state: they send payment ids, new and old, to any replica, and never retry.

use kestrel_node::{Prober, ResolveWork, Work, Worker};
use kestrel_types::{
    Batch, ClientId, Height, Identified, MemberId, Operation, PaymentId, Request, Seq,
};

use crate::{
    clients::Call,
    oracle::payment_ids::is_sent_with_since,
    rng::Rng,
    workload::{self, LASTING_KEY, MEMBERS},
    world::World,
};

/// A few batches with so many more ids fill the table of the trial rules.
const FILLERS: usize = 300;

impl World {
    /// Sends one batch of payments with ids.
    pub(crate) fn pay_by_id(&mut self) {
        let (member, has_since) = (MemberId(self.rng.within(1..=MEMBERS)), self.rng.chance(0.3));
        let requests = (0..self.rng.within(1..=3)).map(|_| self.draw_payment(member, has_since));
        let mut requests = Vec::from_iter(requests);
        if self.scenario.has_late_since && !self.chain.has_forgotten_ids() {
            let bytes_max = self.scenario.tuning.gateway_bytes_max;
            let filler = |_| {
                let id = PaymentId((u128::from(self.rng.any()) << 64).to_le_bytes());
                let transfer = workload::transfer(member, &mut self.rng);
                Request { seq: Seq(0), operation: Operation::Transfer(transfer).with_id(id) }
            };
            // As on a real gateway, no batch comes near the bound on all of them.
            requests.extend((0..FILLERS.min(bytes_max / 128)).map(filler));
        }
        self.send_once(member, requests, has_since);
    }

    /// Sends requests that have no numbers to any replica.
    pub(crate) fn send_once(&mut self, member: MemberId, requests: Vec<Request>, has_since: bool) {
        let replica = self.rng.pick(&self.clients.gateways);
        if self.machines[replica.index()].process.is_none() {
            return;
        }
        let batch = Batch {
            client: ClientId { member, number: 0 },
            key: LASTING_KEY,
            requests,
            timeline: self.port(replica).timeline(),
            annex: Default::default(),
        };
        let (now, call) = (self.now(), self.clients.next_call());
        let Some(Ok(mut submission)) = self.port(replica).admit(now, call, &batch) else { return };
        let newest = self.process(replica).node.history.newest();
        submission.since =
            has_since.then_some(if self.scenario.has_late_since { newest } else { Height(0) });
        let process = self.process(replica);
        process.calls.insert(call, Call::ById(batch));
        let mut work = kestrel_node::submit(&process.node.history, submission);
        if let Work::Resolve(ResolveWork::Ids(search)) = work {
            // A simulated read takes no time, so the prober needs no queue of its own.
            let (mut prober, mut done) = (Prober::new(process.node.history.clone()), None);
            let (mut jobs, mut due) = (vec![search], Some(now));
            while let Some(now) = due {
                let out = &mut |work| done = Some(work);
                due = prober.run(now, std::mem::take(&mut jobs), out).expect("it cannot fail");
            }
            work = done.expect("the prober passes every search on");
        }
        self.enqueue(replica, work);
    }

    /// The ids in use grow in number with the calls, so that many are new and many are not.
    fn draw_payment(&mut self, member: MemberId, has_since: bool) -> Request {
        let number =
            2 * self.rng.within(0..=self.clients.last_errand().0 / 32) + u64::from(has_since);
        let id = PaymentId(u128::from(number).to_le_bytes());
        assert_eq!(is_sent_with_since(id), has_since);
        let content = if self.rng.chance(0.1) { self.rng.any() } else { number };
        let operation = Operation::Transfer(workload::transfer(member, &mut Rng::new(content)));
        let now_s = self.true_time().as_secs() as u32;
        let created_s = self.rng.pick(&[0, 0, now_s, now_s, now_s - 50]);
        Request {
            seq: Seq(0),
            operation: Operation::Identified(Box::new(Identified { id, created_s, operation })),
        }
    }
}
