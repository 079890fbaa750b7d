//! The conversions agree with the borsh crate, and refuse what they cannot convert exactly.

use borsh::BorshSerialize;
use marrowgate_abi::{BadInterface, Interface, Type, check_unique_keys};
use marrowgate_types::{Address, Amount, encode};
use proptest::prelude::*;
use serde_json::{Value, json};

const INTERFACE: &str = r#"{"version": 1, "methods": [{"name": "pay", "kind": "call",
  "output": "unit", "inputs": [
    {"name": "to", "type": {"list": {"tuple": ["address", "amount"]}}},
    {"name": "memo", "type": {"option": "string"}},
    {"name": "when", "type": {"enum": [{"name": "Now", "type": "unit"},
      {"name": "At", "type": {"struct": [{"name": "ms", "type": "u64"}]}}]}},
    {"name": "tag", "type": {"fixed_bytes": 2}},
    {"name": "step", "type": "i16"}]}]}"#;

#[derive(BorshSerialize)]
enum When {
    Now,
    At { ms: u64 },
}

fn encode_pay(arguments: &Value) -> Result<Vec<u8>, String> {
    let interface = Interface::parse(INTERFACE.as_bytes()).unwrap();
    interface.method("pay").unwrap().encode_input(arguments).map_err(|bad| bad.to_string())
}

proptest! {
    #[test]
    fn json_and_borsh_agree_in_both_directions(
        to: Vec<([u8; 32], u128)>, memo: Option<String>, at: Option<u64>, tag: [u8; 2], step: i16,
    ) {
        let to: Vec<_> = to.into_iter().map(|(to, sum)| (Address(to), Amount(sum))).collect();
        let bytes = encode(&(&to, &memo, at.map_or(When::Now, |ms| When::At { ms }), tag, step));
        let when = at.map_or(json!("Now"), |ms| json!({"At": {"ms": ms.to_string()}}));
        let json =
            json!({"to": to, "memo": memo, "when": when, "tag": hex::encode(tag), "step": step});
        let interface = Interface::parse(INTERFACE.as_bytes()).unwrap();
        prop_assert_eq!(&interface.methods[0].decode_input(&bytes).unwrap(), &json);
        prop_assert_eq!(encode_pay(&json).unwrap(), bytes);
    }

    #[test]
    fn whatever_decodes_encodes_to_the_same_bytes(bytes in prop::collection::vec(0..3u8, 0..14)) {
        let ty: Type = serde_json::from_value(json!({"tuple": [{"option": "bool"}, "bytes"]}))?;
        if let Ok(json) = ty.decode(&bytes) {
            prop_assert_eq!(ty.encode(&json).unwrap(), bytes);
        }
    }
}

#[test]
fn an_option_that_holds_nothing_differs_from_an_empty_one() {
    let of_unit = Type::Option(Box::new(Type::Unit));
    let nested = Type::Option(Box::new(Type::Option(Box::new(Type::U8))));
    for (ty, bytes, json) in [
        (&of_unit, encode(&None::<()>), json!(null)),
        (&of_unit, encode(&Some(())), json!([null])),
        (&nested, encode(&None::<Option<u8>>), json!(null)),
        (&nested, encode(&Some(None::<u8>)), json!([null])),
        (&nested, encode(&Some(Some(7u8))), json!([7])),
    ] {
        assert_eq!(ty.decode(&bytes).unwrap(), json);
        assert_eq!(ty.encode(&json).unwrap(), bytes);
    }
}

#[test]
fn a_refusal_names_the_place_and_the_cause() {
    let address = Address([7; 32]);
    for (field, value, message) in [
        ("to", json!([[address, 1.5]]), "at `to[0][1]`: an amount in base units is"),
        ("to", json!([[address, 1e30]]), "at `to[0][1]`: an amount in base units is"),
        ("to", json!([["mg1", "1"]]), "at `to[0][0]`: an address is"),
        ("step", json!(40_000), "at `step`: expected a whole number from -32768 to 32767"),
        ("when", json!({"At": {}}), "at `when.At`: the field \"ms\" is missing"),
        ("tag", json!("00"), "at `tag`: expected 2 bytes, not 1"),
        ("mem", json!("typo"), "there is no field \"mem\""),
    ] {
        let mut arguments = json!({"to": [], "when": "Now", "tag": "00ff", "step": "-1"});
        assert!(encode_pay(&arguments).is_ok());
        arguments[field] = value;
        let refusal = encode_pay(&arguments).unwrap_err();
        assert!(refusal.starts_with(message), "{refusal}");
    }
}

#[test]
fn a_key_or_a_name_that_is_given_twice_is_refused_at_any_depth() {
    check_unique_keys(br#"{"a": {"a": [null, true, -1, 1.5, "a"]}, "b": [{"a": 1}, {"a": 2}]}"#)
        .unwrap();
    for json in [r#"{"a": 1, "a": 1}"#, r#"{"b": [{"a": 1, "c": 2, "\u0061": 3}]}"#] {
        let refusal = check_unique_keys(json.as_bytes()).unwrap_err().to_string();
        assert!(refusal.starts_with("the key \"a\" is given twice"), "{refusal}");
    }
    for (name, earlier) in [("\"memo\"", "\"to\""), ("\"At\"", "\"Now\"")] {
        let refusal = Interface::parse(INTERFACE.replace(name, earlier).as_bytes()).unwrap_err();
        assert_eq!(refusal, BadInterface::Malformed(format!("{earlier} names two things")));
    }
}

#[test]
fn four_bytes_cannot_decode_to_billions_of_values() {
    let refusal = Type::List(Box::new(Type::Unit)).decode(&[0xff; 4]).unwrap_err();
    assert!(refusal.to_string().contains("as JSON it takes over"), "{refusal}");
}

#[test]
fn deep_nesting_and_later_versions_are_refused() {
    let deep = format!("{}\"u8\"{}", "{\"list\":".repeat(5_000), "}".repeat(5_000));
    let deep = INTERFACE.replace("\"i16\"", &deep);
    assert!(matches!(Interface::parse(deep.as_bytes()), Err(BadInterface::Malformed(_))));
    assert_eq!(Interface::parse(br#"{"version": 3}"#), Err(BadInterface::Version(3)));
}

#[test]
fn the_interface_is_found_in_its_section() {
    let with = format!("(module (@custom \"marrowgate.interface\" {INTERFACE:?}))");
    let found = Interface::of_module(&wat::parse_str(with).unwrap()).unwrap();
    assert_eq!(found, Some(Interface::parse(INTERFACE.as_bytes()).unwrap()));
    assert_eq!(Interface::of_module(&wat::parse_str("(module)").unwrap()), Ok(None));
}

fn with_events(
    version: u32,
    types: impl IntoIterator<Item = String>,
) -> Result<Interface, BadInterface> {
    let event = |(at, ty)| format!(r#"{{"name":"E{at}","type":{ty}}}"#);
    let events = Vec::from_iter(types.into_iter().enumerate().map(event)).join(",");
    Interface::parse(
        format!(r#"{{"version":{version},"methods":[],"events":[{events}]}}"#).as_bytes(),
    )
}

#[test]
fn a_shared_type_is_the_earlier_one_and_cannot_outgrow_a_node() {
    let pair = |ty: &str| {
        format!(r#"{{"struct":[{{"name":"a","type":{ty}}},{{"name":"b","type":{ty}}}]}}"#)
    };
    let same = |number: usize| format!(r#"{{"same_as":{number}}}"#);
    let (small, large) = (pair(r#""u8""#), pair(&pair(r#""u8""#)));
    let plain = with_events(1, [small.clone(), large.clone(), large]).unwrap();
    assert_eq!(with_events(2, [small.clone(), pair(&same(0)), same(1)]), Ok(plain));

    let doubling = [small.clone()].into_iter().chain((0..60).map(|it| pair(&same(it))));
    let nested = |it| format!(r#"{{"enum":[{{"name":"a","type":{}}}]}}"#, same(it));
    let deepening = [small].into_iter().chain((0..60).map(nested));
    for refused in
        [with_events(2, [pair(&same(0))]), with_events(2, doubling), with_events(2, deepening)]
    {
        assert!(matches!(refused, Err(BadInterface::Malformed(_))), "{refused:?}");
    }
}
