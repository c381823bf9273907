//! The payment ids that release 0.2.0 gives to rows. `ids.txt` must never change: a row that got another id would be
//! paid again.

use kestrel_files::{Directory, PaymentFile, Terms};

const PAIN: &str = include_str!("../../../docs/files/pain.001.xml");
const PACS: &str = include_str!("../../../docs/files/pacs.008.xml");
const STATUS: &str = include_str!("../../../docs/files/pacs.002.xml");
const RETURN: &str = include_str!("../../../docs/files/pacs.004.xml");
const WAGES: &str = include_str!("../../../docs/files/wages.csv");
const DIRECTORY: &str = include_str!("../../../docs/files/directory.csv");
const UETR: &str = "7f0c1a52-3b1e-4c7d-9a55-0d2f6e8b4c11";

fn samples() -> Vec<(&'static str, String)> {
    let rows = |rows: &str| format!("from,to,amount,reference,id,bic\n{rows}\n");
    let by_name = |text: &str, name| text.replace("UETR>", "TxId>").replace(UETR, name);
    let remitted = |text: &str| {
        PAIN.replace(">WAGE-1<", ">NOTPROVIDED<")
            .replace("</CdtrAcct>", &format!("</CdtrAcct><RmtInf>{text}</RmtInf>"))
    };
    let customer = PAIN
        .replace("<ClrSysMmbId><MmbId>1</MmbId></ClrSysMmbId>", "<BICFI>GAMMFRPPXXX</BICFI>")
        .replace(">301<", ">401<");
    vec![
        ("wages", WAGES.into()),
        ("like rows", rows("101,201,1\n101,202,1\n101,201,2\n101,201,1")),
        ("spellings", rows("0101,0201,1, a \nDE89 3704 0044 0532 0130 00,nl91 abna 0417164300,1")),
        ("references", rows("1,2,1,Zoë\n1,2,1,Zoe\u{308}\n1,2,1,a\u{a0}b\n1,2,1.00,007")),
        ("customers", rows("1,778899,1,,,GAMMFRPP\n1,12-ab,1,,,GAMMFRPP")),
        ("own ids", rows(&format!("1,2,1,,000123\n1,2,1,,123\n1,2,1,,März\n1,2,1,,{UETR}"))),
        ("pain.001", PAIN.into()),
        ("paying customer", customer),
        ("remittance", remitted(&format!("<Ustrd>a{}</Ustrd><Ustrd>b</Ustrd>", "é".repeat(40)))),
        ("structured", remitted("<Strd><CdtrRefInf><Ref>RF741</Ref></CdtrRefInf></Strd>")),
        ("UETR", PACS.into()),
        ("TxId", by_name(PACS, "000001")),
        ("no TxId", by_name(PACS, "NOTPROVIDED")),
        ("answer", by_name(STATUS, "000001")),
        ("return", RETURN.into()),
        ("return by TxId", by_name(RETURN, "000001")),
        ("no RtrId", RETURN.replace("<RtrId>BETA-0002</RtrId>", "")),
    ]
}

#[test]
fn rows_keep_the_ids_of_0_2_0() {
    let directory = Directory::read(DIRECTORY.as_bytes()).unwrap();
    let mut ids = String::new();
    for (name, text) in samples() {
        let message_id = (!text.starts_with('<')).then(|| "wages".into());
        let terms = Terms { message_id, ..Terms::default() };
        let file = PaymentFile::read(text.as_bytes(), &directory, &terms).expect(name);
        ids.extend(file.items.iter().map(|item| format!("{} {name}\n", item.id)));
    }
    assert!(ids == include_str!("ids.txt"), "the ids are now:\n{ids}");
}

#[test]
fn a_listed_payer_beside_its_bic_keeps_the_id_of_the_settlement_account() {
    let rows = "member,account,iban,bic\n1,100,,ALPHDEFF\n1,101,DE89370400440532013000,\n2,201,,BETANL2A\n3,301,,GAMMFRPP";
    let text =
        PAIN.replace("<ClrSysMmbId><MmbId>1</MmbId></ClrSysMmbId>", "<BICFI>ALPHDEFF</BICFI>");
    let directory = Directory::read(rows.as_bytes()).unwrap();
    let read = |text: &str| {
        PaymentFile::read(text.as_bytes(), &directory, &Terms::default()).unwrap().items.remove(0)
    };
    let (listed, unlisted) = (read(&text), read(&text.replace(">101<", ">7<")));
    assert_eq!(listed.id, unlisted.id);
    assert_ne!(listed.action, unlisted.action);
}
