//! The archive's records of recoveries and of changes of the voters.
//!
//! The cluster and its profile hold the same facts, so readers can do without a lost record, and it can be
//! written again.

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
use kestrel_types::{ClusterKeys, Handover, Height, Identity, KeyId, Term, Timeline, Verifier};
use serde::de::DeserializeOwned;

use super::{
    Archive, CLUSTER, Lost, alarms, copies::numbers, first_snapshot::FIRST_SNAPSHOT, start,
};

const HANDOVERS: &str = "handovers";
const TIMELINES: &str = "timelines";
const WRITERS: &str = "writers";

impl Archive {
    /// A record, or `None` if no copy of it is sound.
    pub(super) fn read_record<T: DeserializeOwned>(&self, name: &str) -> Result<Option<T>> {
        match self.copies.get(name) {
            Err(error) if error.is::<Lost>() => Ok(None),
            record => record.map(Some),
        }
    }

    /// The records of a directory, by their names.
    pub(super) fn read_records<T: DeserializeOwned>(
        &self,
        directory: &str,
    ) -> Result<BTreeMap<String, Option<T>>> {
        let names = self.list(directory)?.objects.into_keys();
        names.map(|name| self.read_record(&name).map(|record| (name, record))).collect()
    }

    /// Does without a record that is damaged in every copy. A timeline or a handover stays unrepaired until
    /// it is [written again](Self::rewrite_lost_records).
    pub(super) fn replace_damaged_record(&self, name: &str) -> Result<()> {
        let stem = name.rsplit_once('.').map_or(name, |(stem, _)| stem);
        let height = numbers(name).map(|[it]| it).or(numbers(name).map(|[it, _]| it)).map(Height);
        match (stem.split('/').next(), height) {
            (Some(CLUSTER | WRITERS), _) => self.copies.put(stem, &self.cluster).map(drop),
            (Some(start::START | FIRST_SNAPSHOT), Some(height)) => {
                self.copies.put(stem, &height).map(drop)
            }
            (Some(alarms::ALARMS), _) => self.replace_damaged_alarm(name),
            // Its alarm stands again.
            (Some(alarms::RESOLVED), _) => self.copies.set_aside(name),
            _ => Ok(()),
        }
    }

    /// Records that this key's [mark](Identity::archive_mark) in the ledger stands for this archive.
    pub(crate) fn note_writer(&self, key: Identity) -> Result<()> {
        self.copies.put(&format!("{WRITERS}/{}", key.floor_client()), &self.cluster).map(drop)
    }

    /// The keys whose marks stand for it, each by its [`Identity::floor_client`]. Releases before 0.5.0 record none.
    pub fn writers(&self) -> Result<Vec<KeyId>> {
        let ids = self.list(WRITERS)?.objects.into_keys().filter_map(|name| numbers(&name));
        Ok(ids.filter_map(|[id]| id.try_into().ok().map(KeyId)).collect())
    }

    /// Every timeline that the archive has followed and has a record of, in that order.
    pub fn timelines(&self) -> Result<Vec<Timeline>> {
        let recorded = self.read_records(TIMELINES)?.into_values().flatten();
        Ok([Timeline::default()].into_iter().chain(recorded).collect())
    }

    /// The same timelines, each by the number of recoveries before it. The archiver may have missed some.
    pub fn timelines_by_recoveries(&self) -> Result<BTreeMap<usize, Timeline>> {
        let mut numbered = BTreeMap::new();
        for timeline in self.timelines()? {
            let next = numbered.last_key_value().map_or(0, |(last, _)| last + 1);
            numbered.insert(timeline.branch_points.len().max(next), timeline);
        }
        Ok(numbered)
    }

    /// The same archive, as an earlier timeline left it. That includes what a recovery gave up.
    #[must_use]
    pub fn in_timeline(self, timeline: Timeline) -> Self {
        Self { timeline, is_timeline_named: true, ..self }
    }

    /// The same archive in the timeline of its newest blocks, unless one was named. If the record of that
    /// timeline is lost, the profile must supply it.
    pub(crate) fn in_timeline_of_blocks(self, keys: &ClusterKeys) -> Result<Self> {
        if self.is_timeline_named {
            return Ok(self);
        }
        let timeline = keys.timeline.clone().unwrap_or_default();
        let unrecorded = timeline
            .branch_points
            .last()
            .filter(|_| timeline.first_term > self.timeline.first_term);
        let snapshot = self.newest_snapshot()?.map_or(Height(0), |it| it.height);
        let mut newest = Term(0);
        for directory in
            self.directories_from(unrecorded.map_or(snapshot, |it| it.height.min(snapshot)))?
        {
            let packs = self.all_packs_in(directory?)?;
            newest = packs.iter().map(|it| it.last.term.timeline()).fold(newest, Term::max);
        }
        // A record is written before the timeline's first pack, so it is read after that.
        if self.timelines()?.iter().any(|it| it.first_term >= newest) {
            return Ok(self);
        }
        ensure!(
            timeline.descends_from(newest),
            "the archive holds blocks from after a recovery, but has lost the record of that recovery: name \
             its other copies too, or use the profile that `kestrel recover` wrote"
        );
        Ok(Self { timeline, ..self })
    }

    /// Goes on in the timeline that a recovery has begun.
    pub(crate) fn enter(&mut self, timeline: Timeline) -> Result<()> {
        ensure!(
            !self.timelines()?.contains(&timeline),
            "the replica that answered is in a timeline that a recovery has ended: stop it"
        );
        self.copy_kept_blocks(&timeline)?;
        self.write_timeline(&timeline)?;
        self.timeline = timeline;
        Ok(())
    }

    /// Records a timeline as the newest.
    fn write_timeline(&self, timeline: &Timeline) -> Result<()> {
        let records = self.read_records::<Timeline>(TIMELINES)?;
        let sound = records.iter().filter(|(_, record)| record.is_some());
        let [last] = sound.filter_map(|(name, _)| numbers(name)).max().unwrap_or([0]);
        self.copies.put(&format!("{TIMELINES}/{:06}", last + 1), timeline).map(drop)
    }

    /// Keeps the proof of a change of the voters. It must come before any block that the new ones signed.
    pub(crate) fn write_handover(&self, handover: &Handover) -> Result<String> {
        self.copies.put(&format!("{HANDOVERS}/{:06}", handover.header.epoch.0), handover)
    }

    /// Writes the records of its cluster, its timeline and these keys' handovers again, if every copy has lost them.
    pub(crate) fn rewrite_lost_records(&self, keys: &ClusterKeys) -> Result<()> {
        if self.list(CLUSTER)?.objects.is_empty() {
            self.copies.put(&format!("{CLUSTER}/{}", self.cluster.0), &self.cluster)?;
        }
        if self.timelines()?.iter().all(|it| it.first_term < self.timeline.first_term) {
            self.write_timeline(&self.timeline)?;
            tracing::warn!("wrote the lost record of the timeline again");
        }
        let records = self.read_records::<Handover>(HANDOVERS)?;
        for handover in
            keys.handovers().iter().filter(|it| self.timeline.admits_final(&it.finality()))
        {
            let is_held = records.values().flatten().any(|it| it.header == handover.header);
            let written = (!is_held).then(|| self.write_handover(handover)).transpose()?;
            // A record with other signatures has another name.
            for (name, _) in records.iter().filter(|(_, record)| record.is_none()) {
                if numbers(name) == Some([handover.header.epoch.0])
                    && Some(name) != written.as_ref()
                {
                    self.copies.set_aside(name)?;
                }
            }
        }
        Ok(())
    }

    /// The profile's keys, with those of the later epochs of the archive's timeline, up to any lost record.
    pub(crate) fn extend(&self, mut keys: ClusterKeys) -> Result<ClusterKeys> {
        let timeline = keys.timeline.take();
        for (name, record) in self.read_records::<Handover>(HANDOVERS)? {
            if let Some(handover) = record.filter(|it| it.header.epoch <= keys.epoch())
                && self.timeline.admits_final(&handover.finality())
            {
                keys.extend(handover)
                    .with_context(|| format!("{name} does not follow from the profile"))?;
            }
        }
        keys.timeline = timeline;
        Ok(keys)
    }

    /// The names of the small objects that say how to read the others.
    pub(crate) fn records(&self) -> Result<Vec<String>> {
        let mut names = Vec::new();
        for directory in [
            CLUSTER,
            WRITERS,
            start::START,
            FIRST_SNAPSHOT,
            HANDOVERS,
            TIMELINES,
            alarms::ALARMS,
            alarms::RESOLVED,
        ] {
            names.extend(self.list(directory)?.objects.into_keys());
        }
        Ok(names)
    }
}
