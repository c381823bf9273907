//! A client shows its key only to a replica that has proved its signing key.

use std::{fs, sync::Arc};

use kestrel_client::{Client, Options};
use kestrel_lab::cluster::Cluster;
use kestrel_types::{PROVEN_HTTP2, ReplicaId, SESSION_LABEL, Session, SigningKey};
use rustls::{
    ServerConfig,
    pki_types::{CertificateDer, PrivateKeyDer, pem::PemObject},
};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpStream},
};
use tokio_rustls::{TlsAcceptor, server::TlsStream};

use crate::{BANK, launch};

/// Takes connections in a replica's place, with its certificate.
pub(crate) struct StandIn {
    listener: TcpListener,
    tls: TlsAcceptor,
    prove: Box<dyn Fn(Session) -> Vec<u8> + Send + Sync>,
}

impl StandIn {
    /// One that has the replica's signing key too.
    pub(crate) async fn genuine(cluster: &Cluster, id: ReplicaId) -> Self {
        let seed = fs::read_to_string(cluster.replica_dir(id).join("signing.key")).unwrap();
        let key = SigningKey::from_bytes(&hex::FromHex::from_hex(seed.trim()).unwrap());
        Self::new(cluster, id, key, &[PROVEN_HTTP2]).await
    }

    async fn new(cluster: &Cluster, id: ReplicaId, key: SigningKey, protocols: &[&[u8]]) -> Self {
        let (home, name) = (cluster.replica_dir(id), cluster.profile().cluster);
        let certificate = CertificateDer::from_pem_file(home.join("tls.pem")).unwrap();
        let secret = PrivateKeyDer::from_pem_file(home.join("tls.key")).unwrap();
        #[expect(deprecated, reason = "it is the provider that the replicas use")]
        let config =
            ServerConfig::builder_with_provider(rustls::crypto::ring::default_provider().into());
        let config = config.with_safe_default_protocol_versions().unwrap().with_no_client_auth();
        let mut config = config.with_single_cert(vec![certificate], secret).unwrap();
        config.alpn_protocols = protocols.iter().map(|it| it.to_vec()).collect();
        Self {
            listener: TcpListener::bind("127.0.0.1:0").await.unwrap(),
            tls: Arc::new(config).into(),
            prove: Box::new(move |session| session.prove(name, id, &key).into()),
        }
    }

    pub(crate) fn address(&self) -> String {
        self.listener.local_addr().unwrap().to_string()
    }

    pub(crate) async fn accept(&self) -> std::io::Result<TlsStream<TcpStream>> {
        let (tcp, _) = self.listener.accept().await?;
        tcp.set_nodelay(true)?;
        let mut stream = self.tls.accept(tcp).await?;
        let secret = stream.get_ref().1.export_keying_material([0; 32], SESSION_LABEL, None);
        stream.write_all(&(self.prove)(Session(secret.unwrap()))).await?;
        Ok(stream)
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_client_says_nothing_to_one_who_has_only_a_replicas_certificate() {
    let (cluster, id) = (launch(1).await, ReplicaId(0));
    let other_key = || SigningKey::from_bytes(&[66; 32]);
    for (stand_in, is_genuine) in [
        (StandIn::genuine(&cluster, id).await, true),
        (StandIn::new(&cluster, id, other_key(), &[PROVEN_HTTP2, b"h2"]).await, false),
        (StandIn::new(&cluster, id, other_key(), &[]).await, false),
    ] {
        let mut profile = cluster.profile().clone();
        profile.replicas[0].address = stand_in.address();
        let _client = Client::new(&profile, cluster.key(BANK).unwrap(), Options::default());
        let is_spoken_to = match stand_in.accept().await {
            Ok(mut stream) => stream.read_u8().await.is_ok(),
            Err(_) => false,
        };
        assert_eq!(is_spoken_to, is_genuine);
    }
}
