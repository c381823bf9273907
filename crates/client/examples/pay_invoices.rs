//! Pays five invoices on `kestrel dev`, each once, however often it is run and wherever it dies.
//!
//! Given an invoice's name, it dies after sending that payment and before hearing back.

use std::{env, error::Error, fs, process, time::Duration};

use kestrel_client::{Client, Logbook, Options, Profile, types::*};

#[tokio::main]
async fn main() -> Result<(), Box<dyn Error>> {
    let profile = Profile::load("kestrel-dev/cluster.toml")?;
    let key = fs::read_to_string("kestrel-dev/keys/member-1.key")?.trim().parse()?;
    let client = Client::new(&profile, key, Options::default())?;
    let fatal_invoice = env::args().nth(1);

    let mut logbook = Logbook::open(&client, 40, "kestrel-dev/invoices.logbook").await?;
    for invoice in ["invoice-1", "invoice-2", "invoice-3", "invoice-4", "invoice-5"] {
        let transfer = Transfer::new(AccountId(104), AccountId(204), Amount(1_000));
        let answer = logbook.number(invoice, Operation::Transfer(transfer))?.send();
        if fatal_invoice.as_deref() == Some(invoice) {
            tokio::time::sleep(Duration::from_millis(20)).await;
            process::exit(9);
        }
        println!("{invoice}: {}", answer.await?.outcome);
    }
    Ok(())
}
