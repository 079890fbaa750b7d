//! Links between producers that are far apart.

use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::time::sleep;

use super::super::handshake::Caller;
use super::*;

const ONE_WAY: Duration = Duration::from_millis(500);

async fn delay(mut from: OwnedReadHalf, mut to: OwnedWriteHalf) {
    let mut bytes = vec![0; 1 << 16];
    while let Ok(1..) = from.peek(&mut bytes).await {
        sleep(ONE_WAY).await;
        let Ok(length) = from.read(&mut bytes).await else { return };
        if to.write_all(&bytes[..length]).await.is_err() {
            return;
        }
    }
}

#[tokio::test]
async fn producers_link_over_a_round_trip_of_a_second() {
    let (near, mut far) = (End::new(0).await, End::new(1).await);
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (front, inner) = (listener.local_addr().unwrap().to_string(), far.endpoint.clone());
    far.tasks.spawn(async move {
        let mut flows = JoinSet::new();
        while let Ok((outside, _)) = listener.accept().await {
            let inner = inner.clone();
            flows.spawn(async move {
                // Stands for TCP's own round trips: the first lane's, and then the others'.
                sleep(4 * ONE_WAY).await;
                let inside = TcpStream::connect(&inner).await.unwrap().into_split();
                let outside = outside.into_split();
                tokio::join!(delay(outside.0, inside.1), delay(inside.0, outside.1));
            });
        }
    });
    assert_eq!(near.transport.make_link(&front, Caller::Mesh).await.found, Some(far.address));
    assert!(matches!(far.next().await, Heard::Connected(key, None, _) if key == near.address));
}
