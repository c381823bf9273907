//! Starts that salvage several segments and then trim the history, and are cut short at every step.

use kestrel_store::{Disk, History, HistoryOptions, HistoryOwner, Salt, SimDisk};
use kestrel_types::Height;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::{append, check::unanswered, fill_gaps, model::Chain, options};

const NEWEST: u64 = 60;

/// Segments in both directions, some of which have lost their indexes, overlap others or are damaged.
fn untidy_disk(chain: &Chain, rng: &mut ChaCha8Rng) -> SimDisk {
    let [disk, other] = [(); 2].map(|()| {
        let (disk, middle) = (SimDisk::new(), rng.random_range(1..NEWEST));
        let options = HistoryOptions { segment_blocks_max: rng.random_range(6..25), ..options(1) };
        let mut history = History::open(disk.clone(), options).unwrap();
        append(&mut history, chain, (middle..=NEWEST).chain((1..middle).rev())).unwrap();
        history.sync().unwrap();
        disk
    });
    let files = |disk: &SimDisk, end: &str| {
        Vec::from_iter(disk.list().unwrap().into_iter().filter(|it| it.ends_with(end)))
    };
    for name in files(&disk, ".index").iter().filter(|_| rng.random_ratio(1, 2)) {
        disk.remove(name).unwrap();
    }
    for name in files(&other, ".blocks").iter().filter(|_| rng.random_ratio(1, 5)) {
        let bytes = other.read(name).unwrap().unwrap();
        disk.replace(&name.replacen("-00000", "-00001", 1), &bytes).unwrap();
    }
    for name in files(&disk, ".blocks") {
        if rng.random_ratio(1, 5) {
            disk.flip_bit(&name, rng.random());
        }
    }
    disk.copy()
}

fn readable(history: &History<SimDisk>, from: Height) -> Vec<u64> {
    Vec::from_iter((from.0..=NEWEST).filter(|it| history.reader().block(Height(*it)).is_ok()))
}

#[test]
fn a_start_that_is_cut_short_at_any_step_loses_nothing_that_is_retained() {
    let chain = Chain::random(11, NEWEST);
    for seed in 0..6 {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let disk = untidy_disk(&chain, &mut rng);
        let whole = History::open(disk.copy(), options(1)).unwrap();
        let floor = Height(NEWEST - NEWEST / rng.random_range(2..8));
        let options = HistoryOptions { segment_blocks_max: rng.random_range(3..12), ..options(1) };
        let snapshot = chain.header(rng.random_range(NEWEST / 2..=NEWEST));
        let start = |disk: &SimDisk| {
            let mut history = History::open(disk.clone(), options)?;
            history.raise_floor(floor);
            while history.trim(snapshot.height)? {}
            std::io::Result::Ok(history)
        };
        let calm = disk.copy();
        let before = calm.operations();
        start(&calm).unwrap();
        for step in 0..=calm.operations() - before {
            // A power loss, a crash of the process, a full disk, and two power losses in a row.
            for mode in 0..4 {
                let disk = disk.copy();
                if mode == 2 {
                    disk.limit_capacity(disk.used_bytes() + 37 * step);
                } else {
                    disk.fail_after(step);
                }
                drop(start(&disk));
                if mode != 1 {
                    disk.lose_power(step + mode);
                }
                disk.heal();
                if mode == 3 {
                    disk.fail_after(rng.random_range(0..40));
                    drop(start(&disk));
                    disk.lose_power(step);
                    disk.heal();
                }
                let first = start(&disk).unwrap();
                let extent = first.reader().extent();
                drop(first);
                disk.lose_power(step);
                let mut history = History::open(disk.clone(), options).unwrap();
                let case = format!("seed {seed}, step {step}, mode {mode}: {extent:?}");
                assert_eq!(extent.oldest, floor, "{case}");
                let oldest = history.reader().extent().oldest;
                assert!(oldest <= snapshot.height.next(), "{case}");
                let held = readable(&history, oldest);
                assert!(readable(&whole, oldest).iter().all(|it| held.contains(it)), "{case}");
                while history.repair().unwrap() {}
                history.skip_to(chain.header(NEWEST));
                fill_gaps(&mut history, &chain);
                assert_eq!(readable(&history, oldest), Vec::from_iter(oldest.0..=NEWEST), "{case}");
                if step % 8 == 0 {
                    unanswered(&history.reader(), &chain);
                }
            }
        }
    }
}

/// The removals are not durable when the start draws a new salt.
#[test]
fn a_power_cut_brings_back_no_small_file_beside_one_with_a_new_salt() {
    let open = |disk: &SimDisk, salt| {
        let owner = HistoryOwner { salt: Salt([salt; _]), ..HistoryOwner::default() };
        History::open_at(disk.clone(), options(1), owner).map(drop)
    };
    for (steps, seed) in (0..12).flat_map(|steps| (0..64).map(move |seed| (steps, seed))) {
        let disk = SimDisk::new();
        open(&disk, 1).unwrap();
        ["history-manifest", "history-floor-0"].iter().for_each(|it| disk.remove(it).unwrap());
        disk.fail_after(steps);
        _ = open(&disk, 2);
        disk.lose_power(seed);
        disk.heal();
        open(&disk, 3).unwrap_or_else(|error| panic!("after {steps} steps: {error}"));
    }
}
