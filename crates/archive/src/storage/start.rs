//! Where the archive begins. That is recorded, so that the loss of its first packs cannot go unnoticed.

use anyhow::Result;
use kestrel_types::{Height, Term};

use super::{
    Archive, Loss,
    copies::{numbers, object},
};

pub(super) const START: &str = "start";

fn stem(height: Height) -> String {
    format!("{START}/{height:013}")
}

impl Archive {
    /// The height of the archive's first block in this timeline.
    pub(crate) fn first(&self) -> Result<Option<Height>> {
        let height = |name: String| match numbers(&name) {
            Some([height, term]) => self.timeline.descends_from(Term(term)).then_some(height),
            None => numbers(&name).map(|[height]| height),
        };
        Ok(self.list(START)?.objects.into_keys().filter_map(height).min().map(Height))
    }

    /// Records where the archive begins.
    pub(crate) fn begin_at(&self, height: Height) -> Result<()> {
        self.copies.put(&stem(height), &height).map(drop)
    }

    /// Records a lower start for this timeline and its descendants.
    pub(crate) fn lower_start(&self, height: Height) -> Result<()> {
        let stem = format!("{START}/{height:013}-{}", self.timeline.first_term);
        self.copies.put(&stem, &height).map(drop)
    }

    /// Makes the record cover all that the archive holds, and returns it. There is none only if it holds nothing.
    pub(crate) fn repair_start(&self) -> Result<Option<Height>> {
        // The record is written before the first pack, so it is read after that.
        let (lowest, recorded) = (self.lowest_held()?, self.first()?);
        match (lowest, recorded) {
            (Some(lowest), None) => {
                // A store may list a new object late, so only a failed read shows that the record is lost.
                let (name, _) = object(&stem(lowest), &lowest);
                if lowest > Height(1) && self.read_record::<Height>(&name)?.is_none() {
                    self.raise(&Loss::Start(lowest).alarm())?;
                }
                self.begin_at(lowest)?;
            }
            (Some(lowest), Some(recorded)) if lowest < recorded => self.lower_start(lowest)?,
            _ => return Ok(recorded),
        }
        Ok(lowest)
    }

    /// The lowest block that a pack holds, or that follows a snapshot.
    pub(crate) fn lowest_held(&self) -> Result<Option<Height>> {
        let above_snapshot = self.snapshot_from(Height(0))?.map(|it| it.height.next());
        for directory in self.directories_from(Height(0))? {
            if let Some(pack) = self.packs_in(directory?)?.first() {
                return Ok(above_snapshot.into_iter().chain([pack.first]).min());
            }
        }
        Ok(above_snapshot)
    }
}
