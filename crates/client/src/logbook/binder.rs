//! Keeps two copies of a logbook from both sending.
//!
//! The names of a file come in groups. The *binding* of the nth group is a transfer of nothing under
//! number [`BINDINGS`] + n, whose reference holds the link of the group's last line, and so stands for
//! the whole file up to there. Each binding is sent only once the one before it is recorded, and a
//! payment only once its own is. Where two copies differ, the ledger records one's binding and tells
//! the other `conflict`, so that one sends nothing from there on. The one that has won puts a star on
//! the group's last line, for when the binding is past retention.

use std::{fs::File, os::unix::fs::FileExt, pin::Pin, sync::Arc};

use kestrel_types::{Operation, Seq};
use parking_lot::Mutex;
use tokio::sync::{mpsc, oneshot};

use super::remark;
use crate::{Client, Decision, Error};

/// Far above the number of any name, and exact in any JSON reader.
pub(super) const BINDINGS: u64 = 1 << 52;

pub(super) const STAR: char = '*';

/// A line of the file.
pub(super) struct Line {
    pub(super) seq: Seq,
    pub(super) link: String,
    pub(super) star_offset: u64,
    /// Whether it had one when the file was opened.
    pub(super) has_star: bool,
}

/// The groups of one file, in order.
#[derive(Default)]
pub(super) struct Groups {
    /// The last line of each.
    ends: Vec<Line>,
    /// For writing stars, while the logbook is open.
    pub(super) file: Option<File>,
    /// Whether the last group takes more names, which it does until its binding is first sent.
    is_open: bool,
}

impl Groups {
    pub(super) fn len(&self) -> u64 {
        self.ends.len() as u64
    }

    pub(super) fn is_open(&self) -> bool {
        self.is_open
    }

    pub(super) fn close(&mut self) {
        self.is_open = false;
    }

    pub(super) fn last_link(&self) -> Option<&str> {
        self.ends.last().map(|line| &line.link[..])
    }

    pub(super) fn add(&mut self, line: Line, is_new_group: bool) {
        if !is_new_group {
            self.ends.pop();
        }
        self.ends.push(line);
        self.is_open = true;
    }

    /// Closes the `nth` group, counted from 1, and gives its last number and its binding.
    fn binding(&mut self, nth: u64) -> (Seq, Operation) {
        self.is_open &= nth < self.len();
        let Line { seq: last, link, .. } = &self.ends[nth as usize - 1];
        (*last, remark(format!("logbook names {link:.32}")))
    }

    /// Unsynced, and it may fail: a star that is lost is written again at the next opening.
    fn star(&self, nth: u64) {
        let offset = self.ends[nth as usize - 1].star_offset;
        self.file.iter().for_each(|file| _ = file.write_all_at(&[STAR as u8], offset));
    }
}

type Answer = Pin<Box<dyn Future<Output = Result<Decision, Error>> + Send>>;

/// A payment that waits for its binding.
struct Unsent {
    seq: Seq,
    operation: Operation,
    sent: oneshot::Sender<Result<Answer, Error>>,
}

/// A handle to the task that binds a logbook's names, and sends their payments in order.
#[derive(Clone)]
pub(crate) struct Binder(mpsc::UnboundedSender<Unsent>);

impl Binder {
    /// Checks the file against the ledger's last binding, which is that of group `last` or an earlier one.
    pub(super) async fn start(
        client: &Client,
        number: u64,
        groups: Arc<Mutex<Groups>>,
        last: u64,
        is_retired: bool,
    ) -> Result<Self, Error> {
        let mut task = Task { client: client.clone(), number, groups, bound: 0, through: Seq(0) };
        for nth in (1..=last).rev() {
            match task.bind(nth).await {
                Ok(()) => break,
                // The client number was retired before this group was bound.
                Err(Error::Retired) => {}
                // The ledger can no longer compare, so the file must know that it won.
                Err(Error::TooOld) => {
                    let Line { seq, has_star, .. } = task.groups.lock().ends[nth as usize - 1];
                    if has_star {
                        (task.bound, task.through) = (nth, seq);
                        break;
                    } else if !is_retired {
                        return Err(Error::Conflict);
                    }
                }
                Err(error) => return Err(error),
            }
        }
        let (queue, unsent) = mpsc::unbounded_channel();
        tokio::spawn(task.run(unsent));
        Ok(Self(queue))
    }

    /// As [`Client::submit`], once the name of `seq` is bound.
    pub(crate) fn submit(
        &self,
        seq: Seq,
        operation: Operation,
    ) -> impl Future<Output = Result<Decision, Error>> + Send + use<> {
        let (sent, answer) = oneshot::channel();
        _ = self.0.send(Unsent { seq, operation, sent });
        async { answer.await.expect("the client's runtime outlives its calls")?.await }
    }
}

struct Task {
    client: Client,
    number: u64,
    groups: Arc<Mutex<Groups>>,
    /// How many groups the ledger is known to have bound.
    bound: u64,
    /// The number of the last name in those.
    through: Seq,
}

impl Task {
    async fn run(mut self, mut queue: mpsc::UnboundedReceiver<Unsent>) {
        let mut waiting = Vec::new();
        while queue.recv_many(&mut waiting, usize::MAX).await > 0 {
            // One failure ends all that wait, or each would wait for a deadline in turn.
            let mut binding = Ok(());
            for Unsent { seq, operation, sent } in waiting.drain(..) {
                while binding.is_ok() && self.through < seq {
                    binding = self.bind(self.bound + 1).await;
                }
                let may_send = if seq <= self.through { Ok(()) } else { binding.clone() };
                let send = |()| Box::pin(self.client.submit(self.number, seq, operation)) as Answer;
                _ = sent.send(may_send.map(send));
            }
        }
    }

    async fn bind(&mut self, nth: u64) -> Result<(), Error> {
        let (last, binding) = self.groups.lock().binding(nth);
        _ = self.client.submit(self.number, Seq(BINDINGS + nth), binding).await?;
        (self.bound, self.through) = (nth, last);
        self.groups.lock().star(nth);
        Ok(())
    }
}
