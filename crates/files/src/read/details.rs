//! Gathers what a transaction tells its payee.

use serde_json::Value;

use super::element::{Element, Result};
use crate::details::{self, Elements};

/// No schema nests its elements so deeply.
const DEPTH_MAX: usize = 32;

/// What the ledger states itself, what only the sender's bank acts on, and what describes a group as a whole.
const LEFT_OUT: [&str; 18] = [
    "Amt",
    "IntrBkSttlmAmt",
    "RtrdIntrBkSttlmAmt",
    "IntrBkSttlmDt",
    "ReqdExctnDt",
    "InstgAgt",
    "InstdAgt",
    "InstrForDbtrAgt",
    "ChrgsAcct",
    "ChrgsAcctAgt",
    "ReqdAdvcTp",
    "PmtMtd",
    "BtchBookg",
    "NbOfTxs",
    "CtrlSum",
    "PoolgAdjstmntDt",
    "CdtTrfTxInf",
    "SttlmInf",
];
/// All else in a header is about the message.
const OF_HEADER: [&str; 3] = ["MsgId", "InitgPty", "PmtTpInf"];

/// The elements that the transactions of a message or of a group share.
#[derive(Clone, Default)]
pub(super) struct Shared(Elements);

impl Shared {
    pub(super) fn of_message(message: Element<'_>) -> Result<Self> {
        let header = message.require(&["GrpHdr"])?.children();
        let named = header.filter(|it| OF_HEADER.contains(&it.name()));
        gather(named.chain(message.all("OrgnlGrpInf")), 0).map(Self)
    }

    /// Of a message that has an assignment in place of a group header.
    pub(super) fn of_assignment(id: &str) -> Self {
        Self(Elements::from_iter([("MsgId".into(), id.into())]))
    }

    /// These with the elements of a group or a transaction, each of which replaces one of its name.
    pub(super) fn with(&self, parent: Element<'_>) -> Result<Self> {
        let mut own = gather(parent.children().filter(|it| !LEFT_OUT.contains(&it.name())), 0)?;
        // A group may give the service level, and its transaction the purpose.
        if let (Some(Value::Object(own)), Some(Value::Object(shared))) =
            (own.get_mut("PmtTpInf"), self.0.get("PmtTpInf"))
        {
            inherit(own, shared);
        }
        inherit(&mut own, &self.0);
        Ok(Self(own))
    }

    pub(super) fn is_instant(&self) -> bool {
        self.0.get("PmtTpInf").is_some_and(|it| it["LclInstrm"]["Cd"] == "INST")
    }

    pub(super) fn into_details(self) -> Vec<u8> {
        details::encode(self.0)
    }
}

fn inherit(own: &mut Elements, shared: &Elements) {
    for (name, value) in shared {
        own.entry(name).or_insert_with(|| value.clone());
    }
}

fn gather<'a>(elements: impl Iterator<Item = Element<'a>>, depth: usize) -> Result<Elements> {
    let mut all = Elements::new();
    for element in elements {
        match (value_of(element, depth)?, all.get_mut(element.name())) {
            (None, _) => {}
            (Some(value), None) => _ = all.insert(element.name().into(), value),
            (Some(value), Some(Value::Array(earlier))) => earlier.push(value),
            (Some(value), Some(first)) => *first = Value::Array(vec![first.take(), value]),
        }
    }
    Ok(all)
}

/// It is `None` if the element holds nothing.
fn value_of(element: Element<'_>, depth: usize) -> Result<Option<Value>> {
    if depth == DEPTH_MAX {
        return Err(element.error(format_args!("is nested over {DEPTH_MAX} elements deep")));
    }
    let (mut within, text) = (gather(element.children(), depth + 1)?, element.text());
    let attributes = element.node.attributes().filter(|it| it.namespace().is_none());
    within.extend(attributes.map(|it| (format!("@{}", it.name()), it.value().into())));
    let text = (!text.is_empty()).then(|| Value::from(text));
    if within.is_empty() {
        return Ok(text);
    }
    within.extend(text.map(|it| ("#text".into(), it)));
    Ok(Some(Value::Object(within)))
}
