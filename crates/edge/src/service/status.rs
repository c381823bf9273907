//! The replica's view of itself. These calls wait for no other replica, so they work in a stall.

use std::time::Duration;

use kestrel_admission::AdmissionControl;
use kestrel_api::{Problem, ProblemCode, pb};
use kestrel_ledger::FinalState;
use kestrel_replica::{PeerStatus, Standing, Status};
use kestrel_types::{
    Block, BlockId, DiskState, Epoch, Finality, Height, Incarnation, MemberKey, RecoveryOrder,
    Signature, Verifier,
};
use tokio::sync::watch;

use super::Service;
use crate::lockout::MemberLockout;

/// An answer to `kestrel recover` ends with the block that takes it past this size.
const PAGE_BYTES: usize = 256 << 10;
/// The most handovers in one answer.
const HANDOVERS_MAX: usize = 16;

impl Service {
    /// Whether the replica is active and in touch with a majority.
    pub(crate) fn serving(&self) -> watch::Receiver<bool> {
        self.stream_watcher.serving()
    }

    /// Whether the replica is sure enough of the date to take payments.
    pub(crate) fn knows_date(&self) -> watch::Receiver<bool> {
        self.stream_watcher.knows_date()
    }

    pub(crate) fn lockout(&self) -> &MemberLockout {
        self.gateway.lockout()
    }

    pub(crate) fn ping(&self) -> pb::PingResponse {
        let status = self.gateway.status().borrow().clone();
        let end = BlockId { term: status.ordered_term, height: status.ordered };
        let logged = status.stranded.unwrap_or(end);
        pb::PingResponse {
            replica: status.id.0.into(),
            serving: status.serving && status.date.is_known && !self.lockout().is_closed(),
            cluster: self.gateway.cluster().0.0.into(),
            final_height: status.final_header.height.0,
            takes_details: Some(true),
            takes_deadlines: Some(true),
            logged_term: Some(logged.term.0),
            logged_height: Some(logged.height.0),
        }
    }

    pub(crate) fn get_handovers(
        &self,
        request: pb::GetHandoversRequest,
    ) -> pb::GetHandoversResponse {
        let keys = self.gateway.keys();
        let page = keys.handovers_after(Epoch(request.epoch())).iter().take(HANDOVERS_MAX);
        pb::GetHandoversResponse {
            handovers: page.map(Into::into).collect(),
            epoch: keys.epoch().0,
        }
    }

    pub(crate) fn bootstrap(
        &self,
        request: &pb::BootstrapRequest,
    ) -> Result<pb::BootstrapResponse, Problem> {
        self.gateway.replica().bootstrap(request)
    }

    /// Says what the disk holds, and passes on an order that bears its own signature.
    pub(crate) async fn recover(
        &self,
        request: &pb::RecoverRequest,
    ) -> Result<pb::RecoverResponse, Problem> {
        let commanding_key = self.commanding_key(request.warrant.as_ref()).await?;
        let (status, keys) = (self.gateway.current_status(), self.gateway.keys());
        let order = RecoveryOrder {
            timeline: request.timeline.clone().unwrap_or_default().into(),
            incarnations: request.incarnations.iter().copied().map(Incarnation).collect(),
            cut_through: request.cut_through.map(Into::into),
            read_after: request.read_after.map(Height),
            cut_only: request.cut_only.as_ref().map(Into::into),
        };
        let message = order.message(keys.cluster);
        Signature::from_slice(&request.signature)
            .and_then(|signature| commanding_key.verify_strict(&message, &signature))
            .map_err(|_| {
                Problem::new(
                    ProblemCode::Unauthenticated,
                    "that is not this replica's signature, or its order's holder's",
                )
            })?;
        let blocks = order.read_after.map_or(Vec::new(), |it| page(&status.stalled_blocks, it));
        let keys = self.stored_keys(request.read_keys.as_ref()).await?;
        let look = |state: &FinalState<'_>, _: Option<&Finality>| pb::RecoverResponse {
            is_archived: Some(state.is_archived()),
            archivers: state.archivers().iter().map(|key| key.0).collect(),
            roster: Some((&*state.roster()).into()),
            floor: state.globals().floor.0,
            ..Default::default()
        };
        let of_state = match request.read_keys {
            Some(_) => self.gateway.inspect(look).await.map_err(super::turned_away)?,
            None => pb::RecoverResponse::default(),
        };
        let revocations = match request.read_revocations {
            Some(from) => self.page_of_revocations(from).await?,
            None => Vec::new(),
        };
        self.gateway.replica().recover(order);
        let stranded = status.stranded.unwrap_or_default();
        Ok(pb::RecoverResponse {
            incarnation: status.incarnation.0,
            timeline: Some(status.timeline.clone().into()),
            status: Some(describe(&status, &self.gateway.admission())),
            blank: status.is_blank,
            stranded_term: stranded.term.0,
            stranded_height: stranded.height.0,
            disputed_height: status.disputed.unwrap_or_default().0,
            ordered_term: status.ordered_term.0,
            term_max: status.term_max.0,
            certified_term: status.certified_term.0,
            blocks,
            keys,
            revocations,
            only_key: self.lockout().only_key().map(|key| key.0),
            history_missing_blocks: self.gateway.history().extent().missing_blocks,
            ..of_state
        })
    }

    pub(crate) async fn set_closed(
        &self,
        request: &pb::SetClosedRequest,
    ) -> Result<pb::SetClosedResponse, Problem> {
        let commanding_key = self.commanding_key(request.warrant.as_ref()).await?;
        let challenge = self.lockout().obey(request, self.gateway.cluster(), &commanding_key)?;
        Ok(pb::SetClosedResponse { challenge })
    }

    pub(crate) async fn get_status(
        &self,
        key: &MemberKey,
        request: pb::GetStatusRequest,
    ) -> Result<pb::ReplicaStatus, Problem> {
        self.authenticate_locally(key).await?.must_be_operator()?;
        let mut reports = self.gateway.replica().peer_reports(request.dial_observers()).await;
        let (extent, storage) = (self.gateway.history().extent(), self.gateway.storage());
        reports.members_without_since.extend(self.gateway.members_without_since());
        // A replica that cannot tell now would not take a floor either.
        let held = match key.identity.is_archiver() && self.stream_watcher.is_serving() {
            true => self.held_by_other_archivers(key, (Some(0), Height(0))).await?,
            false => None,
        };
        Ok(pb::ReplicaStatus {
            held_by_other_archivers: held.map(|it| it.0),
            members_without_since: reports.members_without_since.iter().map(|it| it.0).collect(),
            reported_heights: reports.final_heights.iter().map(|it| it.0).collect(),
            floor: extent.oldest.0,
            history_bytes: extent.bytes,
            unreachable_observers: reports
                .unreachable_observers
                .iter()
                .map(|id| id.0.into())
                .collect(),
            history_missing_blocks: extent.missing_blocks,
            retention_days: storage.retention_days.map(Into::into),
            retention_mib: storage.retention_mib.map(Into::into),
            ..describe(&self.gateway.current_status(), &self.gateway.admission())
        })
    }
}

fn page(blocks: &[Block], after: Height) -> Vec<pb::OrderedBlock> {
    let (mut page, mut size) = (Vec::new(), 0);
    for Block { id, bytes } in blocks.iter().filter(|block| block.id.height > after) {
        page.push(pb::OrderedBlock { term: id.term.0, height: id.height.0, bytes: bytes.to_vec() });
        size += bytes.len();
        if size > PAGE_BYTES {
            break;
        }
    }
    page
}

fn describe(status: &Status, admission: &AdmissionControl) -> pb::ReplicaStatus {
    let disk_state = match status.disk_state {
        DiskState::Current => pb::Provenance::Witnessed,
        DiskState::Unknown => pb::Provenance::Unknown,
        DiskState::Stale => pb::Provenance::WentBack,
    };
    pb::ReplicaStatus {
        replica: status.id.0.into(),
        standing: standing(status.standing).into(),
        provenance: disk_state.into(),
        serving: status.serving,
        term: status.term.0,
        leader: status.leader.map(|leader| leader.0.into()),
        leader_placed: status.leader_placed,
        ordered: status.ordered.0,
        executed: status.executed.0,
        durable: status.durable.0,
        certified: status.certified.0,
        final_header: Some((&status.final_header).into()),
        archived: status.archived.0,
        execute_wait_us: micros(status.execute_wait),
        durable_wait_us: micros(status.durable_wait),
        sync_wait_us: micros(status.sync_wait),
        final_wait_us: micros(status.final_wait),
        gateway_bytes: admission.bytes() as u64,
        window_bytes: status.window_bytes as u64,
        credit: admission.share(),
        waiting_for: status.waiting_for.iter().map(|replica| replica.0.into()).collect(),
        peers: status.peers.iter().map(|one| peer(one, status)).collect(),
        ready: Vec::from_iter(status.ready.iter().map(|(id, key)| pb::RosterEntry {
            replica: id.0.into(),
            public_key: key.to_bytes().into(),
            ..Default::default()
        })),
        release: env!("CARGO_PKG_VERSION").into(),
        rules_max: status.supported_rules.newest.0,
        trial_rules: status.supported_rules.has_trial,
        date: Some(status.date.into()),
        ..Default::default()
    }
}

fn peer(peer: &PeerStatus, status: &Status) -> pb::PeerStatus {
    let supported_rules = status.voters.place(peer.id).and_then(|place| status.support.0[place]);
    pb::PeerStatus {
        replica: peer.id.0.into(),
        standing: peer.standing.map(standing).unwrap_or_default().into(),
        final_height: peer.final_height.0,
        round_trip_us: peer.round_trip.map(micros),
        rules_max: supported_rules.map(|set| set.newest.0),
        trial_rules: supported_rules.is_some_and(|set| set.has_trial),
    }
}

fn standing(standing: Standing) -> pb::Standing {
    match standing {
        Standing::Recovering => pb::Standing::Suspect,
        Standing::CatchingUp => pb::Standing::CatchingUp,
        Standing::Active => pb::Standing::Active,
        Standing::Draining => pb::Standing::Draining,
    }
}

fn micros(duration: Duration) -> u64 {
    duration.as_micros().try_into().unwrap_or(u64::MAX)
}
