//! An author's mistakes that would give wrong results fail the build, or else the call.

use std::fs;
use std::path::Path;

use marrowgate_devkit::{BuildError, Built, Chain, build, check_storage, json};

const ROOT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../..");

/// Builds a contract with these items and one method, in a project that sets no profile.
fn built(project: &str, items: &str, body: &str) -> Result<Built, BuildError> {
    let dir = Path::new(env!("CARGO_TARGET_TMPDIR")).join(project);
    let manifest = format!(
        "[package]\nname = '{project}'\nedition = '2024'\n[lib]\ncrate-type = ['cdylib']\n\
         [dependencies]\nmarrowgate-sdk.path = '{ROOT}/crates/sdk'\n[workspace]\n"
    );
    let source = format!(
        "#![no_std]\nuse marrowgate_sdk::prelude::*;\n{items}\n\
         #[contract] mod methods {{ use super::*; #[call] fn run(n: u8) -> u8 {{ {body} }} }}\n"
    );
    fs::create_dir_all(dir.join("src")).unwrap();
    fs::copy(format!("{ROOT}/Cargo.lock"), dir.join("Cargo.lock")).unwrap();
    fs::write(dir.join("Cargo.toml"), manifest).unwrap();
    fs::write(dir.join("src/lib.rs"), source).unwrap();
    build(&dir)
}

/// Adds files to the project `prefixes`, for its root to name.
fn write_modules() {
    let source = Path::new(env!("CARGO_TARGET_TMPDIR")).join("prefixes/src");
    let rows = "pub const ROWS: marrowgate_sdk::prelude::Value<u8> = marrowgate_sdk::prelude::Value::new(super::P);";
    let naming = "use super::P; #[path = \"book.rs\"] mod it; pub use it::*;";
    for (file, text) in [
        ("book.rs", rows),
        ("bank.rs", naming),
        ("debts.rs", naming),
        ("debts/book.rs", ""),
        ("other/src/lib.rs", rows),
    ] {
        fs::create_dir_all(source.join(file).parent().unwrap()).unwrap();
        fs::write(source.join(file), text).unwrap();
    }
}

#[test]
#[ignore = "it compiles contracts, and needs `rustup target add wasm32-unknown-unknown`"]
fn compiled_collections_with_one_prefix_are_refused_and_named() {
    let first = "const BALANCES: Map<u8, u8> = Map::new(b'b');";
    let with = |items: &str, using: &str| {
        let body = format!("BALANCES.insert(&n, &n); {using}; n");
        built("prefixes", &format!("{first}\n{items}"), &body)
    };
    let wrapper = "struct Log(Map<u8, u8>);
        impl Log { #[track_caller] const fn new(prefix: u8) -> Self { Self(Map::new(prefix)) } }";
    for (items, using) in [
        ("const BIDS: Map<u8, u8> = Map::new(b'b');", "BIDS.insert(&n, &n)"),
        ("const B: u8 = 97; static BIDS: Value<[u8; 1]> =\n Value::new(B + 1);", "BIDS.set(&[n])"),
        ("mod m { use super::*; pub const BIDS: Value<u8> = Value::new(98); }", "m::BIDS.get()"),
        ("", "const BIDS: Value<u8> = Value::new(b'b'); let bids = BIDS; bids.set(&n)"),
        (&format!("{wrapper} const BIDS: Log = Log::new(b'b');"), "BIDS.0.remove(&n)"),
    ] {
        let refusal = with(items, using).unwrap_err().to_string();
        assert!(refusal.starts_with("BALANCES (src/lib.rs:3) and BIDS (src/lib.rs:"), "{refusal}");
    }
    let refusal = with("", "Value::new(n).set(&n)").unwrap_err().to_string();
    assert!(refusal.contains("declare each collection as a `const`"), "{refusal}");
    for maker in [
        "const fn make(p: u8) -> Value<u8> { Value::new(p) }
         const A: Value<u8> = make(1); const B: Value<u8> = make(1);",
        "macro_rules! all { ($($n:ident)*) => { $(const $n: Value<u8> = Value::new(1);)* } } all!(A B);",
        "trait Book { const P: u8; const ROWS: Value<u8> = Value::new(Self::P); }
         impl Book for u8 { const P: u8 = 1; } impl Book for i8 { const P: u8 = 1; }
         const A: Value<u8> = u8::ROWS; const B: Value<u8> = i8::ROWS;",
        "struct Book<T>(T); impl<T> Book<T> { const ROWS: Value<u8> = Value::new(1); }
         const A: Value<u8> = Book::<u8>::ROWS; const B: Value<u8> = Book::<i8>::ROWS;",
    ] {
        let refusal = with(maker, "A.set(&n); B.set(&n)").unwrap_err().to_string();
        assert!(refusal.contains("may make several collections"), "{refusal}");
    }
    let pair = "#[track_caller] const fn pair(a: u8, b: u8) -> [Value<u8>; 2] { [Value::new(a), Value::new(b)] }";
    let books = |second| {
        let items = format!(
            "{pair} struct Bank; impl Bank {{ const BOOKS: [Value<u8>; 2] = pair(1, {second}); }}"
        );
        with(&items, "Bank::BOOKS[0].set(&n); Bank::BOOKS[1].set(&n)")
    };
    books(2).unwrap();
    let refusal = books(1).unwrap_err().to_string();
    assert!(refusal.starts_with("BOOKS (src/lib.rs:4) and BOOKS"), "{refusal}");
    for halves in [
        "const BOTH: [Value<u8>; 2] = pair(1, 1);
         const A: Value<u8> = { let [a, _] = BOTH; a }; const B: Value<u8> = { let [_, b] = BOTH; b };",
        "#[track_caller] const fn two(p: u8) -> (Value<u8>, Value<u8>) { (Value::new(p), Value::new(p)) }
         const BOTH: (Value<u8>, Value<u8>) = two(1);
         const A: Value<u8> = BOTH.0; const B: Value<u8> = BOTH.1;",
    ] {
        let refusal = with(&format!("{pair} {halves}"), "A.set(&n); B.set(&n)").unwrap_err();
        assert!(refusal.to_string().contains("keeps only a part"), "{refusal}");
    }
    write_modules();
    for twice in [
        "mod book; use book as a; mod debts; use debts as b;",
        "mod book; use book as a; #[path = \"book.rs\"] mod b;",
        "mod r#book; use book as a; #[path = \"book.rs\"] mod b;",
        "mod a { include!(\"book.rs\"); } mod b { include!(\"../src/book.rs\"); }",
        "#[path = \"bank.rs\"] mod a; #[path = \"bank.rs\"] mod b;",
    ] {
        let refusal =
            with(&format!("const P: u8 = 1; {twice}"), "a::ROWS.set(&n); b::ROWS.set(&n)");
        let refusal = refusal.unwrap_err().to_string();
        assert!(refusal.contains("would overwrite each other"), "{refusal}");
    }
    for hidden in [
        "macro_rules! m { ($n:ident) => { #[path = \"other/src/lib.rs\"] mod $n; } } m!(a); m!(b);",
        "macro_rules! m { ($n:ident) => { #[path = \"book.rs\"] mod $n; } } m!(a); m!(b);",
        "macro_rules! m { ($n:ident) => { mod $n; } } m!(book); use book as a; #[path = \"book.rs\"] mod b;",
        "macro_rules! m { ($at:meta, $n:ident) => { #[$at] mod $n; } } m!(path = \"book.rs\", a); m!(path = \"book.rs\", b);",
        "mod book; use book as a; #[cfg_attr(all(), path = \"book.rs\")] mod b;",
        "mod book; use book as a; mod b { include!(concat!(\"book\", \".rs\")); }",
    ] {
        let refusal =
            with(&format!("const P: u8 = 1; {hidden}"), "a::ROWS.set(&n); b::ROWS.set(&n)");
        let refusal = refusal.unwrap_err().to_string();
        assert!(refusal.contains("several modules may be made of"), "{refusal}");
    }
    for once in [
        "mod book; #[cfg(test)] #[path = \"book.rs\"] mod again;",
        "macro_rules! m { ($n:ident) => { mod $n; } } m!(book);",
        "#[path = \"other/src/lib.rs\"] mod book; include!(concat!(\"debts/\", \"book.rs\"));",
    ] {
        with(&format!("const P: u8 = 1; {once}"), "book::ROWS.set(&n)").unwrap();
    }
    let module = |name, prefix| {
        format!("mod {name} {{ const P: u8 = {prefix}; pub mod it {{ include!(\"book.rs\"); }} }}")
    };
    with(&(module("a", 1) + &module("b", 2)), "a::it::ROWS.set(&n); b::it::ROWS.set(&n)").unwrap();
    for (name, gap) in
        [("BIDS", "\t".repeat(9)), ("会員の出資金と借入金の残高の一覧表", String::new())]
    {
        let items = format!("const {name}:{gap}Value<u8> = Value::new(b'c');");
        with(&items, &format!("{name}.set(&n)")).unwrap();
    }
    let apart = "const BIDS: Value<u8> = Value::new(b'c');
        const THEIRS: ForeignValue<u8> = ForeignValue::new(b'b');";
    with(apart, "BIDS.set(&n); BALANCES.remove(&n); THEIRS.at(Snapshot::named(0)).get()").unwrap();
}

#[test]
#[ignore = "it compiles contracts, and needs `rustup target add wasm32-unknown-unknown`"]
fn compiled_by_cargo_alone_a_contract_with_storage_is_checked_but_not_built() {
    built("plain", "const N: Value<u8> = Value::new(1);", "N.set(&n); n").unwrap();
    let cargo = |verb| {
        let mut command = std::process::Command::new("cargo");
        command.args([verb, "--target=wasm32-unknown-unknown"]);
        command.current_dir(Path::new(env!("CARGO_TARGET_TMPDIR")).join("plain")).output().unwrap()
    };
    assert!(cargo("check").status.success());
    let refusal = String::from_utf8(cargo("build").stderr).unwrap();
    assert!(refusal.contains("build this contract with `marrowgate contract build`"), "{refusal}");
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
        check_storage(&dir).unwrap_or_else(|error| panic!("{}: {error}", dir.display()));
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
    // The list is the last section. A module of the first release has none.
    let name = owner.windows(16).rposition(|it| it == b"marrowgate.types").unwrap();
    for (code, is_listed) in [(&owner[..], true), (&owner[..name - 3], false)] {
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
