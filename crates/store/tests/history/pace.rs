//! The indexes are written evenly as blocks are appended, and keep up with no other help.

use kestrel_store::{Disk, History, HistoryOptions, SimDisk, history::SyntheticIds};

use crate::model::Chain;

/// What the disk is given with each block, beyond the block itself.
fn written_beside_blocks(
    disk: &SimDisk,
    chain: &Chain,
    history: &mut History<SimDisk>,
    mut after_each: impl FnMut(&mut History<SimDisk>),
) -> Vec<u64> {
    Vec::from_iter(chain.blocks.iter().map(|block| {
        let before = disk.bytes_written();
        history.append(block).unwrap();
        after_each(history);
        (disk.bytes_written() - before).saturating_sub(block.executed.block.bytes.len() as u64)
    }))
}

/// The most in any so many blocks, over the mean.
fn burst(bytes: &[u64], blocks: usize) -> f64 {
    let most = bytes.windows(blocks).map(|it| it.iter().sum::<u64>()).max().unwrap();
    (most as usize * bytes.len()) as f64 / (bytes.iter().sum::<u64>() as usize * blocks) as f64
}

#[test]
fn an_old_index_of_ids_is_swept_evenly_although_its_worker_has_time_to_spare() {
    let (disk, chain) = (SimDisk::new(), Chain::of_size(1, 400, 600));
    let options = HistoryOptions { id_slice_entries: 256 << 10, ..HistoryOptions::default() };
    History::open(disk.clone(), options).unwrap();
    let index = SyntheticIds::new(3_600_000, options);
    (0..index.slices()).for_each(|number| index.write(&disk, number).unwrap());
    let mut history = History::open(disk.clone(), options).unwrap();
    let memory = history.reader().id_index_bytes();
    let bytes = written_beside_blocks(&disk, &chain, &mut history, |it| while it.tend_ids() {});
    assert!(bytes.iter().sum::<u64>() > 4 << 20, "two slices were swept");
    assert!(burst(&bytes, 40) < 2.5, "{}", burst(&bytes, 40));
    assert!(bytes.iter().all(|it| *it < 600 << 10), "a filter is written in steps too");
    assert!(history.reader().id_index_bytes() < memory + (512 << 10));
}

#[test]
fn appending_alone_keeps_the_skip_indexes_up_without_a_burst() {
    let (disk, chain) = (SimDisk::new(), Chain::of_size(2, 700, 600));
    let options =
        HistoryOptions { segment_blocks_max: 10, skip_fanout: 4, ..HistoryOptions::default() };
    let mut history = History::open(disk.clone(), options).unwrap();
    let bytes = written_beside_blocks(&disk, &chain, &mut history, |_| {});
    let before = disk.bytes_written();
    while history.seal_slice().unwrap() {}
    let (all, left) = (bytes.iter().sum::<u64>(), disk.bytes_written() - before);
    assert!(disk.list().unwrap().len() > 2 * 70 + 17 + 4, "there are three levels");
    assert!(left < all / 5, "{left} of {all}");
    assert!(burst(&bytes, 20) < 2.5, "{}", burst(&bytes, 20));
}
