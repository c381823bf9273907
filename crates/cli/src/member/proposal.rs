//! `--propose`: a command of the operator's is either sent at once, or written as an order.

use std::{path::PathBuf, process::ExitCode};

use anyhow::{Result, ensure};
use kestrel_client::{Error, Freshness, Member};
use kestrel_types::{
    Admin, Approval, Identity, MemberId, ORDER_CLIENTS, Operation, PaymentId, Place, Request,
    RulesVersion, Seq,
};
use serde_json::json;

use super::{number::Numbering, order_file::OrderFile, session::Session, setting};
use crate::warrant::expiry;

/// The options of a command that may need approvals.
#[derive(clap::Args)]
#[command(next_help_heading = "Approval")]
pub(crate) struct Proposal {
    /// Send nothing, but write an order to this new file, for `kestrel order approve`.
    #[arg(long, global = true, value_name = "FILE", conflicts_with_all = ["seq", "timeline", "since"])]
    propose: Option<PathBuf>,
    /// For how many hours the order can be submitted.
    #[arg(long, global = true, default_value_t = 72, value_name = "HOURS")]
    valid_hours: u16,
    /// Have this order take effect besides an equal one that is still open. Otherwise equal proposals of a
    /// setting are one order.
    #[arg(long, global = true, requires = "propose")]
    again: bool,
}

/// A note for an issue or a withdrawal whose id is already used, since its answer will be that of the first.
pub(super) async fn earlier_funding(
    session: &Session,
    id: Option<PaymentId>,
    is_issue: bool,
) -> Option<(&'static str, String)> {
    let first = session.client.recorded(id?, None, Freshness::Linearizable);
    let first = session.wait("the funding", first).await.ok()??;
    let is_same_kind = match is_issue {
        true => first.operation.is_issue(),
        false => matches!(first.operation.inner(), Operation::Withdraw(_)),
    };
    let Place { height, index } = is_same_kind.then_some(first.decision.place)?;
    let text = format!(
        "this funding was already decided at {height}:{index}, so this moves no more money. \
 Another funding needs its own --reference or --id"
    );
    Some(("note", text))
}

pub(super) async fn operator(session: &Session) -> Result<Member, Error> {
    let operator = session.client.member(MemberId::OPERATOR, Freshness::Linearizable);
    Ok(session.wait("the policy", operator).await?.value)
}

/// What to do about a command that takes so many approvals.
pub(super) fn how_to_order(needed: u8) -> String {
    format!(
        "this takes {needed} approvals. Run it with --propose FILE, have each approver run \
         `kestrel order approve FILE --key KEY`, and then run `kestrel order submit FILE`"
    )
}

/// The rules of the next block.
pub(super) async fn rules(session: &Session) -> Result<RulesVersion> {
    Ok(session.wait("the newest header", session.client.header(None)).await?.0.next_rules)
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
        let earlier = earlier_funding(
            session,
            numbering.given().and_then(|it| it.id),
            admin.issue().is_some(),
        )
        .await;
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
        } else if admin.needs_approval() && admin != (Admin::RevokeKey { member, key })
            || Self::is_due_under_rules_5(session, &admin).await
        {
            Self::ensure_needless_or_sent(session, numbering).await?;
        }
        ensure!(
            admin.issue().is_none() || numbering.given().is_some(),
            "nothing was sent: give the issue a --reference or an --id, so that it is safe to repeat. To finish an \
             earlier run that had neither, give the options that it printed"
        );
        let operation = Operation::Admin(admin.into());
        session.identify_revoked([&operation]).await;
        let submitted = numbering.submit(session, operation.clone()).await;
        let error = match &submitted {
            Ok(it) => it.result.as_ref().err(),
            Err(unsent) => unsent.downcast_ref(),
        };
        if let Some(Error::Unauthenticated(_)) = error {
            session.remember_own(&operation);
        }
        let submitted = submitted?;
        if let Ok(decision) = submitted.result {
            session.remember(&operation, decision).await;
        }
        submitted.report(session, more)
    }

    /// Whether the command cannot be undone, and the ledger is known to have the rules that take it only as an order
    /// where approvals are required.
    pub(super) async fn is_due_under_rules_5(session: &Session, admin: &Admin) -> bool {
        admin.is_irreversible()
            && session.client.signs()
            && !session.client.identity().is_archiver()
            && rules(session).await.is_ok_and(|it| it >= RulesVersion::V5)
    }

    /// As [`Self::ensure_needless`], unless an earlier run may have been recorded before approvals were needed.
    pub(super) async fn ensure_needless_or_sent(
        session: &Session,
        numbering: &Numbering,
    ) -> Result<()> {
        let Err(needed) = Self::ensure_needless(session).await else { return Ok(()) };
        match numbering.first_use(session).await {
            Ok(None) => Err(needed),
            // Every new id is too old to look up once the floor has risen, and the order will have the same id.
            Err(Error::TooOld) if numbering.given().is_some_and(|it| it.id.is_some()) => {
                Err(needed)
            }
            _ => Ok(()),
        }
    }

    /// Fails if the operator is about to send alone what the ledger is known to take only as an order.
    pub(super) async fn ensure_needless(session: &Session) -> Result<()> {
        if session.client.signs() && session.client.identity().member == MemberId::OPERATOR {
            let needed = operator(session).await.map_or(0, |it| it.policy.approvals);
            ensure!(needed == 0, "nothing was sent: {}", how_to_order(needed));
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
        let shared = match self.again {
            true => None,
            false => {
                session
                    .wait("its number", setting::shared_numbers(&session.client, &commands))
                    .await?
            }
        };
        let (client, Seq(first)) = shared.unwrap_or((rand::random_range(ORDER_CLIENTS), Seq(1)));
        let request = |(seq, operation)| Request { seq: Seq(seq), operation };
        let file = OrderFile {
            cluster: session.client.cluster(),
            timeline: session.client.timeline(),
            client,
            requests: (first..).zip(commands).map(request).collect(),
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
