//! The operator's port: plain HTTP, on loopback unless the settings say otherwise.
//!
//! | Path | Who | |
//! |---|---|---|
//! | `/healthz` | anyone | 200 while the protocol's thread is turning |
//! | `/readyz` | anyone | 200 while members should be sent here, and a rolling replacement may go on |
//! | `/replaceable` | anyone | 200 while a majority holds the whole history without this replica's disk |
//! | `/metrics` | anyone | for Prometheus |
//! | `/status` | anyone | this replica in full, and a [`Report`] from each that it reaches |
//! | `POST /vouch` | the process's owner | see [`token_path`] |
//! | `/` | the operator | the [`console`] |
//!
//! What anyone may read here names the busiest members and their rates, but no account or amount.

mod console;
mod copies;
pub(crate) mod diagnosis;
mod gauges;
mod hosts;
mod traffic;

use std::{
    path::PathBuf,
    sync::Arc,
    thread,
    time::{Duration, Instant, SystemTime},
};

use axum::{
    Json, Router,
    extract::State,
    http::{HeaderMap, StatusCode, header},
    middleware,
    response::IntoResponse,
    routing::{get, post},
};
use hyper_util::{rt::TokioIo, service::TowerToHyperService};
use kestrel_edge::port;
use kestrel_net::{listener::Listener, tls::Tls};
use kestrel_replica::{Event, Standing, Status};
use kestrel_types::{DiskState, ReplicaRole, Timestamp, Verifier};
use prometheus_client::{encoding::text, registry::Registry};
use serde_json::json;
use tokio::time::{sleep, timeout};

use self::{copies::Copies, gauges::Gauges, hosts::Hosts};
use crate::{
    Config, Gateway, LinkDown, Report, Reports, runtime::dispatcher::Dispatcher,
    setup::builds::Rollback, setup::host, write_secret,
};

const GAPS_REPORTED_MAX: usize = 256;
/// A report names at most this many silent members.
const SILENT_REPORTED_MAX: usize = 16;
const REPORT_INTERVAL: Duration = Duration::from_millis(500);
/// How long the protocol's thread may take to show that it has heard.
const TIMEOUT: Duration = Duration::from_secs(2);

/// The file that holds the running replica's token, which is new at each start.
///
/// Vouching for an old disk can lose acknowledged transfers, so it takes more than the operator's
/// key, which that very disk might wrongly hold to be in force: it takes reading this file, as the
/// replica's owner on its machine.
pub fn token_path(config: &Config) -> PathBuf {
    config.witness_dir().join("admin.token")
}

/// Anybody on the machine can fill the token's directory, and only a vouch needs the file. So the
/// replica goes on without it, and writes it once there is room.
fn save_token(path: PathBuf, token: String) {
    let Err(error) = write_secret(&path, &token) else { return };
    tracing::warn!(%error, "cannot write to `witness_dir`: `kestrel vouch` needs room there");
    thread::spawn(move || {
        while write_secret(&path, &token).is_err() {
            thread::sleep(REPORT_INTERVAL);
        }
    });
}

pub(crate) struct Admin {
    dispatcher: Arc<Dispatcher>,
    gateway: Gateway,
    tls: Arc<Tls>,
    registry: Registry,
    /// A hash, because hashes are compared in constant time.
    token: blake3::Hash,
    hosts: Hosts,
    handovers_path: PathBuf,
    keeps_boot_marker: bool,
    requires_member_certificates: bool,
    rollback: Rollback,
}

impl Admin {
    pub(crate) fn new(
        config: &Config,
        dispatcher: Arc<Dispatcher>,
        gateway: Gateway,
        tls: Arc<Tls>,
        rollback: Rollback,
    ) -> Self {
        let token = hex::encode(rand::random::<[u8; 32]>());
        let hash = blake3::hash(token.as_bytes());
        save_token(token_path(config), token);
        let mut registry = Registry::with_prefix("kestrel");
        dispatcher.metrics.register(&mut registry);
        registry.register_collector(Box::new(Gauges {
            dispatcher: dispatcher.clone(),
            history: gateway.history().clone(),
            data_dir: config.data_dir.clone(),
            tls: tls.clone(),
        }));
        Self {
            dispatcher,
            gateway,
            tls,
            registry,
            rollback,
            token: hash,
            hosts: Hosts::new(config),
            handovers_path: config.handovers_path(),
            keeps_boot_marker: host::keeps_boot_marker(config),
            requires_member_certificates: config.tls.require_member_certificates,
        }
    }

    pub(crate) async fn serve(self: Arc<Self>, listener: Listener, api: Router) {
        let routes = console::routes(&self, api)
            .route("/healthz", get(health))
            .route("/readyz", get(readiness))
            .route("/replaceable", get(replaceable))
            .route("/metrics", get(metrics))
            .route("/status", get(status))
            .route("/vouch", post(vouch))
            .layer(middleware::from_fn_with_state(self.hosts.clone(), hosts::check))
            .with_state(self);
        let (connections, cpu) = (listener.strangers.clone(), listener.cpu.clone());
        let serve = move |stream, handle| {
            let (slot, cpu) = (connections.take(&handle), cpu.clone());
            let routes = TowerToHyperService::new(routes.clone());
            async move {
                let _slot = slot;
                let http = port::http1().serve_connection(TokioIo::new(stream), routes);
                _ = handle.unless_evicted(cpu.meter(http)).await;
            }
        };
        listener.run(serve).await;
    }

    pub(crate) async fn keep_reporting(self: Arc<Self>) {
        tokio::spawn(self.clone().follow_roster());
        tokio::spawn(self.clone().keep_handovers());
        tokio::spawn(traffic::keep_summarizing(self.dispatcher.clone()));
        loop {
            let limit = traffic::latency_limit(&self.status());
            let wait_ms =
                self.dispatcher.metrics.latencies.lock().close_interval(Instant::now(), limit);
            self.file_report(wait_ms);
            sleep(REPORT_INTERVAL).await;
        }
    }

    /// Tells the links which observers the final state lists.
    async fn follow_roster(self: Arc<Self>) {
        let mut archived = self.gateway.archived();
        archived.mark_changed();
        while archived.changed().await.is_ok() {
            match self.gateway.inspect(|state, _| state.roster()).await {
                Ok(roster) => self.dispatcher.peers.identity.set_roster(roster),
                Err(_) => archived.mark_changed(),
            }
            sleep(REPORT_INTERVAL).await;
        }
    }

    /// Keeps the file of handovers up to date. The log has them too, so it matters only once the disk is lost.
    async fn keep_handovers(self: Arc<Self>) {
        let (mut membership, mut saved) = (self.dispatcher.peers.identity.watch(), None);
        membership.mark_changed();
        while membership.changed().await.is_ok() {
            let (keys, path) = (self.gateway.keys(), self.handovers_path.clone());
            if saved.replace(keys.clone()).is_some_and(|saved| saved == keys) {
                continue;
            }
            let save = move || kestrel_api::handover::save(&path, keys.handovers());
            if let Ok(Err(error)) = tokio::task::spawn_blocking(save).await {
                let path = self.handovers_path.display();
                tracing::warn!(%error, "cannot write {path}: copy the one that `kestrel roster` writes");
            }
        }
    }

    pub(crate) fn file_report(&self, wait_ms: Option<[f64; 2]>) {
        let report = self.report(wait_ms);
        self.dispatcher.peers.file_report(report.id, report);
    }

    fn status(&self) -> Arc<Status> {
        self.dispatcher.status.borrow().clone()
    }

    /// The voters' reports. This replica's own is fresh.
    fn reports(&self) -> Reports {
        let mut reports = self.dispatcher.peers.reports();
        if let Some(own) = reports.get_mut(self.status().id) {
            *own = Some(self.report(own.as_ref().and_then(|report| report.wait_ms)));
        }
        reports
    }

    fn report(&self, wait_ms: Option<[f64; 2]>) -> Report {
        let (dispatcher, status) = (&self.dispatcher, self.status());
        let links_down = dispatcher.peers.links().filter_map(|link| {
            Some(LinkDown { peer: link.peer, address: link.address, why: link.trouble? })
        });
        let mut history_gaps = self.gateway.history().gaps();
        if let Some(rest) = history_gaps.get(GAPS_REPORTED_MAX..)
            && let [first, .., last] = rest
        {
            let rest = *first.start()..=*last.end();
            history_gaps.splice(GAPS_REPORTED_MAX.., [rest]);
        }
        let first_to_end = self.tls.members.first_to_end();
        let members_without_since = self.gateway.members_without_since();
        let membership = self.gateway.identity().membership();
        let outgrown = membership.keys.outgrown_voters(&membership.roster);
        let globals = *dispatcher.metrics.globals.lock();
        let (only_key, is_closed_provisionally) = dispatcher.lockout.closing();
        let mut silent_members = dispatcher.metrics.silences.silent(status.date.ledger);
        silent_members.truncate(SILENT_REPORTED_MAX);
        Report {
            id: status.id,
            at: dispatcher.process_clock.clock().wall,
            versions: crate::Versions::of(&status),
            standing: status.standing,
            disk_state: status.disk_state,
            timeline: status.timeline.first_term,
            awaits_bootstrap: dispatcher.awaits_bootstrap(),
            is_closed: dispatcher.lockout.is_closed(),
            policy: globals.map(|it| it.policy),
            forgers: dispatcher.metrics.forgeries.gateways(),
            silent_members,
            only_key,
            is_closed_provisionally,
            is_in_doubt: status.is_in_doubt,
            lacks_boot_marker: !self.keeps_boot_marker,
            requires_member_certificates: self.requires_member_certificates,
            disputed: status.disputed,
            date: Some(status.date),
            certificate_ends: Some(timestamp(self.tls.expiry)),
            member_certificate_ends: first_to_end.map(|(end, member)| (timestamp(end), member)),
            serving: status.is_serving_at(dispatcher.process_clock.monotonic()),
            term: status.term,
            leader: status.leader,
            source: status.source,
            closing_height: membership.keys.handovers().last().map(|it| it.header.height),
            outgrown_voters: outgrown.unwrap_or_default().iter().collect(),
            unannounced_growths: membership.keys.unannounced_growths(&membership.roster),
            ordered: status.ordered,
            executed: status.executed,
            durable: status.durable,
            final_height: status.final_header.height,
            final_digest: status.final_header.state.to_string(),
            requests_total: status.final_header.requests_total,
            execute_wait_ms: status.execute_wait.as_secs_f64() * 1e3,
            durable_wait_ms: status.durable_wait.as_secs_f64() * 1e3,
            sync_wait_ms: dispatcher.disk_wait(&status).as_millis() as u64,
            stuck_ms: dispatcher.stuck_for().as_millis() as u64,
            wait_ms,
            late: dispatcher.metrics.latencies.lock().late(),
            lag_ms: dispatcher.metrics.lag.caught_up_to().elapsed().as_millis() as u64,
            usage: dispatcher.metrics.usage_summary(),
            history_missing_blocks: self.gateway.history().extent().missing_blocks,
            history_gaps,
            history_floor: self.gateway.history().extent().oldest,
            ids_lack_since: !members_without_since.is_empty(),
            members_without_since,
            id_table_is_filling_up: globals.is_some_and(|it| it.payment_ids.is_filling_up()),
            is_archived: *dispatcher.metrics.is_archived.lock(),
            rolled_back: self.rollback.unchecked(),
            room: status.storage.room,
            disk_outlook: crate::DiskOutlook::of(self.gateway.history(), status.date.ledger),
            refuses_members: status.storage.refuses_members,
            history_copy: self.gateway.history().copy_progress(),
            waiting_for: status.waiting_for.clone(),
            links_down: links_down.collect(),
            counters: dispatcher.metrics.counters(),
            happenings: dispatcher.metrics.happenings(),
        }
    }
}

fn timestamp(time: SystemTime) -> Timestamp {
    Timestamp(time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_micros() as u64)
}

/// Open links and connections outlast the replica's certificate, but nobody can make a new one.
fn has_certificate_ended(dispatcher: &Dispatcher, tls: &Tls) -> bool {
    // The replica's own report may be half a second old, and from before a step of its clock.
    let (mut reports, id) = (dispatcher.peers.reports(), dispatcher.status.borrow().id);
    reports
        .get_mut(id)
        .into_iter()
        .flatten()
        .for_each(|own| own.at = dispatcher.process_clock.clock().wall);
    Report::median_time(&reports) > Some(timestamp(tls.expiry))
}

/// The protocol's thread renews the status with each heartbeat.
async fn health(State(admin): State<Arc<Admin>>) -> (StatusCode, &'static str) {
    let before = admin.status();
    let renewed = async {
        while Arc::ptr_eq(&before, &admin.status()) {
            sleep(Duration::from_millis(5)).await;
        }
    };
    match timeout(TIMEOUT, renewed).await {
        Ok(()) => (StatusCode::OK, "alive\n"),
        Err(_) => (StatusCode::SERVICE_UNAVAILABLE, "the protocol's thread is stuck\n"),
    }
}

async fn readiness(State(admin): State<Arc<Admin>>) -> (StatusCode, &'static str) {
    let status = admin.status();
    let why_not = match status.standing {
        _ if has_certificate_ended(&admin.dispatcher, &admin.tls) => "its certificate has ended\n",
        _ if admin.gateway.identity().is_released() => "it votes no more\n",
        _ if status.is_serving_at(admin.dispatcher.process_clock.monotonic()) => {
            if admin.dispatcher.lockout.is_closed() {
                return (
                    StatusCode::SERVICE_UNAVAILABLE,
                    "closed to members until `kestrel open`\n",
                );
            }
            if !status.date.is_known {
                let why_not = "the ledger's date is in doubt: see `kestrel status`\n";
                return (StatusCode::SERVICE_UNAVAILABLE, why_not);
            }
            if admin.gateway.history().is_loading_ids() {
                return (StatusCode::SERVICE_UNAVAILABLE, "loading the index of payment ids\n");
            }
            if status.role == ReplicaRole::Voter
                && Copies(&admin.reports(), &admin.dispatcher.peers.observer_reports())
                    .must_wait_for(status.id)
            {
                return (
                    StatusCode::SERVICE_UNAVAILABLE,
                    "still copying the history, of which too few replicas have all\n",
                );
            }
            return (StatusCode::OK, "serving\n");
        }
        _ if status.serving => "the protocol's thread is stuck\n",
        _ if admin.dispatcher.awaits_bootstrap() => {
            "the cluster is new, and awaits `kestrel bootstrap`\n"
        }
        Standing::Recovering if status.majority_lost => {
            "a majority of the disks are empty or have lost records\n"
        }
        Standing::Recovering => "not yet trusted\n",
        Standing::CatchingUp => "catching up\n",
        Standing::Draining => "shutting down\n",
        Standing::Active => "out of touch with a majority\n",
    };
    (StatusCode::SERVICE_UNAVAILABLE, why_not)
}

async fn replaceable(State(admin): State<Arc<Admin>>) -> (StatusCode, &'static str) {
    if admin.gateway.identity().is_released()
        && !Copies(&admin.reports(), &[]).is_needless(Some(&admin.report(None)))
    {
        (StatusCode::SERVICE_UNAVAILABLE, "the voters may still need this disk's history\n")
    } else if admin.status().role == ReplicaRole::Observer {
        (StatusCode::OK, "no promise rests on an observer's disk\n")
    } else if Copies(&admin.reports(), &admin.dispatcher.peers.observer_reports())
        .is_replaceable(admin.status().id)
    {
        (StatusCode::OK, "a majority holds the whole history without this disk\n")
    } else {
        (StatusCode::SERVICE_UNAVAILABLE, "too few other replicas hold the whole history\n")
    }
}

async fn metrics(State(admin): State<Arc<Admin>>) -> impl IntoResponse {
    let mut body = String::new();
    text::encode(&mut body, &admin.registry).expect("writing to memory cannot fail");
    ([(header::CONTENT_TYPE, "application/openmetrics-text; version=1.0.0; charset=utf-8")], body)
}

async fn status(State(admin): State<Arc<Admin>>) -> Json<serde_json::Value> {
    let (mut reports, mut observers) = (admin.reports(), admin.dispatcher.peers.observer_reports());
    // This page needs no key, so it does not say which members lack a `since`, or are silent.
    let all =
        reports.iter_mut().map(|(_, it)| it).chain(observers.iter_mut().map(|it| &mut it.report));
    for report in all.flatten() {
        report.members_without_since.clear();
        report.silent_members.iter_mut().for_each(|it| it.member = None);
    }
    Json(json!({
        "cluster": admin.gateway.cluster().0.to_string(),
        "replica": admin.status(),
        "counters": admin.dispatcher.metrics.counters(),
        "epoch": admin.gateway.keys().epoch(),
        "is_dropped": admin.gateway.identity().is_dropped(),
        "voters": Vec::from_iter(reports.ids().iter()),
        "reports": Vec::from_iter(reports.values()),
        "observers": observers,
    }))
}

async fn vouch(State(admin): State<Arc<Admin>>, headers: HeaderMap) -> (StatusCode, &'static str) {
    if bearer(&headers).is_none_or(|token| blake3::hash(token.as_bytes()) != admin.token) {
        return (StatusCode::UNAUTHORIZED, "run `kestrel vouch` on the replica's own machine");
    }
    let status = admin.status();
    if status.is_in_doubt {
        tracing::warn!("the operator vouches that this replica's machine was not restored");
        admin.dispatcher.tell_replica(Event::Vouch);
        return (StatusCode::SERVICE_UNAVAILABLE, "it is restarting: see `kestrel status`");
    }
    if status.standing != Standing::Recovering {
        return (StatusCode::OK, "it is trusted already");
    }
    tracing::warn!("the operator vouches for this replica's disk");
    admin.dispatcher.tell_replica(Event::Vouch);
    let mut watch = admin.gateway.status();
    let trusted = watch.wait_for(|status| status.standing != Standing::Recovering);
    if status.disk_state == DiskState::Stale {
        (StatusCode::CONFLICT, "its disk is empty or out of date, so nobody can vouch for it")
    } else if timeout(TIMEOUT, trusted).await.is_ok() {
        (StatusCode::OK, "it is trusted now")
    } else {
        (StatusCode::GATEWAY_TIMEOUT, "it has not acted on the vouch yet: see `kestrel status`")
    }
}

fn bearer(headers: &HeaderMap) -> Option<&str> {
    headers.get(header::AUTHORIZATION)?.to_str().ok()?.strip_prefix("Bearer ")
}
