//! No request outlasts a node that has gone.

use std::time::Duration;

use marrowgate_client::api::CallRequest;
use marrowgate_client::{Client, Error};
use marrowgate_types::Address;

#[tokio::test]
async fn a_simulation_ends_when_its_node_answers_nothing_else() {
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let client = Client::new(&url).unwrap().with_patience(Duration::ZERO);
    let call = CallRequest::new("work", Vec::new());
    let simulation =
        tokio::time::timeout(Duration::from_secs(60), client.simulate(Address([1; 32]), &call));
    // The simulation's connection stays open in silence, and every later one is refused.
    let (ended, _open) = tokio::join!(simulation, async move { listener.accept().await.unwrap() });
    assert!(matches!(ended, Ok(Err(Error::Unreachable { .. }))), "{ended:?}");
}
