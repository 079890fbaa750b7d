//! A card: what one stopped node holds.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use marrowgate_disk::Disk;
use marrowgate_ledger::State;
use marrowgate_store::load_met;
use marrowgate_store::trust::{Trust, draw_card};
use marrowgate_types::{
    Address, BlockHash, BlockRef, Certificate, Change, Claim, Committees, Handover, Hash, Height,
    Lineage, Round, Signature, Statement, TimelineTag, Timestamp, encode,
};

use super::{RestartError, check_fit, follow};
use crate::chain::recovery::{Purpose, Reads, Recovered, recover, run_candidate};
use crate::chain::tree::Tree;
use crate::producer::judge_disk;
use crate::succession::Succession;
use crate::{Config, Halt, Settings, Tip};

/// What a card says.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Holdings {
    /// The node's key.
    pub key: Address,
    /// Random, and saved on its disk until the node starts or joins.
    pub number: Hash,
    /// The node's timeline.
    pub lineage: Lineage,
    /// The latest certified block that it holds whole, and has run.
    pub block: BlockRef,
    /// That block's time.
    pub time: Timestamp,
    /// Its certificate, unless it is the genesis or only a descendant had one.
    pub certificate: Option<Arc<Certificate>>,
    /// Those that lead from the genesis to its committee.
    pub handovers: Vec<Arc<Handover>>,
    /// The change that is decided as of that block, and whose epoch has yet to begin.
    pub decided: Option<Change>,
    /// The last final block that the node has run.
    pub finalized: BlockRef,
    /// The blocks after that, up to the latest.
    pub unfinal: Vec<BlockHash>,
    /// The last block that it has voted to finalize, or else its last final one.
    pub anchor: BlockRef,
    /// The last block that its disk shows to be final, even if it cannot run that.
    pub known_final_height: Height,
    /// If it is a producer with a sound disk, the round of the last block that it has voted to confirm.
    pub lock: Option<Round>,
    /// The last epoch in which its marks show a vote.
    pub marked_epoch: u64,
    /// The rival timelines that it has met.
    pub met: Vec<TimelineTag>,
}

/// One node's word on what it holds.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Card {
    /// What it says.
    pub holdings: Holdings,
    signature: Signature,
}

impl Holdings {
    /// Whether its latest block is `ancestor`, or descends from that and has no later final ancestor.
    pub(super) fn leads_on_from(&self, ancestor: BlockRef) -> bool {
        self.finalized == ancestor || self.unfinal.contains(&ancestor.hash)
    }

    fn statement(&self, config: &Config) -> Statement {
        Statement::new("marrowgate.card", config.genesis.chain(), self)
    }
}

impl Card {
    /// The committees up to that of its block, if all that it says is in order.
    pub fn check(&self, config: &Config) -> Result<Committees, RestartError> {
        let Holdings { key, lineage, block, certificate, handovers, .. } = &self.holdings;
        let check = || {
            follow(config, lineage.handovers()).ok()?;
            let committees = follow(config, handovers).ok()?;
            let voters = committees.latest();
            let mut claims = match certificate {
                Some(it) if it.block != *block => None,
                Some(it) => it.claims(voters, it.phase, voters.quorum(it.phase)).ok(),
                None => {
                    (block.height == Height::ZERO || voters.roster().contains(key)).then(Vec::new)
                }
            }?;
            let statement = self.holdings.statement(config);
            claims.push(Claim { signer: *key, statement, signature: self.signature });
            let holds = !config.sign_votes || Claim::all_hold(&claims);
            (holds && voters.epoch() == block.round.epoch()).then_some(committees)
        };
        check().ok_or(RestartError::FalseCard(*key))
    }
}

/// The handovers that lead from the genesis to the epoch of `state`.
pub(super) fn handovers_in(state: &State) -> Result<Vec<Arc<Handover>>, Halt> {
    let all = (1..=state.epoch().number).filter_map(|epoch| state.handover(epoch).transpose());
    Ok(all.map(|it| it.map(Arc::new)).collect::<Result<_, _>>()?)
}

/// The latest block that the disk holds whole: its confirmed one, or a later one that has a certificate.
fn latest_held(
    recovered: &Recovered,
    settings: &Settings,
    lock: Option<&Arc<Certificate>>,
) -> Result<Tip, Halt> {
    let Recovered { tree, log_final, .. } = recovered;
    let mut latest = tree.trunk.confirmed().clone();
    let mut certificates = Vec::from_iter(lock.into_iter().chain(&tree.best_confirmed));
    certificates.sort_by_key(|it| it.block.round);
    certificates
        .retain(|it| it.block.round > latest.block.round && *log_final <= latest.block.height);
    for certificate in certificates.into_iter().rev() {
        if let Some(state) = run_candidate(recovered, settings, certificate.block)? {
            latest =
                Tip { block: certificate.block, state, certificate: Some(certificate.clone()) };
            break;
        }
    }
    // A join will set this data aside, and a restore gives back only what a certificate makes final.
    let lacks_later = *log_final > latest.block.height
        || tree.best_confirmed.as_ref().is_some_and(|it| it.block.round > latest.block.round);
    Ok(if lacks_later { tree.trunk.finalized().clone() } else { latest })
}

/// The blocks after the last final one, up to a `block` that is held.
fn unfinal_branch(tree: &Tree, block: BlockRef) -> Vec<BlockHash> {
    let mut above: Vec<_> = tree.lineage(block.hash).map(|(hash, _)| hash).collect();
    above.reverse();
    let heights = tree.trunk.finalized().block.height.0 + 1..=block.height.0 - above.len() as u64;
    let trunk = heights.filter_map(|height| tree.trunk.at(Height(height)));
    trunk.map(|it| it.block.hash).chain(above).collect()
}

/// Reads the disk of a stopped node as a start at the time `now` would, and makes its card.
pub fn card(config: &Config, disk: &Arc<dyn Disk>, now: Timestamp) -> Result<Card, RestartError> {
    let mut reads = Reads::of_only_copy(disk);
    let recovered = recover(disk, config, &mut reads, Purpose::Inspect)?;
    let (tree, mut config) = (&recovered.tree, config.clone());
    // A new home may have been restored from a later timeline than it has joined.
    let restored = Lineage::of(&handovers_in(&tree.trunk.confirmed().state)?);
    if restored.includes(config.lineage.timeline()) {
        config.lineage = restored;
    }
    check_fit(&config, &recovered)?;
    let succession = Succession::open(&config, &**disk, tree)?;
    let (committees, key) = (succession.committees(), config.key.address());
    let seat = committees.peer(key).producer();
    let judged = seat.map(|_| judge_disk(&config, disk, tree, committees, now)).transpose()?;
    let record = judged.as_ref().and_then(|it| it.record.as_ref());
    let soft_lock = record.and_then(|it| it.soft_lock());
    let Tip { block, state, certificate } = latest_held(&recovered, &config.settings, soft_lock)?;
    reads.check()?;
    let is_sound = judged.as_ref().is_some_and(|it| !matches!(it.trust, Trust::Old(_)))
        && record.is_some_and(|it| !it.is_unproven())
        && !config.restarts.has_open_pledge(committees);
    let random = Hash::of(&encode(&("card", config.entropy)));
    let finalized = tree.trunk.finalized().block;
    let hard_lock = record.and_then(|it| it.hard_lock()).map(|it| it.block);
    let holdings = Holdings {
        key,
        block,
        time: state.time(),
        certificate,
        handovers: handovers_in(&state)?,
        decided: state.decision(state.epoch().number + 1).map_err(Halt::from)?.map(|it| it.change),
        finalized,
        unfinal: unfinal_branch(tree, block),
        anchor: hard_lock.filter(|it| it.round > finalized.round).unwrap_or(finalized),
        known_final_height: tree
            .best_final
            .iter()
            .fold(recovered.log_final.max(finalized.height), |known, it| {
                known.max(it.block.height)
            }),
        lock: is_sound.then(|| soft_lock.map_or(Round::ZERO, |it| it.block.round)),
        marked_epoch: judged.as_ref().map_or(0, |it| it.votes.marked_epoch()),
        met: load_met(&**disk)?,
        number: draw_card(disk, &config.start(now), random)?,
        lineage: config.lineage.clone(),
    };
    Ok(Card { signature: config.key.sign(&holdings.statement(&config)), holdings })
}
