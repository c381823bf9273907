//! The message that tells a bank how a payment has ended: a pacs.002.

use std::io::{Result, Write};

use kestrel_types::{Currency, MemberId, PaymentId, Place, ReturnOf, Timestamp, Transfer};
use serde_json::{Value, json};

use super::{
    draft::{self, Draft},
    incoming::{self, message_name},
    report,
    xml::{Layout, Xml, time},
};
use crate::{Status, labels::Labels};

/// The end of an offer from or to the member, or the decision on its own transfer or return.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Outcome {
    pub(super) place: Place,
    pub(super) time: Timestamp,
    /// Whether the member is told as the payee.
    pub(super) is_incoming: bool,
    /// Such as `accepted`.
    pub(super) code: &'static str,
    pub(super) status: Status,
    pub(super) id: PaymentId,
    pub(super) payer: MemberId,
    /// The ledger names it only for an offer and a return.
    pub(super) payee: Option<MemberId>,
    pub(super) transfer: Transfer,
    pub(super) currency: Currency,
    pub(super) returns: Option<ReturnOf>,
    pub(super) labels: Labels,
    /// Whether it is the end of an offer.
    pub(super) is_end: bool,
}

impl Outcome {
    pub(super) fn name(&self) -> String {
        message_name(self.place, if self.is_incoming { "i" } else { "o" }, self.time)
    }

    /// Writes a pacs.002.001.10. The same outcome always gives the same message.
    pub(super) fn write(&self, out: (impl Write, Layout)) -> Result<()> {
        draft::check_currency(self.currency)?;
        let Transfer { from, to, amount, .. } = self.transfer;
        let original = json!({
            "IntrBkSttlmAmt": draft::amount(amount, self.currency),
            "DbtrAgt": draft::agent(self.payer),
            "DbtrAgtAcct": draft::numbered_account(from),
            "CdtrAgt": self.payee.map(draft::agent),
            "CdtrAgtAcct": draft::numbered_account(to),
        });
        let mut draft = Draft::of(None);
        draft.fit("Amount", original["IntrBkSttlmAmt"].clone()).ok_or_else(draft::too_large)?;
        let original = draft.finish("Original", original)?;
        let group = json!({ "OrgnlGrpInf": {
            "OrgnlMsgId": self.labels.message_id.as_deref().unwrap_or(incoming::UNKNOWN),
            "OrgnlMsgNmId": if self.returns.is_some() { "pacs.004" } else { "pacs.008" },
        } });
        let names = ["pacs.002.001.10", "FIToFIPmtStsRpt"];
        Xml::message_with(out, names, &self.name(), time(self.time)?, &Value::Null, |xml| {
            xml.within(&["TxInfAndSts"], |xml| {
                xml.elements(&group)?;
                report::transaction(xml, self.id, &self.labels.names, &self.status)?;
                xml.within(&["OrgnlTxRef"], |xml| xml.elements(&original))
            })
        })
    }
}
