//! A private network namespace, and the TUN devices that lead out of its sites.

use std::{fs::File, io};

pub use self::system::enter_namespace;
pub(crate) use self::system::open_tun;

#[cfg(target_os = "linux")]
mod system {
    use std::{
        fs,
        os::{fd::AsRawFd, unix::fs::OpenOptionsExt},
        process::Command,
        sync::atomic::{AtomicBool, Ordering},
    };

    use nix::{
        libc,
        sched::{CloneFlags, unshare},
        unistd::{getegid, geteuid},
    };

    use super::{File, io};

    /// Whether devices and routes can be added without touching the machine's own network.
    static IS_PRIVATE: AtomicBool = AtomicBool::new(false);

    /// Moves this process, and those that it starts, into a network of its own that has only
    /// loopback. Call it before the process has a second thread.
    ///
    /// It takes root or unprivileged user namespaces, and `ip` from iproute2.
    pub fn enter_namespace() -> io::Result<()> {
        if unshare(CloneFlags::CLONE_NEWNET).is_err() {
            let (user, group) = (geteuid(), getegid());
            unshare(CloneFlags::CLONE_NEWUSER | CloneFlags::CLONE_NEWNET)?;
            fs::write("/proc/self/setgroups", "deny")?;
            fs::write("/proc/self/uid_map", format!("0 {user} 1"))?;
            fs::write("/proc/self/gid_map", format!("0 {group} 1"))?;
        }
        IS_PRIVATE.store(true, Ordering::SeqCst);
        // Replicas listen on loopback, and their packets leave by other devices.
        for (key, value) in [("route_localnet", "1"), ("rp_filter", "0")] {
            for devices in ["all", "default"] {
                fs::write(format!("/proc/sys/net/ipv4/conf/{devices}/{key}"), value)?;
            }
        }
        ip("link set lo up")
    }

    /// Makes a device that takes the packets for `route`, which is in the words of `ip route add`.
    /// It lasts as long as the file.
    pub(crate) fn open_tun(name: &str, route: &str) -> io::Result<File> {
        if !IS_PRIVATE.load(Ordering::SeqCst) {
            return Err(io::Error::other("this process has no network namespace of its own"));
        }
        let mut options = File::options();
        let tun = options.read(true).write(true).custom_flags(libc::O_NONBLOCK);
        let tun = tun.open("/dev/net/tun")?;
        // A `struct ifreq`: the name, and then the flags.
        let mut request = [0; size_of::<libc::ifreq>()];
        let flags = (libc::IFF_TUN | libc::IFF_NO_PI) as libc::c_short;
        request[..name.len()].copy_from_slice(name.as_bytes());
        request[libc::IFNAMSIZ..][..2].copy_from_slice(&flags.to_ne_bytes());
        #[expect(unsafe_code, reason = "neither nix nor rustix wraps TUNSETIFF")]
        // SAFETY: the kernel reads and writes one `ifreq`, and `request` is that long.
        let status = unsafe { libc::ioctl(tun.as_raw_fd(), libc::TUNSETIFF, request.as_mut_ptr()) };
        nix::errno::Errno::result(status)?;
        ip(&format!("link set {name} up mtu 1500 txqueuelen 10000"))?;
        ip(&format!("route add {route} dev {name} src 127.0.0.1"))?;
        Ok(tun)
    }

    fn ip(arguments: &str) -> io::Result<()> {
        let failed = |why: String| io::Error::other(format!("`ip {arguments}`: {}", why.trim()));
        let output = Command::new("ip").args(arguments.split_whitespace()).output();
        let output = output.map_err(|error| failed(error.to_string()))?;
        match output.status.success() {
            true => Ok(()),
            false => Err(failed(String::from_utf8_lossy(&output.stderr).into())),
        }
    }
}

#[cfg(not(target_os = "linux"))]
mod system {
    use super::{File, io};

    /// Fails: only Linux has network namespaces.
    pub fn enter_namespace() -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }

    pub(crate) fn open_tun(_: &str, _: &str) -> io::Result<File> {
        Err(io::ErrorKind::Unsupported.into())
    }
}
