//! A link with no node behind it, for testing how a node treats a peer that misbehaves.

use std::io;

use futures_util::future::try_join_all;
use marrowgate_types::{ChainId, SecretKey};
use marrowgate_wire::{Lane, PROTOCOL_VERSIONS};
use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;

use super::Greeting;
use super::tls::{Connection, Tls};

/// The dialling end of a link. It sends whatever it is given, and reads nothing.
#[derive(Debug)]
pub struct BareLink(Vec<Connection>);

impl BareLink {
    /// Links, as `key`, to the node whose peer port is at `endpoint`.
    pub async fn open(endpoint: &str, chain: ChainId, key: &SecretKey) -> io::Result<Self> {
        let greeting =
            Greeting::new(PROTOCOL_VERSIONS, chain, key.address(), marrowgate_os::now().0);
        let open = |lane: Lane| async move {
            let (socket, tls) = (TcpStream::connect(endpoint).await?, Tls::new(key));
            let opened = tls.connect(socket, greeting.opening(0, lane as u8)).await;
            let (mut connection, _) = opened.map_err(io::Error::other)?;
            connection.write_u8(1).await?;
            connection.flush().await.map(|()| connection)
        };
        try_join_all(Lane::ALL.map(open)).await.map(Self)
    }

    /// Sends `bytes`, which need not be whole frames.
    pub async fn write(&mut self, lane: Lane, bytes: &[u8]) -> io::Result<()> {
        self.0[lane as usize].write_all(bytes).await?;
        self.0[lane as usize].flush().await
    }

    /// The frame that holds `message`.
    pub fn frame(message: &[u8]) -> Vec<u8> {
        [&(message.len() as u32).to_be_bytes(), message].concat()
    }
}
