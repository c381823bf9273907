//! The Rust client, and the commands that are built on it, against real processes.

mod aliases;
mod answers;
mod commands;
mod details;
mod directory;
mod endings;
mod events;
mod express;
mod failover;
mod flood;
mod impostor;
mod inbox;
mod missing_history;
mod notices;
mod numbering;
mod offers;
mod payment_ids;
mod reading;
mod repeats;
mod returns;
mod sessions;
mod since;
mod verify;

use kestrel_lab::cluster::{Cluster, Spec};
use kestrel_types::{AccountId, Amount, MemberId, Operation, Transfer};

const BANK: MemberId = MemberId(1);
const PAYER: AccountId = AccountId(10);
const FUNDS: i64 = 1_000_000;

/// Member 1 owns account 10, which holds the funds. Member 2 owns account 20.
fn spec(replicas: usize) -> Spec {
    Spec::with_accounts(replicas, &[(10, 1, FUNDS), (20, 2, 0)])
}

async fn launch(replicas: usize) -> Cluster {
    Cluster::launch(spec(replicas)).await.unwrap()
}

fn pay(amount: u64) -> Operation {
    Operation::Transfer(Transfer::new(PAYER, AccountId(20), Amount(amount)))
}
