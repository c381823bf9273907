//! Sends one request, under a number that the user gave or that is found for them.
//!
//! Two commands that took the same number for equal transfers would both be told "settled" of one
//! payment. So each command holds a client number of its own while it runs: a random one, kept in
//! a locked file. Later commands use it again, because the ledger bounds a member's clients,
//! unless its request may still be on its way: the ledger would then offer that number a second time.

use std::{
    env,
    fs::{self, File, TryLockError},
    io::{self, Read, Write},
    path::{Path, PathBuf},
    process::ExitCode,
};

use anyhow::{Context, Result, bail};
use kestrel_client::{Decision, Error, Freshness};
use kestrel_types::{Operation, Outcome, Place, Seq};
use serde_json::{Value, json};

use super::session::Session;

/// The most commands of one user that can send at once.
const LEASES_MAX: usize = 256;
/// How often a number that was found is given up because an earlier command's request took it.
const CONFLICTS_MAX: usize = 4;

#[derive(clap::Args)]
#[command(next_help_heading = "Numbering")]
pub(super) struct Numbering {
    /// Your number for the client that sends.
    #[arg(long, global = true, requires = "seq")]
    client: Option<u64>,
    /// That client's number for this request, which is applied at most once. Give both to repeat a
    /// command safely; otherwise a fresh number is taken.
    #[arg(long, global = true, requires = "client")]
    seq: Option<Seq>,
}

/// A request and its end.
pub(super) struct Submitted {
    pub(super) client: u64,
    pub(super) seq: Seq,
    pub(super) result: Result<Decision, Error>,
}

impl Numbering {
    pub(super) const FRESH: Self = Self { client: None, seq: None };

    fn given(&self) -> Option<(u64, Seq)> {
        self.client.zip(self.seq)
    }

    /// What the given number was used for, if the command is being repeated. Whatever a command
    /// fills in from the ledger must come from here then, since the ledger has moved on.
    pub(super) async fn first_use(&self, session: &Session) -> Result<Option<Operation>> {
        let Some((client, seq)) = self.given() else { return Ok(None) };
        let status = session.client.status(client, seq, Freshness::Linearizable);
        let first = session.wait("the request", status).await.context("nothing was sent")?;
        Ok(first.map(|first| first.operation))
    }

    pub(super) async fn submit(
        &self,
        session: &Session,
        operation: Operation,
    ) -> Result<Submitted> {
        let send = async |client, seq| {
            let answer = session.client.submit(client, seq, operation.clone());
            let what = format!("the answer to --client {client} --seq {seq}");
            Submitted { client, seq, result: session.wait(what, answer).await }
        };
        if let Some((client, seq)) = self.given() {
            return Ok(send(client, seq).await);
        }
        let lease = lease_directory().and_then(|directory| Lease::take(&directory));
        let mut lease = lease.context("no client number: give --client and --seq")?;
        let client = lease.client;
        for _ in 0..CONFLICTS_MAX {
            let seq = session.wait("a fresh number", session.client.next_seq(client)).await;
            let seq = seq.context("nothing was sent")?;
            lease.withhold().context("nothing was sent")?;
            let submitted = send(client, seq).await;
            if !matches!(submitted.result, Err(Error::Unknown(_) | Error::Unauthenticated(_))) {
                // Failing costs only a client number, and must not hide the outcome.
                let _ = lease.pass_on();
            }
            if submitted.result != Err(Error::Conflict) {
                return Ok(submitted);
            }
        }
        bail!("nothing was applied: something else is using client number {client}")
    }
}

fn lease_directory() -> Result<PathBuf> {
    let state = env::var_os("XDG_STATE_HOME").map(Into::into);
    let state = state.or_else(|| Some(env::home_dir()?.join(".local/state")));
    Ok(state.context("there is no home directory")?.join("kestrel"))
}

/// A client number that no other running command has, and under which nothing is in doubt.
struct Lease {
    client: u64,
    /// Locked. It names the number for as long as the next command may have it.
    file: File,
}

impl Lease {
    fn take(directory: &Path) -> Result<Self> {
        fs::create_dir_all(directory).with_context(|| directory.display().to_string())?;
        for slot in 0..LEASES_MAX {
            let path = directory.join(format!("client-number-{slot}"));
            let mut file = File::options().read(true).append(true).create(true).open(path)?;
            match file.try_lock() {
                Err(TryLockError::WouldBlock) => continue,
                locked => locked?,
            }
            let mut text = String::new();
            file.read_to_string(&mut text)?;
            // Far above what an application would choose, and exact in any JSON reader.
            let fresh = |_| rand::random_range(1u64 << 32..1 << 48);
            return Ok(Self { client: text.trim().parse().unwrap_or_else(fresh), file });
        }
        bail!("{LEASES_MAX} commands are already sending")
    }

    /// Keeps the number from later commands, however this one ends.
    fn withhold(&mut self) -> io::Result<()> {
        self.file.set_len(0)?;
        self.file.sync_all()
    }

    /// Lets a later command have the number that was withheld.
    fn pass_on(&mut self) -> io::Result<()> {
        self.file.write_all(self.client.to_string().as_bytes())
    }
}

/// A decision for programs and for people.
pub(super) fn describe(Decision { outcome, place }: Decision) -> (Value, String) {
    let Place { height, index } = place;
    match outcome {
        Outcome::Settled => (
            json!({ "outcome": "settled", "height": height, "index": index }),
            format!("settled at {height}:{index}"),
        ),
        Outcome::Refused(why) => (
            json!({
                "outcome": "refused", "height": height, "index": index,
                "refusal": why.code(), "iso20022": why.iso20022(), "detail": why.explanation(),
            }),
            format!("refused at {height}:{index}: {} ({})", why.explanation(), why.code()),
        ),
    }
}

impl Submitted {
    pub(super) fn is_settled(&self) -> bool {
        matches!(self.result, Ok(Decision { outcome: Outcome::Settled, .. }))
    }

    /// Shows how the request ended, with `more` fields, and gives the exit code.
    pub(super) fn report(self, session: &Session, more: &[(&str, String)]) -> Result<ExitCode> {
        let Self { client, seq, .. } = self;
        let undecided =
            |outcome, error: &Error| json!({ "outcome": outcome, "detail": error.to_string() });
        let (code, (mut json, mut text)) = match self.result {
            Ok(decision) => (if self.is_settled() { 0 } else { 3 }, describe(decision)),
            Err(error @ Error::Conflict) => (4, (undecided("conflict", &error), error.to_string())),
            Err(error @ Error::Unknown(_)) => {
                let advice = "It may still settle. Repeat the command with these two options:";
                (5, (undecided("unknown", &error), format!("{error}\n{advice}")))
            }
            Err(error) => return Err(error).context(format!("--client {client} --seq {seq}")),
        };
        (json["client"], json["seq"]) = (json!(client), json!(seq));
        text += &format!("\n  --client {client} --seq {seq}");
        for (name, value) in more {
            json[name] = json!(value);
            text += &format!("\n  {}: {value}", name.replace('_', " "));
        }
        session.show(&json, text)?;
        Ok(ExitCode::from(code))
    }
}
