//! The public API on real processes, through bare gRPC and HTTP rather than Kestrel's own client,
//! which would never send what these tests do.

mod access;
mod budgets;
mod caller;
mod command_line;
mod history;
mod hostile;
mod http;
mod limits;
mod live_feeds;
mod schemathesis;
mod stream;
mod waiting;
mod whole_answers;

use kestrel_lab::cluster::{Cluster, Spec};

/// Member `m` owns account `10 * m`, which holds 1,000.
async fn launch(replicas: usize) -> Cluster {
    let accounts = [(10, 1, 1000), (20, 2, 1000), (30, 3, 1000), (40, 4, 1000)];
    Cluster::launch(Spec::with_accounts(replicas, &accounts)).await.unwrap()
}
