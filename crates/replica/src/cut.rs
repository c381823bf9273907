//! Cut: the leader gathers parcels into blocks.
//!
//! It cuts a block as soon as a parcel may go, but no more often than the `beat`. Parcels wait in
//! `lanes`, and those of heavy members go only as the `throttle` allows. None goes while the window
//! of blocks that are ordered but not final is full. A new leader's empty block comes from Raft
//! itself and so bypasses that: a window full of inherited blocks becomes final only through it.

use std::{collections::BTreeSet, time::Duration};

use bytes::Bytes;
use kestrel_types::{Block, BlockTime, Parcel, ReplicaId, Support, Term, Ticket};

use crate::{Lane, Pipeline, Replica, lanes::Lanes, order::Order};

pub(crate) struct Cutter {
    /// The term that this replica leads or stands for. Gateways send parcels again for another.
    term: Option<Term>,
    pub(crate) lanes: Lanes,
    /// Parcels that are queued, or ordered in this term and not final. Their repeats are dropped.
    taken: BTreeSet<Ticket>,
    cut_at: Duration,
    setter: Heard,
    entropy: [u8; 32],
    blocks_cut: u64,
}

/// When a parcel last came from the gateway that sets the beat.
#[derive(Clone, Copy, PartialEq)]
enum Heard {
    /// It is in the queue, and the block should go.
    Now,
    /// So the next is about due, and the block should wait for it.
    InLastBlock,
    NotLately,
}

impl Replica {
    pub(crate) fn on_parcel(&mut self, from: ReplicaId, lane: Lane, parcel: Parcel) {
        self.cutter.enter(self.own_term());
        if self.cutter.term.is_some() {
            let has_room = self.cutter.lanes.has_room(lane, 2 * self.tuning.gateway_bytes_max);
            if has_room && self.cutter.taken.insert(parcel.ticket) {
                self.cutter.lanes.push(self.now(), lane, parcel);
            }
            if self.beat.setter == Some(from) {
                self.cutter.setter = Heard::Now;
            }
        }
    }

    pub(crate) fn cut(&mut self) {
        self.cutter.enter(self.own_term());
        while self.block_due().is_some_and(|due| due <= self.now()) {
            let bytes_max = self.brake.block_bytes_max(self.tuning.block_bytes_max);
            let parcels = self.cutter.lanes.take(bytes_max, self.room_for_heavy());
            let time = self.ledger_clock.stamp(self.clock.wall, self.now());
            let bytes = self.cutter.pack(self.now(), time, &self.attest(), &parcels);
            self.brake.charge(self.now(), bytes.len());
            self.order.as_mut().expect("only a leader has a block due").propose(bytes);
            self.order();
        }
    }

    pub(crate) fn block_due(&self) -> Option<Duration> {
        let may_cut = self.leads_durably()
            && !self.elector.is_handing_over()
            && self.window_has_room()
            && self.ledger_clock.is_set();
        let (cutter, interval) = (&self.cutter, self.beat.block_interval);
        let (lanes, room) = (&cutter.lanes, self.room_for_heavy());
        let ready_bytes = lanes.shared_bytes() + lanes.own_bytes().min(room);
        if !may_cut || ready_bytes == 0 {
            return None;
        }
        let wait = match cutter.setter {
            _ if ready_bytes >= self.tuning.block_bytes_max => Duration::ZERO,
            Heard::Now => interval / 2,
            Heard::InLastBlock => interval * 3 / 2,
            Heard::NotLately => interval,
        };
        Some(self.brake.due().max(cutter.cut_at + wait))
    }

    /// How long heavy members' parcels wait here for a block.
    pub(crate) fn queue_wait(&self) -> Duration {
        self.cutter.lanes.longest_wait(self.now())
    }

    /// The present term, while this replica leads it or may yet win it.
    fn own_term(&self) -> Option<Term> {
        let (term, leader) = self.order.as_ref().and_then(Order::leader_or_choice)?;
        (leader == self.id()).then_some(term)
    }

    /// Which rules the replicas can run. That takes room in a block only during an upgrade.
    fn attest(&self) -> Support {
        let support = self.peers.support(self.now());
        let in_force = Some(self.chain.final_header().next_rules);
        if support.0.iter().any(|newest| *newest > in_force) { support } else { Support::default() }
    }

    fn window_has_room(&self) -> bool {
        let blocks_max = match self.tuning.pipeline {
            Pipeline::Speculative | Pipeline::Ordered => self.tuning.window_blocks_max,
            Pipeline::Serial => 1,
        };
        self.chain.blocks() < blocks_max
            && self.chain.bytes() < self.tuning.window_bytes_max
            && !self.is_backlogged()
    }
}

impl Cutter {
    pub(crate) fn new(entropy: [u8; 32]) -> Self {
        Self {
            term: None,
            lanes: Lanes::default(),
            taken: BTreeSet::new(),
            cut_at: Duration::ZERO,
            setter: Heard::NotLately,
            entropy,
            blocks_cut: 0,
        }
    }

    /// Takes note that a parcel is final. Should it come again, its gateway has missed that.
    pub(crate) fn forget(&mut self, ticket: &Ticket) {
        self.taken.remove(ticket);
    }

    fn enter(&mut self, term: Option<Term>) {
        if term != self.term {
            *self = Self { term, blocks_cut: self.blocks_cut, ..Self::new(self.entropy) };
        }
    }

    fn pack(
        &mut self,
        now: Duration,
        time: BlockTime,
        support: &Support,
        parcels: &[Parcel],
    ) -> Bytes {
        self.cut_at = now;
        self.setter = if self.setter == Heard::Now { Heard::InLastBlock } else { Heard::NotLately };
        self.blocks_cut += 1;
        let salt = blake3::keyed_hash(&self.entropy, &self.blocks_cut.to_le_bytes());
        Block::pack_with(time, salt.as_bytes(), support, parcels)
    }
}
