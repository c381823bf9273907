//! `kestrel order` and `--propose`: commands that take effect only once enough approvers have signed them.

use std::{
    io::{self, IsTerminal},
    path::{Path, PathBuf},
    process::ExitCode,
    time::{Duration, UNIX_EPOCH},
};

use anyhow::{Context, Result, ensure};
use clap::Subcommand;
use ed25519_dalek::Signer;
use kestrel_client::{Freshness, Member};
use kestrel_types::{
    Admin, Approval, Expiry, Identity, MemberId, MemberKey, ORDER_CLIENTS, Operation, Outcome,
    PaymentId, Place, Request, Role, Seq,
};
use serde_json::json;

use super::{
    number::{Numbering, Submitted},
    order_file::OrderFile,
    request_key::Key,
    session::{Connection, Session},
};
use crate::{
    output::{note, show},
    warrant,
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
        /// Send an order that drops a released replica although the voters lack some of the history.
        #[arg(long)]
        accept_missing: bool,
    },
}

/// The options of a command that may need approvals.
#[derive(clap::Args)]
#[command(next_help_heading = "Approval")]
pub(crate) struct Proposal {
    /// Send nothing, but write an order to this new file, for `kestrel order approve`.
    #[arg(long, global = true, value_name = "FILE", conflicts_with_all = ["seq", "timeline"])]
    propose: Option<PathBuf>,
    /// For how many hours the order can be submitted.
    #[arg(long, global = true, default_value_t = 72, value_name = "HOURS")]
    valid_hours: u16,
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
        Command::Submit { files, accept_missing } => {
            submit(&files, accept_missing, &connection.open(MemberId::OPERATOR, json)?).await
        }
    }
}

fn approve(path: &Path, key: &MemberKey, json: bool) -> Result<ExitCode> {
    let signer = key.signer.as_ref().zip(key.public_key());
    let signer = signer.filter(|_| key.identity.member == MemberId::OPERATOR);
    let ((signer, public_key), id) =
        (signer.context("that is not an approver's key")?, key.identity.key);
    let signed = if warrant::is_in(path) {
        let mut order = warrant::read(path)?;
        confirm(&warrant::in_words(&order))?;
        order.signatures.retain(|(earlier, _)| *earlier != public_key);
        order.signatures.push((public_key, signer.sign(&order.message())));
        warrant::write(path, &order)?;
        warrant::to_json(&order)
    } else {
        let mut file = OrderFile::read(path)?;
        confirm(&file.in_words())?;
        file.approval.signatures.retain(|(earlier, _)| *earlier != id);
        file.approval.signatures.extend(key.approve(file.order()));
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

async fn submit(paths: &[PathBuf], accept_missing: bool, session: &Session) -> Result<ExitCode> {
    let mut file = OrderFile::read(&paths[0])?;
    let message = file.order().message();
    for path in &paths[1..] {
        let copy = OrderFile::read(path)?;
        ensure!(copy.order().message() == message, "{} holds another order", path.display());
        file.approval.signatures.extend(copy.approval.signatures);
    }
    ensure!(file.cluster == session.client.cluster(), "the order is for another cluster");

    // The ledger takes no order that has a signature which does not count.
    let operator = operator(session).await?;
    let OrderFile { timeline, client, requests, mut approval, .. } = file;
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
    let look_up = async {
        let mut decisions = Vec::new();
        for Request { seq, operation } in &requests {
            let first = session.client.status(client, *seq, Freshness::Linearizable).await?;
            decisions.extend(first.filter(|it| it.operation == *operation).map(|it| it.decision));
        }
        Ok(decisions)
    };
    // If this fails, an earlier submission may have settled, so the outcome is not known.
    let (mut result, mut earlier) = (session.wait("the order", look_up).await, None);
    if result.as_ref().is_ok_and(|known| known.len() < requests.len()) {
        let (has, needs) = (approval.signatures.len(), operator.policy.approvals);
        ensure!(has >= needs.into(), "nothing was sent: the order has {has} of {needs} approvals");
        ensure!(approval.expires >= expiry(0), "nothing was sent: the order has expired");
        earlier = earlier_funding(session, requests[0].operation.payment_id()).await;
        for Request { operation, .. } in &requests {
            if let Operation::Admin(admin) = operation
                && let Admin::SetRoster { roster } = &**admin
            {
                super::roster::await_ready(session, roster, accept_missing)
                    .await
                    .context("nothing was sent")?;
            }
        }
        session.catch_signals().context("nothing was sent")?;
        let sent = session.client.submit_order(timeline, client, &requests, &approval);
        result = session.wait("the answer to the order", sent).await;
    }
    let is_refused = |it: &kestrel_client::Decision| it.outcome != Outcome::Settled;
    let nth = result.as_ref().ok().and_then(|all| all.iter().position(is_refused)).unwrap_or(0);
    let result = result.map(|all| all[nth]);
    let key = Key { client, seq: requests[nth].seq, id: requests[nth].operation.payment_id() };
    Submitted { key, timeline, result, unanswered: None }.report_order(session, earlier)
}

/// A note for an issue or a withdrawal whose id is already used, since its answer will be that of the first.
pub(super) async fn earlier_funding(
    session: &Session,
    id: Option<PaymentId>,
) -> Option<(&'static str, String)> {
    let first = session.client.payment(id?, Freshness::Linearizable);
    let Place { height, index } = session.wait("the funding", first).await.ok()??.decision.place;
    let text = format!(
        "this funding was already decided at {height}:{index}, so this moves no more money. \
 Another funding needs its own --reference or --id"
    );
    Some(("note", text))
}

async fn operator(session: &Session) -> Result<Member> {
    let operator = session.client.member(MemberId::OPERATOR, Freshness::Linearizable);
    Ok(session.wait("the policy", operator).await?.value)
}

/// This many hours from now.
pub(crate) fn expiry(hours: u16) -> Expiry {
    Expiry(
        (UNIX_EPOCH.elapsed().unwrap_or_default() + Duration::from_hours(hours.into())).as_secs(),
    )
}

impl Proposal {
    pub(super) fn is_wanted(&self) -> bool {
        self.propose.is_some()
    }

    /// Sends one command and reports its end, or else writes it as an order.
    pub(super) async fn or_submit(
        &self,
        session: &Session,
        numbering: &Numbering,
        admin: Admin,
    ) -> Result<ExitCode> {
        let earlier = earlier_funding(session, numbering.given().and_then(|it| it.id)).await;
        let more = earlier.as_slice();
        let Identity { member, key } = session.client.identity();
        if self.is_wanted() {
            let (command, id) =
                (Operation::Admin(admin.into()), numbering.given().and_then(|it| it.id));
            ensure!(id.is_none() || command.takes_id(), "this command takes no --id");
            ensure!(
                id.is_some() || !command.takes_id(),
                "give the issue a --reference or an --id, so that it is paid once however often it is proposed"
            );
            return self
                .write_operations(
                    session,
                    vec![id.into_iter().fold(command, Operation::with_id)],
                    more,
                )
                .await;
        } else if admin.needs_approval() && admin != (Admin::RevokeKey { member, key }) {
            Self::ensure_needless(session).await?;
        }
        numbering.submit(session, Operation::Admin(admin.into())).await?.report(session, more)
    }

    /// Fails if the operator is about to send alone what the ledger is known to take only as an order.
    pub(super) async fn ensure_needless(session: &Session) -> Result<()> {
        if session.client.signs() && session.client.identity().member == MemberId::OPERATOR {
            let needed = operator(session).await.map_or(0, |it| it.policy.approvals);
            ensure!(
                needed == 0,
                "nothing was sent: this takes {needed} approvals. Run it with --propose FILE, have each \
                 approver run `kestrel order approve FILE --key KEY`, and then run `kestrel order submit FILE`"
            );
        }
        Ok(())
    }

    /// Writes the commands as an order, and reports that with `more` fields.
    pub(super) async fn write(
        &self,
        session: &Session,
        commands: Vec<Admin>,
        more: &[(&str, String)],
    ) -> Result<ExitCode> {
        let operations = commands.into_iter().map(|it| Operation::Admin(it.into()));
        self.write_operations(session, operations.collect(), more).await
    }

    async fn write_operations(
        &self,
        session: &Session,
        commands: Vec<Operation>,
        more: &[(&str, String)],
    ) -> Result<ExitCode> {
        let path = self.propose.as_ref().expect("a proposal is wanted");
        ensure!(!path.exists(), "{} exists: name a new file", path.display());
        let needed = operator(session).await?.policy.approvals;
        let request = |(seq, operation)| Request { seq: Seq(seq), operation };
        let file = OrderFile {
            cluster: session.client.cluster(),
            timeline: session.client.timeline(),
            client: rand::random_range(ORDER_CLIENTS),
            requests: (1..).zip(commands).map(request).collect(),
            approval: Approval { expires: expiry(self.valid_hours), signatures: Vec::new() },
        };
        file.write(path)?;
        let mut summary = json!({ "verdict": "proposed", "order_file": path, "approvals": needed });
        let mut text = format!(
            "{}\n\nNothing was sent. Have {needed} of the approvers run `kestrel order approve {path} --key KEY`, \
             and then run `kestrel order submit {path}`.",
            file.in_words(),
            path = path.display(),
        );
        for (name, value) in more {
            summary[name] = json!(value);
            text += &format!("\n  {}: {value}", name.replace('_', " "));
        }
        session.show(&summary, text)
    }
}
