//! Sends one request, under a payment id or a number that the user gave, or that is found for them.
//!
//! Two commands that took the same number for equal transfers would both be told "settled" of one
//! payment. So each command has a client number of its own while it runs, under a [`Lease`]. A payment also
//! gets a random id, which tells it from that of a machine with a clone of the lease.
//!
//! A command that takes several requests still has one number, that of the first. The numbers of its
//! later *steps* follow from that. So a repeat gets the first answer to every step that was taken, and
//! takes only those that were not.

use std::process::ExitCode;

use anyhow::{Context, Result, anyhow, ensure};
use kestrel_api::{json::encode, pb};
use kestrel_client::{Client, Decision, Error, Lease, Recorded, Since};
use kestrel_types::{Answer, Operation, Outcome, PaymentId, Place, Seq, TimelineId};
use serde_json::{Value, json};

use super::{
    attempt::{SINCE_HELP, Scope, first_use, parse_since, send, send_again},
    request_key::Key,
    session::Session,
    state::state_directory,
    unanswered::Unanswered,
};
use crate::output::{digits, try_note};

/// The client numbers of later steps lie from here to twice this, as those of orders do.
const STEP_CLIENTS: u64 = kestrel_types::ORDER_CLIENTS.start;

#[derive(Clone, Copy, Default, clap::Args)]
#[command(next_help_heading = "Numbering")]
pub(super) struct Numbering {
    /// Your id for the payment, such as a UETR. It is paid at most once, so the command is safe to
    /// repeat with the same --since, and needs no --client or --seq. Of the operator's commands, only
    /// an issue takes one.
    #[arg(id = "payment_id", long = "id", global = true, value_name = "UUID")]
    id: Option<PaymentId>,
    /// Your number for the client that sends.
    #[arg(long, global = true, requires = "seq")]
    client: Option<u64>,
    /// That client's number for this request, which is applied at most once. Give both to repeat a
    /// command safely; otherwise a fresh number is taken.
    #[arg(long, global = true, requires = "client")]
    seq: Option<Seq>,
    /// Send it only in this timeline, which --json showed at the first run. A repeat then cannot settle
    /// after a recovery has forgotten that the request was refused.
    #[arg(long, global = true)]
    timeline: Option<TimelineId>,
    #[arg(long, global = true, value_name = "TOKEN|TIME", value_parser = parse_since, help = SINCE_HELP)]
    since: Option<Since>,
}

/// A request and its end.
pub(super) struct Submitted {
    pub(super) key: Key,
    /// The timeline that was named, or else the one that answered. Later steps are bound to it.
    pub(super) timeline: TimelineId,
    pub(super) result: Result<Decision, Error>,
    /// For a payment without a name, the record to delete once its outcome has been shown.
    pub(super) unanswered: Option<Unanswered>,
}

impl Numbering {
    pub(super) fn given(&self) -> Option<Key> {
        let (client, seq) = self.client.zip(self.seq).or(self.id.map(|_| (0, Seq(0))))?;
        Some(Key { client, seq, id: self.id, since: None })
    }

    /// Takes the id of a funding's name, unless the user has chosen an id. A number does not replace it, since
    /// another run may have another number.
    pub(super) fn or_name(self, name: Option<&str>) -> Self {
        Self { id: self.id.or(name.map(PaymentId::from_name)), ..self }
    }

    fn ended(&self, session: &Session, key: Key, result: Result<Decision, Error>) -> Submitted {
        let timeline = self.timeline.unwrap_or_else(|| session.client.timeline());
        Submitted { key, timeline, result, unanswered: None }
    }

    /// What the given id or number was used for, if the command is being repeated. Whatever a command
    /// fills in from the ledger must come from here then, since the ledger has moved on.
    pub(super) async fn first_use(&self, session: &Session) -> Result<Option<Recorded>, Error> {
        let Some(key) = self.given() else { return Ok(None) };
        let first = first_use(session, key, self.since).await?;
        Ok(first.map(|it| Recorded { operation: it.operation.without_id().clone(), ..it }))
    }

    /// Ends a command that has found its [first use](Self::first_use) to be about something else, or
    /// cannot tell.
    pub(super) fn report_unsent(
        &self,
        session: &Session,
        error: Error,
        note: String,
    ) -> Result<ExitCode> {
        let key = self.given().expect("only a given number has a first use");
        self.ended(session, key, Err(error)).report(session, &[("note", note)])
    }

    /// Ends a command that could not read what it needs for its request. If it is a repeat, its
    /// first run may have settled, and "nothing was sent" would mislead.
    pub(super) fn give_up(&self, session: &Session, error: Error) -> Result<ExitCode> {
        match self.given() {
            Some(key) if !matches!(error, Error::NotFound(_) | Error::Forbidden(_)) => {
                self.ended(session, key, Err(error)).report(session, &[])
            }
            _ => Err(error).context("nothing was sent"),
        }
    }

    pub(super) async fn submit(
        &self,
        session: &Session,
        operation: Operation,
    ) -> Result<Submitted> {
        ensure!(
            self.id.is_none() || operation.takes_id(),
            "this command takes no --id: give --client and --seq"
        );
        ensure!(
            self.since.is_none() || self.given().is_some(),
            "nothing was sent: --since says how old an id can be, so it needs --id"
        );
        let needs_id = matches!(
            operation.inner(),
            Operation::Offer { .. } | Operation::Return(_) | Operation::Notify(_)
        );
        ensure!(
            self.seq != Some(Seq(0)) || self.id.is_none() && !needs_id,
            "nothing was sent: this request has a payment id, and beside one --seq 0 is no number. Count from 1"
        );
        let operation = Client::check_unnamed(operation).context("nothing was sent")?;
        let mut unanswered = Unanswered::of(session, &operation);
        let has_own_id =
            self.id.is_none() && (needs_id || self.given().is_none() && operation.takes_id());
        let scope = Scope { timeline: self.timeline, since: self.since, has_own_id };
        if let Some(mut key) = self.given() {
            key.id = key.id.or(needs_id.then(|| key.id_of_number()));
            session.catch_signals().context("nothing was sent")?;
            let result = send_again(session, scope, &mut key, &operation).await;
            // After any other end, a repeat can still show what became of the run that made the record.
            let unanswered = unanswered
                .filter(|_| matches!(result, Ok(_) | Err(Error::Retired | Error::TooOld)));
            return Ok(Submitted { unanswered, ..self.ended(session, key, result) });
        }
        ensure!(self.timeline.is_none(), "--timeline needs --id, or --client and --seq");
        unanswered.as_ref().map_or(Ok(()), Unanswered::ensure_none)?;
        let id = operation.takes_id().then(|| PaymentId::from_random(rand::random()));
        loop {
            let lease = take_lease(session).context("no client number: give --client and --seq")?;
            let sender = session.wait("a fresh number", async {
                match id {
                    Some(_) => session.client.leased_sender_for_ids(lease).await,
                    None => session.client.leased_sender(lease).await,
                }
            });
            let mut sender = sender.await.context("nothing was sent")?;
            let fresh = sender.number(operation.clone());
            let since = id.map(|_| session.client.checked_token());
            let key = Key { client: fresh.client_number(), seq: fresh.seq(), id, since };
            session.catch_signals().context("nothing was sent")?;
            if let Some(unanswered) = &mut unanswered {
                unanswered.record(key, session.hangup()).context("nothing was sent")?;
            }
            let result = send(session, scope, key, &operation).await;
            // The client gives these only if no copy of the request can be recorded.
            if let Err(Error::Conflict | Error::Invalid(_) | Error::Forbidden(_)) = result
                && let Some(unanswered) = &unanswered
            {
                unanswered.forget(key);
            }
            if result.is_err() {
                // The user takes the client number over, to repeat the request or to look into it.
                sender.abandon();
            }
            // The id is new, so a conflict means that a clone of this machine has used the number.
            if id.is_none() || result != Err(Error::Conflict) {
                return Ok(Submitted { unanswered, ..self.ended(session, key, result) });
            }
        }
    }
}

fn take_lease(session: &Session) -> Result<Lease> {
    let directory = state_directory()?;
    Lease::take(&session.client, &directory).with_context(|| directory.display().to_string())
}

/// A decision for programs and for people.
pub(super) fn describe(decision: Decision) -> (Value, String) {
    describe_as("settled", decision)
}

/// Likewise. People are told that it is `done` if it took effect.
pub(super) fn describe_as(done: &str, decision: Decision) -> (Value, String) {
    let Place { height, index } = decision.place;
    let text = match decision.outcome {
        Outcome::Settled => format!("{done} at {height}:{index}"),
        Outcome::Refused(why) => {
            format!("refused at {height}:{index}: {} ({})", why.explanation(), why.code())
        }
    };
    (encode(&pb::Answer::from(decision)), text)
}

/// The end of a request that was neither settled nor refused, for programs.
pub(super) fn undecided(error: &Error) -> Value {
    let answer = |answer: Answer| encode(&pb::Answer::from(answer));
    let mut json = match error {
        Error::Conflict => answer(Answer::Conflict),
        Error::Retired => answer(Answer::Retired),
        Error::TooOld => answer(Answer::TooOld),
        // No replica gives these verdicts. They are the client's, when it has no answer.
        Error::Recovered => json!({ "verdict": "recovered" }),
        Error::Forked(_) => json!({ "verdict": "forked" }),
        _ => json!({ "verdict": "unknown" }),
    };
    json["detail"] = json!(error.to_string());
    json
}

impl Submitted {
    pub(super) fn is_settled(&self) -> bool {
        matches!(self.result, Ok(Decision { outcome: Outcome::Settled, .. }))
    }

    /// Sends a later step of the command that this request began. Steps count from 1.
    pub(super) async fn step(
        &self,
        session: &Session,
        step: u64,
        operation: Operation,
    ) -> Result<Decision, Error> {
        let hash =
            blake3::hash(format!("steps of {} {}", self.key.client, self.key.seq).as_bytes());
        let bits = u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash is longer"));
        let client = STEP_CLIENTS + bits % STEP_CLIENTS;
        let scope = Scope { timeline: Some(self.timeline), since: None, has_own_id: false };
        send(session, scope, Key { client, seq: Seq(step), id: None, since: None }, &operation)
            .await
    }

    /// Ends the command that this request began, after a later step has gone wrong.
    pub(super) fn report_failed_step(
        self,
        session: &Session,
        step: Result<Decision, Error>,
        more: &[(&str, String)],
    ) -> Result<ExitCode> {
        match step {
            // These are final, and would be false if they were said of this request's number.
            Ok(decision) => Err(self.unfinished(anyhow!(describe(decision).1))),
            Err(error @ (Error::Conflict | Error::Retired | Error::Invalid(_))) => {
                Err(self.unfinished(error.into()))
            }
            unknown => Self { result: unknown, ..self }.report(session, more),
        }
    }

    /// The error of a command that cannot go on after this request, its first, was decided.
    pub(super) fn unfinished(&self, error: anyhow::Error) -> anyhow::Error {
        let key = self.key;
        let ended = if self.is_settled() { "settled" } else { "was refused" };
        error.context(format!(
            "the command's first request {ended} under {key}, but a later \
             step failed"
        ))
    }

    /// Like [`Self::report`], for a request whose numbers are in an order's file.
    pub(super) fn report_order(
        self,
        session: &Session,
        otherwise: Option<(&str, String)>,
    ) -> Result<ExitCode> {
        let note =
            ("note", "the order's file holds those options, so just submit it again".to_owned());
        let note = matches!(self.result, Err(Error::Unknown(_))).then_some(note);
        self.report(session, note.or(otherwise).as_slice())
    }

    /// Shows how the request ended, with `more` fields, and gives the exit code.
    pub(super) fn report(self, session: &Session, more: &[(&str, String)]) -> Result<ExitCode> {
        self.report_as("settled", session, more)
    }

    /// Likewise. People are told that it is `done` if it took effect.
    pub(super) fn report_as(
        self,
        done: &str,
        session: &Session,
        more: &[(&str, String)],
    ) -> Result<ExitCode> {
        let is_too_old = self.result == Err(Error::TooOld);
        let (key, is_decided) = (self.key, matches!(self.result, Ok(_) | Err(Error::Retired)));
        let (code, (mut json, mut text)) = match self.result {
            Ok(decision) => (if self.is_settled() { 0 } else { 3 }, describe_as(done, decision)),
            Err(error @ (Error::Conflict | Error::Retired)) => {
                (4, (undecided(&error), error.to_string()))
            }
            Err(error @ (Error::Invalid(_) | Error::Forbidden(_))) => {
                return Err(error).context(key.to_string());
            }
            Err(error @ Error::TooOld) => {
                let mut advice =
                    "It may have settled. Check your own records before you pay it again."
                        .to_owned();
                if key.id.is_some() {
                    advice += " If its first attempt came after the retained history begins, repeat the command \
                               with --since and a checked token or a time from before that attempt.";
                }
                (5, (undecided(&error), format!("{error}\n{advice}")))
            }
            Err(error @ Error::Recovered) => {
                let advice = "It may have settled before that, even in this run. Look it up with `kestrel request`:";
                (5, (undecided(&error), format!("{error}\n{advice}")))
            }
            Err(error @ Error::Forked(_)) => (5, (undecided(&error), error.to_string())),
            // The client may have sent it to several replicas, and this is the word of only one.
            Err(error) => {
                let options = if key.has_number() { "these options" } else { "this option" };
                let advice = format!("It may still settle. Repeat the command with {options}:");
                (5, (undecided(&error), format!("{error}\n{advice}")))
            }
        };
        if key.has_number() {
            (json["client"], json["seq"]) = (digits(key.client), digits(key.seq));
        }
        if let Some(id) = key.id {
            json["payment_id"] = json!(id.to_string());
        }
        // Only a request that may yet be new needs its `since` to be repeated.
        let shown = Key { since: key.since.filter(|_| !is_decided), ..key };
        if let Some(since) = shown.since {
            json["since"] = digits(since.0);
        }
        json["timeline"] = digits(self.timeline);
        text += &format!("\n  {shown}");
        for (name, value) in more {
            json[name] = json!(value);
            text += &format!("\n  {}: {value}", name.replace('_', " "));
        }
        // The exit code speaks of the request, whatever becomes of the output.
        let written = session
            .show(&json, &text)
            .map(drop)
            .or_else(|error| try_note(format_args!("cannot write the result ({error}): {text}")));
        let is_shown = written.is_ok() && !session.has_hung_up();
        if let Some(unanswered) = self.unanswered.filter(|_| (is_decided || is_too_old) && is_shown)
        {
            unanswered.forget(key);
        }
        Ok(ExitCode::from(code))
    }
}
