//! A ballot's rules, stage and result, for people and for programs.

use anyhow::Context;
use marrowgate_client::api::Level;
use marrowgate_treasury::secret::{
    Opening, Panel, SealedTally, Secrecy, SecretBallot, Verified, could_have_turned, withheld,
};
use marrowgate_treasury::{
    Ballot, BallotAction, BallotDetails, BallotResult, BallotRules, Count, Quorum, Reader, Tally,
};
use marrowgate_types::{Hash, Timestamp};
use serde_json::json;

use super::notes::Notes;
use super::pay::percent;
use crate::show;

/// All that the treasury holds on a ballot, but for the votes.
pub(super) struct Poll {
    pub(super) ballot: Ballot,
    pub(super) details: BallotDetails,
    pub(super) choices: Vec<String>,
    /// Halts may have moved it from the question's.
    closes_ms: Option<u64>,
    pub(super) is_over: bool,
    pub(super) secret: Option<Secret>,
}

/// What a secret ballot has beside that.
pub(super) struct Secret {
    pub(super) ballot: SecretBallot,
    /// Its trustees and its sums, once it is tallied.
    tally: Option<(Panel, SealedTally)>,
}

impl Secret {
    async fn find(reader: &Reader, id: &str) -> anyhow::Result<Option<Self>> {
        let Some(ballot) = reader.secret(id).await? else { return Ok(None) };
        let tally = match reader.sealed(id).await? {
            Some(sealed) => Some((reader.meeting(&ballot.secrecy.meeting).await?.panel, sealed)),
            None => None,
        };
        Ok(Some(Self { ballot, tally }))
    }

    fn describe(&self, notes: &mut Notes) {
        notes.text.add("secret", secrecy_in_words(&self.ballot.secrecy));
        notes.json.insert("meeting".into(), json!(self.ballot.secrecy.meeting));
        notes.json.insert("vote_unit".into(), self.ballot.secrecy.vote_unit.to_string().into());
        if let Some((panel, sealed)) = &self.tally {
            let by =
                sealed.decrypted_by.iter().filter_map(|&at| panel.trustees.get(usize::from(at)));
            notes.text.add_each("decrypted by", by.clone());
            notes.json.insert("decrypted_by".into(), json!(Vec::from_iter(by)));
            notes.json.insert("trustees_needed".into(), panel.threshold.into());
            let replaced = format!(
                "{} of the votes were cast with a key that the board gave, or from an account for which it has approved one",
                sealed.replaced
            );
            notes.text.add_each("new keys", (sealed.replaced > 0).then_some(replaced));
            notes.json.insert("replaced".into(), sealed.replaced.into());
            notes.add("votes", sealed.turnout.members);
            notes.add("fingerprint", Hash(sealed.statement()).to_string());
        }
    }
}

impl Poll {
    pub(super) async fn find(reader: &Reader, id: &str) -> anyhow::Result<Self> {
        let (ballot, details, closes_ms, secret) = tokio::join!(
            reader.ballot(id),
            reader.details(id),
            reader.deadline(id),
            Secret::find(reader, id)
        );
        let ballot = ballot?.with_context(|| format!("the treasury has no ballot {id:?}"))?;
        let (details, mut closes_ms) = (details?, closes_ms?);
        let choices = reader.choices(&ballot.question, &details.rules).await?;
        let mut is_over = ballot.closed;
        if let Some(ms) = closes_ms.filter(|_| !is_over)
            && let Some(tip) = reader.client().status().await?.confirmed.filter(|it| it.time.0 > ms)
        {
            // A halt that the reader's state does not have yet may have moved the deadline.
            let latest = Reader::new(&reader.client().at(Level::Confirmed), reader.treasury());
            closes_ms = latest.deadline(id).await?.or(closes_ms);
            is_over = closes_ms < Some(tip.time.0);
        }
        Ok(Self { ballot, details, choices, closes_ms, is_over, secret: secret? })
    }

    /// As far as a record tells, which has neither its height nor any halt.
    pub(super) fn of_record(record: &Verified) -> Self {
        let Opening { id, question, rules, roll, .. } = record.head().opening.clone();
        let (closes_ms, members, total_shares) = (question.closes_ms, roll.members, roll.shares);
        let ballot =
            Ballot { id, question, height: 0, members, total_shares, closed: true, tally: None };
        let details =
            BallotDetails { rules, withdrawn: false, result: record.outcome().map(|it| it.1) };
        let tally = Some((record.head().panel.clone(), record.sealed().clone()));
        let secret = Some(Secret { ballot: record.secret().clone(), tally });
        Self { ballot, details, choices: record.choices().into(), closes_ms, is_over: true, secret }
    }

    fn sealed(&self) -> Option<&SealedTally> {
        self.secret.as_ref()?.tally.as_ref().map(|it| &it.1)
    }

    fn roll(&self) -> Count {
        Count { members: self.ballot.members, shares: self.ballot.total_shares }
    }

    /// How far it has come, in a few words.
    pub(super) fn stage(&self) -> String {
        match &self.details {
            BallotDetails { withdrawn: true, .. } => "withdrawn".into(),
            BallotDetails { result: Some(_), .. } => "tallied".into(),
            _ if let Some(why) = self.sealed().and_then(|it| withheld(&self.details.rules, self.roll(), it)) => {
                format!("ended with no result, and stays sealed: {why}")
            }
            _ if let Some(Secret { tally: Some((panel, sealed)), .. }) = &self.secret => {
                match usize::from(panel.threshold).saturating_sub(sealed.decrypted_by.len()) {
                    0 => "added up and decrypted: any trustee must run `trustee decrypt` again, to state the totals".into(),
                    more => format!("added up, and still sealed: {more} more of the trustees must run `trustee decrypt`"),
                }
            }
            _ if self.is_over => "closed, and not tallied yet".into(),
            _ => format!("takes votes until {}", deadline(self.closes_ms)),
        }
    }

    pub(super) fn names(&self, marks: &[u16]) -> Vec<&str> {
        marks.iter().filter_map(|&at| self.choices.get(usize::from(at))).map(|it| &**it).collect()
    }

    pub(super) async fn describe(&self, reader: &Reader) -> anyhow::Result<Notes> {
        let (counts, struck) =
            tokio::join!(reader.counts(&self.ballot.id), reader.struck(&self.ballot.id));
        Ok(self.facts(counts?, struck?))
    }

    pub(super) fn facts(&self, counts: Option<Tally>, struck: u64) -> Notes {
        let (Self { ballot, details, choices, closes_ms, .. }, mut notes) =
            (self, Notes::default());
        notes.add("ballot", &*ballot.id).add("question", &*ballot.question.text);
        notes.add("rules", rules_in_words(&details.rules)).add("stage", self.stage());
        let moved_ms = closes_ms.zip(ballot.question.closes_ms).map_or(0, |(now, set)| now - set);
        if moved_ms > 0 {
            let (set, now) = (deadline(ballot.question.closes_ms), deadline(*closes_ms));
            let by = show::duration(moved_ms);
            let moved =
                format!("{set} fell in a halt of the chain, so it was moved by {by} to {now}");
            notes.text.add("deadline", moved);
        }
        notes.add("members", ballot.members).add("total_shares", ballot.total_shares.to_string());
        notes.json.extend([
            ("closes_ms".into(), json!(closes_ms)),
            ("deadline_moved_ms".into(), moved_ms.into()),
            ("choices".into(), json!(choices)),
            ("seats".into(), details.rules.seats.into()),
            ("by_shares".into(), details.rules.by_shares.into()),
        ]);
        notes.json.insert("secret".into(), self.secret.is_some().into());
        self.secret.iter().for_each(|it| it.describe(&mut notes));
        let why = "of the votes that were cast, because the board corrected their members' keys";
        notes.text.add_each("struck out", (struck > 0).then(|| format!("{struck} {why}")));
        notes.json.insert("struck".into(), struck.into());
        match details.result.as_ref().zip(counts) {
            Some((result, tally)) => {
                self.add_tally(&tally, &mut notes);
                self.add_result(result, &mut notes);
                if let Some(sealed) = self.sealed() {
                    let could = could_have_turned(&details.rules, self.roll(), sealed);
                    let warning = "the votes with new keys may have decided this result";
                    notes.text.add_each("warning", could.then_some(warning));
                    notes.json.insert("replaced_could_decide".into(), could.into());
                }
            }
            None => _ = notes.text.add_each("choice", choices),
        }
        notes
    }

    /// Whether the members and the shares behind a choice are known. A secret ballot tells only one, and
    /// a gateway gives 0 for shares that do not count.
    fn known(&self) -> (bool, bool) {
        let (is_open, by_shares) = (self.secret.is_none(), self.details.rules.by_shares);
        let is_blank = |Count { members, shares }| members > 0 && shares == 0;
        let is_hidden = self.details.result.as_ref().is_some_and(|it| is_blank(it.turnout));
        (is_open || !by_shares, by_shares || is_open && !is_hidden)
    }

    fn add_tally(&self, Tally { shares, voters }: &Tally, notes: &mut Notes) {
        let counts = voters.iter().zip(shares).map(|(&members, &shares)| Count { members, shares });
        let (mut rows, rules) =
            (Vec::from_iter(self.choices.iter().zip(counts)), self.details.rules);
        let (has_members, has_shares) = self.known();
        let in_json = rows.iter().map(|(choice, Count { members, shares })| {
            let (shares, members) =
                (has_shares.then(|| shares.to_string()), has_members.then_some(members));
            json!({ "choice": choice, "shares": shares, "voters": members })
        });
        notes.json.insert("tally".into(), in_json.collect());
        if rules.slate.is_some() {
            rows.sort_by_key(|(_, count)| std::cmp::Reverse(rules.weight(*count)));
        }
        for (choice, Count { members, shares }) in rows {
            let votes = if !has_members {
                format!("{shares} shares")
            } else if rules.by_shares {
                format!("{shares} shares (voters: {members})")
            } else {
                format!("{members} vote{}", if members == 1 { "" } else { "s" })
            };
            notes.text.add("result", format_args!("{choice}: {votes}"));
        }
    }

    fn add_result(&self, result: &BallotResult, notes: &mut Notes) {
        // With several seats, the totals of a secret ballot do not tell who marked nothing.
        let of_abstained = if self.secret.is_some() && self.details.rules.seats > 1 {
            (false, false)
        } else {
            self.known()
        };
        for (name, count, (has_members, has_shares)) in [
            ("turnout", result.turnout, (true, self.known().1)),
            ("abstained", result.abstained, of_abstained),
        ] {
            let (members, shares) = (
                has_members.then_some(count.members),
                has_shares.then(|| count.shares.to_string()),
            );
            let of_all = members.map(|it| format!("{it} of {} members", self.ballot.members));
            let parts = Vec::from_iter(
                of_all.into_iter().chain(shares.as_ref().map(|it| format!("{it} shares"))),
            );
            notes.text.add_each(name, (!parts.is_empty()).then(|| parts.join(", with ")));
            notes.json.insert(name.into(), json!({ "members": members, "shares": shares }));
        }
        let (chosen, tied) = (self.names(&result.chosen), self.names(&result.tied));
        notes.text.add_each("chosen", &chosen).add_each("tied", &tied);
        let seats = usize::from(self.details.rules.seats);
        let outcome = match (&chosen[..], seats - chosen.len(), tied.len()) {
            _ if !result.has_quorum => "nothing is decided, because the quorum was not met".into(),
            ([], _, 0) => "nothing is decided, because no choice got a vote".into(),
            ([], 1, tied) => format!("nothing is decided, because {tied} choices are tied"),
            ([winner], 0, _) => format!("{winner:?} wins"),
            (_, 0, _) => format!("all {seats} seats are filled"),
            (_, open, 0) => format!("{open} of {seats} seats stay open: nobody else got a vote"),
            (_, open, tied) => format!("{tied} are tied for the last {open} of {seats} seats"),
        };
        notes.add("outcome", outcome).json.extend([
            ("has_quorum".into(), result.has_quorum.into()),
            ("chosen".into(), chosen.into()),
            ("tied".into(), tied.into()),
        ]);
    }
}

/// Until when a ballot takes votes.
fn deadline(closes_ms: Option<u64>) -> String {
    closes_ms.map_or("the officers close it".into(), |ms| show::time(Timestamp(ms)).to_string())
}

fn rules_in_words(BallotRules { by_shares, quorum, seats, .. }: &BallotRules) -> String {
    let (weights, all) = if *by_shares {
        ("votes by shares", "shares")
    } else {
        ("one member, one vote", "members")
    };
    let quorum = match *quorum {
        Quorum::Members(0) => "no quorum".into(),
        Quorum::Members(least) => format!("a quorum of {least} members"),
        Quorum::Ppm(ppm) => format!("a quorum of {} of the {all}", percent(ppm)),
    };
    let marks = if *seats == 1 { "one".into() } else { format!("up to {seats}") };
    format!("{weights}; choose {marks}; {quorum}")
}

/// A proposal in a few words.
pub(super) fn summarise(action: &BallotAction) -> String {
    let (id, question, rules) = match action {
        BallotAction::Open { id, question } => (id, question, &BallotRules::PLAIN),
        BallotAction::OpenWith { id, question, rules }
        | BallotAction::OpenSecret { id, question, rules, .. } => (id, question, rules),
        BallotAction::Close { id } => return format!("close ballot {id:?}"),
        BallotAction::Withdraw { id } => return format!("withdraw ballot {id:?}, with no result"),
    };
    let choices = rules.slate.map_or_else(
        || format!("{:?}", question.choices),
        |slate| format!("among {} candidates", slate.candidates),
    );
    let (text, until) = (&question.text, deadline(question.closes_ms));
    let words = format!("open ballot {id:?}: {text:?} {choices}, until {until}");
    match action {
        BallotAction::OpenSecret { secrecy, .. } => {
            format!("{words}; {}; secret: {}", rules_in_words(rules), secrecy_in_words(secrecy))
        }
        _ if *rules == BallotRules::PLAIN => words,
        _ => format!("{words}; {}", rules_in_words(rules)),
    }
}

fn secrecy_in_words(Secrecy { meeting, vote_unit }: &Secrecy) -> String {
    let words = format!("the trustees of {meeting:?} decrypt only the totals");
    if *vote_unit > 1 {
        format!("{words}, and shares count in whole lots of {vote_unit}")
    } else {
        words
    }
}
