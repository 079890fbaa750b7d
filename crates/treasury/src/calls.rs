//! Every operation on a treasury as a plain call, with enough units, no tip and no value.

use std::sync::LazyLock;

use borsh::BorshSerialize;
use marrowgate_treasury_types::MAX_AMENDMENTS;
use marrowgate_types::{Action, Address, Amount, Call, Hash, Rules, Units, encode};

use crate::packing::chunk_units;
use crate::{
    BallotAction, Change, Chunk, Digest, ImportPlan, ListChunk, Officers, Order, PaymentKind,
    Piece, ProposalId, Question, Recovery, RegisterAction, Upload, units,
};

const REGISTER_CODE: &[u8] = include_bytes!("../wasm/register.wasm");
const FUND_CODE: &[u8] = include_bytes!("../wasm/fund.wasm");
const BALLOTS_CODE: &[u8] = include_bytes!("../wasm/ballots.wasm");
/// Earlier rules lack host functions that those need, so a treasury begins on the modules of its chain's
/// rules. The move to later rules replaces them.
const CODE_OF_RULES_6: [&[u8]; 3] = [
    include_bytes!("../wasm/register-0.6.0.wasm"),
    include_bytes!("../wasm/fund-0.6.0.wasm"),
    include_bytes!("../wasm/ballots-0.6.0.wasm"),
];
const BALLOTS_CODE_OF_RULES_5: &[u8] = include_bytes!("../wasm/ballots-0.5.0.wasm");

/// The modules of 0.4.0 to 0.6.0, which a chain keeps until it changes its rules. Those of earlier releases need
/// no entry: the ledger replaces them as they are deployed, and in every state that is queried.
const RELEASED: [(Part, &str); 9] = [
    (Part::Register, "a2ad6c820f7f46e3b238b08f29f858aa6becdf3a45c9c06d09c36500d38fdd6f"),
    (Part::Fund, "971dbef6d8db8c52391ede7f6ab77b70bd157ec9a4e6f97b34e59be0eb928a58"),
    (Part::Ballots, "fd3a88fb6c9239af5adf42a39024ca160afcdbbabb15f854654cb966de9e5cc4"),
    (Part::Register, "7e260ed33204f7b545a40d07bf2476258fd45d4c9d5ca4dc7ddd1f8fb48848f7"),
    (Part::Fund, "ef240e640fa5b8fd96f13623b66222c84b455211c024d466fec4193143a74d97"),
    (Part::Ballots, "b62c12368ecbc9eea88adcfd7a68efcfc13dbff4b5a46c795575322b3f4341f4"),
    (Part::Register, "ee5143de6b9de24242d483d42eac0d2e76c1307ce5bebb1403da83e3ef0cbb11"),
    (Part::Fund, "3585b4544aadea5f717f8915fcef9b1ed37abea66f41668724e0f5c87d1c9570"),
    (Part::Ballots, "fa229634e5d1f9fa6254472309edf6d09ee72f1295f1131dec02ce2d2a165328"),
];

/// The three contracts of a treasury.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Treasury {
    /// Holds the money. Its address is the treasury's.
    pub fund: Address,
    /// Holds the members and the officers.
    pub register: Address,
    /// Holds the ballots and the votes.
    pub ballots: Address,
}

/// One of the three contracts. Each keeps its own proposals.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
#[allow(missing_docs, reason = "they are the fields of `Treasury`")]
pub enum Part {
    Fund,
    Register,
    Ballots,
}

impl Part {
    /// Its module.
    pub fn code(self) -> &'static [u8] {
        [FUND_CODE, REGISTER_CODE, BALLOTS_CODE][self as usize]
    }

    /// The hash of its module.
    pub fn code_hash(self) -> Hash {
        static HASHES: LazyLock<[Hash; 3]> =
            LazyLock::new(|| [FUND_CODE, REGISTER_CODE, BALLOTS_CODE].map(Hash::of));
        HASHES[self as usize]
    }

    /// Whether a module with this hash is the project's own for it.
    pub fn is_released(self, code_hash: Hash) -> bool {
        code_hash == self.code_hash() || RELEASED.contains(&(self, &code_hash.to_string()))
    }
}

pub(crate) fn call(
    contract: Address,
    method: &str,
    input: &impl BorshSerialize,
    max_units: Units,
) -> Call {
    let (method, input) = (method.to_owned(), encode(input));
    Call { contract, method, input, value: Amount::ZERO, max_units, tip: Amount::ZERO }
}

/// An approval that these build must get its basis from [`on`](crate::on) before it is signed.
impl Treasury {
    /// Hands the three deployments to `deploy` in order, which returns each contract's address.
    pub fn deploy<E>(deploy: impl FnMut(Action) -> Result<Address, E>) -> Result<Self, E> {
        Self::deploy_under(Rules::CURRENT, deploy)
    }

    /// The same on a chain that runs these rules.
    pub fn deploy_under<E>(
        rules: Rules,
        mut deploy: impl FnMut(Action) -> Result<Address, E>,
    ) -> Result<Self, E> {
        let [register, fund, ballots] = match rules {
            Rules::SIXTH => CODE_OF_RULES_6,
            _ if rules > Rules::SIXTH => [REGISTER_CODE, FUND_CODE, BALLOTS_CODE],
            _ => [CODE_OF_RULES_6[0], CODE_OF_RULES_6[1], BALLOTS_CODE_OF_RULES_5],
        };
        let mut deploy = |code: &[u8], reads| deploy(Action::Deploy { code: code.into(), reads });
        let register = deploy(register, vec![])?;
        let fund = deploy(fund, vec![register])?;
        Ok(Self { fund, register, ballots: deploy(ballots, vec![register])? })
    }

    /// What the deployer sends once the contracts exist, in either order.
    pub fn init(&self, officers: &Officers) -> [Call; 2] {
        [
            call(self.register, "init", officers, units::PROPOSAL),
            call(self.fund, "init", &self.ballots, units::SHORT),
        ]
    }

    /// Approves an import. Its chunks can be loaded once enough officers have.
    pub fn begin_import(&self, plan: &ImportPlan) -> Call {
        self.begin(&plan.action())
    }

    pub(crate) fn begin(&self, import: &RegisterAction) -> Call {
        call(self.register, "propose", import, units::PROPOSAL)
    }

    /// The short calls that load the rest of an import. Those that remove members come first, and
    /// must succeed before the others are sent. Otherwise any order will do, and so will repeats.
    pub fn chunks<'a>(&self, plan: &'a ImportPlan) -> impl Iterator<Item = Call> + use<'a> {
        let treasury = *self;
        plan.removals().chain(plan.additions()).map(move |chunk| treasury.load(&chunk))
    }

    /// Loads one chunk.
    pub fn load(&self, chunk: &Chunk) -> Call {
        call(self.register, "load", chunk, chunk_units(&chunk.changes))
    }

    /// Shows the other officers a piece of the import with this root, or removes it if it is empty.
    pub fn publish(&self, root: Digest, index: u32, piece: &[u8]) -> Call {
        call(self.register, "publish", &(root, index, piece), units::PIECE)
    }

    /// Approves paying out what was sent to the register and the ballots.
    pub fn recover(&self, recovery: Recovery) -> Call {
        call(self.register, "propose", &RegisterAction::Recover(recovery), units::PROPOSAL)
    }

    /// Pays out the ballots' part of a recovery that has been approved.
    pub fn recover_from_ballots(&self) -> Call {
        call(self.ballots, "recover", &(), units::SHORT)
    }

    /// Approves a few changes to the members.
    pub fn amend(&self, changes: &[Change]) -> Call {
        self.propose_to_register(&RegisterAction::Amend(changes.into()))
    }

    /// Approves any action of the register.
    pub fn propose_to_register(&self, action: &RegisterAction) -> Call {
        call(self.register, "propose", action, units::register_action(action))
    }

    /// Takes an action as a registrar, with no approval. It needs a basis too.
    pub fn enter(&self, action: &RegisterAction) -> Call {
        call(self.register, "enter", action, units::register_action(action))
    }

    /// Uploads a piece of a batch.
    pub fn upload(&self, piece: &Piece) -> Call {
        call(self.register, "upload", piece, units::PROPOSAL)
    }

    /// Approves new officers.
    pub fn set_officers(&self, officers: &Officers) -> Call {
        let action = RegisterAction::SetOfficers(officers.clone());
        call(self.register, "propose", &action, units::PROPOSAL)
    }

    /// Approves an order. `members` is the size of the register, which sets the units.
    pub fn pay(&self, order: &Order, members: u64) -> Call {
        call(self.fund, "propose", order, units::order(order, members))
    }

    /// Begins the upload of the list that `order` pays.
    pub fn begin_list(&self, order: &Order) -> Call {
        call(self.fund, "begin_list", order, units::PROPOSAL)
    }

    /// Uploads a chunk of it, which has this many `rows`.
    pub fn load_list(&self, order: &Order, chunk: &ListChunk, rows: usize) -> Call {
        let max_units = units::LIST_CHUNK + Units(rows as u64 * units::PER_UPLOADED_ROW);
        call(self.fund, "load_list", &(order, chunk), max_units)
    }

    /// Removes a list that is neither paid nor proposed.
    pub fn discard_list(&self, Upload { order, chunks, .. }: &Upload) -> Call {
        call(self.fund, "discard_list", order, units::PROPOSAL + Units(20 * u64::from(*chunks)))
    }

    /// The same with a title for people to read. Only that of the order's first approval is kept.
    pub fn pay_titled(&self, order: &Order, title: &str, members: u64) -> Call {
        let (method, input) = ("propose_titled".into(), encode(&(order, title)));
        Call { method, input, ..self.pay(order, members) }
    }

    /// Proposes an order, and so fixes its record date, without approving it. It needs a basis too.
    pub fn propose_only(&self, order: &Order, title: Option<&str>) -> Call {
        call(self.fund, "propose_only", &(order, title), units::PROPOSAL)
    }

    /// The calls that keep the register, which has this `revision`, as the record date `id`. Each must end
    /// before the next is sent.
    pub fn keep_record_date(&self, id: &str, revision: u64) -> [Call; 3] {
        let keep = |contract| call(contract, "keep_register", &revision, units::SHORT);
        let name = call(self.register, "name_record_date", &(id, revision), units::SHORT);
        [keep(self.fund), keep(self.ballots), name]
    }

    /// Proposes an order that goes by the record date named `record`, without approving it. It needs a basis too.
    pub fn propose_dated(&self, order: &Order, title: Option<&str>, record: &str) -> Call {
        call(self.fund, "propose_dated", &(order, title, record), units::PROPOSAL)
    }

    /// The same for the opening of a ballot.
    pub fn propose_dated_ballot(&self, action: &BallotAction, record: &str) -> Call {
        call(
            self.ballots,
            "propose_dated",
            &(action, record),
            self.propose_to_ballots(action).max_units,
        )
    }

    /// Approves a dividend, in which the members share `amount`.
    pub fn dividend(&self, id: &str, amount: Amount, members: u64) -> Call {
        self.pay(&Order { id: id.into(), kind: PaymentKind::Dividend, amount }, members)
    }

    /// Approves a grant of the same amount to every member.
    pub fn grant(&self, id: &str, each: Amount, members: u64) -> Call {
        self.pay(&Order { id: id.into(), kind: PaymentKind::Grant, amount: each }, members)
    }

    /// Approves a withdrawal.
    pub fn withdraw(&self, id: &str, to: Address, amount: Amount) -> Call {
        self.pay(&Order { id: id.into(), kind: PaymentKind::Withdrawal { to }, amount }, 0)
    }

    /// Approves the opening of a ballot.
    pub fn open_ballot(&self, id: &str, question: &Question) -> Call {
        self.propose_to_ballots(&BallotAction::Open { id: id.into(), question: question.clone() })
    }

    /// Approves any action of the ballots.
    pub fn propose_to_ballots(&self, action: &BallotAction) -> Call {
        call(self.ballots, "propose", action, units::OPENING)
    }

    /// As [`Self::cast_vote`], for the choices with these rising indexes. None is an abstention.
    pub fn cast_marks(&self, ballot: &str, marks: &[u16], replaces: &[u64]) -> Call {
        call(self.ballots, "cast_marks", &(ballot, marks, replaces), units::VOTE)
    }

    /// A member's vote for the choice with this index. It `replaces` only the votes with these nonces,
    /// which [`SeenVotes`](crate::SeenVotes) gives.
    pub fn cast_vote(&self, ballot: &str, choice: u8, replaces: &[u64]) -> Call {
        call(self.ballots, "cast_vote", &(ballot, choice, replaces), units::VOTE)
    }

    /// A member's first vote. It fails if one of that key stands.
    pub fn vote(&self, ballot: &str, choice: u8) -> Call {
        call(self.ballots, "vote", &(ballot, choice), units::VOTE)
    }

    /// Approves the closing of a ballot that has no deadline.
    pub fn close_ballot(&self, id: &str) -> Call {
        call(self.ballots, "propose", &BallotAction::Close { id: id.into() }, units::PROPOSAL)
    }

    /// Tallies a closed ballot, on which `members` could vote.
    pub fn tally(&self, id: &str, members: u64) -> Call {
        call(self.ballots, "tally", &id, units::tally(members))
    }

    /// Approves a pending proposal. If it is a payout, `members` is the size of the register.
    pub fn approve(&self, part: Part, proposal: ProposalId, members: u64) -> Call {
        let max_units = match part {
            Part::Fund => units::payout(members),
            Part::Register => units::amendment(MAX_AMENDMENTS),
            Part::Ballots => units::OPENING,
        };
        call(self.address_of(part), "approve", &proposal, max_units)
    }

    /// Takes back the sender's approval of a pending proposal.
    pub fn revoke(&self, part: Part, proposal: ProposalId) -> Call {
        call(self.address_of(part), "revoke", &proposal, units::PROPOSAL)
    }

    /// Takes back every approval of a proposal that the sender has signed, even one that arrives
    /// later. Its output says whether one was recorded.
    pub fn revoke_all(&self, part: Part, proposal: ProposalId) -> Call {
        call(self.address_of(part), "revoke_all", &proposal, units::PROPOSAL)
    }

    /// Voids every approval for the register that the sender has signed and that has not run yet.
    pub fn void_earlier(&self) -> Call {
        call(self.register, "void_earlier", &(), units::SHORT)
    }

    /// One of the three addresses.
    pub fn address_of(&self, part: Part) -> Address {
        match part {
            Part::Fund => self.fund,
            Part::Register => self.register,
            Part::Ballots => self.ballots,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_released_modules_are_those_that_rules_4_and_later_install() {
        let folder = concat!(env!("CARGO_MANIFEST_DIR"), "/../ledger/src/migrate");
        for (at, (part, hash)) in RELEASED.into_iter().enumerate() {
            let file = format!("to_rules_{}/{part:?}.wasm", 4 + at / 3).to_lowercase();
            let code = std::fs::read(format!("{folder}/{file}")).unwrap();
            assert_eq!(Hash::of(&code).to_string(), hash, "{file}");
        }
    }
}
