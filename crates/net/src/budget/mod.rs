//! Who pays for what a connection costs.
//!
//! Every connection to the client port has one *payer*. Until it shows a good key that is the
//! *strangers*, who share one small budget. From then on it is the key's member. So whatever a
//! caller does, it can use up only its own budget, whatever its address. Each of the operator's keys is a payer of its own.
//!
//! | Resource | Charged by | Over the budget |
//! |---|---|---|
//! | CPU time | the poll of each task: [`CpuBudget`] | the payer's tasks wait |
//! | Memory | a [`Lease`] for each call, message and unread response | new calls are refused; further over, the connection that holds the most is closed |
//! | Connections | [`Slots`] | the oldest is closed |
//! | The kernel's memory | measuring the [`sockets`] | the payer that holds the most loses its fullest connections |
//!
//! A [`backstop`] on the measured memory covers what these miss.
//!
//! `docs/reference.md` gives the figures, and `journal/decisions/budgets.md` the reasons for them.

mod backstop;
mod cpu;
mod meter;
mod slots;
mod sockets;

use std::{
    collections::HashMap,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use kestrel_admission::Holder;
use kestrel_types::{Identity, MemberId};
use parking_lot::Mutex;

pub use self::backstop::ReleaseMemory;
pub use self::{
    backstop::keep_memory_under,
    cpu::{CpuBudget, Stopwatch, Turn, in_turns, thread_time},
    meter::{Lease, Meter, Work},
    slots::{ConnectionHandle, Slot, Slots},
    sockets::{MeasuredStream, keep_sockets_bounded},
};
use crate::mailbox::Budget;

/// A member's share of each settling thread, and of one core for its reads.
pub const MEMBER_CORES: f64 = 0.5;
/// About the longest that one member can keep a settling thread from the others.
const SETTLING_BURST: Duration = Duration::from_millis(5);
/// Reads have threads of their own, so a burst of them holds up no transfer.
const READING_BURST: Duration = Duration::from_millis(50);
/// For the handshakes that turn out to be a member's: about a hundred a second.
const HANDSHAKES_CORES: f64 = 0.05;
const HANDSHAKES_BURST: Duration = Duration::from_millis(200);
/// For all the strangers that have had the time to show a key, and have shown none.
const LINGERERS_CORES: f64 = 0.1;
/// The operator reads the whole log for audits and backups, and is trusted with every account.
const OPERATOR_CORES: f64 = 64.0;

const STRANGERS_BYTES: Limits = Limits { refuse_above: 32 << 20, close_above: 96 << 20 };
const MEMBER_BYTES: Limits = Limits { refuse_above: 128 << 20, close_above: 192 << 20 };
const OPERATOR_BYTES: Limits = Limits { refuse_above: 256 << 20, close_above: 384 << 20 };
/// For all members together, so that a few of them cannot add up to a replica's memory.
const MEMBERS_BYTES_MAX: usize = 512 << 20;
/// Room for all the batches and streams that a member's quotas allow, over HTTP/1.1.
const MEMBER_CONNECTIONS_MAX: usize = 1024;

#[derive(Clone, Copy)]
struct Limits {
    /// What can still be refused is refused beyond this.
    refuse_above: usize,
    /// What cannot be, such as the response to a call that was let in, closes a connection beyond this.
    close_above: usize,
}

/// How many connections a port's budgets allow, and how many threads settle.
#[derive(Clone, Copy)]
pub struct Capacity {
    /// For all members together.
    pub members_connections: usize,
    /// A member's budget for settling is in proportion to this.
    pub settling_threads: usize,
}

/// The budgets of the client port.
pub struct Budgets {
    capacity: Capacity,
    strangers: Memory,
    /// See [`Meter`] for when a newcomer becomes a lingerer.
    newcomers: Arc<CpuBudget>,
    lingerers: CpuBudget,
    /// Only those that have shown a good key, so it is no larger than the ledger's own table.
    members: Mutex<HashMap<Holder, Arc<MemberBudget>, foldhash::fast::RandomState>>,
    /// Both include evicted connections that have yet to close.
    members_bytes: AtomicUsize,
    members_connections: AtomicUsize,
}

/// One member's budget on one replica.
pub struct MemberBudget {
    /// Whose budget it is.
    pub id: MemberId,
    settling: CpuBudget,
    /// It repays the strangers' budget, so that a crowd of members connects as fast as the threads allow.
    handshakes: CpuBudget,
    /// Apart from `settling`, so that not even a member's own reads hold up its transfers.
    pub reading: CpuBudget,
    /// Its turns on the threads that read the history. A read is charged only once it has run, so
    /// few may be unpaid.
    pub scans: Budget,
    /// The receipts that are being made. Each holds a whole block.
    pub receipts: Budget,
    /// Its looks at the state. Blocks wait behind these, and other members behind their answers.
    pub looks: Budget,
    /// Of its reads that wait for the heartbeats, only the oldest polls.
    pub polls: Budget,
    memory: Memory,
}

/// A payer's memory, and the connections that hold it.
struct Memory {
    limits: Limits,
    /// It includes what evicted connections have yet to let go of.
    held_bytes: AtomicUsize,
    connections: Slots,
}

impl Budgets {
    /// `newcomers` pays for handshakes, and for each connection's first calls.
    pub fn new(capacity: Capacity, strangers: Slots, newcomers: Arc<CpuBudget>) -> Arc<Self> {
        Arc::new(Self {
            capacity,
            strangers: Memory::new(STRANGERS_BYTES, strangers),
            newcomers,
            lingerers: CpuBudget::new(LINGERERS_CORES, READING_BURST),
            members: Mutex::default(),
            members_bytes: AtomicUsize::new(0),
            members_connections: AtomicUsize::new(0),
        })
    }

    /// The budget of a member that has shown a good key. All its keys wait in line for these turns.
    pub fn of(&self, id: MemberId) -> Arc<MemberBudget> {
        self.held_by(Holder::Member(id), id)
    }

    /// The memory that is leased to all payers together.
    pub fn leased_bytes(&self) -> usize {
        self.strangers.held_bytes.load(Relaxed) + self.members_bytes.load(Relaxed)
    }

    /// The budget that pays for the connections of a good key.
    fn of_key(&self, key: Identity) -> Arc<MemberBudget> {
        self.held_by(key.into(), key.member)
    }

    fn held_by(&self, holder: Holder, id: MemberId) -> Arc<MemberBudget> {
        let settling_threads = self.capacity.settling_threads;
        let (cores, bytes, scans) = match id {
            MemberId::OPERATOR => (OPERATOR_CORES, OPERATOR_BYTES, 32),
            _ => (MEMBER_CORES, MEMBER_BYTES, 2),
        };
        let fresh = || MemberBudget {
            id,
            settling: CpuBudget::new(cores * settling_threads as f64, SETTLING_BURST),
            handshakes: CpuBudget::new(HANDSHAKES_CORES, HANDSHAKES_BURST),
            reading: CpuBudget::new(cores, READING_BURST),
            scans: Budget::of_items(scans),
            receipts: Budget::of_items(8),
            looks: Budget::of_items(16),
            polls: Budget::of_items(1),
            memory: Memory::new(bytes, Slots::new(MEMBER_CONNECTIONS_MAX, 0)),
        };
        self.members.lock().entry(holder).or_insert_with(|| Arc::new(fresh())).clone()
    }

    /// Has `evict` close a connection of the member that holds the most of something, if the
    /// members together hold more than `max`.
    fn relieve_members(&self, max: usize, held: fn(&Slots) -> usize, evict: fn(&Slots)) {
        let members = self.members.lock();
        let connections = members.values().map(|member| &member.memory.connections);
        let holdings = Vec::from_iter(connections.map(|slots| (held(slots), slots)));
        if holdings.iter().map(|(held, _)| held).sum::<usize>() > max
            && let Some((_, most)) = holdings.iter().max_by_key(|(held, _)| held)
        {
            evict(most);
        }
    }
}

impl Memory {
    fn new(limits: Limits, connections: Slots) -> Self {
        Self { limits, held_bytes: AtomicUsize::new(0), connections }
    }

    fn has_room(&self, bytes: usize) -> bool {
        self.held_bytes.load(Relaxed) + bytes <= self.limits.refuse_above
    }

    fn add(&self, bytes: usize) {
        let max = self.limits.close_above;
        if self.held_bytes.fetch_add(bytes, Relaxed) + bytes > max
            && self.connections.held_bytes() > max
        {
            self.connections.evict_largest();
        }
    }
}
