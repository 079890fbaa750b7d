//! Steps 2 to 4 of a restart: card, assemble and join, with what can go wrong in each.

use marrowgate_disk::MemDisk;
use marrowgate_replica::restart::{Assembled, Card, Choices, RestartError};
use marrowgate_types::{BlockRef, Change, Lineage, ProducerId};
use rand::RngExt;
use rand::seq::{IndexedRandom, SliceRandom};

use super::disasters::Backup;
use super::{Slip, Story};
use crate::check::{demand, violation};
use crate::cluster::{FAR_BLOCKS, restore};
use crate::faults::Repair;
use crate::{Checked, Cluster, Seen, Violation};

fn refused(step: &str) -> impl Fn(RestartError) -> Violation {
    move |error| violation!(Runbook, "{step} is refused: {error}")
}

impl Story {
    /// A restart among the nodes that run, which must keep the final block `kept`. It says whether they
    /// include any producer of the base, without which there can be none.
    pub(super) fn restart(&mut self, kept: Option<BlockRef>) -> Checked<bool> {
        self.restart_among(self.running(), kept)
    }

    fn restart_among(&mut self, running: Vec<usize>, kept: Option<BlockRef>) -> Checked<bool> {
        let (old, slips) = (self.run.cluster.audit.standing(), self.slips.clone());
        let (cards, signers) = self.gather_cards(&running)?;
        if self.slips(Slip::RunsAfterCards) {
            running.iter().try_for_each(|&at| self.switch_on(at))?;
            self.run.pass_slots(self.random.random_range(1..12))?;
            running.iter().for_each(|&at| self.switch_off(at));
        }
        let Some((assembled, choices)) = self.assemble(&cards, &signers)? else { return Ok(false) };
        self.check_change(&assembled, &choices, &cards)?;
        let mut files = vec![assembled.lineage.clone()];
        if assembled.next.size() > 1 && self.slips(Slip::AssemblesTwice) {
            let mut rival = Choices { may_lose_blocks: self.random.random(), ..choices.clone() };
            rival.without.extend(Vec::from_iter(assembled.next.keys()).choose(&mut self.random));
            files.extend(self.run.cluster.assemble(&cards, &rival).map(|it| it.lineage));
            self.run.cluster.assemble(&cards, &choices).map_err(refused("a rerun of assemble"))?;
        }
        let audit = &mut self.run.cluster.audit;
        kept.into_iter().try_for_each(|block| audit.demand_kept(block))?;

        let mut order = running.clone();
        order.shuffle(&mut self.random);
        for at in order {
            if self.slips(Slip::StartsAfterCard) {
                self.switch_on(at)?;
                self.dawdle()?;
            }
            // Those who were left out may come back at any moment, and meet a node that has yet to join.
            if self.random.random_ratio(1, 12) {
                self.run.repair(Repair::Network)?;
                self.absent.clone().into_iter().try_for_each(|at| self.switch_on(at))?;
            }
            let file = files.choose(&mut self.random).expect("there is one").clone();
            let is_forgotten = self.random.random_ratio(1, 3) && self.slips(Slip::ForgetsNode);
            if is_forgotten || file != assembled.lineage {
                self.absent.push(at);
            }
            if !is_forgotten && !self.join(at, &file)? {
                if self.run.cluster.audit.has_made_a_block() || file != assembled.lineage {
                    self.move_aside_and_join(at, &file)?;
                } else {
                    // The restart is void, so all make new cards, and take more care.
                    self.count(Seen::VoidRestart);
                    self.run.cluster.audit.let_stand(old);
                    self.absent.retain(|it| !running.contains(it));
                    self.slips.clear();
                    let is_done = self.restart_among(running, None);
                    self.slips = slips;
                    return is_done;
                }
            }
            self.switch_on(at)?;
            self.dawdle()?;
        }
        Ok(true)
    }

    /// A change that the base has decided is carried out, or else its loss is declared.
    fn check_change(
        &mut self,
        assembled: &Assembled,
        choices: &Choices,
        cards: &[Card],
    ) -> Checked {
        let Assembled { base, next, dropped, .. } = assembled;
        let holders = cards.iter().map(|it| &it.holdings).filter(|it| it.block == *base);
        let unrun = holders.map(|it| base.height.0 - it.finalized.height.0).min();
        if unrun > Some(FAR_BLOCKS) {
            self.count(Seen::BaseOfLaggard);
        }
        let Some(change) = self.run.cluster.audit.decided_in(*base) else { return Ok(()) };
        let is_kept = matches!(change, Change::RemoveProducer(key) if next.id_of(key).is_none());
        let is_declared = choices.may_lose_blocks && dropped.as_ref() == Some(&change);
        demand!(is_kept || is_declared, Lossless, "a restart silently drops {change:?}");
        self.count(if is_kept { Seen::KeptRemoval } else { Seen::DroppedChange });
        Ok(())
    }

    fn dawdle(&mut self) -> Checked {
        let most_ms =
            crate::setup::pick(&mut self.random, &[1, 1, 20, 3 * self.run.cluster.slot_ms()]);
        self.run.pass_ms(self.random.random_range(0..most_ms))
    }

    /// Runs a command whose disk may fail under it, with the power, and then runs it again.
    fn despite_a_crash<T>(
        &mut self,
        at: usize,
        mut command: impl FnMut(&mut Self) -> Result<T, RestartError>,
    ) -> Result<T, RestartError> {
        if self.slips(Slip::PullsThePlug) {
            self.run.cluster.nodes[at].disk.fail_after(Some(self.random.random_range(0..12)));
            let result = command(self);
            self.run.cluster.cut_power(at);
            if result.is_ok() {
                return result;
            }
        }
        command(self)
    }

    /// Stops the producers one by one. Also lists them, if their disks are truly those of a sound majority.
    fn gather_cards(&mut self, running: &[usize]) -> Checked<(Vec<Card>, Vec<usize>)> {
        let (mut order, mut cards) = (running.to_vec(), Vec::new());
        order.shuffle(&mut self.random);
        let (asks_followers, mut signers) =
            (self.asks_everyone || self.random.random_ratio(1, 4), Vec::new());
        // A follower may get a seat while the others are being stopped.
        while let Some(next) = order.iter().position(|&at| asks_followers || self.may_produce(at)) {
            let at = order.remove(next);
            self.switch_off(at);
            let card = self.despite_a_crash(at, |story| story.run.cluster.card(at));
            let card = card.map_err(refused("a card"))?;
            // The command refuses a blank disk whose bucket is ahead, until that is given up.
            let bucket = &self.run.cluster.nodes[at].bucket;
            let backed_up = bucket.as_ref().and_then(|it| it.block).map(|it| it.height);
            if card.holdings.lock.is_none() && backed_up > Some(card.holdings.block.height) {
                self.renew_bucket(at);
            }
            if self.random.random() {
                self.take_snapshot(at, true);
            }
            cards.push(card);
            signers.push(at);
            self.dawdle()?;
        }
        let is_sound =
            self.is_sound_majority(&signers) && self.run.cluster.audit.has_made_a_block();
        signers.retain(|&at| is_sound && self.run.cluster.audit.has_voted_again(at));
        Ok((cards, signers))
    }

    /// Whether a node has a seat in any block that the operators know, or takes itself for a producer.
    fn may_produce(&self, at: usize) -> bool {
        let (node, audit) = (&self.run.cluster.nodes[at], &self.run.cluster.audit);
        node.replica.as_ref().is_none_or(|it| it.view().producer.is_some())
            || audit
                .committees_at_work()
                .iter()
                .any(|it| it.id_of(node.config.key.address()).is_some())
    }

    /// The operators give each option only when a refusal asks for it.
    fn assemble(
        &mut self,
        cards: &[Card],
        sound: &[usize],
    ) -> Checked<Option<(Assembled, Choices)>> {
        let mut choices = Choices::default();
        let (standing, size) = (self.run.cluster.standing().timeline(), self.run.size());
        // Only those who stay count, and not one whose removal the base has decided or carried out.
        let Cluster { audit, nodes, .. } = &self.run.cluster;
        let stays = |&at: &usize| {
            let removal = Some(Change::RemoveProducer(nodes[at].config.key.address()));
            let latest = cards.iter().map(|it| &it.holdings).max_by_key(|it| it.block.round);
            let has_seat = |block| {
                audit.committees_after(block).last().is_none_or(|it| it.has(ProducerId(at as u16)))
            };
            latest.is_none_or(|it| it.decided != removal && has_seat(it.block))
        };
        let staying = Vec::from_iter(sound.iter().copied().filter(stays));
        let is_sound = !sound.is_empty()
            && (staying == sound
                || audit.committees_at_work().iter().all(|it| {
                    staying.iter().filter(|&&at| it.has(ProducerId(at as u16))).count()
                        >= it.majority()
                }));
        loop {
            let cluster = &mut self.run.cluster;
            match cluster.assemble(cards, &choices) {
                Ok(assembled) => {
                    let is_lossless = assembled.is_lossless;
                    self.count(if is_lossless {
                        Seen::LosslessRestart
                    } else {
                        Seen::LossyRestart
                    });
                    return Ok(Some((assembled, choices)));
                }
                Err(RestartError::Rivals(_)) if choices.timeline.is_none() => {
                    demand!(cluster.lineages.len() > 1, Runbook, "the only timeline has a rival");
                    choices.timeline = Some(standing);
                    self.count(Seen::RivalNamed);
                }
                Err(RestartError::TooFewCards { .. }) if choices.without.is_empty() => {
                    choices.without =
                        cluster.lacking_cards(cards, &choices).map_err(refused("assemble"))?;
                    demand!(!choices.without.is_empty(), Runbook, "the cards of all are too few");
                }
                Err(RestartError::MayLoseBlocks { .. })
                    if !choices.may_lose_blocks && !is_sound =>
                {
                    choices.may_lose_blocks = true;
                }
                Err(RestartError::DropsChange { .. }) if !choices.may_lose_blocks => {
                    choices.may_lose_blocks = true;
                }
                Err(RestartError::NobodyStays | RestartError::NoBlock(_)) if cards.len() < size => {
                    self.asks_everyone = true;
                    return Ok(None);
                }
                Err(error) => return Err(refused("assemble")(error)),
            }
        }
    }

    /// Has a node join, unless that would discard blocks whose loss nobody has declared. Whatever final block
    /// it then lacks must lie in the backup that the join has made.
    fn join(&mut self, at: usize, file: &Lineage) -> Checked<bool> {
        self.switch_off(at);
        let (node, audit) = (&self.run.cluster.nodes[at], &self.run.cluster.audit);
        let (config, timeline, held) =
            (node.config.clone(), audit.timeline_of(at), audit.final_held_by(at));
        let mut aside = None;
        let mut join = |story: &mut Self| {
            story.run.cluster.join(at, file).map(|joined| aside = joined.aside.or(aside.take()))
        };
        let joined = match self.despite_a_crash(at, &mut join) {
            Err(RestartError::MarkGone) => self.run.cluster.card(at).and_then(|_| join(self)),
            joined => joined,
        };
        let cluster = &self.run.cluster;
        let is_excused = self.has_ever_slipped || cluster.audit.may_fork();
        if is_excused && matches!(joined, Err(RestartError::UndeclaredLoss { .. })) {
            return Ok(false);
        }
        joined.map_err(refused("a join"))?;
        demand!(
            aside.is_none()
                || cluster.audit.has_declared_a_loss(cluster.number_of(file.timeline())),
            Lossless,
            "the join of node {at} discards blocks, and no restart has declared a loss"
        );
        self.needs_join.remove(&at);
        let (Some(disk), Some(held)) = (aside, held) else { return Ok(true) };
        let restored = restore(&config, &MemDisk::new(), &disk).map(|it| it.final_height);
        demand!(
            restored.as_ref().is_ok_and(|&it| it >= held.height),
            Kept,
            "node {at} had final block {}, and what its join set aside gives {restored:?}",
            held.height
        );
        self.shelf.push(Backup { disk, timeline, block: held });
        Ok(true)
    }

    /// The operator gives up the blocks for which a join was refused.
    fn move_aside_and_join(&mut self, at: usize, file: &Lineage) -> Checked {
        self.count(Seen::MovedAside);
        self.run.cluster.replace_disk(at, MemDisk::new());
        self.has_lost_data = true;
        demand!(self.join(at, file)?, Runbook, "a join is refused on an empty disk");
        Ok(())
    }

    /// Has a node join the standing timeline, if it is on another or its data has been replaced.
    pub(super) fn bring_to_standing_timeline(&mut self, at: usize) -> Checked {
        let cluster = &self.run.cluster;
        let is_there = cluster.audit.timeline_of(at) == cluster.audit.standing();
        if cluster.lineages.len() == 1 || is_there && !self.needs_join.contains(&at) {
            return Ok(());
        }
        let own = &cluster.nodes[at].config.lineage;
        let older = cluster.lineages[1..].iter().filter(|it| own.end_of(it.timeline()).is_none());
        let older: Vec<_> = older.filter(|&it| it != cluster.standing()).cloned().collect();
        let mut file = cluster.standing().clone();
        if let Some(older) = older.choose(&mut self.random).filter(|_| self.slips(Slip::ReusesFile))
        {
            file = older.clone();
            self.absent.push(at);
        }
        if self.join(at, &file)? { Ok(()) } else { self.move_aside_and_join(at, &file) }
    }
}
