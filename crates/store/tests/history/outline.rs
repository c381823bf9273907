//! An outline loses no more than the segments that are damaged or given up, and never answers wrongly meanwhile.

use std::{io, ops::RangeInclusive, sync::Arc};

use kestrel_store::{
    Disk, History, HistoryOptions, HistoryReader, SimDisk,
    history::{BlockSource, Outline, PaymentName, PaymentQuery, StoredBlock, Unavailable},
};
use kestrel_types::{Header, Height, MemberId, PaymentId, Place, Term, Timeline};

use crate::{filled, model::Chain, options};

const SEGMENT_BLOCKS: u64 = 16;

struct Archive(Vec<StoredBlock>);

impl BlockSource for Archive {
    fn fetch(&self, header: &Header, _: &[u8]) -> Result<StoredBlock, Unavailable> {
        let found = self.0.iter().find(|it| it.header == *header);
        found.cloned().ok_or(Unavailable::Missing(header.height))
    }
}

fn open(disk: &SimDisk, seed: u64, chains: &[&Chain]) -> io::Result<Outline<SimDisk>> {
    let blocks = chains.iter().flat_map(|it| &it.blocks).map(StoredBlock::new).collect();
    let options = HistoryOptions { segment_bytes_max: 1 << 20, ..options(seed) };
    Outline::open(disk.clone(), options, Default::default(), Arc::new(Archive(blocks)))
}

/// Adds what it lacks of a chain, as the indexer does, and counts those blocks.
fn fill(outline: &mut Outline<SimDisk>, chain: &Chain, lost: &[u64]) -> io::Result<u64> {
    let mut added = 0;
    'pass: loop {
        for run in outline.lacking() {
            let heights = run.start().0..=run.end().0.min(chain.newest());
            for height in heights {
                if lost.contains(&height) {
                    outline.note_lost(Height(height)..=Height(height));
                } else if outline.add(chain.block(height), "address".into())? {
                    added += 1;
                } else {
                    continue 'pass;
                }
            }
        }
        return outline.tend().map(|()| added);
    }
}

/// Asks for all that an observer reads from an outline, panics at a wrong answer, and counts the others.
fn unanswered(outline: &Outline<SimDisk>, chain: &Chain) -> usize {
    let (reader, newest) = (outline.reader(), Height(chain.newest()));
    let mut results = Vec::from_iter((1..=newest.0).map(|height| {
        let block = reader.block(Height(height))?;
        assert_eq!(block.executed.header, chain.header(height));
        Ok::<_, Unavailable>(())
    }));
    for &account in chain.statements.keys() {
        results.push(crate::check::statement(&reader, chain, account, Place::default(), newest));
    }
    results.iter().filter(|it| it.is_err()).count()
}

#[test]
fn damage_costs_one_segment() {
    let chain = Chain::random(4, 8 * SEGMENT_BLOCKS);
    for seed in 0..300 {
        let disk = SimDisk::new();
        let mut outline = open(&disk, seed, &[&chain]).unwrap();
        fill(&mut outline, &chain, &[]).unwrap();
        let names = disk.list().unwrap();
        match seed % 3 {
            0 => disk.remove(&names[seed as usize % names.len()]).unwrap(),
            _ => drop(disk.flip_any_bit(seed)),
        }
        if seed % 5 < 2 {
            outline = open(&disk, seed, &[&chain]).unwrap();
        }
        unanswered(&outline, &chain);
        outline.drop_damaged().unwrap();
        assert!(fill(&mut outline, &chain, &[]).unwrap() <= SEGMENT_BLOCKS, "seed {seed}");
        assert_eq!(unanswered(&outline, &chain), 0, "seed {seed}");
    }
}

#[test]
fn a_recovery_costs_the_segments_with_blocks_that_it_gave_up_through_any_crash() {
    for seed in 0..240 {
        let (kept, old) = (20 + seed % 70, Chain::random(seed / 8, 8 * SEGMENT_BLOCKS));
        let timeline = Timeline::default().branch(old.header(kept).id(), Term(1), 0).unwrap();
        let new = Chain::branch(seed / 8, kept, timeline.first_term, 7 * SEGMENT_BLOCKS);
        let (disk, cluster) = (SimDisk::new(), old.header(1).cluster);
        let mut outline = open(&disk, seed, &[&old, &new]).unwrap();
        fill(&mut outline, &old, &[]).unwrap();
        disk.fail_after(seed / 2);
        let _crash =
            outline.drop_given_up(cluster, &timeline).and_then(|_| fill(&mut outline, &new, &[]));
        disk.lose_power(seed);
        disk.heal();

        let mut outline = open(&disk, seed, &[&old, &new]).unwrap();
        outline.drop_given_up(cluster, &timeline).unwrap();
        let added = fill(&mut outline, &new, &[]).unwrap();
        assert!(added < new.newest() - kept + SEGMENT_BLOCKS, "seed {seed}");
        assert_eq!(unanswered(&outline, &new), 0, "seed {seed}");
        // An observer that is being rebuilt has yet to hear of the recovery.
        assert_eq!(outline.drop_given_up(cluster, &Timeline::default()).unwrap(), None);
    }
}

#[test]
fn a_block_that_is_not_its_neighbours_child_replaces_that_branch() {
    let (old, new) = (Chain::random(1, 80), Chain::branch(1, 40, Term(2), 100));
    let mut outline = open(&SimDisk::new(), 1, &[&old, &new]).unwrap();
    fill(&mut outline, &old, &[]).unwrap();
    assert_eq!(fill(&mut outline, &new, &[]).unwrap(), 100 - 2 * SEGMENT_BLOCKS);
    assert_eq!(unanswered(&outline, &new), 0);
}

fn observer(chain: &Chain, floor: u64, outline: &Outline<SimDisk>) -> History<SimDisk> {
    let mut live = filled(&SimDisk::new(), options(1), chain);
    live.raise_floor(Height(floor));
    live.reader().set_outline(Some(outline.reader()));
    live
}

#[test]
fn every_block_below_any_floor_has_its_proof() {
    let chain = Chain::random(2, 60);
    let mut outline = open(&SimDisk::new(), 1, &[&chain]).unwrap();
    fill(&mut outline, &chain, &[]).unwrap();
    let whole = filled(&SimDisk::new(), options(1), &chain);
    for floor in 2..=60 {
        let live = observer(&chain, floor, &outline).reader();
        for height in (1..=60).map(Height) {
            assert_eq!(
                live.proven_block(height).unwrap().1,
                whole.reader().finality(height).unwrap()
            );
        }
    }
}

/// The places of a payment from this height on, up to the first error.
fn search(
    live: &HistoryReader<SimDisk>,
    (payer, id): (MemberId, PaymentId),
    from: u64,
) -> (Vec<Place>, Option<Unavailable>) {
    let (mut places, mut from) = (Vec::new(), Place { height: Height(from), index: 0 });
    loop {
        let name = PaymentName::Id(id);
        let query =
            PaymentQuery { reader: payer, name, payer: Some(payer), from, with_notices: false };
        let page = match live.find_payments_reaching_back(query) {
            Ok(page) => page,
            Err(why) => return (places, Some(why)),
        };
        places.extend(page.entries.iter().map(|it| it.place));
        if !page.more {
            return (places, None);
        }
        from = page.next;
    }
}

#[test]
fn a_lost_block_costs_only_itself_and_is_never_too_old() {
    let chain = Chain::of_size(3, 100, 6);
    for lost in [1, 40, 48, 79] {
        let disk = SimDisk::new();
        let mut outline = open(&disk, 1, &[&chain]).unwrap();
        fill(&mut outline, &chain, &[lost]).unwrap();
        let live = observer(&chain, 80, &outline).reader();
        assert_eq!(live.lost_from_archive(), [RangeInclusive::new(Height(lost), Height(lost))]);
        for height in (1..=100).map(Height) {
            let missing = (height.0 == lost).then_some(Unavailable::Missing(height));
            assert_eq!(live.proven_block(height).err(), missing);
        }
        for (&(client, _), attempt) in &chain.attempts {
            let Some(id) = attempt.operation.payment_id() else { continue };
            let places = |is_held: bool| Vec::from_iter(is_held.then_some(attempt.place));
            let (name, height) = ((client.member, id), attempt.place.height.0);
            let missing = Some(Unavailable::Missing(Height(lost)));
            assert_eq!(search(&live, name, 1), (places(height < lost), missing));
            assert_eq!(search(&live, name, lost + 1), (places(height > lost), None));
        }

        // The blocks below it outlast a restart, and the block is taken in once it is put back.
        let mut outline = open(&disk, 1, &[&chain]).unwrap();
        assert!(fill(&mut outline, &chain, &[]).unwrap() <= SEGMENT_BLOCKS);
        assert_eq!(unanswered(&outline, &chain), 0);
    }
}
