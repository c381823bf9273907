//! What `kestrel recover` tells the operator.

use kestrel_types::{Height, quorum};
use serde_json::{Value, json};

use super::{Args, kept_for_sure, plan::Disk, uncertified::Uncertified};
use crate::{backup::COMPARE_PAYOUTS, member::time, revocations::ASK_MEMBERS};

pub(super) const NEW_PROFILE: &str = " The directory's cluster.toml now says what the recovery kept. Give it \
    to every member, and to whoever checks receipts: an older one still takes those of lost payments.";

/// The last height at which a disk that a recovery left out is sure to agree with what members were told since.
const FORK: &str = "the height that the recovery which left this log out had named";

/// `is_fork` says whether an earlier recovery gave up the last blocks of the `best` disk.
pub(super) fn proposal(
    disks: &[Disk],
    best: &Disk,
    is_fork: bool,
    uncertified: &Uncertified,
    args: &Args,
) -> String {
    let (height, end) = (kept_for_sure(disks), best.log_end.height);
    let certified = disks.iter().map(|disk| disk.certified.height).max().unwrap_or_default();
    let disputed = disks.iter().filter_map(|disk| disk.disputed).min();
    let lost = disks.iter().filter(|disk| disk.is_lost).count();
    let kept = match is_fork {
        true => format!(
            "This would UNDO AN EARLIER RECOVERY. Only the answers up to {FORK} would be kept for sure. The \
             blocks from there to height {height}, which members were told are void, would stand again"
        ),
        false => format!("All up to height {height} is final, and would be kept"),
    };
    let loss = match certified.above(end) {
        _ if is_fork => "All that has settled since that recovery would be lost.".into(),
        0 if lost < quorum(disks.len()) => "A majority of the disks are kept, so no block is lost.".into(),
        0 => "A majority of the disks are lost. No disk knows of a later block, but the lost disks may \
              have certified some by themselves. Their transfers would be lost, although members \
              were told that they had settled."
            .into(),
        blocks => format!(
            "At least {blocks} later blocks were certified, and are on none of these disks. Their \
             transfers would be lost, although members may have been told that they had settled."
        ),
    };
    let dispute = disputed.map_or(String::new(), |height| {
        format!(
            " From height {height} on, an earlier start computed other results than this release \
             does, and members may have been told those. They would be replaced."
        )
    });
    let cut = best.cut_after().map_or(String::new(), |kept| {
        format!(
            " An earlier run began to cut the logs after height {}, and this would finish that.",
            kept.height
        )
    });
    let requests = uncertified.text(best, !args.revoked.is_empty());
    let revoked = args.revoked.iter().map(|it| format!(" --revoked {}", it.text));
    let choice = match uncertified.cut_after() {
        None => "",
        Some(_) if args.keep => " --keep",
        Some(_) => " --cut",
    };
    let without = args.without_observer.iter().map(|id| format!(" --without-observer {id}"));
    let archives = args.archive.iter().map(|it| format!(" --archive {it}"));
    let given_up = args.without_archive.iter().map(|it| format!(" --without-archive {it}"));
    let without = without.chain(archives).chain(given_up);
    let (best, options) = (best.replica, String::from_iter(without.chain(revoked)) + choice);
    format!(
        "{kept}. So would the rest of the best log, \
         that of replica {best}, which ends at height {end}. {loss}{dispute}{cut}\n\n\
         {requests}Nothing was changed. If any lost disk can still be read, put it back and run this again. If \
         an archive is not listed, name it with --archive. If \
         a backup goes beyond height {height}, it may hold more: consider restoring that instead. \
         Otherwise run this. It keeps the members out until you have made again each revocation, \
         freeze, suspension and retirement that is lost:\n\n    \
         kestrel recover {}{options} --continue-from {height}",
        args.credentials()
    )
}

pub(super) fn aftermath(height: Height, is_fork: bool, args: &Args) -> String {
    let options = args.credentials();
    let kept = if is_fork { FORK.into() } else { format!("height {height}") };
    format!(
        "The cluster serves again, but only the operator. It has kept all up to {kept}. \
         First do again whatever you did after that: revoke, freeze, suspend and retire. {ASK_MEMBERS} {COMPARE_PAYOUTS} Then let \
         the members in, with `kestrel open {options}`. Tell every member that height. \
         Every answer above it is void, and some of those requests may now have another outcome. So a \
         member must first look up each of them, also those that were refused or retired. It then \
         sends again, under the same number, each payment that has not settled under any. If it had \
         replaced a request that has now settled, it must not send the replacement, or both are paid. \
         A receipt, read token or feed cursor above that height is void.{NEW_PROFILE}"
    )
}

pub(super) fn table(disks: &[Disk]) -> String {
    let heading = "replica  disk                 timeline                term    log ends   disk ends       final  history lacks  final at";
    let row = |disk: &Disk| {
        let Disk { replica, log_end, final_height, history_missing_blocks, .. } = disk;
        format!(
            "\n{replica:>7}  {:<9}{:>20}{:>20}{:>12}{:>12}{final_height:>12}{history_missing_blocks:>15}  {}",
            condition(disk),
            disk.timeline.first_term,
            log_end.term,
            log_end.height,
            disk.last_block().height,
            time(disk.final_time)
        )
    };
    heading.to_owned() + &String::from_iter(disks.iter().map(row))
}

pub(super) fn describe(disk: &Disk) -> Value {
    json!({
        "replica": disk.replica,
        "disk": condition(disk),
        "timeline": disk.timeline.first_term,
        "log_end": disk.log_end,
        "stranded": disk.stranded,
        "disputed": disk.disputed,
        "final_height": disk.final_height,
        "final_time": time(disk.final_time),
        "history_missing_blocks": disk.history_missing_blocks,
    })
}

fn condition(disk: &Disk) -> &'static str {
    match disk {
        Disk { is_blank: true, .. } => "empty",
        Disk { is_lost: true, .. } => "lost",
        Disk { disputed: Some(_), .. } => "disputed",
        _ => "kept",
    }
}
