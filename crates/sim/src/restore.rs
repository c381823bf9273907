//! The past of a cluster that was restored from a backup. Its clients have used numbers in the old
//! cluster: the backup holds most of those requests, and the last few were lost.

use std::{sync::Arc, time::Duration};

use kestrel_ledger::Ledger;
use kestrel_store::{History, HistoryOptions, HistoryOwner, Salt, SimDisk};
use kestrel_types::{
    Admin, Batch, Block, BlockId, Certificate, Claim, ClientId, Digest, Executed, FinalBlock,
    Header, Height, Incarnation, MemberId, Operation, Parcel, ReplicaId, Request, Seq, Term,
    Ticket, TimelineId, Timestamp, Verifier, codec, quorum,
};

use crate::{
    keys::Keys,
    rng::{Rng, ms},
    scenario::CLUSTER,
    workload::{self, LASTING_KEY},
    world::{EPOCH, World},
};

/// The most blocks that a restore loses, and the most requests of one client in each.
const LOST_BLOCKS_MAX: u64 = 2;
const BATCH_REQUESTS_MAX: u64 = 2;
const BLOCK_INTERVAL: Duration = ms(50);

/// What the old cluster did.
pub(crate) struct Past {
    /// The blocks that the backup's state includes.
    pub(crate) kept: Vec<Arc<Executed>>,
    /// The backup has no history up to this height.
    pub(crate) floor: Height,
    /// Each client's requests by number, the lost ones too.
    requests: Vec<Vec<Request>>,
}

impl Past {
    pub(crate) fn draw(mut ledger: Ledger, clients: &[ClientId], rng: &mut Rng) -> Self {
        let (kept, lost) = (rng.within(1..=12), rng.within(0..=LOST_BLOCKS_MAX));
        let (mut blocks, mut requests) = (Vec::new(), vec![Vec::new(); clients.len()]);
        let floor = if rng.chance(0.5) { 0 } else { rng.within(1..=kept) - 1 };
        for height in 1..=kept + lost {
            let batches = clients.iter().zip(&mut requests).map(|(&client, made)| {
                let (first, more) = (made.len(), rng.within(0..=BATCH_REQUESTS_MAX) as usize);
                made.extend((first..first + more).map(|seq| Request {
                    seq: Seq(seq as u64),
                    operation: workload::operation(client.member, false, rng),
                }));
                Batch {
                    client,
                    key: LASTING_KEY,
                    timeline: TimelineId::FIRST,
                    requests: made[first..].to_vec(),
                    annex: Default::default(),
                }
            });
            let time = EPOCH - BLOCK_INTERVAL * (kept + lost - height) as u32;
            blocks.push(block(
                Height(height),
                time,
                batches.chain((height == kept).then(|| raise_floor(floor + 1))),
            ));
        }
        Self { kept: ledger.execute(&blocks[..kept as usize]), floor: Height(floor), requests }
    }

    /// Writes the history as `kestrel restore` does, signed by the new cluster's keys.
    fn write(&self, disk: &SimDisk, founding: Header, keys: &Keys) {
        let endorsed = self.kept[self.floor.0 as usize..].iter().map(|executed| {
            let claim = Claim::of(&executed.header);
            let signers = (0..quorum(keys.voters().len()) as u8).map(ReplicaId);
            let signatures = signers.map(|id| (id, keys.sign(&claim, id))).collect();
            let certificate = Some(Certificate { claim, signatures });
            FinalBlock { executed: executed.clone(), certificate }
        });
        let mut blocks = endorsed.chain([FinalBlock::founding(founding)]);
        let owner =
            HistoryOwner { cluster: Some(CLUSTER), replica: None, salt: Salt(*b"restored") };
        let opened = History::open_at(disk.clone(), HistoryOptions::default(), owner);
        let written = opened.and_then(|mut it| {
            it.give_up_through(self.floor)?;
            blocks.try_for_each(|block| it.append(&block))?;
            it.sync()
        });
        written.expect("a new disk works");
    }
}

impl World {
    /// The ledger that the cluster starts from.
    pub(crate) fn genesis_ledger(&self) -> Ledger {
        let mut ledger = self.scenario.first_ledger();
        let Some(past) = &self.past else { return ledger };
        ledger.execute(&Vec::from_iter(past.kept.iter().map(|it| it.block.clone())));
        ledger.finalize(ledger.tip().height);
        ledger.refound(CLUSTER)
    }

    /// Gives each disk the backup's history, and each client its memory of the old cluster.
    pub(crate) fn restore(&mut self) {
        let Some(past) = &self.past else { return };
        let founding = *self.genesis_ledger().final_header();
        self.machines.iter().for_each(|machine| past.write(&machine.disk, founding, &self.keys));
        self.answers.reveal(founding.height);
        for (client, made) in past.requests.clone().into_iter().enumerate() {
            // It cannot tell which were lost, so it sends again all that may have been.
            self.resume(client, made, (LOST_BLOCKS_MAX * BATCH_REQUESTS_MAX) as usize);
        }
    }
}

/// A restore raises the floor to the backup's first block. Execution does not read the hash.
fn raise_floor(height: u64) -> Batch {
    let raise = Admin::SetFloor { height: Height(height), parent: Digest::default() };
    let request = Request { seq: Seq(0), operation: Operation::Admin(raise.into()) };
    let client = ClientId { member: MemberId::OPERATOR, number: u64::MAX };
    Batch {
        client,
        key: LASTING_KEY,
        timeline: TimelineId::FIRST,
        requests: vec![request],
        annex: Default::default(),
    }
}

fn block(height: Height, time: Duration, batches: impl Iterator<Item = Batch>) -> Block {
    let ticket = Ticket { replica: ReplicaId(0), incarnation: Incarnation(0), number: height.0 };
    let parcel =
        Parcel { ticket, bytes: batches.flat_map(|batch| codec::encode(&batch)).collect() };
    let bytes = Block::pack(Timestamp(time.as_micros() as u64), &[1; 32], &[parcel]);
    Block { id: BlockId { term: Term(4), height }, bytes }
}
