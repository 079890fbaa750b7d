//! Numbers each distinct state, step and output, so that the real machine takes each step once.

use std::collections::HashMap;

use marrowgate_consensus::Standing;
use marrowgate_types::{BlockRef, Hash, ProducerId, encode};

use crate::adversary::Adversary;
use crate::producer::{Input, Output, Producer, World};
use crate::timelines::Card;

pub(crate) type ProducerState = u32;
pub(crate) type StepId = u32;
pub(crate) type OutputId = u32;
type Move = (ProducerState, Vec<OutputId>);

struct Table<T> {
    ids: HashMap<Hash, u32>,
    values: Vec<T>,
}

impl<T> Table<T> {
    fn new() -> Self {
        Self { ids: HashMap::new(), values: Vec::new() }
    }

    fn id(&mut self, identity: &[u8], value: T) -> u32 {
        *self.ids.entry(Hash::of(identity)).or_insert_with(|| {
            self.values.push(value);
            self.values.len() as u32 - 1
        })
    }

    fn get(&self, id: u32) -> &T {
        &self.values[id as usize]
    }
}

pub(crate) struct Memo {
    pub(crate) world: World,
    producers: Table<Producer>,
    outputs: Table<Output>,
    steps: Table<Vec<Input>>,
    menus: Table<Vec<StepId>>,
    moves: HashMap<(ProducerState, StepId), Option<Move>>,
    answers: HashMap<(ProducerState, ProducerId, u64), Option<StepId>>,
    /// For each state that lingers, the block that it has yet to prepare.
    put_off: HashMap<ProducerState, BlockRef>,
}

impl Memo {
    pub(crate) fn new(world: World) -> Self {
        Self {
            world,
            producers: Table::new(),
            outputs: Table::new(),
            steps: Table::new(),
            menus: Table::new(),
            moves: HashMap::new(),
            answers: HashMap::new(),
            put_off: HashMap::new(),
        }
    }

    pub(crate) fn states(&self) -> usize {
        self.producers.values.len()
    }

    pub(crate) fn wants_answers(&self, state: ProducerState) -> bool {
        match self.producers.get(state).machine.standing() {
            Standing::Voting => self.world.bounds.late_answers && !self.is_sure(state),
            Standing::Halted => false,
            Standing::Challenging | Standing::Recovering => true,
        }
    }

    pub(crate) fn card(&self, state: ProducerState) -> Card {
        Card::of(self.producers.get(state).record.as_ref())
    }

    pub(crate) fn is_sure(&self, state: ProducerState) -> bool {
        self.producers.get(state).machine.is_sure()
    }

    pub(crate) fn put_off(&self, state: ProducerState) -> Option<BlockRef> {
        self.put_off.get(&state).copied()
    }

    /// The epoch that it has entered.
    pub(crate) fn epoch(&self, state: ProducerState) -> u64 {
        self.producers.get(state).machine.round().epoch()
    }

    pub(crate) fn output(&self, id: OutputId) -> &Output {
        self.outputs.get(id)
    }

    pub(crate) fn inputs(&self, step: StepId) -> &[Input] {
        self.steps.get(step)
    }

    pub(crate) fn step(&mut self, inputs: Vec<Input>) -> StepId {
        self.steps.id(&encode(&inputs), inputs)
    }

    pub(crate) fn steps_of(&mut self, adversary: Adversary) -> Vec<StepId> {
        let identity = encode(&adversary);
        if let Some(&menu) = self.menus.ids.get(&Hash::of(&identity)) {
            return self.menus.get(menu).clone();
        }
        let steps = adversary.steps(&mut self.world).into_iter();
        let menu: Vec<_> = steps.map(|inputs| self.step(inputs)).collect();
        self.menus.id(&identity, menu.clone());
        menu
    }

    pub(crate) fn intern(&mut self, producer: Producer, outputs: Vec<Output>) -> Move {
        let outputs = outputs.into_iter().map(|it| self.outputs.id(&it.identity(), it)).collect();
        let put_off = producer.put_off(&self.world);
        // The derived debug form shows every field.
        let state = self.producers.id(format!("{producer:?}").as_bytes(), producer);
        self.put_off.extend(put_off.map(|block| (state, block)));
        (state, outputs)
    }

    /// The result of a step, if it has outputs, leaves the producer lingering or is wanted `anyway`.
    pub(crate) fn take(&mut self, from: ProducerState, step: StepId, anyway: bool) -> Option<Move> {
        if let Some(known) = self.moves.get(&(from, step)) {
            return known.clone();
        }
        let mut producer = self.producers.get(from).clone();
        let outputs = producer.step(&mut self.world, self.steps.get(step));
        let halted = producer.machine.standing() == Standing::Halted;
        assert!(!halted, "counterexample: producer {} halts although it has no twin", producer.id);
        let is_kept = anyway || !outputs.is_empty() || producer.put_off(&self.world).is_some();
        let result = is_kept.then(|| self.intern(producer, outputs));
        self.moves.insert((from, step), result.clone());
        result
    }

    /// The delivery of the reply that one producer would give to another's challenge.
    pub(crate) fn answer(&mut self, from: ProducerState, to: ProducerState) -> Option<StepId> {
        let asker = self.producers.get(to);
        let key = (from, asker.id, asker.starts);
        if let Some(&known) = self.answers.get(&key) {
            return known;
        }
        let answer = self.producers.get(from).answer(&self.world, asker);
        let step = answer.map(|input| self.step(vec![input]));
        self.answers.insert(key, step);
        step
    }
}
