//! What work costs in CPU time, and how a machine's threads share its cores.

use std::time::Duration;

use crate::{event_queue::Moment, rng::us};

/// The CPU time that each piece of work takes. By default everything is free.
#[derive(Clone, Copy, Debug, Default)]
pub struct Costs {
    /// A TLS handshake with a member.
    pub handshake: Duration,
    /// Reading or writing one message of a member's stream.
    pub member_message: Duration,
    /// Admitting one batch, or replying to it.
    pub batch: Duration,
    /// Decoding one request, or encoding its answer.
    pub request: Duration,
    /// Receiving or sending one message between replicas.
    pub peer_message: Duration,
    /// What a block costs each of the protocol, log, execution and archive threads, however small.
    pub block: Duration,
    /// Executing one transfer, in a model whose blocks cost in proportion to their size.
    pub execute: Duration,
    /// Executing one batch besides its transfers, as in checking its signature.
    pub execute_batch: Duration,
    /// Executing a block of 1,000 transfers in the real ledger, on top of that. See [`Costs::stages`].
    pub ledger: Duration,
    /// Executing a block besides its batches, on top of what it costs every thread.
    pub execute_block: Duration,
    /// How long an applied block waits for a core before it is hashed, at most. The time is drawn evenly. A replica
    /// whose blocks wait so is told its executor's CPU time, as the server's is.
    pub core_wait: Duration,
    /// Adding one request to the history.
    pub archive: Duration,
    /// Looking up the first attempts of one batch that holds repeats.
    pub lookup: Duration,
}

impl Costs {
    /// About what the profiles of a replica on a small VM show (`journal/decisions/flow-control.md`).
    pub const MEASURED: Self = Self {
        handshake: us(1500),
        member_message: us(25),
        batch: us(2),
        request: Duration::from_nanos(750),
        peer_message: us(15),
        block: us(200),
        execute: us(3),
        execute_batch: Duration::ZERO,
        ledger: Duration::ZERO,
        execute_block: Duration::ZERO,
        core_wait: Duration::ZERO,
        archive: us(1),
        lookup: us(100),
    };

    /// The real ledger on a large machine, whose caches are shared (`journal/decisions/execution-roofline.md`).
    pub const LEDGER: Self = Self { execute: Duration::ZERO, ledger: us(500), ..Self::MEASURED };

    /// Every stage as it was measured at a million transfers a second (`journal/decisions/short-blocks.md`).
    pub const RELEASE: Self = Self {
        member_message: us(30),
        request: Duration::from_nanos(160),
        archive: Duration::from_nanos(200),
        ..Self::LEDGER
    };

    /// What a block of this many transfers costs the thread that applies it, and those that hash it
    /// meanwhile, beyond what any block does.
    pub(crate) fn stages(&self, transfers: usize) -> (Duration, Duration) {
        const SHARED_FROM: usize = 2000;
        let whole = self.ledger.mul_f64(transfers as f64 / 1000.0);
        if transfers < SHARED_FROM {
            (whole, Duration::ZERO)
        } else {
            (whole * 3 / 5, whole * 2 / 5)
        }
    }
}

/// A thread of a replica's process.
#[derive(Clone, Copy)]
pub(crate) enum Thread {
    Handshakes,
    Members,
    Protocol,
    Log,
    Execution,
    Hashing,
    Archive,
    Resolver,
}

/// One machine's cores. Each thread does its jobs in turn, and when more threads are busy than
/// there are cores, all of them are slowed alike.
pub(crate) struct Cpu {
    cores: u32,
    busy_until: [Moment; 8],
}

impl Cpu {
    pub(crate) fn new(cores: u32) -> Self {
        Self { cores, busy_until: Default::default() }
    }

    /// Gives `thread` a job, and returns when it will be done.
    pub(crate) fn charge(&mut self, now: Moment, thread: Thread, cost: Duration) -> Moment {
        let start = std::mem::take(&mut self.busy_until[thread as usize]).max(now);
        let busy = 1 + self.busy_until.iter().filter(|until| now < **until).count() as u32;
        self.busy_until[thread as usize] = start + cost * busy.max(self.cores) / self.cores;
        self.busy_until[thread as usize]
    }

    /// Holds up every thread, as when the process is stopped.
    pub(crate) fn suspend(&mut self, until: Moment) {
        self.busy_until.iter_mut().for_each(|busy_until| *busy_until = until.max(*busy_until));
    }

    pub(crate) fn free_at(&self, thread: Thread) -> Moment {
        self.busy_until[thread as usize]
    }
}
