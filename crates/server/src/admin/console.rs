//! The operator's console: a page compiled into the binary, and what it asks for.
//!
//! The page itself is public and empty. All that fills it takes the operator's key, and reaches only
//! the reads that [`API_READS`] lists, so the console cannot change anything.

use std::sync::Arc;

use axum::{
    Json, Router,
    extract::{Request, State},
    http::{StatusCode, header},
    middleware::{self, Next},
    response::{IntoResponse, Response},
    routing::{get, get_service},
};
use kestrel_types::{MemberId, MemberKey};
use serde_json::json;
use tokio::task::spawn_blocking;
use tower::ServiceExt;

use super::{Admin, bearer};
use crate::{Diagnosis, Report};

macro_rules! assets {
    ($($path:literal $file:literal $kind:literal;)*) => {
        [$(($path, concat!("text/", $kind, "; charset=utf-8"), include_str!(concat!("../../console/", $file)))),*]
    };
}

const ASSETS: [(&str, &str, &str); 9] = assets! {
    "/"                          "index.html"               "html";
    "/console/console.css"       "console.css"              "css";
    "/console/console.js"        "console.js"               "javascript";
    "/console/charts.js"         "charts.js"                "javascript";
    "/console/dom.js"            "dom.js"                   "javascript";
    "/console/positions.js"      "positions.js"             "javascript";
    "/console/receipt.js"        "receipt.js"               "javascript";
    "/console/uPlot.min.css"     "vendor/uPlot.min.css"     "css";
    "/console/uPlot.iife.min.js" "vendor/uPlot.iife.min.js" "javascript";
};

/// The browser itself refuses to load anything from elsewhere, or to send the key there.
const POLICY: &str =
    "default-src 'self'; img-src data:; form-action 'none'; frame-ancestors 'none'";

/// This port does not watch for revocations, so no connection outlasts a call that shows a key.
const CLOSE: [(header::HeaderName, &str); 1] = [(header::CONNECTION, "close")];

/// All of the API that this port serves. The method alone would not do: gRPC submits on a GET too.
const API_READS: [&str; 5] = [
    "/v1/receipts/{height}/{index}",
    "/v1/clients/{client}/requests/{seq}",
    "/v1/operator/log",
    "/v1/operator/members",
    "/v1/payments",
];

/// `api` is what the client port serves.
pub(super) fn routes(admin: &Arc<Admin>, api: Router) -> Router<Arc<Admin>> {
    // The API has its own use for a path's parameters, and would see those of both routers.
    let api = api.map_request(|mut request: Request| {
        request.extensions_mut().clear();
        request
    });
    let guarded = (API_READS.into_iter())
        .fold(Router::new(), |router, path| router.route(path, get_service(api.clone())))
        .route("/console/overview", get(overview))
        .route_layer(middleware::from_fn_with_state(admin.clone(), only_the_operator));
    ASSETS.into_iter().fold(guarded, |router, (path, kind, text)| {
        let headers = [(header::CONTENT_TYPE, kind), (header::CONTENT_SECURITY_POLICY, POLICY)];
        router.route(path, get((headers, text)))
    })
}

/// The key is checked against this replica's own final state, however old that is: the console is
/// needed most when the cluster is stalled. The API checks it again before it shows any member's data.
async fn only_the_operator(
    State(admin): State<Arc<Admin>>,
    request: Request,
    next: Next,
) -> Response {
    let refusal = Json(json!({ "detail": "That is not a key of the operator's." }));
    let key = bearer(request.headers()).and_then(|text| text.parse::<MemberKey>().ok());
    let caller = admin.gateway.inspect(move |state, _| state.authenticate(&key?)).await;
    match caller {
        Ok(Some(caller)) if caller.member == MemberId::OPERATOR && !caller.is_archiver() => {
            match admin.dispatcher.lockout.admit(caller) {
                Ok(()) => (CLOSE, next.run(request).await).into_response(),
                Err(closed) => {
                    let refusal = Json(json!({ "detail": closed.detail }));
                    (StatusCode::SERVICE_UNAVAILABLE, CLOSE, refusal).into_response()
                }
            }
        }
        _ => (StatusCode::UNAUTHORIZED, CLOSE, refusal).into_response(),
    }
}

async fn overview(State(admin): State<Arc<Admin>>) -> Json<serde_json::Value> {
    let (status, reports) = (admin.status(), admin.reports());
    let (history, observers) =
        (admin.gateway.history().clone(), admin.dispatcher.peers.observer_reports());
    let of_observers = observers.iter().map(|it| &it.report);
    let compared = Vec::from_iter(reports.values().chain(of_observers).cloned());
    let own = status.final_header;
    // Each replica's digest against this one's at the same height, if it has got that far.
    let agrees = move |report: Option<Report>| {
        let Report { final_height, final_digest, .. } = report?;
        let header =
            if final_height == own.height { own } else { history.header(final_height).ok()? };
        Some(header.state.to_string() == final_digest)
    };
    let agreement = spawn_blocking(|| Vec::from_iter(compared.into_iter().map(agrees))).await;
    Json(json!({
        "cluster": admin.gateway.cluster().0.to_string(),
        "replica": status.id,
        "diagnosis": Diagnosis::of(&reports, &observers),
        "observers": observers,
        "epoch": admin.gateway.identity().membership().epoch(),
        "voters": Vec::from_iter(reports.ids().iter()),
        "reports": Vec::from_iter(reports.values()),
        "agreement": agreement.unwrap_or_default(),
    }))
}
