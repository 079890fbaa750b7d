//! Proofs from a chain whose producers have changed.

use marrowgate_client::api::{BalanceProof, Bytes, HandoverProof};
use marrowgate_ledger::sandbox::Sandbox;
use marrowgate_types::{
    Action, Amount, BlockHash, BlockRef, Certificate, ChainId, Change, ChangeStep, Committees,
    Genesis, Handover, Hash, Locks, Params, Phase, Pledges, Producer, ProducerId, Restart, Round,
    Vote, encode,
};

use crate::make::key;

fn producer(index: u8) -> Producer {
    Producer { name: format!("nœud {index}"), key: key(index).address() }
}

/// The votes of `voters` for the chain's last block.
fn certify(id: ChainId, chain: &Sandbox, voters: &[u8]) -> Certificate {
    let (state, hash) = (chain.state(), BlockHash([5; 32]));
    let round = Round::first_of(state.epoch().number).next();
    let block = BlockRef { round, height: state.height(), hash, state_root: state.root() };
    let vote = |&it: &u8| Vote::sign(id, Phase::Finalize, block, ProducerId(it.into()), &key(it));
    Certificate::new(
        Phase::Finalize,
        block,
        voters.iter().map(vote).map(|it| (it.voter, it.signature)),
    )
}

/// Has `change` decided and carried out. Returns its handover, as `voters` sign it.
fn make(id: ChainId, chain: &mut Sandbox, change: Change, voters: &[u8]) -> HandoverProof {
    let epoch = chain.state().epoch().clone();
    let proposal = change.id(epoch.committee.chain(), epoch.number);
    let approval = ChangeStep::Propose { epoch: epoch.number, change };
    for step in [approval.clone(), ChangeStep::Ready { proposal, run: Hash([1; 32]) }, approval] {
        for index in 0..5 {
            chain.send(key(index).address(), Action::Change(step.clone()));
        }
        chain.block();
    }
    let handover = chain.state().prove_decision(&certify(id, chain, voters)).unwrap().unwrap();
    carry(chain, handover)
}

fn carry(chain: &mut Sandbox, handover: Handover) -> HandoverProof {
    let state = chain.state().clone();
    let (ledger, time) = (state.ledger(), state.next_slot_start());
    let begun = ledger.begin_block(&state).unwrap();
    chain.adopt(ledger.finish_with(&begun, time, Some(&handover), []).unwrap());
    handover.into()
}

fn founded() -> Sandbox {
    let producers = (0..4).map(producer).collect();
    let mut chain = Sandbox::with_producers(Params::default(), producers);
    chain.fund(key(7).address(), Amount(100));
    chain
}

fn claim(
    id: ChainId,
    chain: &Sandbox,
    voters: &[u8],
    handovers: &[&HandoverProof],
) -> BalanceProof {
    let address = key(7).address();
    BalanceProof {
        height: chain.state().height(),
        address,
        balance: Amount(100),
        certificate: certify(id, chain, voters),
        proof: Bytes(encode(&chain.state().prove_balance(address).unwrap())),
        handovers: handovers.iter().copied().cloned().collect(),
    }
}

/// The same across a restart that begins a timeline, and keeps every seat and the chosen quorum.
fn across_timelines(genesis: &Genesis) -> Vec<(String, BalanceProof, Option<Hash>, bool)> {
    let (id, mut chain) = (genesis.chain(), founded());
    let add = Change::AddProducer(producer(4));
    let choose = Change::Params(Params { final_quorum: Some(3), ..Params::default() }.into());
    let before = Committees::new(genesis).then(&add).then(&choose);
    let added = &make(id, &mut chain, add, &[0, 1, 2]);
    let chosen = &make(id, &mut chain, choose, &[0, 1, 2, 3]);
    let (base, parent) = (certify(id, &chain, &[]).block, before.latest().hash());
    let (time, leavers, cards, sound, neighbours) = Default::default();
    let restart = Restart { base, time, parent, leavers, cards, sound, neighbours }.into_handover();
    let next = before.after(&restart).latest().clone();
    let shown = [added, chosen, &carry(&mut chain, restart)];
    let [whole, short] =
        [3, 2].map(|it| claim(next.signs_as(), &chain, &[0, 1, 2, 3][..it], &shown));
    let of_old = claim(id, &chain, &[0, 1, 2, 3], &shown);
    let disguise = &HandoverProof::Restart { leavers: vec![], timeline: None };
    let disguised = claim(id, &chain, &[0, 1, 2, 3], &[added, chosen, disguise]);
    let cases = [
        ("a timeline that is trusted", &whole, Some(next.hash()), true),
        ("a timeline that nobody vouches for", &whole, None, false),
        ("a timeline after the trusted committee", &whole, Some(parent), false),
        ("fewer votes than the quorum that a restart has kept", &short, Some(next.hash()), false),
        ("votes of the timeline before", &of_old, Some(next.hash()), false),
        ("a restart that hides its timeline", &disguised, Some(next.hash()), false),
    ];
    cases.map(|(name, claim, hash, valid)| (name.into(), claim.clone(), hash, valid)).into()
}

/// Proofs across an emergency restart, each with the committee that its reader trusts.
pub(crate) fn trusting(genesis: &Genesis) -> Vec<(String, BalanceProof, Option<Hash>, bool)> {
    let (id, mut chain) = (genesis.chain(), founded());
    let choose = Change::Params(Params { final_quorum: Some(3), ..Params::default() }.into());
    let (leavers, add) = (vec![ProducerId(1)], Change::AddProducer(producer(4)));
    let restart = Change::Restart(leavers.clone());
    let all = Committees::new(genesis).then(&choose).then(&restart).then(&add);
    let [first, second, third, fourth] = [0, 1, 2, 3].map(|at| Some(all.all()[at].hash()));
    let chosen = &make(id, &mut chain, choose, &[0, 1, 2]);
    let before = claim(id, &chain, &[0, 1, 2, 3], &[chosen]);
    let pledges = Pledges { epoch: 1, signed: vec![], locks: Locks::default(), previous: None };
    let restarted = &carry(&mut chain, pledges.into_handover(leavers));
    let after = claim(id, &chain, &[0, 3], &[chosen, restarted]);
    let by_leaver = claim(id, &chain, &[0, 1], &[chosen, restarted]);
    let rival = &HandoverProof::Restart { leavers: vec![ProducerId(2)], timeline: None };
    let of_rival = claim(id, &chain, &[0, 1], &[chosen, rival]);
    let outdated = BalanceProof { handovers: after.handovers.clone(), ..before.clone() };
    let added = &make(id, &mut chain, add, &[0, 2]);
    let later = claim(id, &chain, &[0, 3, 4], &[chosen, restarted, added]);
    let cases = [
        ("the founders' hash", &before, first, true),
        ("the hash of a committee with a chosen quorum", &before, second, true),
        ("a restart that nobody vouches for", &after, None, false),
        ("a restart after the trusted committee", &after, second, false),
        ("a restart that is trusted", &after, third, true),
        ("the vote of one that a restart left out", &by_leaver, third, false),
        ("a rival restart", &of_rival, third, false),
        ("a block from before the trusted committee", &outdated, third, false),
        ("a change after a trusted restart", &later, third, true),
        ("a trusted committee after a restart", &later, fourth, true),
    ];
    let cases = cases.map(|(name, claim, hash, valid)| (name.into(), claim.clone(), hash, valid));
    cases.into_iter().chain(across_timelines(genesis)).chain(across_changes(genesis)).collect()
}

/// Proofs across changes of seats. Those that test a handover start from the founders' hash.
fn across_changes(genesis: &Genesis) -> Vec<(String, BalanceProof, Option<Hash>, bool)> {
    let (id, mut chain, address) = (genesis.chain(), founded(), key(7).address());
    let claim = |chain: &Sandbox, voters: &[u8], shown: &[&_]| claim(id, chain, voters, shown);
    let undecided = certify(id, &chain, &[0, 1, 2]);
    let add = Change::AddProducer(producer(4));
    let thin = make(id, &mut chain.clone(), add.clone(), &[0, 1]);
    let own = make(id, &mut chain.clone(), add.clone(), &[0, 1, 4]);
    let added = &make(id, &mut chain, add, &[0, 1, 2]);
    let HandoverProof::Final { proof, .. } = added.clone() else { unreachable!() };
    let undecided = HandoverProof::Final { certificate: undecided, proof };
    let five = chain.clone();
    let params = Params { final_quorum: Some(3), ..Params::default() };
    let lowered = &make(id, &mut chain, Change::Params(params.into()), &[0, 1, 2, 4]);
    let lenient = chain.clone();
    let removed = &make(id, &mut chain, Change::RemoveProducer(key(0).address()), &[0, 2, 4]);
    let four = chain.clone();
    let steward = &make(id, &mut chain, Change::Steward(address), &[1, 2, 3]);
    let all = [added, lowered, removed, steward];
    let cases = [
        ("a newcomer's vote", claim(&five, &[1, 2, 3, 4], &[added]), true),
        ("the quorum from before a newcomer", claim(&five, &[0, 1, 2], &[added]), false),
        ("a later epoch with no handover", claim(&five, &[0, 1, 2, 3], &[]), false),
        ("a handover with too few votes", claim(&five, &[1, 2, 3, 4], &[&thin]), false),
        ("a newcomer's vote for its own seat", claim(&five, &[1, 2, 3, 4], &[&own]), false),
        ("a handover that decides nothing", claim(&five, &[0, 1, 2, 3], &[&undecided]), false),
        ("a committee with a gap", claim(&four, &[1, 2, 4], &all), true),
        ("the vote of one that has left", claim(&four, &[0, 2, 4], &all), false),
        ("a quorum that was lowered", claim(&lenient, &[1, 2, 4], &all), true),
        ("handovers out of order", claim(&lenient, &[1, 2, 4], &[lowered, added]), false),
        ("four changes", claim(&chain, &[1, 2, 3], &all), true),
    ];
    let mut shrunk = founded();
    let left = &make(id, &mut shrunk, Change::RemoveProducer(key(3).address()), &[0, 1, 2]);
    let mut calm = founded();
    let named = &make(id, &mut calm, Change::Steward(address), &[0, 1, 2]);
    let unpinned = [
        ("a newcomer, with no trusted committee", claim(&five, &[1, 2, 3, 4], &[added]), false),
        ("a leaver, with no trusted committee", claim(&shrunk, &[0, 1, 2], &[left]), false),
        ("the same seats, with no trusted committee", claim(&calm, &[0, 1, 2], &[named]), true),
    ];
    let founders = Some(Committees::new(genesis).latest().hash());
    let cases = cases.map(|(name, claim, valid)| (name.into(), claim, founders, valid));
    let unpinned = unpinned.map(|(name, claim, valid)| (name.into(), claim, None, valid));
    cases.into_iter().chain(unpinned).collect()
}
