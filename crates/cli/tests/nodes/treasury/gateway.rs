//! The members' gateway in front of real nodes, and nodes that admit only listed peers.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use futures_util::future::join_all;
use marrowgate_abi::{Interface, Type};
use marrowgate_client::api::{JsonTransaction, Pass, header};
use marrowgate_client::{Client, Invitation, Signer};
use marrowgate_treasury::{Part, Treasury};
use marrowgate_types::{Call, Nonce, SecretKey, Timestamp};

use super::*;
use crate::api::harness::http_client;
use crate::api::tokens::ISSUER;

/// A treasury whose members `ada`, `ben` and `cy` have accounts, and a gateway for it.
struct Door {
    office: Office,
    treasury: Treasury,
    url: String,
    accounts: BTreeMap<&'static str, Address>,
    gateway: Option<Running>,
}

impl Door {
    fn open(producers: usize, [ben, cy]: [u32; 2]) -> Self {
        let office = Office::on(Network::launch(producers, 0, |it| it.params.block_time_ms = 50));
        let sheet = format!("member,shares\nada,2\nben,{ben}\ncy,{cy}\n");
        std::fs::write(office.dir().join("members.csv"), sheet).unwrap();
        let made = office.run("ann", "treasury create members.csv --members 3 --total-shares 10");
        let fund = made["treasury"].as_str().unwrap().parse().unwrap();
        let treasury = block_on(Reader::open(&office.network.client, fund)).unwrap().treasury();
        let port = std::net::TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap().port();
        let (url, accounts) = (format!("http://127.0.0.1:{port}"), BTreeMap::new());
        let mut door = Self { office, treasury, url, accounts, gateway: None };
        door.office.run("ann", &format!("transfer {fund} 100"));
        door.board("dividend", "100 --id first");
        door.board("sponsor", "5");
        for id in ["ada", "ben", "cy"] {
            let account = door.board("statement", id)["address"].as_str().unwrap().parse().unwrap();
            door.accounts.insert(id, account);
            support::json(door.office.dir(), &format!("key new {id}"));
        }
        door.start("--rate 100000 --proxy 127.0.0.1");
        door
    }

    fn start(&mut self, options: &str) {
        let nodes = self.office.network.devnet.nodes();
        self.start_before(&Vec::from_iter(nodes.iter().map(|it| it.api())).join(","), options);
    }

    fn start_before(&mut self, api: &str, options: &str) {
        self.gateway.take().into_iter().for_each(Running::stop);
        let (fund, url) = (self.treasury.fund, &self.url);
        let listen = url.trim_start_matches("http://");
        let words = format!("gateway --api {api} --treasury {fund} --url {url} --listen {listen}");
        self.gateway = Some(Running::start(self.office.dir(), &format!("{words} {options}")));
        block_on(support::client(url).status()).unwrap();
    }

    fn board(&self, command: &str, rest: &str) -> Value {
        self.office.run("ann", &format!("treasury {command} {} {rest}", self.treasury.fund))
    }

    fn invite(&self, id: &str) -> String {
        let invited = self.board("invite", &format!("{id} --url https://coop.example"));
        invited["links"][0]["link"].as_str().unwrap().into()
    }

    fn claim(&self, id: &str) {
        let words = format!("claim {} --key {id} --api {}", self.invite(id), self.url);
        support::json(self.office.dir(), &words);
    }

    /// Runs a member's command through the gateway. `TREASURY` stands for its address.
    fn as_member(&self, id: &str, words: &str) -> Value {
        let words = words.replace("TREASURY", &self.treasury.fund.to_string());
        let signing = format!("--key {id} --account {} --api {}", self.accounts[id], self.url);
        support::json(self.office.dir(), &format!("{words} {signing}"))
    }

    fn key(&self, name: &str) -> SecretKey {
        marrowgate_keyfile::read(&self.office.dir().join(name)).unwrap()
    }

    fn pass_at(&self, url: &str, account: Address, key: &str, life_ms: i64) -> String {
        let chain = self.office.network.devnet.genesis().chain();
        let expires = Timestamp(marrowgate_node::now().0.saturating_add_signed(life_ms));
        Pass::sign((chain, url), account, &self.key(key), None, expires).to_string()
    }

    fn pass(&self, id: &str) -> String {
        self.pass_at(&self.url, self.accounts[id], id, 600_000)
    }

    fn signer(&self, id: &str) -> Signer {
        let chain = self.office.network.devnet.genesis().chain();
        Signer::new(chain, self.key(id)).for_account(self.accounts[id])
    }

    fn ask(&self, pass: &str, path: &str, body: Option<&Value>) -> (u16, Value) {
        block_on(ask(&http_client(), &self.url, pass, path, body))
    }

    /// The method and the path of every route of a node.
    fn routes(&self) -> Vec<(String, String)> {
        let api = self.office.network.api(0);
        let (_, document) = block_on(ask(&http_client(), api, "", "/openapi.json", None));
        let paths = document["paths"].as_object().unwrap().iter();
        let methods = |(path, item): (&String, &Value)| {
            let methods = item.as_object().unwrap().keys();
            Vec::from_iter(methods.map(|method| (method.to_uppercase(), path.clone())))
        };
        paths.flat_map(methods).collect()
    }
}

async fn ask(
    http: &reqwest::Client,
    url: &str,
    pass: &str,
    path: &str,
    body: Option<&Value>,
) -> (u16, Value) {
    let url = format!("{url}{path}");
    let request = body.map_or_else(|| http.get(&url), |it| http.post(&url).body(it.to_string()));
    let request = if pass.is_empty() { request } else { request.header(header::PASS, pass) };
    let mut reply = request.send().await.unwrap();
    let status = reply.status().as_u16();
    // A stream has no end.
    if reply.content_length().is_none() {
        return (status, json!(reply.chunk().await.unwrap().is_some()));
    }
    let bytes = reply.bytes().await.unwrap();
    (status, serde_json::from_slice(&bytes).unwrap_or_else(|_| json!(bytes.len())))
}

/// An argument of any type, with `about` wherever it names somebody.
fn argument(ty: &Type, name: &str, about: &Value) -> Value {
    match ty {
        Type::Enum(_) if name == "who" => about.clone(),
        Type::Address => about.get("Address").cloned().unwrap_or_default(),
        Type::String if name == "currency" => json!("EUR"),
        Type::String => json!("first"),
        Type::U64 => json!("2"),
        Type::U8 | Type::U16 | Type::U32 => json!(0),
        Type::List(_) => json!([]),
        _ => Value::Null,
    }
}

/// Hides what two chains never share: addresses, hashes, nonces, heights, times and a return's reference.
fn masked(value: &Value, names: &BTreeMap<String, String>) -> Value {
    const UNLIKE: [&str; 12] = [
        "note",
        "height",
        "time",
        "_ms",
        "nonce",
        "cursor",
        "round",
        "expires",
        "earlier",
        "version",
        "confirmed",
        "ready",
    ];
    match value {
        Value::String(text) if let Some(name) = names.get(text) => json!(name),
        Value::String(text) if text.starts_with("mg1") => json!("an address"),
        Value::String(text)
            if text.len() >= 32 && text.bytes().all(|it| it.is_ascii_hexdigit()) =>
        {
            json!("bytes")
        }
        Value::Array(items) => items.iter().map(|it| masked(it, names)).collect(),
        Value::Object(fields) => {
            let alike =
                fields.iter().filter(|(name, _)| !UNLIKE.iter().any(|it| name.contains(it)));
            // Guesses can be tried against these, so they must be alike as they are.
            let shown = |name: &str, it: &Value| match name {
                "root" | "seal" => it.clone(),
                _ => masked(it, names),
            };
            Value::Object(alike.map(|(name, it)| (name.clone(), shown(name, it))).collect())
        }
        other => other.clone(),
    }
}

/// A token whose `balance` does not call its argument `of`. Its `send` sets the recipient's balance, and
/// says in an event what that was.
fn token_module() -> Vec<u8> {
    let argument = |name, ty| json!({ "name": name, "type": ty });
    let (to, amount) = (argument("holder", "address"), argument("amount", "u128"));
    let interface = json!({ "version": 1, "events": [argument("Held", "u128")], "methods": [
        { "name": "send", "kind": "call", "inputs": [to, amount], "output": "unit" },
        { "name": "balance", "kind": "view", "inputs": [to], "output": "u128" },
    ] });
    let text = format!(
        r#"(module
  (import "marrowgate" "input" (func $input (param i32 i32) (result i32)))
  (import "marrowgate" "output" (func $output (param i32 i32)))
  (import "marrowgate" "event" (func $emit (param i32 i32 i32 i32)))
  (import "marrowgate" "storage_get" (func $get (param i32 i32 i32 i32 i32) (result i32)))
  (import "marrowgate" "storage_set" (func $set (param i32 i32 i32 i32)))
  (@custom "marrowgate.interface" {:?})
  (memory (export "memory") 1)
  (data (i32.const 96) "Held")
  (func $read (drop (call $input (i32.const 0) (i32.const 48)))
    (drop (call $get (i32.const 0) (i32.const 0) (i32.const 32) (i32.const 64) (i32.const 16))))
  (func (export "send") (call $read)
    (call $emit (i32.const 96) (i32.const 4) (i32.const 64) (i32.const 16))
    (call $set (i32.const 0) (i32.const 32) (i32.const 32) (i32.const 16)))
  (func (export "balance") (call $read) (call $output (i32.const 64) (i32.const 16))))"#,
        interface.to_string()
    );
    wat::parse_str(text).unwrap()
}

/// Pays lists and a dividend by bank, of which a file comes back. Only Ada's part is alike in both worlds.
fn pay_lists(door: &Door, world: usize) {
    let (other, amount) = [("ben", 2), ("cy", 5)][world];
    door.office.run("ann", &format!("transfer {} 100", door.treasury.fund));
    let pay = |id: &str, rows: &str, total: u32| {
        door.office.write("list.csv", &format!("member,amount\n{rows}"));
        let count = rows.lines().count();
        door.board("pay", &format!("list.csv --id {id} --rows {count} --total {total}"));
    };
    (0..=world)
        .for_each(|it| pay(&format!("hardship{it}"), &format!("{other},{amount}\n"), amount));
    pay("shared", &format!("ada,1\n{other},{amount}\n"), 1 + amount);
    let details = format!("ada,Ada,NL91ABNA0417164300\n{other},Other,BE68539007547034\n");
    door.office.write("details.csv", &format!("member,name,iban\n{details}"));
    let bank = "--bank details.csv --bank-rows 2 --payer Co-op --iban DE89370400440532013000";
    door.board("dividend", &format!("40 --id banked --new 2 {bank}"));
    let files = door.board("bank files", "--id banked --out files");
    let file = files["files"][0]["path"].as_str().unwrap();
    door.board("bank return", &format!("--of banked --rejected {file} --id back"));
}

/// What Ada is told at the gateway, and what she would be told at a node, when she asks every route and
/// every method about herself and about the others. `world` decides what those others hold and do.
fn all_that_ada_can_learn(world: usize) -> [BTreeMap<String, (u16, Value)>; 2] {
    let mut door = Door::open(1, [[1, 7], [5, 3]][world]);
    let (Treasury { fund, register, ballots }, [ada, ben, cy]) =
        (door.treasury, ["ada", "ben", "cy"].map(|id| door.accounts[id]));
    std::fs::write(door.office.dir().join("token.wasm"), token_module()).unwrap();
    let deployed = door.office.run("ann", "contract deploy token.wasm");
    let token = deployed["contract"].as_str().unwrap();
    let send = |to, amount| json!({ "holder": to, "amount": format!("{amount}") });
    for (to, amount) in [(ada, 9), (ben, 3 + world), (cy, 3 + world)] {
        door.office.run("ann", &format!("contract call {token} send {}", send(to, amount)));
    }
    door.start(&format!("--rate 100000 --proxy 127.0.0.1 --token {token}"));
    pay_lists(&door, world);
    door.board("bank offer", "--currency EUR");
    door.board("ballot open", "--id first Bakery?");
    ["ada", "ben"].into_iter().chain((world == 1).then_some("cy")).for_each(|id| door.claim(id));
    let own = door.as_member("ada", &format!("transfer {ben} 1"));
    door.as_member("ada", "treasury ballot vote TREASURY --id first yes");
    door.as_member("ada", "treasury cash-out TREASURY 2");
    let other = door.as_member("ben", &format!("transfer {cy} {}", 1 + world));
    door.as_member(
        "ben",
        &format!("treasury ballot vote TREASURY --id first {}", ["yes", "no"][world]),
    );
    door.as_member("ben", &format!("treasury cash-out TREASURY {}", 3 + world));
    if world == 1 {
        let reference = door.treasury.bank_reference(2);
        door.as_member("ben", &format!("treasury cash-out TREASURY --cancel {reference}"));
    }

    let subjects = [("ada", ada), ("ben", ben), ("cy", cy), ("fund", fund), ("register", register)];
    let mut probes = BTreeMap::new();
    for (method, route) in door.routes().into_iter().filter(|it| it.0 == "GET") {
        for ((name, address), (whose, sent)) in
            subjects.iter().flat_map(|it| [(it, ("own", &own)), (it, ("other", &other))])
        {
            let path = (route.replace("{address}", &address.to_string()))
                .replace("{id}", sent["id"].as_str().unwrap())
                .replace("{nonce}", sent["nonce"].to_string().trim_matches('"'))
                .replace("{height}", &sent["ended_height"].to_string())
                .replace("{upgrade}", "0");
            probes.insert(format!("{method} {route} {name} {whose}"), (path + "?limit=1000", None));
        }
    }
    probes.retain(|name, _| !name.contains("/activity"));
    probes.insert("activity".into(), ("/v1/activity?limit=1".into(), None));
    probes.insert("balances".into(), ("/v1/balances".into(), Some(json!({ "addresses": [ben] }))));
    probes
        .insert("outcomes".into(), ("/v1/outcomes".into(), Some(json!({ "ids": [other["id"]] }))));
    let sent = door.as_member("ada", &format!("contract call {token} send {}", send(cy, 1)));
    let path = format!("/v1/transactions/{}", sent["id"].as_str().unwrap());
    probes.insert("token's receipt".into(), (path, None));
    for (name, holder) in &subjects[..2] {
        for (how, method, args) in [
            ("view", "balance", json!({ "holder": holder })),
            ("simulate", "send", send(*holder, 1)),
        ] {
            let body = json!({ "method": method, "args": args, "caller": ada });
            let path = format!("/v1/contracts/{token}/{how}");
            probes.insert(format!("token's {method} {name}"), (path, Some(body)));
        }
    }
    let abouts = [json!({ "Address": ada }), json!({ "Address": ben }), json!({ "Id": "ben" })];
    for (part, contract) in
        [(Part::Fund, fund), (Part::Register, register), (Part::Ballots, ballots)]
    {
        for method in Interface::of_module(part.code()).unwrap().unwrap().methods {
            for (index, about) in abouts.iter().enumerate() {
                let args = method
                    .inputs
                    .iter()
                    .map(|it| (it.name.clone(), argument(&it.ty, &it.name, about)));
                let (args, caller) = (Value::Object(args.collect()), about.get("Address"));
                for how in ["view", "simulate"] {
                    let body = json!({ "method": method.name, "args": args, "caller": caller });
                    let path = format!("/v1/contracts/{contract}/{how}");
                    probes.insert(
                        format!("{how} {part:?} {} {index}", method.name),
                        (path, Some(body)),
                    );
                }
            }
        }
    }
    let names = BTreeMap::from_iter(subjects.map(|(name, it)| (it.to_string(), name.to_owned())));
    let (http, pass) = (http_client(), door.pass("ada"));
    [&door.url, door.office.network.api(0)].map(|url| {
        block_on(async {
            let mut replies = BTreeMap::new();
            for (name, (path, body)) in &probes {
                let (status, reply) = ask(&http, url, &pass, path, body.as_ref()).await;
                replies.insert(name.clone(), (status, masked(&reply, &names)));
            }
            replies
        })
    })
}

#[test]
fn two_chains_that_differ_only_in_other_members_give_one_member_the_same_replies() {
    let [[gateway, node], [other_gateway, other_node]] = std::thread::scope(|scope| {
        [0, 1]
            .map(|it| scope.spawn(move || all_that_ada_can_learn(it)))
            .map(|it| it.join().unwrap())
    });
    for (name, reply) in &gateway {
        assert_eq!(reply, &other_gateway[name], "{name}");
    }
    // The same questions do tell the chains apart at a node.
    for name in [
        "GET /v1/accounts/{address} ben own",
        "GET /v1/accounts/{address}/keys cy own",
        "GET /v1/transactions/{id}/signed ada other",
        "GET /v1/contracts/{address} fund own",
        "view Register members 0",
        "view Ballots marks 2",
        "simulate Fund cancel_cash_out 0",
        "view Fund statement 0",
        "token's balance ben",
        "token's send ben",
        "token's receipt",
    ] {
        assert_ne!(node[name], other_node[name], "{name}");
    }
    // And she is told all that is her own.
    for name in [
        "GET /v1/accounts/{address} ada own",
        "GET /v1/accounts/{address}/history ada own",
        "GET /v1/transactions/{id} ada own",
        "GET /v1/transactions/{id}/signed ada own",
        "token's balance ada",
        "view Fund cash_outs_of 0",
        "view Ballots standing 0",
    ] {
        assert_eq!((200, &node[name].1), (gateway[name].0, &gateway[name].1), "{name}");
    }
    let [shown, all] = [&gateway, &node].map(|it| {
        let lines = it["view Fund statement 0"].1["result"].as_array().unwrap().iter();
        Vec::from_iter(lines.map(|it| &it["row"]).filter(|it| !it.is_null()))
    });
    assert_eq!((shown.len(), &shown), (4, &all));
}

#[test]
fn every_route_is_classified_and_only_four_answer_without_a_pass() {
    let door = Door::open(1, [4, 4]);
    door.claim("ada");
    let (ada, pass, mut open) = (door.accounts["ada"], door.pass("ada"), Vec::new());
    let nothing = door.ask(&pass, "/v1/nothing", None);
    for (method, route) in door.routes().into_iter().chain([("GET".into(), "/openapi.json".into())])
    {
        let is_served = marrowgate_gateway::serves(&method, &route);
        assert!(is_served.is_some() || route == "/openapi.json", "classify {method} {route}");
        let path = route.replace("{address}", &ada.to_string()).replace("{id}", &"0".repeat(64));
        let path = path.replace("{height}", "1").replace("{nonce}", "1").replace("{upgrade}", "0");
        let body = (method == "POST").then(|| json!({}));
        match (is_served == Some(true), door.ask("", &path, body.as_ref())) {
            (true, (200, _)) => open.push(route),
            (true, (status, _)) => assert_eq!(status, 403, "{route}"),
            (false, reply) => {
                assert_eq!(
                    [reply, door.ask(&pass, &path, body.as_ref())],
                    [&nothing; 2].map(Clone::clone)
                );
            }
        }
    }
    support::json(door.office.dir(), &format!("status --api {}", door.url));
    Ran::success(&mut command(door.office.dir(), &format!("status --api {}", door.url)));
    assert_eq!(open, ["/v1/chain", "/v1/genesis", "/v1/health", "/v1/status"]);
    assert_eq!(door.ask("", "/v1/genesis", None).1["genesis"]["allocations"], json!([]));

    // Nothing is sent that a member does not need, or that is another's.
    door.claim("ben");
    let (signer, (value, tip)) = (door.signer("ada"), Default::default());
    let (contract, method) = (door.treasury.register, "members".into());
    let reads = Call { contract, method, input: vec![0, 0], value, max_units: Units(900), tip };
    for sent in [
        signer.sign(Action::Deploy { code: Part::Fund.code()[..99].into(), reads: vec![contract] }),
        signer.sign(Action::Call(reads)),
        door.signer("ben").sign(Action::transfer(ada, Amount(1), None)),
    ] {
        let sent = sent.unwrap();
        let (status, reply) =
            door.ask(&pass, "/v1/transactions", Some(&json!(JsonTransaction::from(&sent))));
        assert_eq!(status, 400, "{reply}");
        assert_eq!(block_on(door.office.network.client.transaction(sent.id())).unwrap(), None);
    }
}

#[test]
fn a_result_shows_a_member_only_the_shares_that_count() {
    let door = Door::open(1, [1, 7]);
    ["ada", "cy"].into_iter().for_each(|id| door.claim(id));
    for (id, rules) in [("equal", "--one-member-one-vote"), ("weighed", "")] {
        door.board("ballot open", &format!("--id {id} Bakery? {rules}"));
        door.as_member("ada", &format!("treasury ballot vote TREASURY --id {id} --abstain"));
        door.as_member("cy", &format!("treasury ballot vote TREASURY --id {id} yes"));
        _ = ["ballot close", "ballot tally"].map(|it| door.board(it, &format!("--id {id}")));
    }
    let shown = |id| door.as_member("ada", &format!("treasury ballot show TREASURY --id {id}"));
    assert_eq!(
        shown("weighed")["tally"][0],
        json!({ "choice": "yes", "voters": 1, "shares": "7" })
    );
    assert_eq!(shown("equal")["tally"][0], json!({ "choice": "yes", "voters": 1, "shares": null }));
    assert_eq!(door.board("ballot show", "--id equal")["tally"][0]["shares"], "7");

    let interface = Interface::of_module(Part::Ballots.code()).unwrap().unwrap();
    let (path, equal) =
        (format!("/v1/contracts/{}/view", door.treasury.ballots), json!({ "id": "equal" }));
    for (method, args, pointer, shares) in [
        ("ballot", &equal, "/tally/shares/0", "0"),
        ("counts", &equal, "/shares/0", "0"),
        ("details", &equal, "/result/turnout/shares", "0"),
        ("details", &equal, "/result/abstained/shares", "0"),
        ("details", &json!({ "id": "weighed" }), "/result/turnout/shares", "9"),
        ("ballots", &json!({ "skip": 0 }), "/0/tally/shares/0", "0"),
        ("ballots", &json!({ "skip": 0 }), "/1/tally/shares/0", "7"),
    ] {
        let body = json!({ "method": method, "args": args });
        let (_, reply) = door.ask(&door.pass("ada"), &path, Some(&body));
        assert_eq!(reply["result"].pointer(pointer), Some(&json!(shares)), "{method}: {reply}");
        let output = hex::decode(reply["output"].as_str().unwrap()).unwrap();
        assert_eq!(
            interface.method(method).unwrap().decode_output(&output).unwrap(),
            reply["result"]
        );
    }
}

#[test]
fn a_member_cannot_strand_money_in_another_treasury_and_can_still_pay_in_a_halt() {
    let door = Door::open(2, [4, 4]);
    door.claim("ada");
    door.office.write("other.csv", "member,shares\ndi,1\n");
    let made = door.office.run("ann", "treasury create other.csv --members 1 --total-shares 1");
    let fund = made["treasury"].as_str().unwrap().parse().unwrap();
    let other = block_on(Reader::open(&door.office.network.client, fund)).unwrap().treasury();
    assert_ne!(other.fund, door.treasury.fund);
    for part in [other.register, other.ballots] {
        let signing = format!("--key ada --account {} --api {}", door.accounts["ada"], door.url);
        let refusal = support::refusal(door.office.dir(), &format!("transfer {part} 1 {signing}"));
        assert!(refusal.contains("money would be stranded"), "{refusal}");
    }
    door.as_member("ada", &format!("transfer {fund} 1"));

    let pass = door.pass("ada");
    let status = |path: String| door.ask(&pass, &format!("/v1/contracts/{path}"), None).0;
    assert_eq!([fund.to_string(), format!("{}/replaced/0", other.register)].map(status), [404; 2]);
    let devnet = &door.office.network.devnet;
    devnet.node(1).pause().unwrap();
    support::until("the node is behind", || devnet.node(0).status().filter(|it| it.stale));
    assert_eq!(
        [door.office.address("bob"), other.register].map(|it| status(it.to_string())),
        [404, 200]
    );
    devnet.node(1).resume().unwrap();
}

#[test]
fn a_member_sends_tokens_and_reads_only_their_own() {
    let door = Door::open(1, [4, 4]);
    door.claim("ada");
    let [ada, ben] = ["ada", "ben"].map(|id| door.accounts[id]);
    std::fs::write(door.office.dir().join("issuer.wasm"), wat::parse_str(ISSUER).unwrap()).unwrap();
    let deployed = door.office.run("ann", "contract deploy issuer.wasm");
    let token = deployed["contract"].as_str().unwrap();
    door.office.run("ann", &format!("contract call {token} issue"));
    door.office.run("ann", &format!("transfer {ada} 3 --token {token}"));

    door.as_member("ada", &format!("transfer {ben} 1 --token {token}"));
    assert_eq!(door.as_member("ada", &format!("balance --token {token}"))["balance"], "2000000");
    assert_eq!(
        door.as_member("ada", &format!("history --token {token}"))["entries"][1]["amount"],
        "-1000000"
    );
    let status = |route: String| {
        door.ask(&door.pass("ada"), &format!("/v1/tokens/{token}/accounts/{route}"), None).0
    };
    assert_eq!(
        [format!("{ben}"), format!("{ben}/history"), format!("{ada}/proof")].map(status),
        [403, 403, 404]
    );
}

#[test]
fn a_pass_works_only_in_its_time_at_its_gateway_and_while_its_key_is_the_accounts() {
    let door = Door::open(1, [4, 4]);
    let [ada, ben] = ["ada", "ben"].map(|id| door.accounts[id]);
    let status =
        |pass: &str, account: Address| door.ask(pass, &format!("/v1/accounts/{account}"), None).0;

    let invitation: Invitation = door.invite("ada").parse().unwrap();
    let invited = Client::new(&door.url).unwrap();
    invited.sign_in_invited(&invitation);
    let reads = |account| block_on(invited.account(account)).is_ok();
    assert_eq!([reads(ada), reads(ben)], [true, false]);
    assert!(block_on(invited.account_history(ada, None, 9)).is_err());
    door.claim("ada");
    assert!(!reads(ada));

    let (brief, good) = (door.pass_at(&door.url, ada, "ada", 1_500), door.pass("ada"));
    assert_eq!([status(&brief, ada), status(&good, ada), status(&good, ben)], [200, 200, 403]);
    for bad in [
        door.pass_at(&door.url, ada, "ada", -1),
        door.pass_at(&door.url, ada, "ada", 16 * 60_000),
        door.pass_at("https://other.example", ada, "ada", 600_000),
        door.pass_at(&door.url, ada, "ben", 600_000),
        good[..good.len() - 2].into(),
    ] {
        assert_eq!(status(&bad, ada), 403);
    }
    let stranger = door.office.address("bob");
    assert_eq!(status(&door.pass_at(&door.url, stranger, "bob", 600_000), stranger), 403);
    std::thread::sleep(Duration::from_millis(1_500));
    assert_eq!(status(&brief, ada), 403);

    door.board("bank offer", "--currency EUR");
    door.as_member("ada", "treasury cash-out TREASURY 2");
    door.as_member("ada", &format!("account add-key {}", door.office.address("member")));
    door.as_member("ada", &format!("account drop-key {}", door.office.address("ada")));
    let kept = door.pass_at(&door.url, ada, "member", 600_000);
    assert_eq!([status(&good, ada), status(&kept, ada)], [403, 200]);
    // No refusal tells the dropped key what the account holds, or which nonces it has used.
    let replies = [1, u128::MAX / 2].map(|amount| {
        let sent =
            door.signer("ada").sign_with(Nonce(1), Action::transfer(ben, Amount(amount), None));
        door.ask(&good, "/v1/transactions", Some(&json!(JsonTransaction::from(&sent.unwrap()))))
    });
    assert_eq!((replies[0].0, &replies[0]), (403, &replies[1]));
    // Nor which cash-outs are the account's.
    let replies = [0, 1, 2].map(|number| {
        let sent = door.signer("ada").sign(Action::Call(door.treasury.cancel_cash_out(number)));
        door.ask(&good, "/v1/transactions", Some(&json!(JsonTransaction::from(&sent.unwrap()))))
    });
    assert!(replies.iter().all(|it| *it == replies[0]), "{replies:?}");

    // The old account's key may be a thief's, so it learns nothing of the new one.
    let statement = || {
        let body = json!({ "method": "statement", "args": { "skip": 0 } });
        door.ask(&kept, &format!("/v1/contracts/{}/view", door.treasury.fund), Some(&body)).0
    };
    assert_eq!(statement(), 200);
    door.board("rekey", &format!("ada {}", door.office.address("bob")));
    assert_eq!([statement(), status(&kept, ada)], [403, 200]);
}

#[test]
fn payments_go_in_lists_and_take_effect_once_though_a_node_dies_and_one_member_floods() {
    const PAYMENTS: u128 = 200;
    let mut door = Door::open(4, [4, 4]);
    ["ada", "ben"].iter().for_each(|id| door.claim(id));
    let (ada, shop, signer) = (door.accounts["ada"], Address([9; 32]), door.signer("ada"));
    let client = support::client(&door.url);
    client.sign_in(ada, door.key("ada"));
    let pay = |amount| signer.sign(Action::transfer(shop, Amount(amount), None)).unwrap();
    let posts = || -> u64 {
        let metrics = block_on(door.office.network.client.metrics()).unwrap();
        let counts = metrics.lines().filter(|it| it.contains(r#"route="/v1/transactions""#));
        counts.map(|it| it.rsplit_once(' ').unwrap().1.parse::<u64>().unwrap()).sum()
    };
    let pay_all = |meanwhile: &dyn Fn()| {
        let payments = Vec::from_iter((0..PAYMENTS).map(|_| pay(1)));
        let sending = join_all(payments.iter().map(|it| client.send(it, Wait::FINAL, |_| ())));
        let fault = async {
            tokio::time::sleep(Duration::from_millis(60)).await;
            meanwhile();
        };
        for (info, payment) in
            block_on(async { tokio::join!(sending, fault).0 }).into_iter().zip(&payments)
        {
            let info = info.unwrap();
            assert_eq!(
                (info.id, info.status, info.r#final),
                (payment.id(), TxStatus::Succeeded, true)
            );
        }
    };
    let before = posts();
    pay_all(&|| ());
    assert!(posts() - before < PAYMENTS as u64 / 2, "{} requests", posts() - before);
    pay_all(&|| door.office.network.devnet.node(0).kill().unwrap());
    let paid = block_on(door.office.network.client(1).account(shop)).unwrap().balance;
    assert_eq!(paid, Amount(2 * PAYMENTS));
    let refused = block_on(client.send(&pay(u128::MAX / 2), Wait::FINAL, |_| ())).unwrap_err();
    assert!(matches!(refused, marrowgate_client::Error::Rejected { .. }), "{refused}");

    // Reads that demand a block which never comes stay at the node for a second each.
    marrowgate_node::raise_open_file_limit();
    let (http, slow) = (http_client(), door.pass("ada"));
    let (hog, honest) = (format!("/v1/accounts/{ada}?min_final_height=99999999"), door.pass("ben"));
    let took = block_on(async {
        let flood = join_all((0..1_200).map(|_| ask(&http, &door.url, &slow, &hog, None)));
        let read = async {
            tokio::time::sleep(Duration::from_millis(500)).await;
            let (path, asked) = (format!("/v1/accounts/{}", door.accounts["ben"]), Instant::now());
            assert_eq!(ask(&http, &door.url, &honest, &path, None).await.0, 200);
            asked.elapsed()
        };
        tokio::select! { took = read => took, _ = flood => panic!("the flood has ended") }
    });
    assert!(took < Duration::from_secs(1), "{took:?}");

    door.start("--rate 2");
    let served = |pass: &str, path: &str| {
        let http = http_client();
        let replies = block_on(join_all((0..150).map(|_| ask(&http, &door.url, pass, path, None))));
        assert!(replies.iter().all(|it| [200, 429].contains(&it.0)), "{replies:?}");
        replies.iter().filter(|it| it.0 == 200).count()
    };
    let (path, pass) = (format!("/v1/accounts/{}", door.accounts["ben"]), door.pass("ben"));
    assert_eq!(door.ask(&pass, &path, None).0, 200);
    assert!((20..40).contains(&served(&door.pass("ada"), &format!("/v1/accounts/{ada}"))));
    assert!(served("", "/v1/status") < 120);
    assert_eq!(door.ask(&pass, &path, None).0, 200);
}

#[test]
fn a_transaction_that_the_node_cannot_read_gets_no_other_in_its_list_refused() {
    let mut door = Door::open(1, [4, 4]);
    door.claim("ada");
    // The node gets this memo as no text, and so as an older node gets a newer form.
    let older = crate::lenient::spoiling(door.office.network.api(0), b"too new", 0xff);
    door.start_before(&older, "--rate 100000");
    let (signer, pass, http) = (door.signer("ada"), door.pass("ada"), http_client());
    let memos = Vec::from_iter((0..30).map(|it| if it % 10 == 5 { "too new" } else { "bread" }));
    let pay = |memo: &&str| {
        let action = Action::transfer(Address([9; 32]), Amount(1), Some(memo.to_string()));
        json!(JsonTransaction::from(&signer.sign(action).unwrap()))
    };
    let (payments, path) = (Vec::from_iter(memos.iter().map(pay)), "/v1/transactions?until=final");
    let posts = payments.iter().map(|it| ask(&http, &door.url, &pass, path, Some(it)));
    for (memo, (status, reply)) in memos.iter().zip(block_on(join_all(posts))) {
        assert_eq!(status, if *memo == "bread" { 200 } else { 400 }, "{reply}");
    }
}

#[test]
fn a_secret_ballot_runs_through_the_gateway_and_only_its_trustees_get_the_record() {
    let mut door = Door::open(1, [4, 4]);
    let (fund, url) = (door.treasury.fund, door.url.clone());
    let appoint = format!("--id agm {} {}", door.office.address("ann"), door.office.address("bob"));
    door.board("trustees appoint", &appoint);
    let words = |key: &str, words: &str| format!("{words} --key {key} --api {url}");
    let join = format!("trustee join {fund} --id agm");
    let refusal = support::refusal(door.office.dir(), &words("bob", &join));
    assert!(refusal.contains("does not open an account"), "{refusal}");

    door.start("--rate 1000 --meeting agm");
    let dir = door.office.dir();
    for key in ["ann", "bob"].repeat(3) {
        support::json(dir, &words(key, &join));
    }
    door.board("ballot open", "--id hall Hall? --secret agm --by-shares");
    for (id, choice) in [("ada", "no"), ("ben", "yes"), ("cy", "yes")] {
        door.claim(id);
        door.as_member(id, &format!("treasury ballot vote TREASURY --id hall {choice}"));
    }
    // A vote for 3 of 12 is beyond a first run's usual units.
    let names: String = (1..=12).map(|it| format!("Name{it}\n")).collect();
    std::fs::write(dir.join("names.csv"), format!("candidate\n{names}")).unwrap();
    let slate = "--candidates names.csv --candidate-count 12 --seats 3";
    door.board("ballot open", &format!("--id board Whom? --secret agm --by-shares {slate}"));
    door.as_member("ada", "treasury ballot vote TREASURY --id board Name2");
    let (own, whole) =
        (door.as_member("ada", "treasury statement TREASURY"), door.board("statement", "ada"));
    for part in ["member", "balance", "shares", "dividends", "ballots"] {
        assert!(!own[part].is_null() && own[part] == whole[part], "{part}: {own}");
    }
    door.as_member("ben", "treasury ballot vote TREASURY --id board Name2 Name7");
    door.as_member("cy", "treasury ballot vote TREASURY --id board Name7");
    for ballot in ["--id hall", "--id board"] {
        door.board("ballot close", ballot);
        door.board("ballot tally", ballot);
        let decrypt = format!("trustee decrypt {fund} {ballot}");
        assert!(support::refusal(dir, &words("bob", &decrypt)).contains("give --genesis"));
        for key in ["ann", "bob"] {
            support::json(dir, &words(key, &format!("{decrypt} --genesis genesis.json")));
        }
        let shown = door.as_member("ada", &format!("treasury ballot show TREASURY {ballot}"));
        let tally = &shown["tally"];
        assert!(!tally.is_null() && *tally == door.board("ballot show", ballot)["tally"]);
    }

    let export = words("bob", &format!("treasury ballot export {fund} --id hall"));
    std::fs::write(dir.join("record"), Ran::success(&mut command(dir, &export)).out).unwrap();
    support::json(dir, "treasury ballot verify record --genesis genesis.json");
    let path = format!("/v1/record?id={}", hex::encode("hall"));
    assert_eq!([door.ask("", &path, None).0, door.ask(&door.pass("ada"), &path, None).0], [403; 2]);
}

#[test]
fn an_unlisted_follower_gets_no_block_and_a_listed_one_does() {
    let mut network = Network::launch(2, 2, |_| ());
    let (dir, nodes) = (network.dir.path().to_owned(), network.devnet.nodes());
    let key = |node: usize| marrowgate_node::Home::new(nodes[node].home()).key().unwrap().address();
    nodes.iter().for_each(|node| _ = node.stop().unwrap());
    let settings = nodes[0].home().join("settings.toml");
    let remark = std::fs::read_to_string(&settings).unwrap() + "# The operator's own remark.\n";
    std::fs::write(&settings, remark).unwrap();
    for node in 0..3 {
        support::json(&dir, &format!("peers admit --home node{node} {} {}", key(2), key(3)));
        let listed = support::json(&dir, &format!("peers remove --home node{node} {}", key(3)));
        assert_eq!(listed["admit"], json!([key(0), key(1), key(2)]));
    }
    assert!(std::fs::read_to_string(&settings).unwrap().contains("own remark"));
    nodes[3].wipe().unwrap();
    nodes.iter().for_each(|node| node.start().unwrap());
    network.pay_through(2, Wait::FINAL);
    let nodes = network.devnet.nodes();
    let is_turned_away = || nodes[..3].iter().any(|it| it.log().contains("peers.admit"));
    support::until("a refusal", || is_turned_away().then_some(()));
    network.pay_through(2, Wait::FINAL);
    assert_eq!(network.heights(3).0.0, 0);
}

#[test]
fn a_payment_is_refused_or_kept_as_it_asks_while_the_gateways_node_is_behind() {
    let mut door = Door::open(2, [4, 4]);
    door.claim("ada");
    let own = door.office.network.api(0).to_owned();
    door.start_before(&own, "");
    let (pass, devnet) = (door.pass("ada"), &door.office.network.devnet);
    assert_eq!(door.ask(&pass, &format!("/v1/accounts/{}", door.accounts["ada"]), None).0, 200);
    let payment = door.signer("ada").sign(Action::transfer(Address([9; 32]), Amount(1), None));
    let payment = json!(JsonTransaction::from(&payment.unwrap()));
    let url = &door.url;
    let post = async |how: &str| {
        let path = format!("/v1/transactions?until=final&if_behind={how}");
        ask(&http_client(), url, &pass, &path, Some(&payment)).await
    };
    devnet.node(1).pause().unwrap();
    support::until("the node is behind", || devnet.node(0).status().filter(|it| it.stale));
    assert_eq!(block_on(post("never")).0, 400);
    let (code, reply) = block_on(post("refuse"));
    assert_eq!((code, &reply["code"]), (503, &json!("not_ready")), "{reply}");
    assert_eq!(devnet.node(0).status().unwrap().pending, 0);
    let resume = async {
        tokio::time::sleep(Duration::from_millis(300)).await;
        devnet.node(1).resume().unwrap();
    };
    let ((code, reply), ()) = block_on(async { tokio::join!(post("wait"), resume) });
    assert!(code == 200 && reply["status"].is_string(), "{reply}");
}
