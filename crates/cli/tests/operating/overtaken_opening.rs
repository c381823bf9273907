//! A recovery between the reads of a logbook's opening: `journal/bugs/clients/C13-opening-spans-a-recovery.md`.

use std::convert::Infallible;

use kestrel_client::{Logbook, LogbookError};
use kestrel_lab::cluster::Genesis;
use kestrel_store::{RealDisk, snapshot};
use kestrel_types::{PROVEN_HTTP2, SESSION_LABEL, Seq, Session, SigningKey};
use rustls::{
    ServerConfig,
    pki_types::{CertificateDer, PrivateKeyDer, pem::PemObject},
};
use tokio::{io::AsyncWriteExt, net::TcpListener, sync::watch};
use tokio_rustls::TlsAcceptor;
use tonic::{
    Status,
    body::Body,
    codegen::http::Request,
    transport::{Certificate, Channel, ClientTlsConfig, Server},
};
use tower::ServiceExt;

use super::{
    after_recovery::{leave_the_survivor_behind, pay_invoice, recover_without},
    *,
};

#[derive(PartialEq)]
enum Lookups {
    NoneYet,
    Held,
    Free,
}

/// Member 1's client, behind a proxy for this replica that holds all lookups until they are free.
async fn behind_a_proxy(
    cluster: &Cluster,
    id: ReplicaId,
    lookups: watch::Sender<Lookups>,
) -> Result<Client> {
    let (mut profile, home) = (cluster.profile().clone(), cluster.replica_dir(id));
    let listener = TcpListener::bind("127.0.0.1:0").await?;
    let address = &mut profile.replicas[id.index()].address;
    let address = std::mem::replace(address, listener.local_addr()?.to_string());
    let trust = ClientTlsConfig::new()
        .ca_certificate(Certificate::from_pem(&profile.ca_certificate))
        .domain_name(Profile::server_name(id));
    let replica = Channel::from_shared(format!("https://{address}"))?.tls_config(trust)?;
    let replica = replica.connect_lazy();
    let forward = tower::service_fn(move |call: Request<Body>| {
        let (replica, lookups) = (replica.clone(), lookups.clone());
        async move {
            if call.uri().path().ends_with("/GetRequest") {
                lookups.send_modify(|it| {
                    if *it == Lookups::NoneYet {
                        *it = Lookups::Held;
                    }
                });
                _ = lookups.subscribe().wait_for(|it| *it == Lookups::Free).await;
            }
            let response = replica.oneshot(call).await;
            let is_down = |_| Status::unavailable("the replica is down").into_http();
            Ok::<_, Infallible>(response.unwrap_or_else(is_down))
        }
    });

    #[expect(deprecated, reason = "it is the provider that the replicas use")]
    let config =
        ServerConfig::builder_with_provider(rustls::crypto::ring::default_provider().into());
    let config = config.with_safe_default_protocol_versions()?.with_no_client_auth();
    let certificate = CertificateDer::from_pem_file(home.join("tls.pem"))?;
    let secret = PrivateKeyDer::from_pem_file(home.join("tls.key"))?;
    let mut config = config.with_single_cert(vec![certificate], secret)?;
    config.alpn_protocols = vec![PROVEN_HTTP2.to_vec()];
    let (tls, name) = (TlsAcceptor::from(Arc::new(config)), profile.cluster);
    let seed = hex::FromHex::from_hex(fs::read_to_string(home.join("signing.key"))?.trim())?;
    let incoming =
        futures_util::stream::unfold((listener, tls), move |(listener, tls)| async move {
            let accepted = async {
                let mut stream = tls.accept(listener.accept().await?.0).await?;
                let secret =
                    stream.get_ref().1.export_keying_material([0; 32], SESSION_LABEL, None)?;
                let proof = Session(secret).prove(name, id, &SigningKey::from_bytes(&seed));
                stream.write_all(&Vec::from(proof)).await?;
                anyhow::Ok(stream)
            };
            Some((accepted.await, (listener, tls)))
        });
    tokio::spawn(Server::builder().serve_with_incoming(forward, incoming));
    // One lookup lasts for the whole recovery.
    let options = Options { deadline: 5 * TIMEOUT, ..Options::default() };
    Ok(Client::new(&profile, cluster.key(MemberId(1))?, options)?.pinned(id))
}

/// A recent backup, made once all that `bank` was told lies before the running replicas' snapshots.
async fn back_up_without_history(cluster: &Cluster, bank: &Client) -> Result<Spec> {
    let answered = bank.token();
    for seq in 1..=60 {
        let nothing = Operation::Transfer(Transfer::new(PAYER, PAYEE, Amount(0)));
        _ = bank.submit(1, Seq(seq), nothing).await?;
    }
    for id in cluster.running() {
        let disk = RealDisk::new(cluster.data_dir(id))?;
        let newer = || async { snapshot::heights(&disk).ok()?.pop().filter(|it| *it > answered) };
        ensure!(eventually(newer).await.is_some(), "replica {id} saved no snapshot");
    }
    let words = "backup --recent --deadline-ms 120000 --out backup --profile cluster.toml";
    kestrel_json(&cluster.dir(), words)?;
    let genesis = Genesis::Backup(vec![cluster.dir().join("backup")], cluster.dir());
    Ok(Spec { genesis, ..spec(3) })
}

/// The recovery loses the standby's binding. The plain request after it stands for the active copy's
/// binding in the log of a deposed leader. The backup has the standby's, and cannot show whose it is.
#[tokio::test(flavor = "multi_thread")]
async fn a_binding_from_after_a_recovery_gets_no_star_from_before_it() -> Result<()> {
    let old = Cluster::launch(spec(3).set("storage.snapshot_interval_blocks=25")).await?;
    let (bank, path) = (client(&old)?, |name| old.dir().join(name));
    let mut active = Logbook::open(&bank, 7, path("active")).await?;
    fs::copy(path("active"), path("standby"))?;
    drop(active.number("other", one_cent())?);
    drop(active);
    let text = fs::read_to_string(path("active"))?;
    let id = text.split(' ').nth(8).expect("the heading has an id");
    let link = blake3::hash(format!("{id}+ other").as_bytes()).to_hex();
    let reference = Some(format!("logbook names {link:.32}").into());
    let binding = Transfer { reference, ..Transfer::new(AccountId(0), AccountId(0), Amount(0)) };

    leave_the_survivor_behind(&old).await?;
    let mut standby = Logbook::open(&bank, 7, path("standby")).await?;
    assert_eq!(pay_invoice(&mut standby, "invoice").await, Ok(Outcome::Settled));
    let restore = back_up_without_history(&old, &bank).await?;

    let (lookups, mut state) = watch::channel(Lookups::NoneYet);
    let (slow, file) = (behind_a_proxy(&old, ReplicaId(0), lookups.clone()).await?, path("active"));
    let opening = tokio::spawn(async move { Logbook::open(&slow, 7, file).await });
    tokio::time::timeout(TIMEOUT, state.wait_for(|it| *it == Lookups::Held)).await??;
    recover_without(&old, &[0, 1].map(ReplicaId)).await?;
    _ = client(&old)?.submit(7, Seq((1 << 52) + 1), Operation::Transfer(binding)).await?;
    lookups.send_replace(Lookups::Free);
    let mut active = opening.await??;
    assert_eq!(pay_invoice(&mut active, "other").await, Ok(Outcome::Settled));
    drop(active);
    old.ids().for_each(|id| old.kill(id));

    let new = Cluster::launch(restore).await?;
    let before = received(&new, ReplicaId(0)).await?;
    let opened = Logbook::open(&client(&new)?, 7, path("active")).await;
    let is_refused = matches!(opened, Err(LogbookError::Behind));
    if let Ok(mut active) = opened {
        _ = pay_invoice(&mut active, "invoice").await;
    }
    assert_eq!(received(&new, ReplicaId(0)).await?, before, "C13: the invoice is paid twice");
    assert!(is_refused);
    Ok(())
}
