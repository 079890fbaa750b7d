//! Has TCP spread what it may send over a round trip.
//!
//! CUBIC sends its whole window at once. A producer that gives a batch or a proposal to 59 peers then puts 59 windows
//! into its line's queue, which drops those of the last peers, every time. Linux works out a pace for
//! every connection, but keeps to it only under BBR, the queue discipline `fq`, or a socket's own limit.
//! So a limit that is never reached turns it on. See `journal/even-load.md`.
//!
//! The option is declared as `resending.rs` declares its own.

use tokio::net::TcpStream;

/// Has `socket` keep to TCP's own pace, where the system allows that.
#[cfg(target_os = "linux")]
pub fn send_evenly(socket: &TcpStream) {
    // After a refusal the socket works as usual.
    let _ = nix::sys::socket::setsockopt(socket, linux::MostPace, &linux::MOST_BYTES_PER_S);
}

/// Has a socket keep to TCP's own pace, where the system allows that.
#[cfg(not(target_os = "linux"))]
pub fn send_evenly(_: &TcpStream) {}

#[cfg(target_os = "linux")]
#[allow(unreachable_pub, reason = "nix declares every option public")]
mod linux {
    use nix::{getsockopt_impl, libc, setsockopt_impl, sockopt_impl};

    /// One more would mean no limit, and so no pace.
    pub(super) const MOST_BYTES_PER_S: u32 = u32::MAX - 1;

    sockopt_impl!(
        /// The most bytes that a socket sends in a second.
        MostPace,
        Both,
        libc::SOL_SOCKET,
        libc::SO_MAX_PACING_RATE,
        u32
    );

    #[tokio::test]
    async fn the_kernel_takes_the_limit() {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let socket = super::TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        super::send_evenly(&socket);
        assert_eq!(nix::sys::socket::getsockopt(&socket, MostPace), Ok(MOST_BYTES_PER_S));
    }
}
