//! A state of the model: a tree of blocks and restarts, and the machines.

/// A place in the tree. A later entry has a higher number, as a later block has a higher round.
pub(crate) type Id = u8;

/// Some entries, or some machines.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct Set(u8);

impl Set {
    pub(crate) const EMPTY: Self = Self(0);

    pub(crate) fn has(self, member: u8) -> bool {
        self.0 >> member & 1 == 1
    }

    pub(crate) fn put(&mut self, member: u8, is_in: bool) {
        self.0 = self.0 & !(1 << member) | u8::from(is_in) << member;
    }

    pub(crate) fn toggled(self, member: u8) -> Self {
        Self(self.0 ^ 1 << member)
    }

    pub(crate) fn and(self, other: Self) -> Self {
        Self(self.0 & other.0)
    }

    pub(crate) fn or(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }

    pub(crate) fn without(self, other: Self) -> Self {
        Self(self.0 & !other.0)
    }

    pub(crate) fn len(self) -> u32 {
        self.0.count_ones()
    }

    pub(crate) fn members(self) -> impl Iterator<Item = u8> {
        (0..8).filter(move |&it| self.has(it))
    }

    pub(crate) fn subsets(self) -> impl Iterator<Item = Self> {
        std::iter::successors(Some(self), move |it| Some(Self(it.0.checked_sub(1)? & self.0)))
    }

    pub(crate) fn subsets_of(self, size: u32) -> impl Iterator<Item = Self> {
        self.subsets().filter(move |it| it.len() == size)
    }

    pub(crate) fn majority(self) -> u32 {
        self.len() / 2 + 1
    }

    pub(crate) fn final_quorum(self) -> u32 {
        if self.len() < 4 { self.majority() } else { 2 * self.len() / 3 + 1 }
    }

    /// The machines by their letters.
    pub(crate) fn letters(self) -> String {
        self.members().map(|it| char::from(b'a' + it)).collect()
    }
}

impl FromIterator<u8> for Set {
    fn from_iter<T: IntoIterator<Item = u8>>(members: T) -> Self {
        Self(members.into_iter().fold(0, |bits, it| bits | 1 << it))
    }
}

/// What a block does to the seats. A handover is half done from its decision until its epoch has a
/// final block.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) enum Change {
    None,
    /// It is open once a majority of the old committee has asked for the next epoch.
    Decides {
        is_open: bool,
    },
    /// The first block of the next committee.
    HandsOver,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) enum Kind {
    Genesis,
    Block { is_final: bool, change: Change },
    Lossless { is_open: bool },
    Lossy,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) struct Entry {
    /// A restart's parent is its base.
    pub(crate) parent: Id,
    /// The entry that begins its timeline.
    pub(crate) timeline: Id,
    pub(crate) kind: Kind,
    /// Itself and its ancestors.
    pub(crate) lineage: Set,
    pub(crate) height: u8,
}

impl Entry {
    pub(crate) fn is_block(&self) -> bool {
        matches!(self.kind, Kind::Block { .. })
    }

    pub(crate) fn is_final_block(&self) -> bool {
        matches!(self.kind, Kind::Block { is_final: true, .. })
    }

    pub(crate) fn change(&self) -> Change {
        if let Kind::Block { change, .. } = self.kind { change } else { Change::None }
    }
}

/// What a machine loses with its disk.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct Disk {
    /// None if it is blank.
    pub(crate) timeline: Option<Id>,
    /// The last block that it holds, which is also its soft lock.
    pub(crate) tip: Id,
    /// The last final block that it voted for. Only a search with Byzantine producers needs it.
    pub(crate) hard_lock: Id,
    /// The decisions whose epoch it has asked for.
    pub(crate) asked: Set,
    /// The restarts that have its live card, and those that count that card as sound.
    pub(crate) cards: Set,
    pub(crate) sound_cards: Set,
    /// Only weakened rules use these two.
    pub(crate) is_lured: bool,
    pub(crate) oldest_hash: u8,
}

/// Each set is of entries, so that sorting the machines removes all symmetry.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct Machine {
    /// It signs whatever helps the adversary, in every timeline, and has no use for its disk.
    pub(crate) is_byzantine: bool,
    pub(crate) disk: Disk,
    /// After which entries it has a seat, and after which it will once their decision takes effect.
    pub(crate) seats: Set,
    pub(crate) next_seats: Set,
    /// The unopened restarts that it has joined with a sound card.
    pub(crate) joined: Set,
}

#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub(crate) struct State {
    pub(crate) tree: Vec<Entry>,
    pub(crate) machines: Vec<Machine>,
    /// Whether a join has taken a block off a disk, though no restart that it rests on was called lossy.
    pub(crate) has_silent_loss: bool,
}

impl State {
    pub(crate) fn first(founders: usize, byzantine: usize, spares: usize) -> Self {
        let only = Set::from_iter([0]);
        let disk = Disk { timeline: Some(0), ..Disk::default() };
        let honest = Machine { disk, seats: only, next_seats: only, ..Machine::default() };
        let mut machines = vec![honest; founders - byzantine];
        machines.resize(founders, Machine { is_byzantine: true, disk: Disk::default(), ..honest });
        machines.resize(founders + spares, Machine::default());
        let genesis =
            Entry { parent: 0, timeline: 0, kind: Kind::Genesis, lineage: only, height: 0 };
        Self { tree: vec![genesis], machines, has_silent_loss: false }
    }

    pub(crate) fn entry(&self, id: Id) -> &Entry {
        &self.tree[usize::from(id)]
    }

    pub(crate) fn entries(&self, is_wanted: impl Fn(&Entry) -> bool) -> Set {
        (0..).zip(&self.tree).filter(|(_, it)| is_wanted(it)).map(|(id, _)| id).collect()
    }

    pub(crate) fn timelines(&self) -> Set {
        self.entries(|it| !it.is_block())
    }

    pub(crate) fn disk(&self, at: u8) -> &Disk {
        &self.machines[usize::from(at)].disk
    }

    pub(crate) fn disk_mut(&mut self, at: u8) -> &mut Disk {
        &mut self.machines[usize::from(at)].disk
    }

    pub(crate) fn those(&self, is_wanted: impl Fn(&Machine) -> bool) -> Set {
        (0..).zip(&self.machines).filter(|(_, it)| is_wanted(it)).map(|(at, _)| at).collect()
    }

    pub(crate) fn byzantine(&self) -> Set {
        self.those(|it| it.is_byzantine)
    }

    pub(crate) fn honest(&self) -> Set {
        self.those(|it| !it.is_byzantine)
    }

    pub(crate) fn committee(&self, after: Id) -> Set {
        self.those(|it| it.seats.has(after))
    }

    pub(crate) fn next_committee(&self, after: Id) -> Set {
        self.those(|it| it.next_seats.has(after))
    }

    pub(crate) fn descends(&self, id: Id, ancestor: Id) -> bool {
        self.entry(id).lineage.has(ancestor)
    }

    /// The last block of its own timeline, up to `id`, that decides a change or hands over.
    fn last_change(&self, id: Id) -> Option<Id> {
        let Entry { timeline, lineage, .. } = *self.entry(id);
        let changes = self.entries(|it| it.timeline == timeline && it.change() != Change::None);
        changes.and(lineage).members().last()
    }

    /// The decision that has yet to take effect after `id`.
    pub(crate) fn decision(&self, id: Id) -> Option<Id> {
        self.last_change(id).filter(|&it| self.entry(it).change() != Change::HandsOver)
    }

    /// Whether a block from `first` to `last` is final.
    pub(crate) fn has_final_block(&self, first: Id, last: Id) -> bool {
        let finals = self.entries(|it| it.is_final_block() && it.lineage.has(first));
        finals.and(self.entry(last).lineage) != Set::EMPTY
    }

    /// The committee before that of `id`, while the later one has made no block final.
    pub(crate) fn outgoing_committee(&self, id: Id) -> Option<Set> {
        let Entry { timeline, lineage, .. } = *self.entry(id);
        let firsts = self.entries(|it| it.timeline == timeline && it.change() == Change::HandsOver);
        let first = firsts.and(lineage).members().last()?;
        (!self.has_final_block(first, id)).then(|| self.committee(self.entry(first).parent))
    }

    /// Adds an entry, after which the `committee` has the seats and the `next` one is decided.
    pub(crate) fn add(&mut self, parent: Id, kind: Kind, [committee, next]: [Set; 2]) -> Id {
        let (id, above) = (self.tree.len() as Id, *self.entry(parent));
        let is_block = matches!(kind, Kind::Block { .. });
        self.tree.push(Entry {
            parent,
            timeline: if is_block { above.timeline } else { id },
            kind,
            lineage: above.lineage.toggled(id),
            height: above.height + u8::from(is_block),
        });
        for (at, machine) in (0..).zip(&mut self.machines) {
            machine.seats.put(id, committee.has(at));
            machine.next_seats.put(id, next.has(at));
        }
        id
    }
}
