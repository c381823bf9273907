//! An id is paid once, whoever sends it and wherever, and only its parties find it.

use std::time::UNIX_EPOCH;

use futures_util::future::{join_all, try_join_all};
use kestrel_client::{Client, Error, Freshness::Linearizable, PaymentSearch};
use kestrel_lab::cluster::{Cluster, Spec, eventually};
use kestrel_types::*;

use crate::{
    BANK, FUNDS, PAYER,
    commands::{command, kestrel},
    launch, pay, spec,
};

const UETR: &str = "eb6305c9-1f7f-49de-aed0-16487c27b42d";

fn id(nth: u32) -> PaymentId {
    PaymentId::from_name(&nth.to_string())
}

async fn paid(bank: &Client) -> i64 {
    FUNDS - bank.balance(PAYER, Linearizable).await.unwrap().balance.0
}

/// The table of the trial rules soon forgets, and then only the gateways' searches stop a second payment.
#[tokio::test]
async fn an_id_is_paid_once_after_the_ledger_has_forgotten_it() {
    let cluster = Cluster::launch(spec(3).set("execution.trial_rules=true")).await.unwrap();
    let operator = cluster.client(MemberId::OPERATOR).unwrap();
    // A replica whose heartbeat is late counts as down, so the operator may have to ask again.
    let activates = || async {
        let activate = Admin::ActivateRules { rules: RulesVersion::TRIAL, without: [].into() };
        let activate = operator.sender().await.ok()?.number(Operation::Admin(activate.into()));
        (activate.send().await.ok()?.outcome == Outcome::Settled).then_some(())
    };
    eventually(activates).await.unwrap();
    let clients = [(); 3].map(|()| cluster.client(BANK).unwrap());
    let payroll = |bank: &Client, first| {
        try_join_all((first..first + 300).map(|nth| bank.pay(id(nth), pay(2))))
    };
    let runs = try_join_all(clients.iter().map(|bank| payroll(bank, 0))).await.unwrap();
    assert!(runs.iter().all(|run| *run == runs[0]));
    let bank = &clients[0];
    assert_eq!(paid(bank).await, 600);

    for first in [1000, 2000, 3000, 4000] {
        payroll(bank, first).await.unwrap();
    }
    let [restarted, emptied] = [1, 2].map(ReplicaId);
    cluster.kill(restarted);
    cluster.start(restarted).unwrap();
    cluster.ready().await.unwrap();
    cluster.kill(emptied);
    cluster.wipe(emptied).unwrap();
    cluster.start(emptied).unwrap();
    cluster.whole().await.unwrap();
    for gateway in cluster.ids() {
        let again = (0..300).map(|nth| (nth, 2)).chain([(0, 3)]);
        let again = again
            .map(|(nth, amount)| Request { seq: Seq(0), operation: pay(amount).with_id(id(nth)) });
        let answers = cluster
            .direct(gateway, &cluster.key(BANK).unwrap())
            .unwrap()
            .submit(0, &Vec::from_iter(again))
            .await
            .unwrap();
        let first = runs[0].iter().map(|it| Answer::Final(it.outcome, it.place));
        assert_eq!(answers, Vec::from_iter(first.chain([Answer::Conflict])));
    }
    assert_eq!(paid(bank).await, 3000);

    // Past retention it is unknown, and never unpaid.
    let floor = bank.pay(id(9000), pay(2)).await.unwrap().place.height;
    cluster.raise_floor(floor).await.unwrap();
    assert_eq!(bank.payment(id(0), Linearizable).await, Err(Error::TooOld));
    assert_eq!(bank.pay_in(bank.timeline(), Height(0), id(0), pay(2)).await, Err(Error::TooOld));
    let new = bank.pay_in(bank.timeline(), floor.previous(), id(9001), pay(2)).await.unwrap();
    assert_eq!((new.outcome, paid(bank).await), (Outcome::Settled, 3004));
    assert_eq!(bank.pay(id(0), pay(2)).await, Err(Error::TooOld));
    // This shows that the ledger had forgotten ids.
    assert_eq!(bank.pay(id(9002), pay(2)).await, Err(Error::TooOld));
    assert_eq!(paid(bank).await, 3004);
}

#[tokio::test]
async fn only_its_parties_and_the_operator_find_a_payment() {
    let accounts = [(10, 1, FUNDS), (20, 2, 0), (30, 3, FUNDS), (40, 4, 0)];
    let cluster = Cluster::launch(Spec::with_accounts(1, &accounts)).await.unwrap();
    let members = [0, 1, 2, 3, 4].map(|member| cluster.client(MemberId(member)).unwrap());
    let leg = |from, to, text: &str| Transfer {
        reference: Some(text.into()),
        ..Transfer::new(AccountId(from), AccountId(to), Amount(5))
    };
    let link = Operation::Linked([leg(10, 20, "salary"), leg(10, 40, "fee")].into());
    let linked = members[1].pay(id(1), link).await.unwrap();
    // Another member's use of the id is its own, and a refusal is seen by no payee.
    let other = members[3].pay(id(1), Operation::Transfer(leg(30, 20, "salary"))).await.unwrap();
    assert_eq!([linked.outcome, other.outcome], [Outcome::Settled; 2]);
    assert_ne!(members[1].pay(id(2), pay(u64::MAX)).await.unwrap().outcome, Outcome::Settled);

    for (search, counts) in [
        (PaymentSearch::by_id(id(1)), [2, 1, 2, 1, 1]),
        (PaymentSearch::by_id(id(1)).sent_by(BANK), [1, 1, 1, 0, 1]),
        (PaymentSearch::by_id(id(2)), [1, 1, 0, 0, 0]),
        (PaymentSearch::by_id(id(3)), [0; 5]),
        (PaymentSearch::by_reference("salary"), [2, 1, 2, 1, 0]),
        (PaymentSearch::by_reference("fee"), [1, 1, 0, 0, 1]),
        (PaymentSearch::by_reference("fee").since(linked.place.height), [0; 5]),
    ] {
        let found =
            join_all(members.iter().map(|it| it.find_payments(&search, Linearizable))).await;
        let found = found.into_iter().map(|it| it.unwrap().entries.len());
        assert_eq!(Vec::from_iter(found), counts, "{search:?}");
    }
    let (_, receipt) = members[2].receipt(linked.place).await.unwrap();
    assert_eq!(receipt.payment_id, Some((id(1), 0)));
    let forged = Receipt { payment_id: Some((id(2), 0)), ..receipt };
    assert!(forged.verify(&cluster.profile().keys()).is_err());
}

#[tokio::test]
async fn a_mistimed_attempt_leaves_its_id_unused_and_a_late_repeat_is_answered() {
    let cluster = launch(1).await;
    let bank = cluster.client(BANK).unwrap();
    let now_s = UNIX_EPOCH.elapsed().unwrap().as_secs() as u32;
    let send = |created_s| {
        let dated = Identified { id: id(1), created_s, operation: pay(5) };
        bank.submit(0, Seq(0), Operation::Identified(dated.into()))
    };
    assert!(matches!(send(now_s - 600).await, Err(Error::Unknown(_))));
    let settled = send(now_s).await.unwrap();
    assert_eq!((send(now_s - 600).await, paid(&bank).await), (Ok(settled), 5));
}

#[tokio::test]
async fn commands_pay_by_id_and_leave_no_refusal_in_the_feed() {
    let cluster = launch(1).await;
    let transfer =
        |more: &str| kestrel(&cluster, &format!("transfer --from 10 --to 20 --as 1 {more}"));
    let first = transfer(&format!("--amount 5 --id {}", UETR.to_uppercase()));
    assert_eq!((first.0, &first.1["payment_id"]), (0, &UETR.into()));
    assert_eq!(transfer(&format!("--amount 5 --id {UETR}")), first);
    assert_eq!(transfer(&format!("--amount 6 --id {UETR}")).0, 4);
    let (_, found) = kestrel(&cluster, &format!("payment {UETR} --as 2"));
    assert_eq!(found["entries"][0]["height"], first.1["height"]);

    let fresh = [(); 3].map(|()| transfer("--amount 1").1);
    let (client, seq, id) =
        (&fresh[2]["client"], &fresh[2]["seq"], fresh[2]["payment_id"].as_str().unwrap());
    assert_eq!((client, seq), (&fresh[0]["client"], &"3".into()), "no number went to a claim");
    let [client, seq] = [client, seq].map(|number| number.as_str().unwrap());
    for again in [format!("--client {client} --seq {seq}"), format!("--id {id}")] {
        assert_eq!(transfer(&format!("--amount 1 {again}")).1["height"], fresh[2]["height"]);
    }
    kestrel(&cluster, "hold reserve 1 --from 10 --to 20 --amount 2 --as 1");
    let confirm = || kestrel(&cluster, &format!("hold confirm 1 --as 1 --id {}", self::id(1)));
    assert_eq!(confirm(), (0, confirm().1));
    assert_eq!(paid(&cluster.client(BANK).unwrap()).await, 10);
}

#[tokio::test]
async fn a_checked_token_given_as_since_stands_for_its_height() {
    let cluster = launch(1).await;
    let bank = cluster.client(BANK).unwrap();
    let height = bank.pay(id(0), pay(1)).await.unwrap().place.height;
    let since = Height(ReadToken::of(&Header { height, ..Header::default() }).0);
    let last = bank.pay_in(bank.timeline(), since, id(1), pay(1)).await.unwrap();
    let found = bank.find_payments(&PaymentSearch::by_id(id(1)).since(since), Linearizable).await;
    cluster.raise_floor(last.place.height.next()).await.unwrap();
    let unknown = bank.pay_in(bank.timeline(), since, id(2), pay(1)).await;
    assert_eq!((found.unwrap().entries.len(), unknown), (1, Err(Error::TooOld)));
}

/// A suspension keeps the first attempt from being recorded, and the repeat has the options that it printed.
#[tokio::test]
async fn a_command_that_is_repeated_as_it_advises_keeps_its_id() {
    let cluster = launch(1).await;
    for words in ["transfer", "offer make"] {
        let words = format!("{words} --from 10 --to 20 --amount 5 --as 1");
        assert_eq!(kestrel(&cluster, "member suspend 1").0, 0);
        let with_json = command(&cluster, &words);
        let output = std::process::Command::new(with_json.get_program())
            .args(with_json.get_args().filter(|it| *it != "--json"))
            .envs(with_json.get_envs().filter_map(|(name, value)| Some((name, value?))))
            .output()
            .unwrap();
        assert_eq!(output.status.code(), Some(5), "{output:?}");
        assert_eq!(kestrel(&cluster, "member resume 1").0, 0);

        let text = String::from_utf8(output.stdout).unwrap();
        let options = text.lines().last().unwrap().trim();
        let (code, repeat) = kestrel(&cluster, &format!("{words} {options}"));
        assert_eq!(code, 0, "{repeat}");
        let id = repeat["payment_id"].as_str().expect("the repeat has an id");
        assert_eq!(kestrel(&cluster, &format!("{words} --id {id}")).1["height"], repeat["height"]);
    }
}

#[tokio::test]
async fn a_time_given_as_since_is_refused() {
    let cluster = launch(1).await;
    let bank = cluster.client(BANK).unwrap();
    assert_eq!(bank.pay(id(0), pay(1)).await.unwrap().outcome, Outcome::Settled);
    let since = Height(UNIX_EPOCH.elapsed().unwrap().as_secs());
    let found = bank.find_payments(&PaymentSearch::by_id(id(0)).since(since), Linearizable).await;
    let sent = bank.pay_in(bank.timeline(), since, id(1), pay(1)).await;
    for error in [found.err(), sent.err()] {
        assert!(
            matches!(&error, Some(Error::Invalid(why)) if why.contains("`since`")),
            "{error:?}"
        );
    }
    assert_eq!(bank.pay(id(1), pay(1)).await.unwrap().outcome, Outcome::Settled);
    assert_eq!(paid(&bank).await, 2);
}
