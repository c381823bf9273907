//! The clients' calls that wait for a reply from the replica.

use std::{collections::HashMap, time::Instant};

use kestrel_admission::turned_away;
use kestrel_edge::replica::{Ended, OnEnded};
use kestrel_net::mailbox::Budget;
use kestrel_replica::{CallId, Reply, Retry};
use kestrel_types::{Height, MemberId};
use parking_lot::Mutex;
use tokio::sync::oneshot;

use crate::runtime::metrics::Metrics;

/// Whoever waits for a [`Reply`].
pub(crate) enum Caller {
    /// With the time at which its batch arrived.
    Submitter(MemberId, Instant, OnEnded),
    Reader(oneshot::Sender<Result<Height, Retry>>),
    /// It has been sent elsewhere, since the process is about to end.
    Dismissed,
}

/// The calls that have had no reply yet. Admission control bounds the batches, and the replica the reads.
pub(crate) struct Calls {
    pub(crate) waiting: Mutex<HashMap<CallId, Caller, foldhash::fast::RandomState>>,
    /// Those that wait for the replica's thread.
    pub(crate) reads: Budget,
    /// Kept small, since blocks queue behind them.
    pub(crate) inspections: Budget,
}

impl Default for Calls {
    fn default() -> Self {
        Self {
            waiting: Mutex::default(),
            reads: Budget::of_items(1 << 16),
            inspections: Budget::of_items(256),
        }
    }
}

impl Calls {
    /// Hands each reply to its caller, who may have stopped listening.
    pub(crate) fn close_all(&self, replies: Vec<Reply>, metrics: &Metrics) {
        let mut waiting = self.waiting.lock();
        let remove = |it: &Reply| waiting.remove(&it.call()).expect("a call has exactly one reply");
        let (callers, now) = (Vec::from_iter(replies.iter().map(remove)), Instant::now());
        drop(waiting);
        callers
            .into_iter()
            .zip(replies)
            .for_each(|(it, reply)| Self::close(it, reply, now, metrics));
    }

    fn close(caller: Caller, reply: Reply, now: Instant, metrics: &Metrics) {
        if let Reply::Retry(_, retry) = reply {
            metrics.turned_away(retry);
        }
        match (caller, reply) {
            (Caller::Submitter(member, since, done), Reply::Answered(_, answers)) => {
                metrics.answered(member, &answers, now.saturating_duration_since(since));
                done(Ended::Known(Ok(answers)));
            }
            (Caller::Submitter(.., done), Reply::Retry(_, retry)) => done(match retry {
                Retry::Abandoned | Retry::Recovered | Retry::Released => {
                    Ended::Unknown(turned_away(retry))
                }
                _ => Ended::Known(Err(turned_away(retry))),
            }),
            (Caller::Reader(sender), Reply::Readable(_, height)) => _ = sender.send(Ok(height)),
            (Caller::Reader(sender), Reply::Retry(_, retry)) => _ = sender.send(Err(retry)),
            (Caller::Dismissed, _) => {}
            (_, reply) => unreachable!("{reply:?} is of another kind than its call"),
        }
    }

    /// Tells all who wait to send the same to another replica. Their batches may still settle.
    pub(crate) fn dismiss_all(&self) {
        let dismiss = |caller: &mut Caller| std::mem::replace(caller, Caller::Dismissed);
        let callers = Vec::from_iter(self.waiting.lock().values_mut().map(dismiss));
        for caller in callers {
            match caller {
                Caller::Submitter(.., done) => done(Ended::Unknown(turned_away(Retry::Draining))),
                Caller::Reader(sender) => _ = sender.send(Err(Retry::Draining)),
                Caller::Dismissed => {}
            }
        }
    }

    pub(crate) fn unhandled_bytes(&self) -> usize {
        self.reads.used_bytes()
    }
}
