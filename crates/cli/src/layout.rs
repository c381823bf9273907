//! Where `kestrel init` puts things.
//!
//! ```text
//! cluster.toml         the clients' profile; holds no secret
//! bootstrap.key        what `kestrel bootstrap` needs, and uses up
//! archive-locations    where `kestrel archive` has written, one to a line
//! dropped-ids          the ids of the replicas that commands with this profile have dropped
//! revocations          the keys that commands with this profile have revoked
//! keys/                operator.key, to keep, and member-<m>.key, to hand over; each with its .pem if it has one
//! approvers/           approver-<n>.key, to hand over, unless the approvers made their own
//! authority/           ca.pem and ca.key, which certify replicas and members: keep them off the replicas
//! authority/issued/    the last certificate of each member, with no secret
//! authority/dropped-replicas  the public keys of the replicas that were shut out
//! replica-<i>/         all that one replica needs: copy it to that replica's machine
//! ```

use std::{
    io,
    path::{Path, PathBuf},
};

use kestrel_store::RealDisk;
use kestrel_types::{MemberId, REPLICA_IDS, ReplicaId};

/// Where `kestrel dev` keeps its cluster, and where other commands look if they are told nothing.
pub(crate) const DEV_DIR: &str = "kestrel-dev";

/// The directory of a whole cluster.
#[derive(Clone, Debug)]
pub(crate) struct Layout(pub(crate) PathBuf);

impl Layout {
    /// Written last, so a directory that has it is complete.
    pub(crate) fn profile(&self) -> PathBuf {
        self.0.join("cluster.toml")
    }

    /// Present until the cluster has been bootstrapped.
    pub(crate) fn bootstrap_key(&self) -> PathBuf {
        self.0.join("bootstrap.key")
    }

    pub(crate) fn dropped_ids(&self) -> PathBuf {
        self.0.join("dropped-ids")
    }

    pub(crate) fn archives(&self) -> PathBuf {
        self.0.join("archive-locations")
    }

    pub(crate) fn revocations(&self) -> PathBuf {
        self.0.join(kestrel_server::revocations::REVOCATIONS_FILE)
    }

    pub(crate) fn keys(&self) -> PathBuf {
        self.0.join("keys")
    }

    pub(crate) fn key(&self, member: MemberId) -> PathBuf {
        match member {
            MemberId::OPERATOR => self.keys().join("operator.key"),
            _ => self.keys().join(format!("member-{member}.key")),
        }
    }

    pub(crate) fn archiver_key(&self) -> PathBuf {
        self.keys().join("archiver.key")
    }

    /// A member's client certificate, with its private key.
    pub(crate) fn certificate(&self, member: MemberId) -> PathBuf {
        self.key(member).with_extension("pem")
    }

    pub(crate) fn authority(&self) -> PathBuf {
        self.0.join("authority")
    }

    /// The last certificate that was issued to each member, without its private key.
    pub(crate) fn issued(&self) -> PathBuf {
        self.authority().join("issued")
    }

    pub(crate) fn replica(&self, id: ReplicaId) -> PathBuf {
        self.0.join(format!("replica-{id}"))
    }

    pub(crate) fn config(&self, id: ReplicaId) -> PathBuf {
        self.replica(id).join("replica.toml")
    }

    /// Those of the [settings](Self::configs) that are of the profile's voters, or all if it cannot be read.
    pub(crate) fn voters_configs(&self) -> Vec<PathBuf> {
        let Ok(profile) = kestrel_client::Profile::load(self.profile()) else {
            return self.configs().collect();
        };
        profile
            .voters()
            .ids()
            .iter()
            .map(|id| self.config(id))
            .filter(|path| path.exists())
            .collect()
    }

    /// The settings of the replicas that are here.
    pub(crate) fn configs(&self) -> impl Iterator<Item = PathBuf> {
        (0..REPLICA_IDS as u8).map(|id| self.config(ReplicaId(id))).filter(|path| path.exists())
    }
}

/// Durably makes a directory that only its owner can enter, and any parents that it lacks.
pub(crate) fn create_private_dir(path: &Path) -> io::Result<()> {
    // The parent of a bare file name is the empty path.
    RealDisk::new(Path::new(".").join(path)).map(drop)
}
