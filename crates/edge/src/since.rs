//! Turns the `since` of a request into a height of this ledger, above which every attempt at its ids must lie.
//!
//! A recovery or a restore gives the heights of lost blocks to new ones, and a lost payment is made again among
//! those. A `since` from the lost ledger would hide it. So a height above the last that was kept counts as that one,
//! unless a checked token shows it to be this ledger's.
//!
//! No request is ordered before the ledger has reached its `since`, or it would lie outside the search for its repeat.

use std::{sync::OnceLock, time::Duration};

use kestrel_replica::{Freshness, NamedSince, Retry};
use kestrel_store::history::Unavailable;
use kestrel_types::{Header, Height, MemberId, ReadToken, Term, TimelineId, Timestamp};
use parking_lot::Mutex;

use crate::gateway::Gateway;

/// When a member that cannot pay for a linearizable read should come again.
const BARRIER_RETRY_AFTER: Duration = Duration::from_millis(100);
/// A time from a clock that is a little fast waits for the ledger's date, for at most this long.
const LEAD_MAX: Duration = Duration::from_secs(5);
/// The date of a block can lag the clocks a little.
const LEAD_SLACK: Duration = Duration::from_millis(100);

/// What a `since` came with.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Purpose {
    /// A batch that has been admitted, and so will make a block.
    Batch,
    Search,
}

/// What a gateway remembers of its history, so that few requests wait for the disk.
#[derive(Default)]
pub(crate) struct Landmarks {
    /// See [`Gateway::kept_by_restore`].
    kept_by_restore: OnceLock<Height>,
    /// The first retained header, with the timeline in which it was read.
    floor: Mutex<Option<(Term, Header)>>,
    /// Reads take turns, and a member has only one in the queue. Members share these locks by their ids.
    members: [tokio::sync::Mutex<()>; 32],
    disk: tokio::sync::Mutex<()>,
}

impl Gateway {
    /// The height that `since` stands for, if that is plain at a glance.
    #[inline]
    pub(crate) fn obvious_height(&self, since: NamedSince) -> Option<Height> {
        let token = match since {
            NamedSince::Token(token)
                if self.replica().tokens().at(token.height()) == Some(token) =>
            {
                token
            }
            NamedSince::OwnHeight(height) => height.into(),
            _ => return None,
        };
        Some(token.height()).filter(|height| *height <= self.final_height())
    }

    /// The height that `since` stands for, once the ledger has reached it. `None` if a recovery leaves it no meaning.
    pub(crate) async fn height_of(
        &self,
        member: MemberId,
        since: NamedSince,
        purpose: Purpose,
    ) -> Result<Option<Height>, Retry> {
        let (token, kept) = match since {
            NamedSince::Time(time) => {
                self.await_date(member, time, purpose).await?;
                return self.height_before(member, time).await.map(Some);
            }
            NamedSince::OwnHeight(height) => (height.into(), None),
            NamedSince::Token(token) => (token, self.kept_height(member).await),
        };
        let height = token.height();
        let Some(kept) = kept.filter(|kept| *kept < height) else {
            let is_reached = self.reaches(member, height).await?;
            return if is_reached { Ok(Some(height)) } else { Err(Retry::SinceUnreached) };
        };
        // Past retention the kept height rules nothing out, but the ledger's table may still show an id to be new.
        let lowered = Some(kept).filter(|kept| *kept >= self.history().ids_gone_through());
        if !token.is_checked() || !self.reaches(member, height).await? {
            return Ok(lowered);
        }
        match self.token_at(member, height).await {
            Ok(own) if own == token => Ok(Some(height)),
            Ok(_) | Err(Unavailable::Expired { .. }) => Ok(lowered),
            // The ids might be too old here, but another gateway may have that header.
            Err(_) => lowered.ok_or(Retry::HistoryMissing).map(Some),
        }
    }

    /// Waits until a final block has reached the date `time`, or says why none will soon. A search need not wait, since
    /// every attempt that named this time has.
    async fn await_date(
        &self,
        member: MemberId,
        time: Timestamp,
        purpose: Purpose,
    ) -> Result<(), Retry> {
        let lead_over = |date: Timestamp| Duration::from_micros(time.0.saturating_sub(date.0));
        let mut waited = Duration::ZERO;
        loop {
            let status = self.current_status();
            let own_lead = lead_over(self.wall_clock().max(status.date.ledger));
            if status.final_header.time >= time
                || purpose == Purpose::Search && own_lead <= LEAD_MAX
            {
                return Ok(());
            }
            // The ledger's date then says nothing of the sender's.
            if status.serving && !status.date.is_known {
                return if purpose == Purpose::Batch { Err(Retry::DateInDoubt) } else { Ok(()) };
            }
            // Either way an idle ledger makes a block. It is free if the batch is about to make one anyway.
            if own_lead > LEAD_MAX {
                self.barrier(member).await?;
            } else {
                if !own_lead.is_zero() {
                    tokio::time::sleep(own_lead).await;
                    waited += own_lead;
                }
                self.read(Freshness::Linearizable).await?;
            }
            let pause = lead_over(self.inspect(|state, _| state.header().time).await?);
            if pause.is_zero() {
                return Ok(());
            }
            if waited.saturating_add(pause) > LEAD_MAX + LEAD_SLACK {
                return Err(Retry::SinceUnreached);
            }
            tokio::time::sleep(pause + LEAD_SLACK).await;
            waited += pause + LEAD_SLACK;
        }
    }

    /// The height just below the retained history, if that begins before `time`, or else zero. The floor may rise at
    /// any moment, so whoever then finds this height past retention must ask about the time again.
    pub(crate) async fn height_before(
        &self,
        member: MemberId,
        time: Timestamp,
    ) -> Result<Height, Retry> {
        if self.history().ids_gone_through() == Height(0) {
            return Ok(Height(0));
        }
        loop {
            match self.floor_header(member).await {
                Ok(floor) if floor.time < time => return Ok(floor.height.previous()),
                Ok(_) => return Ok(Height(0)),
                Err(Unavailable::Expired { .. }) => {}
                Err(_) => return Err(Retry::HistoryMissing),
            }
        }
    }

    /// No token that this replica has given is higher.
    fn final_height(&self) -> Height {
        self.replica().tokens().newest().height().max(self.history().newest())
    }

    /// Waits until `height` is final here, or says that it is final nowhere.
    async fn reaches(&self, member: MemberId, height: Height) -> Result<bool, Retry> {
        if height <= self.final_height() {
            return Ok(true);
        }
        // A member that cannot pay for a barrier waits for the height, and is never told that it is final nowhere.
        let has_barrier = height > self.current_status().ordered
            && self.admission().admit_barrier(self.monotonic(), member);
        let freshness =
            if has_barrier { Freshness::Linearizable } else { Freshness::AtLeast(height) };
        Ok(height <= self.read(freshness).await?)
    }

    async fn barrier(&self, member: MemberId) -> Result<Height, Retry> {
        if !self.admission().admit_barrier(self.monotonic(), member) {
            return Err(Retry::Overloaded(BARRIER_RETRY_AFTER));
        }
        self.read(Freshness::Linearizable).await
    }

    /// The last height that every recovery and restore has kept, if there has been any.
    async fn kept_height(&self, member: MemberId) -> Option<Height> {
        let recovered =
            self.current_status().timeline.branch_points.iter().map(|it| it.height).min();
        if !self.cluster().is_restored() {
            return recovered;
        }
        let restored = self.kept_by_restore(member).await;
        Some(recovered.map_or(restored, |it| it.min(restored)))
    }

    /// The height at which this cluster was restored. A restore keeps no record of earlier recoveries and restores,
    /// so it is zero unless the backup's last header shows that there were none.
    async fn kept_by_restore(&self, member: MemberId) -> Height {
        if let Some(kept) = self.landmarks().kept_by_restore.get() {
            return *kept;
        }
        let read = |gateway: &Self| {
            let genesis = gateway.snapshot_files().genesis_header()?;
            let mut end = genesis;
            while end.cluster == genesis.cluster {
                end = gateway.history().header(end.height.previous())?;
            }
            let is_first = TimelineId::of(end.cluster, end.term) == TimelineId::FIRST;
            Ok(if is_first { genesis.height } else { Height(0) })
        };
        match self.read_disk(member, read).await {
            Ok(kept) => *self.landmarks().kept_by_restore.get_or_init(|| kept),
            Err(Unavailable::Expired { .. }) => {
                *self.landmarks().kept_by_restore.get_or_init(Height::default)
            }
            Err(_) => Height(0),
        }
    }

    async fn token_at(&self, member: MemberId, height: Height) -> Result<ReadToken, Unavailable> {
        if let Some(recent) = self.replica().tokens().at(height) {
            return Ok(recent);
        }
        if height.next() == self.history().oldest() {
            return Ok(ReadToken::of_parent(&self.floor_header(member).await?));
        }
        Ok(ReadToken::of(&self.read_disk(member, move |it| it.history().header(height)).await?))
    }

    async fn floor_header(&self, member: MemberId) -> Result<Header, Unavailable> {
        let (timeline, floor) =
            (self.current_status().timeline.first_term, self.history().oldest());
        let known = *self.landmarks().floor.lock();
        if let Some((_, header)) = known.filter(|it| (it.0, it.1.height) == (timeline, floor)) {
            return Ok(header);
        }
        let header = self.read_disk(member, move |it| it.history().header(floor)).await?;
        *self.landmarks().floor.lock() = Some((timeline, header));
        Ok(header)
    }

    async fn read_disk<T: Send + 'static>(
        &self,
        member: MemberId,
        read: impl FnOnce(&Self) -> Result<T, Unavailable> + Send + 'static,
    ) -> Result<T, Unavailable> {
        let Landmarks { members, disk, .. } = self.landmarks();
        let _place = members[member.0 as usize % members.len()].lock().await;
        let (_turn, gateway) = (disk.lock().await, self.clone());
        let read = tokio::task::spawn_blocking(move || read(&gateway)).await;
        read.unwrap_or_else(|error| Err(Unavailable::Unreadable(error.to_string())))
    }
}
