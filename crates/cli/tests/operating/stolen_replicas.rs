//! A thief has three replicas' whole directories, and runs a program of its own on each.

use std::{
    env,
    process::{Child, Command, Stdio},
    thread,
    time::Duration,
};

use anyhow::Result;
use kestrel_client::Freshness;
use kestrel_lab::cluster::{Cluster, Spec};
use kestrel_server::{Config, Gateway};
use kestrel_types::{
    AccountId, Admin, Amount, Annex, Answer, Approval, Batch, BatchSignature, ClientId, Denial,
    Effect, Expiry, Height, Identity, KeyId, MemberId, MemberKey, Operation, Order, Outcome,
    Policy, ReplicaId, Request, Role, Seq, TimelineId, Transfer,
};

use crate::{PAYEE, PAYER, client, kestrel_json, one_cent, status_says};

const LOOT: AccountId = AccountId(30);
const CLIENT: u64 = 7;
/// Holds the arguments of `kestrel start`, and makes the test's process the thief's program.
const THIEF: &str = "KESTREL_TEST_THIEF";
const TEST: &str = "stolen_replicas::a_replica_cannot_make_a_members_request";
const FORGERIES: usize = 12;

struct Thief(Child);

impl Drop for Thief {
    fn drop(&mut self) {
        _ = self.0.kill();
        _ = self.0.wait();
    }
}

#[test]
fn a_replica_cannot_make_a_members_request() -> Result<()> {
    let Ok(arguments) = env::var(THIEF) else {
        return tokio::runtime::Runtime::new()?.block_on(honest_side());
    };
    let values = Vec::from_iter(arguments.lines().skip(2).step_by(2));
    let settings = Vec::from_iter(values[1..].iter().map(|it| it.parse().expect("a setting")));
    thread::spawn(|| std::process::exit(std::io::stdin().lines().count() as i32));
    let beside = |gateway| {
        thread::spawn(|| tokio::runtime::Runtime::new().unwrap().block_on(forge(gateway)));
    };
    Ok(kestrel_server::run_beside(&Config::load(values[0].as_ref(), &settings)?, || {}, beside)?)
}

async fn honest_side() -> Result<()> {
    let spec = Spec::with_accounts(7, &[(PAYER.0, 1, 1000), (PAYEE.0, 1, 0), (LOOT.0, 2, 0)]);
    let policy = Policy { requires_signatures: true, approvals: 2 };
    let cluster = Cluster::launch(Spec { policy, ..spec }).await?;
    let (bank, operator) = (client(&cluster)?, cluster.client(MemberId::OPERATOR)?);
    assert_eq!(bank.submit(CLIENT, Seq(1), one_cent()).await?.outcome, Outcome::Settled);

    let mut thieves = Vec::new();
    for id in [4, 5, 6].map(ReplicaId) {
        cluster.kill(id);
        let start = cluster.command("start", id)?;
        let arguments = Vec::from_iter(start.get_args().map(|it| it.to_string_lossy())).join("\n");
        let mut program = Command::new(env::current_exe()?);
        program.args(["--exact", TEST]).env(THIEF, arguments);
        thieves.push(Thief(program.stdin(Stdio::piped()).stdout(Stdio::null()).spawn()?));
        status_says(&cluster, &format!("Replica {id} is the gateway of a forged batch")).await;
    }

    // Each thief ends with a true copy of the member's batch.
    let effects = kestrel_lab::cluster::eventually(|| async {
        let (mut effects, mut page) = (Vec::new(), Some(operator.log(Height(1), None).await.ok()?));
        while let Some(read) = page {
            effects.extend(read.blocks.iter().flat_map(|it| &it.entries).map(|entry| entry.2));
            page = operator.log_after(&read).await.ok()?;
        }
        (effects.iter().filter(|it| **it == Effect::Duplicate).count() >= 3).then_some(effects)
    });
    let effects = effects.await.expect("every thief has tried everything");
    let forged = Effect::Denied(Denial::Forged);
    assert!(effects[1..].iter().all(|it| [forged, Effect::Duplicate].contains(it)), "{effects:?}");
    assert!(effects.iter().filter(|it| **it == forged).count() >= 3 * FORGERIES);

    // The forgeries were all under this number.
    assert_eq!(bank.submit(CLIENT, Seq(2), one_cent()).await?.outcome, Outcome::Settled);
    for (account, balance) in [(PAYER, 998), (PAYEE, 2), (LOOT, 0)] {
        for id in (0..4).map(ReplicaId) {
            let read = operator.pinned(id).balance(account, Freshness::Linearizable).await?;
            assert_eq!(read.value.balance.0, balance);
        }
    }
    kestrel_json(
        &cluster.dir(),
        "backup --out copy --profile cluster.toml --key keys/auditor.key",
    )?;
    kestrel_json(&cluster.dir(), "audit copy --profile cluster.toml")?;
    Ok(())
}

/// Puts batches into the log past every check of the gateway's, with all that a replica knows.
async fn forge(gateway: Gateway) {
    let genuine = loop {
        tokio::time::sleep(Duration::from_millis(50)).await;
        let heights = (1..=gateway.archived().borrow().0).map(Height);
        let blocks = heights.filter_map(|height| gateway.history().block(height).ok());
        let mut batches = blocks.flat_map(|block| block.executed.body.batches.clone());
        if let Some(batch) = batches.find(|it| it.annex.signature.is_some()) {
            break batch;
        }
    };
    let (cluster, expires) = (gateway.cluster(), Expiry(u64::MAX));
    let own = MemberKey::signing(Identity { member: MemberId(1), key: KeyId(9) }, [9; 32]);
    let theft = Operation::Transfer(Transfer::new(PAYER, LOOT, Amount(500)));
    let admin = |command: Admin| Operation::Admin(command.into());
    let mut forgeries = Vec::new();
    for (member, operation) in [
        (MemberId(1), theft.clone()),
        (MemberId(1), admin(Admin::adding(own.identity, own.credential(Role::Full)))),
        (MemberId::OPERATOR, admin(Admin::Issue { account: LOOT, amount: Amount(500) })),
        (MemberId::OPERATOR, admin(Admin::SetPolicy { policy: Policy::default() })),
    ] {
        let mut batch = Batch {
            client: ClientId { member, number: CLIENT },
            key: KeyId(1),
            timeline: TimelineId::FIRST,
            requests: vec![Request { seq: Seq(2), operation }],
            annex: Annex::default(),
        };
        forgeries.push(batch.clone());
        // The right bytes, with the salt from the state, and signed by the wrong key.
        let sender = batch.sender();
        let salt =
            gateway.inspect(move |state, _| state.credential(sender)).await.unwrap().unwrap().hash;
        let message = batch.signed_message(cluster, salt, expires);
        let signature = ed25519_dalek::Signer::sign(&**own.signer.as_ref().unwrap(), &message);
        let (_, approved) = own.approve(Order::of(&batch, cluster, expires)).unwrap();
        let signatures = vec![(KeyId(4), approved), (KeyId(5), approved)];
        batch.annex.signature = Some(BatchSignature { expires, signature }.into());
        batch.annex.approval =
            (member == MemberId::OPERATOR).then(|| Approval { expires, signatures }.into());
        forgeries.push(batch);
    }
    let altered =
        |seq, operation| Batch { requests: vec![Request { seq, operation }], ..genuine.clone() };
    forgeries.extend([
        altered(Seq(2), one_cent()),
        altered(Seq(2), theft.clone()),
        Batch { client: ClientId { number: CLIENT + 1, ..genuine.client }, ..genuine.clone() },
        own.signed(Batch { key: own.identity.key, ..altered(Seq(2), theft) }, cluster, expires),
    ]);
    assert_eq!(forgeries.len(), FORGERIES);
    for batch in forgeries.iter().chain([&genuine]) {
        while !gateway.submit(batch).await.is_ok_and(|it: Vec<Answer>| !it.is_empty()) {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    }
}
