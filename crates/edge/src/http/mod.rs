//! The HTTP/JSON skin over the [`Service`].
//!
//! One table gives each call a method and a path. Both the router and the OpenAPI document are
//! made from it, and the shapes in both come from the contract: see [`kestrel_api::json`].

mod csv;
mod input;
mod openapi;
mod problem;

use std::sync::Arc;

use axum::{
    Router,
    body::Bytes,
    extract::{Request, State},
    http::{Method, StatusCode, header::CONTENT_TYPE},
    response::{IntoResponse, Response},
    routing::{MethodFilter, MethodRouter, get, on},
};
use kestrel_api::{
    Problem, ProblemCode, TOKEN_HEADER,
    json::{self, MessageDescriptor},
    pb,
};
use kestrel_types::MemberKey;
use prost::Name;

pub(crate) use self::{
    input::{read_body, too_long},
    problem::Rejection,
};
use crate::service::{Service, bearer};

/// Rows for calls that go to a method of the [`Service`] and answer in JSON.
macro_rules! calls {
    ($($method:ident $path:literal $name:ident $call:ident;)*) => {
        vec![$(Endpoint::json(Method::$method, $path, stringify!($name), |service, key, input| {
            async move { service.$call(&key, input).await }
        })),*]
    };
}

fn endpoints() -> Vec<Endpoint> {
    let mut endpoints = calls! {
        POST "/v1/transfers"                        SubmitTransfer   submit_transfer;
        POST "/v1/batches"                          SubmitBatch      submit_batch;
        GET  "/v1/accounts/{account}"               GetAccount       get_account;
        GET  "/v1/accounts/{account}/proof"         GetBalanceProof  get_balance_proof;
        GET  "/v1/accounts/{account}/statement"     GetStatement     get_statement;
        GET  "/v1/member"                           GetMember        get_member;
        GET  "/v1/directory"                        ListDirectory    list_directory;
        GET  "/v1/holds/{id}"                       GetHold          get_hold;
        GET  "/v1/accounts"                         ListAccounts     list_accounts;
        GET  "/v1/holds"                            ListHolds        list_holds;
        GET  "/v1/offers"                           ListOffers       list_offers;
        GET  "/v1/day"                              GetDayStatement  get_day_statement;
        GET  "/v1/clients/{client}"                 GetClient        get_client;
        GET  "/v1/clients/{client}/requests/{seq}"  GetRequest       get_request;
        GET  "/v1/payments"                         FindPayments     find_payments;
        GET  "/v1/receipts/{height}/{index}"        GetReceipt       get_receipt;
        POST "/v1/receipts"                         PresentReceipt   present_receipt;
        GET  "/v1/header"                           GetHeader        get_header;
        GET  "/v1/feed"                             ReadFeed         read_feed;
        GET  "/v1/operator/log"                     ReadLog          read_log;
        GET  "/v1/operator/balances"                ListBalances     list_balances;
        GET  "/v1/operator/members"                 ListMembers      list_members;
        GET  "/v1/operator/trial-balance"           GetTrialBalance  get_trial_balance;
        GET  "/v1/operator/roster"                  GetRoster        get_roster;
        GET  "/v1/operator/status"                  GetStatus        get_status;
    };
    endpoints.push(Endpoint {
        method: Method::GET,
        path: "/v1/accounts/{account}/statement.csv",
        name: "GetStatementCsv",
        is_open: false,
        input: json::descriptor::<pb::GetStatementRequest>(),
        output: None,
        handler: get(csv::statement),
    });
    endpoints.push(Endpoint {
        method: Method::GET,
        path: "/v1/ping",
        name: "Ping",
        is_open: true,
        input: json::descriptor::<pb::PingRequest>(),
        output: Some(json::descriptor::<pb::PingResponse>()),
        handler: get(async |State(it): State<Arc<Service>>| reply(&it.ping())),
    });
    endpoints.push(Endpoint {
        method: Method::GET,
        path: "/v1/handovers",
        name: "GetHandovers",
        is_open: true,
        input: json::descriptor::<pb::GetHandoversRequest>(),
        output: Some(json::descriptor::<pb::GetHandoversResponse>()),
        handler: get(async |State(it): State<Arc<Service>>, request: Request| {
            Ok::<_, Rejection>(reply(&it.get_handovers(input::parameters(request).await?)))
        }),
    });
    endpoints
}

/// Every HTTP route, and the answer to a path that is none.
pub(crate) fn routes(service: &Arc<Service>) -> Router {
    let endpoints = endpoints();
    let document = Bytes::from(format!("{:#}", openapi::document(&endpoints)));
    let document = async move || ([(CONTENT_TYPE, "application/json")], document);
    let lost = |status, code, detail| {
        async move || {
            Rejection::new(status, Problem::new(code, format!("{detail}: see /openapi.json")))
        }
    };
    (endpoints.into_iter())
        .fold(Router::new(), |router, endpoint| router.route(endpoint.path, endpoint.handler))
        .route("/openapi.json", get(document))
        .method_not_allowed_fallback(lost(
            StatusCode::METHOD_NOT_ALLOWED,
            ProblemCode::Invalid,
            "this path takes another method",
        ))
        .fallback(lost(StatusCode::NOT_FOUND, ProblemCode::NotFound, "there is no such path"))
        .with_state(service.clone())
}

fn reply(message: &impl Name) -> Response {
    ([(CONTENT_TYPE, "application/json")], json::encode_text(message)).into_response()
}

/// One row of the table.
struct Endpoint {
    method: Method,
    path: &'static str,
    /// Its OpenAPI operation, named after the gRPC call that means the same.
    name: &'static str,
    /// Whether it needs no key.
    is_open: bool,
    /// What a POST carries in its body, or a GET in its path and query.
    input: MessageDescriptor,
    /// `None` for CSV.
    output: Option<MessageDescriptor>,
    handler: MethodRouter<Arc<Service>>,
}

impl Endpoint {
    fn json<In, Out, Reply>(
        method: Method,
        path: &'static str,
        name: &'static str,
        call: fn(Arc<Service>, MemberKey, In) -> Reply,
    ) -> Self
    where
        In: Name + Default + 'static,
        Out: Name + 'static,
        Reply: Future<Output = Result<Out, Problem>> + Send + 'static,
    {
        let handle = async move |State(service): State<Arc<Service>>, request: Request| {
            let (key, token) = (bearer(request.headers())?, input::token(request.uri()));
            let (_quota, input) = if request.method() == Method::POST {
                (Some(service.reserve_batch(&key).await?), input::body(request).await?)
            } else {
                (None, input::parameters(request).await?)
            };
            let answer = call(service.clone(), key, input).await;
            let mut response = reply(&service.ensure_checkable(token, answer)?);
            if let Some(token) = service.newest_token() {
                response.headers_mut().insert(TOKEN_HEADER, token.0.into());
            }
            Ok::<_, Rejection>(response)
        };
        let filter = if method == Method::POST { MethodFilter::POST } else { MethodFilter::GET };
        let (input, output) = (json::descriptor::<In>(), Some(json::descriptor::<Out>()));
        Self { method, path, name, is_open: false, input, output, handler: on(filter, handle) }
    }
}
