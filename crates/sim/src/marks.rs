//! Counts of the rare paths. A simulator that never reaches them passes without proving anything.

use serde::{Serialize, Serializer};

macro_rules! marks {
    ($($(#[$doc:meta])* $mark:ident,)*) => {
        /// A rare path.
        #[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
        #[serde(rename_all = "snake_case")]
        pub enum Mark {
            $($(#[$doc])* $mark,)*
        }

        impl Mark {
            /// Every mark, in the order of their discriminants.
            pub const ALL: &[Self] = &[$(Self::$mark),*];
        }
    };
}

marks! {
    /// Speculative blocks were undone.
    Rollback,
    /// Thirty or more at once.
    DeepRollback,
    /// A block that a majority had executed was replaced: Figure 8 of the Raft paper.
    FigureEight,
    /// Blocks of an older term became final through a descendant.
    InheritedFinal,
    /// A leader handed over.
    Handover,
    /// A leader that heard from no majority stepped down.
    SteppedDown,
    /// A replica left Raft, pulled final blocks and came back.
    CaughtUp,
    /// A fetched snapshot replaced a replica's state.
    SnapshotInstalled,
    /// A snapshot took the place of blocks that the replica had signed and not yet archived.
    SignedBlockInGap,
    /// All but one of a block's signers lost their disks, just as another replica had skipped it.
    LastCopy,
    /// A replica started with a snapshot of three layers or more.
    BootFromLayers,
    /// A replica died between asking for a snapshot and having fetched it.
    CrashInSnapshotFetch,
    /// A replica died between having fetched a snapshot and having finalised a block on top.
    CrashInSnapshotInstall,
    /// A disk stopped in the middle of a worker's job.
    CrashInJob,
    /// A disk stopped in the middle of a start.
    CrashInBoot,
    /// A replica stopped because its disk was full or would not sync.
    StoppedByDisk,
    /// A replica that computed a wrong header stopped.
    StoppedByDivergence,
    /// One started again on the disk on which it had logged wrong headers.
    BackFromDivergence,
    /// One withheld its votes, because it had logged another header that no certificate refuted yet.
    Disputed,
    /// Every replica lost power at once.
    Blackout,
    /// A replica came back by its boot marker.
    TrustedByWitness,
    /// A replica came back through the log.
    TrustedByBarrier,
    /// A replica came back by recovery round, after the cluster's first start.
    TrustedByRollCall,
    /// A replica came back on the operator's word.
    TrustedByOperator,
    /// The operator vouched for a disk that is known to have gone back.
    VouchRefused,
    /// A replica came back from an empty disk.
    BackFromEmptyDisk,
    /// A replica came back from an old copy of its disk.
    BackFromOldDisk,
    /// A replica came back from a disk with a flipped bit or a missing file.
    BackFromDamagedDisk,
    /// A replica came back from a disk that it had left behind on a host that did not reboot.
    BackFromFormerHost,
    /// A peer told a replica that it had run on another disk since.
    Superseded,
    /// A lost disk was recovered after a blackout that left the longest log a stale one.
    RecoveredBesideStaleTail,
    /// A replica that was asked to stop finished what it held.
    Drained,
    /// A gateway sent parcels again.
    Resent,
    /// A follower filled the gaps of an append.
    GapsFilled,
    /// A replica passed on another gateway's copy.
    CopyCarried,
    /// A follower asked the leader for a piece whose copy had not come.
    PieceRequested,
    /// A follower dropped an append that it could not make whole.
    AppendGivenUp,
    /// A gateway turned a batch away for overload.
    Overloaded,
    /// A repeated request got the answer of its first attempt.
    RepeatAnswered,
    /// The same, for a first attempt in the cluster that this one was restored from.
    RepeatFromBackup,
    /// A payment id was sent with another payment than its first.
    PaymentIdConflict,
    /// A payment id may have been used in history that is past retention.
    PaymentIdTooOld,
    /// A gateway lacked history that might have held a payment id.
    PaymentIdInAGap,
    /// A business day before the last was read back from a history.
    EarlierDayRead,
    /// An answer was told that its offer had expired.
    OfferAnsweredLate,
    /// A rejection was told that its offer had been accepted.
    OfferAnsweredTwice,
    /// A number that was used for another operation got `conflict`.
    Conflict,
    /// A repeat reached a replica that had yet to fill in its history.
    HistoryMissing,
    /// A repeat came after its outcome had passed retention.
    TooOld,
    /// A floor rose above blocks that a replica no longer needed.
    HistoryTrimmed,
    /// A batch was ordered after its key's revocation.
    KeyRevoked,
    /// A signed batch was executed.
    SignedBatch,
    /// A forged batch was ordered.
    ForgedBatch,
    /// A batch was ordered after its signature had expired.
    ExpiredBatch,
    /// A number would have opened one gap too many.
    OverBound,
    /// A batch was ordered while its member was suspended.
    Suspended,
    /// A retired client was told that a number would never be applied.
    Retired,
    /// A linearizable read had to wait for a block that had been acknowledged elsewhere.
    ReadWaited,
    /// A replica was put back on the release before.
    ReleaseRolledBack,
    /// An activation of new rules did not settle.
    ActivationRefused,
    /// One did.
    RulesActivated,
    /// Rules 2 ended with no activation, since every voter had been upgraded.
    OldRulesEnded,
    /// A replica stopped at a block that activates rules that it lacks.
    NewerRulesInBlock,
    /// A replica stopped at a peer's snapshot under such rules.
    NewerRulesInSnapshot,
    /// A replica found such rules on its own disk.
    NewerRulesAtBoot,
    /// A gateway answered for a batch that the ledger could not read.
    BatchUnread,
    /// A real client gave up on the gateway that it was using.
    ClientFailedOver,
    /// A repeat was not looked up, because that client had cancelled its stream.
    Abandoned,
    /// Its deadline passed, and the application sent the same again.
    ClientDeadline,
    /// A hold expired, and both its limits were checked.
    HoldExpired,
    /// The same, with too few right clocks running to outvote the wrong ones.
    HoldExpiredInHoldover,
    /// A gateway refused a batch, because the date was in doubt.
    DateInDoubt,
    /// A page of a feed had entries.
    FeedRead,
    /// A receipt was verified.
    ReceiptVerified,
    /// A replica was sent votes or a certificate that their signers had not made.
    Forgery,
    /// The transport delivered an ordered message from a datagram that its sender had sent.
    DatagramWasFirst,
    /// The same, from one that a third replica had relayed.
    RelayWasFirst,
    /// Either, for a message that is longer than a datagram.
    Reassembled,
    /// A datagram came while copies were being sent and the replica had no room.
    DatagramWithoutRoom,
    /// A stream was given a message that datagrams had not delivered.
    RepairedByStream,
    /// A stream brought an ordered message that datagrams had delivered after all.
    NeedlessRepair,
    /// A stream filled a gap behind which whole messages were waiting.
    ReleasedBehindGap,
    /// A stream ended with messages that it had not delivered.
    LostWithStream,
    /// A stream opened while its receiver was still reading the one before.
    StreamReplaced,
    /// A path for datagrams fell silent and was closed.
    PathTimedOut,
    /// A majority made progress while the other replicas kept their faults.
    MajorityAlone,
    /// A voter entered an epoch as the process that was named. Only seeds that change the voters reach this
    /// mark and the later ones.
    EnteredAsNamed,
    /// One entered after a restart, with the boot marker of the process that was named.
    EnteredByTenure,
    /// One entered with neither.
    EnteredUnnamed,
    /// A replica entered an epoch that had ended already.
    SleptThroughEpoch,
    /// A minority of a grown cluster's disks went back to before the growth, and were a majority of the old voters.
    GrowthSetBack,
    /// A recovery round was waiting for a candidate.
    AwaitedCandidate,
    /// An inherited closing block became final by closing votes.
    ClosedByClosingVotes,
    /// A closing block was replaced.
    ClosingRolledBack,
}

/// How often each [`Mark`] was reached.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Marks([u64; Mark::ALL.len()]);

impl Default for Marks {
    fn default() -> Self {
        Self([0; _])
    }
}

impl Marks {
    pub(crate) fn hit(&mut self, mark: Mark) {
        self.0[mark as usize] += 1;
    }

    pub(crate) fn add(&mut self, other: &Self) {
        self.0.iter_mut().zip(other.0).for_each(|(sum, count)| *sum += count);
    }

    /// Each mark with its count. Those of epochs are left out unless one was closed.
    pub fn counts(&self) -> impl Iterator<Item = (Mark, u64)> {
        let first = Mark::EnteredAsNamed as usize;
        let count = if self.0[first] == 0 { first } else { Mark::ALL.len() };
        Mark::ALL.iter().copied().zip(self.0).take(count)
    }
}

impl Serialize for Marks {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_map(self.counts())
    }
}
