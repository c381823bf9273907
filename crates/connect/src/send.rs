//! `POST /v1/messages`: sends a message, and answers with how each of its transactions stands.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use futures_util::future::{join_all, try_join_all};
use http_body_util::BodyExt;
use hyper::{
    Request, StatusCode,
    body::{Body, Incoming},
    header::{CONTENT_TYPE, HeaderName, HeaderValue},
};
use jiff::Timestamp;
use kestrel_client::{Error, Obstacle};
use kestrel_files::{
    Directory, FileError, INSTRUCTIONS_MAX, Input, PaymentFile, SendError, Sent, Status, Terms,
    Unreadable, in_charset, write,
};
use kestrel_types::{OFFER_LIFETIME_MS_MAX, TimelineId};
use serde_json::Value;
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore},
    time::timeout,
};

use crate::{
    Connector, banks,
    query::{Format, Query},
    reply::{JSON, Problem, Reply, XML, reply},
};

const BODY_BYTES_MAX: usize = 16 << 20;
/// The most bytes of all the messages that are under way. Each takes some ten times its size once it is read.
pub(crate) const ROOM_BYTES: u32 = 64 << 20;
/// A longer message takes over a millisecond to read.
const SMALL_BYTES_MAX: usize = 32 << 10;
/// How long a body may take to arrive.
const ARRIVAL_MAX: Duration = Duration::from_secs(30);

/// The options of `kestrel file send`, under the same names.
struct Options {
    terms: Terms,
    is_late: bool,
    is_again: bool,
    is_early: bool,
    /// Whether any of the above was given.
    has_any: bool,
    format: Option<Format>,
    after_recovery: Option<TimelineId>,
    /// That of the request's `Content-Type`.
    charset: Option<String>,
}

impl Options {
    fn of(request: &Request<Incoming>) -> Result<Self, Problem> {
        let kind = request.headers().get(CONTENT_TYPE).and_then(|it| it.to_str().ok());
        let mut parameters =
            kind.unwrap_or_default().split(';').filter_map(|it| it.split_once('='));
        let charset = parameters.find(|(name, _)| name.trim().eq_ignore_ascii_case("charset"));
        let charset = charset.map(|(_, it)| it.trim().trim_matches('"').to_owned());
        let mut query = Query::of(request.uri());
        let after_recovery = query.take("after-recovery")?;
        let (format, has_any) = (query.take("format")?, !query.is_empty());
        let (lifetime_ms, settles) =
            (query.take("lifetime-ms")?, query.flag("settle")? == Some(true));
        if lifetime_ms.is_some_and(|it| settles || !(1..=OFFER_LIFETIME_MS_MAX).contains(&it)) {
            let why = format!(
                "`lifetime-ms` must be from 1 to {OFFER_LIFETIME_MS_MAX}, and does not go with `settle`"
            );
            return Err(Problem::invalid(why));
        }
        let terms = Terms {
            offer_lifetime_ms: (!settles).then_some(lifetime_ms.unwrap_or(OFFER_LIFETIME_MS_MAX)),
            is_lifetime_chosen: lifetime_ms.is_some(),
            message_id: query.take("message-id")?,
            payer: query.take("payer")?,
            without_details: query.flag("without-details")? == Some(true),
            ..Terms::default()
        };
        let (is_late, is_early) =
            (query.flag("late")? == Some(true), query.flag("early")? == Some(true));
        let is_again = query.flag("again")? == Some(true);
        query.finish().map(|()| Self {
            terms,
            is_late,
            is_again,
            is_early,
            has_any,
            format,
            after_recovery,
            charset,
        })
    }
}

impl Connector {
    pub(crate) async fn send(
        self: &Arc<Self>,
        request: &mut Request<Incoming>,
    ) -> Result<Reply, Problem> {
        let options = Options::of(request)?;
        let arrival = timeout(ARRIVAL_MAX, receive(request.body_mut(), &self.room)).await;
        let late =
            |_| Problem(StatusCode::REQUEST_TIMEOUT, "the body did not arrive within 30 s".into());
        let ((body, room), begun) = (arrival.map_err(late)??, Instant::now());
        let reply = if body.len() <= SMALL_BYTES_MAX {
            // Each call has the deadline, but a message may also wait for its turn.
            let unknown = |_| {
                Problem::unavailable(
                    "not yet known: the ledger has not answered. Send the same again",
                )
            };
            timeout(3 * self.deadline, self.carry_out(&body, options)).await.map_err(unknown)?
        } else {
            self.aside(async move |it| (it.carry_out(&body, options).await, room).0).await
        };
        self.metrics.send_seconds.observe(begun.elapsed().as_secs_f64());
        reply
    }

    async fn carry_out(&self, body: &[u8], options: Options) -> Result<Reply, Problem> {
        let mut input = self.read_as_stated(body, &options).await?;
        input
            .files()
            .into_iter()
            .flatten()
            .for_each(|it| it.after_recovery = options.after_recovery);
        match input {
            Input::Message(mut file) => {
                (file.is_late, file.is_again) = (options.is_late, options.is_again);
                file.due.take_if(|_| options.is_early);
                let sent = self.express.send(&file).await.map_err(unsent)?;
                let Sent { statuses, shortfall, .. } = &sent;
                let mut reply = match options.format {
                    Some(Format::Json) => {
                        self.report(statuses, JSON, json_line(&json_statuses(&file, &sent).into()))
                    }
                    _ => {
                        let mut report = Vec::with_capacity(1024);
                        write::pacs_002(&mut report, &file, &sent, Timestamp::now())
                            .map_err(Problem::unavailable)?;
                        self.report(statuses, XML, report)
                    }
                };
                if let Some(warning) =
                    shortfall.map(|it| HeaderValue::from_static(it.explanation()))
                {
                    reply.headers_mut().insert("kestrel-warning", warning);
                }
                Ok(reply)
            }
            _ if options.has_any || options.format == Some(Format::Iso) => Err(Problem::invalid(
                "the parameters are for ISO 20022 messages: JSON says all itself",
            )),
            Input::Instruction(file) => {
                let sent = self.express.send(&file).await.map_err(|it| unsent(without_line(it)))?;
                Ok(self.report(&sent.statuses, JSON, json_line(&json_statuses(&file, &sent)[0])))
            }
            Input::Instructions(files) => Box::pin(self.carry_out_all(&files)).await,
        }
    }

    /// Each instruction stands alone, so one that does not fit the ledger stops no other.
    async fn carry_out_all(
        &self,
        files: &[Result<PaymentFile, Unreadable>],
    ) -> Result<Reply, Problem> {
        if files.len() > INSTRUCTIONS_MAX {
            return Err(Problem(
                StatusCode::PAYLOAD_TOO_LARGE,
                format!("an array holds at most {INSTRUCTIONS_MAX} instructions"),
            ));
        }
        let (mut lines, mut statuses, mut is_any_unfit) = (Vec::new(), Vec::new(), false);
        let mut sent =
            join_all(files.iter().flatten().map(|it| self.express.send(it))).await.into_iter();
        for file in files {
            let (file, sent) = match file {
                Ok(file) => (file, sent.next().expect("each was sent")),
                Err(Unreadable { id, why }) => {
                    lines.push(write::json_invalid(*id, why));
                    is_any_unfit = true;
                    continue;
                }
            };
            let id = file.items[0].id;
            let payer = sent.as_ref().ok().and_then(|it| *it.payers.first()?);
            let status = match sent.map_err(without_line) {
                Ok(mut sent) => sent.statuses.remove(0),
                Err(SendError::Client(error)) => Status::Unknown(error),
                Err(SendError::Forgotten(_)) => Status::Unknown(Error::TooOld),
                Err(SendError::File(why)) => {
                    lines.push(write::json_invalid(Some(id), &why.to_string()));
                    is_any_unfit = true;
                    continue;
                }
            };
            lines.push(write::json_status(id, payer, &status));
            statuses.push(status);
        }
        let mut reply = self.report(&statuses, JSON, json_line(&lines.into()));
        if is_any_unfit && reply.status() == StatusCode::OK {
            *reply.status_mut() = StatusCode::UNPROCESSABLE_ENTITY;
            reply.headers_mut().insert(STATUS_HEADER, HeaderValue::from_static("invalid"));
        }
        Ok(reply)
    }

    /// Reads a body in the charset that its request states. What an earlier release has read otherwise, and sent, stays
    /// as it was, or its repeat could be paid again.
    async fn read_as_stated(&self, body: &[u8], options: &Options) -> Result<Input, Problem> {
        let text = options.charset.as_ref().map(|it| in_charset(body, it)).transpose();
        let Some(text) = text.map_err(Problem::invalid)?.flatten() else {
            return self.read(body, &options.terms).await;
        };
        let mut input = self.read(text.as_bytes(), &options.terms).await?;
        let mut misread = match self.read(body, &options.terms).await {
            Err(Problem(StatusCode::BAD_REQUEST, _)) => return Ok(input),
            misread => misread?,
        };
        let pairs = misread.files().into_iter().zip(input.files()).filter_map(|(a, b)| a.zip(b));
        let keep_if_sent = async |(old, new): (&mut PaymentFile, &mut PaymentFile)| {
            if self.express.was_sent_as(old, new).await? {
                std::mem::swap(old, new);
            }
            Ok::<_, Error>(())
        };
        Box::pin(try_join_all(pairs.map(&keep_if_sent))).await.map_err(Problem::unavailable)?;
        Ok(input)
    }

    /// A message that names a bank which has only just been given its BIC is read again.
    async fn read(&self, body: &[u8], terms: &Terms) -> Result<Input, Problem> {
        let directory = self.banks.directory().await.map_err(Problem::unavailable)?;
        let mut read = Input::read(body, &directory, terms);
        let is_whole = read.as_mut().is_ok_and(|it| it.files().iter().all(Option::is_some));
        if !is_whole && Directory::is_needed_by(body) {
            let renewal = Box::pin(self.banks.renew(banks::AGE_MAX_IN_DOUBT));
            let newer = renewal.await.map_err(Problem::unavailable)?;
            if !Arc::ptr_eq(&newer, &directory) {
                return Input::read(body, &newer, terms).map_err(Problem::invalid);
            }
        }
        read.map_err(Problem::invalid)
    }

    /// The status of the answer is that of the transaction which asks the most of its sender.
    fn report(&self, statuses: &[Status], kind: &'static str, body: Vec<u8>) -> Reply {
        statuses.iter().for_each(|it| self.metrics.count_transaction(it));
        let worst = statuses.iter().max_by_key(|it| urgency(it));
        let mut reply = reply(worst.map_or(StatusCode::OK, |it| urgency(it).0), kind, body);
        reply
            .headers_mut()
            .extend(worst.map(|it| (STATUS_HEADER, HeaderValue::from_static(it.code()))));
        reply
    }
}

const STATUS_HEADER: HeaderName = HeaderName::from_static("kestrel-status");

fn urgency(status: &Status) -> (StatusCode, u8) {
    match status {
        Status::Settled(_) | Status::Notified(_) => (StatusCode::OK, 0),
        Status::Offered(_) => (StatusCode::OK, 1),
        Status::Rejected(..) => (StatusCode::OK, 2),
        Status::Refused(..) => (StatusCode::OK, 3),
        Status::Withheld(..) => (StatusCode::CONFLICT, 0),
        Status::Unknown(Error::NotFound(_)) => (StatusCode::NOT_FOUND, 0),
        // Sending these again would not help.
        Status::Unknown(Error::TooOld) => (StatusCode::CONFLICT, 1),
        Status::Unknown(Error::Unknown(it)) if it.obstacle == Obstacle::StrayAnswer => {
            (StatusCode::CONFLICT, 1)
        }
        Status::Unknown(_) => (StatusCode::SERVICE_UNAVAILABLE, 0),
    }
}

fn json_statuses(file: &PaymentFile, sent: &Sent) -> Vec<Value> {
    let payer = |at| sent.payers.get(at).copied().flatten();
    let rows = file.items.iter().zip(&sent.statuses).enumerate();
    rows.map(|(at, (item, status))| write::json_status(item.id, payer(at), status)).collect()
}

fn json_line(value: &Value) -> Vec<u8> {
    let mut line = serde_json::to_vec(value).expect("its keys are texts");
    line.push(b'\n');
    line
}

fn unsent(error: SendError) -> Problem {
    match error {
        SendError::File(why) => Problem(StatusCode::UNPROCESSABLE_ENTITY, why.to_string()),
        SendError::Forgotten(why) => Problem(StatusCode::CONFLICT, why.to_string()),
        SendError::Client(error) => Problem::unavailable(error),
    }
}

fn without_line(error: SendError) -> SendError {
    match error {
        SendError::File(FileError::At(_, why)) => FileError::Whole(why).into(),
        SendError::Forgotten(FileError::At(_, why)) => SendError::Forgotten(FileError::Whole(why)),
        other => other,
    }
}

/// The body, and its share of the `room`.
async fn receive(
    body: &mut Incoming,
    room: &Arc<Semaphore>,
) -> Result<(Vec<u8>, OwnedSemaphorePermit), Problem> {
    let reserve = |more: usize, total: usize| {
        if total > BODY_BYTES_MAX {
            let why = format!(
                "a message may have {} MiB: split it, or use `kestrel file send`",
                BODY_BYTES_MAX >> 20
            );
            return Err(Problem(StatusCode::PAYLOAD_TOO_LARGE, why));
        }
        let busy = |_| {
            Problem::unavailable(
                "too many messages are under way, or the connector is stopping. Send the same again",
            )
        };
        room.clone().try_acquire_many_owned(more as u32).map_err(busy)
    };
    let stated = usize::try_from(body.size_hint().lower()).unwrap_or(usize::MAX);
    let (mut share, mut bytes) = (reserve(stated, stated)?, Vec::with_capacity(stated));
    while let Some(frame) = body.frame().await {
        let Ok(data) = frame.map_err(Problem::invalid)?.into_data() else { continue };
        let total = bytes.len() + data.len();
        if total > share.num_permits() {
            share.merge(reserve(total - share.num_permits(), total)?);
        }
        bytes.extend_from_slice(&data);
    }
    Ok((bytes, share))
}
