//! What the diagnosis says of the history and of the room on the disks.

use kestrel_replica::Room;

use super::{Cluster, Diagnosis, Health, name_replicas};
use crate::{
    Report,
    admin::copies::{Copies, count},
};

/// As in `deploy/alerts.yml`.
const DAYS_LEFT_MIN: f64 = 3.0;
const MAKE_ROOM: &str = "Have `kestrel archive` raise the floor, or enlarge the disk. Without an archive, \
                         take a backup and run `kestrel floor raise --kept-in`. If the disk has bytes free, \
                         it lacks inodes: see `df -i`.";

impl Diagnosis {
    pub(super) fn note_history(&mut self, copies: &Copies<'_>) {
        let ids = copies.0.ids().iter();
        self.replaceable = ids.filter(|id| copies.is_replaceable(*id)).collect();
        let lost = copies.lost();
        self.lost_blocks = count(&lost);
        let Some(last) = lost.last() else { return };
        let ranges =
            Vec::from_iter(lost.iter().map(|it| format!("{} to {}", it.start(), it.end())));
        let give_up = String::from_iter(
            lost.iter().map(|it| format!(" --give-up {}-{}", it.start(), it.end())),
        );
        self.summary += &format!(" {} blocks of history are lost.", self.lost_blocks);
        self.advice.insert(0, format!("The blocks {} are lost: no replica holds them. Balances are right, but those receipts and \
             statements cannot be read. Put back a disk that held them, or run `kestrel archive fill`. \
             Failing that, take a backup with --accept-missing, and give them up with \
             `kestrel floor raise --to {} --kept-in BACKUP{give_up}`. Older blocks are then only in the backup.", ranges.join(", "), last.end().next()));
    }

    pub(super) fn note_room(&mut self, cluster: &Cluster<'_>) {
        let short = cluster.those(|report| report.room != Room::Ample);
        if short.is_empty() {
            return self.note_days_left(cluster);
        }
        self.advice
            .push(format!("The disk is nearly full at {}. {MAKE_ROOM}", name_replicas(&short)));
        let mut serving = cluster.reached().filter(|report| report.serving);
        if self.health != Health::Stalled && serving.all(|report| report.refuses_members) {
            self.health = Health::Stalled;
            self.summary += " It refuses members, because too few disks have room.";
        } else if self.health == Health::Healthy {
            self.health = Health::Degraded;
        }
    }

    /// The health stays as it is, since retention may keep such a disk from ever filling.
    fn note_days_left(&mut self, cluster: &Cluster<'_>) {
        let is_short =
            |it: &Report| it.disk_outlook.is_some_and(|it| it.days_left() < DAYS_LEFT_MIN);
        let short = cluster.those(is_short);
        self.advice.extend((!short.is_empty()).then(|| {
            format!(
                "The disk has room for less than {DAYS_LEFT_MIN} days of history at {}, so it would not \
                 outlast a weekend without the archiver. Enlarge it, or retain less.",
                name_replicas(&short)
            )
        }));
    }
}

/// The end of a sentence about a replica whose history has gaps.
pub(super) fn describe_gaps(copies: &Copies<'_>, report: &Report) -> String {
    let missing = report.history_missing_blocks;
    if report.history_gaps.is_empty() || copies.is_copying(report) {
        format!(
            "is still copying {missing} blocks of history: {}. Until it has them, count it as failed.",
            report.copy_outlook()
        )
    } else if let Some(id) = copies.observer_holding(report) {
        format!(
            "lacks {missing} blocks of history, and only observer {id} can supply any. Make it a voter with \
             `kestrel roster change --promote {id}`, and the others copy them."
        )
    } else {
        format!("lacks {missing} blocks of history, and no replica in reach can supply them.")
    }
}
