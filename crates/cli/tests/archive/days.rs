//! Closed business days outlast restarts, lost disks and retention.

use super::*;

const DATES: [&str; 4] = ["2020-01-02", "2020-01-03", "2020-01-06", "2020-01-07"];
const WEEKEND: &str = "2020-01-04";

async fn assert_all_show(cluster: &Cluster, days: &[ClosedDay]) -> Result<()> {
    for id in cluster.ids() {
        let (operator, bank) =
            (cluster.client(MemberId::OPERATOR)?.pinned(id), bank(cluster)?.pinned(id));
        for closed in days {
            let (date, freshness) = (closed.day.date, Freshness::Linearizable);
            assert_eq!(operator.trial_balance(date, freshness).await?, *closed);
            assert_eq!(bank.day_statement(BANK, date, freshness).await?, closed.statement(BANK));
        }
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_day_is_the_same_after_a_restart_a_rebuild_and_from_the_archive() -> Result<()> {
    let cluster = Cluster::launch(spec(3)).await?;
    let (operator, mut days, mut shown) =
        (cluster.client(MemberId::OPERATOR)?, Vec::new(), Vec::new());
    for (date, nth) in DATES.into_iter().zip(0..) {
        pay(&cluster, 20 * nth + 1..=20 * nth + 20).await?;
        kestrel(&cluster, &format!("day close {date}")).await?;
        run(&cluster, &format!("day close {date}")).await?.assert_says(3, "day_already_closed");
        days.push(operator.trial_balance(None, Freshness::Linearizable).await?);
        shown.push(kestrel(&cluster, "day trial-balance").await?);
        let [DayPosition { sent, .. }] = days[nth as usize].statement(BANK).positions[..] else {
            panic!("a statement has only its member's position")
        };
        assert_eq!(sent, Turnover { count: 20, sum: (400 * nth + 210).into() });
        // Three closes lie below one snapshot, and the last above all.
        if nth >= 2 {
            let options =
                if nth == 2 { "--to a --snapshot-seconds 0 --flush-ms 60000" } else { "--to a" };
            kestrel(&cluster, &once(options)).await?;
        }
    }

    cluster.wipe(ReplicaId(2))?;
    cluster.start(ReplicaId(2))?;
    cluster.whole().await?;
    assert_all_show(&cluster, &days).await?;
    cluster.ids().for_each(|id| cluster.kill(id));
    cluster.start_all()?;
    cluster.ready().await?;
    assert_all_show(&cluster, &days).await?;
    run(&cluster, &format!("day statement {WEEKEND}"))
        .await?
        .assert_says(1, "no closed business day");

    cluster.raise_floor(days[2].day.to_height).await?;
    until_too_old(&cluster, Place { height: days[1].day.to_height, index: 0 }).await?;
    assert_all_show(&cluster, &days[2..]).await?;
    assert_eq!(
        operator.trial_balance(days[1].day.date, Freshness::Session).await,
        Err(Error::TooOld)
    );
    for (date, shown) in DATES.iter().zip(shown) {
        assert_eq!(kestrel(&cluster, &format!("archive day {date} --from a")).await?, shown);
    }
    assert_eq!(
        kestrel(&cluster, &format!("archive day {} --member 2 --from a", DATES[3])).await?,
        kestrel(&cluster, &format!("day statement {} --member 2", DATES[3])).await?
    );
    for date in ["2020-01-01", WEEKEND, "2020-01-08"] {
        run(&cluster, &format!("archive day {date} --from a"))
            .await?
            .assert_says(1, "no business day");
    }
    kestrel(&cluster, "audit a").await.map(drop)
}

#[tokio::test(flavor = "multi_thread")]
async fn listings_and_a_trial_balance_of_many_pages_are_whole() -> Result<()> {
    const MEMBERS: u64 = 4200;
    let accounts = (1..=MEMBERS).flat_map(|id| [(2 * id, id, 5), (2 * id + 1, BANK.0, 1)]);
    let cluster = Cluster::launch(Spec::with_accounts(1, &Vec::from_iter(accounts))).await?;
    kestrel(&cluster, "day close 2020-01-02").await?;
    let balance = kestrel(&cluster, "day trial-balance").await?;
    assert_eq!(balance["positions"].as_array().map(Vec::len), Some(MEMBERS as usize));
    assert_eq!(balance["totals"][0]["closing_balance"], (6 * MEMBERS).to_string());
    for words in ["member list", "account list --as 1"] {
        let out = run(&cluster, &format!("{words} --json")).await?.out;
        let mut lines: Vec<Value> =
            out.lines().map(serde_json::from_str).collect::<Result<_, _>>()?;
        assert_eq!(lines.pop(), Some(json!({ "complete": true, "count": MEMBERS + 1 })));
        assert_eq!(lines.len() as u64, MEMBERS + 1);
        let id = |line: &Value| line["id"].as_str().and_then(|digits| digits.parse::<u64>().ok());
        assert!(lines.is_sorted_by(|a, b| id(a) < id(b)), "{words}");
    }
    Ok(())
}

/// The ledger would take it for most of the day, and today could then never be closed.
#[tokio::test(flavor = "multi_thread")]
async fn tomorrow_is_not_closed_by_a_slip() -> Result<()> {
    let cluster = Cluster::launch(spec(1)).await?;
    // It is still ahead if midnight passes meanwhile.
    let ahead =
        BusinessDate(((std::time::UNIX_EPOCH.elapsed()?.as_secs() + 600) / 86_400 + 1) as u32);
    run(&cluster, &format!("day close {ahead}")).await?.assert_says(1, "nothing was sent");
    run(&cluster, "day close 2999-01-01 --ahead-of-utc").await?.assert_says(3, "day_not_begun");
    kestrel(&cluster, "day close 2020-01-02").await.map(drop)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_return_is_repeated_by_the_options_that_it_prints_and_counts_once() -> Result<()> {
    const UETR: &str = "eb6305c9-1f7f-49de-aed0-16487c27b42d";
    let cluster = Cluster::launch(Spec::with_accounts(1, &[(10, 1, 100), (20, 2, 0)])).await?;
    kestrel(&cluster, &format!("transfer --from 10 --to 20 --amount 100 --id {UETR} --as 1"))
        .await?;
    let command = format!("return {UETR} --amount 10 --reason FOCR --as 2");
    let first = run(&cluster, &command).await?.out;
    let options = first.lines().last().unwrap_or_default().trim();
    assert_eq!(run(&cluster, &format!("{command} {options}")).await?.out, first);
    let day = bank(&cluster)?.day_statement(BANK, None, Freshness::Linearizable).await?;
    assert_eq!(day.positions[0].received, Turnover { count: 1, sum: 10 });
    Ok(())
}
