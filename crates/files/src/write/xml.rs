//! Writes the elements of an ISO 20022 message.

use std::{
    io::{Error, Result, Write},
    slice,
};

use jiff::Timestamp;
use kestrel_api::escape_controls;
use kestrel_types::{Currency, PaymentId};
use quick_xml::{
    Writer,
    escape::escape,
    events::{BytesDecl, BytesEnd, BytesStart, BytesText, Event},
};
use serde_json::Value;

/// The most characters in an identifier.
pub(super) const ID_CHARS_MAX: usize = 35;

/// How a message is laid out.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Layout {
    Indented,
    /// With no space between its elements.
    Compact,
}

pub(super) struct Xml<W: Write>(Writer<W>);

impl<W: Write> Xml<W> {
    /// Writes a whole message, whose `body` follows its group header.
    pub(super) fn message(
        out: W,
        names: [&str; 2],
        created: Timestamp,
        body: impl FnOnce(&mut Self) -> Result<()>,
    ) -> Result<()> {
        let id = format!("KESTREL-{}", created.as_nanosecond());
        Self::message_with((out, Layout::Indented), names, &id, created, &Value::Null, body)
    }

    /// Likewise, with this `id` and with further elements in its `header`.
    pub(super) fn message_with(
        out: (W, Layout),
        names: [&str; 2],
        id: &str,
        created: Timestamp,
        header: &Value,
        body: impl FnOnce(&mut Self) -> Result<()>,
    ) -> Result<()> {
        Self::document(out, names, |xml| {
            xml.within(&["GrpHdr"], |xml| {
                xml.text(&["MsgId"], id)?;
                xml.text(&["CreDtTm"], &format!("{created:.3}"))?;
                xml.elements(header)
            })?;
            body(xml)
        })
    }

    /// Writes a whole message, which is all `body`.
    pub(super) fn document(
        (out, layout): (W, Layout),
        [name, element]: [&str; 2],
        body: impl FnOnce(&mut Self) -> Result<()>,
    ) -> Result<()> {
        let mut xml = Self(match layout {
            Layout::Indented => Writer::new_with_indent(out, b' ', 1),
            Layout::Compact => Writer::new(out),
        });
        let namespace = format!("urn:iso:std:iso:20022:tech:xsd:{name}");
        xml.0.write_event(Event::Decl(BytesDecl::new("1.0", Some("UTF-8"), None)))?;
        xml.0.write_event(Event::Start(
            BytesStart::new("Document").with_attributes([("xmlns", &*namespace)]),
        ))?;
        xml.within(&[element], body)?;
        xml.0.write_event(Event::End(BytesEnd::new("Document")))?;
        xml.0.get_mut().write_all(b"\n")?;
        xml.0.get_mut().flush()
    }

    pub(super) fn within(
        &mut self,
        path: &[&str],
        content: impl FnOnce(&mut Self) -> Result<()>,
    ) -> Result<()> {
        path.iter()
            .try_for_each(|name| self.0.write_event(Event::Start(BytesStart::new(*name))))?;
        content(self)?;
        path.iter().rev().try_for_each(|name| self.0.write_event(Event::End(BytesEnd::new(*name))))
    }

    /// Writes text of Kestrel's own, or text that is [`readable`].
    pub(super) fn text(&mut self, path: &[&str], text: &str) -> Result<()> {
        // A parser would turn a bare carriage return into a line feed, and it would end a line of the stream.
        let text = match text.contains('\r') {
            true => BytesText::from_escaped(escape(text).replace('\r', "&#13;")),
            false => BytesText::new(text),
        };
        self.within(path, |xml| xml.0.write_event(Event::Text(text)))
    }

    /// Writes elements that have the form of [details](crate::details), and whose names and texts are valid.
    pub(super) fn elements(&mut self, parent: &Value) -> Result<()> {
        for (name, value) in parent.as_object().into_iter().flatten() {
            if !name.starts_with(['@', '#']) {
                let all = value.as_array().map_or(slice::from_ref(value), Vec::as_slice);
                all.iter().try_for_each(|it| self.element(name, it))?;
            }
        }
        Ok(())
    }

    fn element(&mut self, name: &str, value: &Value) -> Result<()> {
        let members = value.as_object().into_iter().flatten();
        let attributes =
            members.filter_map(|(name, it)| Some((name.strip_prefix('@')?, it.as_str()?)));
        self.0.write_event(Event::Start(BytesStart::new(name).with_attributes(attributes)))?;
        let text = || value.as_object()?.iter().find(|(name, _)| *name == "#text")?.1.as_str();
        match value.as_str().or_else(text) {
            Some(text) => self.text(&[], text)?,
            None => self.elements(value)?,
        }
        self.0.write_event(Event::End(BytesEnd::new(name)))
    }

    /// Writes text, unless there is none.
    pub(super) fn optional(&mut self, name: &str, text: Option<String>) -> Result<()> {
        text.map_or(Ok(()), |text| self.text(&[name], &text))
    }

    /// Writes a member's [`identifier`], if it has one.
    pub(super) fn identifier(&mut self, name: &str, id: Option<&str>) -> Result<()> {
        self.optional(name, id.and_then(identifier))
    }

    /// Writes a sum as an amount and its direction.
    pub(super) fn signed_amount(&mut self, minor: i64, currency: Currency) -> Result<()> {
        let amount = self.0.create_element("Amt").with_attribute(("Ccy", &*currency.to_string()));
        amount.write_text_content(BytesText::new(&currency.format_amount(minor.unsigned_abs())))?;
        self.text(&["CdtDbtInd"], if minor < 0 { "DBIT" } else { "CRDT" })
    }
}

/// A member's text with `\uXXXX` for each character that XML cannot hold, or that would command a terminal.
pub(super) fn printable(text: &str) -> String {
    if is_printable_ascii(text) {
        return text.into();
    }
    escape_controls(text).replace('\u{fffe}', r"\ufffe").replace('\u{ffff}', r"\uffff")
}

/// Likewise for a name or a remittance, which keeps its white space, and the marks that Arabic and Hebrew need.
pub(super) fn readable(text: &str) -> String {
    let is_kept = |it| matches!(it, '\t' | '\r' | '\u{61c}' | '\u{200e}' | '\u{200f}');
    let mut readable = String::with_capacity(text.len());
    for part in text.split_inclusive(is_kept) {
        let rest = part.strip_suffix(is_kept).unwrap_or(part);
        readable.extend([&printable(rest), &part[rest.len()..]]);
    }
    readable
}

pub(super) fn is_printable_ascii(text: &str) -> bool {
    text.bytes().all(|it| matches!(it, b' '..=b'~'))
}

/// A member's text as an identifier, unless it is too long. Part of one would name something else.
pub(crate) fn identifier(text: &str) -> Option<String> {
    Some(printable(text)).filter(|id| (1..=ID_CHARS_MAX).contains(&id.chars().count()))
}

pub(super) fn time(of_ledger: kestrel_types::Timestamp) -> Result<Timestamp> {
    Timestamp::from_microsecond(of_ledger.0.cast_signed()).map_err(Error::other)
}

/// The id as a UETR, which must be a UUID of version 4.
pub(crate) fn uetr(id: PaymentId) -> Option<String> {
    (PaymentId::from_random(id.0) == id).then(|| id.to_string())
}

/// The id without its hyphens, which fits the field of a reference.
pub(crate) fn unhyphenated(id: PaymentId) -> String {
    id.to_string().replace('-', "")
}
