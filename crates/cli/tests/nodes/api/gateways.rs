//! The commands and the client through a real nginx, with its defaults. Run them with
//! `cargo test -p marrowgate --test nodes -- --ignored gateways`.

use std::net::TcpStream;
use std::process::{Command, Stdio};

use marrowgate_client::{Client, Error};
use marrowgate_devnet::{Plan, Ports};
use marrowgate_types::{Address, Amount, Hash, Height, encode};

use super::harness::{FINAL, pay, plan, user};
use crate::support::{Network, Running, block_on, client, until};

/// nginx in front of a network. It is stopped when this is dropped.
struct Nginx {
    host: String,
    _running: Running,
    _ports: Ports,
}

impl Nginx {
    /// `server` is the inside of its one server, where `NODE` is node 0 and `both` adds node 1.
    fn start(net: &Network, listen: &str, server: &str) -> Self {
        let mut ports = Ports::default();
        let host = format!("127.0.0.1:{}", ports.claim_many(None, 1).unwrap()[0]);
        let node = |index: usize| net.apis(&[index.min(net.devnet.nodes().len() - 1)]);
        let [first, second] = [0, 1].map(|index| node(index).replace("http://", ""));
        let folders = ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"];
        let folders = folders.map(|name| format!("{name}_temp_path {name};")).concat();
        let server = server.replace("NODE", &node(0));
        let text = format!(
            "daemon off; master_process off; pid nginx.pid; events {{}}
            http {{
              access_log off; {folders}
              limit_req_zone $binary_remote_addr zone=clients:1m rate=5r/s;
              limit_req_zone $binary_remote_addr zone=slow:1m rate=4r/s;
              upstream both {{ server {first}; server {second}; }}
              server {{ listen {host} {listen}; {server} }}
            }}"
        );
        std::fs::write(net.dir.path().join("nginx.conf"), text).unwrap();
        // Only root has it on the path.
        let path = format!("{}:/usr/sbin", std::env::var("PATH").unwrap_or_default());
        let mut command = Command::new("nginx");
        command.env("PATH", path).arg("-p").arg(net.dir.path());
        let child = command.args(["-e", "nginx.log", "-c", "nginx.conf"]).spawn();
        let mut running = Running(child.expect("these tests need nginx: see .ci/run"));
        until("nginx to listen", || {
            assert!(running.0.try_wait().unwrap().is_none(), "nginx has exited");
            TcpStream::connect(&host).ok()
        });
        Self { host, _running: running, _ports: ports }
    }

    fn url(&self) -> String {
        format!("http://{}", self.host)
    }
}

/// Makes `NAME.pem` and `NAME.key`, as an operator in a hurry does.
fn self_signed(net: &Network, name: &str, host: &str) {
    let words = format!(
        "req -x509 -newkey rsa:2048 -nodes -keyout {name}.key -out {name}.pem -subj /CN={name} \
         -addext subjectAltName={host}"
    );
    let mut openssl = Command::new("openssl");
    openssl.current_dir(net.dir.path()).args(words.split_whitespace()).stderr(Stdio::null());
    assert!(openssl.status().unwrap().success());
}

#[tokio::test]
#[ignore = "needs nginx and openssl"]
async fn events_are_not_held_back_and_no_request_is_over_a_mebibyte() {
    let net = Network::start(&plan(1, 0));
    let nginx = Nginx::start(&net, "", "location / { proxy_pass NODE; }");
    let client = client(&nginx.url());
    let url = format!("{}/v1/events?only=blocks", nginx.url());
    let mut stream = super::harness::http_client().get(url).send().await.unwrap();
    assert!(stream.chunk().await.unwrap().unwrap().len() < 4_000, "it filled a buffer first");
    client.block_events(Height::ZERO).next().await.unwrap();

    let members: Vec<_> = (0..70_000u32).map(|it| Address(Hash::of(&encode(&it)).0)).collect();
    let sent: Vec<_> = members[..8_000].iter().map(|&to| net.sign(pay(to, 1))).collect();
    client.send_all(&sent, FINAL, |_| {}).await.unwrap();
    let balances = client.balances(&members).await.unwrap().balances;
    assert!(balances.iter().enumerate().all(|(index, it)| it.0 == u128::from(index < 8_000)));
}

#[test]
#[ignore = "needs nginx and openssl"]
fn https_trusts_the_given_certificate_for_its_own_name_and_no_other() {
    let net = Network::start(&plan(1, 0));
    ["node", "other"].iter().for_each(|name| self_signed(&net, name, "IP:127.0.0.1"));
    let server = "ssl_certificate node.pem; ssl_certificate_key node.key; \
                  location / { proxy_pass NODE; }";
    let nginx = Nginx::start(&net, "ssl", server);
    let transfer = format!("transfer {} 1 --api https://{}", user(1).address(), nginx.host);
    assert_eq!(net.json(&format!("{transfer} --ca node.pem"))["final"], true);
    crate::program::Ran::success(net.command(&transfer).env("SSL_CERT_FILE", "node.pem"));
    net.run(&transfer).assert_error("certificate");
    net.run(&format!("{transfer} --ca other.pem")).assert_error("certificate");
    net.run(&format!("{transfer} --ca node.key")).assert_error("no certificate to trust");
    let misnamed = transfer.replace("https://127.0.0.1", "https://localhost");
    net.run(&format!("{misnamed} --ca node.pem")).assert_error("not valid for name");
}

#[test]
#[ignore = "needs nginx and openssl"]
fn a_key_in_the_address_is_sent_and_never_printed() {
    let net = Network::start(&plan(1, 0));
    let server = "location /hush/ { if ($arg_key != hush) { return 403; } proxy_pass NODE/; } \
                  location / { return 502; }";
    let nginx = Nginx::start(&net, "", server);
    let transfer =
        format!("transfer {} 1 --api http://till:hush@{}", user(1).address(), nginx.host);
    for (rest, words) in
        [("/hush/?key=hush", ""), ("/hush?key=hushed", "403"), ("/x?key=hush", "502")]
    {
        let ran = net.run(&format!("{transfer}{rest}"));
        assert!(ran.succeeded == words.is_empty() && ran.err.contains(words), "{}", ran.err);
        assert!(!ran.err.contains("hush") && !ran.out.contains("hush"), "{}", ran.err);
    }
    let help =
        crate::program::Ran::of(net.command("--help").env("MARROWGATE_API", "http://a/hush"));
    assert!(!help.out.contains("hush"));
}

#[test]
#[ignore = "needs nginx and openssl"]
fn a_limit_on_the_rate_of_requests_only_costs_time() {
    let net = Network::start(&plan(1, 0));
    let limit = |zone: &str, status: u16| {
        let server = format!(
            "limit_req zone={zone}; limit_req_status {status}; location / {{ proxy_pass NODE; }}"
        );
        Nginx::start(&net, "", &server)
    };
    let transfer = |api: &str| net.json(&format!("transfer {} 1 --api {api}", user(1).address()));
    for status in [429, 503] {
        transfer(&limit("clients", status).url());
    }
    // A poll beside a request could take all that a limit allows.
    transfer(&limit("slow", 429).url());
    assert_eq!(net.json(&format!("balance {}", user(1).address()))["balance"], "3000000");
}

#[test]
#[ignore = "needs nginx and openssl"]
fn behind_a_balancer_every_transfer_that_lands_succeeds() {
    let (net, to) = (Network::start(&Plan { relays: true, ..plan(1, 1) }), user(1).address());
    let nginx = Nginx::start(&net, "", "location / { proxy_pass http://both; }");
    for turn in 1..=8 {
        let wait = if turn % 4 == 0 { "final" } else { "none" };
        net.json(&format!("transfer {to} 1 --id turn-{turn} --wait {wait} --api {}", nginx.url()));
    }
    let balance = || net.json(&format!("balance {to} --api {}", nginx.url()))["balance"].take();
    until("all to land", || (balance() == "8000000").then_some(()));
}

#[tokio::test]
#[ignore = "needs nginx and openssl"]
async fn a_gateways_error_after_the_node_took_the_payment_is_never_a_refusal() {
    let (net, to) = (Network::start(&plan(1, 0)), user(1).address());
    let server = "location = /v1/transactions { mirror /copy; proxy_pass http://unix:absent.sock; } \
                  location = /copy { proxy_pass NODE/v1/transactions; }";
    let nginx = Nginx::start(&net, "", server);
    let client =
        Client::new(&nginx.url()).unwrap().with_patience(std::time::Duration::from_secs(1));
    let sent = net.sign(pay(to, 5));
    let result = client.send(&sent, FINAL, |_| {}).await;
    assert!(matches!(result, Err(Error::OutcomeUnknown { .. })), "{result:?}");
    net.client.wait(sent.id(), FINAL, |_| {}).await.unwrap();
    assert_eq!(net.client.account(to).await.unwrap().balance, Amount(5));
}

#[test]
#[ignore = "needs nginx and openssl"]
fn a_transfer_that_one_node_took_and_another_found_too_dear_is_not_made_again() {
    let (net, shop) = (Network::start(&plan(1, 0)), user(1).address());
    let server = r#"location / { proxy_pass NODE; }
        location = /copy { proxy_pass NODE/v1/transactions; }
        location = /v1/transactions {
          mirror /copy; proxy_pass http://unix:absent.sock; error_page 502 = @second;
        }
        location @second { return 422 '{"code": "cannot_pay", "message": "a second node says"}'; }"#;
    let nginx = Nginx::start(&net, "", server);
    let pay = format!("transfer {shop} 10 --api {}", nginx.url());
    let first = net.run(&pay);
    first.assert_error("is unknown");
    first.assert_error("a second node says");
    let id = first.err.lines().find_map(|it| it.strip_prefix("sending transaction ")).unwrap();
    block_on(net.client(0).wait(id.parse().unwrap(), FINAL, |_| {})).unwrap();
    let again = net.json(&format!("{pay} --id {}", net.run(&pay).advised_name()));
    assert!(again["id"] == id && again["sent_before"] == true, "{again}");
    assert_eq!(net.json(&format!("balance {shop}"))["balance"], "10000000");
}

#[tokio::test]
#[ignore = "needs nginx and openssl"]
async fn the_chains_time_is_not_taken_from_a_status_that_lags() {
    let net = Network::start(&plan(1, 0));
    net.send(pay(user(1).address(), 1)).await;
    let lagging = net.http("/v1/status", None).await.1;
    assert!(lagging["stale"] != true && lagging["confirmed"].is_object(), "{lagging}");
    let server = format!(
        "location = /v1/status {{ return 200 '{lagging}'; }} location / {{ proxy_pass NODE; }}"
    );
    let nginx = Nginx::start(&net, "", &server);
    let later = net.send(pay(user(1).address(), 1)).await.height;
    let later = net.client.block(later).await.unwrap().time;
    assert!(client(&nginx.url()).time().await.unwrap() >= later);
}
