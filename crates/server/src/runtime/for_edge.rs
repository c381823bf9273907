//! The replica's threads behind the three interfaces through which the edge reaches them.

use std::{
    sync::{Arc, atomic::Ordering},
    time::Instant,
};

use futures_util::{FutureExt, future::BoxFuture};
use kestrel_api::{Problem, pb};
use kestrel_edge::{
    gateway::{Gateway, Retention, Surroundings},
    replica::{Follow, Inspection, OnEnded, PeerReports, Read, Submit},
    snapshot_files::SnapshotFiles,
    tokens::RecentTokens,
};
use kestrel_node::{ExecutionWork, ResolveWork, Work};
use kestrel_replica::{CallId, Event, Freshness, Reply, Retry, Status, Submission};
use kestrel_store::{HistoryReader, RealDisk};
use kestrel_types::{Height, MemberId, RecoveryOrder};
use tokio::sync::{oneshot, watch};

use super::{calls::Caller, dispatcher::Dispatcher};
use crate::setup::{bootstrap, config::Storage, report::members_without_since};

struct LocalReplica {
    dispatcher: Arc<Dispatcher>,
    history: HistoryReader<RealDisk>,
    status: watch::Receiver<Arc<Status>>,
}

/// The gateway to the replica of this process.
pub(crate) fn gateway(
    dispatcher: Arc<Dispatcher>,
    history: HistoryReader<RealDisk>,
    snapshot_files: SnapshotFiles,
    &Storage { retention_days, retention_mib, .. }: &Storage,
) -> Gateway {
    let surroundings = Surroundings {
        identity: dispatcher.peers.identity.clone(),
        clock: dispatcher.process_clock,
        admission: dispatcher.admission.clone(),
        lockout: dispatcher.lockout.clone(),
        meters: dispatcher.metrics.for_edge(),
        snapshot_files,
        retention: Retention { retention_days, retention_mib },
    };
    let status = dispatcher.status.subscribe();
    Gateway::new(LocalReplica { dispatcher, history, status }, surroundings)
}

impl Submit for LocalReplica {
    fn open(&self, call: CallId, member: MemberId, arrived_at: Instant, done: OnEnded) {
        let caller = Caller::Submitter(member, arrived_at, done);
        self.dispatcher.calls.waiting.lock().insert(call, caller);
    }

    fn submit(&self, submission: Submission) {
        match kestrel_node::submit(&self.history, submission) {
            Work::Replica(event) => self.dispatcher.tell_replica(event),
            Work::Resolve(ResolveWork::Ids(search)) => self.dispatcher.prober.post(search),
            other => self.dispatcher.route(other),
        }
    }

    fn turn_away(&self, call: CallId, why: Retry) {
        self.dispatcher.route(Work::Reply(Reply::Retry(call, why)));
    }

    fn bootstrap(&self, request: &pb::BootstrapRequest) -> Result<pb::BootstrapResponse, Problem> {
        let status = self.status.borrow().clone();
        let tell = |event| self.dispatcher.tell_replica(event);
        bootstrap::answer(self.dispatcher.bootstrap.as_ref(), &status, request, tell)
    }

    fn recover(&self, order: RecoveryOrder) {
        self.dispatcher.tell_replica(Event::Recover(Box::new(order)));
    }

    fn want_seal(&self, at_least: Height) {
        self.dispatcher.tell_replica(Event::WantSeal(at_least));
    }
}

impl Read for LocalReplica {
    fn barrier(&self, call: CallId, freshness: Freshness) -> BoxFuture<'_, Result<Height, Retry>> {
        let Dispatcher { calls, replica, .. } = &*self.dispatcher;
        async move {
            let ((sender, receiver), charge) = (oneshot::channel(), calls.reads.charge(0).await);
            calls.waiting.lock().insert(call, Caller::Reader(sender));
            replica.tell(Event::Read(call, freshness), Some(charge));
            receiver.await.unwrap_or(Err(Retry::Draining))
        }
        .boxed()
    }

    fn inspect(&self, look: Inspection) -> BoxFuture<'_, ()> {
        async {
            let charge = self.dispatcher.calls.inspections.charge(0).await;
            self.dispatcher.execution.post(ExecutionWork::Inspect(Box::new(|state, finality| {
                look(state, finality);
                drop(charge);
            })));
        }
        .boxed()
    }

    fn history(&self) -> &HistoryReader<RealDisk> {
        &self.history
    }

    fn peer_reports(&self, dial_observers: bool) -> BoxFuture<'_, PeerReports> {
        let peers = &self.dispatcher.peers;
        async move {
            let unreachable_observers =
                if dial_observers { peers.unreachable_observers().await } else { Vec::new() };
            PeerReports {
                final_heights: peers.final_heights().collect(),
                members_without_since: members_without_since(&peers.reports()),
                unreachable_observers,
            }
        }
        .boxed()
    }
}

impl Follow for LocalReplica {
    fn status(&self) -> &watch::Receiver<Arc<Status>> {
        &self.status
    }

    fn archived(&self) -> watch::Receiver<Height> {
        self.dispatcher.archived.subscribe()
    }

    fn tokens(&self) -> &RecentTokens {
        &self.dispatcher.tokens
    }

    fn access_changed_at(&self) -> Height {
        Height(self.dispatcher.access_changed_at.load(Ordering::SeqCst))
    }

    fn is_in_touch(&self) -> bool {
        self.dispatcher.is_in_touch.load(Ordering::Relaxed)
    }

    fn awake_since(&self) -> Instant {
        self.dispatcher.suspensions.awake_since()
    }
}
