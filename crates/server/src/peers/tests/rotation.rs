use kestrel_types::{Certificate, Claim, Epoch, Globals, GlobalsProof, Handover, Header, RosterId};

use super::*;

/// Gives replica 1 another key.
fn rotation() -> Handover {
    let key = |id| SigningKey::from_bytes(&[id; 32]);
    let keys = [0, 11, 2].map(|id| key(id).verifying_key());
    let roster = Roster { epoch: Epoch(1), ..Roster::founding(keys) };
    let id = RosterId { epoch: roster.epoch, hash: roster.hash() };
    let (globals, blank) = (Globals { roster: id, ..Globals::default() }, Digest::default());
    let state = GlobalsProof { globals, tables: blank, balances: blank };
    let header = Header { cluster: CLUSTER, state: state.state(), ..Header::default() };
    let claim = Claim::of(&header);
    let signatures = [0, 2].map(|id| (ReplicaId(id), claim.sign(CLUSTER, &key(id)))).into();
    Handover::new(header, &state, Certificate { claim, signatures }, roster)
}

#[tokio::test]
async fn a_retired_key_loses_its_links_and_opens_no_more() {
    let rig = Rig::new();
    let (target, retired) = (rig.run(0), rig.run(1));
    until_linked(&retired, 0).await;
    until_linked(&target, 1).await;
    target.identity.learn(&[rotation()]);
    let is_cut_off = |from: &Peers, to| {
        from.peers[ReplicaId(to)].outboxes.iter().all(|it| it.queued_bytes().is_none())
    };
    until(|| is_cut_off(&retired, 0) && is_cut_off(&target, 1)).await;
    until(|| retired.identity.membership().epoch() == Epoch(1)).await;
    assert!(retired.dial(ReplicaId(0), TrafficClass::Urgent).await.is_err());
    let dialed = target.dial(ReplicaId(1), TrafficClass::Urgent).await;
    assert!(matches!(dialed, Err(Broken::Unproven(ReplicaId(1)))), "{dialed:?}");
}
