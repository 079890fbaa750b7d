//! Relays between the nodes of a devnet, which can cut links without any privilege.
//!
//! Each node advertises a relay in place of its own port. The relay learns who dialled from the
//! greeting. Across a cut it passes nothing, not even a close, which is how a real cut looks.

use std::collections::BTreeMap;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;

use marrowgate_node::Greeting;
use marrowgate_types::Address;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::net::{TcpSocket, TcpStream};
use tokio::runtime::{Builder, Runtime};
use tokio::sync::watch;

const THREADS: usize = 4;
const BUFFER_BYTES: usize = 16 << 10;
const BACKLOG: u32 = 1024;

/// The side of each node that is on one.
type Sides = BTreeMap<usize, usize>;

/// One node's relay.
pub(super) struct Route {
    pub(super) key: Address,
    pub(super) relay: SocketAddr,
    pub(super) node: SocketAddr,
}

pub(super) struct Relays {
    runtime: Option<Runtime>,
    sides: watch::Sender<Sides>,
}

impl Relays {
    /// `routes` has an entry for each node, in order.
    pub(super) fn start(routes: Vec<Route>) -> io::Result<Self> {
        let runtime = Builder::new_multi_thread().worker_threads(THREADS).enable_all().build()?;
        let relays = Self { runtime: Some(runtime), sides: watch::Sender::default() };
        let inside = relays.runtime.as_ref().map(Runtime::enter);
        let routes: Arc<[Route]> = routes.into();
        for to in 0..routes.len() {
            let socket = TcpSocket::new_v4()?;
            socket.set_reuseaddr(true)?;
            socket.bind(routes[to].relay)?;
            let listener = socket.listen(BACKLOG)?;
            let (routes, sides) = (routes.clone(), relays.sides.subscribe());
            tokio::spawn(async move {
                loop {
                    if let Ok((dialler, _)) = listener.accept().await {
                        tokio::spawn(relay(dialler, routes.clone(), to, sides.clone()));
                    }
                }
            });
        }
        drop(inside);
        Ok(relays)
    }

    pub(super) fn partition(&self, sides: &[&[usize]]) {
        let members = sides.iter().enumerate();
        let members = members.flat_map(|(side, nodes)| nodes.iter().map(move |&node| (node, side)));
        self.sides.send_replace(members.collect());
    }
}

impl Drop for Relays {
    fn drop(&mut self) {
        // An ordinary drop would wait, which is not allowed inside a caller's own runtime.
        if let Some(runtime) = self.runtime.take() {
            runtime.shutdown_background();
        }
    }
}

#[derive(Clone)]
struct Gate {
    ends: [Option<usize>; 2],
    sides: watch::Receiver<Sides>,
}

impl Gate {
    async fn open(&mut self) -> io::Result<()> {
        let ends = self.ends;
        let joined = |sides: &Sides| match ends.map(|end| sides.get(&end?)) {
            [Some(one), Some(other)] => one == other,
            _ => true,
        };
        self.sides.wait_for(joined).await.map(drop).map_err(io::Error::other)
    }
}

async fn relay(
    mut dialler: TcpStream,
    routes: Arc<[Route]>,
    to: usize,
    sides: watch::Receiver<Sides>,
) -> io::Result<()> {
    let mut greeting = [0; Greeting::BYTES];
    dialler.read_exact(&mut greeting).await?;
    let key = Greeting::decode(&greeting).key;
    let from = routes.iter().position(|route| route.key == key);
    let mut gate = Gate { ends: [from, Some(to)], sides };
    tokio::select! {
        opened = gate.open() => opened?,
        // A dialler says no more until it is answered, so this is it giving up.
        _ = dialler.read_u8() => return Ok(()),
    }
    let mut node = TcpStream::connect(routes[to].node).await?;
    node.write_all(&greeting).await?;
    dialler.set_nodelay(true)?;
    node.set_nodelay(true)?;
    let ((from_dialler, to_dialler), (from_node, to_node)) = (dialler.split(), node.split());
    tokio::try_join!(pass(from_dialler, to_node, gate.clone()), pass(from_node, to_dialler, gate))?;
    Ok(())
}

async fn pass(mut from: ReadHalf<'_>, mut to: WriteHalf<'_>, mut gate: Gate) -> io::Result<()> {
    let mut buffer = vec![0; BUFFER_BYTES];
    loop {
        let read = from.read(&mut buffer).await;
        gate.open().await?;
        match read? {
            0 => return to.shutdown().await,
            length => to.write_all(&buffer[..length]).await?,
        }
    }
}
