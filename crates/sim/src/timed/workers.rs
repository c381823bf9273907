//! Stand-ins for execution and the history. They keep no balances and no files, so that a run can
//! carry millions of transfers, but they do tell a repeat from a first attempt.

use std::{collections::BTreeMap, sync::Arc};

use kestrel_replica::{Command, Event, Reply, Retry, Unresolved};
use kestrel_types::{
    Answer, Block, BlockId, ClientId, Digest, Effect, Executed, Globals, GlobalsProof, Header,
    Outcome, Place, RosterId, Seq,
};

use super::{Cluster, host::Happening};
use crate::cpu::Thread;

/// The requests of clients with this number are never taken for repeats.
pub(super) const UNCOUNTED: u64 = 0;

/// What all replicas' executors share. A block's id names the whole log up to there, so each block
/// is executed once, by the first replica to get it.
#[derive(Default)]
pub(super) struct Results {
    executed: BTreeMap<BlockId, Arc<Executed>>,
    /// The state after each block that closes an epoch.
    pub(super) closings: BTreeMap<BlockId, GlobalsProof>,
    /// The block that each number was first used in. Clients count from 0.
    used: BTreeMap<ClientId, Vec<Option<BlockId>>>,
}

impl Results {
    /// Executes `block` on top of `headers`, which run from genesis.
    pub(super) fn execute(&mut self, block: Block, headers: &[Header]) -> Arc<Executed> {
        let parent = headers.last().expect("genesis stays");
        assert_eq!(block.id.height, parent.height.next(), "blocks are executed in order");
        if let Some(known) = self.executed.get(&block.id) {
            return known.clone();
        }
        let (id, body) = (block.id, block.open(parent.next_rules));
        let effects = body.requests().map(|(client, it)| self.effect(client, it.seq, id, headers));
        let effects = Vec::from_iter(effects);
        let header = Header {
            term: id.term,
            height: id.height,
            parent: parent.hash(),
            time: body.time.max(parent.time),
            requests_total: parent.requests_total + effects.len() as u64,
            state: Digest::default(),
            epoch: self
                .closings
                .get(&parent.id())
                .map_or(parent.epoch, |it| it.globals.roster.epoch),
            ..*parent
        };
        let mut executed = Arc::new(Executed {
            block,
            body,
            header,
            effects,
            currencies: Default::default(),
            openings: Vec::new(),
            events: Vec::new(),
            close: None,
        });
        if let Some(roster) = executed.next_roster() {
            let roster = RosterId { epoch: roster.epoch, hash: roster.hash() };
            let (tables, balances) = Default::default();
            let proof = GlobalsProof {
                globals: Globals { roster, ..Globals::default() },
                tables,
                balances,
            };
            Arc::make_mut(&mut executed).header.state = proof.state();
            self.closings.insert(id, proof);
        }
        self.executed.entry(id).or_insert(executed).clone()
    }

    fn effect(&mut self, client: ClientId, seq: Seq, block: BlockId, headers: &[Header]) -> Effect {
        if client.number != UNCOUNTED {
            let used = self.used.entry(client).or_default();
            used.resize(used.len().max(seq.0 as usize + 1), None);
            let first = &mut used[seq.0 as usize];
            let is_below =
                |id: BlockId| headers.get(id.height.0 as usize).map(Header::id) == Some(id);
            if first.is_some_and(|first| first == block || is_below(first)) {
                return Effect::Duplicate;
            }
            // A deposed leader may yet execute blocks that will never be final.
            *first = Some(block).max(*first);
        }
        Effect::Recorded(Outcome::Settled)
    }
}

impl Cluster {
    pub(super) fn queue_lookup(&mut self, site: usize, batch: Unresolved) {
        if self.sites[site].unresolved.is_empty() {
            let free_at = self.cpus[site].free_at(Thread::Resolver).max(self.now);
            self.event_queue.at(free_at, Happening::Lookup(site));
        }
        self.sites[site].unresolved.push_back(batch);
    }

    /// Resolves the oldest batch. As in the real resolver, one whose caller has gone costs no lookup.
    pub(super) fn look_up(&mut self, id: usize) {
        let (site, cpu) = (&mut self.sites[id], &mut self.cpus[id]);
        let batch = site.unresolved.pop_front().expect("a lookup is planned only for a batch");
        let (costs, call) = (self.setup.costs, batch.call);
        let (cost, reply) = match batch.interest.is_gone() {
            true => (costs.batch, Reply::Retry(call, Retry::Abandoned)),
            false => (costs.lookup, Reply::Answered(call, resolve(&batch, site.lacks_history))),
        };
        let done = cpu.charge(self.now, Thread::Resolver, cost);
        if !site.unresolved.is_empty() {
            self.event_queue.at(done, Happening::Lookup(id));
        }
        self.event_queue.at(done, Happening::Obey(id, vec![Command::Reply(reply)]));
        self.deliver_at(done, id, Event::Resolved(call));
    }
}

/// The answers to a batch that holds repeats.
fn resolve(batch: &Unresolved, lacks_history: bool) -> Vec<Answer> {
    if lacks_history {
        return vec![Answer::HistoryMissing; batch.effects.len()];
    }
    let places = (batch.first.index..).map(|index| Place { index, ..batch.first });
    places.take(batch.effects.len()).map(|place| Answer::Final(Outcome::Settled, place)).collect()
}
