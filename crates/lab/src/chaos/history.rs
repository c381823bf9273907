//! All that the members sent and got back, and what the replicas held at the end.

use std::{collections::BTreeMap, fmt};

use kestrel_types::{
    AccountId, Balance, BlockTime, ClientId, Header, Height, MemberId, Outcome, Place, ReplicaId,
    Seq,
};

use crate::model::{Opening, Payment};

/// A client's number for one request.
pub(super) type Number = (ClientId, Seq);

#[derive(Clone, Debug, Default)]
pub(super) struct History {
    pub(super) openings: Vec<Opening>,
    pub(super) calls: Vec<Call>,
    /// The true time from which the calls' times count.
    pub(super) start_us: u64,
    /// What each replica held once the faults had ended and the members were done.
    pub(super) endings: Vec<Ending>,
    /// The final headers at the heights that members asked about.
    pub(super) headers: BTreeMap<Height, Header>,
}

/// One question and its answer. The times are taken before it left and after the answer came.
#[derive(Clone, Debug)]
pub(super) struct Call {
    pub(super) begun_us: u64,
    pub(super) ended_us: u64,
    /// `None` if the client library chose.
    pub(super) replica: Option<ReplicaId>,
    pub(super) exchange: Exchange,
}

impl fmt::Display for Call {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [begun_s, ended_s] = [self.begun_us, self.ended_us].map(|us| us as f64 / 1e6);
        write!(f, "{begun_s:.3} to {ended_s:.3} s, ")?;
        match self.replica {
            Some(id) => write!(f, "replica {id}: ")?,
            None => write!(f, "the library: ")?,
        }
        match &self.exchange {
            Exchange::Failed(why) => write!(f, "failed with {why}"),
            exchange => write!(f, "{exchange:?}"),
        }
    }
}

/// Reads that failed retryably say nothing, and are left out.
#[derive(Clone, Debug)]
pub(super) enum Exchange {
    Submit {
        number: Number,
        payment: Payment,
        reply: Reply,
    },
    /// A read with no token must be linearizable.
    Read {
        token: Option<Height>,
        height: Height,
        seen: Seen,
    },
    /// An error that is not retryable, where none was called for.
    Failed(String),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Reply {
    Decided(Outcome, Place),
    Conflict,
    /// A retryable error, or silence. It may still take effect.
    Unknown,
}

#[derive(Clone, Debug)]
pub(super) enum Seen {
    Balance {
        reader: MemberId,
        account: AccountId,
        balance: Balance,
    },
    Status {
        number: Number,
        entry: Option<Entry>,
    },
    /// `proven` if it came with the valid signatures of a majority.
    Header {
        header: Header,
        proven: bool,
    },
}

/// A request that used up its number.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Entry {
    pub(super) place: Place,
    pub(super) number: Number,
    pub(super) payment: Payment,
    pub(super) outcome: Outcome,
}

/// One replica's state at the height that all are compared at.
#[derive(Clone, Debug)]
pub(super) struct Ending {
    pub(super) replica: ReplicaId,
    pub(super) header: Header,
    pub(super) log: Vec<Entry>,
    /// Of each block with requests. Its elapsed time includes that of the blocks without any just before it.
    pub(super) times: BTreeMap<Height, BlockTime>,
    pub(super) balances: Vec<(AccountId, Balance)>,
}
