//! A recovery may lose a refusal. Were the instruction then sent again, it could settle beside its replacement.
//!
//! A sender keeps no state, so it cannot name the timeline of an earlier attempt. But no attempt is older than its
//! instruction. See `journal/decisions/instructions-from-before-a-recovery.md`.

use jiff::Timestamp;
use kestrel_client::{Client, Error};
use kestrel_types::{Header, Height, TimelineId};

use super::{Run, age, enquire::Lookup, floor::first_retained};

/// When a timeline began, unless that is past retention.
#[derive(Default)]
pub(super) struct LastRecovery(tokio::sync::Mutex<Option<(TimelineId, Option<Timestamp>)>>);

impl LastRecovery {
    async fn of(&self, client: &Client, timeline: TimelineId) -> Result<Option<Timestamp>, Error> {
        let mut known = self.0.lock().await;
        if let Some((_, began)) = known.filter(|(of, _)| *of == timeline) {
            return Ok(began);
        }
        Ok(known.insert((timeline, Box::pin(beginning(client, timeline)).await?)).1)
    }
}

/// The date of the timeline's first block, which is found by bisection.
async fn beginning(client: &Client, timeline: TimelineId) -> Result<Option<Timestamp>, Error> {
    let is_within = |it: &Header| TimelineId::of(it.cluster, it.term) == timeline;
    let (first, (mut within, _)) = (first_retained(client).await?, client.header(None).await?);
    if !is_within(&within) {
        return Err(Error::Recovered);
    } else if is_within(&first) && first.height > Height(1) {
        return Ok(None);
    }
    let mut before = first.height.previous();
    while before.next() < within.height {
        let middle = Height(before.0.midpoint(within.height.0));
        match client.header(Some(middle)).await {
            Ok((header, _)) if is_within(&header) => within = header,
            Ok(_) | Err(Error::TooOld) => before = middle,
            Err(error) => return Err(error),
        }
    }
    Ok(Some(age::time(within.time)))
}

impl Run<'_> {
    /// The rows that are not recorded, if the file may have been sent before a recovery that its sender has not named.
    pub(super) async fn unreconciled_rows(&self) -> Result<Vec<usize>, Error> {
        let (file, timeline) = (self.file, self.timeline);
        if timeline == TimelineId::FIRST
            || file.after_recovery == Some(timeline)
            || file.items[0].action.money().is_none()
        {
            return Ok(Vec::new());
        }
        let began = self.common.recovery.of(self.client, timeline).await?;
        if began.is_none() || file.instructed() > began {
            return Ok(Vec::new());
        }
        Lookup::new(self.client, self.common).catch_up().await?;
        // An offer whose time is up is only refused again.
        let rows = || (0..file.items.len()).filter(|at| !self.is_late(*at));
        let recorded = self.find_many(self.ids_of(rows()), true).await?;
        Ok(rows().filter(|at| !recorded.contains_key(at)).collect())
    }
}
