//! `kestrel order`: commands that take effect only once enough approvers have signed them.

use std::{
    io::{self, IsTerminal},
    path::{Path, PathBuf},
    process::ExitCode,
};

use anyhow::{Context, Result, bail, ensure};
use clap::Subcommand;

use kestrel_client::{Error, Freshness, Since};
use kestrel_types::{Admin, MemberId, Operation, Outcome, Place, Refusal, Request, Role};

use super::{
    attempt::{SINCE_HELP, parse_since},
    number::Submitted,
    order_file::OrderFile,
    proposal::{earlier_funding, operator},
    request_key::Key,
    roster::Leeway,
    session::{Connection, Session},
    setting,
};
use crate::{
    output::{note, show},
    warrant::{self, expiry},
};

#[derive(clap::Args)]
pub(crate) struct Args {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    connection: Connection,
}

#[derive(Subcommand)]
enum Command {
    /// Say in plain words what an order does. This needs no connection.
    Show { file: PathBuf },
    /// Show an order, and add the signature of the approver's --key to its file. This needs no connection.
    Approve { file: PathBuf },
    /// Send an order that has its approvals. It is safe to run this again.
    Submit {
        /// The order, or several copies of it that different approvers have signed.
        #[arg(required = true)]
        files: Vec<PathBuf>,
        #[command(flatten)]
        leeway: Leeway,
        #[arg(long, value_name = "TOKEN|TIME", value_parser = parse_since, help = SINCE_HELP)]
        since: Option<Since>,
    },
}

pub(super) async fn run(Args { command, connection }: Args, json: bool) -> Result<ExitCode> {
    match command {
        Command::Show { file } if warrant::is_in(&file) => {
            let order = warrant::read(&file)?;
            show(json, &warrant::to_json(&order), warrant::in_words(&order))
        }
        Command::Show { file } => {
            let order = OrderFile::read(&file)?;
            show(json, &order.to_json(), order.in_words())
        }
        Command::Approve { file } => approve(&file, &connection.named_key()?, json),
        Command::Submit { files, leeway, since } => {
            submit(&files, &leeway, since, &connection.open(MemberId::OPERATOR, json)?).await
        }
    }
}

fn approve(path: &Path, key: &kestrel_client::Key, json: bool) -> Result<ExitCode> {
    let signer = key.signer.as_ref().filter(|_| key.bearer.identity.member == MemberId::OPERATOR);
    let signer = signer.context("that is not an approver's key")?;
    let (public_key, id) = (signer.public_key(), key.bearer.identity.key);
    let sign = |message| signer.sign(&message).context("nothing was signed");
    let signed = if warrant::is_in(path) {
        let mut order = warrant::read(path)?;
        confirm(&warrant::in_words(&order))?;
        order.signatures.retain(|(earlier, _)| *earlier != public_key);
        order.signatures.push((public_key, sign(order.message())?));
        warrant::write(path, &order)?;
        warrant::to_json(&order)
    } else {
        let mut file = OrderFile::read(path)?;
        confirm(&file.in_words())?;
        file.approval.signatures.retain(|(earlier, _)| *earlier != id);
        file.approval.signatures.push((id, sign(file.order().message())?));
        file.write(path)?;
        file.to_json()
    };
    show(json, &signed, format_args!("Key {id} has signed {}.", path.display()))
}

/// Shows an order, and at a terminal fails unless the approver agrees to it.
fn confirm(order: &str) -> Result<()> {
    note(format_args!("{order}\n"));
    if io::stdin().is_terminal() && io::stderr().is_terminal() {
        note("Type yes to approve it.");
        let answer = io::stdin().lines().next().transpose()?.unwrap_or_default();
        ensure!(answer.trim() == "yes", "nothing was signed");
    }
    Ok(())
}

async fn submit(
    paths: &[PathBuf],
    leeway: &Leeway,
    since: Option<Since>,
    session: &Session,
) -> Result<ExitCode> {
    let mut file = OrderFile::read(&paths[0])?;
    let message = file.order().message();
    for path in &paths[1..] {
        let copy = OrderFile::read(path)?;
        ensure!(copy.order().message() == message, "{} holds another order", path.display());
        file.approval.signatures.extend(copy.approval.signatures);
    }
    ensure!(file.cluster == session.client.cluster(), "the order is for another cluster");

    let OrderFile { timeline, client, requests, mut approval, .. } = file;
    let report = |nth: usize, result, earlier| {
        let key = Key {
            client,
            seq: requests[nth].seq,
            id: requests[nth].operation.payment_id(),
            since: None,
        };
        Submitted { key, timeline, result, unanswered: None }.report_order(session, earlier)
    };
    // If a read fails, an earlier submission may have settled, so the outcome is not known.
    let operator = match operator(session).await {
        Ok(operator) => operator,
        Err(error) => return report(0, Err(error), None),
    };

    // The ledger takes no order that has a signature which does not count.
    approval.signatures.retain(|(id, signature)| {
        let key = operator.key_details.iter().find(|it| (it.key, it.role) == (*id, Role::Approver));
        let key = key.filter(|_| operator.keys.contains(id)).and_then(|it| it.public_key);
        let counts = key.is_some_and(|key| key.has_signed(&message, signature));
        if !counts {
            note(format_args!(
                "key {id} is no approver in force, or has not signed this very order"
            ));
        }
        counts
    });
    approval.signatures.sort_by_key(|(id, _)| *id);
    approval.signatures.dedup_by_key(|(id, _)| *id);

    // An order that was decided may since have expired, or have revoked one of its own approvers.
    let look_up = async || {
        let mut decisions = Vec::new();
        for Request { seq, operation } in &requests {
            let first = session.client.status(client, *seq, Freshness::Linearizable).await?;
            decisions.extend(first.filter(|it| it.operation == *operation).map(|it| it.decision));
        }
        Ok(decisions)
    };
    let (mut result, mut earlier) = (session.wait("the order", look_up()).await, None);
    if let Ok(known) = &result
        && known.len() == requests.len()
        && known.iter().all(|it| it.outcome == Outcome::Settled)
    {
        // That may have been an equal proposal, and this one may be meant to undo a change that came between.
        let Place { height, index } = known[0].place;
        match session.wait("the setting", setting::has_changed(&session.client, &requests)).await {
            Ok(false) => {}
            Ok(true) => bail!(
                "nothing was sent: the same change took effect at {height}:{index}, and the setting has been \
                 changed since. To make it once more, propose it again"
            ),
            Err(error) => return report(0, Err(error), None),
        }
    } else if result.as_ref().is_ok_and(|known| known.len() < requests.len()) {
        let (has, needs) = (approval.signatures.len(), operator.policy.approvals);
        ensure!(has >= needs.into(), "nothing was sent: the order has {has} of {needs} approvals");
        ensure!(approval.expires >= expiry(0), "nothing was sent: the order has expired");
        let first = &requests[0].operation;
        earlier = earlier_funding(session, first.payment_id(), first.is_issue()).await;
        for Request { operation, .. } in &requests {
            if let Operation::Admin(admin) = operation
                && let Admin::SetRoster { roster } = &**admin
            {
                super::roster::await_ready(session, roster, leeway)
                    .await
                    .context("nothing was sent")?;
            }
        }
        session.identify_revoked(requests.iter().map(|it| &it.operation)).await;
        session.catch_signals().context("nothing was sent")?;
        let sent = async {
            match since {
                Some(since) => {
                    session
                        .client
                        .submit_order_since(timeline, since, client, &requests, &approval)
                        .await
                }
                None => session.client.submit_order(timeline, client, &requests, &approval).await,
            }
        };
        result = session.wait("the answer to the order", sent).await;
        // Another submission may have come first, and have changed who may approve.
        if let Err(error @ Error::Forbidden(_)) = &result {
            match session.wait("the order", look_up()).await {
                Ok(known) if known.is_empty() => {}
                Ok(known) if known.len() == requests.len() => result = Ok(known),
                _ => result = Err(error.clone().of_repeat()),
            }
        }
    }
    for (request, decision) in requests.iter().zip(result.iter().flatten()) {
        session.remember(&request.operation, *decision).await;
    }
    let outcomes = Vec::from_iter(result.iter().flatten().map(|it| it.outcome));
    let (nth, note) = decisive(&outcomes);
    report(nth, result.map(|all| all[nth]), earlier.or(note.map(|it| ("note", it))))
}

/// The place of the command whose outcome stands for the order's, and what else became of an order that has failed.
///
/// A retirement that was needless does not stop an order under rules 5, and so counts only if all were.
fn decisive(outcomes: &[Outcome]) -> (usize, Option<String>) {
    let needless = Outcome::Refused(Refusal::AlreadyRetired);
    let stopped = Outcome::Refused(Refusal::OrderStopped);
    let Some(failed) = outcomes.iter().position(|it| ![Outcome::Settled, needless].contains(it))
    else {
        return (outcomes.iter().position(|it| *it == Outcome::Settled).unwrap_or(0), None);
    };
    let nth = failed - usize::from(outcomes[..=failed].ends_with(&[needless, stopped]));
    let (all, later) = (outcomes.len(), outcomes.len() - nth - 1);
    let note = format!(
        "that is command {} of {all}. The {nth} before it stand, and the {later} after it were stopped",
        nth + 1
    );
    (nth, (all > 1).then_some(note))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_order_is_reported_by_the_command_that_stopped_it() {
        let [needless, stopped, other] =
            [Refusal::AlreadyRetired, Refusal::OrderStopped, Refusal::UnknownMember]
                .map(Outcome::Refused);
        let settled = Outcome::Settled;
        for (outcomes, nth, has_note) in [
            (&[settled, settled][..], 0, false),
            (&[needless, settled, needless], 1, false),
            (&[needless, needless], 0, false),
            (&[needless, stopped], 0, true),
            (&[needless, other, stopped], 1, true),
            (&[settled, stopped], 1, true),
            (&[other], 0, false),
        ] {
            let (found, note) = decisive(outcomes);
            assert_eq!((found, note.is_some()), (nth, has_note), "{outcomes:?}");
        }
    }
}
