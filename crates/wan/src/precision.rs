//! Keeps the proxy's own slowness out of the delay that it adds, where the system allows.
//!
//! A chunk's delay runs from when the kernel received it, however long the relay took to wake and
//! read it. That is never before the sender wrote it, so no byte is early.

pub(crate) use self::system::{read, sharpen_timers, stamp_arrivals};

#[cfg(target_os = "linux")]
mod system {
    use std::{
        io::{self, IoSliceMut},
        os::fd::AsRawFd,
        time::{Duration, Instant, SystemTime},
    };

    use mio::net::TcpStream;
    use nix::sys::{
        prctl,
        socket::{ControlMessageOwned, MsgFlags, recvmsg, setsockopt, sockopt},
    };

    /// Stamps are by the wall clock. This bounds what a step of that clock can do.
    const AGE_MAX: Duration = Duration::from_millis(2);

    /// Stops the kernel from adding up to 50 µs to each of this thread's sleeps.
    pub(crate) fn sharpen_timers() {
        let _ = prctl::set_timerslack(1);
    }

    pub(crate) fn stamp_arrivals(socket: &TcpStream) {
        let _ = setsockopt(socket, sockopt::ReceiveTimestampns, &true);
    }

    /// How many bytes were read, and when the last of them arrived.
    pub(crate) fn read(socket: &TcpStream, bytes: &mut [u8]) -> io::Result<(usize, Instant)> {
        let (mut bytes, mut control) = ([IoSliceMut::new(bytes)], [0; 64]);
        let flags = MsgFlags::empty();
        let message = recvmsg::<()>(socket.as_raw_fd(), &mut bytes, Some(&mut control), flags)?;
        let age = message.cmsgs()?.find_map(|control| match control {
            ControlMessageOwned::ScmTimestampns(stamp) => {
                (SystemTime::UNIX_EPOCH + Duration::from(stamp)).elapsed().ok()
            }
            _ => None,
        });
        Ok((message.bytes, Instant::now() - age.unwrap_or_default().min(AGE_MAX)))
    }
}

#[cfg(not(target_os = "linux"))]
mod system {
    use std::{
        io::{self, Read},
        time::Instant,
    };

    use mio::net::TcpStream;

    pub(crate) fn sharpen_timers() {}

    pub(crate) fn stamp_arrivals(_: &TcpStream) {}

    pub(crate) fn read(mut socket: &TcpStream, bytes: &mut [u8]) -> io::Result<(usize, Instant)> {
        Ok((socket.read(bytes)?, Instant::now()))
    }
}
