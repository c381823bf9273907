//! The execution worker: the one owner of the ledger.

use std::{
    collections::VecDeque,
    sync::{Arc, mpsc},
    time::Duration,
};

use kestrel_ledger::{FinalState, Genesis, Ledger, Lookahead};
use kestrel_replica::{ArchiveJob, Event, ExecutionJob};
use kestrel_store::snapshot::SealProof;
use kestrel_types::{
    Block, Executed, FinalBlock, Finality, Globals, Header, Height, RulesSet, Term, TimeState,
};

use crate::{
    ArchiveWork, ExecutionWork, Fatal, Options, Schedule, SnapshotWork, Staged, Work, Worker,
};

/// It looks for new jobs after executing this much, so that no finalization waits behind a backlog.
const ROUND_BYTES_MAX: usize = 32 << 10;

/// The replica is told whenever the ledger has grown by this many accounts.
const ACCOUNTS_STEP: usize = 1 << 16;

/// Takes a result to the replica from any thread.
pub type Outlet = Arc<dyn Fn(Event) + Send + Sync>;

/// Executes, undoes and finalises blocks, and picks the moments for snapshots.
pub struct ExecutionWorker {
    ledger: Ledger,
    /// Blocks that follow an activation of other rules are dropped. The replica sees that from the
    /// activation's header, and hands them over again only after a rollback.
    pub(crate) supported_rules: RulesSet,
    /// Proves the ledger's final header.
    finality: Option<Finality>,
    staged: Option<Box<Staged>>,
    schedule: Schedule,
    last_snapshot: Header,
    /// Whether the last checkpoint that it took begins a seal.
    is_checkpoint_sealed: bool,
    /// The floor that the archive worker was last told of.
    floor: Height,
    /// Whether it was told that the ledger has forgotten payment ids.
    has_forgotten_ids: bool,
    /// The accounts that the replica was last told of.
    accounts: usize,
    slowdown: Duration,
    outlet: Option<Outlet>,
    queue: VecDeque<ExecutionWork>,
    upcoming: Lookahead,
    /// A block that counts as still executing until `busy_until`.
    unreported: Option<(Arc<Executed>, TimeState)>,
    busy_until: Duration,
}

impl ExecutionWorker {
    /// `ledger` is fresh from a snapshot.
    pub(crate) fn new(
        ledger: Ledger,
        finality: Option<Finality>,
        supported_rules: RulesSet,
        options: &Options,
    ) -> Self {
        Self {
            last_snapshot: *ledger.final_header(),
            ledger,
            supported_rules,
            finality,
            staged: None,
            is_checkpoint_sealed: false,
            floor: Height(0),
            has_forgotten_ids: false,
            accounts: 0,
            schedule: options.schedule,
            slowdown: options.slowdown,
            queue: VecDeque::new(),
            upcoming: Lookahead::default(),
            outlet: None,
            unreported: None,
            busy_until: Duration::ZERO,
        }
    }

    /// Lets it go on to the next block while the ledger's threads hash the last. Without an outlet
    /// it waits for each result, and so does the same whatever those threads do. Returns whether it will.
    pub fn stream_to(&mut self, outlet: Outlet) -> bool {
        self.outlet = self.slowdown.is_zero().then_some(outlet);
        self.outlet.is_some()
    }

    /// Where its host should announce each block before queueing it, so that other threads can prepare that meanwhile.
    pub fn lookahead(&self) -> Lookahead {
        self.upcoming.clone()
    }

    /// The final state.
    pub fn final_state(&self) -> FinalState<'_> {
        self.ledger.final_state()
    }

    /// Tells the replica of the candidates in the final state. A restored ledger lists the old cluster's until
    /// its first leader's block.
    pub(crate) fn candidates(&self) -> Event {
        let Header { height, term, .. } = *self.ledger.final_header();
        let listed = (term > Term(0)).then(|| self.final_state().roster().candidates());
        Event::Candidates(height, listed.unwrap_or_default())
    }

    /// The proof of its header, which is `None` at genesis.
    pub fn finality(&self) -> Option<&Finality> {
        self.finality.as_ref()
    }

    pub(crate) fn ledger(&mut self) -> &mut Ledger {
        &mut self.ledger
    }

    /// Makes executed blocks final. Returns the jobs that they give the snapshot worker.
    pub(crate) fn finalize(&mut self, blocks: &[FinalBlock]) -> Vec<SnapshotWork> {
        let mut jobs = Vec::new();
        for (index, block) in blocks.iter().enumerate() {
            let (parent, header) = (*self.ledger.final_header(), &block.executed.header);
            let before = self.final_state().globals();
            self.ledger.finalize(header.height);
            let globals = self.final_state().globals_proof();
            let finality = || prove_first(&blocks[index..]);
            if (globals.globals.floor, globals.globals.seal) != (before.floor, before.seal) {
                jobs.push(SnapshotWork::Seals(SealProof { finality: finality(), globals }.into()));
            }
            let (is_due, is_sealed) =
                (self.is_snapshot_due(&parent, header), globals.globals.begins_seal(header.height));
            if is_due || is_sealed && !self.schedule.period.is_zero() {
                self.last_snapshot = *header;
            }
            // Each checkpoint grows while it lives, so none waits behind another. But a sealed one takes the
            // place of one that is not.
            let alive_max = usize::from(is_sealed && !self.is_checkpoint_sealed);
            if (is_due || is_sealed) && self.ledger.checkpoints() <= alive_max {
                self.is_checkpoint_sealed = is_sealed;
                jobs.push(SnapshotWork::Save((self.ledger.checkpoint(), finality()).into()));
            }
        }
        self.note_final(blocks);
        jobs
    }

    /// The final state's globals with their proof, unless that is the genesis.
    pub(crate) fn seal_proof(&self) -> Option<SealProof> {
        let globals = self.final_state().globals_proof();
        Some(SealProof { finality: self.finality.clone()?, globals })
    }

    /// Whether `header` gets a snapshot.
    pub(crate) fn is_snapshot_due(&self, parent: &Header, header: &Header) -> bool {
        self.schedule.is_due([&self.last_snapshot, parent, header], self.final_state().row_count())
    }

    /// Keeps the proof of the last of these blocks, which the ledger has made final.
    pub(crate) fn note_final(&mut self, blocks: &[FinalBlock]) {
        if let Some(last) = blocks.len().checked_sub(1) {
            self.finality = Some(prove_first(&blocks[last..]));
        }
    }

    fn execute(&mut self, block: Block, now: Duration) {
        let upcoming = &self.upcoming;
        if let Some(outlet) = self.outlet.clone() {
            let report = move |executed, time_state| outlet(Event::Executed(executed, time_state));
            _ = self.ledger.apply(block, upcoming, self.supported_rules, report);
        } else {
            let (sender, result) = mpsc::channel();
            let report = move |executed, time_state| _ = sender.send((executed, time_state));
            _ = self.ledger.apply(block, upcoming, self.supported_rules, report);
            self.unreported = result.recv().ok();
            let requests = self.unreported.as_ref().map_or(0, |(block, _)| block.effects.len());
            self.busy_until = now + self.slowdown * requests as u32;
        }
    }

    fn handle(
        &mut self,
        work: ExecutionWork,
        now: Duration,
        out: &mut dyn FnMut(Work),
    ) -> Result<(), Fatal> {
        match work {
            ExecutionWork::Job(ExecutionJob::Execute(block)) => self.execute(block, now),
            ExecutionWork::Job(ExecutionJob::Rollback(height)) => self.ledger.rollback(height),
            ExecutionWork::Job(ExecutionJob::Finalize(blocks)) => {
                for job in self.finalize(&blocks) {
                    let height = self.ledger.final_header().height;
                    out(Work::Archive(ArchiveWork::SyncThen(height, job)));
                }
                self.report_retention(out);
                self.report_growth(out);
            }
            ExecutionWork::Job(ExecutionJob::Install { wanted }) => {
                self.install(wanted)?;
                if wanted {
                    out(Work::Replica(self.candidates()));
                }
                self.report_retention(out);
                self.report_growth(out);
            }
            ExecutionWork::Job(ExecutionJob::ProveGlobals(height)) => {
                if let Some(proof) = self.ledger.globals_proof(height) {
                    out(Work::Replica(Event::GlobalsProved(Box::new(proof))));
                }
            }
            ExecutionWork::Inspect(look) => look(&self.final_state(), self.finality()),
            ExecutionWork::Stage(staged) => self.staged = Some(staged),
        }
        Ok(())
    }

    fn report_retention(&mut self, out: &mut dyn FnMut(Work)) {
        let Globals { floor, payment_ids, .. } = self.final_state().globals();
        if payment_ids.has_forgotten() && !std::mem::replace(&mut self.has_forgotten_ids, true) {
            out(Work::Archive(ArchiveWork::IdsForgotten));
        }
        if floor > std::mem::replace(&mut self.floor, floor) {
            out(Work::Archive(ArchiveWork::Job(ArchiveJob::RaiseFloor(floor))));
        }
    }

    fn report_growth(&mut self, out: &mut dyn FnMut(Work)) {
        let accounts = self.final_state().account_count();
        if accounts >= self.accounts + ACCOUNTS_STEP {
            self.accounts = accounts;
            out(Work::Replica(Event::Accounts(accounts as u64)));
        }
    }

    fn install(&mut self, wanted: bool) -> Result<(), Fatal> {
        let staged = self.staged.take();
        if wanted {
            let Staged { load, finality } =
                *staged.expect("a snapshot is staged before it is reported");
            // The machine need not have room for two states. No job sees the empty one: if the load fails, the
            // node stops.
            self.ledger =
                Ledger::genesis(Genesis::default(), Default::default()).expect("it is empty");
            self.ledger = load()?;
            tracing::info!(height = %finality.header.height, "loaded the fetched snapshot");
            (self.last_snapshot, self.finality) = (finality.header, Some(finality));
        }
        Ok(())
    }

    /// A finalization overtakes the later blocks that wait. Otherwise a replica that is behind would keep the
    /// results and undo records of its whole backlog.
    fn enqueue(&mut self, job: ExecutionWork) {
        let mut position = self.queue.len();
        if let ExecutionWork::Job(ExecutionJob::Finalize(blocks)) = &job {
            let last = blocks.last().map(|it| it.executed.header.height);
            let is_later = |it: &&_| block_of(it).is_some_and(|it| Some(it.id.height) > last);
            position -= self.queue.iter().rev().take_while(is_later).count();
        }
        self.queue.insert(position, job);
    }

    /// Forgets the queued blocks that a rollback to this height would only undo.
    fn skip_above(&mut self, height: Height) {
        self.queue.retain(|job| block_of(job).is_none_or(|it| it.id.height <= height));
    }
}

fn block_of(job: &ExecutionWork) -> Option<&Block> {
    match job {
        ExecutionWork::Job(ExecutionJob::Execute(block)) => Some(block),
        _ => None,
    }
}

/// The chain from the first of these blocks to the nearest certificate.
fn prove_first(blocks: &[FinalBlock]) -> Finality {
    let mut certificates = blocks.iter().map(|block| &block.certificate).enumerate();
    let (last, certificate) = certificates
        .find_map(|(index, certificate)| Some((index, certificate.clone()?)))
        .expect("the last block carries a certificate");
    let descendants = blocks[1..=last].iter().map(|block| block.executed.header).collect();
    Finality { header: blocks[0].executed.header, descendants, certificate }
}

impl Worker for ExecutionWorker {
    type Job = ExecutionWork;

    fn run(
        &mut self,
        now: Duration,
        jobs: Vec<ExecutionWork>,
        out: &mut dyn FnMut(Work),
    ) -> Result<Option<Duration>, Fatal> {
        for job in jobs {
            if let ExecutionWork::Job(ExecutionJob::Rollback(height)) = job {
                self.skip_above(height);
            }
            self.enqueue(job);
        }
        let mut bytes = 0;
        while now >= self.busy_until {
            if let Some((executed, time_state)) = self.unreported.take() {
                out(Work::Replica(Event::Executed(executed, time_state)));
            }
            if bytes >= ROUND_BYTES_MAX && self.queue.front().and_then(block_of).is_some() {
                return Ok(Some(now));
            }
            let Some(job) = self.queue.pop_front() else { return Ok(None) };
            bytes += block_of(&job).map_or(0, |block| block.bytes.len());
            self.handle(job, now, out)?;
        }
        Ok(Some(self.busy_until))
    }
}
