//! `kestrel receipt` and `kestrel verify`. A proof is written as the HTTP API writes it, so it does
//! not matter which of the two fetched it.

use std::{
    fs::File,
    io::{self, Read},
    path::PathBuf,
    process::ExitCode,
};

use anyhow::{Context, Result, anyhow};
use kestrel_api::{json, pb};
use kestrel_types::{
    BalanceProof, ClusterKeys, Finality, Header, Invalid, Place, PublicKey, Receipt, Unproven,
};
use serde_json::{Value, json};

use super::{
    describe::{describe_account, describe_receipt, time},
    history::place,
    session::{Connection, FIRST_MEMBER},
};
use crate::output::{digits, show};

/// Far more than any proof needs.
const PROOF_BYTES_MAX: u64 = 16 << 20;

#[derive(clap::Args)]
pub(crate) struct ReceiptArgs {
    /// The request's place, from its answer, a statement or the feed.
    #[arg(value_name = "HEIGHT:INDEX", value_parser = place)]
    place: Place,
    /// Also prove the payment's details, which whoever gets the receipt can then read.
    #[arg(long)]
    details: bool,
    #[command(flatten)]
    connection: Connection,
}

pub(super) async fn receipt(args: ReceiptArgs, json: bool) -> Result<ExitCode> {
    let session = args.connection.open(FIRST_MEMBER, json)?;
    let receipt = async {
        match args.details {
            true => session.client.receipt_with_details(args.place).await,
            false => session.client.receipt(args.place).await,
        }
    };
    let (_, receipt) = session.wait("the receipt", receipt).await?;
    write_proof(&json::encode(&pb::Receipt::from(&receipt)))
}

/// A proof is JSON with or without `--json`.
pub(crate) fn write_proof(proof: &Value) -> Result<ExitCode> {
    show(false, proof, format_args!("{proof:#}"))
}

#[derive(clap::Args)]
pub(crate) struct VerifyArgs {
    /// A receipt or a proof of a balance [default: standard input]
    file: Option<PathBuf>,
    /// Also ask the cluster whether it still has the proof's block, which a recovery or a restore may
    /// have given up. This takes a member's key.
    #[arg(long)]
    online: bool,
    /// Also demand that this public key has signed the request. That holds even if the replicas lie.
    #[arg(long, value_name = "PUBLIC_KEY")]
    signed_by: Option<PublicKey>,
    #[command(flatten)]
    connection: Connection,
}

/// Exits with 0 if the proof holds, whatever it proves: a refusal has a receipt too.
pub(super) async fn verify(args: &VerifyArgs, as_json: bool) -> Result<ExitCode> {
    let keys = args.connection.cluster.load()?.keys();
    let input: Box<dyn Read> = match &args.file {
        Some(path) => Box::new(File::open(path).with_context(|| path.display().to_string())?),
        None => Box::new(io::stdin()),
    };
    let text = io::read_to_string(input.take(PROOF_BYTES_MAX))?;
    // A profile cannot tell a later timeline from a lost one, but the cluster can.
    let check = |keys: &ClusterKeys| {
        let timeline = keys.timeline.clone().filter(|_| !args.online);
        check(&text, &keys.clone().in_timeline(timeline))
    };
    let mut checked = check(&keys);
    if args.online && checked.as_ref().is_err_and(needs_handovers) {
        let session = args.connection.open(FIRST_MEMBER, false)?;
        let (newest, _) = session.wait("the header", session.client.header(None)).await?;
        checked = check(&*session.client.keys_through(newest.epoch).await?);
    } else if checked.as_ref().is_err_and(needs_handovers) {
        checked =
            checked.context("if the voters have changed, use a newer profile, or add --online");
    }
    if let (Some(key), Ok((json, ..))) = (args.signed_by, &checked)
        && json["signed_by"]["public_key"] != json!(key)
    {
        checked = Err(anyhow!("it does not bear the signature of that key"));
    }
    if let (true, Ok((json, text, finality))) = (args.online, &mut checked) {
        let is_kept = is_kept(&args.connection, &finality.header).await;
        if is_kept.context("the signatures hold, but the cluster has not confirmed the block")? {
            json["online"] = json!(true);
            *text += "\n  The cluster still has its block.";
        } else {
            checked =
                Err(anyhow!("forked: the block was signed, but the cluster no longer has it"));
        }
    }
    match checked {
        Ok((mut json, text, Finality { header, certificate, .. })) => {
            let signers: Vec<_> = certificate.signatures.iter().map(|(id, _)| id.0).collect();
            let signed =
                format!("in a block of {}, signed by replicas {signers:?}", time(header.time));
            (json["valid"], json["signers"]) = (json!(true), json!(signers));
            json["time_us"] = digits(header.time.0);
            show(as_json, &json, format_args!("valid: {text}\n  {signed}"))
        }
        Err(error) => {
            let json = json!({ "valid": false, "detail": format!("{error:#}") });
            show(as_json, &json, format_args!("NOT VALID: {error:#}"))?;
            Ok(ExitCode::FAILURE)
        }
    }
}

fn needs_handovers(error: &anyhow::Error) -> bool {
    error.downcast_ref() == Some(&Invalid::from(Unproven::UnknownEpoch))
}

/// Whether the present ledger has this header. The first read is linearizable, so a replica that a
/// recovery has left behind cannot answer it.
async fn is_kept(connection: &Connection, header: &Header) -> Result<bool> {
    let session = connection.open(FIRST_MEMBER, false)?;
    let read = |height| session.wait("the header", session.client.header(height));
    let (newest, _) = read(None).await?;
    Ok(newest.height >= header.height && read(Some(header.height)).await?.0 == *header)
}

/// What the proof in `text` proves, for programs and for people.
fn check(text: &str, keys: &ClusterKeys) -> Result<(Value, String, Finality)> {
    let proof = json::parse(text.as_bytes()).context("it is not JSON")?;
    if proof.get("account").is_some() {
        let proof = BalanceProof::try_from(json::decode::<pb::BalanceProof>(&proof)?)?;
        proof.verify(keys)?;
        let (json, text) = describe_account(&proof.account, proof.finality.header.height);
        return Ok((json, text + "\n  It may have changed at any time since.", proof.finality));
    }
    let receipt = Receipt::try_from(json::decode::<pb::Receipt>(&proof)?)?;
    let (json, text) = describe_receipt(&receipt, &receipt.verify(keys)?);
    Ok((json, text, receipt.finality))
}
