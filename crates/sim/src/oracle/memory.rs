//! The bound on what a replica that is catching up gives to execution.

use std::collections::VecDeque;

use kestrel_node::{ExecutionWork, Work};
use kestrel_replica::{Event, ExecutionJob, Standing};
use kestrel_types::{Height, ReplicaId};

use crate::{
    violation::{Checked, ensure},
    world::World,
};

/// The heights and sizes of the blocks that execution was given in a catch-up, and has not reported.
pub(crate) type Unexecuted = VecDeque<(Height, usize)>;

impl World {
    pub(super) fn check_catch_up_bytes(&mut self, replica: ReplicaId, work: &Work) -> Checked {
        let unexecuted = &mut self.process(replica).unexecuted;
        match work {
            Work::Replica(Event::Executed(executed, _)) => {
                unexecuted.retain(|(height, _)| *height > executed.header.height);
            }
            Work::Execution(ExecutionWork::Job(ExecutionJob::Rollback(to))) => {
                unexecuted.retain(|(height, _)| height <= to);
            }
            Work::Execution(ExecutionWork::Job(ExecutionJob::Install { .. })) => unexecuted.clear(),
            Work::Execution(ExecutionWork::Job(ExecutionJob::Execute(block))) => {
                unexecuted.retain(|(height, _)| *height < block.id.height);
                let bytes: usize = unexecuted.iter().map(|(_, bytes)| bytes).sum();
                let standing = self.status(replica).expect("it is running").standing;
                if matches!(standing, Standing::Recovering | Standing::CatchingUp) {
                    ensure!(
                        bytes <= self.scenario.tuning.catch_up_bytes(),
                        NeverLost,
                        "replica {replica} catches up with {bytes} bytes of blocks in execution"
                    );
                    self.process(replica)
                        .unexecuted
                        .push_back((block.id.height, block.bytes.len()));
                }
            }
            _ => {}
        }
        Ok(())
    }
}
