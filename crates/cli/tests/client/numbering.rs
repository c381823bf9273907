//! No two payments get one number, and no payment gets two.

use std::{fs, os::unix::fs::symlink, process::Command, time::Duration};

use kestrel_client::{Client, Decision, Error, Freshness, Lease, Logbook, LogbookError};
use kestrel_lab::cluster::{Cluster, eventually};
use kestrel_types::{
    AccountId, Admin, Amount, MemberId, Operation, Outcome, PaymentId, ReplicaId, Seq, Transfer,
};

use crate::{BANK, FUNDS, PAYER, launch, pay};

async fn paid(bank: &Client) -> i64 {
    FUNDS - bank.balance(PAYER, Freshness::Linearizable).await.unwrap().balance.0
}

/// The ledger cannot see a request that is still on its way, as from a process that has just died.
#[tokio::test]
async fn a_new_sender_takes_no_number_that_is_in_flight() {
    let cluster = launch(1).await;
    let bank = cluster.client(BANK).unwrap();
    let in_flight = bank.sender().await.unwrap().number(pay(5));
    let equal = bank.sender().await.unwrap().number(pay(5));
    for payment in [equal, in_flight] {
        assert_eq!(payment.send().await.unwrap().outcome, Outcome::Settled);
    }
    assert_eq!(paid(&bank).await, 10);
}

#[tokio::test]
async fn a_lease_hands_a_client_number_on_only_while_the_ledger_agrees() {
    let cluster = launch(1).await;
    let bank = cluster.client(BANK).unwrap();
    let number = async || {
        let lease = Lease::take(&bank, cluster.dir()).unwrap();
        bank.leased_sender(lease).await.unwrap().number(pay(5))
    };
    let first = number().await;
    assert_eq!(first.send().await.unwrap().outcome, Outcome::Settled);
    let in_flight = number().await;
    assert_eq!((in_flight.client_number(), in_flight.seq()), (first.client_number(), Seq(3)));

    let third = number().await;
    for payment in [&third, &in_flight] {
        assert_eq!(payment.send().await.unwrap().outcome, Outcome::Settled);
    }
    // A process that has a copy of the lease goes on from there.
    let copied = bank.submit(third.client_number(), Seq(2), pay(5));
    for answer in [copied.await, number().await.send().await] {
        assert_eq!(answer.unwrap().outcome, Outcome::Settled);
    }
    assert_eq!(paid(&bank).await, 25);
}

#[tokio::test]
async fn a_new_logbook_neither_repeats_nor_hides_a_payment_in_flight() {
    let cluster = launch(1).await;
    let (bank, path) = (cluster.client(BANK).unwrap(), cluster.dir().join("logbook"));
    let mut logbook = Logbook::open(&bank, 7, &path).await.unwrap();
    drop(logbook.number("invoice-1", pay(5)).unwrap());
    drop(logbook);
    fs::remove_file(&path).unwrap();
    let mut logbook = Logbook::open(&bank, 7, &path).await.unwrap();
    let other = logbook.number("invoice-2", pay(5)).unwrap().send().await.unwrap();
    let again = logbook.number("invoice-1", pay(5)).unwrap().send().await.unwrap();
    assert_eq!(arrive_late(&bank, 1, "invoice-1").await, Ok(again));
    assert_eq!((other != again, paid(&bank).await), (true, 10));
}

#[tokio::test]
async fn a_logbook_that_has_lost_any_name_is_refused() {
    let cluster = launch(1).await;
    let (bank, path) = (cluster.client(BANK).unwrap(), cluster.dir().join("logbook"));
    let pay_invoices = async || {
        let mut logbook = Logbook::open(&bank, 7, &path).await?;
        for invoice in ["invoice-1", "invoice-2"] {
            assert_eq!(logbook.number(invoice, pay(5))?.send().await?.outcome, Outcome::Settled);
        }
        Ok(())
    };
    pay_invoices().await.unwrap();
    let whole = fs::read(&path).unwrap();
    for length in 0..whole.len() {
        fs::write(&path, &whole[..length]).unwrap();
        let result = pay_invoices().await;
        assert!(matches!(result, Err(LogbookError::Behind)), "cut at {length}: {result:?}");
    }
    fs::write(&path, whole).unwrap();
    pay_invoices().await.unwrap();
    assert_eq!(paid(&bank).await, 10);
}

#[tokio::test]
async fn a_retired_logbook_pays_nothing_twice_and_a_retired_lease_is_replaced() {
    let cluster = launch(1).await;
    let (bank, path) = (cluster.client(BANK).unwrap(), cluster.dir().join("logbook"));
    let pay_by_lease = async || {
        let lease = Lease::take(&bank, cluster.dir()).unwrap();
        let payment = bank.leased_sender(lease).await.unwrap().number(pay(1));
        assert_eq!(payment.send().await.unwrap().outcome, Outcome::Settled);
        payment.client_number()
    };
    let leased = pay_by_lease().await;
    let mut logbook = Logbook::open(&bank, 7, &path).await.unwrap();
    let settled = logbook.number("invoice-1", pay(5)).unwrap().send().await.unwrap();
    let old_copy = fs::read(&path).unwrap();
    let _ = logbook.number("invoice-2", pay(5)).unwrap().send().await.unwrap();
    let _unsent = logbook.number("invoice-3", pay(5)).unwrap();
    drop(logbook);

    // Every automatic number of today goes too.
    let retire = Admin::RetireClients { member: BANK, first: 0, last: leased | ((1 << 37) - 1) };
    let operator = cluster.client(MemberId::OPERATOR).unwrap();
    let retired = operator.submit(1, Seq(1), Operation::Admin(retire.into())).await.unwrap();
    assert_eq!(retired.outcome, Outcome::Settled);

    let mut logbook = Logbook::open(&bank, 7, &path).await.unwrap();
    assert_eq!(logbook.number("invoice-1", pay(5)).unwrap().send().await, Ok(settled));
    assert_eq!(logbook.number("invoice-3", pay(5)).unwrap().send().await, Err(Error::Retired));
    assert!(matches!(logbook.number("new", pay(5)), Err(LogbookError::UnknownName)));
    drop(logbook);
    fs::write(&path, old_copy).unwrap();
    assert!(matches!(Logbook::open(&bank, 7, &path).await, Err(LogbookError::Behind)));
    assert_ne!(pay_by_lease().await, leased);
    assert_eq!(paid(&bank).await, 12);
}

async fn retire_client_7(cluster: &Cluster) {
    let retire = Admin::RetireClients { member: BANK, first: 7, last: 7 };
    let operator = cluster.client(MemberId::OPERATOR).unwrap();
    let retired = operator.submit(1, Seq(1), Operation::Admin(retire.into())).await.unwrap();
    assert_eq!(retired.outcome, Outcome::Settled);
}

#[tokio::test]
async fn a_logbook_that_is_retired_while_open_calls_a_new_name_unknown() {
    let cluster = launch(1).await;
    let bank = cluster.client(BANK).unwrap();
    let mut logbook = Logbook::open(&bank, 7, cluster.dir().join("logbook")).await.unwrap();
    assert_eq!(pay_invoice(&mut logbook, "paid").await, Ok(Outcome::Settled));
    retire_client_7(&cluster).await;
    assert_eq!(pay_invoice(&mut logbook, "new").await, Err(LogbookError::UnknownName.into()));
    assert_eq!(pay_invoice(&mut logbook, "paid").await, Ok(Outcome::Settled));
    drop(logbook);
    let mut logbook = Logbook::open(&bank, 7, cluster.dir().join("logbook")).await.unwrap();
    assert!(matches!(logbook.number("new", pay(5)), Err(LogbookError::UnknownName)));
}

#[tokio::test]
async fn a_standby_is_never_told_the_outcome_of_its_copys_command() {
    let cluster = launch(1).await;
    let operator = cluster.client(MemberId::OPERATOR).unwrap();
    let open = async |name| Logbook::open(&operator, 7, cluster.dir().join(name)).await;
    let (mut active, mut standby) = (open("active").await.unwrap(), open("standby").await.unwrap());
    let command =
        || Operation::Admin(Admin::RetireClients { member: BANK, first: 9, last: 9 }.into());
    _ = active.number("first", command()).unwrap().send().await.unwrap();
    let second = standby.number("second", command()).unwrap().send().await;
    assert_eq!(second, Err(LogbookError::Behind.into()));
    drop(standby);
    assert!(matches!(open("standby").await, Err(LogbookError::Behind)));
}

#[tokio::test]
async fn a_standby_that_crashed_before_sending_is_not_told_of_its_copys_equal_setting() {
    let cluster = launch(1).await;
    let operator = cluster.client(MemberId::OPERATOR).unwrap();
    let open = async |name| Logbook::open(&operator, 7, cluster.dir().join(name)).await;
    let freeze = || Operation::Admin(Admin::SetFrozen { account: PAYER, frozen: true }.into());
    _ = open("standby").await.unwrap().number("second", freeze()).unwrap();
    let first = open("active").await.unwrap().number("first", freeze()).unwrap().send().await;
    assert_eq!(first.unwrap().outcome, Outcome::Settled);
    assert!(matches!(open("standby").await, Err(LogbookError::Behind)));
    assert!(open("active").await.is_ok());
}

/// `Error::Retired` says that a payment was never made, and may be sent under another number.
#[tokio::test]
async fn no_old_copy_of_a_retired_logbook_calls_a_paid_invoice_unpaid() {
    let cluster = launch(1).await;
    let (bank, path) = (cluster.client(BANK).unwrap(), cluster.dir().join("logbook"));
    let mut logbook = Logbook::open(&bank, 7, &path).await.unwrap();
    let first = logbook.number("first", pay(5)).unwrap().send().await.unwrap();
    let _unsent = logbook.number("unsent", pay(5)).unwrap();
    let last = logbook.number("last", pay(5)).unwrap().send().await.unwrap();
    drop(logbook);
    retire_client_7(&cluster).await;

    let whole = fs::read(&path).unwrap();
    for length in 0..=whole.len() {
        for (name, decision) in [("first", first), ("last", last)] {
            fs::write(&path, &whole[..length]).unwrap();
            let repeat = async {
                let mut logbook = Logbook::open(&bank, 7, &path).await?;
                Ok(logbook.number(name, pay(5))?.send().await?)
            };
            match repeat.await {
                Ok(answer) => assert_eq!(answer, decision),
                Err(LogbookError::Ledger(error)) => panic!("{name}, cut at {length}: {error}"),
                Err(error) => assert!(error.to_string().contains("may have been made"), "{error}"),
            }
        }
    }
    assert_eq!(paid(&bank).await, 10);
}

/// A file of `/proc` can be emptied, and fails a sync. A lease that a power cut brought back would
/// give out again the number of a request that is still in flight.
#[tokio::test]
async fn a_lease_is_not_taken_until_its_file_is_emptied_and_synced() {
    let cluster = launch(1).await;
    let (bank, leases) = (cluster.client(BANK).unwrap(), cluster.dir().join("leases"));
    drop(Lease::take(&bank, &leases).unwrap());
    let only_entry = |dir| fs::read_dir(dir).unwrap().next().unwrap().unwrap().path();
    let file = only_entry(only_entry(only_entry(leases.clone())));
    fs::write(&file, "9 5\n").unwrap();
    let held = Lease::take(&bank, &leases).unwrap();
    assert_eq!(fs::read(&file).unwrap(), b"");
    drop(held);

    fs::remove_file(&file).unwrap();
    symlink("/proc/thread-self/comm", &file).unwrap();
    let unsyncable = fs::File::options().append(true).open(&file).unwrap();
    assert!(unsyncable.set_len(0).is_ok() && unsyncable.sync_all().is_err());
    assert!(Lease::take(&bank, &leases).is_err());
}

/// The client has been told of nothing that the replica lacks, so a read at its token would pass.
#[tokio::test]
async fn a_replica_that_lags_does_not_vouch_for_an_old_logbook() {
    let cluster = launch(3).await;
    let (leader, path) = (cluster.leader().await.unwrap(), cluster.dir().join("logbook"));
    let lagging = ReplicaId((leader.0 + 1) % 3);
    let bank = cluster.client(BANK).unwrap().pinned(leader);
    let mut logbook = Logbook::open(&bank, 7, &path).await.unwrap();
    let (old_copy, restarted) = (fs::read(&path).unwrap(), cluster.client(BANK).unwrap());
    let restarted = restarted.pinned(lagging);
    assert_eq!(restarted.next_seq(8).await, Ok(Seq(1)));

    // The old copy is read at once, before the replica can know that it is out of touch.
    cluster.network().partition(&[lagging]);
    let _ = logbook.number("invoice-1", pay(5)).unwrap().send().await.unwrap();
    drop(logbook);
    fs::write(&path, old_copy).unwrap();
    let heal = async {
        tokio::time::sleep(Duration::from_secs(1)).await;
        cluster.network().heal();
    };
    let (opened, ()) = tokio::join!(Logbook::open(&restarted, 7, &path), heal);
    assert!(matches!(opened, Err(LogbookError::Behind)));
}

async fn pay_invoice(logbook: &mut Logbook, name: &str) -> Result<Outcome, Error> {
    Ok(logbook.number(name, pay(5)).unwrap().send().await?.outcome)
}

#[tokio::test]
async fn of_two_holders_of_a_logbook_only_one_pays() {
    let cluster = launch(1).await;
    let bank = cluster.client(BANK).unwrap();
    let [path, copy] = ["active", "standby"].map(|name| cluster.dir().join(name));
    let mut active = Logbook::open(&bank, 7, &path).await.unwrap();
    assert_eq!(pay_invoice(&mut active, "shared").await, Ok(Outcome::Settled));
    fs::copy(&path, &copy).unwrap();
    let mut standby = Logbook::open(&bank, 7, &copy).await.unwrap();

    assert_eq!(pay_invoice(&mut active, "a").await, Ok(Outcome::Settled));
    // The first would have the number of `a`, and the second would pay `a` again under the next.
    for name in ["b", "a", "c"] {
        assert_eq!(
            pay_invoice(&mut standby, name).await,
            Err(LogbookError::Behind.into()),
            "{name}"
        );
    }
    assert_eq!(pay_invoice(&mut standby, "shared").await, Ok(Outcome::Settled));
    assert_eq!(pay_invoice(&mut active, "b").await, Ok(Outcome::Settled));
    drop(standby);
    assert!(matches!(Logbook::open(&bank, 7, &copy).await, Err(LogbookError::Behind)));
    assert_eq!(paid(&bank).await, 15);
}

#[tokio::test]
async fn an_old_copy_of_a_logbook_takes_no_number_that_may_be_in_flight() {
    let cluster = launch(1).await;
    let (bank, path) = (cluster.client(BANK).unwrap(), cluster.dir().join("logbook"));
    let mut logbook = Logbook::open(&bank, 7, &path).await.unwrap();
    let sent = logbook.number("sent", pay(5)).unwrap();
    assert_eq!(sent.send().await.unwrap().outcome, Outcome::Settled);
    let old_copy = fs::read(&path).unwrap();
    drop(logbook.number("in flight", pay(5)).unwrap());
    drop(logbook);

    fs::write(&path, old_copy).unwrap();
    let mut copy = Logbook::open(&bank, 7, &path).await.unwrap();
    assert_eq!(arrive_late(&bank, 2, "in flight").await.unwrap().outcome, Outcome::Settled);
    for name in ["other", "in flight"] {
        assert_eq!(pay_invoice(&mut copy, name).await, Err(LogbookError::Behind.into()));
    }
    assert_eq!(paid(&bank).await, 10);
}

/// What a logbook's process sent just before it died.
async fn arrive_late(bank: &Client, seq: u64, name: &str) -> Result<Decision, Error> {
    bank.submit(7, Seq(seq), pay(5).with_id(PaymentId::from_name(&format!("logbook 7 {name}"))))
        .await
}

fn old_link(name: &str) -> String {
    blake3::hash(format!("5f0c+ {name}").as_bytes()).to_string()
}

/// A logbook of release 0.1.0 with one name.
fn old_file(name: &str, star: char) -> String {
    let stamp = format!("5f0c {0:016x} {0:016x} {0:016x} ", 0);
    let (check, link) = (blake3::hash(stamp.as_bytes()).to_hex(), old_link(name));
    format!("kestrel logbook v4 member 1 client 7 id {stamp}{check:.8}\n{link:.8}{star}+ {name}\n")
}

/// Records what that logbook does before it pays the name "old".
async fn bind_old(bank: &Client) {
    let reference = Some(format!("logbook names {:.32}", old_link("old")).into());
    let binding = Transfer { reference, ..Transfer::new(AccountId(0), AccountId(0), Amount(0)) };
    for seq in [0, 1 << 52, (1 << 52) + 1] {
        _ = bank.submit(7, Seq(seq), Operation::Transfer(binding.clone())).await.unwrap();
    }
}

#[tokio::test]
async fn a_retired_logbook_of_the_last_release_gets_its_answers() {
    let cluster = launch(1).await;
    let (bank, path) = (cluster.client(BANK).unwrap(), cluster.dir().join("logbook"));
    bind_old(&bank).await;
    let first = bank.submit(7, Seq(1), pay(5)).await.unwrap();
    let retire = Operation::Admin(Admin::RetireClients { member: BANK, first: 7, last: 7 }.into());
    let retired = cluster.client(MemberId::OPERATOR).unwrap().submit(1, Seq(1), retire).await;
    assert_eq!(retired.unwrap().outcome, Outcome::Settled);

    fs::write(&path, old_file("old", '*')).unwrap();
    let mut logbook = Logbook::open(&bank, 7, &path).await.unwrap();
    assert_eq!(logbook.number("old", pay(5)).unwrap().send().await, Ok(first));
    assert_eq!(logbook.number("old", pay(6)).unwrap().send().await, Err(Error::Conflict));
}

#[tokio::test]
async fn a_payment_of_the_last_release_may_arrive_after_its_logbook_is_converted() {
    let cluster = launch(1).await;
    let bank = cluster.client(BANK).unwrap();
    let open = async |name| {
        fs::write(cluster.dir().join(name), old_file(name, '*')).unwrap();
        Logbook::open(&bank, 7, cluster.dir().join(name)).await.unwrap()
    };
    let (mut winner, mut loser) = (open("old").await, open("other").await);
    bind_old(&bank).await;
    let late = bank.submit(7, Seq(1), pay(5)).await.unwrap();

    assert_eq!(pay_invoice(&mut loser, "other").await, Err(LogbookError::Behind.into()));
    assert_eq!(winner.number("old", pay(5)).unwrap().send().await, Ok(late));
    assert_eq!(pay_invoice(&mut winner, "new").await, Ok(Outcome::Settled));
    assert_eq!(paid(&bank).await, 10);
}

#[tokio::test]
async fn a_logbook_of_the_last_release_goes_on_and_a_copy_that_lost_does_not() {
    let cluster = launch(1).await;
    let (bank, path) = (cluster.client(BANK).unwrap(), cluster.dir().join("logbook"));
    bind_old(&bank).await;
    let first = bank.submit(7, Seq(1), pay(5)).await.unwrap();
    let open = async |name, star| {
        fs::write(&path, old_file(name, star)).unwrap();
        Logbook::open(&bank, 7, &path).await
    };
    assert!(matches!(open("other", '*').await, Err(LogbookError::Behind)));
    let repeat = open("old", ' ').await.unwrap().number("old", pay(5)).unwrap();
    assert_eq!(repeat.send().await, Ok(first));

    cluster.raise_floor(first.place.height.next()).await.unwrap();
    assert!(matches!(open("other", ' ').await, Err(LogbookError::Behind)));
    drop(open("old", '*').await.unwrap());
    for _ in 0..2 {
        let mut logbook = Logbook::open(&bank, 7, &path).await.unwrap();
        assert_eq!(pay_invoice(&mut logbook, "old").await, Err(Error::TooOld));
        assert_eq!(pay_invoice(&mut logbook, "new").await, Ok(Outcome::Settled));
    }
    assert_eq!(paid(&bank).await, 10);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_logbook_sends_even_if_nobody_waits_for_the_answer() {
    let cluster = launch(1).await;
    let (bank, path) = (cluster.client(BANK).unwrap(), cluster.dir().join("logbook"));
    let mut logbook = Logbook::open(&bank, 7, &path).await.unwrap();
    (1..100).for_each(|nth| drop(logbook.number(&nth.to_string(), pay(1)).unwrap().send()));
    drop(logbook);
    let has_paid_all = || async { (paid(&bank).await == 99).then_some(()) };
    assert!(eventually(has_paid_all).await.is_some());
}

#[tokio::test]
async fn a_copy_of_a_lease_gives_out_no_number_of_the_original() {
    let cluster = launch(1).await;
    let (bank, home) = (cluster.client(BANK).unwrap(), cluster.dir());
    let number = async |directory: &str| {
        let lease = Lease::take(&bank, home.join(directory)).unwrap();
        bank.leased_sender(lease).await.unwrap().number(pay(5))
    };
    let copy = |from: &str, to: &str| {
        assert!(
            Command::new("cp")
                .args(["-a", from, to])
                .current_dir(&home)
                .status()
                .unwrap()
                .success()
        );
    };
    assert_eq!(number("leases").await.send().await.unwrap().outcome, Outcome::Settled);
    copy("leases", "twin");
    copy("leases", "backup");
    let mut payments = vec![number("leases").await, number("twin").await];
    // This writes into the files that are there, so they keep their inodes.
    copy("backup/.", "leases");
    payments.push(number("leases").await);
    for payment in payments {
        assert_eq!(payment.send().await.unwrap().outcome, Outcome::Settled);
    }
    assert_eq!(paid(&bank).await, 20);
}

/// The seal is a link to a file that nothing touches, which stands for a snapshot of the file system.
#[tokio::test]
async fn a_lease_that_is_rolled_back_with_its_file_system_gives_out_no_number_twice() {
    let cluster = launch(1).await;
    let (bank, leases) = (cluster.client(BANK).unwrap(), cluster.dir().join("leases"));
    let number = async || {
        let lease = Lease::take(&bank, &leases).unwrap();
        bank.leased_sender(lease).await.unwrap().number(pay(5))
    };
    drop(Lease::take(&bank, &leases).unwrap());
    let only_entry = |dir| fs::read_dir(dir).unwrap().next().unwrap().unwrap().path();
    let file = only_entry(only_entry(only_entry(leases.clone())));
    let put_seal_back =
        || symlink(cluster.dir().join("seal"), file.with_extension("seal")).unwrap();
    put_seal_back();
    assert_eq!(number().await.send().await.unwrap().outcome, Outcome::Settled);
    let snapshot = fs::read(&file).unwrap();

    let in_flight = number().await;
    fs::remove_file(file.with_extension("seal")).unwrap();
    put_seal_back();
    fs::write(&file, snapshot).unwrap();
    let next = number().await;
    let numbers = [in_flight, next].map(|it| (it.client_number(), it.seq()));
    assert_ne!(numbers[0], numbers[1], "W3: two payments have one number");
}

/// The ledger agrees with both, as it does with two clones of a machine that run at the same moment.
#[tokio::test]
async fn of_two_equal_leases_that_are_taken_at_once_only_one_goes_on() {
    let cluster = launch(1).await;
    let (bank, leases) = (cluster.client(BANK).unwrap(), cluster.dir().join("leases"));
    let number = async |lease| bank.leased_sender(lease).await.unwrap().number(pay(5));
    let take = || Lease::take(&bank, &leases).unwrap();
    drop(take());
    let only_entry = |dir| fs::read_dir(dir).unwrap().next().unwrap().unwrap().path();
    let file = only_entry(only_entry(only_entry(leases.clone())));
    let twin = file.with_file_name("client-number-1");
    for file in [&file, &twin] {
        symlink(cluster.dir().join("seal"), file.with_extension("seal")).unwrap();
    }
    let first = number(take()).await;
    assert_eq!(first.send().await.unwrap().outcome, Outcome::Settled);
    fs::copy(&file, &twin).unwrap();

    let payments = <[_; 2]>::from(tokio::join!(number(take()), number(take())));
    for payment in &payments {
        assert_eq!(payment.send().await.unwrap().outcome, Outcome::Settled);
    }
    assert_eq!(paid(&bank).await, 15);
    assert!(payments.iter().any(|it| it.client_number() == first.client_number()));
}
