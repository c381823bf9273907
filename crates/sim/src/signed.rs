//! A few batches that are signed, forged or expired, and what execution must make of each.
//!
//! The signatures are real, and every replica checks each one, so only one call in [`INTERVAL`] has one.

use kestrel_types::{
    Batch, Denial, Effect, Executed, Expiry, Identity, KeyId, MemberId, MemberKey,
};

use crate::{
    Mark,
    marks::Marks,
    scenario::CLUSTER,
    violation::{Checked, ensure},
};

const INTERVAL: u64 = 61;
/// Every member has this signing key, and it is never revoked.
const SIGNING_KEY: KeyId = KeyId(9);

// The expiry tells the oracle how a batch was made, so it need not verify anything.
const GENUINE: Expiry = Expiry(u64::MAX);
const ALTERED: Expiry = Expiry(u64::MAX - 1);
const LONG_PAST: Expiry = Expiry(0);

pub(crate) fn signing_key(member: MemberId) -> MemberKey {
    MemberKey::signing(Identity { member, key: SIGNING_KEY }, [member.0 as u8; 32])
}

/// The batch as the call of this number sends it.
pub(crate) fn vary(batch: Batch, call: u64) -> Batch {
    if !call.is_multiple_of(INTERVAL) {
        return batch;
    }
    let (key, batch) = (signing_key(batch.client.member), Batch { key: SIGNING_KEY, ..batch });
    match call / INTERVAL % 5 {
        0 => batch,
        2 => {
            let mut batch = key.signed(batch, CLUSTER, LONG_PAST);
            batch.annex.signature.iter_mut().for_each(|it| it.expires = ALTERED);
            batch
        }
        3 => key.signed(batch, CLUSTER, LONG_PAST),
        _ => key.signed(batch, CLUSTER, GENUINE),
    }
}

/// Execution denies exactly the batches that are forged or have expired.
pub(crate) fn check(executed: &Executed, marks: &mut Marks) -> Checked {
    let batches = executed.body.batches.iter().flat_map(|it| it.requests.iter().map(move |_| it));
    for (batch, effect) in
        batches.zip(&executed.effects).filter(|it| *it.1 != Effect::OtherTimeline)
    {
        let (expected, mark) = match batch.annex.signature.as_ref().map(|it| it.expires) {
            _ if batch.key != SIGNING_KEY => (None, None),
            None | Some(ALTERED) => (Some(Denial::Forged), Some(Mark::ForgedBatch)),
            Some(it) if it.has_passed(executed.header.time) => {
                (Some(Denial::Expired), Some(Mark::ExpiredBatch))
            }
            Some(_) => (None, Some(Mark::SignedBatch)),
        };
        let denial = if let Effect::Denied(denial) = *effect { Some(denial) } else { None };
        ensure!(denial == expected, AtMostOnce, "{batch:?} is {effect:?}, and not {expected:?}");
        mark.into_iter().for_each(|mark| marks.hit(mark));
    }
    Ok(())
}
