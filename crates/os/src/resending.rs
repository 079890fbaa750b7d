//! Has TCP repeat a lost packet sooner.
//!
//! TCP notices that a message's last packet was lost only by a time-out. On Linux that is a round trip
//! and at least 200 ms, which is longer than all of a block's votes take. Since Linux 6.15 a socket
//! may lower that bound. The time-out still follows the round trips, and doubles with each loss.
//!
//! Neither `nix`, `rustix` nor `socket2` has a call for this option, so it is declared with the macro that
//! `nix` uses for its own. That expands to `unsafe` calls of `setsockopt` and `getsockopt` on one `u32`.
//! The lint `unsafe_code` does not see them, since it skips other crates' macros.

use tokio::net::TcpStream;

/// Lowers the least time-out of `socket`, where the system allows that.
#[cfg(target_os = "linux")]
pub fn resend_sooner(socket: &TcpStream) {
    // An older kernel refuses, and the socket then works as usual.
    let _ = nix::sys::socket::setsockopt(socket, linux::LeastTimeOut, &linux::LEAST_TIME_OUT_US);
}

/// Lowers the least time-out of a socket, where the system allows that.
#[cfg(not(target_os = "linux"))]
pub fn resend_sooner(_: &TcpStream) {}

#[cfg(target_os = "linux")]
#[allow(unreachable_pub, reason = "nix declares every option public")]
mod linux {
    use nix::{getsockopt_impl, libc, setsockopt_impl, sockopt_impl};

    /// A receiver may hold its acknowledgement back for 40 ms, which must not look like a loss.
    pub(super) const LEAST_TIME_OUT_US: u32 = 50_000;
    const TCP_RTO_MIN_US: libc::c_int = 45;

    sockopt_impl!(
        /// What a time-out adds to the round trip at least, in microseconds.
        LeastTimeOut,
        Both,
        libc::IPPROTO_TCP,
        TCP_RTO_MIN_US,
        u32
    );

    #[tokio::test]
    async fn a_kernel_that_knows_the_option_takes_it() {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let socket = super::TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        super::resend_sooner(&socket);
        match nix::sys::socket::getsockopt(&socket, LeastTimeOut) {
            // The kernel rounds it up to a tick of its clock.
            Ok(us) => assert!((LEAST_TIME_OUT_US..=LEAST_TIME_OUT_US + 10_000).contains(&us)),
            Err(error) => assert_eq!(error, nix::errno::Errno::ENOPROTOOPT),
        }
    }
}
