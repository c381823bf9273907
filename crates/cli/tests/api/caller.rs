//! One key at one replica, with no retries, no failover and no checks.

use std::time::Duration;

use futures_util::{Stream, stream};
use http_body_util::{BodyExt, Full};
use kestrel_api::{
    Problem, ProblemCode,
    pb::{self, ledger_client::LedgerClient},
};
use kestrel_client::Profile;
use kestrel_lab::cluster::{Cluster, TIMEOUT};
use kestrel_types::{MemberId, ReplicaId};
use serde_json::{Value, json};
use tokio::{
    sync::mpsc,
    time::{Instant, sleep, timeout},
};
use tonic::{
    Status, Streaming,
    body::Body,
    codegen::http::{self, HeaderMap},
    transport::{Certificate, Channel, ClientTlsConfig},
};
use tower::{ServiceExt, util::Oneshot};

#[derive(Clone)]
pub(crate) struct Caller {
    pub(crate) channel: Channel,
    authorization: Option<String>,
}

#[derive(Debug)]
pub(crate) struct Reply {
    pub(crate) status: u16,
    pub(crate) headers: HeaderMap,
    pub(crate) text: String,
}

impl Reply {
    pub(crate) fn json(&self) -> Value {
        serde_json::from_str(&self.text).unwrap_or_else(|_| panic!("not JSON: {self:?}"))
    }

    #[track_caller]
    pub(crate) fn ok(&self) -> Value {
        assert_eq!(self.status, 200, "{}", self.text);
        self.json()
    }
}

impl Caller {
    pub(crate) fn new(cluster: &Cluster, replica: u8, member: u64) -> Self {
        Self::with_window(cluster, replica, member, None)
    }

    /// One that takes only this much of each response until it is read.
    pub(crate) fn with_window(
        cluster: &Cluster,
        replica: u8,
        member: u64,
        bytes: Option<u32>,
    ) -> Self {
        let id = ReplicaId(replica);
        let tls = ClientTlsConfig::new()
            .ca_certificate(Certificate::from_pem(&cluster.profile().ca_certificate))
            .domain_name(Profile::server_name(id));
        let endpoint = Channel::from_shared(format!("https://{}", cluster.addresses(id).clients));
        // With less, `h2` hangs up by itself on a stream whose small frames are left unread.
        let endpoint = endpoint.unwrap().initial_connection_window_size(256 << 20);
        let endpoint = endpoint.initial_stream_window_size(bytes);
        let channel = endpoint.tls_config(tls).unwrap().connect_lazy();
        let key = cluster.key(MemberId(member)).unwrap().reveal();
        Self { channel, authorization: Some(format!("Bearer {key}")) }
    }

    pub(crate) fn with_authorization(&self, authorization: Option<String>) -> Self {
        Self { authorization, channel: self.channel.clone() }
    }

    pub(crate) fn ledger(&self) -> LedgerClient<Channel> {
        LedgerClient::new(self.channel.clone())
    }

    pub(crate) fn sign<T>(&self, message: T) -> tonic::Request<T> {
        let mut request = tonic::Request::new(message);
        if let Some(authorization) = &self.authorization {
            request.metadata_mut().insert("authorization", authorization.parse().unwrap());
        }
        request
    }

    /// Opens a `Submit` stream.
    pub(crate) async fn submit(
        &self,
    ) -> Result<(mpsc::Sender<pb::SubmitRequest>, Streaming<pb::SubmitResponse>), Status> {
        let (sender, receiver) = mpsc::channel(1);
        let responses = self.ledger().submit(self.sign(stream_of(receiver))).await?;
        Ok((sender, responses.into_inner()))
    }

    pub(crate) async fn feed(&self, cursor: Option<pb::Cursor>) -> Streaming<pb::FeedPage> {
        let request = self.sign(pb::FeedRequest { cursor, ..Default::default() });
        self.ledger().feed(request).await.unwrap().into_inner()
    }

    pub(crate) fn start(
        &self,
        method: &str,
        path: &str,
        body: Body,
    ) -> Oneshot<Channel, http::Request<Body>> {
        let mut request = http::Request::builder().method(method).uri(path);
        if path.starts_with("/kestrel.v1.") {
            request = request.header("content-type", "application/grpc");
        }
        if let Some(authorization) = &self.authorization {
            request = request.header("authorization", authorization);
        }
        self.channel.clone().oneshot(request.body(body).unwrap())
    }

    /// One attempt.
    pub(crate) async fn send(&self, method: &str, path: &str, body: Vec<u8>) -> Reply {
        let reply = self.start(method, path, Body::new(Full::new(body.into())));
        let (head, body) = reply.await.unwrap().into_parts();
        let bytes = body.collect().await.unwrap().to_bytes();
        let text = String::from_utf8_lossy(&bytes).into_owned();
        Reply { status: head.status.as_u16(), headers: head.headers, text }
    }

    /// Sends again after a 503, as the API asks: a busy machine can cause an election.
    async fn persist(&self, method: &str, path: &str, body: Vec<u8>) -> Reply {
        let deadline = Instant::now() + TIMEOUT;
        loop {
            let reply = self.send(method, path, body.clone()).await;
            if reply.status != 503 || Instant::now() > deadline {
                return reply;
            }
            sleep(Duration::from_millis(100)).await;
        }
    }

    pub(crate) async fn get(&self, path: &str) -> Reply {
        self.persist("GET", path, Vec::new()).await
    }

    pub(crate) async fn post(&self, path: &str, body: Value) -> Reply {
        self.persist("POST", path, body.to_string().into()).await
    }

    /// Sends one operation as client 1, and returns its answer.
    pub(crate) async fn operate(&self, seq: u64, mut operation: Value) -> Value {
        operation["seq"] = seq.to_string().into();
        let batch = json!({ "client": "1", "requests": [operation] });
        self.post("/v1/batches", batch).await.ok()["answers"][0].take()
    }

    pub(crate) async fn pay(&self, seq: u64, from: u64, to: u64, amount: u64) -> Value {
        self.operate(seq, json!({ "transfer": transfer(from, to, amount) })).await
    }

    pub(crate) async fn balance(&self, account: u64) -> i64 {
        number(&self.get(&format!("/v1/accounts/{account}")).await.ok()["account"]["balance"])
    }
}

fn stream_of<T: Send>(mut receiver: mpsc::Receiver<T>) -> impl Stream<Item = T> {
    stream::poll_fn(move |context| receiver.poll_recv(context))
}

pub(crate) fn transfer(from: u64, to: u64, amount: u64) -> Value {
    json!({ "from": from.to_string(), "to": to.to_string(), "amount": amount.to_string() })
}

/// A batch of client 2 whose id is its one request's number.
pub(crate) fn batch(seq: u64, from: u64, to: u64, amount: u64) -> pb::Batch {
    let transfer = pb::Transfer { from, to, amount, reference: String::new() };
    let operation = Some(pb::request::Operation::Transfer(transfer));
    pb::Batch {
        id: seq,
        client: 2,
        requests: vec![pb::Request {
            seq,
            operation,
            created_s: None,
            currency: None,
            details: None,
            payment_id: None,
        }],
        timeline: None,
        after_height: 0,
        signature: None,
        approval: None,
        since: None,
        since_time_us: None,
        columns: None,
    }
}

pub(crate) fn number(value: &Value) -> i64 {
    value.as_str().and_then(|text| text.parse().ok()).unwrap_or_else(|| panic!("{value}"))
}

/// The path of the receipt for this answer.
pub(crate) fn receipt_path(answer: &Value) -> String {
    format!("/v1/receipts/{}/{}", number(&answer["height"]), answer["index"])
}

pub(crate) fn code(status: &Status) -> ProblemCode {
    Problem::from_status(status).unwrap_or_else(|| panic!("no problem in {status:?}")).code
}

/// A stream's next message.
pub(crate) async fn next<T>(stream: &mut Streaming<T>) -> Result<Option<T>, Status> {
    timeout(TIMEOUT, stream.message()).await.expect("the stream fell silent")
}

/// What a stream still delivers, and the failure that it ends with.
pub(crate) async fn until_failure<T>(mut stream: Streaming<T>) -> (Vec<T>, Status) {
    let (mut messages, deadline) = (Vec::new(), Instant::now() + TIMEOUT);
    while Instant::now() < deadline {
        match next(&mut stream).await {
            Ok(message) => messages.push(message.expect("the stream ended well")),
            Err(status) => return (messages, status),
        }
    }
    panic!("the stream did not end")
}
