//! Encrypts the credentials that a replica shows to clients, so that only its signing key opens them.
//!
//! Most TLS libraries can check nothing but a certificate, and nothing revokes one. So whoever has the
//! key of a certificate with a name that clients expect is a replica to them. That key is therefore in
//! no file as it is: `tls.key` has it in a line of its own, sealed.
//!
//! ```text
//! sealed-for-clients <an ephemeral public key, in hex> <the certificate and its key, encrypted, in hex>
//! ```
//!
//! This is ECIES: X25519 between the ephemeral key and the signing key, and a key stream from BLAKE3.
//! <https://eprint.iacr.org/2021/509> shows that one key may both sign and do that. There is no tag,
//! since the authority has signed the certificate, and the key must fit it.

use kestrel_types::{SigningKey, VerifyingKey};

use super::Credentials;

const MARK: &str = "sealed-for-clients ";

/// The line that holds `credentials` for the holder of `recipient`'s secret.
pub(super) fn seal(credentials: &Credentials, recipient: &VerifyingKey) -> String {
    let ephemeral = SigningKey::from_bytes(&rand::random());
    let mut bytes = [credentials.certificate.as_str(), &credentials.key].concat().into_bytes();
    apply_key_stream(&mut bytes, &ephemeral, recipient);
    format!("{MARK}{} {}\n", hex::encode(ephemeral.verifying_key()), hex::encode(bytes))
}

/// What follows the mark, if a key's file has such a line.
pub(super) fn find(file: &str) -> Option<&str> {
    file.lines().find_map(|line| line.strip_prefix(MARK))
}

/// `None` if it is damaged, or was sealed for another key.
pub(super) fn open(sealed: &str, key: &SigningKey) -> Option<Credentials> {
    let (ephemeral, bytes) = sealed.trim().split_once(' ')?;
    let ephemeral = VerifyingKey::from_bytes(&hex::FromHex::from_hex(ephemeral).ok()?).ok()?;
    let mut bytes = hex::decode(bytes).ok()?;
    apply_key_stream(&mut bytes, key, &ephemeral);
    let pem = String::from_utf8(bytes).ok()?;
    Some(Credentials { certificate: pem.clone(), key: pem })
}

fn apply_key_stream(bytes: &mut [u8], own: &SigningKey, other: &VerifyingKey) {
    let shared = other.to_montgomery().mul_clamped(own.to_scalar_bytes());
    let mut public_keys = [own.verifying_key().to_bytes(), other.to_bytes()];
    public_keys.sort_unstable();
    let mut hasher = blake3::Hasher::new_derive_key("kestrel sealed credentials v1");
    hasher.update(shared.as_bytes()).update(public_keys.as_flattened());
    let mut stream = vec![0; bytes.len()];
    hasher.finalize_xof().fill(&mut stream);
    bytes.iter_mut().zip(stream).for_each(|(byte, mask)| *byte ^= mask);
}
