//! `kestrel init` says how much money it creates, and creates none from a file that is wrong.

use std::fs;

use anyhow::Result;
use kestrel_server::Config;
use serde_json::json;

use crate::{kestrel, kestrel_json, text};

const BARE: &str = "init --dir cluster --replicas 1 --genesis accounts.csv";
const INIT: &str = "init --dir cluster --replicas 1 --genesis accounts.csv --no-total";

fn with_accounts() -> Result<tempfile::TempDir> {
    let dir = tempfile::tempdir()?;
    let csv = "account,member,balance,currency\n101,1,700000,USD\n102,1,5,JPY\n201,2,31,USD\n";
    fs::write(dir.path().join("accounts.csv"), csv)?;
    Ok(dir)
}

#[test]
fn the_total_of_each_currency_is_shown() -> Result<()> {
    let said = text(&kestrel(with_accounts()?.path(), INIT)?);
    assert!(said.contains("USD  700031 minor units in 2 accounts"), "{said}");
    let totals = json!([
        { "currency": "JPY", "accounts": 1, "total": "5" },
        { "currency": "USD", "accounts": 2, "total": "700031" },
    ]);
    assert_eq!(kestrel_json(with_accounts()?.path(), INIT)?["totals"], totals);
    Ok(())
}

#[test]
fn a_total_that_differs_from_the_expected_one_creates_nothing() -> Result<()> {
    let dir = with_accounts()?;
    for (totals, expected) in [
        ("USD=1010000,JPY=5", "add up to 700031 minor units, and --total says 1010000"),
        ("USD=700031", "does not name JPY"),
        ("USD=700031,JPY=5,EUR=1", "in EUR add up to 0"),
    ] {
        let output = kestrel(dir.path(), &format!("{BARE} --total {totals}"))?;
        assert!(!output.status.success() && text(&output).contains(expected), "{}", text(&output));
        assert!(!dir.path().join("cluster").exists());
    }
    kestrel_json(dir.path(), &format!("{BARE} --total USD=700031 --total JPY=5")).map(drop)
}

#[test]
fn a_genesis_that_is_cut_inside_a_balance_creates_nothing() -> Result<()> {
    let dir = tempfile::tempdir()?;
    let (path, whole) = (dir.path().join("accounts.csv"), "account,member,balance\n101,1,700000\n");
    fs::write(&path, &whole[..whole.len() - 3])?;
    for (options, expected) in [("", "needs --total"), ("--total EUR=700000", "add up to 7000 ")] {
        let output = kestrel(dir.path(), format!("{BARE} {options}").trim())?;
        assert!(!output.status.success() && text(&output).contains(expected), "{}", text(&output));
        assert!(!dir.path().join("cluster").exists());
    }
    fs::write(&path, whole)?;
    kestrel_json(dir.path(), &format!("{BARE} --total EUR=700000")).map(drop)
}

#[test]
fn settings_without_a_data_directory_get_the_documented_one() -> Result<()> {
    let dir = with_accounts()?;
    kestrel_json(dir.path(), INIT)?;
    let path = dir.path().join("cluster/replica-0/replica.toml");
    let settings = fs::read_to_string(&path)?.replace("data_dir = \"data\"\n", "");
    assert!(!settings.contains("data_dir ="));
    fs::write(&path, settings)?;
    assert_eq!(Config::load(&path, &[])?.data_dir, path.with_file_name("data"));
    Ok(())
}

#[test]
fn a_ledger_that_does_not_fit_the_replicas_memory_is_not_created() -> Result<()> {
    let dir = with_accounts()?;
    let output = kestrel(dir.path(), &format!("{INIT} --memory-gib 3"))?;
    assert!(!output.status.success() && text(&output).contains("needs 4 GiB"), "{}", text(&output));
    assert!(!dir.path().join("cluster").exists());
    assert_eq!(kestrel_json(dir.path(), &format!("{INIT} --memory-gib 4"))?["memory_gib"], 4);
    Ok(())
}
