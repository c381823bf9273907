//! A read is right and complete, or it says that it is not.

use std::time::{Duration, Instant};

use futures_util::future::join_all;
use kestrel_client::Options;
use kestrel_lab::cluster::TIMEOUT;
use kestrel_types::*;

use crate::{
    BANK,
    commands::{kestrel, numbers},
    launch, pay,
};

#[tokio::test]
async fn the_feed_command_shows_a_transfer_that_was_just_acknowledged() {
    let cluster = launch(1).await;
    let bank = cluster.client(BANK).unwrap();
    for seq in 1..=20 {
        assert_eq!(bank.submit(7, Seq(seq), pay(1)).await.unwrap().outcome, Outcome::Settled);
        let (_, page) = kestrel(&cluster, "feed");
        assert_eq!(page["entries"].as_array().unwrap().len() as u64, seq);
    }
}

#[tokio::test]
async fn a_page_of_the_feed_command_says_whether_more_follow() {
    const PAYMENTS: u64 = 3000;
    let cluster = launch(1).await;
    let bank = cluster.client(BANK).unwrap();
    join_all((1..=PAYMENTS).map(|seq| bank.submit(7, Seq(seq), pay(1)))).await;
    let (mut words, mut sizes) = (Some("feed".to_owned()), Vec::new());
    while let Some((_, page)) = words.map(|words| kestrel(&cluster, &words)) {
        sizes.push(page["entries"].as_array().unwrap().len() as u64);
        let next = ["height", "index"].map(|name| page["next"][name].as_str().unwrap()).join(":");
        words = (page["more"] == true).then(|| format!("feed --cursor {next}"));
    }
    assert!(sizes.len() > 1 && sizes.iter().sum::<u64>() == PAYMENTS, "{sizes:?}");
}

#[tokio::test]
async fn a_number_is_found_with_the_key_that_its_command_took_by_default() {
    let cluster = launch(1).await;
    let ask = |(_, sent): &(i32, serde_json::Value), more: &str| {
        let words = format!("request {}{more}", numbers(sent));
        let (_, json) = kestrel(&cluster, &words);
        let verdict = json["answer"]["verdict"].as_str().unwrap_or("unused");
        format!("{verdict} {}", json["member"].as_str().unwrap())
    };
    let issued = kestrel(&cluster, "account issue 10 --amount 5 --client 7 --seq 1");
    let paid = kestrel(&cluster, "transfer --from 10 --to 20 --amount 5");
    assert_eq!([ask(&issued, ""), ask(&paid, "")], ["settled 0", "settled 1"]);
    assert_eq!([ask(&issued, " --as 1"), ask(&paid, " --as 0")], ["unused 1", "unused 0"]);

    std::fs::remove_file(cluster.dir().join("keys/member-1.key")).unwrap();
    assert_eq!(ask(&issued, ""), "settled 0");
}

/// A replica waits for a second before it sends an empty page.
#[tokio::test]
async fn a_quiet_feed_advances_under_a_deadline_of_less_than_a_second() {
    let cluster = launch(1).await;
    let elsewhere = cluster.client(BANK).unwrap().submit(7, Seq(1), pay(0)).await.unwrap().place;
    let options = Options { deadline: Duration::from_millis(900), ..Options::default() };
    let mut feed = cluster.client_at(0, MemberId(2), options).unwrap().feed(elsewhere);
    let give_up_at = Instant::now() + TIMEOUT;
    while feed.cursor() <= elsewhere.into() {
        let page = feed.next().await;
        assert!(page.is_ok() || Instant::now() < give_up_at, "{page:?}");
    }
}
