//! The number or the payment id under which a request is sent.

use std::fmt;

use kestrel_types::{PaymentId, ReadToken, Seq};

/// What makes a request safe to repeat.
#[derive(Clone, Copy)]
pub(super) struct Key {
    pub(super) client: u64,
    pub(super) seq: Seq,
    pub(super) id: Option<PaymentId>,
    /// For an id that a command has drawn, the checked token of that moment.
    pub(super) since: Option<ReadToken>,
}

impl Key {
    /// The id of an offer or a return that was given only this number.
    pub(super) fn id_of_number(self) -> PaymentId {
        PaymentId::from_name(&format!("kestrel request {} {}", self.client, self.seq))
    }

    pub(super) fn has_number(self) -> bool {
        self.id.is_none() || self.seq != Seq(0)
    }
}

/// The options that repeat the request.
impl fmt::Display for Key {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.id {
            Some(id) if !self.has_number() => write!(f, "--id {id}"),
            Some(id) => write!(f, "--client {} --seq {} --id {id}", self.client, self.seq),
            None => write!(f, "--client {} --seq {}", self.client, self.seq),
        }?;
        self.since.map_or(Ok(()), |since| write!(f, " --since {}", since.0))
    }
}
