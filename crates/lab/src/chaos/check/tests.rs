//! A right history passes, and each way of spoiling it is laid at the right promise's door.

use std::collections::BTreeSet;

use kestrel_types::{
    AccountId, Amount, Balance, BlockTime, ClientId, Digest, Header, MemberId, Outcome, Place,
    Refusal, ReplicaId, Seq, Timestamp,
};

use super::{Promise::*, *};
use crate::model::Payment;

const SHORT: Outcome = Outcome::Refused(Refusal::InsufficientFunds);

/// Member 1 pays `amount` from account 10 to account 20 under `seq`.
fn entry(seq: u64, amount: u64, outcome: Outcome, height: u64) -> Entry {
    Entry {
        place: Place { height: Height(height), index: 0 },
        number: (ClientId { member: MemberId(1), number: 1 }, Seq(seq)),
        payment: Payment { from: AccountId(10), to: AccountId(20), amount: Amount(amount) },
        outcome,
    }
}

fn call(begun_us: u64, exchange: Exchange) -> Call {
    Call { begun_us, ended_us: begun_us + 10, replica: None, exchange }
}

fn submit(begun_us: u64, Entry { number, payment, .. }: Entry, reply: Reply) -> Call {
    call(begun_us, Exchange::Submit { number, payment, reply })
}

fn told(begun_us: u64, entry: Entry) -> Call {
    submit(begun_us, entry, Reply::Decided(entry.outcome, entry.place))
}

fn read(begun_us: u64, token: Option<u64>, height: u64, seen: Seen) -> Call {
    call(begun_us, Exchange::Read { token: token.map(Height), height: Height(height), seen })
}

fn balance(reader: u64, balance: i64) -> Seen {
    Seen::Balance { reader: MemberId(reader), account: AccountId(10), balance: Balance(balance) }
}

fn header(state: u8) -> Header {
    Header { height: Height(9), state: Digest([state; 32]), ..Header::default() }
}

fn times(time_us: u64, elapsed_us: u64) -> BlockTime {
    BlockTime { time: Timestamp(time_us), elapsed_us }
}

fn paid() -> Entry {
    entry(1, 60, Outcome::Settled, 3)
}

/// Account 10 holds 100, pays 60 in block 3, and is refused another 60 in block 6.
fn right() -> History {
    let refused = entry(2, 60, SHORT, 6);
    let ending = |replica| Ending {
        replica: ReplicaId(replica),
        header: header(1),
        log: vec![paid(), refused],
        times: [(Height(3), times(250_110, 9000)), (Height(6), times(250_110, 160))].into(),
        balances: vec![(AccountId(10), Balance(40)), (AccountId(20), Balance(60))],
    };
    let calls = vec![
        submit(0, paid(), Reply::Unknown),
        told(100, paid()),
        read(105, None, 2, balance(1, 100)),
        told(200, refused),
        told(300, paid()),
        submit(400, entry(1, 5, SHORT, 0), Reply::Conflict),
        read(500, Some(2), 2, Seen::Status { number: paid().number, entry: None }),
        read(600, None, 6, Seen::Status { number: paid().number, entry: Some(paid()) }),
        read(700, None, 7, balance(1, 40)),
        read(800, None, 9, Seen::Header { header: header(1), proven: true }),
    ];
    History {
        openings: vec![(10, 1, 100).into(), (20, 2, 0).into()],
        calls,
        start_us: 0,
        endings: vec![ending(0), ending(1)],
        headers: [(Height(9), header(1))].into(),
    }
}

fn broken(history: &History) -> Vec<Promise> {
    let promises: BTreeSet<_> = check(history).iter().map(|violation| violation.promise).collect();
    promises.into_iter().collect()
}

#[test]
fn a_right_history_passes() {
    assert_eq!(broken(&right()), []);
}

#[test]
fn each_wrong_answer_is_caught() {
    let status = |entry| Seen::Status { number: paid().number, entry };
    let cases = [
        ("acknowledged and lost", told(900, entry(3, 1, Outcome::Settled, 8)), Durable),
        ("acknowledged and moved", told(900, entry(1, 60, Outcome::Settled, 4)), Durable),
        ("another outcome on retry", told(900, entry(1, 60, SHORT, 3)), Durable),
        (
            "too few votes",
            read(900, None, 9, Seen::Header { header: header(1), proven: false }),
            Durable,
        ),
        (
            "another digest",
            read(900, None, 9, Seen::Header { header: header(2), proven: true }),
            OneOrder,
        ),
        ("a stale linearizable read", read(150, None, 2, balance(1, 100)), FinalReads),
        ("older than an earlier read", read(750, None, 6, balance(1, 40)), FinalReads),
        ("older than its token", read(900, Some(3), 2, balance(1, 100)), FinalReads),
        ("a speculative balance", read(900, Some(3), 5, balance(1, 39)), FinalReads),
        ("a block that never became final", read(900, None, 10, balance(1, 40)), FinalReads),
        ("a block that was still open", read(150, None, 6, balance(1, 40)), FinalReads),
        ("a forgotten status", read(900, Some(3), 3, status(None)), FinalReads),
        (
            "a speculative status",
            read(900, Some(3), 3, status(Some(entry(1, 60, SHORT, 3)))),
            FinalReads,
        ),
        ("reuse taken for a retry", told(900, entry(1, 5, Outcome::Settled, 3)), AtMostOnce),
        ("a retry taken for reuse", submit(900, paid(), Reply::Conflict), AtMostOnce),
        ("never answered", submit(900, entry(3, 1, SHORT, 0), Reply::Unknown), NeverLost),
        ("an error with no retry", call(900, Exchange::Failed("invalid".into())), NeverLost),
        ("another member's balance", read(900, None, 9, balance(2, 40)), Private),
    ];
    for (case, call, promise) in cases {
        let mut history = right();
        history.calls.push(call);
        assert_eq!(broken(&history), [promise], "{case}");
    }
}

#[test]
fn each_wrong_ending_is_caught() {
    fn append(history: &mut History, entry: Entry) {
        history.endings.iter_mut().for_each(|ending| ending.log.push(entry));
    }
    fn stamp(history: &mut History, height: u64, times: BlockTime) {
        history.endings[0].times.insert(Height(height), times);
    }
    type Spoil = fn(&mut History);
    let cases: [(&str, Spoil, Promise); 9] = [
        ("a time that is ahead", |history| stamp(history, 3, times(250_111, 0)), OnTime),
        ("holds that end early", |history| stamp(history, 6, times(0, 211)), OnTime),
        ("applied twice", |history| append(history, entry(2, 60, SHORT, 8)), AtMostOnce),
        ("never sent", |history| append(history, entry(3, 60, SHORT, 8)), OneOrder),
        ("against the rules", |history| history.openings[0].balance = Balance(200), OneOrder),
        ("a shorter log", |history| history.endings[1].log.truncate(1), OneOrder),
        ("another digest", |history| history.endings[1].header = header(2), OneOrder),
        ("another balance", |history| history.endings[1].balances[0].1 = Balance(41), OneOrder),
        ("nobody came back", |history| history.endings.clear(), ComesBack),
    ];
    for (case, spoil, promise) in cases {
        let mut history = right();
        spoil(&mut history);
        assert!(broken(&history).contains(&promise), "{case}");
    }
}
