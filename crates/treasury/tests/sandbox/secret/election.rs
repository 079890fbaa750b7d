//! One meeting and one secret ballot on the sandbox, taken through the calls that the commands send.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::path::PathBuf;

use marrowgate_client::api::{Bytes, EntryProof};
use marrowgate_treasury::secret::*;
use marrowgate_treasury::{
    Ballot, BallotAction, BallotDetails, BallotResult, BallotRules, Count, LastVote, Member,
    Question, RegisterAction, SlatePlan, Standing, Summary, Tally, Treasury, Who, units,
};
use marrowgate_types::{
    Address, BlockHash, BlockRef, Call, Certificate, ChainId, Hash, Phase, SecretKey, encode,
};

use crate::chain::*;

pub(super) const MEETING: &str = "agm";
pub(super) const ID: &str = "board";
pub(super) const BY_MEMBER: BallotRules = BallotRules { by_shares: false, ..BallotRules::PLAIN };

fn key_of(trustee: usize) -> SecretKey {
    SecretKey::from_seed([trustee as u8; 32])
}

pub(super) fn trustee(at: usize) -> Address {
    key_of(at).address()
}

/// A record in memory.
#[derive(Clone)]
pub(super) struct Record {
    pub(super) head: Head,
    pub(super) anchors: Anchors,
    pub(super) votes: Vec<RecordedVote>,
}

impl Record {
    pub(super) fn check(&self) -> Result<Verified, BadRecord> {
        let mut checker = Checker::new(self.head.clone(), &self.anchors)?;
        checker.add(&self.votes)?;
        checker.finish()
    }
}

pub(super) struct Election {
    pub(super) chain: Chain,
    pub(super) rules: BallotRules,
    /// What the trustees state.
    pub(super) known_affected: Option<u64>,
    /// Whether a restart has declared a loss since the key was made.
    pub(super) has_ended: bool,
    names: Vec<String>,
    folder: tempfile::TempDir,
    seeds: Cell<u64>,
    /// Stands for the blocks, which have every vote that was sent.
    sent: BTreeMap<Hash, Vec<u8>>,
}

impl Election {
    /// Appoints the trustees.
    pub(super) fn on(mut chain: Chain, trustees: usize, threshold: u8) -> Self {
        let panel =
            Panel { id: MEETING.into(), trustees: (0..trustees).map(trustee).collect(), threshold };
        panel
            .trustees
            .iter()
            .for_each(|&it| chain.sandbox.fund(it, marrowgate_types::Amount(1 << 40)));
        chain.done::<Summary>(
            ANN,
            chain.treasury.propose_to_register(&RegisterAction::AppointTrustees(panel)),
        );
        let (names, seeds, sent) = Default::default();
        Self {
            chain,
            rules: BY_MEMBER,
            known_affected: None,
            has_ended: false,
            names,
            folder: tempfile::tempdir().unwrap(),
            seeds,
            sent,
        }
    }

    pub(super) fn appointed(all: &[Member], trustees: usize, threshold: u8) -> Self {
        let mut chain = Chain::with(all);
        all.iter().for_each(|it| chain.sandbox.fund(it.address, marrowgate_types::Amount(1 << 40)));
        Self::on(chain, trustees, threshold)
    }

    pub(super) fn with_key(all: &[Member], trustees: usize, threshold: u8) -> Self {
        Self::appointed(all, trustees, threshold).made_key()
    }

    pub(super) fn made_key(mut self) -> Self {
        let trustees = self.meeting().panel.trustees.len();
        (0..3 * trustees).for_each(|turn| assert!(self.take_turn(turn % trustees)));
        self
    }

    /// Two of four members say yes and one no, and three of five trustees are needed.
    pub(super) fn tallied_motion() -> Self {
        let all = members(4, 8);
        let mut it = Self::with_key(&all, 5, 3);
        it.open(2, BY_MEMBER, 1);
        for (voter, mark) in [(0, 1), (0, 0), (1, 0), (2, 1)] {
            it.vote(all[voter].address, &[mark]);
        }
        it.close_and_tally();
        it
    }

    fn view<T: borsh::BorshDeserialize>(
        &self,
        method: &str,
        input: impl borsh::BorshSerialize,
    ) -> T {
        self.chain.view::<Option<T>>(self.chain.treasury.ballots, method, input).unwrap()
    }

    pub(super) fn meeting(&self) -> Meeting {
        self.view("meeting", MEETING)
    }

    pub(super) fn sealed(&self) -> SealedTally {
        self.view("sealed", ID)
    }

    fn place(&self) -> (ChainId, Treasury) {
        (self.chain.sandbox.state().ledger().genesis().chain(), self.chain.treasury)
    }

    pub(super) fn file_of(&self, at: usize) -> PathBuf {
        self.folder.path().join(at.to_string())
    }

    /// As a new run of their command has them.
    pub(super) fn trustee(&self, at: usize) -> Result<Trustee, SecretError> {
        let open = |_: &str, may_create| TrusteeFile::open(&self.file_of(at), may_create);
        Trustee::new(self.place(), &self.meeting(), &key_of(at), open)
    }

    pub(super) fn next_post(&self, at: usize) -> Option<Call> {
        self.trustee(at).unwrap().next_post(&self.meeting()).unwrap().map(|it| it.1)
    }

    /// Says whether they had something to post.
    pub(super) fn take_turn(&mut self, at: usize) -> bool {
        self.next_post(at).map(|call| self.chain.run::<()>(trustee(at), call)).is_some()
    }

    /// The proposal of the ballot. More than five choices are uploaded as a slate.
    pub(super) fn opening(
        &mut self,
        choices: usize,
        mut rules: BallotRules,
        vote_unit: u64,
    ) -> Call {
        self.names = (0..choices).map(|at| format!("Name {at}")).collect();
        let mut question = Question { choices: self.names.clone(), ..yes_or_no(None) };
        if choices > 5 {
            let plan = SlatePlan::new(&self.names);
            self.chain.run_all(plan.calls(self.chain.treasury).map(|call| (ANN, call)));
            (rules.slate, question.choices) = (Some(plan.slate()), Vec::new());
        }
        self.rules = rules;
        let secrecy = Secrecy { meeting: MEETING.into(), vote_unit };
        self.chain.treasury.propose_to_ballots(&BallotAction::OpenSecret {
            id: ID.into(),
            question,
            rules,
            secrecy,
        })
    }

    pub(super) fn open(&mut self, choices: usize, rules: BallotRules, vote_unit: u64) {
        let opening = self.opening(choices, rules, vote_unit);
        self.chain.done::<Ballot>(ANN, opening);
    }

    pub(super) fn seal(&self, key: Address, marks: &[u16]) -> SealedVote {
        let row = self.view::<Standing>("standing", (ID, Who::Address(key))).member.address;
        let seed = Hash::of(&encode(&self.seeds.replace(self.seeds.get() + 1))).0;
        SealedVote::new(
            (&self.view("secret", ID), &self.rules, self.names.len()),
            row,
            marks,
            &seed,
        )
        .unwrap()
    }

    /// Votes, or changes a vote.
    #[track_caller]
    pub(super) fn vote(&mut self, key: Address, marks: &[u16]) {
        let (vote, treasury) = (self.seal(key, marks), self.chain.treasury);
        let last: Option<LastVote> =
            self.chain.view(treasury.ballots, "last_vote", (ID, Who::Address(key)));
        let call = treasury.cast_secret(ID, &vote, &Vec::from_iter(last.map(|it| it.nonce)));
        self.chain.run_all([(key, call)]);
        self.sent.insert(vote.tracker(), vote.bytes().into());
    }

    pub(super) fn close(&mut self) {
        self.chain.done::<Ballot>(ANN, self.chain.treasury.close_ballot(ID));
    }

    pub(super) fn tally_call(&self) -> Call {
        let members = self.view::<Ballot>("ballot", ID).members;
        let max_units = units::secret_tally(&self.rules, self.names.len(), members)
            + units::corrected_votes(self.chain.view(
                self.chain.treasury.ballots,
                "corrections",
                ID,
            ));
        Call { max_units, ..self.chain.treasury.tally(ID, 0) }
    }

    pub(super) fn close_and_tally(&mut self) {
        self.close();
        self.chain.run::<Tally>(ANN, self.tally_call());
    }

    fn shares(&self) -> Vec<Vec<[u8; 32]>> {
        self.sealed().decrypted_by.iter().map(|at| self.view("shares", (ID, at))).collect()
    }

    /// The sandbox has no producers, so nobody has signed the certificate.
    fn proof(&self, contract: Address, key: &[u8]) -> EntryProof {
        let state = self.chain.sandbox.state();
        let (height, state_root, round) =
            (state.height(), state.root(), marrowgate_types::Round::first_of(0));
        let block = BlockRef { round, height, hash: BlockHash::ZERO, state_root };
        let certificate: Certificate =
            borsh::from_slice(&encode(&(Phase::Finalize, block, 0u32))).unwrap();
        let proof = Bytes(encode(&state.prove_entry(contract, key).unwrap()));
        EntryProof { height, certificate, proof, handovers: Vec::new() }
    }

    pub(super) fn record(&self) -> Record {
        let ((chain, Treasury { fund, ballots, .. }), meeting) = (self.place(), self.meeting());
        let Ballot { id, question, members, total_shares, .. } = self.view("ballot", ID);
        let (secrecy, roll) = (
            self.view::<SecretBallot>("secret", ID).secrecy,
            Count { members, shares: total_shares },
        );
        let head = Head {
            chain,
            treasury: fund,
            ballots,
            opening: Opening { id, question, rules: self.rules, secrecy, roll },
            candidates: self.rules.slate.map_or(Vec::new(), |_| self.names.clone()),
            commitments: meeting.posts(Round::Commit).into(),
            panel: meeting.panel,
            shares: self.shares(),
        };
        let tally = self.proof(ballots, format!("({ID}").as_bytes());
        let cast: Vec<(Address, CastVote)> =
            self.chain.view(ballots, "cast_votes", (ID, None::<Address>));
        let whole = |(row, vote): (Address, CastVote)| RecordedVote {
            row,
            shares: vote.shares,
            bytes: self.sent[&Hash(vote.tracker)].clone(),
        };
        Record {
            head,
            anchors: Anchors { treasury: self.proof(fund, b"b"), tally },
            votes: cast.into_iter().map(whole).collect(),
        }
    }

    /// A vote that was sent, and is not in the record.
    pub(super) fn replaced_vote(&self) -> Vec<u8> {
        let votes = self.record().votes;
        self.sent.values().find(|bytes| votes.iter().all(|it| it.bytes != **bytes)).unwrap().clone()
    }

    pub(super) fn shares_call(&self, at: usize) -> Result<Call, SecretError> {
        let origin = Origin { signed_as: self.place().0, has_ended: self.has_ended };
        self.trustee(at)?.shares_call(
            (&self.meeting(), origin),
            &self.record().check()?,
            self.known_affected,
        )
    }

    pub(super) fn decrypt(&mut self, at: usize) {
        self.chain.run::<()>(trustee(at), self.shares_call(at).unwrap());
    }

    pub(super) fn totals_call(&self) -> Call {
        totals_call(self.place(), &self.meeting(), (ID, &self.sealed()), &self.shares()).unwrap()
    }

    /// What the contract states.
    pub(super) fn result(&self) -> Option<(Tally, BallotResult)> {
        let ballots = self.chain.treasury.ballots;
        let counts: Option<Tally> = self.chain.view(ballots, "counts", ID);
        counts.zip(self.chain.view::<BallotDetails>(ballots, "details", ID).result)
    }
}
