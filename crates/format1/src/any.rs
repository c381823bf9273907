//! Replaying recorded blocks that may begin in format 1, and may cross the migration.

use anyhow::{Context, Result, ensure};
use kestrel_ledger::{Ledger, Options};
use kestrel_store::Disk;
use kestrel_types::{FinalBlock, Finality, Header};

use crate::{
    Migration, OldLedger,
    files::{OldSnapshot, is_old},
};

/// A final state of either format.
pub enum AnyLedger {
    /// A state from before the migration, with the options that it will run with afterwards.
    Old(Box<OldLedger>, Options),
    /// A state of the current format.
    Current(Box<Ledger>),
}

impl From<Ledger> for AnyLedger {
    fn from(ledger: Ledger) -> Self {
        Self::Current(ledger.into())
    }
}

impl AnyLedger {
    /// Reads a snapshot and checks its state against its header. The header's proof, which is
    /// `None` for a genesis, is the caller's to check.
    pub fn load(
        disk: &impl Disk,
        name: &str,
        options: Options,
    ) -> Result<(Self, Option<Finality>)> {
        if !is_old(disk, name)? {
            let (ledger, finality) = kestrel_node::load_snapshot(disk, name, options)?;
            return Ok((ledger.into(), finality));
        }
        let snapshot = OldSnapshot::open(disk, name)?.with_context(|| format!("{name} is gone"))?;
        let finality = snapshot.finality().cloned();
        Ok((Self::Old(snapshot.load()?.into(), options), finality))
    }

    /// The header of the last block.
    pub fn final_header(&self) -> &Header {
        match self {
            Self::Old(ledger, _) => ledger.header(),
            Self::Current(ledger) => ledger.final_header(),
        }
    }

    /// The ledger, unless it is of format 1.
    pub fn current(&self) -> Option<&Ledger> {
        if let Self::Current(ledger) = self { Some(ledger) } else { None }
    }

    /// Executes those of the blocks that lie above the ledger, and demands the headers they record.
    pub fn replay(mut self, blocks: &[FinalBlock]) -> Result<Self> {
        let reached = self.final_header().height;
        let mut recorded =
            blocks.iter().map(|block| &*block.executed).filter(|it| it.header.height > reached);
        loop {
            self = match self {
                Self::Old(mut old, options) => match recorded.next() {
                    None => return Ok(Self::Old(old, options)),
                    Some(theirs) if theirs.header.rules == old.header().next_rules => {
                        require_same(&old.execute(theirs.block.clone())?.header, &theirs.header)?;
                        Self::Old(old, options)
                    }
                    Some(theirs) => {
                        let (ledger, _) = old.migrate(Migration::recorded_in(theirs), options)?;
                        require_same(ledger.final_header(), &theirs.header)?;
                        ledger.into()
                    }
                },
                Self::Current(mut ledger) => {
                    ledger.replay(blocks)??;
                    return Ok(Self::Current(ledger));
                }
            };
        }
    }

    /// The state in the current format. An old state gets there by one more block, which is returned.
    pub fn into_current(self) -> Result<(Ledger, Option<FinalBlock>)> {
        match self {
            Self::Current(ledger) => Ok((*ledger, None)),
            Self::Old(old, options) => {
                let migration = Migration { term: old.header().term, ..Migration::default() };
                old.migrate(migration, options).map(|(ledger, block)| (ledger, Some(block)))
            }
        }
    }
}

fn require_same(ours: &Header, recorded: &Header) -> Result<()> {
    let height = recorded.height;
    ensure!(
        ours == recorded,
        "executing block {height} gives another result than the one recorded"
    );
    Ok(())
}
