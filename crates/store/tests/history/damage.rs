//! What damage to a file of blocks costs, and what is kept of it.

use kestrel_store::File;

use super::*;

const BLOCKS: &str = "history-0000000000.blocks";

pub(crate) fn files(disk: &SimDisk) -> Vec<(String, Vec<u8>)> {
    let read = |name: String| (name.clone(), disk.read(&name).unwrap().unwrap());
    disk.list().unwrap().into_iter().map(read).collect()
}

/// How many of the chain's blocks a start does not find.
fn lost(disk: &SimDisk, chain: &Chain) -> usize {
    let reader = History::open(disk.clone(), HistoryOptions::default()).unwrap().reader();
    let found = |height: &u64| reader.block(Height(*height)).as_ref() == Ok(chain.block(*height));
    (1..=chain.newest()).filter(|height| !found(height)).count()
}

#[test]
fn no_single_bit_costs_more_than_one_block() {
    let (whole, chain) = (SimDisk::new(), Chain::random(11, 4));
    filled(&whole, HistoryOptions::default(), &chain);
    // The file must be readable by itself.
    whole
        .list()
        .unwrap()
        .iter()
        .filter(|it| *it != BLOCKS)
        .for_each(|it| whole.remove(it).unwrap());
    for bit in 0..8 * whole.open(BLOCKS).unwrap().size().unwrap() {
        let disk = whole.copy();
        disk.flip_bit(BLOCKS, bit);
        assert!(lost(&disk, &chain) <= 1, "bit {bit}");
    }
}

#[test]
fn a_lost_page_costs_only_the_blocks_in_it() {
    let (whole, chain) = (SimDisk::new(), Chain::random(12, 60));
    filled(&whole, HistoryOptions::default(), &chain);
    for page in 0..10 {
        let disk = whole.copy();
        disk.open(BLOCKS).unwrap().write_at(512 * page, &[0; 512]).unwrap();
        // No block is smaller than 170 bytes.
        assert!(lost(&disk, &chain) <= 4, "page {page}");
    }
}

#[test]
fn the_bytes_of_a_damaged_block_are_kept() {
    let (disk, chain) = (SimDisk::new(), Chain::random(13, 20));
    filled(&disk, HistoryOptions::default(), &chain);
    disk.flip_bit(BLOCKS, 8 * 2000);
    let damaged = disk.open(BLOCKS).unwrap().read_vec(1992, 16).unwrap();
    assert_eq!(lost(&disk, &chain), 1);
    assert!(disk.holds_durably(&damaged[..9]) || disk.holds_durably(&damaged[8..]));
}

/// Version 1 had no head, and one salt for every frame.
#[test]
fn a_file_of_the_first_format_is_refused_by_name_and_left_as_it_is() {
    let (disk, chain) = (SimDisk::new(), Chain::random(14, 20));
    filled(&disk, options(1), &chain);
    let (name, mut bytes) = ("history-0000000077.blocks", Vec::new());
    let block = kestrel_store::history::StoredBlock::new(chain.block(1));
    frame::append(&mut bytes, u64::from_le_bytes(*b"history1"), &block);
    disk.replace(name, &bytes).unwrap();
    let error = History::open(disk.clone(), options(1)).err().unwrap();
    assert_eq!(error.kind(), io::ErrorKind::Unsupported);
    assert!(error.to_string().contains(name), "{error}");
    assert!(files(&disk).contains(&(name.into(), bytes)));
}

/// The headers in version 2 did not cover their blocks' bytes, so its blocks would be taken for damaged.
#[test]
fn a_file_of_the_second_format_is_refused_by_name_and_left_as_it_is() {
    let disk = SimDisk::new();
    filled(&disk, HistoryOptions::default(), &Chain::random(14, 20));
    let (bytes, mut older) = (disk.read(BLOCKS).unwrap().unwrap(), Vec::new());
    let (head, blocks) = frame::split(&bytes, 0).unwrap();
    let head = [&head[..8], &2u32.to_le_bytes(), &head[12..]].concat();
    frame::append_with(&mut older, 0, |it| it.extend(head));
    older.extend(blocks);
    disk.replace(BLOCKS, &older).unwrap();
    let error = History::open(disk.clone(), HistoryOptions::default()).err().unwrap();
    assert!(error.to_string().contains(&format!("{BLOCKS} has format version 2")), "{error}");
    assert!(files(&disk).contains(&(BLOCKS.into(), older)));
}

/// The process exits at the failed sync, and the next one starts without a reboot.
#[test]
fn blocks_whose_sync_failed_are_durable_after_the_next_start() {
    let chain = Chain::random(15, 60);
    for seed in 0..4 {
        let disk = SimDisk::new();
        let mut history = History::open(disk.clone(), options(seed)).unwrap();
        append(&mut history, &chain, 1..=40).unwrap();
        disk.fail_syncs();
        assert!(history.sync().is_err());
        disk.heal();
        filled(&disk, options(seed), &chain);
        disk.lose_power(seed);
        assert_eq!(lost(&disk, &chain), 0, "seed {seed}");
    }
}
