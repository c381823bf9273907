//! Holds every kind of answer of a history against the model.

use kestrel_store::{
    HistoryReader, SimDisk,
    history::{About, Attempt, PaymentName, PaymentQuery, Question, StatementQuery, Unavailable},
};
use kestrel_types::*;

use crate::model::{ACCOUNTS, Chain, MEMBERS};

/// Asks everything, panics at a wrong answer, and counts the questions that got none.
pub(crate) fn unanswered(history: &HistoryReader<SimDisk>, chain: &Chain) -> usize {
    let (mut results, newest) = (Vec::new(), chain.newest());
    for height in 1..=newest {
        results.push(block(history, chain, height));
        results.push(finality(history, chain, height));
        results.push(time(history, chain, chain.header(height).time));
        results.push(time(history, chain, Timestamp(chain.header(height).time.0 + 1)));
    }
    for (&(client, seq), attempt) in &chain.attempts {
        results
            .push(history.find(client, seq).map(|found| assert_eq!(found.as_ref(), Some(attempt))));
        results.extend(
            attempt.operation.payment_id().map(|id| payment(history, client.member, id, attempt)),
        );
        let unused =
            Some(Seq(seq.0 ^ 1)).filter(|seq| !chain.attempts.contains_key(&(client, *seq)));
        results
            .extend(unused.map(|seq| history.find(client, seq).map(|one| assert_eq!(one, None))));
    }
    let starts = [(1, 0), (newest / 2, 2), (newest + 1, 0)];
    for from in starts.map(|(height, index)| Place { height: Height(height), index }) {
        for account in (1..=ACCOUNTS).map(AccountId) {
            for through in [from.height.0 + 3, newest] {
                results.push(statement(history, chain, account, from, Height(through)));
            }
        }
        results.extend((0..MEMBERS).map(|member| feed(history, chain, MemberId(member), from)));
    }
    results.iter().filter(|result| result.is_err()).count()
}

type Checked = Result<(), Unavailable>;

fn block(history: &HistoryReader<SimDisk>, chain: &Chain, height: u64) -> Checked {
    assert_eq!(history.header(Height(height))?, chain.header(height));
    assert_eq!(&history.block(Height(height))?, chain.block(height));
    Ok(())
}

/// An id that is retained is never called new, whatever is missing or damaged.
fn payment(
    history: &HistoryReader<SimDisk>,
    payer: MemberId,
    id: PaymentId,
    attempt: &Attempt,
) -> Checked {
    let screening = history.screen_ids(payer, [id].into_iter(), Height(0));
    let is_retained = (history.oldest()..=screening.absent_through).contains(&attempt.place.height);
    assert!(!is_retained || screening.doubtful == [0]);
    let first_use = Question::payment(payer, id, About::FirstUse);
    let found = history.finder().look_up(first_use, |it| it.to_attempt())?;
    assert_eq!(found.as_ref(), is_retained.then_some(attempt));
    let query = PaymentQuery {
        reader: payer,
        name: PaymentName::Id(id),
        payer: None,
        from: Place::default(),
        with_notices: true,
    };
    let found = history.find_payments(query)?.entries;
    assert_eq!(found.first().map(|it| it.place), is_retained.then_some(attempt.place));
    Ok(())
}

fn finality(history: &HistoryReader<SimDisk>, chain: &Chain, height: u64) -> Checked {
    let certified = (height..).find(|height| chain.block(*height).certificate.is_some()).unwrap();
    let expected = Finality {
        header: chain.header(height),
        descendants: (height + 1..=certified).map(|height| chain.header(height)).collect(),
        certificate: chain.block(certified).certificate.clone().unwrap(),
    };
    assert_eq!(history.finality(Height(height))?, expected);
    Ok(())
}

fn time(history: &HistoryReader<SimDisk>, chain: &Chain, time: Timestamp) -> Checked {
    let earlier = chain.blocks.partition_point(|block| block.executed.header.time < time);
    assert_eq!(history.height_at(time)?, Height(earlier as u64 + 1));
    Ok(())
}

pub(crate) fn statement(
    history: &HistoryReader<SimDisk>,
    chain: &Chain,
    account: AccountId,
    from: Place,
    through: Height,
) -> Checked {
    let newest = Height(chain.newest());
    let known = (newest, chain.balance_before(account, Place { height: newest.next(), index: 0 }));
    let entries = chain.statements.get(&account).into_iter().flatten();
    let mut expected = entries.filter(|entry| entry.place >= from && entry.place.height <= through);
    let (mut next, mut balance) = (Some(from), chain.balance_before(account, from));
    while let Some(from) = next {
        let limit = 1 + account.0 as usize % 7;
        let page = history.statement(&StatementQuery { account, from, through, limit, known })?;
        assert_eq!(page.opening, balance, "account {account} from {from:?}");
        for (position, entry) in page.entries.iter().enumerate() {
            assert_eq!(Some(entry), expected.next());
            assert!(position < limit || entry.place == page.entries[limit - 1].place);
            balance = entry.balance;
        }
        assert_eq!(page.closing, balance);
        assert!(page.next.is_none_or(|next| next > from));
        next = page.next;
    }
    assert_eq!(expected.next(), None);
    Ok(())
}

fn feed(history: &HistoryReader<SimDisk>, chain: &Chain, member: MemberId, from: Place) -> Checked {
    let entries = chain.feeds.get(&member).into_iter().flatten();
    let (mut expected, mut next) = (entries.filter(|entry| entry.place >= from), from);
    loop {
        let limit = 1 + 3 * member.0 as usize;
        let page = history.feed(member, next, limit)?;
        assert!(page.entries.len() <= limit);
        page.entries.iter().for_each(|entry| assert_eq!(Some(entry), expected.next()));
        if !page.more {
            assert_eq!(expected.next(), None);
            assert_eq!(page.next, Place { height: Height(chain.newest() + 1), index: 0 });
            return Ok(());
        }
        assert!(page.next > next);
        next = page.next;
    }
}
