//! Timers that are exact to microseconds. Tokio's are up to a millisecond late.

use std::{
    io,
    os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd},
    time::Duration,
};

use mio::{Events, Interest, Poll, Token, Waker, unix::SourceFd};
use parking_lot::Mutex;
use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, timerfd_create, timerfd_settime,
};

const RUNG: Token = Token(0);
const EXPIRED: Token = Token(1);
/// The kernel takes a delay of zero for "never".
const DELAY_MIN: Duration = Duration::from_nanos(1);
const DELAY_MAX: Duration = Duration::from_secs(3600);

/// A file that becomes readable at a time of its owner's choice.
pub(crate) struct Timer(OwnedFd);

impl Timer {
    pub(crate) fn new() -> io::Result<Self> {
        Ok(Self(timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::CLOEXEC)?))
    }

    /// Replaces any earlier setting.
    pub(crate) fn expire_in(&self, delay: Duration) {
        let it_value = delay.clamp(DELAY_MIN, DELAY_MAX).try_into().expect("an hour fits");
        let once = Itimerspec { it_value, it_interval: Default::default() };
        timerfd_settime(&self.0, TimerfdTimerFlags::empty(), &once).expect("the time is valid");
    }
}

impl AsFd for Timer {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.0.as_fd()
    }
}

/// What one thread sleeps on. Unlike a condition variable, it lets another thread move the deadline
/// without waking the sleeper.
pub struct Alarm {
    sleeper: Mutex<(Poll, Events)>,
    bell: Waker,
    timer: Timer,
}

impl Alarm {
    /// Fails if the system has no descriptor for its timer.
    pub fn new() -> io::Result<Self> {
        let (poll, timer) = (Poll::new()?, Timer::new()?);
        poll.registry().register(
            &mut SourceFd(&timer.0.as_raw_fd()),
            EXPIRED,
            Interest::READABLE,
        )?;
        let bell = Waker::new(poll.registry(), RUNG)?;
        Ok(Self { sleeper: Mutex::new((poll, Events::with_capacity(2))), bell, timer })
    }

    /// Ends the present sleep, or else the next.
    pub fn ring(&self) {
        self.bell.wake().expect("an eventfd can be written");
    }

    /// Replaces the deadline.
    pub fn expire_in(&self, delay: Duration) {
        self.timer.expire_in(delay);
    }

    /// Returns whether the deadline has come. A signal may end the sleep early.
    pub fn sleep(&self) -> bool {
        let (poll, events) = &mut *self.sleeper.lock();
        poll.poll(events, None).is_ok() && events.iter().any(|event| event.token() == EXPIRED)
    }
}

#[cfg(test)]
mod tests {
    use std::{thread, time::Instant};

    use super::*;

    #[test]
    fn another_thread_moves_the_deadline_and_a_ring_is_not_lost() {
        let (alarm, delay) = (Alarm::new().unwrap(), Duration::from_millis(20));
        alarm.expire_in(Duration::MAX);
        alarm.ring();
        assert!(!alarm.sleep());
        let began = Instant::now();
        thread::scope(|scope| {
            scope.spawn(|| alarm.expire_in(delay));
            assert!(alarm.sleep());
        });
        assert!(began.elapsed() >= delay);
        alarm.expire_in(Duration::ZERO);
        assert!(alarm.sleep());
    }
}
