//! The text and binary forms that other programs depend on.

use marrowgate_types::*;
use proptest::prelude::*;

fn key(seed: u8) -> SecretKey {
    SecretKey::from_seed([seed; 32])
}

fn genesis(producers: u8) -> Genesis {
    let producer = |seed| Producer { name: format!("p{seed}"), key: key(seed).address() };
    Genesis {
        name: "test".into(),
        time: Timestamp(1_000),
        params: Params::default(),
        fee_account: key(200).address(),
        producers: (0..producers).map(producer).collect(),
        allocations: vec![Allocation { address: key(201).address(), balance: Amount(5) }],
        rules: None,
    }
}

fn body(action: Action) -> Body {
    let (chain, sender) = (ChainId([7; 16]), key(1).address());
    Body {
        chain,
        sender,
        nonce: Nonce(3),
        expires: None,
        key: None,
        conditions: Conditions::NONE,
        action,
    }
}

fn transfer() -> Transaction {
    body(Action::Transfer { to: key(2).address(), amount: Amount(1_250) }).sign(&key(1)).unwrap()
}

fn certificate(committee: &Committee, voters: &[u8]) -> Certificate {
    let (phase, block) = (Phase::Finalize, genesis(1).reference(Hash::ZERO));
    let sign = |&seed: &u8| {
        let voter = ProducerId(seed.into());
        (voter, Vote::sign(committee.chain(), phase, block, voter, &key(seed)).signature)
    };
    Certificate::new(phase, block, voters.iter().map(sign))
}

#[test]
fn encodings_match_their_golden_values() {
    let batch = Batch::new(ProducerId(2), BatchKind::Ordinary, vec![transfer()]);
    let step = Continuation {
        computation: transfer().id(),
        step: 1,
        units: Units(250),
        before: Hash::of(b"before"),
        after: None,
    };
    let block = Block {
        rules: Rules::FIRST,
        extensions: 0,
        planned: 0,
        handover: None,
        round: Round(9),
        height: Height(8),
        parent: BlockHash([1; 32]),
        time: Timestamp(2_000),
        producer: ProducerId(1),
        continuations: vec![step],
        batches: vec![batch.hash()],
    };
    let (chain, subject) = (ChainId([7; 16]), block.reference(Hash::ZERO));
    let vote = Vote::sign(chain, Phase::Confirm, subject, ProducerId(1), &key(1));
    let found = [
        key(1).address().to_string(),
        Address::of_contract(key(1).address(), Nonce(3)).to_string(),
        transfer().id().to_string(),
        batch.hash().to_string(),
        block.hash().to_string(),
        Hash::of(&encode(&vote)).to_string(),
    ];
    assert_eq!(found.join("\n"), include_str!("golden.txt").trim_end());
}

#[test]
fn a_transaction_survives_encoding_and_knows_its_size() {
    let bytes = encode(&transfer());
    assert_eq!(borsh::from_slice::<Transaction>(&bytes).unwrap(), transfer());
    assert_eq!(transfer().size_bytes(), bytes.len());
}

#[test]
fn changing_any_byte_of_a_transaction_invalidates_it_singly_and_in_a_batch() {
    let bytes = encode(&transfer());
    assert!(transfer().claim().holds() && Claim::all_hold(&[transfer().claim(); 2]));
    for position in 0..bytes.len() {
        let mut damaged = bytes.clone();
        damaged[position] ^= 1;
        if let Ok(forged) = borsh::from_slice::<Transaction>(&damaged) {
            assert!(!forged.claim().holds(), "byte {position}");
            assert!(!Claim::all_hold(&[transfer().claim(), forged.claim()]), "byte {position}");
        }
    }
}

/// Where the byte that says whether it expires lies in a transaction. The tag follows.
const EXPIRES_AT: usize = 16 + 32 + 8;

#[test]
fn each_action_keeps_its_tag_and_every_other_tag_is_refused() {
    let (contract, nonce, max_units, tip) = (key(2).address(), Nonce(0), Units(0), Amount(0));
    let (method, input, value) = (String::new(), Vec::new(), Amount(0));
    let by_tag = [
        Action::Transfer { to: contract, amount: value },
        Action::Deploy { code: Vec::new(), reads: Vec::new() },
        Action::Call(Call { contract, method, input, value, max_units, tip }),
        Action::Cancel { nonce },
        Action::TopUp { nonce, max_units, tip },
        Action::Stop { contract, computation: TxId::ZERO },
        Action::Reserve { contracts: Vec::new() },
        Action::Unreserve { contract },
        Action::SetAuthority { contract, authority: None },
    ];
    let order = marrowgate_types::Order::EmptySponsor { to: contract, most: None };
    let motion = marrowgate_types::Motion { guardian: contract, until: Timestamp(0), order };
    let of_members = [
        Action::transfer(contract, value, Some(String::new())),
        Action::Keys(marrowgate_types::KeyChange::Object),
        Action::Guard { motion, approval: Some(0) },
    ];
    let call = by_tag[2].call().unwrap().clone();
    let tokens = marrowgate_types::Tokens { token: contract, amount: value };
    let of_tokens = [
        Action::TransferToken { to: contract, tokens, memo: None },
        call.clone().with_tokens(tokens),
    ];
    let of_contracts = [
        Action::DeployUpgradable { code: Vec::new(), reads: Vec::new() },
        Action::Upgrade {
            call: call.clone(),
            replaces: Hash::ZERO,
            code: Vec::new(),
            max_memory_mib: None,
        },
        call.with_memory(Some(3)),
        Action::ApproveUpgrade { contract, digest: None },
    ];
    let by_tag = (0..).zip(by_tag).chain((16..).zip(of_members));
    let approval = marrowgate_types::ChangeStep::Approve { proposal: marrowgate_types::Hash::ZERO };
    let by_tag = by_tag.chain([(32, Action::Change(approval))]);
    let by_tag =
        Vec::from_iter(by_tag.chain((48..).zip(of_contracts)).chain((64..).zip(of_tokens)));
    for tag in 0..=u8::MAX {
        if let Some((_, action)) = by_tag.iter().find(|it| it.0 == tag) {
            let bytes = encode(&body(action.clone()));
            assert_eq!(bytes[EXPIRES_AT + 1], tag);
            assert_eq!(borsh::from_slice::<Body>(&bytes).unwrap().action, *action);
        } else {
            // Zeros are a valid start of any field, so only the tag can be at fault.
            let bytes = [&[tag][..], &[0; 1024]].concat();
            let error = <Action as borsh::BorshDeserialize>::deserialize(&mut &bytes[..]);
            assert!(error.unwrap_err().to_string().contains(&format!("tag: {tag}")));
        }
    }
}

#[test]
fn the_reserved_values_of_the_expiry_byte_are_refused() {
    let expiring = Body { expires: Some(Timestamp(5)), ..transfer().body().clone() };
    let keyed = Body { key: Some(key(2).address()), ..expiring.clone() };
    assert_eq!(borsh::from_slice::<Body>(&encode(&keyed)).unwrap(), keyed);
    for mut bytes in [encode(transfer().body()), encode(&expiring), encode(&keyed)] {
        for flags in 32..=u8::MAX {
            bytes[EXPIRES_AT] = flags;
            assert!(<Body as borsh::BorshDeserialize>::deserialize(&mut &bytes[..]).is_err());
        }
    }
}

#[test]
fn conditions_lie_between_the_key_and_the_action() {
    let plain = transfer().body().clone();
    let basis = Some(Basis { turn: 1, term: 2, version: 3 });
    let body = Body {
        conditions: Conditions { basis, max_price: Some(4), by_passkey: false },
        ..plain.clone()
    };
    let fields = encode(&(12u8, 1u32, 2u64, 3u32, 4u64));
    let mut expected = encode(&plain);
    expected.splice(EXPIRES_AT..=EXPIRES_AT, fields);
    assert_eq!(encode(&body), expected);
    assert_eq!(borsh::from_slice::<Body>(&expected).unwrap(), body);
}

#[test]
fn an_oversized_module_is_refused_when_signed_and_when_decoded() {
    let deploy = |size| body(Action::Deploy { code: vec![0; size], reads: vec![] });
    assert!(deploy(MAX_CODE_BYTES).sign(&key(1)).unwrap().size_bytes() <= MAX_TRANSACTION_BYTES);
    let refusal = deploy(MAX_CODE_BYTES + 1).sign(&key(1)).unwrap_err();
    assert_eq!(refusal.to_string(), "the module has 262145 bytes, and the limit is 262144");
    let bytes = encode(&(deploy(MAX_CODE_BYTES + 1), Signature::ZERO));
    assert!(borsh::from_slice::<Transaction>(&bytes).is_err());
}

#[test]
fn a_certificate_needs_a_quorum_of_distinct_producers_of_its_own_chain() {
    let committee = Epochs::new(&genesis(4)).committee().clone();
    let verdict = |voters: &[u8]| certificate(&committee, voters).verify_final(&committee);
    assert_eq!(verdict(&[0, 1, 3]), Ok(()));
    assert_eq!(verdict(&[0, 1]), Err(BadCertificate::TooFewVotes { found: 2, quorum: 3 }));
    assert_eq!(verdict(&[0, 1, 1]), Err(BadCertificate::BadVoters));
    assert_eq!(verdict(&[0, 1, 4]), Err(BadCertificate::BadVoters));
    let other = Epochs::new(&Genesis { name: "other".into(), ..genesis(4) }).committee().clone();
    let foreign = certificate(&other, &[0, 1, 2]);
    assert_eq!(foreign.verify_final(&committee), Err(BadCertificate::BadSignature));
}

#[test]
fn transactions_made_together_equal_those_made_one_by_one() {
    let bodies = (0..300).map(|at| {
        let deploy = Action::Deploy { code: vec![1; 7 * at], reads: Vec::new() };
        let Body { action, .. } = transfer().body().clone();
        Body {
            nonce: Nonce(at as u64),
            action: if at % 3 == 0 { deploy } else { action },
            ..transfer().body().clone()
        }
    });
    let (signature, mut together) =
        (transfer().claim().signature, marrowgate_types::Transactions::default());
    bodies.clone().for_each(|body| together.push(body, signature).unwrap());
    assert!(
        together
            .finish()
            .into_iter()
            .eq(bodies.map(|body| Transaction::new(body, signature).unwrap()))
    );
}

#[test]
fn quorums_follow_the_number_of_producers() {
    let quorums = [1, 3, 4, 60].map(|producers| {
        let committee = Epochs::new(&genesis(producers)).committee().clone();
        (committee.majority(), committee.final_quorum())
    });
    assert_eq!(quorums, [(1, 1), (2, 2), (3, 3), (31, 41)]);
}

#[test]
fn a_genesis_whose_due_steps_overflow_a_block_is_refused() {
    let with_live =
        |max_live| Genesis { params: Params { max_live, ..Params::default() }, ..genesis(4) };
    assert_eq!(with_live(800).check(), Ok(()));
    assert!(matches!(with_live(801).check(), Err(BadGenesis::StepsDoNotFit { steps: 41, .. })));
}

#[test]
fn no_new_genesis_has_steps_that_outlast_its_slot_and_an_old_one_still_opens() {
    let with = |block_time_ms, step_units| {
        let (step_units, block_units) = (Units(step_units), Units(100_000_000));
        let params = Params { block_time_ms, step_units, block_units, ..Params::default() };
        Genesis { params, ..genesis(4) }
    };
    assert_eq!([with(20, 250).check_new(), with(2_000, 3_000).check_new()], [Ok(()), Ok(())]);
    for slow in [with(200, 3_000), with(2_000, 4_000), with(60_000, 1_000_000)] {
        assert!(matches!(slow.check_new(), Err(BadGenesis::StepsTooSlow { .. })));
        assert_eq!(slow.check(), Ok(()));
    }
}

#[test]
fn coins_are_read_exactly_or_refused() {
    assert_eq!(Amount::from_coins("12.50", 6), Ok(Amount(12_500_000)));
    assert_eq!(Amount::from_coins("0.0000010", 6), Ok(Amount(1)));
    assert_eq!(Amount::from_coins("0.0000001", 6), Err(ParseAmountError::TooPrecise(6)));
    assert_eq!(Amount::from_coins(&"9".repeat(34), 6), Err(ParseAmountError::TooLarge));
    for text in ["", "-1", "+1", "1,000", "1e3", "1.2.3", ".", " 1"] {
        assert_eq!(Amount::from_coins(text, 6), Err(ParseAmountError::NotCoins), "{text:?}");
    }
}

proptest! {
    #[test]
    fn an_amount_survives_coins_and_json(base_units: u128, decimals in 0..=MAX_DECIMALS) {
        let amount = Amount(base_units);
        prop_assert_eq!(Amount::from_coins(&amount.to_coins(decimals), decimals), Ok(amount));
        prop_assert_eq!(serde_json::to_string(&amount)?, format!("\"{base_units}\""));
    }

    #[test]
    fn one_wrong_character_never_gives_an_address(
        bytes: [u8; 32], position in 3..61usize, wrong in "[02-9ac-hj-np-z]"
    ) {
        let text = Address(bytes).to_string();
        prop_assert_eq!(text.to_uppercase().parse(), Ok(Address(bytes)));
        let mut mistyped = text.clone();
        mistyped.replace_range(position..=position, &wrong);
        let expected = if mistyped == text { Ok(Address(bytes)) } else { Err(ParseAddressError::Mistyped) };
        prop_assert_eq!(mistyped.parse(), expected);
    }
}

#[test]
fn the_rules_of_a_genesis_are_hashed_and_written_only_if_it_names_them() {
    let (old, with) = (genesis(4), |rules| Genesis { rules: Some(rules), ..genesis(4) });
    assert_eq!(encode(&with(Rules::FIFTH)), [encode(&old), vec![5, 0]].concat());
    assert!(!serde_json::to_string(&old).unwrap().contains("rules"));
    assert_eq!(with(Rules::CURRENT).check(), Ok(()));
    assert_eq!(with(Rules::FOURTH).check(), Err(BadGenesis::EarlyRules(Rules::FOURTH)));
    let later = Rules::CURRENT.next();
    assert_eq!(with(later).check(), Err(BadGenesis::UnknownRules(later)));
}
