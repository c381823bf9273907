//! The messages that move no money: a recall (camt.056), its refusal (camt.029) and a request for a status (pacs.028).

use kestrel_client::Subject;
use kestrel_types::{MemberId, NoticeKind, Reason};

use super::{
    details::Shared,
    element::{Element, Result},
    iso20022::original,
    parties, statuses,
};
use crate::{Action, Directory, Item, Names, Terms, ids};

pub(super) struct Reader<'a> {
    pub(super) directory: &'a Directory,
    pub(super) terms: &'a Terms,
    /// That of the message's assignment.
    pub(super) message_id: &'a str,
    pub(super) shared: &'a Shared<'a>,
}

impl Reader<'_> {
    pub(super) fn recalls(&self, message: Element<'_>) -> Result<Vec<Item>> {
        let assignee = message.find(&["Assgnmt", "Assgne", "Agt"])?;
        let mut items = Vec::new();
        for group in message.all("Undrlyg") {
            group
                .all("TxInf")
                .next()
                .ok_or_else(|| group.error("recalls a whole message: list each payment instead"))?;
            for transaction in group.all("TxInf") {
                // The assignee may be the clearing system.
                let creditors = transaction.find(&["OrgnlTxRef", "CdtrAgt"])?;
                let payee = parties::member(self.directory, creditors)?;
                let payee = payee.or(parties::member(self.directory, assignee)?);
                items.push(self.notice(
                    transaction,
                    NoticeKind::Recall,
                    payee,
                    ["CxlId", "Case", "CxlRsnInf"],
                )?);
            }
        }
        Ok(items)
    }

    pub(super) fn refusals(&self, message: Element<'_>) -> Result<Vec<Item>> {
        // The assignee may be the clearing system.
        let assignee = message.find(&["Assgnmt", "Assgne", "Agt"])?;
        let assignee = parties::member(self.directory, assignee).ok().flatten();
        let of_message = message.find(&["Sts", "Conf"])?;
        let refusal = |transaction: Element<'_>| {
            let status = transaction.find(&["TxCxlSts"])?.or(of_message);
            let status = status.ok_or_else(|| transaction.lacks(&["TxCxlSts"]))?;
            if status.text() != "RJCR" {
                let text = status.text();
                return Err(status.error(format_args!(
                    "is {text}, but only a refusal (RJCR) can be sent: agree with a pacs.004"
                )));
            }
            let payer = parties::payer(self.directory, transaction, self.terms.payer)?;
            let mut item = self.notice(
                transaction,
                NoticeKind::RecallRefusal,
                payer,
                ["CxlStsId", "RslvdCase", "CxlStsRsnInf"],
            )?;
            item.origin.assignee = assignee;
            Ok(item)
        };
        message.all("CxlDtls").flat_map(|it| it.all("TxInfAndSts")).map(refusal).collect()
    }

    /// The three names are those of its own id, its case and its reason.
    fn notice(
        &self,
        transaction: Element<'_>,
        kind: NoticeKind,
        to: Option<MemberId>,
        [own, case, information]: [&str; 3],
    ) -> Result<Item> {
        // A refusal may name the recall as its original.
        if kind == NoticeKind::Recall {
            statuses::check_is_of_transfer(transaction)?;
        }
        let (names, payment_id, original) = original(transaction)?;
        let own = transaction.text_at(&[own])?.filter(|it| it != "NOTPROVIDED");
        // One case may have several refusals, and each has an assignment of its own.
        let case = transaction.text_at(&[case, "Id"])?.filter(|_| kind == NoticeKind::Recall);
        let name = own.or(case).map_or_else(|| self.message_id.into(), String::from);
        let action = Action::Notice {
            kind,
            payment_id,
            to,
            reason: reason(transaction, information)?,
            original,
        };
        let id = ids::of_notice(kind, payment_id, &name);
        let names = Names { transaction: Some(name.clone()), ..names };
        let item = Item::new(transaction.line(), id, names, action)
            .named(Subject::Notice(kind, payment_id), &name);
        Ok(Item { details: self.shared.with(transaction)?.into_details(), ..item })
    }

    pub(super) fn enquiries(&self, message: Element<'_>) -> Result<Vec<Item>> {
        message.all("OrgnlGrpInf").try_for_each(statuses::check_subject)?;
        let enquiry = |transaction: Element<'_>| {
            statuses::check_is_of_transfer(transaction)?;
            let (names, id, original) = original(transaction)?;
            let payer = parties::payer(self.directory, transaction, self.terms.payer)?;
            Ok(Item::new(transaction.line(), id, names, Action::Enquiry { payer, original }))
        };
        message.all("TxInf").map(enquiry).collect()
    }
}

/// The first code that is given. Schemes write some of the standard's own as proprietary ones.
fn reason(transaction: Element<'_>, information: &str) -> Result<Option<Reason>> {
    for stated in transaction.all(information) {
        if let Some(code) = stated.find(&["Rsn", "Cd"])? {
            return code.parse(str::parse).map(Some);
        } else if let Some(code) = stated.text_at(&["Rsn", "Prtry"])?.and_then(|it| it.parse().ok())
        {
            return Ok(Some(code));
        }
    }
    Ok(None)
}
