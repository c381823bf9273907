//! The message that tells a bank of a recall (camt.056), or of its refusal (camt.029).
//!
//! The two members, the payment with its names, and the reason are the ledger's. All else is the sender's word.

use std::io::{Error, Result, Write};

use kestrel_client::FeedNotice;
use kestrel_types::NoticeKind;
use serde_json::{Value, json};

use super::{
    draft::{self, Draft},
    incoming::message_name,
    originals::Earlier,
    xml::{Layout, Xml, time, unhyphenated},
};
use crate::Directory;

pub(super) fn has_message(kind: NoticeKind) -> bool {
    matches!(kind, NoticeKind::Recall | NoticeKind::RecallRefusal)
}

/// Writes a camt.056.001.08 or a camt.029.001.09. The same notice always gives the same message.
pub(super) fn write(
    told: &FeedNotice,
    original: Option<&Earlier>,
    out: (impl Write, Layout),
    directory: &Directory,
) -> Result<()> {
    let mut transaction = transaction(told, original, directory)?;
    // Only one of the two messages has it in its transaction.
    let rest = transaction.as_object_mut().and_then(|it| it.shift_remove("SplmtryData"));
    let assignment = json!({
        "Id": message_name(told.place, 0, told.time),
        "Assgnr": { "Agt": draft::agent(told.from) },
        "Assgne": { "Agt": draft::agent(told.notice.to) },
        "CreDtTm": format!("{:.3}", time(told.time)?),
    });
    let (names, mut body) = match told.notice.kind {
        NoticeKind::Recall => (
            ["camt.056.001.08", "FIToFIPmtCxlReq"],
            json!({ "Assgnmt": assignment, "Undrlyg": { "TxInf": transaction } }),
        ),
        _ => (
            ["camt.029.001.09", "RsltnOfInvstgtn"],
            json!({ "Assgnmt": assignment, "Sts": { "Conf": "RJCR" }, "CxlDtls": { "TxInfAndSts": transaction } }),
        ),
    };
    rest.into_iter().for_each(|it| body["SplmtryData"] = it);
    Xml::document(out, names, |xml| xml.elements(&body))
}

/// The elements of its message's one transaction.
pub(super) fn transaction(
    told: &FeedNotice,
    original: Option<&Earlier>,
    directory: &Directory,
) -> Result<Value> {
    let (notice, mut draft) = (told.notice, Draft::of(told.details.as_ref()));
    let [kind, own, information] = match notice.kind {
        NoticeKind::Recall => ["Recall", "CxlId", "CxlRsnInf"],
        NoticeKind::RecallRefusal => ["RecallRefusal", "CxlStsId", "CxlStsRsnInf"],
        other => return Err(Error::other(format!("ISO 20022 has no message for an {other} here"))),
    };
    draft.take(&["MsgId"]);
    let mut placed = draft.original(notice.payment_id, original);
    placed[own] = draft.take_valid(&[own], "35").unwrap_or_else(|| unhyphenated(told.id).into());
    placed[information] = draft.notice_reason(information, notice.reason);
    if notice.kind == NoticeKind::RecallRefusal {
        placed["TxCxlSts"] = draft.overrule(&["TxCxlSts"], "RJCR".into());
    }
    // A return that repeats this agent must go to the member that paid, and to no other that has used the id.
    let stated = draft.take(&["OrgnlTxRef", "DbtrAgt"]);
    let payer = draft.agent_of(stated, notice.payer, directory);
    placed["OrgnlTxRef"] = draft.take_valid(&["OrgnlTxRef"], "Original").unwrap_or_default();
    placed["OrgnlTxRef"]["DbtrAgt"] = payer;
    draft.place_rest(&mut placed);
    draft.finish(kind, placed)
}
