//! Sequence numbers that the application never has to touch.

use kestrel_types::{Operation, Seq};

use crate::{Client, Decision, Error};

/// Gives out the numbers of one client, each once. It is the only user of its client number.
///
/// It keeps nothing on disk. An application that may crash and then repeat a payment needs a
/// [`Logbook`](crate::Logbook).
pub struct Sender {
    client: Client,
    number: u64,
    next: Seq,
}

/// An operation that is bound to its number. However often it is sent, it is applied at most once.
#[derive(Clone)]
#[must_use = "a number that is never sent leaves a gap"]
pub struct Numbered {
    pub(crate) client: Client,
    pub(crate) number: u64,
    pub(crate) seq: Seq,
    pub(crate) operation: Operation,
}

impl Client {
    /// Continues the member's client `number` from the highest sequence number that it has used.
    pub async fn sender(&self, number: u64) -> Result<Sender, Error> {
        Ok(Sender { client: self.clone(), number, next: self.next_seq(number).await? })
    }
}

impl Sender {
    /// Binds `operation` to the next number.
    pub fn number(&mut self, operation: Operation) -> Numbered {
        let seq = self.next;
        self.next = Seq(seq.0 + 1);
        Numbered { client: self.client.clone(), number: self.number, seq, operation }
    }
}

impl Numbered {
    /// Its sequence number.
    pub fn seq(&self) -> Seq {
        self.seq
    }

    /// Sends it, as [`Client::submit`] does. After [`Error::Unknown`], call this again.
    pub fn send(&self) -> impl Future<Output = Result<Decision, Error>> + Send + use<> {
        self.client.submit(self.number, self.seq, self.operation.clone())
    }
}
