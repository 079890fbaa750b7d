//! What a treasury command prints.

use marrowgate_treasury::{Decision, RecordDate};
use marrowgate_types::{Address, Amount, Timestamp};
use serde_json::{Map, Value, json};

use crate::Global;
use crate::long_json::LongJson;
use crate::show::{self, Fields};

/// What a command has to say, for people and for programs.
#[derive(Default)]
pub(super) struct Notes {
    pub(super) text: Fields,
    pub(super) json: Map<String, Value>,
    pub(super) long_json: LongJson,
}

impl Notes {
    /// A fact that reads the same in text and in JSON.
    pub(super) fn add(&mut self, name: &'static str, value: impl Into<Value>) -> &mut Self {
        let value = value.into();
        self.text.add(name, value.as_str().map_or_else(|| value.to_string(), str::to_owned));
        self.json.insert(name.into(), value);
        self
    }

    /// Money: coins in text, base units in JSON.
    pub(super) fn add_money(
        &mut self,
        name: &'static str,
        amount: Amount,
        decimals: u8,
    ) -> &mut Self {
        self.text.add(name, amount.to_coins(decimals));
        self.json.insert(name.into(), json!(amount));
        self
    }

    /// The moment whose members and shares a proposal goes by.
    pub(super) fn add_record_date(&mut self, record: RecordDate) -> &mut Self {
        let RecordDate { time_ms, members, total_shares, .. } = record;
        let time = show::time(Timestamp(time_ms));
        let words = format!("{time}, when {members} members had {total_shares} shares");
        self.text.add("record date", words);
        self.json.insert("record_ms".into(), time_ms.into());
        self
    }

    /// Notes whether an action was taken, and returns its result if so.
    pub(super) fn add_decision<T>(
        &mut self,
        decision: Decision<T>,
        treasury: Address,
    ) -> Option<T> {
        let (name, text, result) = match decision {
            Decision::Done(result) => ("done", "done".into(), Some(result)),
            Decision::AlreadyDone(result) => {
                ("already_done", "done before; this changed nothing".into(), Some(result))
            }
            Decision::Pending { proposal, approvals, threshold } => {
                let proposal = hex::encode(proposal);
                let text = format!(
                    "NOT done yet: the other officers run `marrowgate treasury approve {treasury} \
                     {proposal}`"
                );
                self.add("proposal", proposal)
                    .add("approvals", approvals)
                    .add("threshold", threshold);
                ("pending", text, None)
            }
        };
        self.text.add("decision", text);
        self.json.insert("decision".into(), name.into());
        result
    }

    pub(super) fn append(&mut self, more: Self) {
        self.text.append(more.text);
        self.json.extend(more.json);
        self.long_json.append(more.long_json);
    }

    pub(super) fn print(&self, global: &Global) -> anyhow::Result<()> {
        global.print_long(&self.json, &self.long_json, &self.text)
    }
}

/// Whether to speak of units, tips and blocks too.
pub(super) fn is_verbose(global: &Global) -> bool {
    global.is_verbose.get() == Some(&true)
}
