//! What a member asks to be let in: a batch with its cost, or a place in a quota.

use kestrel_replica::{CallId, Interest, NamedSince, Submission};
use kestrel_types::{
    Admin, Batch, Body, Expiry, Height, Identity, KeyId, MemberId, Operation, ReplicaId, codec,
};

use crate::overdraft::BatchName;

const BATCH_BYTES: usize = 32;
const SIGNATURE_BYTES: usize = 72;
const REQUEST_BYTES: usize = 32;
/// The reason of a rejection.
const REASON_BYTES: usize = 8;
/// Besides the reference.
const TRANSFER_BYTES: usize = 48;
/// Besides the details themselves.
const DETAILS_BYTES: usize = 4;
/// The least that a command counts for. A longer one counts for its length.
const COMMAND_BYTES: usize = 96;
/// A payment id, its creation time, and the index of the id and the reference.
const PAYMENT_ID_BYTES: usize = 64;
/// The event that ends an offer, besides its reference. The payer is charged for it, and not the payee.
const OFFER_END_BYTES: usize = 64;
/// What a batch costs in bookkeeping, so that tiny ones are bounded too.
const BATCH_OVERHEAD_BYTES: usize = 128;

/// What a batch takes from its member's rates, whatever becomes of its requests.
#[derive(Clone, Copy, Debug)]
pub struct Cost {
    pub(crate) member: MemberId,
    pub(crate) transfers: u64,
    pub(crate) history_bytes: u64,
    /// How many accounts it may open.
    pub accounts: u64,
    /// The gateway that forwarded it, if it is in a block.
    pub(crate) gateway: Option<ReplicaId>,
}

impl Cost {
    /// It looks at every request, so a host should work it out before it takes a lock.
    pub fn of(batch: &Batch) -> Self {
        // A query is charged as a request.
        let mut count = u64::from(batch.annex.query.is_some());
        let mut accounts = 0;
        let mut bytes = BATCH_BYTES + count as usize * REQUEST_BYTES;
        bytes += batch.annex.signature.as_ref().map_or(0, |_| SIGNATURE_BYTES);
        bytes += batch.annex.approval.as_ref().map_or(0, codec::encoded_len);
        for request in &batch.requests {
            let transfers = request.operation.transfers();
            let references = transfers.iter().filter_map(|transfer| transfer.reference.as_deref());
            count += u64::from(request.operation.cost());
            bytes += REQUEST_BYTES + transfers.len() * TRANSFER_BYTES;
            bytes += references.map(str::len).sum::<usize>();
            bytes += request.operation.details().map_or(0, |it| DETAILS_BYTES + it.len());
            bytes += request.operation.identified().map_or(0, |_| PAYMENT_ID_BYTES);
            if let Operation::Admin(admin) = request.operation.inner() {
                accounts += u64::from(matches!(**admin, Admin::OpenAccount { .. }));
            }
            bytes += match request.operation.inner() {
                Operation::Admin(admin) => COMMAND_BYTES.max(codec::encoded_len(admin)),
                Operation::Withdraw(_) | Operation::Return(_) | Operation::Notify(_) => {
                    COMMAND_BYTES
                }
                Operation::Reject { .. } => REASON_BYTES,
                Operation::Offer { transfer, .. } => {
                    OFFER_END_BYTES + transfer.reference.as_deref().map_or(0, str::len)
                }
                _ => 0,
            };
        }
        Self {
            member: batch.client.member,
            transfers: count,
            history_bytes: bytes as u64,
            accounts,
            gateway: None,
        }
    }

    /// That of each batch of a block.
    pub fn of_each(body: &Body) -> Vec<Self> {
        let mut costs = Vec::from_iter(body.batches.iter().map(Self::of));
        for parcel in &body.parcels {
            let gateway = Some(parcel.ticket.replica);
            costs[parcel.batches.clone()].iter_mut().for_each(|it| it.gateway = gateway);
        }
        costs
    }
}

/// Who has a set of quotas, and a budget for memory and connections.
///
/// A member's keys share theirs, since it can add keys at will. Each of the operator's keys has its own, since
/// nobody else could revoke one that had shut the others out.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Holder {
    /// All keys of a member.
    Member(MemberId),
    /// One key of the operator's.
    OperatorKey(KeyId),
}

impl From<Identity> for Holder {
    fn from(Identity { member, key }: Identity) -> Self {
        if member == MemberId::OPERATOR { Self::OperatorKey(key) } else { Self::Member(member) }
    }
}

/// Something that a [`Holder`] may have only so many of at once.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Quota {
    /// An open `Submit` stream or feed.
    Stream,
    /// A batch that is being uploaded or settled outside a stream.
    Batch,
    /// A read of the history, running or queued.
    History,
}

impl Quota {
    pub(crate) fn bound(self) -> (u32, &'static str) {
        match self {
            Self::Stream => (128, "open streams"),
            Self::Batch => (512, "single batches in flight"),
            Self::History => (32, "history reads in flight"),
        }
    }
}

/// A valid batch that asks to be let in.
pub struct Offer {
    pub(crate) name: BatchName,
    pub(crate) cost: Cost,
    pub(crate) requests: usize,
    /// When its signature expires, if it has one.
    pub(crate) expires: Option<Expiry>,
    pub(crate) sender: Identity,
    /// Whether it is all that an archiver or an approver may send.
    pub(crate) is_minor: bool,
    /// A query serves a read, so a suspended member may send one.
    pub(crate) is_query: bool,
    /// It came outside a stream, and so cannot wait for room.
    pub(crate) is_single: bool,
    pub(crate) submission: Submission,
}

/// Whether it is an archiver's batch, or one in which a key of the operator's only gives itself up.
fn is_minor(batch: &Batch) -> bool {
    let sender @ Identity { member, key } = batch.sender();
    let resigns = |operation: &Operation| matches!(operation.inner(), Operation::Admin(it) if **it == Admin::RevokeKey { member, key });
    let only_resigns =
        || !batch.requests.is_empty() && batch.requests.iter().all(|it| resigns(&it.operation));
    member == MemberId::OPERATOR && (sender.is_archiver() || only_resigns())
}

impl Offer {
    /// Encodes `batch`, whose key and bounds the caller has checked.
    pub fn new(call: CallId, batch: &Batch, interest: Interest) -> Self {
        let submission = Submission::new(call, batch).while_wanted(interest);
        Self {
            cost: Cost::of(batch),
            name: (batch.client.number, batch.requests.last().map(|it| it.seq)),
            requests: batch.requests.len(),
            is_query: batch.annex.query.is_some(),
            expires: batch.annex.signature.as_ref().map(|it| it.expires),
            sender: batch.sender(),
            is_minor: is_minor(batch),
            is_single: true,
            submission,
        }
    }

    /// For a batch of a stream, which is to be ordered only `after` that height.
    pub(crate) fn on_stream(self, after: Height) -> Self {
        Self { is_single: false, submission: self.submission.after(after), ..self }
    }

    /// Sets [`Submission::named_since`].
    #[must_use]
    pub fn since(mut self, since: Option<NamedSince>) -> Self {
        self.submission.named_since = since;
        self
    }

    pub(crate) fn bytes(&self) -> usize {
        self.submission.size() + BATCH_OVERHEAD_BYTES
    }
}
