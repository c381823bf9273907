//! Settles a transfer on `kestrel dev`, reads the balance, and fetches the receipt.

use std::{error::Error, fs};

use kestrel_client::{Client, Freshness, Options, Profile, types::*};

#[tokio::main]
async fn main() -> Result<(), Box<dyn Error>> {
    let profile = Profile::load("kestrel-dev/cluster.toml")?;
    let key = fs::read_to_string("kestrel-dev/keys/member-1.key")?.trim().parse()?;
    let client = Client::new(&profile, key, Options::default())?;
    let mut sender = client.sender().await?;

    let transfer = Transfer::new(AccountId(103), AccountId(203), Amount(2_500));
    let payment = sender.number(Operation::Transfer(transfer));
    let decision = loop {
        match payment.send().await {
            Err(kestrel_client::Error::Unknown(why)) => eprintln!("trying again: {why}"),
            result => break result?,
        }
    };
    let account = client.balance(AccountId(103), Freshness::Session).await?;
    println!("{}, {} left", decision.outcome, account.balance);

    let (fact, receipt) = client.receipt(decision.place).await?;
    let signers = receipt.finality.certificate.signatures.len();
    if let Fact::Settled(payments) = fact {
        println!("paid in {}, signed by {signers} replicas", payments[0].currency);
    }
    Ok(())
}
