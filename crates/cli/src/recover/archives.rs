//! What the archives hold. It may be more than any disk that is left.

use std::thread;

use anyhow::Result;
use kestrel_archive::Reader;
use kestrel_types::{BlockId, Height, KeyId, Timeline};

use super::{Args, Replicas, kept_for_sure, plan::Disk};
use crate::{
    archive::{
        self,
        marks::{Marks, Writers, name_archiver},
        register,
    },
    backup::{coverage::Coverage, old_disks::holds_requests},
    layout::Layout,
    revocations::parse_ids,
};

const UNNAMED: &str = "\n\nAn archiver has followed this ledger, and its archive may hold more than these disks. \
    Name it with --archive LOCATION. To give it up unread instead, name it with --without-archive LOCATION. \
    A mark whose client the operator has retired counts too.";

impl Replicas {
    /// A paragraph for each copy of an archive that holds requests which `onward` would not inherit, or may,
    /// unless the operator has given it up.
    pub(super) async fn archive_advice(
        &self,
        disks: &[Disk],
        (onward, in_log): (&Timeline, &Marks),
        args: &Args,
    ) -> Result<String> {
        let names =
            register::read(&Layout(args.dir.clone()), &args.archive, &args.without_archive)?;
        let mut marks = self.marks(disks).await?;
        marks.add(in_log.clone());
        if names.is_empty() && args.without_archive.is_empty() && marks.exist() {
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
        let unnamed = || {
            let (mut writers, keys) = (Writers::default(), self.profile.keys());
            names.iter().for_each(|name| writers.add(name, &keys));
            for name in &args.without_archive {
                match parse_ids(name) {
                    Some(id) => writers.excuse(id.key),
                    None => writers.add_given_up(name, keys.cluster),
                }
            }
            String::from_iter(marks.unaccounted(&writers).into_iter().map(|key| {
                format!(
                    "\n\nThis ledger was followed by {}, and no named archive that reaches the floor is known to be that one's. It may hold \
                     more than these disks, so name it with --archive LOCATION. If it is named already, or to give it \
                     up unread, add --without-archive 0:{key}",
                    name_archiver(key)
                )
            }))
        };
        // An archive is read on a runtime of its own, which this thread cannot enter.
        let read = || String::from_iter(names.iter().map(paragraph)) + &unnamed();
        Ok(thread::scope(|scope| scope.spawn(read).join()).expect("reading does not panic"))
    }

    /// The archivers' marks in the state of the disk that is final furthest.
    async fn marks(&self, disks: &[Disk]) -> Result<Marks> {
        let state = self.furthest_state(disks).await?;
        let (is_marked, floor) = (state.is_archived(), Height(state.floor));
        Ok(Marks { is_marked, floor, keys: state.archivers.into_iter().map(KeyId).collect() })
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
