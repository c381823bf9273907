//! A genesis is loaded as written, or refused with the place of the mistake.

use kestrel_ledger::{Genesis, GenesisAccount, GenesisError, Ledger, Options};
use kestrel_model::Traffic;
use kestrel_types::{AccountId, Amount, Currency};

use crate::SMALL;

fn load(csv: &str) -> Result<Ledger, GenesisError> {
    let accounts = GenesisAccount::from_csv(csv.as_bytes())?;
    Ledger::genesis(Genesis { accounts, ..Traffic::new(0, SMALL).genesis() }, Options::default())
}

#[test]
fn columns_come_in_any_order_and_ids_are_any_number() {
    let csv = "\u{feff}balance, currency ,account,member\r\n7,EUR,18446744073709551615,1\r\n 9 ,USD,3,2\r\n";
    let ledger = load(csv).unwrap();
    let state = ledger.final_state();
    let shown = |id| {
        let account = state.account(AccountId(id)).unwrap();
        format!("{} {} {}", account.owner, account.balance, account.currency)
    };
    assert_eq!([shown(u64::MAX), shown(3)], ["1 7 EUR", "2 9 USD"]);
    assert_eq!((state.account_count(), state.supply(Currency::EUR)), (2, Amount(7)));
}

#[test]
fn a_ledger_may_start_with_no_accounts() {
    assert_eq!(load("account,member,balance\n").unwrap().final_state().account(AccountId(1)), None);
}

#[test]
fn mistakes_are_named() {
    for (rows, expected) in [
        ("1,1,5\n2,1,-5", "line 3: `-5` is not a valid balance"),
        ("1,one,5", "line 2: `one` is not a valid member"),
        ("1,1", "line 2 has no balance"),
        ("1,1,5\n2,1,5\n1,2,5", "account 1: The account id is taken"),
        ("0,1,5", "account 0: The account id is taken, or is zero"),
        ("1,99,5", "account 1: The member does not exist"),
        ("1,1,9223372036854775807\n2,1,1", "account 2: The currency's money and credit"),
    ] {
        let error = load(&format!("account,member,balance\n{rows}")).err().unwrap().to_string();
        assert!(error.contains(expected), "{error}");
    }
    let error = load("account,balance\n").err().unwrap().to_string();
    assert!(error.contains("no column is named `member`"), "{error}");
}

/// A column that was passed over could be the currency, and then yen would open as euros.
#[test]
fn a_column_that_is_unknown_or_repeated_is_refused_by_name() {
    for (csv, expected) in [
        ("account,member,balance,curency\n1,1,5,JPY", "column 4 has the unknown name `curency`"),
        ("ccy,account,member,balance\nJPY,1,1,5", "column 1 has the unknown name `ccy`"),
        ("account,member,balance,\n1,1,5,JPY", "line 2: column 4 holds `JPY`, but has no name"),
        ("account,member,balance\n1,1,5,000", "line 2: column 4 holds `000`, but has no name"),
        ("account,member,balance,balance\n1,1,5,6", "two columns are named `balance`"),
        (
            "account,currency,member,balance, currency\n1,,1,5,JPY",
            "two columns are named `currency`",
        ),
    ] {
        let error = load(csv).err().expect(csv).to_string();
        assert!(error.contains(expected), "{error}");
    }
}

#[test]
fn a_key_that_is_taken_for_the_accounts_is_not_quoted() {
    let key = "0123456789abcdef".repeat(4);
    let error = GenesisAccount::from_csv(key.as_bytes()).unwrap_err().to_string();
    assert!(!error.contains(&key), "K1: the key is quoted");
}

#[test]
fn what_spreadsheets_save_reads_like_the_clean_file() {
    let clean = "account,member,balance\n101,1,1234567\n201,2,2000\n";
    let expected = GenesisAccount::from_csv(clean.as_bytes()).unwrap();
    assert_eq!(Vec::from_iter(expected.iter().map(|it| it.balance.0)), [1_234_567, 2000]);
    for csv in [
        "account;member;balance\r\n101;1;1234567\r\n201;2;2000\r\n",
        "ACCOUNT\tMember\tBalance\r101\t1\t1234567\r201\t2\t2000",
        ",account,,member,balance,\n,101,,1,1234567,\n,,,,,\n\n,201,,2,2000\n, ,,,,\n",
        "sep=;\nOpening accounts;;\nAs of;2027-01-01;\naccount;member;balance\n101;1;1.234.567\n201;2;2 000\n",
        "\"account\",\"member\",\"balance\",Currency\n101,1,\"1,234,567\",eur\n201,2,\u{a0}2000,\n",
    ] {
        assert_eq!(GenesisAccount::from_csv(csv.as_bytes()).expect(csv), expected, "{csv}");
    }
    let utf16 =
        Vec::from_iter(format!("\u{feff}{clean}").encode_utf16().flat_map(u16::to_le_bytes));
    assert_eq!(GenesisAccount::from_csv(&utf16[..]).unwrap(), expected);
}

#[test]
fn nothing_that_is_ambiguous_is_guessed() {
    let header = "account;member;balance;currency\r\n";
    for (csv, expected) in [
        (
            format!("{header}1;1;5;USD\r\n\r\n2;1;5;"),
            "line 4 has no currency, and other accounts hold USD",
        ),
        (format!("{header}1;1;5\r\n2;1;5;USD\r\n"), "line 2 has no currency"),
        (format!("{header}1;1;5;UDS\r\n"), "line 2: `UDS` is not a valid currency"),
        (format!("{header}1;1;1.234;EUR"), "`1.234` is not a valid balance: write a whole number"),
        (format!("{header}1;1;12,00;EUR"), "`12,00` is not a valid balance"),
        (format!("{header}1;1;1.234,567;KWD"), "`1.234,567` is not a valid balance"),
        (format!("{header}1.2E+17;1;5;EUR"), "`1.2E+17` is not a valid account"),
        (format!("1;1;5;EUR\r\n{header}2;1;5;EUR"), "line 1 looks like a row"),
        (format!("{header}+1;1;5;EUR"), "`+1` is not a valid account"),
    ] {
        let error = load(&csv).err().expect(&csv).to_string();
        assert!(error.contains(expected), "{error}");
    }
}
