//! The calls that are made while a cluster does not serve, and so without a member's key. If the
//! cluster requires client certificates, `certificate` is the operator's.

use kestrel_api::pb::{self, operator_client::OperatorClient};
use kestrel_types::ReplicaId;
use tonic::{Status, transport::Channel};

use crate::{Profile, tls::Endpoint};

/// Makes one `Operator.Bootstrap` call to one replica. `kestrel bootstrap` knows when that is safe.
pub async fn bootstrap_replica(
    profile: &Profile,
    certificate: Option<&str>,
    replica: ReplicaId,
    request: pb::BootstrapRequest,
) -> Result<pb::BootstrapResponse, Status> {
    Ok(connect(profile, certificate, replica).await?.bootstrap(request).await?.into_inner())
}

/// Makes one `Operator.Recover` call to one replica. `kestrel recover` knows when that is safe.
pub async fn recover_replica(
    profile: &Profile,
    certificate: Option<&str>,
    replica: ReplicaId,
    request: pb::RecoverRequest,
) -> Result<pb::RecoverResponse, Status> {
    Ok(connect(profile, certificate, replica).await?.recover(request).await?.into_inner())
}

/// Makes one `Operator.SetClosed` call to one replica.
pub async fn set_replica_closed(
    profile: &Profile,
    certificate: Option<&str>,
    replica: ReplicaId,
    request: pb::SetClosedRequest,
) -> Result<pb::SetClosedResponse, Status> {
    Ok(connect(profile, certificate, replica).await?.set_closed(request).await?.into_inner())
}

async fn connect(
    profile: &Profile,
    certificate: Option<&str>,
    replica: ReplicaId,
) -> Result<OperatorClient<Channel>, Status> {
    let endpoints = Endpoint::all(profile, None, certificate)
        .map_err(|it| Status::invalid_argument(it.to_string()))?;
    let endpoint = endpoints.into_iter().find(|it| it.id == replica);
    let endpoint = endpoint.ok_or_else(|| Status::invalid_argument("there is no such replica"))?;
    let channel = endpoint.connect().await.map_err(|error| Status::from_error(error.into()))?;
    Ok(OperatorClient::new(channel))
}
