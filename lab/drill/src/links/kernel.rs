//! What the links ask of Linux. This is the only module of the drill with unsafe code.

#![allow(unsafe_code)]

use std::{
    fs::File,
    io, mem,
    net::{Ipv4Addr, UdpSocket},
    os::{
        fd::{AsFd, AsRawFd},
        unix::fs::OpenOptionsExt,
    },
    panic,
    path::{Path, PathBuf},
    thread,
};

use rustix::thread::{LinkNameSpaceType, move_into_link_name_space};

const DEVICE: &str = "wan";
/// So many packets can wait to be read from a device: far more than come between two looks, so
/// that only the imitated queues drop.
const DEVICE_QUEUE_PACKETS: i32 = 20_000;

/// A network namespace with no name. It ends with the last process that uses it, however that dies.
pub struct Namespace(File);

impl Namespace {
    /// Also returns the far end of its only way out, which never blocks. The device's MTU is 1,500.
    pub(super) fn new(address: Ipv4Addr, mask: Ipv4Addr) -> io::Result<(Self, File)> {
        on_another_thread(|| {
            // SAFETY: it changes only which network this thread's new sockets belong to.
            checked(unsafe { libc::unshare(libc::CLONE_NEWNET) })?;
            Ok((Self(File::open("/proc/thread-self/ns/net")?), plug_in(address, mask)?))
        })
    }

    /// By which another process can [`Self::join`] it.
    pub fn path(&self) -> PathBuf {
        format!("/proc/{}/fd/{}", std::process::id(), self.0.as_raw_fd()).into()
    }

    /// Moves this thread, and all that it starts from now on, into the namespace at this path.
    pub fn join(path: &Path) -> io::Result<()> {
        let namespace = File::open(path)?;
        Ok(move_into_link_name_space(namespace.as_fd(), Some(LinkNameSpaceType::Network))?)
    }

    /// The caller stays where it is, since it may lack the right to come back.
    pub fn run<T: Send>(&self, work: impl FnOnce() -> T + Send) -> io::Result<T> {
        on_another_thread(|| Self::join(&self.path()).map(|()| work()))
    }
}

fn on_another_thread<T: Send>(work: impl FnOnce() -> T + Send) -> T {
    thread::scope(|scope| scope.spawn(work).join().unwrap_or_else(|why| panic::resume_unwind(why)))
}

fn plug_in(address: Ipv4Addr, mask: Ipv4Addr) -> io::Result<File> {
    let mut options = File::options();
    let tun = options.read(true).write(true).custom_flags(libc::O_NONBLOCK).open("/dev/net/tun")?;
    let flags = |flags: i32| move |it: &mut libc::ifreq| it.ifr_ifru.ifru_flags = flags as i16;
    configure(&tun, libc::TUNSETIFF, DEVICE, flags(libc::IFF_TUN | libc::IFF_NO_PI))?;

    let socket = UdpSocket::bind((Ipv4Addr::UNSPECIFIED, 0))?;
    for (request, ip) in [(libc::SIOCSIFADDR, address), (libc::SIOCSIFNETMASK, mask)] {
        // Two bytes of port come before the address.
        let mut sa_data = [0; 14];
        sa_data[2..6].copy_from_slice(&ip.octets().map(|byte| byte as libc::c_char));
        let value = libc::sockaddr { sa_family: libc::AF_INET as u16, sa_data };
        configure(&socket, request as _, DEVICE, |it| it.ifr_ifru.ifru_addr = value)?;
    }
    let length = |it: &mut libc::ifreq| it.ifr_ifru.ifru_metric = DEVICE_QUEUE_PACKETS;
    // Only the machine's own root may ask this. The usual 500 will do while the links are on time.
    if let Err(error) = configure(&socket, libc::SIOCSIFTXQLEN as _, DEVICE, length) {
        tracing::debug!(%error, "the device keeps its short queue");
    }
    for device in ["lo", DEVICE] {
        configure(&socket, libc::SIOCSIFFLAGS as _, device, flags(libc::IFF_UP))?;
    }
    Ok(tun)
}

fn configure(
    file: &impl AsRawFd,
    request: libc::Ioctl,
    device: &str,
    fill: impl FnOnce(&mut libc::ifreq),
) -> io::Result<()> {
    // SAFETY: an `ifreq` is plain data, of which all zeros is a value.
    let mut argument: libc::ifreq = unsafe { mem::zeroed() };
    argument.ifr_name.iter_mut().zip(device.bytes()).for_each(|(to, byte)| *to = byte as _);
    fill(&mut argument);
    // SAFETY: every request made here takes an `ifreq`, and follows no pointer in it.
    checked(unsafe { libc::ioctl(file.as_raw_fd(), request, &raw mut argument) })
}

/// Puts this thread ahead of the servers and the clients, if it has the right to ask that.
pub fn run_in_real_time() -> io::Result<()> {
    let high = libc::sched_param { sched_priority: 40 };
    // SAFETY: it only reads the parameter.
    checked(unsafe { libc::sched_setscheduler(0, libc::SCHED_FIFO, &raw const high) })
}

fn checked(result: i32) -> io::Result<()> {
    if result < 0 { Err(io::Error::last_os_error()) } else { Ok(()) }
}
