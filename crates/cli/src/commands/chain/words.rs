//! A chain's terms and the changes to them, in words.

use std::fmt::{self, Display};

use marrowgate_client::api::{ChainInfo, DecidedChange, ProposalInfo};
use marrowgate_types::{Address, Change, Hash, Params, ProducerId, Rules};
use serde_json::{Map, Value};

use crate::show::printable;

const FEWER_THAN_FOUR: &str =
    ". With fewer than four, one that lies or is away can be enough to fork or stop finality";

/// What a change would do to a chain, as the rest of a sentence that begins "proposing to".
pub(super) struct Words<'a>(pub(super) &'a ChainInfo, pub(super) &'a Change);

fn fields(params: &Params) -> Map<String, Value> {
    match serde_json::to_value(params) {
        Ok(Value::Object(fields)) => fields,
        _ => unreachable!("the parameters are a JSON object"),
    }
}

fn plain(value: &Value) -> String {
    match value {
        Value::Null => "the default".into(),
        Value::String(text) => text.clone(),
        other => other.to_string(),
    }
}

fn name_of(chain: &ChainInfo, key: Address) -> String {
    let seat = chain.producers.iter().find(|seat| seat.key == key);
    seat.map_or_else(|| key.to_string(), |seat| format!("{} ({key})", printable(&seat.name)))
}

impl Display for Words<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (chain, size) = (self.0, self.0.producers.len());
        match self.1 {
            Change::AddProducer(it) => {
                let name = printable(&it.name);
                write!(f, "give a seat to {name} ({}), which makes {} producers", it.key, size + 1)
            }
            &Change::RemoveProducer(key) => {
                let left = size.saturating_sub(1);
                write!(
                    f,
                    "take the seat of {}, which leaves {left} producers",
                    name_of(chain, key)
                )?;
                f.write_str(if left < 4 { FEWER_THAN_FOUR } else { "" })
            }
            Change::Params(params) => {
                let (old, new) = (fields(&chain.params), fields(params));
                let changed = new.iter().filter(|(name, value)| old[*name] != **value);
                let changed: Vec<_> = changed
                    .map(|(name, to)| format!("{name} from {} to {}", plain(&old[name]), plain(to)))
                    .collect();
                match changed.is_empty() {
                    true => f.write_str("change no parameter"),
                    false => write!(f, "change {}", changed.join(", ")),
                }
            }
            Change::Steward(new) => {
                write!(f, "make {new} the steward in place of {}", chain.steward)
            }
            Change::Restart(leavers) => write!(f, "restart without {} producers", leavers.len()),
            Change::Rules { rules, release } => write!(
                f,
                "move from rules {} to rules {rules}, which stops every node that lacks release {}",
                chain.rules,
                printable(release)
            ),
        }
    }
}

/// How far a proposal has come.
pub(super) enum Progress<'a> {
    /// The node shows nothing of it.
    Unknown,
    Open(&'a ChainInfo, &'a ProposalInfo),
    Decided(&'a DecidedChange),
}

impl<'a> Progress<'a> {
    pub(super) fn of(chain: &'a ChainInfo, proposal: Hash) -> Self {
        let open = chain.proposals.iter().find(|it| it.proposal == proposal);
        let decided = chain.changes.iter().find(|it| it.proposal == proposal);
        decided.map(Self::Decided).or(open.map(|it| Self::Open(chain, it))).unwrap_or(Self::Unknown)
    }

    pub(super) fn is_decided(&self) -> bool {
        matches!(self, Self::Decided(_))
    }

    fn is_approved(&self) -> bool {
        matches!(self, Self::Open(chain, it) if it.approvals.len() >= chain.final_quorum)
    }

    pub(super) fn lacks_newcomer(&self) -> bool {
        let Self::Open(_, open) = self else { return false };
        open.change.newcomer().is_some_and(|key| !open.ready.contains(&key))
    }

    /// Whether it goes on with no further word from any operator.
    pub(super) fn is_moving(&self) -> bool {
        self.is_approved() || matches!(self, Self::Decided(it) if it.first_height.is_none())
    }

    /// Its name in JSON.
    pub(super) fn name(&self) -> &'static str {
        match self {
            Self::Unknown => "unknown",
            Self::Open(..) if self.is_approved() => "waiting_for_nodes",
            Self::Open(..) => "open",
            Self::Decided(DecidedChange { first_height: None, .. }) => "decided",
            Self::Decided(_) => "in_effect",
        }
    }
}

impl Display for Progress<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (chain, open) = match self {
            Self::Unknown => {
                return f.write_str("not open: no block holds it yet, or it has lapsed");
            }
            Self::Decided(DecidedChange { first_height: Some(height), .. }) => {
                return write!(f, "in effect from block {height}");
            }
            Self::Decided(_) => return f.write_str("decided, and in effect once that is final"),
            Self::Open(chain, open) => (chain, open),
        };
        let (approvals, quorum) = (open.approvals.len(), chain.final_quorum);
        write!(f, "approved by {approvals} of the {quorum} that it needs")?;
        if self.lacks_newcomer() {
            f.write_str(", and the newcomer's node has yet to say that it is ready")
        } else if self.is_approved() {
            let (ready, needed) = (open.ready.len(), open.ready_needed);
            write!(
                f,
                ", but not in effect: {ready} nodes are ready for it, and {needed} must be. It \
                 takes effect by itself once they are"
            )
        } else {
            Ok(())
        }
    }
}

/// What `chain show` prints.
pub(super) struct Report<'a>(pub(super) &'a ChainInfo);

impl Display for Report<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let chain = self.0;
        let ChainInfo { height, epoch, rules, steward, final_quorum, .. } = chain;
        writeln!(f, "block        {height}\nepoch        {epoch}\nrules        {rules}")?;
        if *rules == Rules::FOURTH {
            writeln!(f, "warning      {}", Rules::FAULTS_OF_FOURTH)?;
        }
        writeln!(f, "steward      {steward}\ncommittee    {}", chain.committee)?;
        writeln!(f, "timeline     {}", chain.timeline)?;
        for it in chain.changes.iter().filter(|it| matches!(it.change, Change::Restart(_))) {
            writeln!(f, "restart      {}, which began epoch {}", it.proposal, it.epoch)?;
        }
        write!(f, "final quorum {final_quorum} of {}", chain.producers.len())?;
        for seat in &chain.producers {
            write!(f, "\nproducer {:<3} {} {}", seat.id, seat.key, printable(&seat.name))?;
        }
        for (name, value) in fields(&chain.params).iter().filter(|(_, it)| !it.is_null()) {
            write!(f, "\nparameter    {name}={}", plain(value))?;
        }
        for DecidedChange { change, .. } in chain.changes.iter().filter(|it| it.epoch > *epoch) {
            write!(f, "\n\ndecided      to {}", Words(chain, change))?;
        }
        for open in &chain.proposals {
            let name = |id: &ProducerId| chain.producers.iter().find(|seat| seat.id == *id);
            let names = open.approvals.iter().filter_map(name).map(|seat| printable(&seat.name));
            write!(f, "\n\nproposal     {}", open.proposal)?;
            write!(f, "\nto           {}", Words(chain, &open.change))?;
            write!(f, "\napproved by  {}", names.collect::<Vec<_>>().join(", "))?;
            write!(f, "\nstate        {}", Progress::Open(chain, open))?;
        }
        Ok(())
    }
}
