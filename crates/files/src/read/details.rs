//! Gathers what a transaction tells its payee, and writes it in the form of [details](crate::details).
//!
//! It runs for each transaction, so it borrows the document's texts and hashes nothing.

use std::{borrow::Cow, rc::Rc};

use super::element::{Element, Result};
use crate::details::{GATHERED_BYTES_MAX, MARK, VERSION};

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

/// By their names. Those of one name are in the order of the document.
type Members<'a> = Vec<(Cow<'a, str>, Content<'a>)>;

#[derive(Clone)]
enum Content<'a> {
    Text(Cow<'a, str>),
    Within(Rc<Members<'a>>),
}

/// The elements that the transactions of a message or of a group share.
#[derive(Clone, Default)]
pub(super) struct Shared<'a>(Members<'a>);

impl<'a> Shared<'a> {
    pub(super) fn of_message(message: Element<'a>) -> Result<Self> {
        let header = message.require(&["GrpHdr"])?.children();
        let named = header.filter(|it| OF_HEADER.contains(&it.name()));
        gather(named.chain(message.all("OrgnlGrpInf")), 0).map(sorted).map(Self)
    }

    /// Of a message that has an assignment in place of a group header.
    pub(super) fn of_assignment(id: &'a str) -> Self {
        Self(vec![("MsgId".into(), Content::Text(id.into()))])
    }

    /// These with the elements of a group or a transaction, each of which replaces one of its name.
    pub(super) fn with<'b>(&self, parent: Element<'b>) -> Result<Shared<'b>>
    where
        'a: 'b,
    {
        let mut own =
            sorted(gather(parent.children().filter(|it| !LEFT_OUT.contains(&it.name())), 0)?);
        // A group may give the service level, and its transaction the purpose.
        if let (Some(of_own), Some(shared)) = (only(&own, "PmtTpInf"), only(&self.0, "PmtTpInf"))
            && let (Content::Within(kind), Content::Within(shared)) =
                (&own[of_own].1, &self.0[shared].1)
        {
            own[of_own].1 = Content::Within(Rc::new(inherit(Members::clone(kind), shared)));
        }
        Ok(Shared(inherit(own, &self.0)))
    }

    pub(super) fn is_instant(&self) -> bool {
        let mut within = &self.0;
        for name in ["PmtTpInf", "LclInstrm"] {
            let Some(Content::Within(next)) = only(within, name).map(|at| &within[at].1) else {
                return false;
            };
            within = next;
        }
        only(within, "Cd")
            .is_some_and(|at| matches!(&within[at].1, Content::Text(it) if it == "INST"))
    }

    /// Whether any of its service levels is SEPA.
    pub(super) fn is_sepa(&self) -> bool {
        fn named<'a, 'b>(
            within: &'a Members<'b>,
            name: &'a str,
        ) -> impl Iterator<Item = &'a Content<'b>> {
            within.iter().filter(move |(it, _)| it == name).map(|(_, content)| content)
        }
        fn members<'a, 'b>(content: &'a Content<'b>) -> Option<&'a Members<'b>> {
            if let Content::Within(it) = content { Some(it) } else { None }
        }
        let kinds = named(&self.0, "PmtTpInf").filter_map(members);
        let levels = kinds.flat_map(|it| named(it, "SvcLvl")).filter_map(members);
        levels
            .flat_map(|it| named(it, "Cd"))
            .any(|it| matches!(it, Content::Text(it) if it == "SEPA"))
    }

    /// They are cut short far past what a payment holds, or a long header would be copied into each transaction.
    pub(super) fn into_details(self) -> Vec<u8> {
        let mut out = Vec::with_capacity(1024);
        // No element's name sorts before the mark.
        out.extend_from_slice(format!("{{\"{MARK}\":{VERSION}").as_bytes());
        write_members(&self.0, b',', &mut out);
        out.push(b'}');
        out.truncate(GATHERED_BYTES_MAX);
        out.shrink_to_fit();
        out
    }
}

fn sorted(mut members: Members<'_>) -> Members<'_> {
    members.sort_by(|(one, _), (other, _)| one.cmp(other));
    members
}

/// The position of the member with this name, unless there are none or several.
fn only(members: &Members<'_>, name: &str) -> Option<usize> {
    let at = members.partition_point(|(it, _)| **it < *name);
    let has_name = |at| members.get(at).is_some_and(|(it, _): &(Cow<'_, str>, _)| it == name);
    (has_name(at) && !has_name(at + 1)).then_some(at)
}

fn inherit<'a>(mut own: Members<'a>, shared: &Members<'a>) -> Members<'a> {
    let is_lacking =
        |(name, _): &&(Cow<'_, str>, _)| own.binary_search_by(|(it, _)| it.cmp(name)).is_err();
    // Each takes some bytes, so any more are never written.
    let lacking =
        Vec::from_iter(shared.iter().filter(is_lacking).take(GATHERED_BYTES_MAX).cloned());
    own.extend(lacking);
    sorted(own)
}

/// They are not sorted yet.
fn gather<'a>(elements: impl Iterator<Item = Element<'a>>, depth: usize) -> Result<Members<'a>> {
    let mut all = Members::new();
    for element in elements {
        all.extend(content(element, depth)?.map(|it| (element.name().into(), it)));
    }
    Ok(all)
}

/// It is `None` if the element holds nothing.
fn content(element: Element<'_>, depth: usize) -> Result<Option<Content<'_>>> {
    if depth == DEPTH_MAX {
        return Err(element.error(format_args!("is nested over {DEPTH_MAX} elements deep")));
    }
    let (mut within, text) = (gather(element.children(), depth + 1)?, element.text());
    let attributes = element.node.attributes().filter(|it| it.namespace().is_none());
    within.extend(
        attributes.map(|it| (format!("@{}", it.name()).into(), Content::Text(it.value().into()))),
    );
    let text = (!text.is_empty()).then_some(Content::Text(text));
    if within.is_empty() {
        return Ok(text);
    }
    within.extend(text.map(|it| ("#text".into(), it)));
    Ok(Some(Content::Within(Rc::new(sorted(within)))))
}

/// Writes `before`, unless there are none, and then the members. Those of one name become an array.
fn write_members(members: &Members<'_>, mut before: u8, out: &mut Vec<u8>) {
    for (at, (name, content)) in members.iter().enumerate() {
        if out.len() >= GATHERED_BYTES_MAX {
            return;
        }
        let is_first = at == 0 || members[at - 1].0 != *name;
        let is_last = members.get(at + 1).is_none_or(|(next, _)| next != name);
        out.push(std::mem::replace(&mut before, b','));
        if is_first {
            write_text(name, out);
            out.extend_from_slice(if is_last { b":" } else { b":[" });
        }
        match content {
            Content::Text(text) => write_text(text, out),
            Content::Within(within) => {
                write_members(within, b'{', out);
                out.push(b'}');
            }
        }
        out.extend((is_last && !is_first).then_some(b']'));
    }
}

fn write_text(text: &str, out: &mut Vec<u8>) {
    let text = &text[..text.ceil_char_boundary(GATHERED_BYTES_MAX)];
    serde_json::to_writer(out, text).expect("it writes to memory");
}
