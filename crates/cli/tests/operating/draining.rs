//! A replica that is told to stop answers what it holds.

use kestrel_api::{Problem, ProblemCode};
use kestrel_types::{Request, Seq};

use super::*;

/// A replica that has noticed the loss of its majority turns a call away at once, so there are several attempts.
#[tokio::test(flavor = "multi_thread")]
async fn without_a_majority_a_replica_that_stops_sends_its_callers_elsewhere() -> Result<()> {
    let (cluster, id, others) = (launch(3).await?, ReplicaId(0), [1, 2].map(ReplicaId));
    let bank = cluster.direct(id, &cluster.key(MemberId(1))?)?;
    for seq in (1..=20).map(Seq) {
        received(&cluster, id).await?;
        _ = bank.balance(PAYER, None).await;
        others.iter().for_each(|id| cluster.pause(*id));
        let bank = bank.clone();
        let mut call =
            tokio::spawn(
                async move { bank.submit(1, &[Request { seq, operation: one_cent() }]).await },
            );
        if tokio::time::timeout(Duration::from_secs(1), &mut call).await.is_err() {
            cluster.terminate(id).await?;
            let status = call.await?.expect_err("nothing can settle");
            let code = Problem::from_status(&status).map(|it| it.code);
            // A read of the key may have run out of time first.
            assert!(matches!(code, Some(ProblemCode::Draining | ProblemCode::Stalled)), "{status}");
            return Ok(());
        }
        others.iter().for_each(|id| cluster.resume(*id));
    }
    panic!("the replica never held a call");
}
