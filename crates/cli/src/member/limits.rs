//! The part of `kestrel member` that bounds a member, and frees what it has used up.

use std::process::ExitCode;

use anyhow::{Context, Result, bail, ensure};
use clap::Subcommand;
use kestrel_client::{Decision, Error, Member};
use kestrel_types::{
    Admin, LATE_CLIENT, LimitsChange, MemberId, MemberLimits, NAMES_CLIENT, Operation, Outcome,
    Refusal, Timestamp,
};

use super::{
    history::parse_time,
    number::{Numbering, Submitted},
    proposal::{Proposal, how_to_order, operator},
    session::Session,
};
use crate::limits::LimitOptions;

#[derive(Subcommand)]
pub(super) enum Command {
    /// Change some of a member's limits. `member show` gives them all.
    Limits {
        member: MemberId,
        #[command(flatten)]
        limits: LimitOptions,
    },
    /// Set the most open offers that a member may have made.
    OfferLimit { member: MemberId, offers_max: u32 },
    /// Record none of a member's requests. It can still read, and be paid.
    Suspend { member: MemberId },
    /// Lift a suspension.
    Resume { member: MemberId },
    /// Bar a span of a member's client numbers for ever, and free their ranges.
    RetireClients {
        member: MemberId,
        /// The lowest client number to retire.
        #[arg(long, value_name = "CLIENT")]
        first: u64,
        /// The highest, included.
        #[arg(long, value_name = "CLIENT")]
        last: u64,
        /// Clients within the span that are to stay.
        #[arg(long, value_name = "CLIENT", value_delimiter = ',')]
        keep: Vec<u64>,
    },
    /// Release a member's holds without paying them.
    ReleaseHolds {
        member: MemberId,
        /// Spare those that expire before this time, such as 2027-01-31T00:00:00Z.
        #[arg(long, value_name = "TIME", value_parser = parse_time)]
        lasting_until: Option<Timestamp>,
    },
}

pub(super) async fn run(
    command: Command,
    session: &Session,
    proposal: &Proposal,
    numbering: &Numbering,
) -> Result<ExitCode> {
    ensure!(
        !proposal.is_wanted() || matches!(command, Command::RetireClients { .. }),
        "this command needs no order, so leave out --propose"
    );
    let set_suspended =
        |suspended| LimitsChange { suspended: Some(suspended), ..Default::default() };
    let (member, change) = match command {
        Command::Limits { member, limits } => (member, limits.into()),
        Command::Suspend { member } => (member, set_suspended(true)),
        Command::Resume { member } => (member, set_suspended(false)),
        Command::OfferLimit { member, offers_max } => {
            let set = Operation::Admin(Box::new(Admin::SetOfferLimit { member, offers_max }));
            return numbering.submit(session, set).await?.report(session, &[]);
        }
        Command::RetireClients { member, first, last, mut keep } => {
            ensure!(
                !Admin::RetireClients { member, first, last }.bars_orders(),
                "the operator's commands need its client numbers from 2^52 to 2^53 - 1, so nothing \
                 was sent: retire the spans below and above those, or the one number of an order"
            );
            // These remember the member's files.
            for number in [LATE_CLIENT, NAMES_CLIENT] {
                let is_within = member != MemberId::OPERATOR && first < number && number <= last;
                keep.extend((is_within && !keep.contains(&number)).then_some(number));
            }
            let retire = |(first, last)| Admin::RetireClients { member, first, last };
            let commands = spans(first, last, keep).into_iter().map(retire).collect();
            return retire_clients(session, proposal, numbering, commands).await;
        }
        Command::ReleaseHolds { member, lasting_until } => {
            let lasting_until = lasting_until.unwrap_or_default();
            let commands = vec![Admin::ReleaseHolds { member, lasting_until }];
            return sweep(session, numbering, commands, Refusal::UnknownHold).await;
        }
    };
    ensure!(change != LimitsChange::default(), "name a limit to change: see --help");
    let set = Operation::Admin(Box::new(Admin::SetLimits { member, change }));
    numbering.submit(session, set).await?.report(session, &[])
}

/// Only the ledger knows whether an order has retired these clients, so that any full key may free their ranges.
async fn retire_clients(
    session: &Session,
    proposal: &Proposal,
    numbering: &Numbering,
    commands: Vec<Admin>,
) -> Result<ExitCode> {
    let first = commands.first().cloned().context("that span holds no client to retire")?;
    if proposal.is_wanted() {
        let note = "an order frees only the first ranges of each span. Once it has settled, run this command \
                    without --propose to free the rest";
        return proposal.write(session, commands, &[("note", note.into())]).await;
    }
    let swept = sweep(session, numbering, commands, Refusal::AlreadyRetired).await;
    if swept.as_ref().is_err_and(|it| matches!(it.downcast_ref(), Some(Error::Forbidden(_))))
        && session.client.identity().member == MemberId::OPERATOR
        && Proposal::is_due_under_rules_5(session, &first).await
        && let Ok(needed @ 1..) = operator(session).await.map(|it| it.policy.approvals)
    {
        bail!("no further client was retired: {}", how_to_order(needed));
    }
    swept
}

/// Sends each command until it is refused with `done`, since one request frees only so many rows.
/// Reports the first that settled, or else the first refusal, or whatever went wrong.
async fn sweep(
    session: &Session,
    numbering: &Numbering,
    commands: Vec<Admin>,
    done: Refusal,
) -> Result<ExitCode> {
    let mut operations = commands.into_iter().map(|admin| Operation::Admin(admin.into()));
    let mut operation = operations.next().expect("there is a command");
    let first = numbering.submit(session, operation.clone()).await?;
    let (mut result, mut settled) = (first.result.clone(), None);
    for step in 1.. {
        match result {
            Ok(decision @ Decision { outcome: Outcome::Settled, .. }) => {
                settled.get_or_insert(decision);
            }
            Ok(Decision { outcome: Outcome::Refused(why), .. }) if why == done => {
                let Some(next) = operations.next() else { break };
                operation = next;
            }
            _ if step == 1 => break,
            failed => return first.report_failed_step(session, failed, &[]),
        }
        result = first.step(session, step, operation.clone()).await;
    }
    Submitted { result: settled.map_or(first.result, Ok), ..first }.report(session, &[])
}

/// The spans that hold every number from `first` to `last` but those to `keep`.
fn spans(first: u64, last: u64, mut keep: Vec<u64>) -> Vec<(u64, u64)> {
    keep.retain(|kept| (first..=last).contains(kept));
    keep.sort_unstable();
    let firsts = [Some(first)].into_iter().chain(keep.iter().map(|kept| kept.checked_add(1)));
    let lasts = keep.iter().map(|kept| kept.checked_sub(1)).chain([Some(last)]);
    let spans = firsts.zip(lasts).filter_map(|(first, last)| first.zip(last));
    spans.filter(|(first, last)| first <= last).collect()
}

/// The lines of `member show` about limits.
pub(super) fn describe(&Member { limits, ranges, holds, offers_max, .. }: &Member) -> Vec<String> {
    if limits == MemberLimits::UNLIMITED {
        return vec![format!("{ranges} ranges, {holds} holds, no limits")];
    }
    let MemberLimits { ranges_max, holds_max, weight, .. } = limits;
    let (rate, bytes) = (limits.transfers_per_second, limits.history_bytes_per_day);
    let mut lines = vec![
        format!(
            "{ranges} of {ranges_max} ranges, {holds} of {holds_max} holds, up to {offers_max} open offers"
        ),
        format!("{rate} transfers a second, {bytes} bytes of history a day, weight {weight}"),
    ];
    lines.extend(limits.suspended.then(|| "SUSPENDED".into()));
    lines
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn spans_leave_out_exactly_the_kept_clients() {
        assert_eq!(spans(3, 9, vec![12, 6, 5, 6]), [(3, 4), (7, 9)]);
        assert_eq!(spans(0, u64::MAX, vec![0, u64::MAX]), [(1, u64::MAX - 1)]);
        assert_eq!(spans(4, 4, vec![4]), []);
        assert_eq!(spans(5, 4, vec![]), []);
    }
}
