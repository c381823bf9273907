use kestrel_types::PaymentId;

use super::*;

const PAIN: &str = include_str!("../../../../docs/files/pain.001.xml");
const PACS: &str = include_str!("../../../../docs/files/pacs.008.xml");
const STATUS: &str = include_str!("../../../../docs/files/pacs.002.xml");
const RETURN: &str = include_str!("../../../../docs/files/pacs.004.xml");
const WAGES: &str = include_str!("../../../../docs/files/wages.csv");
const DIRECTORY: &str = include_str!("../../../../docs/files/directory.csv");

fn read(bytes: impl AsRef<[u8]>) -> Result<Vec<Item>, String> {
    read_with(bytes, Terms::default())
}

fn read_with(bytes: impl AsRef<[u8]>, terms: Terms) -> Result<Vec<Item>, String> {
    let message_id = (!bytes.as_ref().contains(&b'<')).then(|| "wages".into());
    let terms = Terms { message_id, ..terms };
    let file =
        PaymentFile::read(bytes.as_ref(), &Directory::read(DIRECTORY.as_bytes()).unwrap(), &terms);
    let now = "2027-01-08T12:00:00Z".parse().unwrap();
    file.and_then(|file| file.due.iter().try_for_each(|due| due.check(now)).map(|()| file.items))
        .map_err(|error| error.to_string())
}

fn meaning(bytes: impl AsRef<[u8]>) -> Vec<(PaymentId, Action)> {
    read(bytes).unwrap().into_iter().map(|item| (item.id, item.action)).collect()
}

#[test]
fn the_ids_that_are_made_never_change() {
    let first_id = |text: &str| meaning(text)[0].0;
    let without_uetr =
        PACS.replace("<UETR>7f0c1a52-3b1e-4c7d-9a55-0d2f6e8b4c11</UETR>", "<TxId>T1</TxId>");
    for (text, name) in [
        (WAGES, "payment|wages|101|NL91ABNA0417164300|Wages for Zoë"),
        (PAIN, "payment|WAGES-2027-01|101|201|WAGE-1"),
        (&without_uetr, "transaction|T1"),
        (RETURN, "return|7f0c1a52-3b1e-4c7d-9a55-0d2f6e8b4c11|BETA-0002"),
    ] {
        assert_eq!(first_id(text), PaymentId::from_name(&name.replace('|', "\0")), "{name}");
    }
}

#[test]
fn a_row_keeps_its_id_when_others_come_and_equal_rows_get_their_own() {
    let before = meaning("from,to,amount\n1,2,5\n1,2,5");
    assert_ne!(before[0].0, before[1].0);
    assert_eq!(meaning("from,to,amount\n1,3,7\n1,2,5\n1,2,5")[1..], before);
}

#[test]
fn files_read_the_same_however_they_were_saved() {
    let pain = &PAIN.replace("WAGE-1", "Zoë");
    for text in [WAGES, pain] {
        let marked = format!("\u{feff}{text}").replace('\n', "\r\n");
        let saved = [
            marked.encode_utf16().flat_map(u16::to_be_bytes).collect(),
            text.encode_utf16().flat_map(u16::to_le_bytes).collect(),
            encoding_rs::WINDOWS_1252.encode(text).0.into_owned(),
            marked.into_bytes(),
        ];
        saved.iter().for_each(|bytes| assert_eq!(meaning(bytes), meaning(text)));
    }
    let german = WAGES.replace(',', ";").replace('.', ",").replace("2150,00", "2.150,00 €");
    assert_eq!(meaning(german.replace("NL91ABNA", "nl91 abna ")), meaning(WAGES));

    let body = pain.split_once('\n').unwrap().1;
    for text in [
        body.replace('<', "<p:").replace("<p:/", "</p:").replace("xmlns", "xmlns:p"),
        format!("<Envelope><AppHdr><BizMsgIdr>1</BizMsgIdr></AppHdr>{body}</Envelope>"),
        body.replace("001.09", "001.03").replace("<Dt>2027-01-08</Dt>", "2027-01-08"),
        body.replace(">20<", "> 2<!-- -->0.00000 <").replace("Zoë", "<![CDATA[Zo]]>&#235;"),
    ] {
        assert_eq!(meaning(&text), meaning(pain), "{text}");
    }
}

#[test]
fn an_amount_that_could_mean_two_things_is_refused() {
    let amount = |text: &str, currency| {
        let items = read(format!("from;to;currency;amount\n1;2;{currency};{text}\n"));
        items.ok().map(|items| items[0].action.money().unwrap().0.0)
    };
    for text in ["1234.5", "1234,50", "1,234.50", "1.234,5", "1 234,50", "1'234.50", "EUR 1234.500"]
    {
        assert_eq!(amount(text, "EUR"), Some(123_450), "{text}");
    }
    for text in ["1,000", "1.000", "0.005", "1,2,3", "12 50", "-5", "(5)", "$5", "1E+3", "1.234.5"]
    {
        assert_eq!(amount(text, "EUR"), None, "{text}");
    }
    assert_eq!([amount("1.250", "KWD"), amount("1,250", "KWD")], [Some(1250), None]);
    assert_eq!([amount("1,250,000", "JPY"), amount("12.5", "JPY")], [Some(1_250_000), None]);
}

#[test]
fn an_error_names_its_line_and_its_field() {
    let with_bic = "<BICFI>BETANL2A</BICFI>";
    for (text, old, new, error) in [
        (PAIN, "30.50", "30.51", "line 8: CtrlSum is 30.51, but the amounts add up to 30.50"),
        (PAIN, "<NbOfTxs>2", "<NbOfTxs>3", "line 7: NbOfTxs is 3, but there are 2"),
        (PAIN, "<PmtMtd>", "<CtrlSum>1</CtrlSum><PmtMtd>", "line 13: CtrlSum is 1,"),
        (PAIN, "10.5<", "10.501<", "line 21: InstdAmt is `10.501`, but EUR has 2 decimals"),
        (PAIN, "EUR", "EUE", "line 21: InstdAmt is in `EUE`"),
        (PAIN, "<Amt>", "<Amt/><Amt>", "line 21: Amt occurs twice"),
        (PAIN, "08</Dt>", "09</Dt>", "line 15: ReqdExctnDt is 2027-01-09"),
        (PAIN, "TRF", "CHK", "line 13: PmtMtd is CHK"),
        (PAIN, "</Document>", "", "the XML is malformed"),
        (PAIN, "<Document", "<!DOCTYPE a [<!ENTITY b \"c\">]><Document", "the XML is malformed"),
        (PAIN, "<PmtInf>", &"<a>".repeat(1 << 20), "the XML"),
        (PACS, "7f0c1a52", "7f0c", "line 13: UETR is `7f0c-"),
        (
            &PACS.replace("201", "301"),
            "<ClrSysMmbId><MmbId>2</MmbId></ClrSysMmbId>",
            with_bic,
            "line 22: in CdtrAcct, the directory has no settlement",
        ),
        (PACS, "<MmbId>2", "<ClrSysId><Cd>GBDSC</Cd></ClrSysId><MmbId>2", "line 20: Cd is GBDSC"),
        (PACS, "201</Id>", "201</Id><SchmeNm><Cd>BBAN</Cd></SchmeNm>", "line 22: Cd is BBAN"),
        ("from,amount,to\n1,3,201\n", "1\n", "", "line 2: the file may be cut short"),
        (
            "from,to,amount,name\n1,2,3,Al\n1,3,4,Bo\n",
            "Al",
            "\"Al",
            "line 2 opens a quotation mark",
        ),
        (WAGES, "NL91", "NL92", "line 2: in `to`, the check digits"),
        (WAGES, "300,,", "300,GAMMFRPPXXX,", "line 2: in `to`, the account is with member 2"),
        (WAGES, "GAMMFRPP", "", "line 3: in `to`, the directory does not have FR14"),
        (WAGES, "75.50", "0", "line 4: the amount is zero"),
        (
            "id,from,to,amount\na,1,2,3\nb,1,2,4",
            "b",
            "a",
            "line 3: this has the same id as the transaction at line 2",
        ),
    ] {
        let told = read(text.replacen(old, new, 1)).unwrap_err();
        assert!(told.starts_with(error), "{told}");
    }
    let twice = Directory::read(format!("{DIRECTORY}2,202,NL91ABNA0417164300,").as_bytes());
    assert_eq!(
        twice.unwrap_err().to_string(),
        "line 5: an earlier row gives NL91ABNA0417164300 the account 201"
    );
}

#[test]
fn customers_behind_one_settlement_account_keep_their_own_ids() {
    let row = |customer| format!("101,{customer},GAMMFRPP,5,Wages\n");
    let file = |rows: &[&str]| meaning(format!("from,to,bic,amount,reference\n{}", rows.concat()));
    let (first, second) = (row("FR1420041010050500013M02606"), row("778899"));
    assert_eq!(file(&[&first, &second]), [file(&[&first]), file(&[&second])].concat());
}

#[test]
fn an_id_that_is_not_provided_is_not_shared_with_the_next_message() {
    let uetr = "<UETR>7f0c1a52-3b1e-4c7d-9a55-0d2f6e8b4c11</UETR>";
    for text in [
        PACS.replace(uetr, "<TxId>NOTPROVIDED</TxId>"),
        RETURN.replace("<RtrId>BETA-0002", "<RtrId>NOTPROVIDED"),
    ] {
        assert_ne!(meaning(&text)[0].0, meaning(text.replace("<MsgId>", "<MsgId>2"))[0].0);
    }
}

fn assert_refused(text: impl AsRef<[u8]>, error: &str) {
    let told = read(&text).expect_err(&String::from_utf8_lossy(text.as_ref()));
    assert!(told.contains(error), "{told}");
}

fn with_total(text: &str, total: &str) -> Result<Vec<Item>, String> {
    read_with(text, Terms { total: Some(total.into()), ..Terms::default() })
}

#[test]
fn a_title_is_never_interpreted_and_hides_no_row() {
    let below = |title| format!("{title}\nfrom,to,amount\n1,2,3\n");
    let actions = |items: Vec<Item>| Vec::from_iter(items.into_iter().map(|it| (it.id, it.action)));
    for no_title in ["sep=,", ",,", " "] {
        assert_eq!(meaning(below(no_title)), meaning(below("")), "{no_title}");
    }
    for title in [
        "SOS Plumbing",
        "Valuta: Schweizer Franken",
        "Date;09.01.2027;Page;1",
        "All minor repairs",
        "Business unit: Thousand Oaks",
        "Wages in EUR (cents as decimals)",
        "Wages of ALL staff in all branches,,",
        "\"Exported on January 8, 2027, 10:00\",,",
        "Payroll 2027,Run 3,Bob Pound",
        "Amounts in EUR (€), that is in euros",
    ] {
        assert_refused(below(title), "give --currency");
        let named = Terms { currency: Some(Currency::EUR), ..Terms::default() };
        assert_eq!(actions(read_with(below(title), named).unwrap()), meaning(below("")), "{title}");
    }
    for (title, error) in [
        (",NL91ABNA0417164300,5", "line 1 looks like a row"),
        (",nl91 abna 0417 1643 00,EUR 5", "line 1 looks like a row"),
        ("Ada;NL91ABNA0417164300;€5", "line 1 looks like a row"),
        ("\"Wages\n1,2,5\nJanuary\"", "looks like a row"),
        ("To;Amount", "line 1 is a header"),
    ] {
        assert_refused(below(title), error);
    }
    assert_eq!(meaning("Wages in USD\nfrom,to,amount,currency\n1,2,3,USD\n").len(), 1);
}

#[test]
fn a_total_shows_a_split_amount_a_lost_row_and_a_wrong_unit() {
    let file = |rows| format!("from,to,amount,reference,id\n{rows}");
    for (damaged, sound, total) in [
        ("1,2,2,150.00,,", "1,2,\"2,150.00\",,", "2150.00"),
        ("1,2,12,50", "1,2,\"12,50\"", "12.50"),
        ("1,2,5,150\n1,3,5,Rent", "1,2,5150\n1,3,5,Rent", "5155.00"),
        ("1,2,45.2", "1,2,45.25", "45.25"),
        ("1,2,3\n", "1,2,3\n1,3,4\n", "7.00"),
        ("1,2,1250", "1,2,12.5", "12.50"),
        ("1,2,5,,a\n1,3,6,,b\n2,5,11,,Total", "1,2,5,,a\n1,3,6,,b", "11.00"),
    ] {
        let told = with_total(&file(damaged), total).expect_err(damaged);
        assert!(told.contains("but the amounts add up to"), "{told}");
        with_total(&file(sound), total).expect(sound);
    }
    for total in ["1250", "1250.0", "1250.000"] {
        assert!(with_total(&file("1,2,1250"), total).unwrap_err().contains("EUR has 2 decimals"));
    }
    with_total("from,to,amount,currency\n1,2,1250,JPY", "1250").unwrap();
    with_total(PAIN, "30.5").unwrap();
}

#[test]
fn what_a_total_cannot_show_is_refused() {
    let file = |rows| format!("from,to,amount,reference,id\n{rows}\n");
    for (rows, error) in [
        ("1,2,5,\"\n1,3,5,\"", "line 2 opens a quotation mark"),
        ("1,2,EUR.500", "the mark after its currency"),
        ("1,2,5,,2.02701E+14", "a spreadsheet has rounded"),
        ("1,2,5,\"2,02701E+14\"", "a spreadsheet has rounded"),
    ] {
        assert_refused(file(rows), error);
    }
    for rows in ["1,2,5,Wages,,", "1,2,5.00,150,,", "1,2,5,150", "1,2,5,PO123,,", "1,2,5,,12E45"] {
        assert_eq!(meaning(file(rows))[0].1.money().unwrap().0, Amount(500), "{rows}");
    }
    assert_refused("from;amount;name;to;id\n1;7;Mill;203;305;\n", "line 2 has more cells");
    assert_refused(
        "from;amount;name;to;id;\n1;7;Mill;203;305;\n",
        "move the column `to` before `name`",
    );
    for text in [
        "from;to;name;amount;reference\n1;2;Ann;25,00;4711;\n",
        "from;amount;name;to;id;\n1;7;Mill;203;A305;\n",
        "from;amount;to;name;id;\n1;7;203;Mill;305;\n",
        "from,amount,to\n1,5,\"201\"",
        "from,amount,to\n1,5,201\n,,",
        "from,amount,to\n1,5,NL91ABNA0417164300",
        "from,to,amount,bic\n1,NL91ABNA0417164300,5,",
        "from,to,amount,id\n1,2,5,INV-1",
        "from,to,amount,id\n1,2,5,4711",
    ] {
        assert_eq!(meaning(text).len(), 1, "{text}");
    }
    for text in [
        "to,amount,from\n2,5,10",
        "from,to,amount,id\n1,2,5,7f0c1a52-3b",
        "from,to,amount,bic\n1,2,5,",
        "from,to,amount,bic\n1,2,5",
    ] {
        assert_refused(text, "line 2: the file may be cut short");
        assert_eq!(meaning(format!("{text}\n")).len(), 1, "{text}");
    }
    for (directory, error) in [
        ("iban,member,account\nNL91ABNA0417164300,2,20", "line 2: the file may be cut short"),
        ("member,account,bic,iban\n2,201,BETANL2A,", "line 2: the file may be cut short"),
        ("name,member,account,iban\nFlat,2,3,,\n", "line 2 has more cells"),
    ] {
        let told = Directory::read(directory.as_bytes()).expect_err(directory).to_string();
        assert!(told.starts_with(error), "{told}");
    }
    let dinars =
        |first, second| format!("from;to;currency;amount\n1;2;KWD;{first}\n1;3;KWD;{second}\n");
    assert_refused(dinars("1.250", "2.500,750"), "line 2: the amount's point");
    assert_refused(dinars("1.000.000", "1.250"), "line 3: the amount's point");
    assert_eq!(meaning(dinars("1.250", "2,500.750")).len(), 2);
}

#[test]
fn a_transaction_id_occurs_once_even_beside_uetrs() {
    let one = PACS.replace("<UETR>", "<TxId>T</TxId><UETR>").replace("<NbOfTxs>1", "<NbOfTxs>2");
    let row = &one[one.find("<CdtTrfTxInf>").unwrap()..one.find("</FIToFICstmrCdtTrf>").unwrap()];
    let two = one.replace(row, &format!("{row}{}", row.replace("7f0c", "7f0d")));
    assert_refused(&two, "this has the same TxId");
    assert_eq!(meaning(two.replace(">T<", ">NOTPROVIDED<")).len(), 2);
}

#[test]
fn a_file_has_one_encoding() {
    let legacy = |text| encoding_rs::WINDOWS_1252.encode(text).0;
    assert_refused(
        [WAGES.as_bytes(), &legacy("101,201,,1,März\n")].concat(),
        "line 5: this is not in UTF-8",
    );
    let by_chance = "from,to,amount,reference\n1,2,3,„Gruß“ für René\n";
    assert_eq!(meaning(legacy(by_chance)), meaning(by_chance));
}

#[test]
fn a_time_is_due_at_its_instant() {
    let at = |time| PAIN.replace("<Dt>2027-01-08</Dt>", &format!("<DtTm>{time}</DtTm>"));
    for time in [
        "2027-01-08T12:00:00Z",
        "2027-01-09T00:30:00+13:00",
        "2027-01-08T13:00:00",
        "2027-01-08+01:00",
        "2027-01-08Z",
    ] {
        assert_eq!(meaning(at(time)), meaning(PAIN), "{time}");
    }
    for time in ["2027-01-08T12:00:01Z", "2027-01-08T05:00:00-08:00", "2027-01-09T00:00:00"] {
        assert_refused(at(time), "--early");
    }
    assert_refused(at("2027-01-081"), "line 15: DtTm is");
}

#[test]
fn what_bears_on_a_payment_and_is_not_understood_is_refused() {
    let bank = "<ClrSysMmbId><MmbId>2</MmbId></ClrSysMmbId>";
    let payer = "<OrgnlTxRef><DbtrAgt><FinInstnId><BICFI>DELTITMM</BICFI></FinInstnId></DbtrAgt></OrgnlTxRef></TxInf>";
    for (text, old, new, error) in [
        (PACS, bank, "<Nm>Example Bank</Nm>", "line 20: Nm is Example Bank"),
        (PACS, bank, "<Othr><Id>990011</Id></Othr>", "line 20: Id is 990011"),
        (PACS, "201</Id>", "201</Id><Issr>Giro</Issr>", "line 22: Issr is Giro"),
        (PACS, ">201<", ">302<", "does not show that account 302 is with member 2"),
        (PACS, "CLRG", "COVE", "line 8: SttlmMtd is COVE"),
        (PACS, "</Document>", "<FICdtTrf><GrpHdr/></FICdtTrf></Document>", "a second message"),
        (RETURN, "<SttlmInf>", "<GrpRtr>true</GrpRtr><SttlmInf>", "line 8: GrpRtr"),
        (RETURN, "</TxInf>", payer, "BICFI is DELTITMM"),
    ] {
        assert_refused(text.replacen(old, new, 1), error);
    }
}

#[test]
fn a_groups_status_must_cover_only_what_is_listed() {
    let with = |name, rest| {
        let group = format!("<OrgnlMsgId>A</OrgnlMsgId><OrgnlMsgNmId>{name}</OrgnlMsgNmId>{rest}");
        STATUS.replace(
            "</GrpHdr>",
            &format!("</GrpHdr><OrgnlGrpInfAndSts>{group}</OrgnlGrpInfAndSts>"),
        )
    };
    for rest in [
        "",
        "<OrgnlNbOfTxs>1</OrgnlNbOfTxs><GrpSts>ACCP</GrpSts>",
        "<OrgnlNbOfTxs>2</OrgnlNbOfTxs><GrpSts>PDNG</GrpSts>",
    ] {
        assert_eq!(meaning(with("pacs.008", rest)), meaning(STATUS), "{rest}");
    }
    for rest in ["<GrpSts>RJCT</GrpSts>", "<OrgnlNbOfTxs>2</OrgnlNbOfTxs><GrpSts>PART</GrpSts>"] {
        assert_refused(with("pacs.008", rest), "for transactions that are not listed");
    }
    assert_refused(with("camt.056.001.08", ""), "only a credit transfer can be answered");
}
