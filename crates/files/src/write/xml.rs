//! Writes the elements of an ISO 20022 message.

use std::io::{Result, Write};

use jiff::Timestamp;
use kestrel_api::escape_controls;
use kestrel_types::{Currency, PaymentId};
use quick_xml::{
    Writer,
    events::{BytesDecl, BytesEnd, BytesStart, BytesText, Event},
};

/// The most characters in an identifier.
pub(super) const ID_CHARS_MAX: usize = 35;

pub(super) struct Xml<W: Write>(Writer<W>);

impl<W: Write> Xml<W> {
    /// Writes a whole message, whose `body` follows its group header.
    pub(super) fn message(
        out: W,
        [name, element]: [&str; 2],
        created: Timestamp,
        body: impl FnOnce(&mut Self) -> Result<()>,
    ) -> Result<()> {
        let mut xml = Self(Writer::new_with_indent(out, b' ', 1));
        let namespace = format!("urn:iso:std:iso:20022:tech:xsd:{name}");
        xml.0.write_event(Event::Decl(BytesDecl::new("1.0", Some("UTF-8"), None)))?;
        xml.0.write_event(Event::Start(
            BytesStart::new("Document").with_attributes([("xmlns", &*namespace)]),
        ))?;
        xml.within(&[element], |xml| {
            xml.within(&["GrpHdr"], |xml| {
                xml.text(&["MsgId"], &format!("KESTREL-{}", created.as_nanosecond()))?;
                xml.text(&["CreDtTm"], &format!("{created:.3}"))
            })?;
            body(xml)
        })?;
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

    /// Writes text of Kestrel's own, or text that is [`printable`].
    pub(super) fn text(&mut self, path: &[&str], text: &str) -> Result<()> {
        self.within(path, |xml| xml.0.write_event(Event::Text(BytesText::new(text))))
    }

    /// Likewise, unless there is none.
    pub(super) fn optional(&mut self, name: &str, text: Option<String>) -> Result<()> {
        text.map_or(Ok(()), |text| self.text(&[name], &text))
    }

    /// Writes a member's identifier, unless it is absent or too long. Part of one would name something else.
    pub(super) fn identifier(&mut self, name: &str, id: Option<&str>) -> Result<()> {
        let id = id.map(printable).filter(|id| (1..=ID_CHARS_MAX).contains(&id.chars().count()));
        self.optional(name, id)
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
    escape_controls(text).replace('\u{fffe}', r"\ufffe").replace('\u{ffff}', r"\uffff")
}

/// The id as a UETR, which must be a UUID of version 4.
pub(super) fn uetr(id: PaymentId) -> Option<String> {
    (PaymentId::from_random(id.0) == id).then(|| id.to_string())
}

/// The id without its hyphens, which fits the field of a reference.
pub(super) fn unhyphenated(id: PaymentId) -> String {
    id.to_string().replace('-', "")
}
