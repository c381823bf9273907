//! As many members as the target has, all on one replica. After a blackout each of them dials every replica.

use std::time::Instant;

use anyhow::Result;
use futures_util::future::try_join_all;
use kestrel_client::{Client, Options};
use kestrel_lab::cluster::{Cluster, Spec, TIMEOUT, raise_open_files_limit, skip_outside_ci};
use kestrel_types::{AccountId, Amount, MemberId, Operation, Outcome, ReplicaId, Transfer};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const ID: ReplicaId = ReplicaId(0);
const MEMBERS: u64 = 10_000;

async fn all_pay(clients: &[Client]) -> Result<()> {
    let pay = async |client: Client| {
        let own = client.identity().member.0;
        let transfer = Transfer::new(AccountId(own), AccountId(own % MEMBERS + 1), Amount(1));
        let payment = client.sender().await?.number(Operation::Transfer(transfer));
        assert_eq!(payment.send().await?.outcome, Outcome::Settled);
        anyhow::Ok(())
    };
    let began = Instant::now();
    let paid = try_join_all(clients.iter().cloned().map(pay).map(tokio::spawn)).await?;
    println!("all had paid after {:.1?}", began.elapsed());
    paid.into_iter().collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn one_replica_holds_ten_thousand_members_and_has_them_all_back_after_a_restart() -> Result<()>
{
    if raise_open_files_limit() < 2 * MEMBERS {
        skip_outside_ci("it needs 20,000 open files");
        return Ok(());
    }
    let accounts = Vec::from_iter((1..=MEMBERS).map(|member| (member, member, 100)));
    let cluster = Cluster::launch(Spec::with_accounts(1, &accounts)).await?;
    let options = Options { deadline: TIMEOUT, ..Options::default() };
    let connect = |member| cluster.client_at(0, MemberId(member), options);
    let clients = (1..=MEMBERS).map(connect).collect::<Result<Vec<_>>>()?;
    all_pay(&clients).await?;
    cluster.kill(ID);
    cluster.start(ID)?;
    all_pay(&clients).await?;
    let (_, metrics) = cluster.admin_get(ID, "/metrics").await?;
    let open = metrics.lines().find_map(|it| it.strip_prefix("kestrel_client_connections "));
    let open: u64 = open.expect("the metric exists").parse()?;
    assert!(open >= MEMBERS, "it holds only {open} connections, so members evict each other");
    Ok(())
}
