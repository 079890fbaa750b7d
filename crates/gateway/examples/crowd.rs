//! Times lone payments through a gateway, and checks each reply. See `journal/gateway.md`.
//!
//! `crowd MEMBERS` prints their sheet. Once a treasury has those members and has paid them,
//! `crowd MEMBERS HOST:PORT RATE SECONDS` has each sign in on a connection of their own, and then pay in
//! turn. A wait counts from when its payment was due.

use std::sync::Arc;
use std::time::Duration;

use marrowgate_api::{JsonTransaction, Pass, header};
use marrowgate_client::{Client, Signer};
use marrowgate_types::{Action, Address, Amount, Hash, SecretKey};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;
use tokio::sync::{Barrier, OnceCell, Semaphore};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};

const SIGNING_IN: usize = 64;

fn key(member: usize) -> SecretKey {
    SecretKey::from_seed(Hash::of(&member.to_le_bytes()).0)
}

async fn exchange(stream: &mut BufReader<TcpStream>, request: &str) -> std::io::Result<String> {
    stream.write_all(request.as_bytes()).await?;
    let (mut line, mut length) = (String::new(), 0);
    while line != "\r\n" {
        line.clear();
        assert!(stream.read_line(&mut line).await? > 0, "the connection was closed");
        length =
            line.strip_prefix("content-length: ").map_or(length, |it| it.trim().parse().unwrap());
    }
    let mut body = vec![0; length];
    stream.read_exact(&mut body).await?;
    Ok(String::from_utf8_lossy(&body).into())
}

#[tokio::main]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let arguments = Vec::from_iter(std::env::args().skip(1));
    let members: usize = arguments.first().ok_or("give a number of members")?.parse()?;
    let [_, host, rate, seconds] = &arguments[..] else {
        println!("member,address,shares");
        (0..members).for_each(|member| println!("m{member},{},1", key(member).address()));
        return Ok(());
    };
    marrowgate_os::raise_open_file_limit();
    let (url, rate) = (format!("http://{host}"), rate.parse::<u32>()?);
    let (chain, count) = (Client::new(&url)?.chain_id().await?, rate * seconds.parse::<u32>()?);
    let shared = Arc::new((Semaphore::new(SIGNING_IN), Barrier::new(members), OnceCell::new()));
    let (mut crowd, started) = (JoinSet::new(), Instant::now());
    for member in 0..members {
        let (key, expires) = (key(member), marrowgate_os::now().after_ms(Pass::LIFE_MS));
        let pass = Pass::sign((chain, &url), key.address(), &key, None, expires);
        let head = format!("HTTP/1.1\r\nhost: {host}\r\n{}: {pass}\r\n", header::PASS);
        let sign_in = format!("GET /v1/accounts/{} {head}\r\n", key.address());
        let signer = Signer::new(chain, key);
        let payment = |turn: u32| {
            let transfer =
                signer.sign(Action::transfer(Address([9; 32]), Amount(1), None)).unwrap();
            let body = serde_json::to_string(&JsonTransaction::from(&transfer)).unwrap();
            let head = format!("{head}content-length: {}\r\n\r\n", body.len());
            (
                turn,
                transfer.id().to_string(),
                format!("POST /v1/transactions?until=final {head}{body}"),
            )
        };
        let payments = Vec::from_iter((member as u32..count).step_by(members).map(payment));
        let (host, shared) = (host.clone(), shared.clone());
        crowd.spawn(async move {
            let ((turns, ready, began), mut waits) = (&*shared, Vec::new());
            let connect = async || {
                let _turn = turns.acquire().await;
                let mut stream = BufReader::with_capacity(1_024, TcpStream::connect(&host).await?);
                let account = exchange(&mut stream, &sign_in).await?;
                assert!(account.contains("balance"), "{account}");
                std::io::Result::Ok(stream)
            };
            // First checks of passes are slow, and would leave the early connections idle for too long.
            connect().await?;
            if ready.wait().await.is_leader() {
                println!("all have signed in after {:?}", started.elapsed());
            }
            let mut stream = connect().await?;
            ready.wait().await;
            let began = *began.get_or_init(async || Instant::now() + Duration::from_secs(1)).await;
            for (turn, id, request) in payments {
                let due = began + Duration::from_secs(turn.into()) / rate;
                sleep_until(due).await;
                let reply = exchange(&mut stream, &request).await?;
                let is_paid =
                    [&id, r#""succeeded""#, r#""final":true"#].iter().all(|it| reply.contains(*it));
                waits.extend(is_paid.then(|| due.elapsed()));
            }
            std::io::Result::Ok(waits)
        });
    }
    let mut waits = crowd.join_all().await.into_iter().collect::<Result<Vec<_>, _>>()?.concat();
    waits.sort();
    let at = |percent: usize| waits.get(waits.len() * percent / 100).map(Duration::as_millis);
    println!("{} of {count} final; median {:?} ms, p99 {:?} ms", waits.len(), at(50), at(99));
    Ok(())
}
