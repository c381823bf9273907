//! Sequence numbers that the application never has to touch.
//!
//! A payment is known by its client number and its sequence number, so only somebody who remembers
//! every number that a client has given out may choose the next. The ledger is not such a one: it
//! has not seen what is still in flight, and after a restore it has forgotten what came last. It
//! can show that a number is taken, but never that one is free.

use std::time::UNIX_EPOCH;

use futures_util::FutureExt;
use kestrel_types::{AccountId, Amount, Operation, PaymentId, Seq, TimelineId, Transfer};
use rand::{TryRng, rngs::SysRng};

use crate::{Client, Decision, Error, Lease, lease::Numbers};

/// The random part of a new client number. With the day above it, the whole stays below 2^53, and so
/// is exact in any JSON reader.
const RANDOM_BITS: u32 = 37;
/// How far a new client number may run ahead of the calendar to get past retired ones.
const DAYS_AHEAD_MAX: u64 = 16;

/// Gives out the sequence numbers of a client number that nobody else has, each once.
///
/// It does not know one payment from another. An application that may crash and then repeat a
/// payment needs a [`Logbook`](crate::Logbook).
pub struct Sender {
    client: Client,
    numbers: Numbers,
    lease: Option<Lease>,
}

/// An operation that is bound to its number. However often it is sent, it is applied at most once.
#[derive(Clone)]
#[must_use = "a number that is never sent leaves a gap"]
pub struct Numbered {
    client: Client,
    number: u64,
    seq: Seq,
    operation: Operation,
    /// Whether the sender drew its payment id.
    has_own_id: bool,
}

impl Client {
    /// A sender with a [new client number](Self::new_client_number). The ledger bounds a member's
    /// client numbers, so a program that starts often should use [`Client::leased_sender`].
    pub async fn sender(&self) -> Result<Sender, Error> {
        Ok(Sender { client: self.clone(), numbers: self.new_numbers().await?, lease: None })
    }

    /// A sender that goes on where the last holder of `lease` stopped, if the ledger agrees on
    /// where that was, and otherwise has a new client number. A ledger that is behind has a request
    /// in doubt, which would leave a gap. One that is ahead shows that the file is an old copy.
    /// A ledger that has been recovered since may have forgotten numbers, and so proves nothing.
    ///
    /// To go on, it spends the next number on a transfer of nothing, which the feed shows as refused.
    pub async fn leased_sender(&self, mut lease: Lease) -> Result<Sender, Error> {
        let numbers = match lease.numbers {
            Some(left) if self.take_over(left).await? => {
                *lease.numbers.insert(Numbers { next: Seq(left.next.0 + 1), ..left })
            }
            _ => self.new_numbers().await?,
        };
        Ok(Sender { client: self.clone(), numbers, lease: Some(lease) })
    }

    /// Likewise, but with no claim, for a caller that gives each operation a new random payment id. If a
    /// clone of the machine has taken the number, the request is then an [`Error::Conflict`]: abandon the
    /// sender, and send the same id with another.
    pub async fn leased_sender_for_ids(&self, lease: Lease) -> Result<Sender, Error> {
        let numbers = match lease.numbers {
            Some(left) if self.agrees_with(left).await? => left,
            _ => self.new_numbers().await?,
        };
        Ok(Sender { client: self.clone(), numbers, lease: Some(lease) })
    }

    async fn agrees_with(
        &self,
        Numbers { client, next, timeline }: Numbers,
    ) -> Result<bool, Error> {
        let used = self.used(client, true).await?;
        Ok(!used.retired() && (used.timeline(), used.next_seq) == (timeline.0, next.0))
    }

    /// Two clones of a machine have equal leases, and the ledger agrees with both. So each claims the
    /// next number with a random reference, and the ledger records only one.
    async fn take_over(
        &self,
        left @ Numbers { client, next, timeline }: Numbers,
    ) -> Result<bool, Error> {
        if !self.agrees_with(left).await? {
            return Ok(false);
        }
        let claim = remark(format!("lease {:032x}", rand::random::<u128>()));
        match self.submit_in(timeline, client, next, claim).await {
            Err(error @ Error::Unknown(_)) => Err(error),
            // Whatever else stands in the way, such as a suspension, the caller's request will meet.
            claim => Ok(claim.is_ok()),
        }
    }

    /// A random client number that the ledger has not seen. It starts with the day, counted from
    /// 1970, so that the operator can retire all those of past days as one span. If today's
    /// are retired too, it tries the next few days'.
    pub async fn new_client_number(&self) -> Result<u64, Error> {
        Ok(self.new_numbers().await?.client)
    }

    async fn new_numbers(&self) -> Result<Numbers, Error> {
        let today = UNIX_EPOCH.elapsed().unwrap_or_default().as_secs() / (24 * 60 * 60);
        let mut day = today;
        loop {
            let client = day << RANDOM_BITS | rand::random_range(0..1 << RANDOM_BITS);
            match self.used(client, false).await {
                Ok(used) if used.next_seq == 1 => {
                    return Ok(Numbers {
                        client,
                        next: Seq(1),
                        timeline: TimelineId(used.timeline()),
                    });
                }
                Ok(_) => {}
                Err(Error::Retired) if day < today + DAYS_AHEAD_MAX => day += 1,
                Err(error) => return Err(error),
            }
        }
    }
}

/// A transfer of nothing, which the ledger refuses and records with this reference.
pub(crate) fn remark(reference: String) -> Operation {
    let nothing = Transfer::new(AccountId(0), AccountId(0), Amount(0));
    Operation::Transfer(Transfer { reference: Some(reference.into()), ..nothing })
}

/// Tells a payment from an equal one to which a clone of the process gives the same number.
///
/// An offer or a return needs an id that its caller knows.
fn with_random_id(operation: Operation) -> Operation {
    use Operation::{Hold, Linked, Transfer};
    if !operation.takes_id() || !matches!(operation.inner(), Transfer(_) | Linked(_) | Hold(_)) {
        return operation;
    }
    // The process's own generator is cloned with it.
    let mut bytes = [0; 16];
    SysRng.try_fill_bytes(&mut bytes).expect("the kernel gives random bytes");
    operation.with_id(PaymentId::from_random(bytes))
}

impl Sender {
    /// Ends the sender, and leaves its client number to no later holder of its lease.
    pub fn abandon(mut self) {
        self.lease.iter_mut().for_each(|lease| lease.numbers = None);
    }

    /// Binds `operation` to the next number. A transfer, a link or a hold without a payment id gets a random one.
    /// An id of your own is sent with no `since`, so it may be [`Error::TooOld`] once any history is past retention.
    ///
    /// If the process was cloned or restored with its memory, and has used that number in its other life,
    /// sending ends in [`Error::Conflict`]. Read in the feed what that life paid before you go on.
    pub fn number(&mut self, operation: Operation) -> Numbered {
        let Numbers { client: number, next: seq, .. } = self.numbers;
        self.numbers.next = Seq(seq.0 + 1);
        if let Some(lease) = &mut self.lease {
            lease.numbers = Some(self.numbers);
        }
        let had_id = operation.identified().is_some();
        let operation = with_random_id(operation);
        let has_own_id = !had_id && operation.identified().is_some();
        Numbered { client: self.client.clone(), number, seq, operation, has_own_id }
    }
}

impl Numbered {
    /// Its client number.
    pub fn client_number(&self) -> u64 {
        self.number
    }

    /// Its sequence number.
    pub fn seq(&self) -> Seq {
        self.seq
    }

    /// Sends it, as [`Client::submit`] does. After [`Error::Unknown`], call this again.
    pub fn send(&self) -> impl Future<Output = Result<Decision, Error>> + Send + use<> {
        let Self { client, number, seq, operation, has_own_id } = self.clone();
        match has_own_id {
            true => client.submit_with_own_id(None, number, seq, operation).left_future(),
            false => client.submit(number, seq, operation).right_future(),
        }
    }
}
