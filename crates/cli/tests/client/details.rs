//! A payment's details reach its payee and the operator whole, and nobody else.

use futures_util::future::{join_all, try_join_all};
use kestrel_api::{json, pb};
use kestrel_client::{Client, Error, Freshness, PaymentSearch, Period};
use kestrel_lab::cluster::{Cluster, Spec, eventually};
use kestrel_types::{Outcome::Settled, *};

use crate::{
    BANK, FUNDS, PAYER,
    events::events,
    pay,
    payment_ids::{fill_the_table, launch_forgetful},
    spec,
};

const PAYEE: MemberId = MemberId(2);
const NOW: Freshness = Freshness::Linearizable;

fn id(name: impl ToString) -> PaymentId {
    PaymentId::from_name(&name.to_string())
}

fn details(name: impl ToString, length: usize) -> Option<Details> {
    let mut bytes = vec![0; length];
    blake3::Hasher::new().update(name.to_string().as_bytes()).finalize_xof().fill(&mut bytes);
    Details::new(bytes).unwrap()
}

fn offer(amount: u64) -> Operation {
    let transfer = Transfer::new(PAYER, AccountId(20), Amount(amount));
    Operation::Offer { transfer, lifetime_ms: 3_600_000 }
}

/// Each entry's details, and whether they are unknown.
async fn stated(client: &Client, account: u64, with_details: bool) -> Vec<(Option<Details>, bool)> {
    let (mut period, mut all) =
        (Period { with_details, limit: Some(1000), ..Period::default() }, Vec::new());
    loop {
        let page = client.statement(AccountId(account), period, NOW).await.unwrap().value;
        assert!(page.entries.iter().flat_map(|it| &it.details).count() <= 256);
        all.extend(page.entries.into_iter().map(|it| (it.details, it.details_unknown)));
        period.cursor = page.next;
        if page.next.is_none() {
            return all;
        }
    }
}

#[tokio::test]
async fn details_reach_the_two_parties_and_the_operator_and_nobody_else() {
    let accounts = [(10, 1, FUNDS), (20, 2, 0), (30, 3, 0)];
    let policy = Policy { requires_signatures: true, approvals: 0 };
    let cluster =
        Cluster::launch(Spec { policy, ..Spec::with_accounts(3, &accounts) }).await.unwrap();
    let [operator, bank, payee, stranger] =
        [0, 1, 2, 3].map(|member| cluster.client(MemberId(member)).unwrap());
    let mut live = payee.feed_from_now().await.unwrap().only_events();
    let start = live.cursor();
    assert_eq!(live.next_page().await.unwrap().events, []);
    let [sent, offered, returned] =
        [("a", 1), ("b", DETAILS_BYTES_MAX), ("c", 300)].map(|(name, bytes)| details(name, bytes));

    let transfer = pay(5).with_details(sent.clone()).in_currency(Currency::EUR);
    let paid = bank.pay(id("transfer"), transfer.clone()).await.unwrap();
    let made = bank.pay(id("offer"), offer(7).with_details(offered.clone())).await.unwrap();
    let refused =
        bank.pay(id("refused"), pay(u64::MAX).with_details(details("d", 9))).await.unwrap();
    assert_eq!(events(&mut live, 1).await[0].details, offered);
    assert_eq!(payee.accept(BANK, id("offer")).await.unwrap().outcome, Settled);
    let back = payee.received(id("offer"), None, NOW).await.unwrap();
    let back = Operation::from(back.returning(Amount(2), "AC04".parse().unwrap()));
    let last = payee.pay(id("return"), back.with_details(returned.clone())).await.unwrap();
    assert_eq!([paid, made, last].map(|it| it.outcome), [Settled; 3]);

    for replica in cluster.ids() {
        let told = events(&mut payee.pinned(replica).feed(start), 2).await;
        assert_eq!([&told[0].details, &told[1].details], [&offered, &None]);
    }
    let find = async |client: &Client, name| {
        client.find_payments(&PaymentSearch::by_id(id(name)), NOW).await.unwrap()
    };
    assert_eq!(find(&payee, "transfer").await.entries[0].received[0].details, sent);
    assert_eq!(find(&payee, "offer").await.events[0].details, offered);
    assert_eq!(find(&bank, "return").await.entries[0].received[0].details, returned);
    for client in [&bank, &operator] {
        let own = find(client, "transfer").await.entries.remove(0).sent.unwrap();
        assert_eq!(*own.request.operation.without_id(), transfer);
    }
    let all = [&sent, &offered, &returned].map(|it| (it.clone(), false));
    for (client, account) in [(&bank, 10), (&payee, 20), (&operator, 20)] {
        assert_eq!(stated(client, account, true).await, all);
        assert_eq!(stated(client, account, false).await, [const { (None, false) }; 3]);
        for (decision, (expected, _)) in [paid, made, last].iter().zip(&all) {
            let (fact, whole) = client.receipt_with_details(decision.place).await.unwrap();
            assert_eq!((whole.details(), whole.authorisation.is_some()), (expected.as_ref(), true));
            let bare = client.receipt(decision.place).await.unwrap();
            assert_eq!(
                (bare.0, bare.1.details(), bare.1.numbers),
                (fact, None, whole.without_details().numbers)
            );
            assert!(!json::encode(&pb::Receipt::from(&bare.1)).to_string().contains("details"));
        }
    }

    for (client, name, decision) in [
        (&stranger, "transfer", paid),
        (&stranger, "offer", made),
        (&stranger, "return", last),
        (&payee, "refused", refused),
    ] {
        assert_eq!(find(client, name).await, Default::default());
        let receipt = client.receipt_with_details(decision.place).await;
        assert!(matches!(receipt, Err(Error::NotFound(_))), "{name}");
    }
    let mut others = stranger.feed(start);
    while others.cursor() <= last.place.into() {
        assert_eq!(others.next_page().await.unwrap(), Default::default());
    }
}

#[tokio::test]
async fn other_details_are_a_conflict_by_id_by_number_in_one_block_and_past_the_table() {
    let cluster = launch_forgetful(1).await;
    let bank = cluster.client(BANK).unwrap();
    let attempts = || {
        let all =
            [details("a", 300), details("a", 300), details("b", 300), details("a", 299), None];
        let all = all.map(|it| pay(5).with_details(it));
        let by_id = all.clone().map(|it| bank.pay(id("rent"), it));
        let by_number = all.map(|it| bank.submit(7, Seq(1), it));
        async { [join_all(by_id).await, join_all(by_number).await] }
    };
    let first = attempts().await;
    for answers in &first {
        assert_eq!((answers[0].clone().unwrap().outcome, &answers[1]), (Settled, &answers[0]));
        assert_eq!(answers[2..], [const { Err(Error::Conflict) }; 3]);
    }
    _ = bank.pay(id("bare"), pay(5)).await.unwrap();
    fill_the_table(&bank).await;
    assert_eq!(attempts().await, first);
    let added = bank.pay(id("bare"), pay(5).with_details(details("a", 1))).await;
    assert_eq!(added, Err(Error::Conflict));
    assert_eq!(bank.balance(PAYER, NOW).await.unwrap().balance.0, FUNDS - 3 * 5);
}

#[tokio::test]
async fn details_are_refused_until_rules_4_and_an_earlier_payment_keeps_its_outcome() {
    let cluster = Cluster::launch(Spec { rules: Some(RulesVersion::V3), ..spec(3) }).await.unwrap();
    let [operator, bank] = [0, 1].map(|member| cluster.client(MemberId(member)).unwrap());
    let detailed = |amount| pay(amount).with_details(details("a", 300));
    let (early, by_id, by_number) = tokio::join!(
        bank.pay(id("early"), detailed(1)),
        bank.pay(id("old"), pay(2)),
        bank.submit(7, Seq(1), pay(4))
    );
    assert!(early.as_ref().unwrap_err().to_string().contains("details need rules 4"), "{early:?}");
    assert_eq!([&by_id, &by_number].map(|it| it.as_ref().unwrap().outcome), [Settled; 2]);
    assert_eq!(bank.payment(id("early"), NOW).await, Ok(None));

    let activate = Admin::ActivateRules { rules: RulesVersion::V4, without: [].into() };
    // It is refused until the leader has heard lately from every replica.
    let mut seqs = (1..).map(Seq);
    let attempt = || {
        let sent =
            operator.submit(1, seqs.next().unwrap(), Operation::Admin(activate.clone().into()));
        async { (sent.await.unwrap().outcome == Settled).then_some(()) }
    };
    eventually(attempt).await.expect("the rules are activated");
    for bank in cluster.ids().map(|replica| bank.pinned(replica)) {
        assert_eq!(bank.pay(id("early"), detailed(1)).await.unwrap().outcome, Settled);
        assert_eq!(bank.pay(id("old"), detailed(2)).await, by_id);
        assert_eq!(bank.submit(7, Seq(1), detailed(4)).await, by_number);
        assert_eq!(bank.pay(id("old"), detailed(3)).await, Err(Error::Conflict));
    }
    assert_eq!(bank.balance(PAYER, NOW).await.unwrap().balance.0, FUNDS - 7);
}

#[tokio::test]
async fn thousands_of_the_longest_details_pass_every_bound() {
    const OFFERS: usize = 3000;
    let cluster = Cluster::launch(spec(3)).await.unwrap();
    let [operator, bank, payee] = [0, 1, 2].map(|member| cluster.client(MemberId(member)).unwrap());
    let mut feed = payee.feed_from_now().await.unwrap().only_events();
    let longest = |id: PaymentId| details(id, DETAILS_BYTES_MAX);
    let make = |nth| bank.pay(id(nth), offer(1).with_details(longest(id(nth))));
    let made = try_join_all((0..OFFERS).map(make)).await.unwrap();
    assert!(made.iter().all(|it| it.outcome == Settled));
    assert_eq!(try_join_all((0..OFFERS).map(make)).await.unwrap(), made);

    let offers = events(&mut feed, OFFERS).await;
    let ids = Vec::from_iter(offers.iter().map(|it| it.event.kind.payment_id().unwrap()));
    assert!(offers.iter().zip(&ids).all(|(offer, id)| offer.details == longest(*id)));
    let accepted = try_join_all(ids.iter().map(|id| payee.accept(BANK, *id))).await.unwrap();
    let mut expected = Vec::from_iter(accepted.iter().zip(ids).map(|(it, id)| (it.place, id)));
    expected.sort();
    let expected = Vec::from_iter(expected.into_iter().map(|(_, id)| (longest(id), false)));
    assert!(stated(&operator, 20, true).await == expected);
}

#[tokio::test]
async fn a_statement_says_so_if_an_accepted_offer_is_past_retention() {
    let cluster = Cluster::launch(spec(1)).await.unwrap();
    let [bank, payee] = [BANK, PAYEE].map(|member| cluster.client(member).unwrap());
    _ = bank.pay(id("old"), offer(1).with_details(details("old", 9))).await.unwrap();
    let kept = bank.pay(id("kept"), offer(1).with_details(details("kept", 9))).await.unwrap();
    _ = bank.pay(id("bare"), offer(1)).await.unwrap();
    for name in ["old", "kept", "bare"] {
        assert_eq!(payee.accept(BANK, id(name)).await.unwrap().outcome, Settled);
    }
    cluster.raise_floor(kept.place.height).await.unwrap();
    let first_retained = async || {
        let page = payee.statement(AccountId(20), Period::default(), NOW).await;
        page.ok()?.truncated_before
    };
    assert_eq!(eventually(first_retained).await, Some(kept.place.height));
    let expected = [(None, true), (details("kept", 9), false), (None, false)];
    assert_eq!(stated(&payee, 20, true).await, expected);
}
