//! Payments below the floor, as `docs/old-payments.md` describes them: an observer answers from the archive, and the
//! voters take its receipts.

use kestrel_client::{Entry, PaymentSearch, Period, Received, Since};

use super::{
    timelines::{recover, with_old_disks},
    *,
};

const PAYEE: MemberId = MemberId(2);
const NOW: Freshness = Freshness::Linearizable;

fn id(name: impl ToString) -> PaymentId {
    PaymentId::from_name(&name.to_string())
}

fn now() -> Timestamp {
    Timestamp(std::time::UNIX_EPOCH.elapsed().unwrap().as_micros() as u64)
}

async fn restart(cluster: &Cluster, observer: ReplicaId) -> Result<()> {
    cluster.kill(observer);
    cluster.start(observer)?;
    cluster.observing(observer).await
}

async fn add_observer(cluster: &mut Cluster) -> Result<ReplicaId> {
    let observer = cluster.add_observer(0, None).await?;
    cluster.set(observer, r#"storage.archive=["../a", "../b"]"#);
    restart(cluster, observer).await.map(|()| observer)
}

/// Has an archiver raise the floor above this place.
async fn expire(cluster: &Cluster, place: Place) -> Result<()> {
    let archiver = Embedded::start(cluster, KEEP_NOTHING)?;
    archiver.until(|it| it.floor > place.height).await?;
    drop(archiver);
    until_too_old(cluster, place).await
}

/// Waits until the observer has an outline that reaches the floor.
pub(super) async fn until_it_has(cluster: &Cluster, observer: &Client, place: Place) -> Result<()> {
    if eventually(async || observer.receipt(place).await.ok()).await.is_none() {
        observer.receipt(place).await.with_context(|| cluster.logs())?;
    }
    Ok(())
}

/// The opening balance, the entries and the closing balance of all pages, each of which goes on from the last.
async fn statement(
    client: &Client,
    account: u64,
    mut period: Period,
) -> Result<(i64, Vec<Entry>, i64)> {
    period.limit = Some(7);
    let mut page = client.statement(AccountId(account), period, NOW).await?;
    let (opening, mut entries) = (page.opening_balance.0, Vec::new());
    loop {
        entries.extend(page.entries.iter().cloned());
        let closing = page.closing_balance;
        let Some(next) = page.next else { return Ok((opening, entries, closing.0)) };
        page = client
            .statement(AccountId(account), Period { cursor: Some(next), ..period }, NOW)
            .await?;
        assert_eq!(page.opening_balance, closing);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_observer_gives_the_answers_that_the_voters_gave_before_the_floor_rose() -> Result<()> {
    let mut cluster = Cluster::launch(spec(1)).await?;
    let observer = add_observer(&mut cluster).await?;
    let [operator, bank, payee] = [0, 1, 2].map(|it| cluster.client(MemberId(it)).unwrap());
    let began = now();
    let details = Details::new(&b"parties"[..])?;
    let transfer = Transfer {
        reference: Some("rent".into()),
        ..Transfer::new(PAYER, AccountId(20), Amount(500))
    };
    _ = bank
        .pay(
            id("offer"),
            Operation::Offer { transfer, lifetime_ms: 3_600_000 }.with_details(details),
        )
        .await?;
    let accepted = payee.accept(BANK, id("offer")).await?.place;
    let early = pay(&cluster, 1..=20).await?;
    let date = "2026-01-05".parse()?;
    _ = operator
        .sender()
        .await?
        .number(Operation::Admin(Admin::CloseDay { date }.into()))
        .send()
        .await?;
    // That is more than one segment of an outline.
    let late = pay(&cluster, 21..=2200).await?[2179];
    let time = bank.header(Some(early[9].height)).await?.0.time;

    let through =
        |height| Period { to_height: Some(height), with_details: true, ..Period::default() };
    let periods = [
        (20, through(early[19].height)),
        (20, Period { from_time: Some(time), ..through(early[15].height) }),
        (20, Period { from_height: Some(Height(late.height.0 - 9)), ..through(late.height) }),
        // Nothing ever moves this account.
        (30, Period { from_time: Some(time), ..through(late.height) }),
    ];
    let answers = async |payee: &Client| {
        let mut statements = Vec::new();
        for (account, period) in periods {
            statements.push(statement(payee, account, period).await?);
        }
        let mut found = Vec::new();
        for search in [PaymentSearch::by_id(id("offer")), PaymentSearch::by_reference("rent")] {
            found.push(payee.find_payments(&search, NOW).await?);
        }
        let (fact, day) =
            (payee.receipt(accepted).await?.0, payee.day_statement(PAYEE, Some(date), NOW).await?);
        anyhow::Ok((statements, found, fact, day))
    };
    let before = answers(&payee).await?;
    assert_eq!(
        (before.0[0].1.len(), before.0[0].1[0].details.as_deref()),
        (21, Some(&b"parties"[..]))
    );

    expire(&cluster, late).await?;
    let newest = pay(&cluster, 2201..=2210).await?[9];
    assert!(matches!(answers(&payee).await.unwrap_err().downcast(), Ok(Error::TooOld)));
    let there = payee.pinned(observer);
    until_it_has(&cluster, &there, late).await?;
    assert_eq!(answers(&there).await?, before);
    let across = Period { from_height: Some(late.height), ..through(newest.height) };
    let changes = statement(&there, 20, across).await?.1.into_iter().map(|it| it.change.0);
    assert_eq!(Vec::from_iter(changes), Vec::from_iter(2200..=2210));
    assert_eq!(
        bank.pinned(observer).payment_since(Since::Time(began), id("never"), NOW).await,
        Ok(None)
    );
    assert!(matches!(
        bank.pinned(observer).statement(AccountId(20), through(late.height), NOW).await,
        Err(Error::NotFound(_))
    ));

    // The blocks stay in the archive, and a damaged copy is passed over.
    let index = cluster.replica_dir(observer).join("archive-index");
    let holds_details = |it: &PathBuf| {
        memchr::memmem::find(&fs::read(it).unwrap_or_default(), b"parties").is_some()
    };
    assert!(!files(&index).is_empty() && !files(&index).iter().any(holds_details));
    let forge = |copy: &str| {
        for pack in
            files(&cluster.dir().join(copy).join("blocks")).iter().filter(|it| holds_details(it))
        {
            let mut bytes = fs::read(pack).unwrap();
            let at = memchr::memmem::find(&bytes, b"parties").unwrap();
            bytes[at] ^= 1;
            fs::write(pack, bytes).unwrap();
        }
    };
    forge("a");
    restart(&cluster, observer).await?;
    until_it_has(&cluster, &there, late).await?;
    assert_eq!(answers(&there).await?, before);
    cluster.kill(observer);
    fs::remove_file(
        files(&index)
            .iter()
            .find(|it| it.extension().is_some_and(|it| it == "index"))
            .context("none is sealed")?,
    )?;
    restart(&cluster, observer).await?;
    until_it_has(&cluster, &there, late).await?;
    assert_eq!(answers(&there).await?, before);
    forge("b");
    restart(&cluster, observer).await?;
    until_it_has(&cluster, &there, late).await?;
    // No copy of its pack is sound any more, but a block is read by itself.
    assert_eq!(there.receipt(accepted).await?.0, before.2);
    let options =
        kestrel_client::Options { deadline: Duration::from_secs(2), ..Default::default() };
    let impatient = cluster.client_at(0, PAYEE, options)?.pinned(observer);
    assert!(matches!(
        impatient.find_payments(&PaymentSearch::by_id(id("offer")), NOW).await,
        Err(Error::Unknown(_))
    ));
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn returns_before_and_after_the_floor_rose_stop_at_the_payment_together() -> Result<()> {
    let mut cluster = Cluster::launch(spec(3)).await?;
    let observer = add_observer(&mut cluster).await?;
    let options = kestrel_client::Options { prefer_observers: true, ..Default::default() };
    let [bank, payee] = [BANK, PAYEE].map(|it| cluster.client_at(0, it, options).unwrap());
    let to = |account, amount| Transfer::new(PAYER, AccountId(account), Amount(amount));
    _ = bank.pay(id("plain"), payment(100)).await?;
    _ = bank.pay(id("link"), Operation::Linked([to(20, 60), to(30, 9), to(20, 40)].into())).await?;
    _ = bank.offer(id("offer"), to(20, 100), 3_600_000).await?;
    _ = payee.accept(BANK, id("offer")).await?;
    let open = bank.offer(id("open"), to(20, 100), 3_600_000).await?.place;
    _ = bank.pay(id("command"), payment(100)).await?;
    let reason = "FOCR".parse()?;
    let give_back = async |name: &str, amount: u64| {
        let received = Received {
            payer: BANK,
            id: id(name),
            from: PAYER,
            to: AccountId(20),
            amount: Amount(100),
        };
        let (since, sent) = (Since::Time(now()), received.returning(Amount(amount), reason));
        payee
            .pay_since(since, id(format!("{name} {amount}")), sent.into())
            .await
            .map(|it| it.outcome)
    };
    let names = ["plain", "link", "offer"];
    for name in names {
        assert_eq!(give_back(name, 30).await, Ok(Outcome::Settled));
    }
    let last = pay(&cluster, 1..=3).await?[2];
    expire(&cluster, last).await?;
    until_it_has(&cluster, &payee.pinned(observer), last).await?;

    for name in names {
        assert_eq!(give_back(name, 70).await, Err(Error::TooOld));
        // Another member's receipt does nothing for this one.
        bank.present_payment(BANK, id(name)).await?;
        assert_eq!(give_back(name, 70).await, Err(Error::TooOld));
        payee.present_payment(BANK, id(name)).await?;
        let exceeds = Ok(Outcome::Refused(Refusal::ExceedsPayment));
        assert_eq!(
            [give_back(name, 71).await, give_back(name, 70).await, give_back(name, 1).await],
            [exceeds.clone(), Ok(Outcome::Settled), exceeds]
        );
    }
    let mut receipt = payee.receipt(open).await?.1;
    payee.present(&receipt).await?;
    assert_eq!(give_back("open", 1).await, Err(Error::TooOld));
    let operator = cluster.client(MemberId::OPERATOR)?;
    assert!(
        matches!(operator.present(&receipt).await, Err(Error::Invalid(why)) if why.contains("party"))
    );
    receipt.content = Content::Whole(Operation::Transfer(to(20, 100)), Some(Currency::EUR));
    assert!(
        matches!(payee.present(&receipt).await, Err(Error::Invalid(why)) if why.contains("proves nothing"))
    );

    for words in ["notice recall {} --to 2 --as 1", "return {} --reason FOCR --as 2"] {
        let words = words.replace("{}", &id("command").to_string())
            + " --prefer-observers --deadline-ms 60000";
        assert_eq!(kestrel(&cluster, &words).await?["verdict"], "settled");
    }
    assert_eq!(balance(&cluster).await?, FUNDS - 9 - 6);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn what_a_recovery_gave_up_is_neither_served_nor_taken_as_evidence() -> Result<()> {
    let (mut cluster, given_up) = with_old_disks().await?;
    cluster.start_all()?;
    let paid = bank(&cluster)?.pay(id("lost"), payment(1000)).await?.place;
    let receipt = bank(&cluster)?.receipt(paid).await?.1;
    kestrel(&cluster, &once("--to a --to b --to c --to d")).await?;
    cluster.ids().try_for_each(|id| cluster.reboot(id))?;
    recover(&cluster).await?;
    let last = pay(&cluster, 101..=160).await?[59];
    assert!(last.height > given_up.height);
    let observer = add_observer(&mut cluster).await?;
    expire(&cluster, last).await?;

    let (bank, there) =
        (bank(&cluster)?, cluster.client_at(0, PAYEE, Default::default())?.pinned(observer));
    until_it_has(&cluster, &there, last).await?;
    let changes =
        statement(&there, 20, Period::default()).await?.1.into_iter().map(|it| it.change.0);
    assert_eq!(Vec::from_iter(changes), Vec::from_iter((1..=10).chain(101..=160)));
    assert_eq!(there.find_payments(&PaymentSearch::by_id(id("lost")), NOW).await?.entries, []);
    assert!(
        matches!(bank.present(&receipt).await, Err(Error::Invalid(why)) if why.contains("proves nothing"))
    );
    Ok(())
}
