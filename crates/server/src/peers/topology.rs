//! Which links the roster calls for, and when one must end.

use std::time::Duration;

use kestrel_net::membership::Membership;
use kestrel_types::{ReplicaId, VerifyingKey};
use tokio::time::{sleep, timeout};

use super::{Peers, handshake::Proofs, wire::Broken};

/// A link that a new epoch has no place for lasts this much longer. It carries the last votes of the old epoch.
const GRACE: Duration = Duration::from_secs(1);
/// A new voter's links from its time as an observer last this much longer, until those of the mesh are up.
const PROMOTION_GRACE: Duration = Duration::from_secs(5);

/// What a link is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum LinkKind {
    /// Between voters, present or released. It carries messages from the end that dialed.
    Mesh,
    /// From an observer. It carries messages both ways.
    Observer,
}

/// A link that may exist, with the key that its other end must prove.
pub(super) type Wanted<'a> = Option<(LinkKind, &'a VerifyingKey)>;
/// [`outgoing`] or [`incoming`].
type Direction = fn(&Membership, ReplicaId, ReplicaId) -> Wanted<'_>;

/// The link that replica `own` dials to `peer`.
pub(super) fn outgoing(known: &Membership, own: ReplicaId, peer: ReplicaId) -> Wanted<'_> {
    if own == peer || known.is_in_mesh(own) {
        return incoming(known, own, peer).filter(|(kind, _)| *kind == LinkKind::Mesh);
    }
    // A roster that does not list this observer may be from before its source was added.
    let is_listed = |id| known.roster.key(id) == known.configured_key(id);
    let source = known.configured_key(peer).filter(|_| is_listed(peer) || !is_listed(own));
    Some((LinkKind::Observer, known.roster.voting_key(peer).or(source)?))
}

/// The link that replica `own` accepts from `peer`.
pub(super) fn incoming(known: &Membership, own: ReplicaId, peer: ReplicaId) -> Wanted<'_> {
    let kind = match (known.is_in_mesh(own), known.is_in_mesh(peer)) {
        (true, true) => LinkKind::Mesh,
        (false, true) => return None,
        (_, false) => LinkKind::Observer,
    };
    Some((kind, known.roster.key(peer).filter(|_| own != peer)?))
}

impl Peers {
    /// Waits until this replica should dial `peer`, for a link that passes `test`.
    pub(super) async fn until_wanted(&self, peer: ReplicaId, test: impl Fn(LinkKind) -> bool) {
        let is_wanted =
            |known: &Membership| outgoing(known, self.id, peer).is_some_and(|it| test(it.0));
        _ = self.identity.watch().wait_for(|known| is_wanted(known)).await;
    }

    /// Waits until the roster has no place for an open link, or for any key that its other end has proved.
    pub(super) async fn until_retired(
        &self,
        (direction, peer): (Direction, ReplicaId),
        kind: LinkKind,
        proofs: &Proofs,
    ) -> Broken {
        let mut changes = self.identity.watch();
        let mut epoch = changes.borrow().epoch();
        loop {
            let known = changes.borrow_and_update().clone();
            let wanted = direction(&known, self.id, peer).filter(|it| it.0 == kind);
            if !proofs.show(&self.identity, wanted.map(|(_, key)| key)) {
                let stays = |it: &Membership| proofs.show(&self.identity, it.roster.key(peer));
                if known.epoch() != epoch && stays(&known) {
                    _ = timeout(PROMOTION_GRACE, changes.wait_for(|it| !stays(it))).await;
                } else if known.epoch() != epoch {
                    sleep(GRACE).await;
                }
                return Broken::Removed;
            }
            epoch = known.epoch();
            _ = changes.changed().await;
        }
    }
}
