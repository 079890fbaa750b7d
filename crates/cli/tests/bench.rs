//! The demo and the bench, on real nodes.

mod program;

use std::io::{BufRead, BufReader};
use std::process::Stdio;
use std::thread::sleep;
use std::time::Duration;

use marrowgate_devnet::{Devnet, Node, Plan};
use marrowgate_types::Params;
use serde_json::Value;

use crate::program::{PROGRAM, Ran, command};

/// Runs `marrowgate --json` with `words`, and returns its report and what it said on the way.
fn run(words: &str) -> (Value, String) {
    let ran = Ran::success(command(env!("CARGO_MANIFEST_DIR").as_ref(), words).arg("--json"));
    (ran.json(), ran.err)
}

#[test]
fn the_demo_pays_every_member_through_a_kill() {
    let (report, story) = run("demo --members 60000");
    assert_eq!((&report["violations"], &report["balances_checked"]), (&0.into(), &60_000.into()));
    // Alone, it gets 2,000 units in its first block and 10,000 in each later one, kill or no kill.
    // A step leaves unused what its next operation does not fit, which is at most 10 units here.
    let units = report["payout"]["units"].as_u64().unwrap();
    let blocks = |units_a_block| 1 + (units - 2_000).div_ceil(units_a_block);
    assert!((blocks(10_000)..=blocks(9_990)).contains(&report["payout_blocks"].as_u64().unwrap()));
    assert!((440_000..=465_000).contains(&units), "about 7.5 units a member, but {units} in all");
    assert_eq!(report["faults"][0]["action"], "kill");
    assert!(story.contains("a deposit to the treasury goes through"), "{story}");
}

#[test]
fn the_demo_ends_with_a_summary_and_not_the_whole_report() {
    let ran = Ran::success(&mut command(env!("CARGO_MANIFEST_DIR").as_ref(), "demo --members 500"));
    let headings = Vec::from_iter(ran.out.lines().filter_map(|line| line.split(' ').next()));
    assert_eq!(headings, ["payout", "load", "checked"]);
    assert!(ran.out.contains("500 members were paid") && ran.out.contains(": 0 violations"));
}

#[test]
fn every_promise_holds_through_each_kind_of_fault() {
    let (report, _) = run("bench tests/faults.toml");
    assert_eq!(report["violations"], 0);
    assert_eq!(report["faults"].as_array().unwrap().len(), 5);
    assert_eq!(report["waiting"]["longest_line"], 500);
    // Every sender has calls waiting for most of the load, but the members who rush have none.
    let of_waiting_senders = report["waiting_senders"]["transactions"].as_u64().unwrap();
    assert!((500..=report["transactions"].as_u64().unwrap() - 50).contains(&of_waiting_senders));
    assert_eq!(report["tally"]["votes"], 5_000);
    let stages = report["stages"].as_array().unwrap();
    let mean_ms: u64 = stages.iter().map(|it| it["mean_ms"].as_u64().unwrap()).sum();
    assert!((1..=report["max_ms"].as_u64().unwrap()).contains(&mean_ms));
    let nodes = report["nodes"].to_string();
    for stage in ["admission", "slot", "prepare", "announcement"] {
        assert!(nodes.contains(stage), "no node has timed {stage}: {nodes}");
    }
}

#[test]
fn a_small_copy_of_the_large_day_pays_its_list_and_replaces_a_producer() {
    let (report, story) = run("bench tests/large-day.toml");
    assert_eq!((&report["violations"], &report["balances_checked"]), (&0.into(), &5_000.into()));
    assert_eq!(report["list"]["rows"], 2_400);
    assert_eq!(report["waiting"]["longest_line"], 1_000);
    assert!(report["reads_checked"].as_u64().unwrap() > 1_000, "{report}");
    assert!(story.contains("Node 5 votes") && story.contains("Node 2 is no longer"), "{story}");
}

#[test]
fn a_payout_can_wait_until_the_heaps_beside_it_are_full() {
    let dir = tempfile::tempdir().unwrap();
    let scenario = "seed = 1\nnetwork = { producers = 1, block_time = '100ms' }\n\
                    load = { rate = 20, accounts = 100, senders = 10 }\n\
                    payout = { at = '0s', beside_full_heaps = true }\n\
                    computations = { count = 5, heap_bytes = 2_000_000, pages_per_step = 32 }";
    std::fs::write(dir.path().join("full.toml"), scenario).unwrap();
    let report = Ran::success(&mut command(dir.path(), "bench full.toml --json")).json();
    for moment in ["frozen_bytes_at_start", "frozen_bytes_at_end"] {
        let bytes = report["payout"][moment].as_u64().unwrap();
        assert!((10_000_000..10_500_000).contains(&bytes), "{moment} is {bytes}");
    }
}

#[test]
fn some_computations_can_hold_large_heaps() {
    let report = run_scenario(
        "seed = 1\nnetwork = { producers = 1, block_time = '100ms' }\n\
         load = { rate = 20, accounts = 100, senders = 10 }\n\
         payout = { at = '0s', beside_full_heaps = true }\n\
         [computations]\ncount = 3\nheap_bytes = 1_000_000\npages_per_step = 32\n\
         large = 1\nlarge_heap_bytes = 8_000_000",
    )
    .json();
    assert_eq!(report["violations"], 0);
    let bytes = report["payout"]["frozen_bytes_at_start"].as_u64().unwrap();
    assert!((10_000_000..10_500_000).contains(&bytes), "{bytes}");
}

#[test]
fn a_sender_gives_up_only_on_what_no_node_can_hold() {
    let dir = tempfile::tempdir().unwrap();
    let scenario = "seed = 1\nduration = '8s'\n\
                    faults = [{ at = '3s', action = 'pause', nodes = [1], for = '3s' }]\n\
                    network = { producers = 4, block_time = '1s', set = ['ordinary_units=70000'] }\n\
                    [load]\nrate = 6_000\naccounts = 100\nsenders = 100\nrequest_size = 50\n\
                    resend = true\nretry_when_full = false";
    std::fs::write(dir.path().join("full.toml"), scenario).unwrap();
    let report = Ran::success(&mut command(dir.path(), "bench full.toml --json")).json();
    assert_eq!(report["violations"], 0);
    assert!(report["refused_as_full"].as_u64().unwrap() > 0);
}

/// Runs the bench on a scenario with this text.
fn run_scenario(scenario: &str) -> Ran {
    let dir = tempfile::tempdir().unwrap();
    std::fs::write(dir.path().join("scenario.toml"), scenario).unwrap();
    Ran::of(&mut command(dir.path(), "bench scenario.toml --json"))
}

#[test]
fn all_that_falls_due_in_an_overload_is_sent_and_checked() {
    // A block holds about 1,400 transfers, and the surge offers three times that.
    let ran = run_scenario(
        "seed = 1\nduration = '4s'\nsurges = [{ at = '1s', for = '2s', rate = 20_000 }]\n\
         network = { producers = 1, block_time = '200ms', set = ['ordinary_units=70000'] }\n\
         load = { rate = 1_000, accounts = 100, senders = 100, request_size = 50 }",
    );
    assert!(ran.succeeded, "{}", ran.err);
    let report = ran.json();
    assert!((43_000..45_000).contains(&report["transactions"].as_u64().unwrap()), "{report}");
    assert!(report["max_ms"].as_u64().unwrap() > 2_000, "{report}");
}

#[test]
fn a_prepared_devnet_serves_one_run_of_tokens_votes_and_claims_among_uniform_keys() {
    let dir = tempfile::tempdir().unwrap();
    let scenario = "seed = 1\npayout = { at = '1s' }\n\
                    network = { producers = 1, block_time = '200ms', set = ['block_units=20000'] }\n\
                    [load]\nrate = 500\naccounts = 10_000\nsenders = 300\nholders = 5_000\n\
                    keys = 'uniform'\npaid_before = true\ntokens = 0.2\nvotes = 0.2\ncalls = 0.1\n\
                    keyless = true\nclaims = 0.1\nsponsored = 0.1\nreads = 200";
    std::fs::write(dir.path().join("cold.toml"), scenario).unwrap();
    std::fs::write(dir.path().join("other.toml"), scenario.replace("300", "301")).unwrap();
    let bench =
        |words: &str| Ran::of(&mut command(dir.path(), &format!("bench --dir net {words}")));
    let prepared = bench("cold.toml --prepare");
    assert!(prepared.succeeded && prepared.err.contains("members are loaded"), "{}", prepared.err);
    let other = bench("other.toml");
    assert!(!other.succeeded && other.err.contains("was prepared for"), "{}", other.err);

    let ran = bench("cold.toml --json");
    assert!(ran.succeeded && !ran.err.contains("members are loaded"), "{}{}", ran.err, ran.out);
    let report = ran.json();
    assert!((100..=300).contains(&report["tally"]["votes"].as_u64().unwrap()), "{report}");
    assert!(report["reads_checked"].as_u64().unwrap() > 200, "{report}");
    assert_ne!(report["sponsored_fees"], "0");
    assert!(!bench("cold.toml").succeeded, "its accounts are no longer as they were loaded");
}

/// Gives the bench a node that stops a second into the load, and goes on after `stall` if ever.
fn run_through(stall: Option<Duration>, duration: &str) -> (bool, Value) {
    let dir = tempfile::tempdir().unwrap();
    let plan = Plan::new(1, 0, Params { block_time_ms: 200, ..Params::default() });

    let devnet = Devnet::launch(PROGRAM.as_ref(), &dir.path().join("net"), &plan).unwrap();
    let scenario = format!(
        "seed = 1\nduration = '{duration}'\npatience = '5s'\nnetwork = {{ producers = 1 }}\n\
         load = {{ rate = 100, accounts = 100, senders = 100 }}"
    );
    std::fs::write(dir.path().join("stall.toml"), scenario).unwrap();
    let node = devnet.node(0);
    let words = format!("bench stall.toml --json --key net/key.json --api {}", node.api());
    let mut bench = command(dir.path(), &words);
    let mut bench = bench.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    let mut story = BufReader::new(bench.stderr.take().unwrap()).lines();
    assert!(story.any(|line| line.unwrap().contains("load begins")));
    sleep(Duration::from_secs(1));
    node.pause().unwrap();
    if let Some(stall) = stall {
        sleep(stall);
        node.resume().unwrap();
    }
    let ended = bench.wait_with_output().unwrap();
    (ended.status.success(), serde_json::from_slice(&ended.stdout).unwrap())
}

#[test]
fn a_stall_within_the_load_is_outlasted_however_long_it_is() {
    let (succeeded, report) = run_through(Some(Duration::from_secs(8)), "10s");
    assert!(succeeded, "{report}");
    assert!(report["longest_block_gap_ms"].as_u64().unwrap() > 7_000, "{report}");
}

#[test]
fn a_stall_that_never_ends_is_a_violation_in_a_report() {
    let (succeeded, report) = run_through(None, "2s");
    assert!(!succeeded);
    let first = report["violation_examples"][0].as_str().unwrap();
    assert!(first.contains("transactions never ended"), "{report}");
}

#[test]
fn only_a_typed_api_turns_the_bench_on_running_nodes() {
    let dir = tempfile::tempdir().unwrap();
    let scenario = "seed = 1\nduration = '1s'\nnetwork = { producers = 1, block_time = '200ms' }\n\
                    load = { rate = 20, accounts = 10, senders = 10 }";
    std::fs::write(dir.path().join("small.toml"), scenario).unwrap();
    // A run on given nodes stops at the missing key, before it sends anything.
    let exported = |words| {
        let mut command = command(dir.path(), words);
        command.envs([("MARROWGATE_API", "unused"), ("MARROWGATE_KEY", "missing.json")]);
        command
    };
    assert_eq!(Ran::success(&mut exported("bench small.toml --json")).json()["violations"], 0);
    for (words, cause) in [
        ("bench small.toml --part 1/2", "needs --api"),
        ("bench small.toml --api unused", "no key file"),
        ("--api unused bench small.toml", "no key file"),
    ] {
        let ran = Ran::of(&mut exported(words));
        assert!(!ran.succeeded && ran.err.contains(cause), "{words}: {}", ran.err);
    }
}

#[test]
fn members_on_connections_of_their_own_leave_a_paused_node_and_their_waits_show_it() {
    let ran = run_scenario(
        "seed = 1\nduration = '8s'\nnetwork = { producers = 4, block_time = '200ms' }\n\
         faults = [{ at = '500ms', action = 'pause', nodes = [1], for = '1m' }]\n\
         load = { rate = 200, accounts = 500, senders = 500, connections = 1_000, reads = 100 }",
    );
    assert!(ran.succeeded, "{}{}", ran.err, ran.out);
    let report = ran.json();
    assert_eq!(report["admitted"]["transactions"], report["transactions"]);
    assert_eq!(report["machines"][0]["waited_for_connection"], 0);
    // Each needs 900 ms to find the node silent, and none waits until it wakes.
    let its = |figure: &str| report["by_node"]["1"][figure].as_u64().unwrap();
    assert!(its("transactions") > 300 && its("p50_ms") > 900 && its("p99_ms") < 5_000, "{report}");
}

#[test]
fn a_report_tells_the_admitted_from_the_refused_and_says_when_connections_ran_out() {
    // A block holds about 1,400 transfers, and the pool a few blocks.
    let ran = run_scenario(
        "seed = 1\nduration = '3s'\n\
         network = { producers = 1, block_time = '200ms', set = ['ordinary_units=70000'] }\n\
         load = { rate = 20_000, accounts = 100, senders = 100, request_size = 50 }",
    );
    let report = ran.json();
    let count = |kind: &str| report[kind]["transactions"].as_u64().unwrap();
    assert_eq!(report["transactions"], count("admitted") + count("refused_at_first"));
    let ran = run_scenario(
        "seed = 1\nduration = '1s'\nnetwork = { producers = 1, block_time = '200ms' }\n\
         load = { rate = 100, accounts = 100, senders = 100, connections = 10 }",
    );
    assert!(ran.succeeded, "{}{}", ran.err, ran.out);
    assert_eq!(ran.json()["machines"][0]["was_a_limit"], true);
}

#[test]
fn three_parts_share_one_population_on_copied_homes_and_their_records_make_one_report() {
    let (dir, scenario) = (tempfile::tempdir().unwrap(), include_str!("parts.toml"));
    let dir = dir.path();
    std::fs::write(dir.join("day.toml"), scenario).unwrap();
    Ran::success(&mut command(dir, "bench day.toml --prepare --dir loaded"));
    let copy =
        std::process::Command::new("cp").args(["-R", "loaded", "net"]).current_dir(dir).status();
    assert!(copy.unwrap().success());
    let devnet = Devnet::open(PROGRAM.as_ref(), &dir.join("net"), None).unwrap();
    devnet.nodes().iter().for_each(|node| node.start_as_original().unwrap());
    let api = format!("--key net/key.json --api {},{}", devnet.node(0).api(), devnet.node(1).api());
    let part =
        |number| command(dir, &format!("bench day.toml --dir loaded --part {number}/3 {api}"));
    std::thread::scope(|scope| {
        for number in [3, 2, 1] {
            scope.spawn(move || Ran::success(&mut part(number)));
        }
    });
    let again = Ran::of(&mut part(2));
    assert!(
        !again.succeeded && again.err.contains("has run on this chain already"),
        "{}",
        again.err
    );

    let merge = |parts: &[u32]| {
        let records = String::from_iter(parts.iter().map(|it| format!(" loaded/part-{it}.json")));
        Ran::of(&mut command(dir, &format!("bench --json --merge{records}")))
    };
    let report = merge(&[2, 1, 3]).json();
    assert_eq!((&report["violations"], &report["balances_checked"]), (&0.into(), &2_000.into()));
    assert_eq!((&report["list"]["rows"], &report["reads_unchecked"]), (&1_200.into(), &0.into()));
    assert_eq!(report["machines"].as_array().unwrap().len(), 3);
    // One part alone has half of the surge's 900 transactions and 900 reads, and of the load's.
    let of_load = 100.0 * report["duration_s"].as_f64().unwrap();
    assert!(report["transactions"].as_f64().unwrap() > 0.8 * (900.0 + of_load), "{report}");
    assert!(report["reads_checked"].as_u64().unwrap() > 800, "{report}");
    assert!(merge(&[1, 3]).err.contains("name each once"));

    // A block that held a transaction which no part sent would show like this.
    let file = dir.join("loaded/part-3.json");
    let mut record: Value = serde_json::from_slice(&std::fs::read(&file).unwrap()).unwrap();
    record["sent"]["sum"] = 1.into();
    std::fs::write(file, record.to_string()).unwrap();
    let forged = merge(&[1, 2, 3]);
    assert!(!forged.succeeded && forged.out.contains("that the parts sent"), "{}", forged.out);
}

/// Runs a load in three parts, of which the last only reads, and lets `meddle` act on the node and on
/// the first part's process once it has begun. Gives the merged report.
fn run_in_parts(duration: &str, meddle: impl FnOnce(&Node, u32)) -> Value {
    let dir = tempfile::tempdir().unwrap();
    let dir = dir.path();
    let scenario = format!(
        "seed = 1\nduration = '{duration}'\nnetwork = {{ producers = 1, block_time = '200ms' }}\n\
         load = {{ rate = 100, accounts = 100, senders = 100, reads = 10, reading_parts = 1 }}"
    );
    std::fs::write(dir.join("day.toml"), scenario).unwrap();
    Ran::success(&mut command(dir, "bench day.toml --prepare --dir net"));
    let devnet = Devnet::open(PROGRAM.as_ref(), &dir.join("net"), None).unwrap();
    let node = devnet.node(0);
    node.start().unwrap();
    let words = format!("bench day.toml --dir net --key net/key.json --api {}", node.api());
    let mut parts = [1, 2, 3].map(|number| {
        let mut part = command(dir, &format!("{words} --part {number}/3"));
        part.stdout(Stdio::null()).stderr(Stdio::piped()).spawn().unwrap()
    });
    let mut story = BufReader::new(parts[0].stderr.take().unwrap()).lines();
    assert!(story.any(|line| line.unwrap().contains("load begins")));
    sleep(Duration::from_secs(1));
    meddle(node, parts[0].id());
    // The first would wait for a part that has failed.
    for (number, part) in [1, 2, 3].iter().zip(&mut parts).rev() {
        part.wait().unwrap();
        assert!(dir.join(format!("net/part-{number}.json")).try_exists().unwrap(), "part {number}");
    }
    let merge = "bench --json --merge net/part-1.json net/part-2.json net/part-3.json";
    Ran::of(&mut command(dir, merge)).json()
}

#[test]
fn an_interrupt_ends_the_load_of_every_part_and_the_balances_are_still_checked() {
    let report = run_in_parts("1h", |_, first| {
        let kill = std::process::Command::new("kill").args(["-INT", &first.to_string()]).status();
        assert!(kill.unwrap().success());
    });
    assert_eq!((&report["violations"], &report["balances_checked"]), (&1.into(), &100.into()));
    assert!(report["violation_examples"][0].as_str().unwrap().contains("interrupted"), "{report}");
    assert!((50..3_000).contains(&report["transactions"].as_u64().unwrap()), "{report}");
}

#[test]
fn a_part_announces_its_end_even_if_that_takes_longer_than_a_client_would_try() {
    let report = run_in_parts("3s", |node, _| {
        node.stop().unwrap();
        sleep(Duration::from_secs(36));
        node.start().unwrap();
    });
    assert_eq!((&report["violations"], &report["balances_checked"]), (&0.into(), &100.into()));
}
