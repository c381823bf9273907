//! The keys and certificates that the settings name.

use std::path::{Path, PathBuf};

use kestrel_api::handover;
use kestrel_net::{
    identity::{Identity, Secrets},
    tls::{Credentials, Tls},
};
use kestrel_types::{ClusterKeys, SigningKey};

use super::{Config, read, read_secret};
use crate::ConfigError;

/// The file beside a replica's settings that holds the handovers. With it, a replica whose disk is empty
/// finds the voters although all those in its settings are gone.
pub const HANDOVERS_FILE: &str = "handovers";
/// The file beside the signing key that holds the next one, during a rotation.
const NEXT_KEY_FILE: &str = "next-signing.key";

impl Config {
    pub(crate) fn handovers_path(&self) -> PathBuf {
        self.home.join(HANDOVERS_FILE)
    }

    /// The [keys](Self::keys) of the settings, and those of the later epochs in the file of handovers.
    pub fn read_keys(&self) -> Result<ClusterKeys, ConfigError> {
        let (mut keys, path) = (self.keys(), self.handovers_path());
        handover::load(&path, &mut keys).map_err(|why| {
            let problem = format!("cannot use {}: {why}", path.display());
            ConfigError::new("public_keys", problem, "copy that file from another replica")
        })?;
        Ok(keys)
    }

    /// The key with which the replica votes.
    pub fn read_signing_key(&self) -> Result<SigningKey, ConfigError> {
        Ok(self.read_identity()?.key().clone())
    }

    pub(crate) fn read_identity(&self) -> Result<Identity, ConfigError> {
        let next = Some(self.signing_key.with_file_name(NEXT_KEY_FILE)).filter(|it| it.exists());
        let next = next.as_deref().map(read_key).transpose()?;
        let (secrets, keys) =
            (Secrets { own: read_key(&self.signing_key)?, next }, self.read_keys()?);
        if secrets.find(self.keys().roster().key(self.id)).is_none()
            && !secrets.iter().any(|it| keys.has_voted(self.id, it.as_ref()))
        {
            if self.observer.is_some() {
                let problem =
                    format!("it is not the key with which replica {} was admitted", self.id);
                let remedy = format!(
                    "use the one for which `kestrel key show` prints `observer.public_key`, or else the \
                     directory that was written for this machine. If the key has been rotated, copy \
                     the file `{HANDOVERS_FILE}` from beside another replica's settings"
                );
                return Err(ConfigError::new("signing_key", problem, remedy));
            }
            let problem = format!("it is not the key that public_keys lists for {}", self.id);
            let remedy = format!(
                "use the one that `kestrel init` wrote in replica-{}. If the key has been rotated, \
                 copy the file `{HANDOVERS_FILE}` from beside another replica's settings",
                self.id
            );
            return Err(ConfigError::new("signing_key", problem, remedy));
        }
        Ok(Identity::new(self.id, secrets, keys))
    }

    pub(crate) fn read_tls(&self) -> Result<Tls, ConfigError> {
        let own = Credentials {
            certificate: read("tls.certificate", &self.tls.certificate)?,
            key: read_secret("tls.key", &self.tls.key)?,
        };
        let authorities = read("tls.authorities", &self.tls.authorities)?;
        let (secrets, is_required) =
            (self.read_identity()?.secrets, self.tls.require_member_certificates);
        let unseal = |key| Tls::unseal(self.cluster, self.id, &authorities, &own, key, is_required);
        unseal(&secrets.own).or_else(|error| secrets.next.as_ref().map_or(Err(error), unseal))
    }
}

fn read_key(path: &Path) -> Result<SigningKey, ConfigError> {
    let seed = hex::FromHex::from_hex(read_secret("signing_key", path)?.trim()).map_err(|_| {
        let problem = format!("{} holds no key", path.display());
        ConfigError::new(
            "signing_key",
            problem,
            "use what `kestrel init` or `kestrel key new-replica` wrote",
        )
    })?;
    Ok(SigningKey::from_bytes(&seed))
}
