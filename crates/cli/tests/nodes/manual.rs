//! Runs the commands on a page of the manual against real nodes, and checks what they print.

use std::fmt::Write;
use std::path::Path;
use std::process::Command;

use crate::support::{Network, PROGRAM};

const TASKS: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../docs/tasks");
const STATUS_MARK: &str = "@@ exit ";

/// A command of the page, and the lines that it shows beneath it.
struct Example<'a> {
    command: &'a str,
    shown: Vec<&'a str>,
}

/// A script that writes the page's files and runs its commands, marking the end of each.
fn read_page(page: &str) -> (String, Vec<Example<'_>>) {
    let (mut script, mut examples) = (String::from("exec 2>&1\n"), Vec::<Example<'_>>::new());
    for block in page.split("```").skip(1).step_by(2) {
        let (kind, text) = block.split_once('\n').unwrap();
        if let Some(file) = kind.strip_prefix("rust file=") {
            writeln!(script, "cat > {file} <<'END'\n{text}END").unwrap();
        }
        for line in text.lines().filter(|_| kind == "console") {
            if let Some(command) = line.strip_prefix("$ ") {
                writeln!(script, "{command}\necho \"{STATUS_MARK}$?\"").unwrap();
                examples.push(Example { command, shown: Vec::new() });
            } else {
                examples.last_mut().unwrap().shown.push(line);
            }
        }
    }
    (script, examples)
}

/// Whether `line` is `shown`, in which `…` stands for any text.
fn matches(shown: &str, line: &str) -> bool {
    match shown.split_once('…') {
        None => shown == line,
        Some((start, rest)) => line.strip_prefix(start).is_some_and(|line| {
            (0..=line.len()).any(|cut| line.get(cut..).is_some_and(|end| matches(rest, end)))
        }),
    }
}

/// Does all that the page says on a new network, and returns what that printed.
pub(crate) fn follow(name: &str) -> String {
    let page = std::fs::read_to_string(format!("{TASKS}/{name}")).unwrap();
    let (script, examples) = read_page(&page);
    let network = Network::launch(3, 0, |_| ());
    marrowgate_keyfile::write(&network.dir.path().join("key"), network.devnet.key()).unwrap();
    let programs = Path::new(PROGRAM).parent().unwrap().display();
    let output = Command::new("bash")
        .args(["-c", &script])
        .current_dir(network.dir.path())
        .env("PATH", format!("{programs}:{}", std::env::var("PATH").unwrap()))
        .env("MARROWGATE_API", network.devnet.node(0).api())
        .env("MARROWGATE_KEY", network.dir.path().join("key"))
        .env("XDG_STATE_HOME", network.dir.path())
        .env("CARGO_TARGET_DIR", concat!(env!("CARGO_TARGET_TMPDIR"), "/guide"))
        .output();
    let output = String::from_utf8(output.unwrap().stdout).unwrap();
    println!("{output}");
    assert!(examples.len() > 10);
    let mut rest = &*output;
    for Example { command, shown } in examples {
        let (printed, after) = rest.split_once(STATUS_MARK).unwrap();
        let (status, after) = after.split_once('\n').unwrap();
        let fails = shown.iter().any(|line| line.starts_with("error:"));
        assert_eq!(status != "0", fails, "{command}");
        let mut printed = printed.lines();
        for shown in shown {
            assert!(printed.any(|line| matches(shown, line)), "{command} does not print {shown}");
        }
        rest = after;
    }
    output
}

#[test]
fn the_first_day_works_as_it_is_written() {
    follow("first-day.md");
}
