//! Finding a closed day by its date.

use std::sync::Arc;

use kestrel_types::{BusinessDate, Claim, ClosedDay, Day, LastClose};

use super::*;

#[test]
fn a_gap_hides_only_the_days_that_are_in_it() {
    for seed in 0..12 {
        let (mut chain, mut last) = (Chain::random(seed, 120), LastClose::default());
        let mut parent = chain.blocks[0].executed.header.parent;
        for block in &mut chain.blocks {
            let executed = Arc::make_mut(&mut block.executed);
            let (height, time) = (executed.header.height, executed.header.time);
            if [10, 50, 90, 110].contains(&height.0) {
                let day = Day {
                    date: Some(BusinessDate(height.0 as u32)),
                    ..last.open_day(height, time)
                };
                executed.close =
                    Some(Box::new(ClosedDay { day, positions: vec![], money: vec![] }));
                last = LastClose { number: day.number, date: day.date, height };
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
