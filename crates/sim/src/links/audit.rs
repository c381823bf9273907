//! The transport's promise for one stream: while that lasts, each message is delivered exactly once,
//! as it was sent, and ordered ones in their order.

use std::{collections::VecDeque, time::Duration};

use kestrel_transport::{Class, Delivery};
use kestrel_types::ReplicaId;

use crate::{
    event_queue::Moment,
    rng::ms,
    violation::{Checked, ensure},
};

/// By then a message must be delivered or on the stream. The longest estimate of a round trip is
/// 480 ms, and the transport waits an eighth and 15 ms longer for an acknowledgement.
const REPAIRED_WITHIN: Duration = ms(600);

#[derive(Default)]
pub(super) struct Audit {
    /// What has been sent and not delivered, the oldest first.
    owed: VecDeque<(Moment, Vec<u8>)>,
}

impl Audit {
    pub(super) fn sent(&mut self, now: Moment, message: Vec<u8>) {
        self.owed.push_back((now, message));
    }

    pub(super) fn delivered(&mut self, to: ReplicaId, delivery: &Delivery) -> Checked {
        let Delivery { from, class, message } = delivery;
        let position = self.owed.iter().position(|(_, owed)| owed == message);
        ensure!(position.is_some(), OneOrder, "{from}>{to} delivers a message twice, or altered");
        let is_in_turn = position == Some(0) || *class == Class::Signal;
        ensure!(is_in_turn, OneOrder, "{from}>{to} delivers an ordered message out of turn");
        self.owed.remove(position.unwrap_or_default());
        Ok(())
    }

    /// For a stream whose ends are in touch, and that has nothing on its way.
    pub(super) fn check_none_left_behind(
        &self,
        from: ReplicaId,
        to: ReplicaId,
        now: Moment,
    ) -> Checked {
        let age = self.owed.front().map_or(Duration::ZERO, |(sent, _)| now - *sent);
        ensure!(
            age <= REPAIRED_WITHIN,
            NeverLost,
            "{from}>{to} has not repaired a loss in {age:?}"
        );
        Ok(())
    }

    /// Whether this message is the oldest that is owed, and has been since before `now`.
    pub(super) fn was_sent_before(&self, message: &[u8], now: Moment) -> bool {
        self.owed.front().is_some_and(|(sent, owed)| *sent < now && owed == message)
    }

    pub(super) fn owes(&self) -> bool {
        !self.owed.is_empty()
    }
}
