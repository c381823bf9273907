//! The replica's timers.

/// Everything for which a replica wakes although nothing has happened. Whatever needs no finer
/// timer than the heartbeat is looked at then.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Timer {
    /// A follower gives up on its leader, or on the outcome of an election.
    Election,
    /// The gateway sends the leader what it has admitted.
    Forward,
    /// Its link has room for the gateway's next message.
    Pace,
    /// The leader cuts a block.
    Block,
    /// A follower asks the leader for the pieces of a block whose copies have not come.
    Pieces,
    /// Each stage reviews its situation, and every peer is sent a heartbeat.
    Heartbeat,
    /// The archive and snapshot workers are told the time, and who is there.
    Tick,
    /// The log worker gets what has been written.
    Write,
}

impl Timer {
    pub(crate) const ALL: [Self; 8] = [
        Self::Election,
        Self::Forward,
        Self::Pace,
        Self::Block,
        Self::Pieces,
        Self::Heartbeat,
        Self::Tick,
        Self::Write,
    ];
}
