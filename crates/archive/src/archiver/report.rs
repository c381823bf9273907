//! What the archiver says of itself, at `/status` and `/metrics`.

use std::{
    net::TcpListener,
    sync::Arc,
    time::{Duration, Instant, UNIX_EPOCH},
};

use anyhow::Result;
use axum::{Json, Router, extract::State, http::header::CONTENT_TYPE, routing::get};
use kestrel_types::{ClusterId, Header, Height, Timestamp};
use parking_lot::Mutex;
use prometheus_client::{encoding::text, metrics::gauge::ConstGauge, registry::Registry};
use serde::{Deserialize, Serialize};

use super::execute::Executed;
use crate::{Alarm, RUNTIME, storage::Copies};

/// Even an idle ledger makes a block each minute. `deploy/alerts.yml` has the same figure.
const LAG_MAX: Duration = Duration::from_mins(5);

/// How the archiver is doing.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Report {
    /// The cluster that it follows.
    pub cluster: ClusterId,
    /// The archive is whole up to this block.
    pub archived_height: Height,
    /// The time of that block.
    pub archived_time_us: Timestamp,
    /// How long ago that was, by the archiver's clock. The ledger's date may be ahead of that clock, so this
    /// is at least the time since a pack was last stored.
    pub lag_seconds: u64,
    /// The last block that it has executed and stored, unless it is not executing.
    pub executed_height: Option<Height>,
    /// The height of the archive's newest snapshot.
    pub snapshot_height: Option<Height>,
    /// The height of the newest state that a seal in the executed blocks proves.
    pub sealed_height: Option<Height>,
    /// The first block that the replicas must keep.
    pub floor: Height,
    /// Why retention cannot raise the floor, if it is set and cannot.
    pub floor_obstacle: Option<String>,
    /// The findings that the operator has not resolved.
    pub alarms: Vec<String>,
    /// What is wrong with each location whose last write failed.
    pub failing_copies: Vec<String>,
    /// Whether a location may lack objects, because it was replaced, has failed or has not been checked.
    pub is_incomplete: bool,
    /// Why the copies could not be checked or completed.
    pub scrub_error: Option<String>,
    /// Where the rereading of old objects has come to, once it has begun.
    pub scrub_height: Option<Height>,
    /// How many copies of objects it has replaced.
    pub repaired: u64,
    /// The last failure, unless a pack has been stored since.
    pub error: Option<String>,
}

impl Report {
    /// What the operator must look into, as sentences.
    pub fn problems(&self) -> Vec<String> {
        let alarms = self.alarms.iter().map(|it| format!("ALARM: {it}."));
        let lag = (self.lag_seconds > LAG_MAX.as_secs()).then(|| match self.archived_height {
            Height(0) => "The archive holds no block yet.".into(),
            _ => format!("The archive is {} minutes behind.", self.lag_seconds / 60),
        });
        let error = self.error.iter().map(|it| format!("The archiver is held up: {it}."));
        let copies = self.failing_copies.iter().map(|it| format!("A copy is failing: {it}."));
        let filling = self.is_incomplete.then(|| {
            "A copy of the archive is incomplete, or has not been checked yet. Replace no other until \
             it has been filled."
                .into()
        });
        let scrub = self.scrub_error.iter().map(|it| format!("The scrub is held up: {it}."));
        let floor = self.floor_obstacle.iter().map(|it| format!("The floor cannot rise: {it}."));
        let state = self.snapshot_height.is_none().then(|| {
            "The archive has no snapshot yet, so it cannot be audited or restored.".into()
        });
        alarms
            .chain(lag)
            .chain(state)
            .chain(error)
            .chain(copies)
            .chain(filling)
            .chain(scrub)
            .chain(floor)
            .collect()
    }

    fn metrics(&self) -> String {
        let mut registry = Registry::with_prefix("kestrel_archive");
        for (name, help, value) in [
            ("height", "The archive is whole up to this block", self.archived_height.0),
            ("lag_seconds", "The age of the archive's last block", self.lag_seconds),
            (
                "executing",
                "Whether it executes the blocks that it stores",
                self.executed_height.is_some().into(),
            ),
            ("floor", "The first block that the replicas must keep", self.floor.0),
            (
                "floor_blocked",
                "Whether retention cannot raise the floor",
                self.floor_obstacle.is_some().into(),
            ),
            ("alarms", "Findings that the operator has not resolved", self.alarms.len() as u64),
            (
                "failing_copies",
                "Locations whose last write failed",
                self.failing_copies.len() as u64,
            ),
            ("incomplete", "Whether a location may still lack objects", self.is_incomplete.into()),
            (
                "scrub_height",
                "Where the rereading has come to",
                self.scrub_height.unwrap_or_default().0,
            ),
            ("repaired_objects", "Copies of objects replaced since the start", self.repaired),
        ] {
            registry.register(name, help, ConstGauge::new(value));
        }
        let mut page = String::new();
        text::encode(&mut page, &registry).expect("writing to memory cannot fail");
        page
    }
}

/// The report, as the stages keep it.
pub(super) struct Progress {
    pub(super) copies: Arc<Copies>,
    report: Mutex<Report>,
    snapshot_bytes: Mutex<u64>,
    /// As of the last block that it has executed and stored.
    pub(super) has_company: Mutex<bool>,
    /// When a pack was last stored, or else when the archiver started.
    stored_at: Mutex<Instant>,
    /// [`Copies::flaws`], when a scrub showed every location to hold every object, unless one has failed since.
    flaws_fixed: Mutex<Option<u64>>,
}

impl Progress {
    pub(super) fn new(copies: Arc<Copies>, cluster: ClusterId) -> Self {
        let report = Report { cluster, ..Report::default() }.into();
        let (snapshot_bytes, has_company, flaws_fixed) = Default::default();
        Self {
            copies,
            report,
            snapshot_bytes,
            has_company,
            stored_at: Instant::now().into(),
            flaws_fixed,
        }
    }

    pub(super) fn report(&self) -> Report {
        let report = self.report.lock().clone();
        let archived_at = UNIX_EPOCH + Duration::from_micros(report.archived_time_us.0);
        let lag_seconds = archived_at
            .elapsed()
            .unwrap_or_default()
            .max(self.stored_at.lock().elapsed())
            .as_secs();
        let (failing_copies, repaired) = (self.copies.failures(), self.copies.repaired());
        let is_incomplete = self.is_incomplete();
        Report { lag_seconds, failing_copies, is_incomplete, repaired, ..report }
    }

    pub(super) fn is_incomplete(&self) -> bool {
        Some(self.copies.flaws()) != *self.flaws_fixed.lock()
            || !self.copies.unrepaired().is_empty()
    }

    pub(super) fn note_complete(&self, flaws: u64) {
        *self.flaws_fixed.lock() = Some(flaws);
        self.report.lock().scrub_error = None;
    }

    /// Counts the copies as incomplete until the next scrub that finds them whole.
    pub(super) fn note_incomplete(&self, error: Option<&anyhow::Error>) {
        let error = error.map(|it| format!("{it:#}"));
        let before = std::mem::replace(&mut self.report.lock().scrub_error, error.clone());
        if let Some(new) = error.as_ref().filter(|_| error != before) {
            tracing::warn!("the scrub is held up: {new}");
        }
        *self.flaws_fixed.lock() = None;
    }

    pub(super) fn note_reread(&self, height: Height) {
        self.report.lock().scrub_height = Some(height);
    }

    pub(super) fn archived(&self) -> Height {
        self.report.lock().archived_height
    }

    pub(super) fn snapshot_bytes(&self) -> u64 {
        *self.snapshot_bytes.lock()
    }

    /// Forgets the last session's heights, which a recovery may have undone.
    pub(super) fn resume(&self, tip: Option<Header>) {
        let (mut report, tip) = (self.report.lock(), tip.unwrap_or_default());
        (report.archived_height, report.archived_time_us) = (tip.height, tip.time);
        (report.executed_height, report.snapshot_height, report.floor) = (None, None, Height(1));
        report.sealed_height = None;
    }

    pub(super) fn note_archived(&self, last: &Header) {
        *self.stored_at.lock() = Instant::now();
        let mut report = self.report.lock();
        (report.archived_height, report.archived_time_us, report.error) =
            (last.height, last.time, None);
    }

    pub(super) fn note_executed(&self, executed: Option<Executed>) {
        executed.inspect(|it| *self.has_company.lock() = it.has_company);
        let mut report = self.report.lock();
        report.executed_height = executed.map(|it| it.height);
        report.sealed_height = executed.and_then(|it| it.sealed);
        report.floor = executed.map_or(report.floor, |it| it.floor.max(report.floor));
    }

    pub(super) fn note_snapshot(&self, height: Height, bytes: u64) {
        (self.report.lock().snapshot_height, *self.snapshot_bytes.lock()) = (Some(height), bytes);
    }

    pub(super) fn note_floor(&self, floor: Height, obstacle: Option<&anyhow::Error>) {
        let (mut report, obstacle) = (self.report.lock(), obstacle.map(|it| format!("{it:#}")));
        if let Some(new) = obstacle.as_ref().filter(|_| obstacle != report.floor_obstacle) {
            tracing::warn!("the floor cannot rise: {new}");
        }
        (report.floor, report.floor_obstacle) = (report.floor.max(floor), obstacle);
    }

    pub(super) fn set_alarms(&self, alarms: &[Alarm]) {
        self.report.lock().alarms = alarms.iter().map(Alarm::to_string).collect();
    }

    pub(super) fn note_error(&self, error: &anyhow::Error) {
        tracing::warn!("{error:#}. Trying again");
        self.report.lock().error = Some(format!("{error:#}"));
    }
}

pub(super) fn serve(progress: Arc<Progress>, listener: TcpListener) -> Result<()> {
    type Shared = State<Arc<Progress>>;
    let format = [(CONTENT_TYPE, "application/openmetrics-text; version=1.0.0; charset=utf-8")];
    let routes = Router::new()
        .route("/healthz", get(async || "ok\n"))
        .route("/status", get(async |State(it): Shared| Json(it.report())))
        .route("/metrics", get(async |State(it): Shared| (format, it.report().metrics())))
        .with_state(progress);
    listener.set_nonblocking(true)?;
    let listener = RUNTIME.block_on(async { tokio::net::TcpListener::from_std(listener) })?;
    RUNTIME.spawn(axum::serve(listener, routes).into_future());
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Location;

    #[test]
    fn a_stalled_archive_lags_although_the_ledgers_date_is_ahead() -> Result<()> {
        let home = tempfile::tempdir()?;
        let copies = Copies::new(vec![Location::open(home.path().to_str().unwrap())?])?;
        let progress = Progress::new(Arc::new(copies), ClusterId::default());
        let tomorrow = UNIX_EPOCH.elapsed()? + Duration::from_hours(24);
        let time = Timestamp(tomorrow.as_micros() as u64);
        progress.note_archived(&Header { height: Height(1), time, ..Header::default() });
        let is_behind = || progress.report().problems().iter().any(|it| it.contains("behind"));
        assert!(!is_behind());
        *progress.stored_at.lock() -= 2 * LAG_MAX;
        assert!(is_behind());
        Ok(())
    }
}
