//! Alarms are kept in the archive, so that they outlive the archiver and bind every other one.

use std::time::UNIX_EPOCH;

use anyhow::{Result, ensure};
use kestrel_store::history::StoredBlock;
use kestrel_types::{Finality, Height, Timestamp};
use serde::{Deserialize, Serialize};

use super::Archive;

pub(super) const ALARMS: &str = "alarms";
pub(super) const RESOLVED: &str = "resolved";

/// What the archiver has found.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum AlarmKind {
    /// The archiver's build does not reproduce a block that a majority certified.
    WrongResult,
    /// The cluster no longer has a block that it certified, and no recovery explains that.
    Fork,
    /// Every copy of a part of the archive is damaged or missing, and the cluster cannot replace it.
    Loss,
}

/// A finding that freezes the floor until the operator resolves it.
#[derive(Clone, Debug, Serialize, Deserialize, thiserror::Error)]
#[error("{summary}")]
pub struct Alarm {
    /// What was found.
    pub kind: AlarmKind,
    /// Where it was found.
    pub height: Height,
    /// When, by the archiver's clock. An alarm that is raised again is thereby a new one.
    pub raised_at: Timestamp,
    /// The finding in words.
    pub summary: String,
    /// For a wrong result, the certified block and then the archiver's own version of it.
    pub blocks: Vec<StoredBlock>,
    /// For a fork, the cluster's certified header that conflicts with the archive's.
    pub conflicting: Option<Finality>,
}

#[derive(Serialize, Deserialize)]
struct Resolution {
    /// The name of the alarm's object.
    alarm: String,
    is_accepted: bool,
}

impl Alarm {
    pub(crate) fn new(kind: AlarmKind, height: Height, summary: String) -> Self {
        let raised_at = Timestamp(UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64);
        Self { kind, height, raised_at, summary, blocks: Vec::new(), conflicting: None }
    }
}

impl Archive {
    /// The alarms that the operator has not resolved.
    pub fn alarms(&self) -> Result<Vec<Alarm>> {
        self.unresolved()?.iter().map(|name| self.read_alarm(name)).collect()
    }

    /// An alarm whose record is damaged still stands, although its finding is unknown.
    fn read_alarm(&self, name: &str) -> Result<Alarm> {
        Ok(self.read_record(name)?.unwrap_or_else(|| {
            let [height] = super::copies::numbers(name).unwrap_or_default();
            let summary = format!(
                "every copy of the archive has lost the record of an alarm at height {height}"
            );
            Alarm::new(AlarmKind::Loss, Height(height), summary)
        }))
    }

    /// Sets a damaged record aside. If its alarm stands, a sound record takes its place first.
    pub(super) fn replace_damaged_alarm(&self, name: &str) -> Result<()> {
        if self.unresolved()?.iter().any(|it| it == name) {
            self.write_alarm(&self.read_alarm(name)?)?;
        }
        self.copies.set_aside(name)
    }

    fn write_alarm(&self, alarm: &Alarm) -> Result<()> {
        self.copies.put(&format!("{ALARMS}/{:013}", alarm.height), alarm).map(drop)
    }

    /// The findings that the operator has decided to live with.
    pub(crate) fn accepted(&self) -> Result<Vec<Alarm>> {
        let accepted = self.resolutions()?.into_iter().filter(|it| it.is_accepted);
        accepted.filter_map(|it| self.read_record(&it.alarm).transpose()).collect()
    }

    /// Records an alarm, unless the same finding already stands or has been accepted.
    pub(crate) fn raise(&self, alarm: &Alarm) -> Result<()> {
        let is_here = |it: &Alarm| (it.kind, it.height) == (alarm.kind, alarm.height);
        // A loss that has grown begins at the same height, but the operator has not accepted it.
        let is_same =
            |it: &Alarm| is_here(it) && (it.kind != AlarmKind::Loss || it.summary == alarm.summary);
        if !self.alarms()?.iter().any(is_here) && !self.accepted()?.iter().any(is_same) {
            tracing::error!("ALARM: {alarm}. The floor is frozen");
            self.write_alarm(alarm)?;
        }
        Ok(())
    }

    /// Ends the alarms at this height, and keeps their evidence. The archiver then checks again, unless
    /// the finding `is_accepted`.
    pub fn resolve(&self, height: Height, is_accepted: bool) -> Result<()> {
        let mut names = self.unresolved()?;
        names.retain(|name| super::copies::numbers(name) == Some([height.0]));
        ensure!(!names.is_empty(), "no alarm stands at height {height}");
        if !is_accepted {
            self.take_back_snapshot(height)?;
        }
        for alarm in names {
            ensure!(
                !is_accepted || self.read_alarm(&alarm)?.kind != AlarmKind::Fork,
                "an archive cannot go on across a fork: restore from it, or start a new one"
            );
            let resolution = Resolution { alarm, is_accepted };
            self.copies.put(&format!("{RESOLVED}/{height:013}"), &resolution)?;
        }
        Ok(())
    }

    fn resolutions(&self) -> Result<Vec<Resolution>> {
        Ok(self.read_records(RESOLVED)?.into_values().flatten().collect())
    }

    fn unresolved(&self) -> Result<Vec<String>> {
        let (resolutions, names) = (self.resolutions()?, self.list(ALARMS)?.objects.into_keys());
        Ok(names.filter(|name| resolutions.iter().all(|it| it.alarm != *name)).collect())
    }
}
