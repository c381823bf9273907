//! The bytes on a link between replicas, once TLS has opened them.

use kestrel_replica::Standing;
use kestrel_server::{Counters, Diagnosis, Happening, LinkDown, Report, Transcript};
use kestrel_types::{DiskState, Height, ReplicaId, Term, Timestamp};

use crate::recording::RECORDING;

/// How many bytes arrive at a time, then the bytes. That makes no difference to what is read.
pub(crate) fn read(bytes: &[u8]) {
    let Some((&piece, bytes)) = bytes.split_first() else { return };
    let transcript = Transcript::read(bytes, usize::from(piece) + 1);
    assert!(transcript == Transcript::read(bytes, bytes.len() + 1));
    let Some(Transcript { from, envelopes, reports }) = transcript else { return };
    assert!(envelopes.iter().all(|envelope| envelope.route.from.replica == from));
    let (voters, mut reports) = (kestrel_types::ReplicaSet::first(3), reports.into_iter());
    Diagnosis::of(&voters.map(|_| reports.next()), &[]);
}

pub(crate) fn links() -> Vec<Vec<u8>> {
    let from = ReplicaId(1);
    let sent = RECORDING.envelopes.iter().filter(|it| it.route.from.replica == from);
    let sent: Vec<_> = sent.cloned().collect();
    let messages = sent.chunks(4).map(|some| (some.to_vec(), Vec::new()));
    let all = messages.chain([(Vec::new(), [0, 1, 2].map(report).into())]);
    let seed = |(envelopes, reports)| {
        let transcript = Transcript { from, envelopes, reports };
        let bytes = transcript.encode();
        assert!(Transcript::read(&bytes, 8) == Some(transcript));
        [vec![7], bytes].concat()
    };
    all.map(seed).collect()
}

/// Of a cluster with one replica in each kind of trouble.
fn report(id: u8) -> Report {
    let (standing, disk_state) = match id {
        0 => (Standing::Active, DiskState::Current),
        1 => (Standing::CatchingUp, DiskState::Unknown),
        _ => (Standing::Recovering, DiskState::Stale),
    };
    let (peer, at) = (ReplicaId(1), Timestamp(9));
    Report {
        disk_outlook: None,
        source: None,
        id: ReplicaId(id),
        at,
        standing,
        disk_state,
        timeline: Default::default(),
        is_closed: false,
        only_key: None,
        is_closed_provisionally: false,
        awaits_bootstrap: false,
        is_in_doubt: false,
        lacks_boot_marker: id == 1,
        requires_member_certificates: false,
        certificate_ends: None,
        member_certificate_ends: None,
        date: None,
        disputed: None,
        serving: id == 0,
        term: Term(2),
        leader: Some(ReplicaId(0)),
        ordered: Height(9),
        executed: Height(8),
        durable: Height(7),
        final_height: Height(6),
        final_digest: "00".into(),
        requests_total: 5,
        versions: Default::default(),
        execute_wait_ms: 300.0,
        durable_wait_ms: 1.5,
        sync_wait_ms: 0,
        stuck_ms: 0,
        wait_ms: Some([1.0, 2.0]),
        late: None,
        lag_ms: 0,
        usage: Default::default(),
        history_missing_blocks: id.into(),
        history_gaps: vec![Height(2)..=Height(3)],
        history_floor: Height(1),
        members_without_since: Vec::new(),
        ids_lack_since: false,
        is_archived: None,
        rolled_back: None,
        id_table_is_filling_up: false,
        room: Default::default(),
        refuses_members: false,
        history_copy: Default::default(),
        closing_height: None,
        outgrown_voters: Vec::new(),
        unannounced_growths: Vec::new(),
        waiting_for: vec![peer],
        links_down: vec![LinkDown { peer, address: "b:1".into(), why: "refused".into() }],
        counters: Counters::default(),
        happenings: [Happening { at, kind: "leader".into(), text: "Replica 0 leads.".into() }]
            .into(),
        policy: Default::default(),
        forgers: Vec::new(),
        silent_members: Vec::new(),
    }
}
