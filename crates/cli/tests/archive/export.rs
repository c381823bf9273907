//! `kestrel export`, as `docs/export.md` describes it. `check/export` loads PostgreSQL with it.

use tokio::io::{AsyncBufReadExt, BufReader};

use super::{
    timelines::{recover, with_old_disks},
    *,
};

async fn export(cluster: &Cluster, options: &str) -> Result<Ended> {
    run(cluster, format!("export --deadline-ms 60000 {options}").trim()).await
}

async fn rows(cluster: &Cluster, options: &str) -> Result<Vec<Value>> {
    let ended = export(cluster, options).await?;
    ensure!(ended.code == Some(0), "{ended:#?}");
    Ok(ended.out.lines().map(serde_json::from_str).collect::<Result<_, _>>()?)
}

fn number(row: &Value, column: &str) -> u64 {
    row[column].as_str().unwrap().parse().unwrap()
}

fn paid(rows: &[Value]) -> Vec<u64> {
    rows.iter().map(|it| number(it, "paid")).collect()
}

fn after(row: &Value) -> String {
    format!("--cursor {}", row["cursor"].as_str().unwrap())
}

#[tokio::test(flavor = "multi_thread")]
async fn each_payment_and_each_end_has_one_whole_row_and_any_row_can_be_the_last() -> Result<()> {
    let cluster = Cluster::launch(spec(1)).await?;
    let [operator, bank, payee] = [0, 1, 2].map(|it| cluster.client(MemberId(it)).unwrap());
    let (id, reason) = (PaymentId::from_name, "AC04".parse()?);
    let send =
        async |client: &Client, operation| client.sender().await?.number(operation).send().await;
    let to = |account, amount| Transfer::new(PAYER, AccountId(account), Amount(amount));
    let hold = |id, lifetime_ms| {
        Operation::Hold(Hold { id: HoldId(id), transfer: to(20, 9), lifetime_ms }.into())
    };
    let mut feed = bank.feed_from_now().await?.only_events();

    let hostile = Transfer { reference: Some("=1+1,\"\n\0".into()), ..to(20, 100) };
    let first = Operation::Transfer(hostile).with_details(Details::new(&b"\x01e"[..])?);
    for _ in 0..2 {
        _ = bank.pay(id("first"), first.clone()).await?;
    }
    _ = send(&bank, payment(u64::MAX)).await?;
    _ = send(&bank, Operation::Linked([to(20, 1), to(30, 2), to(20, 3)].into())).await?;
    _ = bank.offer(id("yes"), to(20, 7), 3_600_000).await?;
    _ = payee.accept(BANK, id("yes")).await?;
    _ = bank.offer(id("no"), to(20, 8), 3_600_000).await?;
    _ = payee.reject(BANK, id("no"), reason).await?;
    for (operation, code) in
        [(Operation::offer(id("late"), to(30, 6), 1), "expired"), (hold(1, 1), "hold_expired")]
    {
        _ = send(&bank, operation).await?;
        while !feed.next_page().await?.events.iter().any(|it| it.event.kind.code() == code) {}
    }
    let confirm = Operation::Confirm(Confirm { id: HoldId(2), transfer: to(20, 4) }.into());
    for operation in
        [hold(2, 3_600_000), confirm, hold(3, 3_600_000), Operation::Release(HoldId(3))]
    {
        _ = send(&bank, operation).await?;
    }
    let recall = Notice {
        to: MemberId(2),
        payer: BANK,
        payment_id: id("first"),
        kind: NoticeKind::Recall,
        reason: Some(reason),
    };
    _ = bank.notify(id("recall"), recall, None).await?;
    let received = payee.received(id("first"), None, Freshness::Linearizable).await?;
    _ = payee.return_payment(id("back"), received.returning(Amount(10), reason)).await?;
    _ = send(
        &payee,
        Operation::Withdraw(
            Withdrawal { account: AccountId(20), amount: Amount(5), reference: "".into() }.into(),
        ),
    )
    .await?;
    let issue = Admin::Issue { account: AccountId(30), amount: Amount(50) };
    for command in [issue, Admin::CloseDay { date: "2026-01-05".parse()? }] {
        _ = send(&operator, Operation::Admin(command.into())).await?;
    }

    let all = rows(&cluster, "").await?;
    let columns = [
        "kind",
        "payer",
        "payee",
        "from_account",
        "to_account",
        "amount",
        "paid",
        "currency",
        "to_balance",
        "refusal",
        "reason",
        "hold",
        "date",
    ];
    let shown = |row: &Value| {
        columns
            .map(|it| row[it].as_str().unwrap_or("-"))
            .join(" ")
            .trim_end_matches(" -")
            .to_owned()
    };
    assert_eq!(
        Vec::from_iter(all.iter().map(shown)),
        [
            "transfer 1 2 10 20 100 100 EUR 100",
            "transfer 1 - 10 20 18446744073709551615 0 - - insufficient_funds",
            "linked 1 2 10 20 1 1 EUR 101",
            "linked 1 2 10 30 2 2 EUR 7",
            "linked 1 2 10 20 3 3 EUR 104",
            "offer 1 2 10 20 7 0 EUR",
            "accepted 1 2 10 20 7 7 EUR 111",
            "offer 1 2 10 20 8 0 EUR",
            "rejected 1 2 10 20 8 0 EUR - - AC04",
            "offer 1 2 10 30 6 0 EUR",
            "expired 1 2 10 30 6 0 EUR",
            "hold 1 - 10 20 9 0 EUR - - - 1",
            "hold_expired 1 - 10 20 9 0 EUR - - - 1",
            "hold 1 - 10 20 9 0 EUR - - - 2",
            "confirm 1 2 10 20 4 4 EUR 115 - - 2",
            "hold 1 - 10 20 9 0 EUR - - - 3",
            "release 1 - - - - 0 - - - - 3",
            "recall 1 2 - - - 0 - - - AC04",
            "return 2 1 20 10 10 10 EUR 999999893 - AC04",
            "withdrawal 2 - 20 - 5 5 EUR",
            "issue - 2 - 30 50 50 EUR 57",
            "close - - - - - 0 - - - - - 2026-01-05",
        ]
    );
    assert_eq!((&all[0]["reference"], &all[0]["details"]), (&json!("=1+1,\"\n\0"), &json!("0165")));
    assert_eq!(
        (&all[17]["about"], &all[18]["about"]),
        (&all[0]["payment_id"], &all[0]["payment_id"])
    );
    for (nth, row) in all.iter().enumerate() {
        assert_eq!(rows(&cluster, &after(row)).await?, all[nth + 1..]);
    }
    let csv = export(&cluster, "--csv").await?.out;
    assert_eq!(csv.lines().count(), 1 + all.len());
    assert!(csv.contains(r#","'=1+1,""\u000a\u0000",\x0165,"#), "{csv}");
    export(&cluster, "--as 1").await?.assert_says(1, "operator");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn rows_that_a_recovery_gave_up_must_be_deleted_before_it_goes_on() -> Result<()> {
    let (cluster, _) = with_old_disks().await?;
    cluster.start_all()?;
    let mut follower = tokio::process::Command::from(command(&cluster, "export --follow")?);
    let mut follower =
        follower.stdout(Stdio::piped()).stderr(Stdio::null()).kill_on_drop(true).spawn()?;
    let mut lines = BufReader::new(follower.stdout.take().expect("it is piped")).lines();
    let mut old = Vec::<Value>::new();
    while old.len() < 20 {
        old.push(serde_json::from_str(&lines.next_line().await?.context("it has ended")?)?);
    }
    cluster.ids().try_for_each(|id| cluster.reboot(id))?;
    recover(&cluster).await?;

    // The new timeline is first shorter than the old, and then longer.
    let mut advice = String::new();
    for amounts in [101..=101, 102..=160] {
        pay(&cluster, amounts).await?;
        let refused = export(&cluster, &after(&old[19])).await?;
        refused.assert_says(4, "Delete the rows above height ");
        assert_eq!(refused.out, "");
        advice = refused.error;
    }
    assert_eq!(lines.next_line().await?, None);
    assert_eq!(follower.wait().await?.code(), Some(4));
    let kept = advice
        .split_once("above height ")
        .and_then(|it| it.1.split_once(','))
        .unwrap()
        .0
        .parse()?;
    old.retain(|it| number(it, "height") <= kept);
    old.extend(rows(&cluster, &after(&old[old.len() - 1])).await?);
    assert_eq!(paid(&old), Vec::from_iter((1..=10).chain(101..=160)));
    assert_eq!(old, rows(&cluster, "").await?);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_profile_from_before_a_second_recovery_names_no_height_to_delete_above() -> Result<()> {
    let (cluster, _) = with_old_disks().await?;
    recover(&cluster).await?;
    let kept = pay(&cluster, 101..=110).await?[9].height;
    cluster.status_until(ReplicaId(0), |it| it.replica.durable >= kept).await?;
    cluster.copy_disk(ReplicaId(0))?;
    pay(&cluster, 111..=120).await?;
    let (old, file) = (rows(&cluster, "").await?, cluster.dir().join("cluster.toml"));
    let profile = std::fs::read(&file)?;
    cluster.ids().try_for_each(|id| cluster.reboot(id))?;
    recover(&cluster).await?;
    std::fs::write(&file, profile)?;
    export(&cluster, &after(&old[old.len() - 1])).await?.assert_says(4, "has announced");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn rows_below_the_floor_come_from_the_archive_or_are_never_skipped_in_silence() -> Result<()>
{
    let cluster = Cluster::launch(spec(1)).await?;
    let places = pay(&cluster, 1..=60).await?;
    let old = rows(&cluster, "").await?;
    let archiver = Embedded::start(&cluster, KEEP_NOTHING)?;
    archiver.until(|it| it.floor > places[59].height).await?;
    drop(archiver);
    pay(&cluster, 61..=120).await?;
    // A replica goes on serving blocks below the floor until no snapshot needs them.
    let gone =
        async || export(&cluster, &after(&old[4])).await.ok().filter(|it| it.code != Some(0));
    let refused = eventually(gone).await.context("it still has them")?;
    refused.assert_says(1, "are past retention. Name the archive with --archive");
    assert_eq!(refused.out, "");
    export(&cluster, "").await?.assert_says(0, "are past retention, and are left out");

    let rest = rows(&cluster, &format!("{} --archive a", after(&old[4]))).await?;
    assert_eq!(paid(&rest), Vec::from_iter(6..=120));
    assert_eq!(rows(&cluster, "--archive a").await?, [&old[..5], &rest].concat());
    Ok(())
}
