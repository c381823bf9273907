//! What follows the greetings: both ends agree on the epoch, and prove their keys.
//!
//! ```text
//! the end that dials:  greeting epoch:u64 proofs [handovers]
//! the other:           greeting epoch:u64 (proofs | [handovers])
//! proofs    = proof proof                    by its key and its next key, or twice by its only one
//! handovers = length:u32 Handover*
//! ```
//!
//! If the epochs differ, the end that is ahead sends handovers, and both hang up. That takes only a replica's
//! certificate, since the end that is behind may not know the other's key. The next dial finds them agreed.

use kestrel_net::identity::Identity;
use kestrel_types::{Epoch, Handover, ReplicaId, Session, SessionProof, VerifyingKey, codec};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite};

use super::wire::{self, Broken};

/// More than the largest handover, and less than a stranger may send.
const HANDOVERS_BYTES_MAX: usize = 32 << 10;

/// A peer's proofs in one session. They are kept, so that a link outlives the rotation of its key.
#[derive(Debug)]
pub(super) struct Proofs {
    peer: ReplicaId,
    session: [u8; 32],
    proofs: [SessionProof; 2],
}

impl Proofs {
    /// This replica's, as they are sent.
    pub(super) fn make(identity: &Identity, session: &Session) -> Vec<u8> {
        let keys = [&identity.secrets.own, identity.secrets.newest()];
        keys.map(|key| session.prove(identity.cluster, identity.id, key)).concat()
    }

    pub(super) async fn read(
        stream: &mut (impl AsyncRead + Unpin),
        session: &Session,
        peer: ReplicaId,
    ) -> Result<Self, Broken> {
        let mut proofs = [[0; _]; 2];
        stream.read_exact(proofs.as_flattened_mut()).await?;
        Ok(Self { peer, session: session.0, proofs })
    }

    /// Whether the peer has proved this key.
    pub(super) fn show(&self, identity: &Identity, key: Option<&VerifyingKey>) -> bool {
        let (session, signer) = (Session(self.session), (identity.cluster, self.peer));
        key.is_some_and(|key| self.proofs.iter().any(|it| session.is_proven_by(key, signer, it)))
    }
}

/// Succeeds if both ends have named the same epoch. Otherwise it brings the one that is behind further.
pub(super) async fn agree(
    stream: &mut (impl AsyncRead + AsyncWrite + Unpin),
    identity: &Identity,
    (own, theirs): (Epoch, Epoch),
) -> Result<(), Broken> {
    if own > theirs {
        let mut frame = Vec::new();
        wire::put_frame(&mut frame, |frame| {
            for handover in identity.membership().keys.handovers_after(theirs) {
                let bytes = codec::encode(handover);
                if frame.len() + bytes.len() > HANDOVERS_BYTES_MAX {
                    break;
                }
                frame.extend(bytes);
            }
        });
        wire::write(stream, &frame).await?;
    } else if own < theirs {
        let length = stream.read_u32_le().await? as usize;
        if length > HANDOVERS_BYTES_MAX {
            return Err(Broken::Oversized(length));
        }
        let mut bytes = vec![0; length];
        stream.read_exact(&mut bytes).await?;
        let (mut rest, mut handovers) = (&bytes[..], Vec::<Handover>::new());
        while !rest.is_empty() {
            let handover;
            (handover, rest) = codec::decode_prefix(rest).map_err(|_| Broken::Malformed)?;
            handovers.push(handover);
        }
        identity.learn(&handovers);
    }
    (own == theirs).then_some(()).ok_or(Broken::OtherEpoch(theirs.0))
}
