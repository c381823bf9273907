//! The one call that is made before a cluster exists, and so without a member's key.

use kestrel_api::pb::{BootstrapRequest, BootstrapResponse, operator_client::OperatorClient};
use kestrel_types::ReplicaId;
use tonic::Status;

use crate::{Profile, tls::Endpoint};

/// Makes one `Operator.Bootstrap` call to one replica. `kestrel bootstrap` knows when that is safe.
/// If the cluster requires client certificates, `certificate` is the operator's.
pub async fn bootstrap_replica(
    profile: &Profile,
    certificate: Option<&str>,
    replica: ReplicaId,
    request: BootstrapRequest,
) -> Result<BootstrapResponse, Status> {
    let endpoints = Endpoint::all(profile, certificate)
        .map_err(|it| Status::invalid_argument(it.to_string()))?;
    let endpoint = endpoints.into_iter().nth(replica.index());
    let endpoint = endpoint.ok_or_else(|| Status::invalid_argument("there is no such replica"))?;
    let channel = endpoint.connect().await.map_err(|error| Status::from_error(error.into()))?;
    Ok(OperatorClient::new(channel).bootstrap(request).await?.into_inner())
}
