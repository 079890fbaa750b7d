//! A ballot's rules, stage and result, for people and for programs.

use anyhow::Context;
use marrowgate_client::api::Level;
use marrowgate_treasury::{
    Ballot, BallotAction, BallotDetails, BallotResult, BallotRules, Count, Quorum, Reader, Tally,
};
use marrowgate_types::Timestamp;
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
}

impl Poll {
    pub(super) async fn find(reader: &Reader, id: &str) -> anyhow::Result<Self> {
        let (ballot, details, closes_ms) =
            tokio::join!(reader.ballot(id), reader.details(id), reader.deadline(id));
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
        Ok(Self { ballot, details, choices, closes_ms, is_over })
    }

    /// How far it has come, in a few words.
    pub(super) fn stage(&self) -> String {
        match &self.details {
            BallotDetails { withdrawn: true, .. } => "withdrawn".into(),
            BallotDetails { result: Some(_), .. } => "tallied".into(),
            _ if self.is_over => "closed, and not tallied yet".into(),
            _ => format!("takes votes until {}", deadline(self.closes_ms)),
        }
    }

    pub(super) fn names(&self, marks: &[u16]) -> Vec<&str> {
        marks.iter().filter_map(|&at| self.choices.get(usize::from(at))).map(|it| &**it).collect()
    }

    pub(super) async fn describe(&self, reader: &Reader) -> anyhow::Result<Notes> {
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
        match details.result.as_ref().zip(reader.counts(&ballot.id).await?) {
            Some((result, tally)) => {
                self.add_tally(&tally, &mut notes);
                self.add_result(result, &mut notes);
            }
            None => _ = notes.text.add_each("choice", choices),
        }
        Ok(notes)
    }

    fn add_tally(&self, Tally { shares, voters }: &Tally, notes: &mut Notes) {
        let counts = voters.iter().zip(shares).map(|(&members, &shares)| Count { members, shares });
        let (mut rows, rules) =
            (Vec::from_iter(self.choices.iter().zip(counts)), self.details.rules);
        let in_json = rows.iter().map(|(choice, Count { members, shares })| {
            json!({ "choice": choice, "shares": shares.to_string(), "voters": members })
        });
        notes.json.insert("tally".into(), in_json.collect());
        if rules.slate.is_some() {
            rows.sort_by_key(|(_, count)| std::cmp::Reverse(rules.weight(*count)));
        }
        for (choice, Count { members, shares }) in rows {
            let votes = if rules.by_shares {
                format!("{shares} shares (voters: {members})")
            } else {
                format!("{members} vote{}", if members == 1 { "" } else { "s" })
            };
            notes.text.add("result", format_args!("{choice}: {votes}"));
        }
    }

    fn add_result(&self, result: &BallotResult, notes: &mut Notes) {
        for (name, Count { members, shares }) in
            [("turnout", result.turnout), ("abstained", result.abstained)]
        {
            let all = self.ballot.members;
            notes.text.add(name, format_args!("{members} of {all} members, with {shares} shares"));
            notes
                .json
                .insert(name.into(), json!({ "members": members, "shares": shares.to_string() }));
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
        BallotAction::OpenWith { id, question, rules } => (id, question, rules),
        BallotAction::Close { id } => return format!("close ballot {id:?}"),
        BallotAction::Withdraw { id } => return format!("withdraw ballot {id:?}, with no result"),
    };
    let choices = rules.slate.map_or_else(
        || format!("{:?}", question.choices),
        |slate| format!("among {} candidates", slate.candidates),
    );
    let (text, until) = (&question.text, deadline(question.closes_ms));
    let words = format!("open ballot {id:?}: {text:?} {choices}, until {until}");
    if *rules == BallotRules::PLAIN { words } else { format!("{words}; {}", rules_in_words(rules)) }
}
