//! The details that messages give. `details.txt` must never change: a retry with other bytes would be a conflict.

use kestrel_files::{Action, Directory, FileError, Item, PaymentFile, Terms};

const INSTANT: &str = include_str!("../../../docs/files/instant.xml");
const PAIN: &str = include_str!("../../../docs/files/pain.001.xml");
const RETURN: &str = include_str!("../../../docs/files/pacs.004.xml");

fn read(text: &str, terms: &Terms) -> Result<Vec<Item>, FileError> {
    let directory = Directory::read(include_bytes!("../../../docs/files/directory.csv")).unwrap();
    Ok(PaymentFile::read(text.as_bytes(), &directory, terms)?.items)
}

fn details(text: &str) -> String {
    let items = read(text, &Terms::default()).unwrap();
    items.into_iter().map(|it| String::from_utf8(it.details).unwrap() + "\n").collect()
}

#[test]
fn the_details_of_messages_never_change() {
    let odd = INSTANT.replace(
        "<ChrgBr>",
        "<PmtTpInf><SvcLvl><Cd>SEPA</Cd></SvcLvl></PmtTpInf><InstdAmt Ccy='USD'>1.0</InstdAmt><Tax/>\
         <UltmtDbtr><Nm> a\"\\/<!-- -->&#9;&#10;&#127;&#x2028;😀<![CDATA[<]]> </Nm></UltmtDbtr><ChrgBr>",
    );
    let all = [INSTANT, PAIN, RETURN, &odd].map(details).concat();
    assert!(all == include_str!("details.txt"), "the details are now:\n{all}");
}

#[test]
fn the_layout_and_the_time_of_a_message_change_no_details() {
    let prefixed = INSTANT.replace('<', "<p:").replace("<p:/", "</p:").replace("<p:?", "<?");
    let prefixed = prefixed.replace("xmlns", "xmlns:p").replace("\n ", "\r\n\t");
    assert_eq!(details(&prefixed.replace("T09:00", "T10:30")), details(INSTANT));
}

#[test]
fn details_that_do_not_fit_are_named_and_never_cut() {
    let with_text = |length| {
        let text = INSTANT.replace("Invoice 17", &"x".repeat(length));
        read(&text, &Terms::default()).unwrap().remove(0)
    };
    let room = 2048 - with_text(1).details.len() + 1;
    assert_eq!(with_text(room).check_details(), Ok(()));
    assert!(with_text(room + 1).check_details().unwrap_err().contains("2049 bytes"));
    assert!(with_text(1 << 20).check_details().unwrap_err().contains("4096 bytes or more"));
    let deep = INSTANT.replace("GDDS", &format!("{}b{}", "<a>".repeat(40), "</a>".repeat(40)));
    assert!(read(&deep, &Terms::default()).unwrap_err().to_string().contains("nested"));
}

#[test]
fn an_instant_offer_lasts_seconds_unless_its_sender_chooses() {
    let lifetime = |text: &str, offer_lifetime_ms, is_lifetime_chosen| {
        let terms = Terms { offer_lifetime_ms, is_lifetime_chosen, ..Terms::default() };
        let Action::Pay { lifetime_ms, .. } = read(text, &terms).unwrap()[0].action else {
            panic!("it is a payment")
        };
        lifetime_ms
    };
    assert_eq!(lifetime(INSTANT, Some(99_000), false), Some(20_000));
    assert_eq!(lifetime(INSTANT, Some(99_000), true), Some(99_000));
    assert_eq!(lifetime(INSTANT, None, false), None);
    assert_eq!(lifetime(&INSTANT.replace("INST", "CORE"), Some(99_000), false), Some(99_000));
}

#[test]
fn csv_carries_its_column_and_shows_that_it_is_whole() {
    let table = "from,to,amount,name,details\n101,201,1,Zoë,\n101,202,1,,\"a,\"\"b\"\"\"\n";
    let items = read(table, &Terms::default()).unwrap();
    assert_eq!([&items[0].details[..], &items[1].details[..]], [b"", &b"a,\"b\""[..]]);
    let plain = read("from,to,amount\n101,201,1\n101,202,1\n", &Terms::default()).unwrap();
    assert_eq!(items[1].id, plain[1].id);
    let items = read(table, &Terms { without_details: true, ..Terms::default() }).unwrap();
    assert!(items[1].details.is_empty());
    assert!(read("from,to,amount,details\n101,201,1,For Exam", &Terms::default()).is_err());
}
