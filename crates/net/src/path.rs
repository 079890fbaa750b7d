//! Getting through a path that loses full-size packets, as a tunnel with a wrong MTU does.
//!
//! A handshake and a vote fit small packets, so such a link comes up, and dies of silence at its first
//! batch. So a dial of a peer that was linked before sends a *probe*: a few full packets, which the peer
//! sends back. If they do not return, the dial is made again, asking both ends for small packets.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use socket2::SockRef;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpSocket, TcpStream};
use tokio::time::timeout;

use super::tls::Connection;

/// The byte that begins a probe.
const PROBE: u8 = 2;
/// This fills a jumbo frame too.
const PROBE_BYTES: usize = 9_000;
/// A probe has this long beyond what the handshake took, which covers a few lost packets.
pub(super) const PROBE_TIME: Duration = Duration::from_secs(2);
/// With its headers this is within the 1,280 bytes that every path must carry under IPv6.
const SMALL_SEGMENT_BYTES: u32 = 1_200;

/// How to open another connection of a link.
#[derive(Debug, Clone, Copy)]
pub(super) struct Path {
    pub(super) address: SocketAddr,
    /// Whether both ends must send small packets.
    pub(super) is_narrow: bool,
}

impl Path {
    /// The path that `socket` has taken.
    pub(super) fn of(socket: &TcpStream) -> io::Result<Self> {
        let is_narrow = SockRef::from(socket).tcp_mss()? <= SMALL_SEGMENT_BYTES;
        Ok(Self { address: socket.peer_addr()?, is_narrow })
    }

    pub(super) async fn connect(self) -> io::Result<TcpStream> {
        let is_v4 = self.address.is_ipv4();
        let socket = if is_v4 { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        if self.is_narrow {
            SockRef::from(&socket).set_tcp_mss(SMALL_SEGMENT_BYTES)?;
        }
        socket.connect(self.address).await
    }
}

/// Whether full-size packets get there and back within `limit`.
pub(super) async fn probe(connection: &mut Connection, limit: Duration) -> io::Result<bool> {
    let mut bytes = vec![PROBE; PROBE_BYTES];
    connection.write_all(&bytes).await?;
    connection.flush().await?;
    let echo = timeout(limit, connection.read_exact(&mut bytes)).await;
    Ok(echo.ok().transpose()?.is_some())
}

/// Waits for the byte by which the dialler keeps a connection, and answers one probe before it.
pub(super) async fn await_adoption(connection: &mut Connection) -> io::Result<()> {
    if connection.read_u8().await? == PROBE {
        let mut bytes = vec![PROBE; PROBE_BYTES];
        connection.read_exact(&mut bytes[1..]).await?;
        connection.write_all(&bytes).await?;
        connection.flush().await?;
        connection.read_u8().await?;
    }
    Ok(())
}
