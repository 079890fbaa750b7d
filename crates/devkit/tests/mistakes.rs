//! An author's mistakes that would give wrong results fail the build, or else the call.

use std::fs;
use std::path::Path;

use marrowgate_devkit::{BadStorage, BuildError, Built, Chain, build, check_storage, json};

const ROOT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../..");

/// Builds a contract with these items and one method, in a project that sets no profile.
fn built(project: &str, items: &str, body: &str) -> Result<Built, BuildError> {
    let method = format!("#[call] fn run(n: u8) -> u8 {{ {body} }}");
    built_from(project, &format!("{items}\n#[contract] mod methods {{ use super::*; {method} }}"))
}

fn built_from(project: &str, source: &str) -> Result<Built, BuildError> {
    let dir = Path::new(env!("CARGO_TARGET_TMPDIR")).join(project);
    let manifest = format!(
        "[package]\nname = '{project}'\nedition = '2024'\n[lib]\ncrate-type = ['cdylib']\n\
         [dependencies]\nmarrowgate-sdk.path = '{ROOT}/crates/sdk'\n[workspace]\n"
    );
    let source = format!("#![no_std]\nuse marrowgate_sdk::prelude::*;\n{source}\n");
    fs::create_dir_all(dir.join("src")).unwrap();
    fs::copy(format!("{ROOT}/Cargo.lock"), dir.join("Cargo.lock")).unwrap();
    fs::write(dir.join("Cargo.toml"), manifest).unwrap();
    fs::write(dir.join("src/lib.rs"), source).unwrap();
    build(&dir)
}

/// Adds files to the project `modules`, for its root to name.
fn write_modules(mark: &str) {
    let source = Path::new(env!("CARGO_TARGET_TMPDIR")).join("modules/src");
    let rows = "pub const ROWS: marrowgate_sdk::prelude::Value<u8> = marrowgate_sdk::prelude::Value::new(super::P);";
    let rows = &*format!("{mark} {rows}");
    let naming = "use super::P; #[path = \"book.rs\"] mod it; pub use it::*;";
    for (file, text) in [
        ("book.rs", rows),
        ("bank.rs", naming),
        ("debts.rs", naming),
        ("debts/book.rs", ""),
        ("shelf.rs", "use super::P; mod book; pub use book::*;"),
        ("shelf/book.rs", ""),
        ("other/src/lib.rs", rows),
    ] {
        fs::create_dir_all(source.join(file).parent().unwrap()).unwrap();
        fs::write(source.join(file), text).unwrap();
    }
}

/// Builds a project with one collection, and with these further items and this use.
fn with(project: &str, items: &str, using: &str) -> Result<Built, BuildError> {
    let items = format!("const BALANCES: Map<u8, u8> = Map::new(b'b');\n{items}");
    built(project, &items, &format!("BALANCES.insert(&n, &n); {using}; n"))
}

#[track_caller]
fn assert_refused(built: Result<Built, BuildError>, reason: &str) {
    let refusal = built.map(drop).unwrap_err().to_string();
    assert!(refusal.contains(reason), "{refusal}");
}

#[test]
#[ignore = "it compiles contracts, and needs `rustup target add wasm32-unknown-unknown`"]
fn compiled_collections_with_one_prefix_are_refused_and_named() {
    let with = |items: &str, using| with("prefixes", items, using);
    for (items, using) in [
        ("const BIDS: Map<u8, u8> = Map::new(b'b');", "BIDS.insert(&n, &n)"),
        ("const B: u8 = 97; static BIDS: Value<[u8; 1]> =\n Value::new(B + 1);", "BIDS.set(&[n])"),
        (
            "mod m { use super::*; #[collection] pub const BIDS: Value<u8> = Value::new(98); }",
            "m::BIDS.get()",
        ),
        ("", "#[collection] const BIDS: Value<u8> = Value::new(b'b'); BIDS.set(&n)"),
        (
            "struct Log(Map<u8, u8>); const BIDS: Map<u8, u8> = Map::new(b'b');
             const LOG: Log = Log(BIDS);",
            "LOG.0.remove(&n)",
        ),
    ] {
        let refusal = with(items, using).unwrap_err().to_string();
        assert!(refusal.starts_with("prefixes::BALANCES and prefixes::"), "{refusal}");
        assert!(refusal.contains("BIDS share the prefix b'b'"), "{refusal}");
    }
    assert_refused(with("", "Value::new(n).set(&n)"), "is called at run time");
    assert_refused(with("", "Value::new(1).set(&n)"), "is called at run time");
    for maker in [
        "const fn make(p: u8) -> Value<u8> { Value::new(p) }
         MARK const A: Value<u8> = make(1); MARK const B: Value<u8> = make(SECOND);",
        "macro_rules! all { ($($n:ident $p:literal)*) => { $(MARK const $n: Value<u8> = Value::new($p);)* } }
         all!(A 1 B SECOND);",
        "trait Book { const P: u8; const ROWS: Value<u8> = Value::new(Self::P); }
         impl Book for u8 { const P: u8 = 1; } impl Book for i8 { const P: u8 = SECOND; }
         MARK const A: Value<u8> = u8::ROWS; MARK const B: Value<u8> = i8::ROWS;",
        "#[track_caller] const fn two(a: u8, b: u8) -> (Value<u8>, Value<u8>) { (Value::new(a), Value::new(b)) }
         const BOTH: (Value<u8>, Value<u8>) = two(1, SECOND);
         MARK const A: Value<u8> = BOTH.0; MARK const B: Value<u8> = BOTH.1;",
    ] {
        let with = |mark, second| {
            with(&maker.replace("MARK", mark).replace("SECOND", second), "A.set(&n); B.get()")
        };
        assert_refused(with("", "1"), "b'\\x01' cannot be checked");
        assert_refused(with("#[collection]", "1"), "prefixes::A and prefixes::B share");
        with("#[collection]", "2").unwrap();
    }
    let unmarked = "mod m { use super::*; pub const BIDS: Map<u8, u8> = Map::new(b'b'); }";
    for using in [
        "m::BIDS.insert(&n, &n)",
        "m::BIDS.remove(&n)",
        "m::BIDS.get(&n)",
        "m::BIDS.at(Snapshot::named(0)).contains(&n)",
        "[BALANCES, m::BIDS][usize::from(n)].remove(&n)",
        "(if n > 1 { &BALANCES } else { &m::BIDS }).iter().count()",
        "const BIDS: Value<u8> = Value::new(b'b'); let bids = BIDS; bids.remove()",
    ] {
        assert_refused(with(unmarked, using), "b'b' cannot be checked");
    }
    for (name, gap) in
        [("BIDS", "\t".repeat(9)), ("会員の出資金と借入金の残高の一覧表", String::new())]
    {
        let items = format!("const {name}:{gap}Value<u8> = Value::new(b'c');");
        self::with("prefixes", &items, &format!("{name}.set(&n)")).unwrap();
    }
    let apart = "const BIDS: Value<u8> = Value::new(b'c');
        #[cfg(test)] const AGAIN: Value<u8> = Value::new(b'c');
        const THEIRS: ForeignValue<u8> = ForeignValue::new(b'b');";
    with(apart, "BIDS.set(&n); BALANCES.remove(&n); THEIRS.at(Snapshot::named(0)).get()").unwrap();
}

#[test]
#[ignore = "it compiles contracts, and needs `rustup target add wasm32-unknown-unknown`"]
fn compiled_files_that_two_modules_are_made_of_are_refused_however_they_are_named() {
    let with = |items: &str, using| with("modules", &format!("const P: u8 = 1; {items}"), using);
    for (mark, reason) in [("", "cannot be checked"), ("#[marrowgate_sdk::collection]", "share")] {
        write_modules(mark);
        for twice in [
            "mod book; use book as a; mod debts; use debts as b;",
            "mod book; use book as a; #[path = \"book.rs\"] mod b;",
            "mod r#book; use book as a; #[path = \"book.rs\"] mod b;",
            "mod a { include!(\"book.rs\"); } mod b { include!(\"../src/book.rs\"); }",
            "#[path = \"bank.rs\"] mod a; #[path = \"bank.rs\"] mod b;",
            "#[path = \"shelf.rs\"] mod a; #[path = \"shelf.rs\"] mod b;",
            "macro_rules! m { ($n:ident) => { #[path = \"other/src/lib.rs\"] mod $n; } } m!(a); m!(b);",
            "macro_rules! m { ($n:ident) => { #[path = \"book.rs\"] mod $n; } } m!(a); m!(b);",
            "macro_rules! m { ($n:ident) => { mod $n; } } m!(book); use book as a; #[path = \"book.rs\"] mod b;",
            "macro_rules! m { ($at:meta, $n:ident) => { #[$at] mod $n; } } m!(path = \"book.rs\", a); m!(path = \"book.rs\", b);",
            "macro_rules! m { ($key:ident, $n:ident) => { #[$key = \"book.rs\"] mod $n; } } m!(path, a); m!(path, b);",
            "mod book; use book as a; #[cfg_attr(all(), path = \"book.rs\")] mod b;",
            "mod book; use book as a; mod b { include!(concat!(\"book\", \".rs\")); }",
        ] {
            assert_refused(with(twice, "a::ROWS.set(&n); b::ROWS.set(&n)"), reason);
        }
    }
    for once in [
        "mod book; #[cfg(test)] #[path = \"book.rs\"] mod again;",
        "macro_rules! m { ($n:ident) => { mod $n; } } m!(book);",
        "#[path = \"other/src/lib.rs\"] mod book; include!(concat!(\"debts/\", \"book.rs\"));",
        "mod book { use super::P; mod it { include!(concat!(\"other/src/\", \"lib.rs\")); } pub use it::*; }",
    ] {
        with(once, "book::ROWS.set(&n)").unwrap();
    }
    let module = |name, prefix| {
        format!("mod {name} {{ const P: u8 = {prefix}; pub mod it {{ include!(\"book.rs\"); }} }}")
    };
    with(&(module("a", 1) + &module("b", 2)), "a::it::ROWS.set(&n); b::it::ROWS.set(&n)").unwrap();
}

#[test]
#[ignore = "it compiles contracts, and needs `rustup target add wasm32-unknown-unknown`"]
fn compiled_by_cargo_alone_a_contract_runs_and_can_be_checked() {
    let dir = Path::new(env!("CARGO_TARGET_TMPDIR")).join("plain");
    let plain = |items: &str, profile: &str| {
        let items = format!("const N: Value<u8> = Value::new(1); {items}");
        _ = built("plain", &items, "N.set(&n); M.set(&0); N.get().unwrap()");
        let mut cargo = std::process::Command::new("cargo");
        cargo.args(["build", "--target=wasm32-unknown-unknown", "--target-dir=alone"]);
        assert!(cargo.args(["--profile", profile]).current_dir(&dir).status().unwrap().success());
        let folder = profile.replace("dev", "debug");
        fs::read(dir.join(format!("alone/wasm32-unknown-unknown/{folder}/plain.wasm"))).unwrap()
    };
    let (sound, mut chain) =
        (plain("const M: Value<u8> = Value::new(2);", "release"), Chain::new());
    assert!(check_storage(&sound).unwrap());
    let user = chain.user(0);
    let contract = chain.deploy(user, &sound, &[]);
    assert_eq!(chain.call(user, contract, "run", json!({ "n": 7 })).unwrap(), 7);
    for profile in ["dev", "release"] {
        let shared = plain("const M: Value<u8> = Value::new(1);", profile);
        assert!(matches!(check_storage(&shared), Err(BadStorage::SharedPrefix { prefix: 1, .. })));
        let unmarked = "use m::M; mod m { use super::*; pub const M: Value<u8> = Value::new(1); }";
        assert!(matches!(check_storage(&plain(unmarked, profile)), Err(BadStorage::Unrecorded(1))));
    }
}

#[test]
#[ignore = "it compiles contracts, and needs `rustup target add wasm32-unknown-unknown`"]
fn compiled_collections_of_a_library_count_with_and_without_link_time_optimisation() {
    let dir = Path::new(env!("CARGO_TARGET_TMPDIR")).join("borrower");
    with("borrower", "", "").unwrap();
    let manifest = fs::read_to_string(dir.join("Cargo.toml")).unwrap();
    let library = manifest.replace("borrower", "book").replace("cdylib", "lib");
    fs::create_dir_all(dir.join("book/src")).unwrap();
    fs::write(dir.join("book/Cargo.toml"), library.replace("[workspace]", "")).unwrap();
    let source = fs::read_to_string(dir.join("src/lib.rs")).unwrap();
    fs::write(dir.join("src/lib.rs"), source.replace("; ;", "; book::sums::SUM.set(&n);")).unwrap();
    for lto in [false, true] {
        let manifest = manifest.replace("[workspace]", "book.path = 'book'\n[workspace]");
        fs::write(dir.join("Cargo.toml"), format!("{manifest}[profile.release]\nlto = {lto}"))
            .unwrap();
        let with = |mark: &str, prefix: char| {
            let sum = format!("{mark} pub const SUM: Value<u8> = Value::new(b'{prefix}');");
            let source =
                format!("#![no_std] pub mod sums {{ use marrowgate_sdk::prelude::*; {sum} }}");
            fs::write(dir.join("book/src/lib.rs"), source).unwrap();
            build(&dir)
        };
        assert_refused(with("", 'b'), "cannot be checked");
        assert_refused(with("#[collection]", 'b'), "book::sums::SUM and borrower::BALANCES share");
        with("#[collection]", 's').unwrap();
    }
}

#[test]
#[ignore = "it compiles contracts, and needs `rustup target add wasm32-unknown-unknown`"]
fn compiled_panics_show_the_authors_function_first() {
    let mut chain = Chain::new();
    let user = chain.user(0);
    // A receipt keeps only as much of the stack as the call's work has paid for.
    let body = "for i in 0..50_000 { core::hint::black_box(i); } part(n)";
    let code = built("stacks", "#[inline(never)] fn part(n: u8) -> u8 { 200 / n }", body);
    let contract = chain.deploy(user, &code.unwrap().code, &[]);
    let failure = chain.call(user, contract, "run", json!({ "n": 0 })).result.unwrap_err();
    let first = failure.shown_stack().next().unwrap();
    assert_eq!(first.name.as_deref(), Some("stacks::part"), "{:?}", failure.stack);
    assert_ne!(first, &failure.stack[0]);
}

#[test]
#[ignore = "it compiles contracts, and needs `rustup target add wasm32-unknown-unknown`"]
fn compiled_sums_that_overflow_fail_the_call_whatever_the_profile() {
    let mut chain = Chain::new();
    let user = chain.user(0);
    let contract = chain.deploy(user, &built("sums", "", "n + 200").unwrap().code, &[]);
    assert_eq!(chain.call(user, contract, "run", json!({ "n": 55 })).unwrap(), 255);
    assert!(
        chain.call(user, contract, "run", json!({ "n": 56 })).unwrap_err().contains("overflow")
    );
}

#[test]
#[ignore = "it compiles contracts, and needs `rustup target add wasm32-unknown-unknown`"]
fn compiled_contracts_of_this_repository_keep_their_collections_apart() {
    let dirs = fs::read_dir(format!("{ROOT}/contracts")).unwrap().map(|it| it.unwrap().path());
    let is_module = |dir: &Path| {
        fs::read_to_string(dir.join("Cargo.toml")).is_ok_and(|text| text.contains("cdylib"))
    };
    let modules: Vec<_> = dirs.filter(|dir| is_module(dir)).collect();
    assert!(!modules.is_empty());
    for dir in modules {
        build(&dir).map(drop).unwrap_or_else(|error| panic!("{}: {error}", dir.display()));
    }
}

#[test]
#[ignore = "it compiles contracts, and needs `rustup target add wasm32-unknown-unknown`"]
fn compiled_reads_of_another_contracts_collection_as_other_types_fail_the_call() {
    let pair = "#[data] struct Pair { gross: u8, net: u8 }";
    let items = format!(
        "{pair} const TOTAL: Value<u64> = Value::new(b't'); const PAIRS: Map<u32, Pair> = Map::new(b'p');"
    );
    let body = "TOTAL.set(&u64::MAX); PAIRS.insert(&1, &Pair { gross: 9, net: n }); n";
    let owner = built("owner", &items, body).unwrap().code;
    let items = format!(
        "{pair} #[data] struct Swapped {{ net: u8, gross: u8 }}
        const TOTAL: ForeignValue<u64> = ForeignValue::new(b't');
        const PAIRS: ForeignMap<u32, Pair> = ForeignMap::new(b'p');
        const SIGNED: ForeignValue<i64> = ForeignValue::new(b't');
        const SHARED: Value<i64> = Value::new(b't');
        const SWAPPED: ForeignMap<u32, Swapped> = ForeignMap::new(b'p');
        const SIGNED_KEYS: Map<i32, Pair> = Map::new(b'p');
        const ELSEWHERE: ForeignValue<u64> = ForeignValue::new(b'u');"
    );
    let body = "Snapshot::named(0).keep(&n); let it = Snapshot::kept(&n).unwrap();
        let right = TOTAL.at(it).get().unwrap() as u8 - PAIRS.at(it).get(&1).unwrap().net;
        match n {
            1 => SIGNED.at(it).get().unwrap() as u8,
            2 => SHARED.at(it).get().unwrap() as u8,
            3 => SWAPPED.at(it).get(&1).unwrap().net,
            4 => SIGNED_KEYS.at(it).contains(&1) as u8,
            5 => ELSEWHERE.at(it).get().is_some() as u8,
            _ => right,
        }";
    let reader = built("reader", &items, body).unwrap().code;
    // A module of the first release has no list.
    let name = owner.windows(16).rposition(|it| it == b"marrowgate.types").unwrap();
    let mut unlisted = owner.clone();
    unlisted[name] = b'x';
    for (code, is_listed) in [(&owner, true), (&unlisted, false)] {
        let mut chain = Chain::new();
        let user = chain.user(0);
        let owner = chain.deploy(user, code, &[]);
        let reader = chain.deploy(user, &reader, &[owner]);
        chain.call(user, owner, "run", json!({ "n": 5 })).unwrap();
        assert_eq!(chain.call(user, reader, "run", json!({ "n": 0 })).unwrap(), 250);
        for n in (1..=5).filter(|_| is_listed) {
            let refusal = chain.call(user, reader, "run", json!({ "n": n })).unwrap_err();
            assert!(refusal.contains("no collection with the prefix"), "{n}: {refusal}");
        }
    }
}

#[test]
#[ignore = "it compiles contracts, and needs `rustup target add wasm32-unknown-unknown`"]
fn compiled_reads_of_a_contract_that_has_no_collection_fail_the_call() {
    let items = "const TOTAL: ForeignValue<u8> = ForeignValue::new(b't');";
    let body = "TOTAL.at(Snapshot::named(0)).get().unwrap_or(n)";
    let (code, mut chain) = (built("bare", items, body).unwrap().code, Chain::new());
    let user = chain.user(0);
    let bare = chain.deploy(user, &code, &[]);
    let reader = chain.deploy(user, &code, &[bare]);
    let refusal = chain.call(user, reader, "run", json!({ "n": 1 })).unwrap_err();
    assert!(refusal.contains("no collection with the prefix"), "{refusal}");
}

#[test]
#[ignore = "it compiles contracts, and needs `rustup target add wasm32-unknown-unknown`"]
fn compiled_heads_that_are_not_a_values_first_fields_fail_the_build() {
    let items = "const TOTAL: Value<(u128, u8)> = Value::new(b't');";
    let read_as =
        |head| built("heads", items, &format!("TOTAL.head::<{head}>().unwrap() as u8 + n"));
    read_as("u128").unwrap();
    assert!(matches!(read_as("u32"), Err(BuildError::Compiler)));
}

#[test]
#[ignore = "it compiles contracts, and needs `rustup target add wasm32-unknown-unknown`"]
fn a_build_script_can_give_a_contract_a_larger_stack() {
    let mut chain = Chain::new();
    let user = chain.user(0);
    let dir = Path::new(env!("CARGO_TARGET_TMPDIR")).join("deep");
    fs::create_dir_all(&dir).unwrap();
    let [usual, larger] = ["", "cargo::rustc-link-arg=-zstack-size=262144"].map(|line| {
        fs::write(dir.join("build.rs"), format!("fn main() {{ println!({line:?}); }}")).unwrap();
        let code = built("deep", "", "core::hint::black_box(&mut [n; 100_000])[9]").unwrap().code;
        let contract = chain.deploy(user, &code, &[]);
        chain.call(user, contract, "run", json!({ "n": 7 }))
    });
    assert!(usual.unwrap_err().contains("limit of 32 KiB"));
    assert_eq!(larger.unwrap(), 7);
}

#[test]
#[ignore = "it compiles contracts, and needs `rustup target add wasm32-unknown-unknown`"]
fn compiled_methods_are_closed_to_other_contracts_unless_they_are_open() {
    let shop = |option: &str, bid: &str| {
        let methods = format!(
            "#[call({bid})] fn bid() {{}}  #[call] fn settle() {{}}  #[view] fn look() {{}}
             #[call] fn relay(to: Address, method: String) {{ Callee(to).call(&method, &()) }}
             #[call] fn ask(to: Address) {{ Callee(to).view(\"look\", &()) }}"
        );
        built_from("open", &format!("#[contract({option})] mod m {{ use super::*; {methods} }}"))
    };
    assert!(shop("callable", "").is_err() && shop("", "open").is_err() && shop("", "").is_ok());
    let (code, mut chain) = (shop("callable", "open").unwrap().code, Chain::new());
    let user = chain.user(0);
    let [to, router] = [(); 2].map(|()| chain.deploy(user, &code, &[]));
    let mut relay = |it| chain.call(user, router, "relay", json!({ "to": to, "method": it }));
    relay("bid").unwrap();
    assert!(relay("settle").unwrap_err().contains("not open to other contracts"));
    chain.call(user, router, "ask", json!({ "to": to })).unwrap();
    chain.call(user, to, "settle", json!({})).unwrap();
}

#[test]
#[ignore = "it compiles contracts, and needs `rustup target add wasm32-unknown-unknown`"]
fn compiled_migrations_account_for_the_old_collections_that_they_name() {
    let version = |beside: &str, inside: &str| {
        let source = format!("{beside}\n#[contract] mod m {{ use super::*; {inside} }}");
        built_from("layouts", &source).unwrap().code
    };
    let first = version("const N: Value<u8> = Value::new(1);", "#[call] fn put() { N.set(&7) }");
    let new = "const N: Value<u16> = Value::new(1);";
    let old = "const OLD: ForeignValue<u8> = ForeignValue::new(1);";
    let widen = "N.set(&OLD.at(Snapshot::at_start()).get().unwrap().into())";
    let view = "#[view] fn n() -> Option<u16> { N.get() }";
    for (beside, inside) in [
        (format!("{new} {old}"), format!("#[migrate] fn widen() {{ {widen} }}")),
        (new.into(), format!("{old} #[migrate] fn widen() {{ {widen} }}")),
        (new.into(), format!("#[migrate] fn widen() {{ {old} {widen} }}")),
        (format!("{new} {old} fn work() {{ {widen} }}"), "#[migrate] fn widen() { work() }".into()),
    ] {
        let mut chain = Chain::new();
        let user = chain.user(0);
        let contract = chain.deploy_upgradable(user, &first, &[]);
        chain.call(user, contract, "put", json!({})).unwrap();
        chain.upgrade(user, contract, &version(&beside, &(inside + view)), json!({})).unwrap();
        assert_eq!(chain.view(contract, "n", json!({})), 7);
    }
    let stale = version(&format!("{new} {old}"), "#[migrate] fn other() {}");
    let found = marrowgate_abi::unaccounted(&first, &stale, Some("other")).unwrap();
    assert_eq!(found[0].to_string(), "N would be read as other types");
}
