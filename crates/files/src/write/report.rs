//! How each transaction of a file stands.

use std::io::{Result, Write};

use jiff::Timestamp;
use kestrel_api::inert_cell;
use kestrel_types::{PaymentId, Place, Refusal};

use super::{
    draft,
    xml::{ID_CHARS_MAX, Xml, printable, uetr, unhyphenated},
};
use crate::{Names, PaymentFile, Sent, Status};

const EXPLANATION_CHARS_MAX: usize = 105;

/// Writes a pacs.002.001.10.
pub fn pacs_002(
    out: impl Write,
    file: &PaymentFile,
    Sent { statuses, payers, .. }: &Sent,
    created: Timestamp,
) -> Result<()> {
    Xml::message(out, ["pacs.002.001.10", "FIToFIPmtStsRpt"], created, |xml| {
        xml.within(&["OrgnlGrpInfAndSts"], |xml| {
            let message_id =
                file.message_id.as_deref().filter(|it| !it.is_empty()).unwrap_or("NOTPROVIDED");
            xml.text(&["OrgnlMsgId"], &shortened(message_id, ID_CHARS_MAX))?;
            xml.text(&["OrgnlMsgNmId"], &shortened(&file.format, ID_CHARS_MAX))?;
            xml.text(&["OrgnlNbOfTxs"], &file.items.len().to_string())?;
            // PART says that some have been accepted.
            let mixed =
                if statuses.iter().any(|it| iso_status(it) == "ACSC") { "PART" } else { "PDNG" };
            let common = statuses
                .iter()
                .map(iso_status)
                .reduce(|all, one| if all == one { all } else { mixed });
            xml.identifier("GrpSts", common)
        })?;
        let mut transactions = file.items.iter().zip(statuses).enumerate();
        transactions.try_for_each(|(at, (item, status))| {
            xml.within(&["TxInfAndSts"], |xml| {
                transaction(xml, item.id, &item.names, status)?;
                let Some(&Some(payer)) = payers.get(at) else { return Ok(()) };
                xml.within(&["OrgnlTxRef", "DbtrAgt"], |xml| xml.elements(&draft::agent(payer)))
            })
        })
    })
}

pub(super) fn transaction(
    xml: &mut Xml<impl Write>,
    id: PaymentId,
    names: &Names,
    status: &Status,
) -> Result<()> {
    xml.identifier("OrgnlInstrId", names.instruction.as_deref())?;
    xml.identifier("OrgnlEndToEndId", names.end_to_end.as_deref())?;
    xml.identifier("OrgnlTxId", names.transaction.as_deref())?;
    xml.optional("OrgnlUETR", uetr(id))?;
    xml.text(&["TxSts"], iso_status(status))?;
    if let Some((code, explanation)) = status.reason() {
        xml.within(&["StsRsnInf"], |xml| {
            xml.text(&["Rsn", "Cd"], &code)?;
            lines_of(&explanation).iter().try_for_each(|line| xml.text(&["AddtlInf"], line))
        })?;
    }
    xml.text(&["AcctSvcrRef"], &unhyphenated(id))?;
    xml.optional("ClrSysRef", status.place().map(place))
}

fn iso_status(status: &Status) -> &'static str {
    match status {
        // An answer is reported by how its offer has ended.
        Status::Settled(_) | Status::Refused(_, Refusal::OfferAccepted) => "ACSC",
        Status::Notified(_) => "RCVD",
        Status::Offered(_) | Status::Withheld(..) | Status::Unknown(_) => "PDNG",
        Status::Refused(..) | Status::Rejected(..) => "RJCT",
    }
}

/// An explanation in as many lines as it needs, which end between its words where they can.
fn lines_of(explanation: &str) -> Vec<String> {
    let mut lines = Vec::<String>::new();
    for word in printable(explanation).split_whitespace() {
        let length = word.chars().count();
        match lines.last_mut().filter(|it| it.chars().count() + length < EXPLANATION_CHARS_MAX) {
            Some(line) => line.extend([" ", word]),
            None => lines.push(shortened(word, EXPLANATION_CHARS_MAX)),
        }
    }
    lines
}

fn shortened(text: &str, chars_max: usize) -> String {
    printable(text).chars().take(chars_max).collect()
}

pub(super) fn place(Place { height, index }: Place) -> String {
    format!("{height}:{index}")
}

/// Writes a row for each transaction.
pub fn csv_report(out: impl Write, file: &PaymentFile, statuses: &[Status]) -> Result<()> {
    let mut csv = csv::Writer::from_writer(out);
    csv.write_record([
        "line",
        "payment_id",
        "reference",
        "amount",
        "currency",
        "status",
        "place",
        "reason",
        "detail",
    ])?;
    for (item, status) in file.items.iter().zip(statuses) {
        let money = item
            .action
            .money()
            .map(|(amount, currency)| (currency.format_amount(amount.0), currency.to_string()));
        let ((amount, currency), (reason, detail)) =
            (money.unwrap_or_default(), status.reason().unwrap_or_default());
        csv.write_record([
            item.line.to_string(),
            item.id.to_string(),
            inert_cell(item.names.end_to_end.as_deref().unwrap_or_default()),
            amount,
            currency,
            status.code().into(),
            status.place().map(place).unwrap_or_default(),
            reason,
            inert_cell(&detail),
        ])?;
    }
    csv.flush()
}
