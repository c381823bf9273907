//! The gRPC skin over the [`Service`], with health and reflection.

mod handover;
mod submit_codec;

use std::sync::Arc;

use axum::{
    Router,
    extract::State,
    middleware::{self, Next},
    response::Response as HttpResponse,
    routing::any_service,
};
use futures_util::stream::{self, Empty};
use kestrel_api::{
    DESCRIPTORS, Problem, TOKEN_HEADER,
    pb::{
        self,
        ledger_server::{self, Ledger, LedgerServer},
        operator_server::{Operator, OperatorServer},
    },
};
use kestrel_types::MemberKey;
use tonic::{Request, Response, Status, Streaming, server::NamedService};
use tonic_health::{ServingStatus, server::HealthReporter};

pub(crate) use self::{
    handover::{Handover, Opened},
    submit_codec::decode_submit,
};
use crate::{
    http::{read_body, too_long},
    service::{BATCH_BYTES_MAX, CALL_BYTES_MAX, Service, bearer},
};

/// Every gRPC route.
///
/// A unary call's message is read before its handler can check the key. So only the calls that
/// carry batches or a receipt may be large, and they check the key before they read.
pub(crate) fn routes(service: &Arc<Service>) -> Router {
    let grpc = Grpc(service.clone());
    let ledger = |bytes| LedgerServer::new(grpc.clone()).max_decoding_message_size(bytes);
    let operator = OperatorServer::new(grpc.clone()).max_decoding_message_size(CALL_BYTES_MAX);
    let reserve = middleware::from_fn_with_state(service.clone(), reserve_batch);
    let reserved = |bytes| any_service(ledger(bytes)).layer(reserve.clone());

    let (reporter, health) = tonic_health::server::health_reporter();
    tokio::spawn(report_health(service.clone(), reporter));
    let reflection = || {
        tonic_reflection::server::Builder::configure()
            .register_encoded_file_descriptor_set(DESCRIPTORS)
            .register_encoded_file_descriptor_set(tonic_health::pb::FILE_DESCRIPTOR_SET)
    };
    let sound = "the descriptors were compiled with the code";
    let v1 = reflection().build_v1().expect(sound);
    let v1alpha = reflection().build_v1alpha().expect(sound);

    Router::new()
        .route("/kestrel.v1.Ledger/SubmitBatch", reserved(BATCH_BYTES_MAX))
        .route("/kestrel.v1.Ledger/PresentReceipt", reserved(BATCH_BYTES_MAX))
        .route("/kestrel.v1.Ledger/SubmitTransfer", reserved(CALL_BYTES_MAX))
        .route_service("/kestrel.v1.Ledger/{call}", ledger(CALL_BYTES_MAX))
        .route_service(&path_of(&operator), operator)
        .route_service(&path_of(&health), health.max_decoding_message_size(CALL_BYTES_MAX))
        .route_service(&path_of(&v1), v1.max_decoding_message_size(CALL_BYTES_MAX))
        .route_service(&path_of(&v1alpha), v1alpha.max_decoding_message_size(CALL_BYTES_MAX))
}

fn path_of<S: NamedService>(_: &S) -> String {
    format!("/{}/{{call}}", S::NAME)
}

/// tonic would decode a batch and then wait for the body to end, which a caller can put off while
/// the decoded batch takes thirty times its size. So it is given the body only once that is whole.
async fn reserve_batch(
    State(service): State<Arc<Service>>,
    request: axum::extract::Request,
    next: Next,
) -> HttpResponse {
    const PREFIX_BYTES: usize = 5;
    let (head, body) = request.into_parts();
    let run = async {
        let _quota = service.reserve_batch(&bearer(&head.headers)?).await?;
        let body = read_body(body, PREFIX_BYTES + BATCH_BYTES_MAX).await?;
        let body = body.ok_or_else(|| Status::out_of_range(too_long()))?;
        submit_codec::check_batch(body.get(PREFIX_BYTES..).unwrap_or_default())?;
        Ok(next.run(axum::extract::Request::from_parts(head, body.into())).await)
    };
    run.await.unwrap_or_else(Status::into_http)
}

async fn report_health(service: Arc<Service>, reporter: HealthReporter) {
    let (mut serving, mut only_key) = (service.serving(), service.lockout().watch());
    let mut knows_date = service.knows_date();
    loop {
        let is_open = only_key.borrow_and_update().is_none() && *knows_date.borrow_and_update();
        let is_serving = *serving.borrow_and_update() && is_open;
        let status = if is_serving { ServingStatus::Serving } else { ServingStatus::NotServing };
        for name in ["", ledger_server::SERVICE_NAME] {
            reporter.set_service_status(name, status).await;
        }
        let changed = tokio::select! {
            changed = serving.changed() => changed,
            changed = only_key.changed() => changed,
            changed = knows_date.changed() => changed,
        };
        if changed.is_err() {
            return;
        }
    }
}

#[derive(Clone)]
struct Grpc(Arc<Service>);

impl Grpc {
    fn with_token<T>(&self, message: T) -> Response<T> {
        let mut response = Response::new(message);
        if let Some(token) = self.0.newest_token() {
            response.metadata_mut().insert(TOKEN_HEADER, token.0.into());
        }
        response
    }

    /// The reply to a unary call, with all that its metadata says.
    fn reply<T>(&self, result: Result<T, Problem>) -> Reply<T> {
        let mut reply = result.map(|it| self.with_token(it)).map_err(Status::from);
        if self.0.serves_archive() {
            let metadata = reply.as_mut().map_or_else(Status::metadata_mut, Response::metadata_mut);
            metadata.insert(kestrel_api::ARCHIVE_HEADER, 1.into());
        }
        reply
    }
}

type Reply<T> = Result<Response<T>, Status>;
/// The port sends a stream's messages: see [`Handover`].
type Replies<T> = Empty<Result<T, Status>>;

fn open<T>(request: Request<T>) -> Result<(MemberKey, T), Problem> {
    let (metadata, _, message) = request.into_parts();
    Ok((bearer(&metadata.into_headers())?, message))
}

/// Implements a gRPC service whose unary calls go to the [`Service`]'s methods of the same names.
macro_rules! serve {
    ($name:ident { $($call:ident($request:ident) -> $response:ident;)* } $($rest:tt)*) => {
        #[tonic::async_trait]
        impl $name for Grpc {
            $(async fn $call(&self, request: Request<pb::$request>) -> Reply<pb::$response> {
                let (key, request) = open(request)?;
                self.reply(self.0.$call(&key, request).await)
            })*
            $($rest)*
        }
    };
}

serve! {
    Operator {
        read_log(ReadLogRequest) -> ReadLogResponse;
        list_balances(ListBalancesRequest) -> ListBalancesResponse;
        list_members(ListMembersRequest) -> ListMembersResponse;
        get_trial_balance(GetTrialBalanceRequest) -> GetTrialBalanceResponse;
        get_roster(GetRosterRequest) -> GetRosterResponse;
        get_status(GetStatusRequest) -> ReplicaStatus;
        export_snapshot(ExportSnapshotRequest) -> ExportSnapshotResponse;
        request_seal(RequestSealRequest) -> RequestSealResponse;
        export_history(ExportHistoryRequest) -> ExportHistoryResponse;
    }

    async fn bootstrap(
        &self,
        request: Request<pb::BootstrapRequest>,
    ) -> Reply<pb::BootstrapResponse> {
        Ok(Response::new(self.0.bootstrap(request.get_ref())?))
    }

    async fn recover(&self, request: Request<pb::RecoverRequest>) -> Reply<pb::RecoverResponse> {
        Ok(Response::new(self.0.recover(request.get_ref()).await?))
    }

    async fn set_closed(&self, request: Request<pb::SetClosedRequest>) -> Reply<pb::SetClosedResponse> {
        Ok(Response::new(self.0.set_closed(request.get_ref()).await?))
    }
}

serve! {
    Ledger {
        submit_batch(SubmitBatchRequest) -> SubmitBatchResponse;
        submit_transfer(SubmitTransferRequest) -> Answer;
        get_account(GetAccountRequest) -> GetAccountResponse;
        get_member(GetMemberRequest) -> GetMemberResponse;
        get_hold(GetHoldRequest) -> GetHoldResponse;
        list_accounts(ListAccountsRequest) -> ListAccountsResponse;
        list_holds(ListHoldsRequest) -> ListHoldsResponse;
        list_directory(ListDirectoryRequest) -> ListDirectoryResponse;
        list_offers(ListOffersRequest) -> ListOffersResponse;
        get_day_statement(GetDayStatementRequest) -> GetDayStatementResponse;
        get_request(GetRequestRequest) -> GetRequestResponse;
        find_payments(FindPaymentsRequest) -> FindPaymentsResponse;
        get_client(GetClientRequest) -> GetClientResponse;
        get_header(GetHeaderRequest) -> GetHeaderResponse;
        get_receipt(GetReceiptRequest) -> Receipt;
        get_balance_proof(GetBalanceProofRequest) -> BalanceProof;
        get_statement(GetStatementRequest) -> GetStatementResponse;
        present_receipt(PresentReceiptRequest) -> PresentReceiptResponse;
        read_feed(FeedRequest) -> FeedPage;
    }

    type SubmitStream = Replies<pb::SubmitResponse>;
    type FeedStream = Replies<pb::FeedPage>;

    async fn get_handovers(&self, request: Request<pb::GetHandoversRequest>) -> Reply<pb::GetHandoversResponse> {
        Ok(Response::new(self.0.get_handovers(request.into_inner())))
    }

    async fn ping(&self, _: Request<pb::PingRequest>) -> Reply<pb::PingResponse> {
        Ok(Response::new(self.0.ping()))
    }

    async fn submit(
        &self,
        request: Request<Streaming<pb::SubmitRequest>>,
    ) -> Reply<Self::SubmitStream> {
        let handover = Handover::of(&request);
        let obeys_keep_alive = request.metadata().contains_key(kestrel_api::KEEP_ALIVE_HEADER);
        let ((key, _), handover) = (open(request)?, handover?);
        let (lease, lane) = (handover.meter.lease(0), handover.lane.clone());
        handover.put(Opened::Submit(self.0.submit(&key, obeys_keep_alive, lease, lane).await?.into()));
        Ok(Response::new(stream::empty()))
    }

    async fn feed(&self, request: Request<pb::FeedRequest>) -> Reply<Self::FeedStream> {
        let handover = Handover::of(&request);
        let (key, request) = open(request)?;
        handover?.put(Opened::Feed(self.0.feed(&key, request).await?.into()));
        Ok(Response::new(stream::empty()))
    }
}
