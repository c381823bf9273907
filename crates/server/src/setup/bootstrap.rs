//! A replica's part in `kestrel bootstrap`, by which a cluster comes into being once.
//!
//! The empty disks of a new cluster look just like wiped ones, so only the operator can say which
//! they are, with the key that `init` made. Two things keep that from being said a second time. The
//! command names the very disk that it means, so it is void on a later one. And a replica deletes
//! the key's hash, which it keeps outside its data directory, once the cluster exists.

use std::{fs, io, path::PathBuf, sync::Arc};

use kestrel_api::{Problem, ProblemCode, pb};
use kestrel_replica::{Event, Status};
use kestrel_store::{Disk, RealDisk};
use tokio::sync::watch;

use crate::{Config, setup::restored};

/// The file in a replica's own directory that holds the hash of the bootstrap key, in hex.
pub const BOOTSTRAP_HASH_FILE: &str = "bootstrap.hash";
/// The file in the data directory that tells it from any other.
const DISK_ID_FILE: &str = "disk-id";

/// What a replica needs in order to be bootstrapped.
pub(crate) struct Bootstrap {
    hash_path: PathBuf,
    key_hash: blake3::Hash,
    disk_id: Vec<u8>,
    /// Such a disk can be rebuilt from peers, but cannot be one of the cluster's first.
    lacks_history: bool,
}

impl Bootstrap {
    /// `None` if the replica has no hash, as after it has been part of the cluster.
    pub(crate) fn open(config: &Config, data: &RealDisk) -> io::Result<Option<Self>> {
        let hash_path = config.home.join(BOOTSTRAP_HASH_FILE);
        let key_hash = match fs::read_to_string(&hash_path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            text => text?.trim().parse().map_err(io::Error::other)?,
        };
        let disk_id = match data.read(DISK_ID_FILE)? {
            Some(id) => id,
            None => {
                let id = hex::encode(rand::random::<[u8; 16]>()).into_bytes();
                data.replace(DISK_ID_FILE, &id)?;
                id
            }
        };
        let lacks_history = restored::lacks_history(config, data);
        Ok(Some(Self { hash_path, key_hash, disk_id, lacks_history }))
    }
}

/// Deletes the hash once the replica knows that the cluster exists.
pub(crate) async fn retire(
    bootstrap: Option<&Bootstrap>,
    mut status: watch::Receiver<Arc<Status>>,
) {
    let Some(Bootstrap { hash_path, .. }) = bootstrap else { return };
    let exists = status.wait_for(|status| status.bootstrapped).await.is_ok();
    if exists
        && let Err(error) = fs::remove_file(hash_path)
        && error.kind() != io::ErrorKind::NotFound
    {
        let path = hash_path.display();
        tracing::warn!(%error, "the cluster is bootstrapped, so delete {path} by hand");
    }
}

/// Says how far the replica is, and bootstraps it if the request names its disk.
pub(crate) fn answer(
    bootstrap: Option<&Bootstrap>,
    status: &Status,
    request: &pb::BootstrapRequest,
    tell_replica: impl FnOnce(Event),
) -> Result<pb::BootstrapResponse, Problem> {
    let mut response = pb::BootstrapResponse { serving: status.serving, ..Default::default() };
    if let Some(bootstrap) = bootstrap.filter(|it| !status.bootstrapped && !it.lacks_history) {
        if blake3::hash(request.key.as_bytes()) != bootstrap.key_hash {
            let detail = "that is not this cluster's bootstrap key";
            return Err(Problem::new(ProblemCode::Unauthenticated, detail));
        }
        response.disk = String::from_utf8_lossy(&bootstrap.disk_id).into();
        if request.disk == response.disk {
            tell_replica(Event::Bootstrap);
        }
    }
    response.bootstrapped = status.bootstrapped;
    Ok(response)
}
