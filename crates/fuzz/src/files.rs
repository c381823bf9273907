//! What a bank's hub gives to the connector or to `kestrel file`: ISO 20022, CSV and JSON.

use std::sync::LazyLock;

use kestrel_files::{Directory, Input, PaymentFile, Sent, Status, Terms, write};
use kestrel_types::{MemberId, Place};

macro_rules! examples {
    ($($name:literal),*) => { [$(include_str!(concat!("../../../docs/files/", $name))),*] };
}

const MESSAGES: [&str; 6] = examples![
    "pain.001.xml",
    "pacs.008.xml",
    "instant.xml",
    "pacs.002.xml",
    "pacs.004.xml",
    "camt.056.xml"
];
const TABLES: [&str; 2] = examples!["wages.csv", "directory.csv"];

static DIRECTORY: LazyLock<Directory> =
    LazyLock::new(|| Directory::read(TABLES[1].as_bytes()).expect("the manual's example is sound"));

/// The same bytes mean the same payments each time, and the reports on them are well formed.
fn check(read: impl Fn() -> Option<Vec<PaymentFile>>) -> bool {
    let files = read();
    assert_eq!(files, read(), "a repeat must get the same ids");
    for file in files.iter().flatten() {
        file.items.iter().for_each(|item| _ = (item.action.money(), item.check_details()));
        let statuses = Vec::from_iter(file.items.iter().map(|_| Status::Settled(Place::default())));
        let sent = Sent { statuses, payers: Vec::new(), repeats: 0, shortfall: None };
        let (mut xml, mut table) = (Vec::new(), Vec::new());
        write::pacs_002(&mut xml, file, &sent, Default::default()).expect("it is in memory");
        roxmltree::Document::parse(str::from_utf8(&xml).expect("it is text")).expect("it is XML");
        write::csv_report(&mut table, file, &sent.statuses).expect("it is in memory");
        let rows = csv::Reader::from_reader(&table[..]).into_byte_records();
        let rows = rows.collect::<Result<Vec<_>, _>>().expect("each has every column");
        assert_eq!(rows.len(), file.items.len());
    }
    files.is_some()
}

/// As the connector reads it. Says whether it is sound.
fn posted(bytes: &[u8]) -> bool {
    let terms =
        Terms { offer_lifetime_ms: Some(1000), payer: Some(MemberId(1)), ..Terms::default() };
    _ = Directory::is_needed_by(bytes);
    let terms = if bytes.len().is_multiple_of(2) { terms } else { Terms { payer: None, ..terms } };
    check(|| match Input::read(bytes, &DIRECTORY, &terms).ok()? {
        Input::Message(file) | Input::Instruction(file) => Some(vec![file]),
        Input::Instructions(files) => Some(files.into_iter().flatten().collect()),
    })
}

fn table(bytes: &[u8]) -> bool {
    let terms = Terms { message_id: Some("wages".into()), ..Terms::default() };
    let read = |directory| PaymentFile::read(bytes, directory, &terms).ok().map(|it| vec![it]);
    match Directory::read(bytes) {
        Ok(directory) => {
            _ = PaymentFile::read(TABLES[0].as_bytes(), &directory, &terms);
            _ = PaymentFile::read(MESSAGES[1].as_bytes(), &directory, &Terms::default());
            true
        }
        Err(_) => check(|| read(&DIRECTORY)),
    }
}

pub(crate) fn iso20022(bytes: &[u8]) {
    posted(bytes);
}

pub(crate) fn json(bytes: &[u8]) {
    posted(bytes);
}

/// As a file of payments, and as a directory.
pub(crate) fn csv(bytes: &[u8]) {
    table(bytes);
}

fn utf_16(text: &str) -> Vec<u8> {
    "\u{feff}".encode_utf16().chain(text.encode_utf16()).flat_map(u16::to_le_bytes).collect()
}

pub(crate) fn messages() -> Vec<Vec<u8>> {
    let enveloped = format!("<AppHdr><BizMsgIdr>1</BizMsgIdr></AppHdr>\n{}", MESSAGES[1]);
    MESSAGES.into_iter().map(Into::into).chain([enveloped.into(), utf_16(MESSAGES[0])]).collect()
}

pub(crate) fn tables() -> Vec<Vec<u8>> {
    let plain = "id;from;to;amount;currency;reference\nTX-1;101;201;12,50;EUR;\"a;\"\"b\"\n";
    TABLES.into_iter().chain([plain]).map(Into::into).chain([utf_16(TABLES[0])]).collect()
}

pub(crate) fn instructions() -> Vec<Vec<u8>> {
    let (when, money) =
        (r#""instructed":"2027-01-08T09:30:00Z""#, r#""amount":"12.50","currency":"EUR""#);
    let parties = r#""debtor":{"name":"Zoë","account":"101","address":["1 Main Street"],"country":"DE"},
        "creditor":{"account":"NL91ABNA0417164300"},"reference":"r","text":"Invoice\n17""#;
    let uuid = "7f0c1a52-3b1e-4c7d-9a55-0d2f6e8b4c11";
    let all = [
        format!(r#"{{"type":"offer","id":"TX-1",{when},{money},{parties},"lifetime_ms":1000}}"#),
        format!(r#"{{"type":"transfer","id":"{uuid}",{when},{money},{parties}}}"#),
        r#"{"type":"accept","id":"TX-2","payer":"1"}"#.into(),
        r#"{"type":"reject","id":"TX-3","payer":1,"reason":"AC04"}"#.into(),
        format!(
            r#"{{"type":"return","id":"R-1",{when},{money},"payment":"{uuid}","payer":"1","text":"t"}}"#
        ),
        format!(
            r#"{{"type":"recall","id":"C-1",{when},"payment":"TX-1","payee":"2","reason":"DUPL"}}"#
        ),
        format!(r#"{{"type":"refuse_recall","id":"C-2",{when},"payment":"TX-1","payer":"1"}}"#),
        r#"{"type":"status","id":"TX-4"}"#.into(),
    ];
    all.iter().cloned().chain([format!("[{}]", all.join(","))]).map(Into::into).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Mutations of a seed that is turned away at the door would test only the door.
    #[test]
    fn the_seeds_are_sound() {
        for seed in [messages(), instructions()].concat() {
            assert!(posted(&seed), "{}", String::from_utf8_lossy(&seed));
        }
        for seed in tables() {
            assert!(table(&seed), "{}", String::from_utf8_lossy(&seed));
        }
    }
}
