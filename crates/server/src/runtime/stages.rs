//! When each block passes each stage, which `check/time-table` turns into a table of where the time goes.
//!
//! It is off unless `RUST_LOG` has `stages=debug`, since it logs about 100 kB a second.

use std::{
    fmt::Write,
    sync::mpsc::{self, Receiver, SyncSender},
    thread,
    time::{Duration, SystemTime},
};

use kestrel_replica::{Command, Envelope, Event, ExecutionJob, LogJob, Message};
use kestrel_types::{Answer, Height};

const LINE_INTERVAL: Duration = Duration::from_millis(200);
/// Further stamps are dropped while the log's reader has stopped.
const QUEUED_STAMPS_MAX: usize = 1 << 16;
/// One answer in this many is stamped.
const ANSWERS_SAMPLED: u128 = 8;

/// The stage's name, the wall clock in µs, and two numbers. The first is a height, or else a write's id.
type Stamp = (&'static str, u128, u64, u64);

pub(crate) struct Stages(Option<SyncSender<Stamp>>);

impl Stages {
    pub(crate) fn new() -> Self {
        Self(tracing::enabled!(target: "stages", tracing::Level::DEBUG).then(|| {
            let (sender, stamps) = mpsc::sync_channel(QUEUED_STAMPS_MAX);
            let writer = thread::Builder::new().name("stamps".into());
            writer.spawn(move || keep_logging(&stamps)).expect("a thread can be started");
            sender
        }))
    }

    pub(crate) fn event(&self, event: &Event) {
        match event {
            Event::Synced(write) => self.stamp("synced", write.0, 0),
            Event::Executed(executed, _) => self.stamp("executed", executed.header.height.0, 0),
            Event::Message(Envelope { route, message: Message::Vote(vote), .. }) => {
                self.stamp("heard", vote.claim.block.height.0, route.from.replica.0.into());
            }
            _ => {}
        }
    }

    pub(crate) fn command(&self, command: &Command) {
        match command {
            Command::Log(LogJob::Write(write, _)) => self.stamp("written", write.0, 0),
            Command::Execute(ExecutionJob::Execute(block)) => {
                self.stamp("arrived", block.id.height.0, block.bytes.len() as u64);
            }
            Command::Send(Envelope { route, message: Message::Vote(vote), .. }) => {
                self.stamp("voted", vote.claim.block.height.0, route.from.replica.0.into());
            }
            Command::Execute(ExecutionJob::Finalize(blocks)) => {
                blocks.iter().for_each(|it| self.stamp("final", it.executed.header.height.0, 0));
            }
            _ => {}
        }
    }

    /// A batch has its answers, this long after it reached the gateway.
    pub(crate) fn answered(&self, answers: &[Answer], wait: Duration) {
        if let Some(Answer::Final(_, place)) = answers.first()
            && wait.as_micros().is_multiple_of(ANSWERS_SAMPLED)
        {
            let Height(height) = place.height;
            self.stamp("answered", height, wait.as_micros() as u64);
        }
    }

    fn stamp(&self, stage: &'static str, first: u64, second: u64) {
        if let Some(sender) = &self.0 {
            let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
            _ = sender.try_send((stage, now.as_micros(), first, second));
        }
    }
}

/// A line waits until it has been written, so no thread that serves writes one.
fn keep_logging(stamps: &Receiver<Stamp>) {
    while let Ok(oldest) = stamps.recv() {
        thread::sleep(LINE_INTERVAL);
        let mut line = String::new();
        for (stage, at_us, first, second) in [oldest].into_iter().chain(stamps.try_iter()) {
            _ = write!(line, " {stage},{at_us},{first},{second}");
        }
        tracing::debug!(target: "stages", "stamps:{line}");
    }
}
