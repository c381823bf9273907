//! The certificate authority that `kestrel init` makes for a cluster.

use std::time::{Duration, SystemTime};

use kestrel_types::{ClusterId, MemberId, ReplicaId, VerifyingKey};
use rcgen::{
    BasicConstraints, CertificateParams, DistinguishedName, DnType,
    ExtendedKeyUsagePurpose::{self, ClientAuth, ServerAuth},
    IsCa, Issuer, KeyPair, KeyUsagePurpose, PKCS_ECDSA_P256_SHA256,
};

use super::{Credentials, member_name, peer_name, sealed, token_name};

const DAY: Duration = Duration::from_secs(24 * 60 * 60);
const AUTHORITY_DAYS: u32 = 20 * 365;

/// Signs the TLS certificates of one cluster's replicas and members. Its key belongs with none of them.
pub struct Authority {
    cluster: ClusterId,
    key: KeyPair,
}

impl Authority {
    /// Makes a new authority.
    pub fn generate(cluster: ClusterId) -> Result<Self, rcgen::Error> {
        Ok(Self { cluster, key: new_key()? })
    }

    /// Takes up an authority again from its PEM key.
    pub fn from_key(cluster: ClusterId, key: &str) -> Result<Self, rcgen::Error> {
        Ok(Self { cluster, key: KeyPair::from_pem(key)? })
    }

    /// The authority's own certificate and key.
    pub fn credentials(&self) -> Result<Credentials, rcgen::Error> {
        let certificate = self.own_params()?.self_signed(&self.key)?.pem();
        Ok(Credentials { certificate, key: self.key.serialize_pem() })
    }

    /// A replica's `tls.pem` and `tls.key`. By themselves they serve only where the replica also proves
    /// its signing key. A second certificate has the `names` that other clients expect, and those that
    /// carry their tokens. It is sealed for that key.
    pub fn issue_sealed(
        &self,
        replica: ReplicaId,
        public_key: &VerifyingKey,
        mut names: Vec<String>,
        valid_days: u32,
    ) -> Result<Credentials, rcgen::Error> {
        names.push(token_name("*", replica));
        let mut credentials = self.issue(replica, Vec::new(), valid_days)?;
        credentials.key += &sealed::seal(&self.issue(replica, names, valid_days)?, public_key);
        Ok(credentials)
    }

    /// Certifies a fresh key as `replica`'s, for its peers and, under `names`, for its clients.
    pub fn issue(
        &self,
        replica: ReplicaId,
        mut names: Vec<String>,
        valid_days: u32,
    ) -> Result<Credentials, rcgen::Error> {
        names.push(peer_name(self.cluster, replica).to_str().into_owned());
        let params = params(&format!("Kestrel replica {replica}"), names, valid_days)?;
        self.certify(params, vec![ServerAuth, ClientAuth])
    }

    /// Certifies a fresh key as `member`'s, for the client port.
    pub fn issue_member(
        &self,
        member: MemberId,
        valid_days: u32,
    ) -> Result<Credentials, rcgen::Error> {
        let names = vec![member_name(self.cluster, member).to_str().into_owned()];
        let params = params(&format!("Kestrel member {member}"), names, valid_days)?;
        self.certify(params, vec![ClientAuth])
    }

    fn certify(
        &self,
        mut params: CertificateParams,
        purposes: Vec<ExtendedKeyUsagePurpose>,
    ) -> Result<Credentials, rcgen::Error> {
        params.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        params.extended_key_usages = purposes;
        params.use_authority_key_identifier_extension = true;
        let key = new_key()?;
        let certificate = params.signed_by(&key, &Issuer::new(self.own_params()?, &self.key))?;
        Ok(Credentials { certificate: certificate.pem(), key: key.serialize_pem() })
    }

    /// The name holds the key's fingerprint, so that an authority and its successor can be trusted
    /// side by side.
    fn own_params(&self) -> Result<CertificateParams, rcgen::Error> {
        let fingerprint = blake3::hash(self.key.public_key_raw()).to_hex();
        let name = format!("Kestrel {:.12} authority {fingerprint:.8}", self.cluster.0);
        let mut params = params(&name, Vec::new(), AUTHORITY_DAYS)?;
        params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        params.key_usages = vec![KeyUsagePurpose::KeyCertSign, KeyUsagePurpose::CrlSign];
        Ok(params)
    }
}

/// It is valid from 1970. A later start would protect nothing, and would shut out a
/// machine whose clock is behind, as after a power cut.
fn params(name: &str, names: Vec<String>, days: u32) -> Result<CertificateParams, rcgen::Error> {
    let mut params = CertificateParams::new(names)?;
    params.distinguished_name = DistinguishedName::new();
    params.distinguished_name.push(DnType::CommonName, name);
    params.not_before = SystemTime::UNIX_EPOCH.into();
    params.not_after = (SystemTime::now() + DAY * days).into();
    Ok(params)
}

/// P-256 is as strong as the Ed25519 that votes are signed with, and a handshake with it costs a
/// fraction of one with P-384, which is rcgen's default.
fn new_key() -> Result<KeyPair, rcgen::Error> {
    KeyPair::generate_for(&PKCS_ECDSA_P256_SHA256)
}
