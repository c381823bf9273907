//! The calls that are made while a cluster does not serve, and so without a member's key. If the
//! cluster requires client certificates, `certificate` is the operator's.

use kestrel_api::pb::{self, operator_client::OperatorClient};
use kestrel_types::ReplicaId;
use tonic::{Status, transport::Channel};

use crate::{Error, Profile, directory::Directory, tls::Dialer};

/// The profile with all the handovers that any replica in reach knows of, whether the cluster serves or not.
pub async fn refresh_profile(
    profile: &Profile,
    certificate: Option<&str>,
) -> Result<Profile, Error> {
    let directory = Directory::new(profile, Dialer::new(profile, None, certificate)?)?;
    loop {
        let known = directory.known();
        let ask = |it: &crate::tls::Endpoint| directory.clone().ask(it.clone().connect_unproven());
        tokio::task::JoinSet::from_iter(known.endpoints.values().map(ask)).join_all().await;
        if directory.known().keys == known.keys {
            return Ok(known.profile.clone());
        }
    }
}

/// Makes one `Operator.Bootstrap` call to one replica. `kestrel bootstrap` knows when that is safe.
pub async fn bootstrap_replica(
    profile: &Profile,
    certificate: Option<&str>,
    replica: ReplicaId,
    request: pb::BootstrapRequest,
) -> Result<pb::BootstrapResponse, Status> {
    Ok(OperatorClient::new(connect(profile, certificate, replica).await?)
        .bootstrap(request)
        .await?
        .into_inner())
}

/// Makes one `Operator.Recover` call to one replica. `kestrel recover` knows when that is safe.
pub async fn recover_replica(
    profile: &Profile,
    certificate: Option<&str>,
    replica: ReplicaId,
    request: pb::RecoverRequest,
) -> Result<pb::RecoverResponse, Status> {
    Ok(OperatorClient::new(connect(profile, certificate, replica).await?)
        .recover(request)
        .await?
        .into_inner())
}

/// Makes one `Operator.SetClosed` call to one replica.
pub async fn set_replica_closed(
    profile: &Profile,
    certificate: Option<&str>,
    replica: ReplicaId,
    request: pb::SetClosedRequest,
) -> Result<pb::SetClosedResponse, Status> {
    Ok(OperatorClient::new(connect(profile, certificate, replica).await?)
        .set_closed(request)
        .await?
        .into_inner())
}

/// Makes one `Ledger.Ping` call to one replica.
pub async fn ping_replica(
    profile: &Profile,
    certificate: Option<&str>,
    replica: ReplicaId,
) -> Result<pb::PingResponse, Status> {
    let channel = connect(profile, certificate, replica).await?;
    Ok(crate::tls::ledger(channel).ping(pb::PingRequest {}).await?.into_inner())
}

async fn connect(
    profile: &Profile,
    certificate: Option<&str>,
    replica: ReplicaId,
) -> Result<Channel, Status> {
    let replicas = profile.all_replicas();
    let found = replicas
        .get(replica)
        .ok_or_else(|| Status::invalid_argument("there is no such replica"))?;
    let endpoint =
        Dialer::new(profile, None, certificate).and_then(|it| it.endpoint(replica, found));
    let endpoint = endpoint.map_err(|it| Status::invalid_argument(it.to_string()))?;
    endpoint.connect().await.map_err(|error| Status::from_error(error.into()))
}
