//! Who uses this replica most, and whom it refuses most.
//!
//! Every charge and every refusal is recorded here, and nowhere else by name. A record costs one
//! lock and one lookup. What reaches metrics, reports and logs is a [`Summary`] of a few names for
//! each window of time, so no caller can make any of them grow.
//!
//! Nothing here decides whom to refuse: the budgets do.

mod latency;
mod sketch;

use std::{
    cmp::Ordering,
    collections::BTreeMap,
    fmt,
    net::{IpAddr, Ipv6Addr},
    sync::Arc,
    time::Duration,
};

use kestrel_types::MemberId;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

pub use self::latency::Late;
pub use self::latency::Latencies;
use self::sketch::Sketch;

/// How many members, and how many addresses, each ranking names.
const NAMED_MAX: usize = 3;

/// The reason for requests that were ordered and did not settle. They are the ledger's everyday
/// business, so they are ranked, but are no sign of trouble.
pub const BY_THE_LEDGER: &str = "by_the_ledger";

/// Whoever caused a cost.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Party {
    /// A member that has shown a good key. A key that merely claims a member must not name it.
    Member(MemberId),
    /// Anybody else.
    Address(IpAddr),
}

impl Party {
    /// One IPv6 host commands a whole /64, so that counts as one address.
    pub(crate) fn canonical(self) -> Self {
        let Self::Address(address) = self else { return self };
        Self::Address(match address.to_canonical() {
            IpAddr::V6(six) if !six.is_loopback() => {
                Ipv6Addr::from_bits(six.to_bits() >> 64 << 64).into()
            }
            other => other,
        })
    }

    /// As a metric's label.
    pub fn label(self) -> (&'static str, String) {
        match self {
            Self::Member(member) => ("member", member.to_string()),
            Self::Address(address) => ("address", address.to_string()),
        }
    }

    fn kind(self) -> usize {
        usize::from(matches!(self, Self::Address(_)))
    }
}

impl fmt::Display for Party {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (kind, name) = self.label();
        write!(f, "{kind} {name}")
    }
}

/// What a party is charged for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Resource {
    /// Requests that it submitted to the ledger.
    Requests,
    /// Calls of the API that it began.
    Calls,
    /// Bytes that it sent or was sent.
    Bytes,
    /// Connections that it opened.
    Connections,
}

impl Resource {
    const ALL: [Self; 4] = [Self::Requests, Self::Calls, Self::Bytes, Self::Connections];

    fn name(self) -> &'static str {
        match self {
            Self::Requests => "requests",
            Self::Calls => "calls",
            Self::Bytes => "bytes",
            Self::Connections => "connections",
        }
    }
}

/// The record of charges and refusals. Clones share it.
#[derive(Clone, Default)]
pub struct Usage(Arc<Mutex<Window>>);

/// Members and addresses have a sketch each, so that a spray of addresses cannot hide a member.
#[derive(Default)]
struct Window {
    charged: [[Sketch<Party>; 2]; Resource::ALL.len()],
    refused: [Sketch<(Party, &'static str)>; 2],
    refusals_by_reason: BTreeMap<&'static str, u64>,
}

/// The heaviest and the most refused of one window. In each ranking, members come before addresses.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Summary {
    /// For each resource.
    pub heaviest: Vec<Rate>,
    /// Each with the reason.
    pub most_refused: Vec<Rate>,
    /// All refusals but the ledger's, of named and unnamed parties alike.
    pub refused_per_second: f64,
}

impl Summary {
    /// The heaviest party for each resource, in words.
    pub fn name_heaviest(&self) -> String {
        let by_resource = self.heaviest.chunk_by(|one, next| one.what == next.what);
        in_words(by_resource.filter_map(|rates| rates.iter().max_by(|a, b| a.by_size(b))))
    }

    /// The most refused parties, in words.
    pub fn name_most_refused(&self) -> String {
        let mut rates = Vec::from_iter(&self.most_refused);
        rates.sort_by(|a, b| b.by_size(a));
        in_words(rates.into_iter().take(NAMED_MAX))
    }
}

fn in_words<'a>(rates: impl Iterator<Item = &'a Rate>) -> String {
    let words = Vec::from_iter(rates.map(Rate::to_string));
    if words.is_empty() { "none that stands out".into() } else { words.join(", ") }
}

/// How often something happened to one party. It may be a little low, and is never too high.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Rate {
    /// Who.
    #[serde(flatten)]
    pub party: Party,
    /// The resource, or the reason for the refusal.
    pub what: String,
    /// The mean over the window.
    pub per_second: f64,
}

impl Rate {
    fn by_size(&self, other: &Self) -> Ordering {
        self.per_second.total_cmp(&other.per_second)
    }
}

impl fmt::Display for Rate {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} ({}: {:.0}/s)", self.party, self.what, self.per_second.ceil())
    }
}

impl Usage {
    /// Records that `party` used `amount` of a resource.
    pub fn charge(&self, party: Party, resource: Resource, amount: u64) {
        self.0.lock().charged[resource as usize][party.kind()].add(party.canonical(), amount);
    }

    /// Records that `party` was refused, throttled or disconnected. `reason` becomes the value of a
    /// metric's label, so it is a few words in snake case.
    pub fn refuse(&self, party: Party, reason: &'static str) {
        self.refuse_many(party, reason, 1);
    }

    /// Likewise, `count` times.
    pub fn refuse_many(&self, party: Party, reason: &'static str, count: u64) {
        let mut window = self.0.lock();
        window.refused[party.kind()].add((party.canonical(), reason), count);
        *window.refusals_by_reason.entry(reason).or_default() += count;
    }

    /// Ends the window, which lasted for `length`. Also gives its exact refusals by reason.
    pub fn close_window(&self, length: Duration) -> (Summary, BTreeMap<&'static str, u64>) {
        let Window { charged, refused, refusals_by_reason } = std::mem::take(&mut *self.0.lock());
        let per_second = |count: u64| (count as f64 * 10.0 / length.as_secs_f64()).round() / 10.0;
        let rate = |party, what: &str, count| Rate {
            party,
            what: what.into(),
            per_second: per_second(count),
        };
        let troubles = refusals_by_reason.iter().filter(|(reason, _)| **reason != BY_THE_LEDGER);
        let heaviest = Resource::ALL.into_iter().zip(charged).flat_map(|(resource, sketches)| {
            top(sketches).map(move |(party, count)| rate(party, resource.name(), count))
        });
        let most_refused = top(refused).map(|((party, reason), count)| rate(party, reason, count));
        let summary = Summary {
            heaviest: heaviest.collect(),
            most_refused: most_refused.collect(),
            refused_per_second: per_second(troubles.map(|(_, count)| count).sum()),
        };
        (summary, refusals_by_reason)
    }
}

fn top<K: std::hash::Hash + Ord>(sketches: [Sketch<K>; 2]) -> impl Iterator<Item = (K, u64)> {
    sketches.into_iter().flat_map(|sketch| sketch.into_top(NAMED_MAX))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_spray_of_addresses_hides_no_member_and_adds_no_names() {
        let usage = Usage::default();
        usage.refuse(Party::Member(MemberId(7)), "overloaded");
        for host in 0..100_000 {
            usage.refuse(Party::Address(IpAddr::V4(host.into())), "bad_key");
            let in_one_network = Ipv6Addr::from_bits(0x2001_0db8 << 96 | u128::from(host));
            usage.charge(Party::Address(in_one_network.into()), Resource::Connections, 1);
        }
        let (summary, refusals) = usage.close_window(Duration::from_secs(2));
        let words = |rate: &Rate| format!("{} {} {}", rate.party, rate.what, rate.per_second);
        assert_eq!(words(&summary.most_refused[0]), "member 7 overloaded 0.5");
        assert!(summary.most_refused.len() <= 1 + NAMED_MAX);
        assert_eq!(words(&summary.heaviest[0]), "address 2001:db8:: connections 50000");
        assert_eq!(refusals, [("bad_key", 100_000), ("overloaded", 1)].into());
        assert_eq!(usage.close_window(Duration::from_secs(2)).0, Summary::default());
    }
}
