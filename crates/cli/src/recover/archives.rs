//! What the archives hold. It may be more than any disk that is left.

use std::thread;

use anyhow::Result;
use kestrel_archive::Reader;
use kestrel_types::{BlockId, Timeline};

use super::{Args, Replicas, kept_for_sure, plan::Disk};
use crate::{
    archive::{self, register},
    backup::{coverage::Coverage, old_disks::holds_requests},
    layout::Layout,
};

const UNNAMED: &str = "\n\nAn archiver has followed this ledger, and its archive may hold more than these disks. \
    Name it with --archive LOCATION. To give it up unread instead, name it with --without-archive LOCATION.";

impl Replicas {
    /// A paragraph for each copy of an archive that holds requests which `onward` would not inherit, or may,
    /// unless the operator has given it up.
    pub(super) async fn archive_advice(
        &self,
        disks: &[Disk],
        onward: &Timeline,
        args: &Args,
    ) -> Result<String> {
        let names =
            register::read(&Layout(args.dir.clone()), &args.archive, &args.without_archive)?;
        if names.is_empty() && args.without_archive.is_empty() && self.is_archived(disks).await? {
            return Ok(UNNAMED.into());
        }
        let paragraph = |name: &String| match self.last_lost(name, disks, onward) {
            Ok(None) => String::new(),
            Ok(Some(what)) => format!(
                "\n\nThe archive in {name} holds {what}: that is MORE THAN THIS \
                 RECOVERY would keep. To keep them, make a new cluster of it with `kestrel restore`: see \
                 docs/backup.md. To give them up instead, add --without-archive {name}"
            ),
            Err(error) => format!(
                "\n\nThe archive in {name} cannot be read ({error:#}), and may hold more than these disks. \
                 Make it readable if you can. Otherwise add --without-archive {name}"
            ),
        };
        // An archive is read on a runtime of its own, which this thread cannot enter.
        let read = || names.iter().map(paragraph).collect();
        Ok(thread::scope(|scope| scope.spawn(read).join()).expect("reading does not panic"))
    }

    /// Whether the disk that is final furthest has an archiver's mark.
    async fn is_archived(&self, disks: &[Disk]) -> Result<bool> {
        let furthest = disks
            .iter()
            .max_by_key(|it| (it.final_term, it.final_height))
            .expect("there are voters");
        Ok(self.read_state(furthest.replica, &[]).await?.is_archived())
    }

    /// Names the archive's requests that `onward` would be the first to give up, or the state that may hold some.
    fn last_lost(&self, name: &str, disks: &[Disk], onward: &Timeline) -> Result<Option<String>> {
        let keys = self.profile.keys();
        let reader = Reader::open(archive::open(&[name.into()], keys.cluster)?, keys)?;
        // A timeline in which nothing is final may be that of an interrupted run of this recovery.
        let has_served = |it: &&Disk| it.final_term >= it.timeline.first_term;
        let earlier =
            disks.iter().filter(has_served).map(|it| &it.timeline).chain(&self.profile.timeline);
        let was_given_up =
            |id: BlockId| earlier.clone().any(|it| it.first_term > id.term && !it.admits(id));
        let end = onward.branch_points.last().map_or(kept_for_sure(disks), |it| it.height);
        let mut coverage = Coverage::default();
        for stored in reader.blocks_from_end() {
            let stored = stored?;
            let id = stored.header.id();
            let is_kept = onward.admits(id) && id.height <= end;
            if is_kept && id.height <= kept_for_sure(disks) {
                break;
            } else if !is_kept && !was_given_up(id) {
                if holds_requests(&stored)? {
                    return Ok(Some(format!("requests up to height {}", id.height)));
                }
                coverage.note_read(id.height);
            }
        }
        let unread = coverage.unread_after(end);
        Ok(unread.map(|it| {
            format!(
                "the state after blocks {} to {}, with any requests of theirs",
                it.start(),
                it.end()
            )
        }))
    }
}
