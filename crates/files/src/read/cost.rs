//! Refuses XML that would take far longer to read than its size suggests.
//!
//! The parser compares each attribute with the others of its tag, and searches the namespaces in scope for every name.
//! The reader goes through a message's and a group's own elements for each transaction. Both costs are products, so
//! each has a budget in proportion to the document. A flat limit would refuse sound files, such as those of a generator
//! that declares hundreds of namespaces.

use quick_xml::{Error, Reader, events::Event};

use super::element::{Element, Result};
use crate::FileError;

/// No document of this size can pass the parser's budget.
const SMALL_BYTES_MAX: usize = 32 << 10;
/// In comparisons of two names, which take a few nanoseconds: for any document, and for each of its bytes.
const COMPARISONS_FREE: usize = 64 << 20;
const COMPARISONS_PER_BYTE: usize = 16;
/// What it counts for to copy one namespace in scope to an element that declares another.
const COPY_COMPARISONS: usize = 16;
/// Likewise in bytes of shared elements, counted once for each transaction that shares them.
const SHARED_BYTES_FREE: usize = 256 << 20;
const SHARED_BYTES_PER_BYTE: usize = 32;
const TRANSACTIONS: [&str; 3] = ["CdtTrfTxInf", "TxInf", "TxInfAndSts"];
/// No message has its transactions further down.
const GROUP_DEPTH_MAX: usize = 3;

/// Must precede the parser. It leaves malformed XML to that, which stops at the same place or sooner.
pub(super) fn check_tags(xml: &str) -> Result<()> {
    if xml.len() <= SMALL_BYTES_MAX {
        return Ok(());
    }
    let mut reader = Reader::from_str(xml);
    (reader.config_mut().check_end_names, reader.config_mut().allow_unmatched_ends) = (false, true);
    reader.config_mut().allow_dangling_amp = true;
    // The namespaces in scope within each open element.
    let (mut scopes, mut left) = (Vec::new(), COMPARISONS_FREE + COMPARISONS_PER_BYTE * xml.len());
    loop {
        let (tag, is_open) = match reader.read_event() {
            Ok(Event::Start(tag)) => (tag, true),
            Ok(Event::Empty(tag)) => (tag, false),
            Ok(Event::End(_)) => {
                scopes.pop();
                continue;
            }
            Ok(Event::Eof) | Err(Error::Syntax(_)) => return Ok(()),
            _ => continue,
        };
        let (mut attributes, mut declared) = (0, 0);
        for attribute in tag.attributes().with_checks(false).map_while(|it| it.ok()) {
            attributes += 1;
            declared += usize::from(attribute.key.as_namespace_binding().is_some());
        }
        let scope = scopes.last().unwrap_or(&0) + declared;
        let searches = 1 + attributes + if declared > 0 { COPY_COMPARISONS } else { 0 };
        // A long name takes longer to compare.
        let comparisons = attributes * attributes.max(tag.len() / 8) + searches * scope;
        left = left.checked_sub(comparisons).ok_or_else(|| {
            FileError::Whole(format!(
                "the XML has too many attributes or namespaces to be read: at byte {}, a tag has {attributes} attributes, \
                 and {scope} namespaces are in scope",
                reader.buffer_position()
            ))
        })?;
        scopes.extend(is_open.then_some(scope));
    }
}

/// Must precede the reading of a message's transactions.
pub(super) fn check_shared(message: Element<'_>) -> Result<()> {
    let mut left = SHARED_BYTES_FREE + SHARED_BYTES_PER_BYTE * message.node.range().len();
    count_transactions(message, 0, &mut left).map(drop)
}

/// Takes from what is `left` for all that they share within `parent`.
fn count_transactions(parent: Element<'_>, depth: usize, left: &mut usize) -> Result<usize> {
    let (mut transactions, mut shared_bytes, mut status_bytes) = (0, 0, 0);
    for child in parent.children() {
        let within = match child.name() {
            name if TRANSACTIONS.contains(&name) => 1,
            // A message's own is never read.
            "SplmtryData" if depth == 0 => continue,
            // A transaction belongs to only one of these.
            "OrgnlGrpInfAndSts" => {
                status_bytes = child.node.range().len().max(status_bytes);
                continue;
            }
            "GrpHdr" | "Assgnmt" | "OrgnlGrpInf" => 0,
            _ if depth < GROUP_DEPTH_MAX => count_transactions(child, depth + 1, left)?,
            _ => 0,
        };
        transactions += within;
        shared_bytes += if within == 0 { child.node.range().len() } else { 0 };
    }
    shared_bytes += status_bytes;
    *left = left.checked_sub(transactions * shared_bytes).ok_or_else(|| {
        parent.error(format_args!(
            "has {shared_bytes} bytes of elements that are shared by its {transactions} transactions, which is too much to be read"
        ))
    })?;
    Ok(transactions)
}

#[cfg(test)]
mod tests {
    use crate::{Directory, PaymentFile, Terms};

    const PAIN: &str = include_str!("../../../../docs/files/pain.001.xml");
    const DIRECTORY: &str = include_str!("../../../../docs/files/directory.csv");

    fn read(text: &str) -> Result<usize, String> {
        let directory = Directory::read(DIRECTORY.as_bytes()).unwrap();
        let file = PaymentFile::read(text.as_bytes(), &directory, &Terms::default());
        file.map(|it| it.items.len()).map_err(|it| it.to_string())
    }

    fn numbered(count: usize, part: impl Fn(usize) -> String) -> String {
        (0..count).map(part).collect()
    }

    #[test]
    fn masses_of_attributes_or_namespaces_are_refused_before_they_are_parsed() {
        let namespaces = numbered(3000, |it| format!(" xmlns:a{it}='u'"));
        for dear in [
            format!("<a{}/>", numbered(20_000, |it| format!(" a{it}=''"))),
            format!("<a{}/>", numbered(20_000, |it| format!(" xmlns:a{it}='u'"))),
            numbered(5000, |it| format!("<a xmlns:a{it}='u'><!-- </a> -->")),
            format!("<a{namespaces}>{}</a>", "<b/>".repeat(50_000)),
            format!("<AppHdr></AppHdr><?xml ?><a{}/>", numbered(20_000, |it| format!(" a{it}=''"))),
        ] {
            assert!(read(&dear).unwrap_err().contains("too many attributes or namespaces"));
        }
    }

    #[test]
    fn a_message_with_hundreds_of_namespaces_and_a_long_attachment_is_read() {
        let namespaces = numbered(500, |it| format!(" xmlns:ns{it}='urn:example:{it}'"));
        let attachment = format!("<SplmtryData>{}</SplmtryData>", "<a b='=='/>".repeat(20_000));
        let text = PAIN.replacen("<Document", &format!("<Document{namespaces}"), 1);
        let text = text.replace("</CstmrCdtTrfInitn>", &format!("{attachment}</CstmrCdtTrfInitn>"));
        assert!(text.len() > 200_000 && read(PAIN).is_ok());
        assert_eq!(read(&text), read(PAIN));
    }

    #[test]
    fn a_huge_header_or_group_is_not_read_anew_for_each_of_thousands_of_transactions() {
        let many =
            PAIN.replace("</PmtInf>", &format!("{}</PmtInf>", "<CdtTrfTxInf/>".repeat(2000)));
        let dates = "<ReqdExctnDt>2027-01-08</ReqdExctnDt>".repeat(10_000);
        for end in ["</GrpHdr>", "</PmtInf>"] {
            let refusal = read(&many.replace(end, &format!("{dates}{end}"))).unwrap_err();
            assert!(refusal.contains("too much to be read"), "{refusal}");
        }
    }
}
