//! Calls to the public API, over HTTP and gRPC, and the file that configures its replica.
//!
//! The calls go to a real replica that is a cluster by itself. It keeps what earlier inputs did to
//! it, so an input that fails may need those to fail again. The streams `Submit` and `Feed` are in [`crate::port`].

use std::{
    env, fs,
    net::{Ipv4Addr, SocketAddr, TcpListener},
    path::PathBuf,
    sync::LazyLock,
    time::Duration,
};

use axum::{
    body::{Body, Bytes, to_bytes},
    http::{Request, StatusCode, header::CONTENT_TYPE, response::Parts},
};
use kestrel_api::{json, pb};
use kestrel_model::key;
use kestrel_server::{Authority, Config, Embedded, write_secret};
use kestrel_store::RealDisk;
use kestrel_types::{ClusterId, KeyId, MemberId, ReplicaId, SigningKey};
use prost::Message;
use tokio::{runtime::Runtime, time::timeout};
use tower::ServiceExt;

use crate::{host::genesis, recording::batches};

const SIGNING_KEY: [u8; 32] = [1; 32];
/// The id of the operator's key that signs the recording's last batch.
const SIGNER: u8 = 5;

static API: LazyLock<Replica> = LazyLock::new(|| Replica::start("api").expect("a replica starts"));

/// A cluster by itself, in this process.
pub(crate) struct Replica {
    pub(crate) runtime: Runtime,
    pub(crate) embedded: Embedded,
    /// Of its client port.
    pub(crate) address: SocketAddr,
    /// The certificate of the cluster's authority.
    pub(crate) authority: String,
}

fn settings() -> String {
    let public_key = hex::encode(SigningKey::from_bytes(&SIGNING_KEY).verifying_key());
    format!(
        r#"id = 0
        cluster = "{}"
        public_keys = ["{public_key}"]
        peers = ["a:1"]
        signing_key = "signing.key"
        genesis = "genesis"
        data_dir = "data"
        witness_dir = "witness"
        listen = {{ peers = "0.0.0.0:1", clients = "0.0.0.0:2", admin = "127.0.0.1:3" }}
        tls = {{ authorities = "ca.pem", certificate = "tls.pem", key = "tls.key" }}
        execution = {{ threads = 1 }}
        storage = {{ snapshot_interval_blocks = 500, retention_mib = 64 }}
        tuning = {{ parcel_interval_us = 50, block_interval_us = 50, election_timeout_ms = 150 }}"#,
        ClusterId::default().0
    )
}

/// Beside the executable, since a replica's threads write until the process ends.
fn scratch(name: &str) -> PathBuf {
    env::current_exe().expect("it is running").with_extension(name)
}

impl Replica {
    pub(crate) fn start(name: &str) -> anyhow::Result<Self> {
        let home = scratch(name);
        _ = fs::remove_dir_all(&home);
        kestrel_node::save_snapshot(
            &RealDisk::new(&home)?,
            "genesis",
            &genesis().checkpoint(),
            None,
        )?;
        let authority = Authority::generate(ClusterId::default())?;
        let public_key = SigningKey::from_bytes(&SIGNING_KEY).verifying_key();
        let issued = authority.issue_sealed(ReplicaId(0), &public_key, Vec::new(), 10)?;
        for (name, text) in [
            ("replica.toml", settings()),
            ("signing.key", hex::encode(SIGNING_KEY)),
            ("ca.pem", authority.credentials()?.certificate),
            ("tls.pem", issued.certificate),
            ("tls.key", issued.key),
        ] {
            write_secret(&home.join(name), &text)?;
        }
        let config = Config::load(&home.join("replica.toml"), &[])?;
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let socket = TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?;
        let address = socket.local_addr()?;
        let embedded = kestrel_server::embed(&config, socket)?;
        Ok(Self { runtime, embedded, address, authority: authority.credentials()?.certificate })
    }
}

/// The caller, the method and the target on one line, then the body. The caller is a member, or [`SIGNER`].
fn request(bytes: &[u8]) -> Option<Request<Body>> {
    let (&member, bytes) = bytes.split_first()?;
    let mut parts = bytes.splitn(2, |byte| *byte == b'\n');
    let (method, target) = str::from_utf8(parts.next()?).ok()?.split_once(' ')?;
    let key = match member {
        SIGNER => kestrel_model::signing_key(MemberId::OPERATOR, SIGNER.into()),
        _ => key(MemberId(u64::from(member % 4)), KeyId(0)),
    };
    let bearer = format!("Bearer {}", key.reveal());
    let mut request = Request::builder().method(method).uri(target).header("authorization", bearer);
    let mut body = parts.next().unwrap_or_default().to_vec();
    if !target.starts_with("/v1") {
        request = request.header(CONTENT_TYPE, "application/grpc");
    }
    // With any other method, gRPC's own framing is the input's too.
    if !target.starts_with("/v1") && method == "POST" {
        body = [&[0], &(body.len() as u32).to_be_bytes()[..], &body].concat();
    }
    request.body(body.into()).ok()
}

/// The response, unless the input is no request, or one that waits for news.
fn exchange(bytes: &[u8]) -> Option<(Parts, Bytes)> {
    let (request, Replica { runtime, embedded, .. }) = (request(bytes)?, &*API);
    let path = request.uri().path().to_lowercase();
    let may_wait = path.ends_with("feed") || path.ends_with("watch");
    let time_limit = if may_wait { Duration::from_millis(2) } else { Duration::from_secs(60) };
    let exchange = async {
        let Ok(response) = embedded.routes.clone().oneshot(request).await;
        let (head, body) = response.into_parts();
        (head, to_bytes(body, usize::MAX).await.expect("a body is whole"))
    };
    let response = runtime.block_on(async { timeout(time_limit, exchange).await }).ok();
    assert!(response.is_some() || may_wait, "{path} hangs");
    response
}

/// Every call ends, none fails for a reason of the replica's own, and what comes back is well formed.
pub(crate) fn call(bytes: &[u8]) {
    let Some((head, body)) = exchange(bytes) else { return };
    assert_ne!(head.status, StatusCode::INTERNAL_SERVER_ERROR);
    let kind = head.headers.get(CONTENT_TYPE).filter(|_| !bytes[1..].starts_with(b"HEAD "));
    match kind.map_or("", |kind| kind.to_str().expect("it is text")) {
        kind if kind.ends_with("json") => _ = json::parse(&body).expect("it is JSON"),
        kind if kind.starts_with("text/csv") => {
            for row in csv::Reader::from_reader(&body[..]).records() {
                let reference = &row.expect("each row has every column")[9];
                assert!(!reference.starts_with(['=', '+', '-', '@']), "{reference} is a formula");
            }
        }
        _ => {}
    }
}

pub(crate) fn calls() -> Vec<Vec<u8>> {
    let seed =
        |member: u8, line: &str, body: &[u8]| [&[member], line.as_bytes(), b"\n", body].concat();
    let grpc =
        |member, call: &str, body: &[u8]| seed(member, &format!("POST /kestrel.v1.{call}"), body);
    let transfer =
        r#"{"client":"1","seq":"1","from":"1","to":"3","amount":"1","reference":"=\"a,\n"}"#;
    let mut seeds = vec![seed(1, "POST /v1/transfers", transfer.as_bytes())];
    for batch in batches() {
        let member =
            if batch.annex.signature.is_some() { SIGNER } else { batch.client.member.0 as u8 };
        let batch = pb::SubmitBatchRequest {
            client: 0,
            timeline: None,
            requests: batch.requests.iter().map(Into::into).collect(),
            signature: batch.annex.signature.as_deref().copied().map(Into::into),
            approval: batch.annex.approval.as_deref().map(Into::into),
            since: None,
            since_time_us: None,
        };
        seeds.push(seed(member, "POST /v1/batches", json::encode(&batch).to_string().as_bytes()));
        seeds.push(grpc(member, "Ledger/SubmitBatch", &batch.encode_to_vec()));
    }
    seeds.extend(
        GETS.split_whitespace()
            .flat_map(|path| [0, 1].map(|member| seed(member, &format!("GET /v1/{path}"), &[]))),
    );
    // The first three fields of any message, as small numbers.
    seeds.extend(RPCS.split_whitespace().map(|call| grpc(0, call, &[8, 1, 16, 2, 24, 1])));
    seeds
}

const GETS: &str = "accounts/1?token=1 accounts/1/proof?token=1 member?member=1&token=1 ping
    accounts/1/statement?token=2&from_height=1&to_height=9&limit=2&cursor.height=2&cursor.index=1
    accounts/1/statement.csv?token=9&from_time_us=1&to_time_us=9999999999999999&limit=3
    holds/3?token=9 clients/0?token=1 clients/0/requests/2?token=9 receipts/3/0 header?height=2
    feed?cursor.height=1&cursor.index=0 operator/log?from_height=1&to_height=9 operator/status
    accounts?cursor=1&limit=1 holds?cursor=1.1 offers day?date=1970-01-01 operator/members
    operator/trial-balance?date=1970-01-01&cursor=0
    operator/balances?cursor=0&token=1";

const RPCS: &str = "Ledger/Ping Ledger/SubmitTransfer Ledger/GetAccount Ledger/GetMember
    Ledger/GetHold Ledger/GetRequest Ledger/GetClient Ledger/GetHeader Ledger/GetReceipt
    Ledger/GetBalanceProof Ledger/GetStatement Ledger/ReadFeed Operator/GetRoster
    Operator/GetStatus Operator/ReadLog Operator/ListMembers Operator/GetTrialBalance
    Ledger/PresentReceipt
    Ledger/ListAccounts Ledger/ListHolds Ledger/ListOffers Ledger/ListDirectory Ledger/GetDayStatement
    Operator/ListBalances Operator/ExportSnapshot Operator/ExportHistory Operator/RequestSeal";

pub(crate) fn config(bytes: &[u8]) {
    let path = scratch("toml");
    fs::write(&path, bytes).expect("the build's directory is writable");
    _ = Config::load(&path, &[]);
}

pub(crate) fn configs() -> Vec<Vec<u8>> {
    vec![settings().into()]
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Mutations of a seed that is turned away at the door would test only the door.
    #[test]
    fn the_seeds_are_answered() {
        for seed in calls().iter().filter(|seed| seed[1..].starts_with(b"POST /v1")) {
            assert_eq!(exchange(seed).unwrap().0.status, StatusCode::OK);
        }
        for path in GETS.split_whitespace().filter(|path| !path.starts_with("feed")) {
            let get = |member| exchange(format!("{member}GET /v1/{path}").as_bytes()).unwrap();
            assert!(
                ['\0', '\x01'].map(get).iter().any(|(head, _)| head.status.is_success()),
                "{path}"
            );
        }
    }
}
