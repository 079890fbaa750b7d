//! The cases of the vectors. Which signatures, certificates and proofs hold is stated here, not
//! computed.

use curve25519_dalek::Scalar;
use curve25519_dalek::constants::ED25519_BASEPOINT_COMPRESSED;
use marrowgate_abi::Type;
use marrowgate_client::api::{BalanceProof, Bytes};
use marrowgate_ledger::sandbox::{self, Sandbox};
use marrowgate_types::{
    Action, Address, Allocation, Amount, Basis, BlockHash, BlockRef, Body, Call, Certificate,
    ChainId, Conditions, Epochs, Genesis, Hash, Height, KeyChange, Motion, Nonce, Order, Params,
    Phase, Producer, ProducerId, Round, Rules, SecretKey, Signature, SoftPasskey, Timestamp,
    Tokens, Transaction, Units, Vote, encode, invitation,
};
use serde_json::{Value, json};
use sha2::{Digest, Sha512};

use crate::{Parsed, Signed, Vectors};

/// Pays 7 to each of 3,000 addresses that begin with a counter, and then traps if it has an input.
const PAYER: &str = r#"(module
  (import "marrowgate" "transfer" (func $transfer (param i32 i32)))
  (import "marrowgate" "input" (func $input (param i32 i32) (result i32)))
  (memory (export "memory") 1) (data (i32.const 32) "\07")
  (func (export "pay")
    (loop
      (i32.store (i32.const 0) (i32.add (i32.load (i32.const 0)) (i32.const 1)))
      (call $transfer (i32.const 0) (i32.const 32))
      (br_if 0 (i32.lt_u (i32.load (i32.const 0)) (i32.const 3000))))
    (if (call $input (i32.const 0) (i32.const 0)) (then unreachable))))"#;

pub(crate) fn key(index: u8) -> SecretKey {
    SecretKey::from_seed([index; 32])
}

pub(crate) fn address(text: &str) -> Option<Bytes> {
    text.parse().ok().map(|Address(bytes)| Bytes(bytes.into()))
}

pub(crate) fn amount(coins: &str, decimals: u8) -> Option<Parsed> {
    Amount::from_coins(coins, decimals).ok().map(|amount| (amount, amount.to_coins(decimals)))
}

pub(crate) fn vectors() -> Vectors {
    let with_rules = Genesis { rules: Some(Rules::FIFTH), ..genesis(4, None) };
    let geneses =
        [genesis(4, None), genesis(3, None), genesis(6, None), genesis(6, Some(4)), with_rules];
    let chain = geneses[0].chain();
    let good = key(0).address().to_string();
    let mistyped = format!("{}{}", &good[..60], if good.ends_with('q') { 'p' } else { 'q' });
    let mixed_case = good.replacen("mg", "MG", 1);
    let addresses =
        [good.to_uppercase(), mixed_case, mistyped, good[..60].into(), format!("{good} "), good];
    let most = u128::MAX.to_string();
    let amounts = [
        "12.50",
        "0",
        "0.000001",
        "0.0000001",
        "1.000000000",
        "1.",
        ".5",
        "-1",
        "1e3",
        "1,5",
        "",
        &most,
    ];
    let amounts = amounts
        .into_iter()
        .flat_map(|coins| [0, 6].map(|decimals| (coins.into(), decimals, amount(coins, decimals))));
    let described = |genesis: Genesis| {
        let (hash, quorum) = (genesis.hash(), Epochs::new(&genesis).committee().final_quorum());
        (genesis, hash, quorum)
    };
    Vectors {
        seed: Bytes(key(0).seed().into()),
        addresses: addresses.map(|text| (text.clone(), address(&text))).into(),
        amounts: amounts.collect(),
        values: values(),
        transactions: transactions(chain),
        trusting: crate::changes::trusting(&geneses[0]),
        geneses: geneses.map(described).into(),
        certificates: certificates(chain),
        proofs: proofs(chain),
    }
}

fn genesis(producers: u8, final_quorum: Option<u16>) -> Genesis {
    let producer = |index| Producer { name: format!("nœud {index}"), key: key(index).address() };
    Genesis {
        name: "vectors 🧭".into(),
        time: Timestamp(1_800_000_000_000),
        params: Params { final_quorum, ..Params::default() },
        fee_account: key(9).address(),
        producers: (0..producers).map(producer).collect(),
        allocations: vec![Allocation { address: key(0).address(), balance: Amount(u128::MAX) }],
        rules: None,
    }
}

fn values() -> Vec<(Type, Value, Option<Bytes>)> {
    let fields =
        json!([{"name": "constructor", "type": {"option": "u8"}}, {"name": "b", "type": "bool"}]);
    let variants = json!([{"name": "Now", "type": "unit"}, {"name": "At", "type": "u64"}]);
    let cases = [
        (json!("unit"), json!([null, 0])),
        (json!("bool"), json!([true, false, 1])),
        (json!("u8"), json!([0, 255, "7", 256, -1, 1.5, "", true, [1]])),
        (json!("i16"), json!([-32_768, 32_767, 32_768])),
        (json!("u32"), json!([u32::MAX, "0x10", " 1"])),
        (json!("u64"), json!([u64::MAX.to_string(), "18446744073709551616", 1e30])),
        (json!("i128"), json!([i128::MIN.to_string(), "-1", u128::MAX.to_string()])),
        (json!("amount"), json!([u128::MAX.to_string(), 5, "1.5"])),
        (json!("string"), json!(["", "Zoë 🧭\u{0}", 1])),
        (json!("bytes"), json!(["", "00fF", "0", "zz"])),
        (json!("address"), json!([key(1).address(), "mg1"])),
        (json!({"fixed_bytes": 2}), json!(["0102", "01"])),
        (json!({"list": {"option": "u16"}}), json!([[], [1, null], ["x"], "ab"])),
        (json!({"option": "unit"}), json!([null, [null], []])),
        (json!({"option": {"option": "u8"}}), json!([null, [null], [7], 7])),
        (json!({"tuple": ["u8", "string"]}), json!([[1, "a"], [1]])),
        (
            json!({"struct": fields}),
            json!([{"b": true, "constructor": 2}, {"b": false}, {}, {"b": true, "c": 1}, []]),
        ),
        (
            json!({"enum": variants}),
            json!(["Now", {"Now": null}, {"At": "9"}, "At", "Never", {"At": 1, "Now": null}]),
        ),
    ];
    let mut all = Vec::new();
    for (ty, values) in cases {
        let ty: Type = serde_json::from_value(ty).unwrap();
        let case = |value: &Value| (ty.clone(), value.clone(), ty.encode(value).ok().map(Bytes));
        all.extend(values.as_array().unwrap().iter().map(case));
    }
    all
}

fn transactions(chain: ChainId) -> Vec<Signed> {
    let (sender, to, amount) = (key(0).address(), key(1).address(), Amount(u128::MAX));
    let body = |nonce, expires, action| Body {
        chain,
        sender,
        nonce: Nonce(nonce),
        expires,
        key: None,
        conditions: Conditions::NONE,
        action,
    };
    let sign = |nonce, expires, action| body(nonce, expires, action).sign(&key(0)).unwrap();
    let call = Call {
        value: amount,
        max_units: Units(1 << 40),
        tip: Amount(3),
        ..sandbox::call(to, "zählen", vec![0, 255])
    };
    let transfer = sign(0, None, Action::Transfer { to, amount });
    let forge = |sender, r: [u8; 32], s: [u8; 32]| {
        let signature = Signature([r, s].concat().try_into().unwrap());
        Transaction::new(Body { sender, ..transfer.body().clone() }, signature).unwrap()
    };
    let bytes = |hex: &str| hex.parse::<Hash>().unwrap().0;
    // A point of order 8, the identity written as y = p + 1, and the order of the group.
    let small = bytes("26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05");
    let unreduced = bytes("eeffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f");
    let order = bytes("edd3f55c1a631258d69cf7a2def9de1400000000000000000000000000000010");
    // The secret of the base point is 1, so with an R of small order, S is the challenge itself.
    let base = Address(ED25519_BASEPOINT_COMPRESSED.0);
    let id = forge(base, unreduced, [0; 32]).id();
    let challenge = |r: [u8; 32]| {
        let digest = Sha512::digest([&r[..], &base.0, b"\x0dmarrowgate.tx", &id.0].concat());
        Scalar::from_bytes_mod_order_wide(&digest.into()).to_bytes()
    };
    let by_base = challenge(unreduced);
    let mut carry = 0;
    let past_order = std::array::from_fn(|at| {
        carry = (carry >> 8) + u16::from(by_base[at]) + u16::from(order[at]);
        carry as u8
    });
    let cases = [
        ("a transfer", transfer.clone(), true),
        (
            "a deployment",
            sign(1, None, Action::Deploy { code: vec![1, 2], reads: vec![to, sender] }),
            true,
        ),
        (
            "an upgradable deployment",
            sign(3, None, Action::DeployUpgradable { code: vec![1], reads: vec![to] }),
            true,
        ),
        (
            "an upgrade",
            sign(
                4,
                None,
                Action::Upgrade {
                    call: call.clone(),
                    replaces: Hash([6; 32]),
                    code: vec![1, 2],
                    max_memory_mib: Some(100),
                },
            ),
            true,
        ),
        (
            "an approval of one",
            sign(5, None, Action::ApproveUpgrade { contract: to, digest: Some(Hash([7; 32])) }),
            true,
        ),
        ("a call with memory", sign(2, None, call.clone().with_memory(Some(128))), true),
        (
            "a call that expires",
            sign((1 << 53) - 1, Some(Timestamp(1 << 41)), Action::Call(call)),
            true,
        ),
        ("a cancel", sign(1 << 32, None, Action::Cancel { nonce: Nonce(1 << 52) }), true),
        ("signed by another key", transfer.body().clone().sign(&key(1)).unwrap(), false),
        ("ZIP-215: an unreduced R", forge(base, unreduced, by_base), true),
        ("ZIP-215: valid only with the cofactor", forge(base, small, challenge(small)), true),
        ("a key of small order", forge(Address(small), unreduced, [0; 32]), false),
        ("an unreduced key of small order", forge(Address(unreduced), small, [0; 32]), false),
        ("the zero address", forge(Address([0; 32]), small, [0; 32]), false),
        ("ZIP-215: an unreduced scalar", forge(base, unreduced, past_order), false),
    ];
    let signed = |(name, transaction, valid): (&str, Transaction, bool)| Signed {
        name: name.into(),
        id: transaction.id(),
        bytes: Bytes(encode(&transaction)),
        valid,
        contract: Address::of_contract(transaction.body().sender, transaction.body().nonce),
        transaction: (&transaction).into(),
    };
    cases.into_iter().chain(of_members(chain)).map(signed).collect()
}

/// Every action that concerns members' accounts, and a key that signs for one.
fn of_members(chain: ChainId) -> Vec<(&'static str, Transaction, bool)> {
    let (guardian, inviter, other) = (key(2).address(), key(3).address(), key(1).address());
    let (account, members) = (Address::of_member(guardian, 0x0102_0304), vec![1, u32::MAX]);
    let sign = |expires, action| {
        let (nonce, signer) = (Nonce(7), Some(key(0).address()));
        Body {
            chain,
            sender: account,
            nonce,
            expires,
            key: signer,
            conditions: Conditions::NONE,
            action,
        }
        .sign(&key(0))
        .unwrap()
    };
    let claim = |signer: Address| {
        let invitation = key(3).sign(&invitation(chain, account, signer));
        sign(None, Action::Keys(KeyChange::Claim { inviter, invitation, key: other }))
    };
    let memo = Action::transfer(other, Amount(5), Some("März".into()));
    let basis = Some(Basis { turn: 1, term: (1 << 53) - 1, version: u32::MAX });
    let stop = Action::Stop { contract: guardian, computation: marrowgate_types::TxId([8; 32]) };
    let conditions = Conditions { basis, max_price: Some(u64::MAX), by_passkey: false };
    let order = Body { conditions, ..sign(Some(Timestamp(9)), stop).body().clone() };
    let tokens = Tokens { token: guardian, amount: Amount(u128::MAX) };
    let in_token = |memo| sign(None, Action::TransferToken { to: other, tokens, memo });
    let call = marrowgate_ledger::sandbox::call(other, "stake", vec![1]);
    let passkey = SoftPasskey::from_seed(1);
    let by_passkey = |key| {
        Body { key: Some(key), ..in_token(None).body().clone() }.sign_by_passkey(&passkey).unwrap()
    };
    let mut cases = vec![
        ("a transfer of tokens", in_token(Some("März".into())), true),
        ("a call with tokens", sign(None, call.with_tokens(tokens)), true),
        ("a passkey's", by_passkey(passkey.address()), true),
        ("a passkey's, as another key", by_passkey(other), false),
        ("an order with a basis and a greatest price", order.sign(&key(0)).unwrap(), true),
        ("a member's transfer with a memo", sign(Some(Timestamp(9)), memo), true),
        ("a claim", claim(key(0).address()), true),
        ("a claim with another's invitation", claim(other), false),
    ];
    let changes = [
        KeyChange::Add { key: other },
        KeyChange::Drop { key: other },
        KeyChange::Object,
        KeyChange::WithdrawObjection,
        KeyChange::EndDispute,
        KeyChange::Keep { key: Address([9; 32]) },
    ];
    cases.extend(changes.map(|it| ("a change of keys", sign(None, Action::Keys(it)), true)));
    let orders = [
        Order::Invite {
            inviter,
            members: vec![(1, 2), (4, 9)],
            expires: Timestamp(1 << 60),
            delay_ms: 3,
        },
        Order::VoidBatch { inviter },
        Order::VoidInvitations { members: members.clone() },
        Order::ReplaceKeys { member: 4, key: other },
        Order::TakeBack { inviter, members: members.clone(), to: other, most: None },
        Order::SetAllowance { amount: Amount(u128::MAX), period_ms: u64::MAX },
        Order::EmptySponsor { to: other, most: None },
        Order::TakeBack { inviter, members, to: other, most: Some(Amount(u128::MAX)) },
        Order::EmptySponsor { to: other, most: Some(Amount(7)) },
    ];
    for (order, approval) in orders.into_iter().zip([Some(2), None].into_iter().cycle()) {
        let motion = Motion { guardian, until: Timestamp(8), order };
        cases.push(("a word on a motion", sign(None, Action::Guard { motion, approval }), true));
    }
    cases
}

fn certify(
    chain: ChainId,
    phase: Phase,
    height: Height,
    state_root: Hash,
    voters: &[u8],
) -> Certificate {
    let block = BlockRef { round: Round(99), height, hash: BlockHash([5; 32]), state_root };
    let vote = |&index: &u8| Vote::sign(chain, phase, block, ProducerId(index.into()), &key(index));
    let signatures = voters.iter().map(vote).map(|vote| (vote.voter, vote.signature));
    Certificate::new(phase, block, signatures)
}

fn certificates(chain: ChainId) -> Vec<(String, Certificate, bool)> {
    let of = |chain, phase, voters: &[u8]| certify(chain, phase, Height(7), Hash([6; 32]), voters);
    let by = |voters: &[u8]| of(chain, Phase::Finalize, voters);
    let confirms = of(chain, Phase::Confirm, &[0, 1, 2]);
    let mut renamed = confirms.clone();
    renamed.phase = Phase::Finalize;
    let mut moved = by(&[0, 1, 2]);
    moved.block.state_root = Hash::ZERO;
    let cases = [
        ("a quorum", by(&[0, 2, 3]), true),
        ("everyone", by(&[0, 1, 2, 3]), true),
        ("too few", by(&[0, 1]), false),
        ("a voter twice", by(&[0, 1, 1]), false),
        ("out of order", by(&[1, 0, 2]), false),
        ("a stranger", by(&[0, 1, 4]), false),
        ("confirm votes", confirms, false),
        ("confirm votes called finalize", renamed, false),
        ("another chain", of(ChainId::ZERO, Phase::Finalize, &[0, 1, 2]), false),
        ("another root", moved, false),
    ];
    cases.map(|(name, certificate, valid)| (name.into(), certificate, valid)).into()
}

fn proofs(id: ChainId) -> Vec<(String, BalanceProof, bool)> {
    let member = Address([[0xff, 1].as_slice(), &[0; 30]].concat().try_into().unwrap());
    let claim = |chain: &Sandbox, address, balance| {
        let (state, height) = (chain.state(), chain.state().height());
        let certificate = certify(id, Phase::Finalize, height, state.root(), &[0, 1, 2]);
        let proof = Bytes(encode(&state.prove_balance(address).unwrap()));
        BalanceProof {
            handovers: Vec::new(),
            height,
            address,
            balance: Amount(balance),
            certificate,
            proof,
        }
    };
    let (mut chain, owner) = (Sandbox::new(), key(0).address());
    chain.fund(owner, Amount(1 << 60));
    let payer = chain.deploy(owner, &wat::parse_str(PAYER).unwrap(), &[]);
    chain.fund(payer, Amount(1 << 60));
    let unused = claim(&chain, member, 0);
    chain.fund(member, Amount(100));
    let mut failing = chain.clone();
    assert!(failing.call(owner, sandbox::call(payer, "pay", vec![1])).failure().is_some());
    let payout = chain.send(owner, Action::Call(sandbox::call(payer, "pay", vec![])));
    chain.block();
    chain.block();
    let staged = claim(&chain, member, 100);
    assert!(!chain.receipt(payout).unwrap().ended());
    chain.wait(payout);
    assert!(chain.state().unfolded_credits() > 2_000);
    let landed = claim(&chain, member, 107);
    // The last chunk is on the way to the credit or its layer.
    let mut hidden: marrowgate_ledger::BalanceProof = borsh::from_slice(&landed.proof).unwrap();
    hidden.0.chunks.pop();
    let hidden = BalanceProof { proof: Bytes(encode(&hidden)), ..claim(&chain, member, 100) };
    let mut namesake = member;
    namesake.0[31] = 1;
    chain.fund(namesake, Amount(5));
    // Its neighbour's proof has the chunks which show that the first tree lacks it.
    let denied = BalanceProof { address: namesake, balance: Amount(0), ..claim(&chain, member, 0) };
    let mut cut: marrowgate_ledger::BalanceProof = borsh::from_slice(&denied.proof).unwrap();
    cut.0.chunks.remove(1);
    let denied = BalanceProof { proof: Bytes(encode(&cut)), ..denied };
    let cases = [
        ("a namesake", claim(&chain, namesake, 5), true),
        ("a namesake that is hidden", denied, false),
        ("an account that has a namesake", claim(&chain, member, 107), true),
        ("an unused address", unused.clone(), true),
        ("a credit that is staged", staged, true),
        ("a credit that has just landed", landed.clone(), true),
        ("a credit that was dropped", claim(&failing, member, 100), true),
        ("a credit that is hidden", hidden, false),
        ("another balance", BalanceProof { balance: Amount(1), ..unused.clone() }, false),
        ("another height", BalanceProof { height: Height(99), ..unused.clone() }, false),
        ("an old proof", BalanceProof { proof: unused.proof, balance: Amount(0), ..landed }, false),
    ];
    cases.map(|(name, claim, valid)| (name.into(), claim, valid)).into()
}
