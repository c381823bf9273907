//! TLS 1.3 for peers and for clients.
//!
//! Between peers both ends show a certificate, which must name the cluster and the replica (see
//! [`peer_name`]). No name depends on an address, so a replica can move without a new certificate.
//!
//! Clients are shown a second certificate, which has the names that they expect, and is [`sealed`].
//!
//! Members can be required to show one too, which names the cluster and the member. The same
//! authority signs it, and only its name keeps it from passing for a replica's.

mod authority;
mod members;
mod sealed;
#[cfg(test)]
mod tests;
mod verifier;

use std::{
    sync::Arc,
    time::{Duration, SystemTime, UNIX_EPOCH},
};

pub use authority::Authority;
use kestrel_types::{ClusterId, MemberId, PROVEN_HTTP2, ReplicaId, SigningKey, certified_name};
use rustls::{
    CertificateError, ClientConfig, NamedGroup, RootCertStore, ServerConfig,
    client::{Resumption, WebPkiServerVerifier, danger::ServerCertVerifier, verify_server_name},
    crypto::ring::{self, cipher_suite},
    pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime, pem::PemObject},
    server::{ParsedCertificate, WebPkiClientVerifier, danger::ClientCertVerifier},
    version::TLS13,
};
use tokio_rustls::{TlsAcceptor, TlsConnector};

use self::{members::MemberCertificates, verifier::WithoutChain};
use crate::ConfigError;

/// A certificate and its private key, both as PEM.
pub struct Credentials {
    /// The certificate.
    pub certificate: String,
    /// The secret.
    pub key: String,
}

/// The end of the year 9999, which in a certificate means that it has no end.
pub const NEVER: Duration = Duration::from_secs(253_402_300_799);

const REISSUE: &str = "issue new ones with `kestrel certificate renew`, and bring tls.pem, tls.key \
                       and ca.pem from that directory";

/// A replica's three uses of TLS.
pub struct Tls {
    /// For the links that this replica dials.
    pub dial_peer: TlsConnector,
    /// For the links that its peers dial.
    pub accept_peer: TlsAcceptor,
    /// For the client port, while members' certificates are required.
    pub accept_certified: TlsAcceptor,
    /// For the client port, while they are not.
    pub accept_anyone: TlsAcceptor,
    /// The check of members' certificates.
    pub members: MemberCertificates,
    /// When the replica's own certificate becomes valid.
    valid_from: SystemTime,
    /// When that certificate runs out.
    pub expiry: SystemTime,
}

/// The name that proves, in a certificate, which replica of which cluster holds it.
pub fn peer_name(cluster: ClusterId, replica: ReplicaId) -> ServerName<'static> {
    certified_name(cluster, replica)
        .try_into()
        .expect("letters, digits and hyphens make a DNS name")
}

/// Likewise for a member.
fn member_name(cluster: ClusterId, member: MemberId) -> ServerName<'static> {
    let name = format!("member-{member}.cluster-{:.32}.kestrel", cluster.0);
    name.try_into().expect("letters, digits and hyphens make a DNS name")
}

/// The name for which a client asks to show its [token](kestrel_types::HelloToken), if it cannot use ALPN.
fn token_name(token: &str, replica: ReplicaId) -> String {
    format!("{token}.replica-{replica}.kestrel")
}

/// Whether a certificate, whose chain has been verified, is that of this replica of this cluster.
pub fn names(certificate: &CertificateDer<'_>, cluster: ClusterId, id: ReplicaId) -> bool {
    has_name(certificate, &peer_name(cluster, id))
}

/// Likewise for a member.
pub fn names_member(certificate: &CertificateDer<'_>, cluster: ClusterId, id: MemberId) -> bool {
    has_name(certificate, &member_name(cluster, id))
}

fn has_name(certificate: &CertificateDer<'_>, name: &ServerName<'_>) -> bool {
    let parsed = ParsedCertificate::try_from(certificate);
    parsed.and_then(|parsed| verify_server_name(&parsed, name)).is_ok()
}

impl Tls {
    /// From the contents of `tls.pem` and `tls.key`.
    pub fn unseal(
        cluster: ClusterId,
        id: ReplicaId,
        authorities: &str,
        own: &Credentials,
        signing_key: &SigningKey,
        require_member_certificates: bool,
    ) -> Result<Self, ConfigError> {
        let with = |own| Self::new(cluster, id, authorities, own, require_member_certificates);
        let for_peers = with(own)?;
        let sealed = sealed::find(&own.key).ok_or_else(|| {
            let problem = "it has no sealed line, which a tool that rewrites PEM files may drop";
            ConfigError::new("tls.key", problem, REISSUE)
        })?;
        let opened = sealed::open(sealed, signing_key);
        let usable = opened.as_ref().and_then(|it| with(it).ok());
        let for_clients = usable.ok_or_else(|| {
            let problem = "its sealed line is damaged, or is not for this replica's signing key";
            ConfigError::new("tls.key", problem, REISSUE)
        })?;
        let Self { accept_certified, accept_anyone, .. } = for_clients;
        Ok(Self { accept_certified, accept_anyone, ..for_peers })
    }

    /// With one certificate for all uses. Checks it as the replica's peers will, so that a mistake
    /// shows here and not as a failed handshake in their logs.
    pub fn new(
        cluster: ClusterId,
        id: ReplicaId,
        authorities: &str,
        own: &Credentials,
        require_member_certificates: bool,
    ) -> Result<Self, ConfigError> {
        let mut provider = provider();
        // Of the three suites this is the cheapest wherever the CPU has AES.
        provider
            .cipher_suites
            .sort_by_key(|suite| *suite != cipher_suite::TLS13_AES_128_GCM_SHA256);
        // The caller picks the group, and a flood would pick P-384, which costs several handshakes.
        provider.kx_groups.retain(|group| group.name() != NamedGroup::secp384r1);
        let provider = Arc::new(provider);

        let mut roots = RootCertStore::empty();
        roots.add_parsable_certificates(certificates("tls.authorities", authorities)?);
        let roots = Arc::new(roots);
        let verifier = WebPkiClientVerifier::builder_with_provider(roots.clone(), provider.clone());
        let of_servers = WebPkiServerVerifier::builder_with_provider(roots, provider.clone());
        let unusable =
            |error| ConfigError::new("tls.authorities", error, "name the cluster's ca.pem");
        let verifier = Arc::new(WithoutChain(verifier.build().map_err(unusable)?));
        let of_servers: Arc<dyn ServerCertVerifier> = of_servers.build().map_err(unusable)?;
        let chain = certificates("tls.certificate", &own.certificate)?;
        let (valid_from, expiry) = check_own(&*verifier, &chain[0], cluster, id)?;
        let key = PrivateKeyDer::from_pem_slice(own.key.as_bytes())
            .map_err(|error| ConfigError::new("tls.key", error, "name a PEM private key"))?;

        let build = || {
            let server = || {
                ServerConfig::builder_with_provider(provider.clone())
                    .with_protocol_versions(&[&TLS13])
            };
            let mut accept_certified = server()?
                .with_client_cert_verifier(verifier.clone())
                .with_single_cert(chain.clone(), key.clone_key())?;
            // A resumed session shows no certificate, so one that has ended would pass for ever.
            accept_certified.send_tls13_tickets = 0;
            let mut accept_anyone =
                server()?.with_no_client_auth().with_single_cert(chain.clone(), key.clone_key())?;
            for accept in [&mut accept_certified, &mut accept_anyone] {
                accept.alpn_protocols = [PROVEN_HTTP2, b"h2", b"http/1.1"].map(Vec::from).into();
            }
            let members = MemberCertificates::new(verifier.clone());
            members.set_required_by(id, require_member_certificates);
            let mut accept_peer = server()?
                .with_client_cert_verifier(verifier)
                .with_single_cert(chain.clone(), key.clone_key())?;
            accept_peer.send_tls13_tickets = 0;
            let mut dial_peer = ClientConfig::builder_with_provider(provider.clone())
                .with_protocol_versions(&[&TLS13])?
                .dangerous()
                .with_custom_certificate_verifier(Arc::new(WithoutChain(of_servers)))
                .with_client_auth_cert(chain, key)?;
            dial_peer.resumption = Resumption::disabled();
            Ok(Self {
                dial_peer: Arc::new(dial_peer).into(),
                accept_peer: Arc::new(accept_peer).into(),
                accept_certified: Arc::new(accept_certified).into(),
                accept_anyone: Arc::new(accept_anyone).into(),
                members,
                valid_from,
                expiry,
            })
        };
        build().map_err(|error: rustls::Error| {
            ConfigError::new(
                "tls.key",
                format!("it does not fit tls.certificate: {error}"),
                REISSUE,
            )
        })
    }

    /// Fails if the replica's own certificate is not valid by this machine's clock. That is not an error
    /// of the settings: after a boot the clock may be wrong until its time service has set it.
    pub fn check_clock(&self) -> Result<(), String> {
        let now = SystemTime::now();
        if (self.valid_from..=self.expiry).contains(&now) {
            return Ok(());
        }
        let [from, to, now] = [self.valid_from, self.expiry, now].map(in_words);
        Err(format!(
            "`tls.certificate` is valid from {from} to {to}, and this machine's clock says {now}. \
             If the clock is wrong, set it. If the certificate has ended, {REISSUE}"
        ))
    }
}

/// Whether a replica's certificate is valid now, and from one of these authorities. Both are PEM.
pub fn is_certified_by(authorities: &str, certificate: &str) -> bool {
    let mut roots = RootCertStore::empty();
    roots.add_parsable_certificates(
        CertificateDer::pem_slice_iter(authorities.as_bytes()).flatten(),
    );
    let verifier =
        WebPkiClientVerifier::builder_with_provider(roots.into(), provider().into()).build();
    let certificate = CertificateDer::from_pem_slice(certificate.as_bytes());
    verifier.ok().zip(certificate.ok()).is_some_and(|(verifier, certificate)| {
        verifier.verify_client_cert(&certificate, &[], UnixTime::now()).is_ok()
    })
}

#[expect(deprecated, reason = "ring has no post-quantum key exchange, but builds anywhere")]
fn provider() -> rustls::crypto::CryptoProvider {
    ring::default_provider()
}

/// At least one.
fn certificates(key: &str, pem: &str) -> Result<Vec<CertificateDer<'static>>, ConfigError> {
    match CertificateDer::pem_slice_iter(pem.as_bytes()).collect::<Result<Vec<_>, _>>() {
        Ok(certificates) if !certificates.is_empty() => Ok(certificates),
        _ => Err(ConfigError::new(key, "the file holds no certificate", "name a PEM certificate")),
    }
}

/// Checks all of the certificate but its dates, and returns those.
fn check_own(
    verifier: &dyn ClientCertVerifier,
    own: &CertificateDer<'_>,
    cluster: ClusterId,
    id: ReplicaId,
) -> Result<(SystemTime, SystemTime), ConfigError> {
    let invalid = |problem: String| ConfigError::new("tls.certificate", problem, REISSUE);
    let verify = |time| verifier.verify_client_cert(own, &[], UnixTime::since_unix_epoch(time));
    let expiry = expiry_of(verifier, own);
    verify(expiry.duration_since(UNIX_EPOCH).unwrap_or_default())
        .map_err(|error| invalid(format!("peers would refuse it: {error}")))?;
    if !names(own, cluster, id) {
        return Err(invalid(format!("it is not that of replica {id} of this cluster")));
    }
    match verify(Duration::ZERO) {
        Err(rustls::Error::InvalidCertificate(CertificateError::NotValidYetContext {
            not_before,
            ..
        })) => Ok((UNIX_EPOCH + Duration::from_secs(not_before.as_secs()), expiry)),
        _ => Ok((UNIX_EPOCH, expiry)),
    }
}

/// The verifier tells a certificate's expiry when it is asked about a later date.
fn expiry_of(verifier: &dyn ClientCertVerifier, certificate: &CertificateDer<'_>) -> SystemTime {
    match verifier.verify_client_cert(certificate, &[], UnixTime::since_unix_epoch(NEVER)) {
        Err(rustls::Error::InvalidCertificate(CertificateError::ExpiredContext {
            not_after,
            ..
        })) => UNIX_EPOCH + Duration::from_secs(not_after.as_secs()),
        _ => UNIX_EPOCH + NEVER,
    }
}

/// A date for people to read.
pub fn in_words(time: SystemTime) -> String {
    httpdate::fmt_http_date(time.clamp(UNIX_EPOCH, UNIX_EPOCH + NEVER))
}
