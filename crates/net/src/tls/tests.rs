use kestrel_types::Digest;
use rcgen::{BasicConstraints, CertificateParams, DnType, IsCa, Issuer, KeyPair};
use rustls::sign::{CertifiedKey, SingleCertAndKey};

use super::*;

const CLUSTER: ClusterId = ClusterId(Digest([7; 32]));
const ID: ReplicaId = ReplicaId(0);

fn authority(name: &str) -> (CertificateParams, KeyPair) {
    let mut params = CertificateParams::default();
    params.distinguished_name.push(DnType::CommonName, name);
    params.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
    (params, KeyPair::generate().unwrap())
}

fn issue((params, key): &(CertificateParams, KeyPair)) -> Credentials {
    let own = KeyPair::generate().unwrap();
    let request = CertificateParams::new([peer_name(CLUSTER, ID).to_str().into()]).unwrap();
    let certificate = request.signed_by(&own, &Issuer::from_params(params, key)).unwrap().pem();
    Credentials { certificate, key: own.serialize_pem() }
}

/// Whether `tls` takes these credentials at the peer port, at the client port, and when it dials.
async fn takes(tls: &Tls, offered: &Credentials) -> [bool; 3] {
    let key = PrivateKeyDer::from_pem_slice(offered.key.as_bytes()).unwrap();
    let chain = certificates("", &offered.certificate).unwrap();
    let offered = CertifiedKey::from_der(chain, key, &provider()).unwrap();
    let offered = Arc::new(SingleCertAndKey::from(offered));
    let mut client = ClientConfig::clone(tls.dial_peer.config());
    let mut server = ServerConfig::clone(tls.accept_peer.config());
    (client.client_auth_cert_resolver, server.cert_resolver) = (offered.clone(), offered);
    let (client, server) = (Arc::new(client).into(), Arc::new(server).into());
    let shake = async |client: &TlsConnector, server: &TlsAcceptor| {
        let (near, far) = tokio::io::duplex(1 << 16);
        tokio::try_join!(client.connect(peer_name(CLUSTER, ID), near), server.accept(far)).is_ok()
    };
    [
        shake(&client, &tls.accept_peer).await,
        shake(&client, &tls.accept_certified).await,
        shake(&tls.dial_peer, &server).await,
    ]
}

/// A valid path through a chain would be found only by a search, which is what an attacker prolongs.
#[tokio::test]
async fn no_end_searches_a_chain_and_none_minds_one() {
    let (root, middle) = (authority("root"), authority("middle"));
    let trusted = root.0.self_signed(&root.1).unwrap().pem();
    let tls = Tls::new(CLUSTER, ID, &trusted, &issue(&root), true).unwrap();

    let mut direct = issue(&root);
    direct.certificate += &trusted;
    assert_eq!(takes(&tls, &direct).await, [true; 3]);

    let (mut indirect, issuer) = (issue(&middle), Issuer::from_params(&root.0, &root.1));
    indirect.certificate += &middle.0.signed_by(&middle.1, &issuer).unwrap().pem();
    assert_eq!(takes(&tls, &indirect).await, [false; 3]);
}

#[tokio::test]
async fn a_member_shows_its_certificate_at_every_handshake() {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    let root = authority("root");
    let trusted = root.0.self_signed(&root.1).unwrap().pem();
    let tls = Tls::new(CLUSTER, ID, &trusted, &issue(&root), true).unwrap();
    let mut client = ClientConfig::clone(tls.dial_peer.config());
    client.resumption = Resumption::default();
    let client = TlsConnector::from(Arc::new(client));
    for _ in 0..2 {
        let (near, far) = tokio::io::duplex(1 << 16);
        let connected = client.connect(peer_name(CLUSTER, ID), near);
        let (mut near, mut far) =
            tokio::try_join!(connected, tls.accept_certified.accept(far)).unwrap();
        assert_eq!(far.get_ref().1.handshake_kind(), Some(rustls::HandshakeKind::Full));
        // Any tickets come before this.
        far.write_u8(7).await.unwrap();
        near.read_u8().await.unwrap();
    }
}
