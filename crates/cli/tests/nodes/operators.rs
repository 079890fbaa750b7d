//! Separate operators set up a network with the commands of the manual, and look after it.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use marrowgate_client::Wait;
use marrowgate_devnet::Ports;
use marrowgate_node::{DISK_FORMAT, Home};

use crate::support::{Network, Running, block_on, client, json, refusal, until};

fn text(value: &serde_json::Value) -> &str {
    value.as_str().unwrap()
}

/// Makes a home for each of `ports`, and a genesis of them all. Returns its hash.
fn assemble(dir: &Path, ports: &[u16]) -> String {
    let bank = json(dir, "key new bank.json");
    let (bank, mut cards) = (text(&bank["address"]), String::new());
    for (operator, port) in ports.iter().enumerate() {
        json(dir, &format!("init --home home{operator} --advertise localhost:{port}"));
        cards += &format!(" home{operator}/card.json");
    }
    let options = format!("--name coop --block-time 200ms --fee-account {bank} --fund {bank}=1000");
    text(&json(dir, &format!("genesis assemble {options}{cards}"))["hash"]).to_owned()
}

#[test]
fn operators_who_share_only_cards_make_a_chain_and_one_can_move() {
    let dir = tempfile::tempdir().unwrap();
    let (dir, mut claims) = (dir.path(), Ports::default());
    let ports = claims.claim_many(None, 7).unwrap();
    let (peers, apis, new_port) = (&ports[..3], &ports[3..6], ports[6]);
    let hash = assemble(dir, peers);
    assert_eq!(text(&json(dir, "genesis show genesis.json")["hash"]), hash);

    let start = |operator: usize| Running::start(dir, &format!("node --home home{operator}"));
    let join = |operator: usize| {
        let listen = |name, port| format!("--setting {name}.listen=127.0.0.1:{port}");
        let (api, peer) = (listen("api", apis[operator]), listen("peers", peers[operator]));
        let options = format!("--hash {hash} --seeds localhost:{} {api} {peer}", peers[0]);
        let joined =
            json(dir, &format!("genesis join genesis.json --home home{operator} {options}"));
        assert_eq!(joined["producer"], operator);
        start(operator)
    };
    let [seed, _second, mover] = [0, 1, 2].map(join);
    let friend = json(dir, "key new friend.json");
    let friend = text(&friend["address"]);
    let api = format!("http://127.0.0.1:{}", apis[2]);
    let pay = |level: &str| {
        block_on(client(&api).status()).unwrap();
        json(dir, &format!("transfer {friend} 1 --key bank.json --api {api} --wait {level}"))
    };
    pay("final");

    // With the only seed gone, the other two make a block only if they find each other again.
    let saved = || fs::read_to_string(dir.join("home2/data/addresses.json")).unwrap_or_default();
    until("the addresses", || saved().contains(&format!(":{}", peers[1])).then_some(()));
    seed.stop();
    mover.stop();
    let settings = dir.join("home2/settings.toml");
    let old = fs::read_to_string(&settings).unwrap();
    fs::write(&settings, old.replace(&format!(":{}\"", peers[2]), &format!(":{new_port}\"")))
        .unwrap();
    let _moved = start(2);
    pay("confirmed");
    // Of three producers, one that has restarted needs both others before a block is final.
    let _seed = start(0);
    pay("final");
    let account = block_on(client(&api).account(friend.parse().unwrap())).unwrap();
    assert_eq!(account.balance.0, 3_000_000);
}

#[test]
fn a_home_joins_only_the_agreed_genesis_and_only_once() {
    let dir = tempfile::tempdir().unwrap();
    let dir = dir.path();
    let join = format!("genesis join genesis.json --home home0 --hash {}", assemble(dir, &[7401]));
    let agreed = fs::read_to_string(dir.join("genesis.json")).unwrap();
    fs::write(dir.join("genesis.json"), agreed.replace("\"1000000000\"", "\"2000000000\""))
        .unwrap();
    assert!(refusal(dir, &join).contains("not the genesis that was agreed"));
    assert!(refusal(dir, "node --home home0").contains("genesis join"));

    fs::write(dir.join("genesis.json"), agreed).unwrap();
    json(dir, &join);
    assert!(refusal(dir, &join).contains("already joined"));
    assert!(refusal(dir, "init --home home0").contains("never overwritten"));
    assert!(
        refusal(dir, "node --home home0 --crash-at in-step").contains("only a node of a devnet")
    );
    assert!(Home::new(dir.join("home0")).settings().unwrap().api.listen.ip().is_loopback());
}

#[test]
fn a_new_genesis_refuses_equal_names_and_an_old_one_has_a_series_for_each_producer() {
    let dir = tempfile::tempdir().unwrap();
    let (dir, mut claims) = (dir.path(), Ports::default());
    let ports = claims.claim_many(None, 3).unwrap();
    assemble(dir, &ports[..2]);
    for file in ["home0/card.json", "home1/card.json", "genesis.json"] {
        let text = fs::read_to_string(dir.join(file)).unwrap();
        let name = r#"\"a\""#;
        fs::write(dir.join(file), text.replace("home0", name).replace("home1", name)).unwrap();
    }
    let shown = json(dir, "genesis show genesis.json");
    let terms =
        format!("--name b --out b.json --fee-account {}", text(&shown["genesis"]["fee_account"]));
    let terms = format!("{terms} --fund {}=1", text(&shown["genesis"]["fee_account"]));
    let again = format!("genesis assemble {terms} home0/card.json home1/card.json");
    assert!(refusal(dir, &again).contains("both have the name"));

    let api = format!("127.0.0.1:{}", ports[2]);
    let listen =
        format!("--setting api.listen={api} --setting peers.listen=127.0.0.1:{}", ports[0]);
    json(
        dir,
        &format!("genesis join genesis.json --home home0 --hash {} {listen}", text(&shown["hash"])),
    );
    let _node = Running::start(dir, "node --home home0");
    let metrics = block_on(client(&format!("http://{api}")).metrics()).unwrap();
    for id in 0..2 {
        let series = format!(r#"marrowgate_producer_healthy{{producer="\"a\" #{id}"}} "#);
        assert!(metrics.contains(&series), "{series} is not in {metrics}");
    }
}

#[test]
fn data_of_a_newer_format_is_refused_and_left_as_it_is() {
    let mut network = Network::launch(1, 0, |_| ());
    network.pay_through(0, Wait::FINAL);
    assert!(network.devnet.node(0).stop().unwrap().success());
    let format = network.devnet.node(0).home().join("data/FORMAT");
    fs::write(&format, (DISK_FORMAT + 1).to_string()).unwrap();
    assert!(refusal(network.dir.path(), "node --home node0").contains("or a later one"));

    fs::write(&format, DISK_FORMAT.to_string()).unwrap();
    network.devnet.start_all().unwrap();
    network.assert_agreement();
}

#[test]
fn a_key_that_comes_back_from_a_backup_readable_by_all_is_made_private() {
    let mut network = Network::launch(1, 0, |_| ());
    assert!(network.devnet.node(0).stop().unwrap().success());
    let key = network.devnet.node(0).home().join("key.json");
    fs::set_permissions(&key, fs::Permissions::from_mode(0o644)).unwrap();
    network.devnet.start_all().unwrap();
    network.pay_through(0, Wait::FINAL);
    assert_eq!(fs::metadata(key).unwrap().permissions().mode() & 0o777, 0o600);
}

#[test]
fn a_follower_that_advertises_no_address_takes_no_port_for_peers() {
    let mut network = Network::launch(1, 1, |_| ());
    assert!(network.devnet.node(1).stop().unwrap().success());
    let [producer, home] = [0, 1].map(|node| Home::new(network.devnet.node(node).home()));
    let mut settings = home.settings().unwrap();
    settings.peers.advertise = None;
    settings.peers.listen = producer.settings().unwrap().peers.listen;
    home.save_settings(&settings).unwrap();
    network.devnet.start_all().unwrap();
    network.pay_through(1, Wait::FINAL);
}

#[test]
fn of_two_nodes_with_one_key_one_stops_and_asks_for_its_operator() {
    let mut network = Network::launch(4, 0, |_| ());
    let mut claims = Ports::default();
    let ports = claims.claim_many(None, 2).unwrap();
    let (original, copy) = (network.devnet.node(0), Home::new(network.dir.path().join("copy")));
    fs::create_dir(copy.path()).unwrap();
    for file in ["key.json", "genesis.json"] {
        fs::copy(original.home().join(file), copy.path().join(file)).unwrap();
    }
    let mut settings = Home::new(original.home()).settings().unwrap();
    settings.api.listen.set_port(ports[0]);
    settings.peers.listen.set_port(ports[1]);
    settings.peers.advertise = Some(settings.peers.listen.into());
    copy.save_settings(&settings).unwrap();

    let mut twin = Running::start(network.dir.path(), "node --home copy");
    let status = until("one to stop", || original.exit_status().or(twin.0.try_wait().unwrap()));
    assert_eq!(status.code(), Some(78));
    network.pay_through(1, Wait::FINAL);
}

#[test]
fn any_producer_names_the_one_that_is_starved_of_its_processor() {
    let network = Network::launch(4, 0, |_| ());
    let (starved, api) = (network.devnet.node(2), network.devnet.node(0).api());
    until("the cause", || {
        starved.pause().unwrap();
        std::thread::sleep(std::time::Duration::from_millis(400));
        starved.resume().unwrap();
        let seen = json(network.dir.path(), &format!("producers --api {api}"));
        (seen["producers"][2]["strain"] == "processor").then_some(())
    });
}

#[test]
fn a_producer_has_every_metric_that_the_alerts_and_the_dashboard_read() {
    let mut network = Network::launch(2, 0, |plan| plan.settings.backup.to = Some("backup".into()));
    network.pay_through(0, Wait::FINAL);
    let read = [
        include_str!("../../../../deploy/alerts.yml"),
        include_str!("../../../../deploy/dashboard.json"),
    ];
    let words = read.iter().flat_map(|text| text.split(|c: char| !c.is_alphanumeric() && c != '_'));
    let names: Vec<_> =
        words.filter(|it| it.starts_with("marrowgate_") || it.starts_with("process_")).collect();
    assert!(names.len() > 40);
    let metrics = block_on(network.client(0).metrics()).unwrap();
    let served: Vec<_> = metrics.lines().filter_map(|line| line.split([' ', '{']).next()).collect();
    let missing: Vec<_> = names.iter().filter(|name| !served.contains(name)).collect();
    assert!(missing.is_empty(), "{missing:?}");
}

#[test]
#[allow(clippy::disallowed_fields, reason = "this chain has had no change")]
fn producers_names_the_one_that_is_down_and_gives_the_margin_as_do_the_metrics() {
    let network = Network::launch(4, 0, |_| ());
    let (dir, node) = (network.dir.path(), network.devnet.node(0));
    let until_margin = |margin: i64| {
        let seen = || json(dir, &format!("producers --api {}", node.api()));
        until("the margin", || Some(seen()).filter(|seen| seen["margin"] == margin))
    };
    until_margin(1);
    network.devnet.node(2).kill().unwrap();
    let down = until("the loss", || {
        Some(until_margin(0)["producers"][2].clone()).filter(|it| it["missed_turns"] != 0)
    });
    let name = &network.devnet.genesis().producers[2].name;
    assert_eq!((text(&down["name"]), &down["healthy"]), (name.as_str(), &false.into()));
    let metrics = block_on(network.client(0).metrics()).unwrap();
    for line in [
        format!("marrowgate_producer_healthy{{producer=\"{name}\"}} 0"),
        "marrowgate_wait_stage_seconds_count{stage=\"prepare\"} ".into(),
        "marrowgate_clock_error_seconds ".into(),
    ] {
        assert!(metrics.contains(&line), "{line} is not in {metrics}");
    }
}
