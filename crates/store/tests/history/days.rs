//! Finding a closed day by its date.

use std::sync::Arc;

use kestrel_types::*;

use super::*;

/// Replaces a block's requests with a close, whose date is the block's height.
fn make_close(executed: &mut Executed, last: LastClose) -> LastClose {
    let Header { height, time, .. } = executed.header;
    let date = BusinessDate(height.0 as u32);
    let operation = Operation::Admin(Admin::CloseDay { date }.into());
    let batch = Batch {
        client: ClientId { member: MemberId::OPERATOR, number: 1 << 20 },
        key: KeyId(0),
        timeline: TimelineId::FIRST,
        requests: vec![Request { seq: Seq(height.0), operation }],
        annex: Annex::default(),
    };
    let ticket = Ticket { replica: ReplicaId(0), incarnation: Incarnation(1), number: height.0 };
    let parcel = Parcel { ticket, bytes: codec::encode(&batch).into() };
    executed.block.bytes = Block::pack(time, &[7; 32], &[parcel]);
    executed.body = executed.block.open(Default::default());
    executed.effects = vec![Effect::Recorded(Outcome::Settled)];
    (executed.currencies, executed.openings) = Default::default();
    let day = Day { date: Some(date), ..last.open_day(height, time) };
    executed.close = Some(Box::new(ClosedDay { day, positions: vec![], money: vec![] }));
    LastClose { number: day.number, date: day.date, height }
}

#[test]
fn a_gap_hides_only_the_days_that_are_in_it() {
    for seed in 0..12 {
        let (mut chain, mut last) = (Chain::random(seed, 120), LastClose::default());
        let mut parent = chain.blocks[0].executed.header.parent;
        for block in &mut chain.blocks {
            let executed = Arc::make_mut(&mut block.executed);
            if [10, 50, 90, 110].contains(&executed.header.height.0) {
                last = make_close(executed, last);
            }
            executed.header.requests_root = executed.request_tree().root();
            executed.header.parent = parent;
            parent = executed.header.hash();
            if let Some(certificate) = &mut block.certificate {
                certificate.claim = Claim::of(&executed.header);
            }
        }
        let mut history = History::open(SimDisk::new(), options(seed)).unwrap();
        append(&mut history, &chain, 1..=20).unwrap();
        history.skip_to(chain.header(70));
        append(&mut history, &chain, 71..=120).unwrap();

        let reader = history.reader();
        let find = |date| reader.closed_day(BusinessDate(date), last, |it| it.day.number);
        assert_eq!([10, 90, 110].map(find), [1, 3, 4].map(|number| Ok(Some(number))));
        assert!([50, 51].map(find).iter().all(|it| matches!(it, Err(Unavailable::Missing(_)))));
        fill_gaps(&mut history, &chain);
        assert_eq!([50, 51].map(find), [Ok(Some(2)), Ok(None)]);
    }
}
