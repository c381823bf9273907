//! What a log's records add up to.

use kestrel_types::{
    Block, BlockId, Certificate, Claim, EpochEntry, Generations, HardState, Header, Height, Record,
    Timeline, Transition,
};

use super::bodies::Unloaded;

/// The state that a log holds.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct LogContents {
    /// The last promise.
    pub hard_state: HardState,
    /// The last generations.
    pub generations: Generations,
    /// The last timeline.
    pub timeline: Timeline,
    /// The known handovers.
    pub transitions: Vec<Transition>,
    /// The last epoch that the disk has entered.
    pub entered: EpochEntry,
    /// The last blocks of what was cut off for damage, for as long as those files are kept. They
    /// continue any log that ends with one of them.
    pub cut_off: Vec<Logged>,
    /// What a [`Record::Truncate`] took off the end, until other blocks have taken its place.
    pub withdrawn: Vec<Logged>,
    /// The block before the first, if a [`Record::Restart`] names it.
    pub base: Option<BlockId>,
    /// Blocks of consecutive heights.
    pub blocks: Vec<Logged>,
}

/// A block with what the log says about it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Logged {
    /// The block. A scan leaves out the bytes of a final one: see [`Log::load`](super::Log::load).
    pub block: Block,
    /// What executing it gave.
    pub header: Option<Header>,
    /// What made it final.
    pub certificate: Option<Certificate>,
    pub(super) unloaded: Option<Unloaded>,
}

impl Logged {
    /// A block that is at hand.
    pub fn new(block: Block, header: Option<Header>, certificate: Option<Certificate>) -> Self {
        Self { block, header, certificate, unloaded: None }
    }

    /// The records that put it into a log.
    pub fn records(&self) -> impl Iterator<Item = Record> + use<> {
        let Self { block, header, certificate, unloaded } = self.clone();
        assert!(unloaded.is_none(), "a block is loaded before it is logged again");
        let records = [
            Some(Record::Block(block)),
            header.map(Record::Header),
            certificate.map(Record::Certificate),
        ];
        records.into_iter().flatten()
    }
}

impl LogContents {
    /// Takes in the next record. One about a block that the log does not hold is dropped.
    pub fn apply(&mut self, record: Record) {
        match record {
            Record::HardState(hard_state) => self.hard_state = hard_state,
            Record::Generations(generations) => self.generations = generations,
            Record::Timeline(timeline) => self.timeline = timeline,
            Record::Transitions(transitions) => self.transitions = transitions,
            Record::Epoch(entry) => {
                self.blocks.retain(|it| it.block.id.height <= entry.kept_through);
                self.withdrawn.clear();
                (self.entered, self.generations) = (entry, Generations::all(entry.generation));
            }
            Record::Block(block) => {
                let parent = block.id.height.0.checked_sub(1).map(Height);
                match parent.and_then(|parent| self.count_through(parent)) {
                    Some(count) => self.blocks.truncate(count),
                    None => (self.base, self.blocks) = (None, Vec::new()),
                }
                if self.withdrawn.first().is_some_and(|first| first.block == block) {
                    self.withdrawn.remove(0);
                } else {
                    self.withdrawn.clear();
                }
                self.blocks.push(Logged::new(block, None, None));
            }
            Record::Header(header) => {
                if let Some(index) = self.position(header.id()) {
                    self.blocks[index].header = Some(header);
                }
            }
            Record::Certificate(certificate) => {
                if let Some(index) = self.claimed(&certificate.claim) {
                    self.blocks[index].certificate = Some(certificate);
                }
            }
            Record::Truncate(height) => {
                let kept = self.blocks.partition_point(|it| it.block.id.height <= height);
                self.withdrawn = self.blocks.split_off(kept);
            }
            Record::Restart(base) => {
                (self.base, self.blocks, self.withdrawn) = (Some(base), Vec::new(), Vec::new());
            }
        }
    }

    /// The lowest height whose block the log holds or names as its base.
    pub fn start(&self) -> Option<Height> {
        self.base.or(self.blocks.first().map(|first| first.block.id)).map(|id| id.height)
    }

    /// The last block that it holds, or names as its base.
    pub fn end(&self) -> Option<BlockId> {
        self.blocks.last().map(|last| last.block.id).or(self.base)
    }

    /// The index of the first block above `id`, if the log passes through `id`.
    pub fn after(&self, id: BlockId) -> Option<usize> {
        if self.base == Some(id) { Some(0) } else { Some(self.position(id)? + 1) }
    }

    /// The index of this very block.
    pub fn position(&self, id: BlockId) -> Option<usize> {
        let index = self.count_through(id.height)?.checked_sub(1)?;
        (self.blocks[index].block.id == id).then_some(index)
    }

    /// The index of the block that a claim is about. A closing vote names a later term than its block's.
    pub fn claimed(&self, claim: &Claim) -> Option<usize> {
        let mut closings = self.transitions.iter().map(|it| &it.handover.header);
        self.position(claim.block)
            .or_else(|| self.position(closings.find(|it| claim.certifies(it))?.id()))
    }

    /// How many blocks lie at or below `height`, if the log reaches it at all.
    fn count_through(&self, height: Height) -> Option<usize> {
        let above_start = usize::try_from(height.0.checked_sub(self.start()?.0)?).ok()?;
        let count = above_start.checked_add(self.base.is_none().into())?;
        (count <= self.blocks.len()).then_some(count)
    }
}
