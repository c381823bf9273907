//! Every read finds the one replica that has the history, however many nearer ones lack it.
//!
//! A real replica fills in a test's short history at once. So a proxy stands before each of the
//! nearest, passes on their streams and their reads of the state, and refuses what needs the history.

use std::{convert::Infallible, fs, time::Duration};

use kestrel_api::{Problem, ProblemCode};
use kestrel_client::{Client, Error, Freshness, Options, Period, Profile};
use kestrel_lab::cluster::{Cluster, Spec};
use kestrel_types::{Height, MemberId, Place, ReplicaId, Seq};
use kestrel_wan::Delays;
use tonic::{
    Status,
    body::Body,
    codegen::http::Request,
    transport::{Certificate, Channel, ClientTlsConfig, Server},
};
use tower::ServiceExt;

use crate::{BANK, PAYER, commands::kestrel, impostor::StandIn, pay, spec};

const READS_OF_HISTORY: [&str; 7] =
    ["GetRequest", "GetReceipt", "GetStatement", "Feed", "ReadFeed", "ReadLog", "ExportHistory"];
/// Long enough for a new client to measure all replicas, and to hang up on all but two.
const SURVEY: Duration = Duration::from_secs(4);
/// Three connections are opened in turn, and each takes under a second.
const DEADLINE: Duration = Duration::from_secs(20);

/// Starts a proxy for the replica at `address`, and returns the proxy's address. Each call goes on as `filter` gives it.
pub(crate) async fn proxy<F: Future<Output = Result<Request<Body>, Problem>> + Send + 'static>(
    cluster: &Cluster,
    id: ReplicaId,
    address: &str,
    filter: impl Fn(Request<Body>) -> F + Clone + Send + 'static,
) -> String {
    let trust = ClientTlsConfig::new()
        .ca_certificate(Certificate::from_pem(&cluster.profile().ca_certificate))
        .domain_name(Profile::server_name(id));
    let replica = Channel::from_shared(format!("https://{address}")).unwrap().tls_config(trust);
    let replica = replica.unwrap().connect().await.unwrap();
    let forward = tower::service_fn(move |call: Request<Body>| {
        let (replica, call) = (replica.clone(), filter(call));
        async move {
            let call = match call.await {
                Ok(call) => call,
                Err(problem) => return Ok::<_, Infallible>(Status::from(problem).into_http()),
            };
            let response = replica.oneshot(call).await;
            Ok(response.unwrap_or_else(|error| Status::from_error(error.into()).into_http()))
        }
    });
    let stand_in = StandIn::genuine(cluster, id).await;
    let address = stand_in.address();
    let incoming = futures_util::stream::unfold(stand_in, async |it| Some((it.accept().await, it)));
    tokio::spawn(Server::builder().serve_with_incoming(forward, incoming));
    address
}

async fn without_history(call: Request<Body>) -> Result<Request<Body>, Problem> {
    let method = call.uri().path().rsplit('/').next().unwrap_or_default();
    if READS_OF_HISTORY.contains(&method) {
        return Err(Problem::new(ProblemCode::HistoryMissing, "it is being rebuilt"));
    }
    if method == "ExportSnapshot" {
        // A backup of a real ledger outlasts its client's survey too.
        tokio::time::sleep(SURVEY / 2).await;
    }
    Ok(call)
}

/// Five replicas, and a profile in which all lack the history but the farthest from site 0.
async fn launch() -> (Cluster, Profile) {
    let spec = Spec { network: Delays::reference().into(), ..spec(5) };
    let cluster = Cluster::launch(spec).await.unwrap();
    let farthest = cluster.ids().max_by_key(|id| Delays::reference().one_way(0, id.index()));
    let mut profile = cluster.profile_at(0);
    for id in cluster.ids().filter(|id| Some(*id) != farthest) {
        let replica = &mut profile.replicas[id.index()];
        replica.address = proxy(&cluster, id, &replica.address, without_history).await;
    }
    (cluster, profile)
}

#[tokio::test(flavor = "multi_thread")]
async fn each_read_finds_the_replica_that_has_the_history() {
    let (cluster, profile) = launch().await;
    let paid = cluster.client(BANK).unwrap().submit(7, Seq(1), pay(5)).await.unwrap();
    let settled_client = async |member| {
        let options = Options { deadline: DEADLINE, ..Options::default() };
        let client = Client::new(&profile, cluster.key(member).unwrap(), options).unwrap();
        client.ready().await.unwrap();
        tokio::time::sleep(SURVEY).await;
        client
    };
    let (bank, operator, fresh) = (BANK, MemberId::OPERATOR, Freshness::Linearizable);
    let reads = tokio::join!(
        async { settled_client(bank).await.status(7, Seq(1), fresh).await.map(drop) },
        async { settled_client(bank).await.receipt(paid.place).await.map(drop) },
        async {
            settled_client(bank).await.statement(PAYER, Period::default(), fresh).await.map(drop)
        },
        async { settled_client(bank).await.feed(Place::default()).next().await.map(drop) },
        async { settled_client(operator).await.log(Height(1), None).await.map(drop) },
    );
    assert_eq!(<[_; 5]>::from(reads), [const { Ok(()) }; 5]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_backup_finds_the_replica_that_has_the_history() {
    let (cluster, profile) = launch().await;
    let paid = cluster.client(BANK).unwrap().submit(7, Seq(1), pay(5)).await.unwrap();
    fs::write(cluster.dir().join("cluster.toml"), profile.to_toml()).unwrap();
    let (out, deadline_ms) = (cluster.dir().join("backup"), DEADLINE.as_millis());
    let words = format!("backup --out {} --deadline-ms {deadline_ms}", out.display());
    let (exit, json) = tokio::task::block_in_place(|| kestrel(&cluster, &words));
    assert!(exit == 0 && json["height"].as_u64() >= Some(paid.place.height.0), "{json}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_block_counts_as_lost_only_if_most_voters_lack_it() {
    let cluster = Cluster::launch(spec(3)).await.unwrap();
    let paid = cluster.client(BANK).unwrap().submit(7, Seq(1), pay(5)).await.unwrap();
    let silent = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let search = async |lacking: usize| {
        let mut profile = cluster.profile_at(0);
        for (id, replica) in cluster.ids().zip(&mut profile.replicas) {
            replica.address = match id.index() < lacking {
                true => proxy(&cluster, id, &replica.address, without_history).await,
                false => silent.local_addr().unwrap().to_string(),
            };
        }
        let options = Options { deadline: DEADLINE, ..Options::default() };
        let client = Client::new(&profile, cluster.key(BANK).unwrap(), options).unwrap();
        client.ready().await.unwrap();
        client.sent_under(7, Place::default().into(), paid.place.height).await
    };
    let (one, two) = tokio::join!(search(1), search(2));
    assert!(matches!(one, Err(Error::Unknown(_))), "{one:?}");
    assert_eq!(two, Ok(None));
}
