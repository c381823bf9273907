//! As many members as the target has, all on one replica. After a blackout each of them dials every replica.

use std::time::Instant;

use anyhow::Result;
use futures_util::{StreamExt, TryStreamExt, future::try_join_all, stream};
use kestrel_client::{Client, Options};
use kestrel_lab::cluster::{
    Cluster, Spec, TIMEOUT, eventually, raise_open_files_limit, skip_outside_ci,
};
use kestrel_types::{
    AccountId, Amount, Answer, MemberId, Operation, Outcome, ReplicaId, Request, Seq, Transfer,
};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const ID: ReplicaId = ReplicaId(0);
const MEMBERS: u64 = 10_000;

async fn connections(cluster: &Cluster, id: ReplicaId) -> Result<u64> {
    let (_, metrics) = cluster.admin_get(id, "/metrics").await?;
    let open = metrics.lines().find_map(|it| it.strip_prefix("kestrel_client_connections "));
    Ok(open.expect("the metric exists").parse()?)
}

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
    let open = connections(&cluster, ID).await?;
    assert!(open >= MEMBERS, "it holds only {open} connections, so members evict each other");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn an_outage_counts_in_a_clients_stats_before_it_has_ended() -> Result<()> {
    let cluster = Cluster::launch(Spec::with_accounts(1, &[(1, 1, 100)])).await?;
    let client = cluster.client_at(0, MemberId(1), Options::default())?;
    client.ready().await?;
    let before = client.stats().unconnected_max;
    cluster.kill(ID);
    let counts = || async { (client.stats().unconnected_max > before).then_some(()) };
    eventually(counts).await.expect("a member that never came back would pass for the best");
    Ok(())
}

/// Half of them use the client, which dials every replica, and half make one plain call.
#[tokio::test(flavor = "multi_thread")]
async fn members_that_connect_anew_for_each_payment_are_all_served_and_leave_nothing_open()
-> Result<()> {
    const BANKS: u64 = 500;
    let accounts = Vec::from_iter((1..=BANKS).map(|member| (member, member, 100)));
    let cluster = Cluster::launch(Spec::with_accounts(3, &accounts)).await?;
    let pay = async |nth: u64| {
        let (member, seq) = (MemberId(nth % BANKS + 1), Seq(nth / BANKS));
        let transfer =
            Transfer::new(AccountId(member.0), AccountId(member.0 % BANKS + 1), Amount(1));
        let operation = Operation::Transfer(transfer);
        if nth.is_multiple_of(2) {
            let client = cluster.client_at(
                0,
                member,
                Options { deadline: TIMEOUT, ..Options::default() },
            )?;
            assert_eq!(client.submit(1, seq, operation).await?.outcome, Outcome::Settled);
        } else {
            let line = cluster.direct(ID, &cluster.key(member)?)?;
            let answers = line.submit(1, &[Request { seq, operation }]).await?;
            assert!(matches!(answers[..], [Answer::Final(Outcome::Settled, _)]), "{answers:?}");
        }
        anyhow::Ok(())
    };
    let began = Instant::now();
    stream::iter(0..8 * BANKS).map(pay).buffer_unordered(100).try_collect::<()>().await?;
    println!("all had paid after {:.1?}", began.elapsed());
    for id in cluster.ids() {
        let are_closed =
            || async { connections(&cluster, id).await.ok().filter(|open| *open < 10) };
        eventually(are_closed).await.expect("the connections end with their clients");
    }
    Ok(())
}
