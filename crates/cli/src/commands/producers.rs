//! `marrowgate producers`.

use std::fmt::{self, Display};

use marrowgate_client::api::{ChainInfo, ProducerInfo, Producers, distinct_names};

use crate::Global;
use crate::send::connect;
use crate::show::printable;

pub(crate) async fn run(global: &Global) -> anyhow::Result<()> {
    let client = connect(global).await?;
    let (producers, chain) = (client.producers().await?, client.last_known_chain().await?);
    let mut shown = producers.clone();
    let names = distinct_names(producers.producers.iter().map(|it| &it.name));
    shown.producers.iter_mut().zip(names).for_each(|(it, name)| it.name = name);
    global.print(&producers, Report(&shown, &chain))
}

struct Report<'a>(&'a Producers, &'a ChainInfo);

const HEADS: [&str; 11] = [
    "producer",
    "state",
    "block",
    "missed turns",
    "vote delay",
    "round trip",
    "clock",
    "disk sync",
    "core wait",
    "link delay",
    "backlog",
];

fn cells(it: &ProducerInfo) -> [String; HEADS.len()] {
    let known = |text: Option<String>| text.unwrap_or("-".into());
    let ms = |ms: Option<u64>| known(ms.map(|ms| format!("{ms} ms")));
    [
        printable(&it.name),
        printable(&it.condition),
        known(it.height.map(|height| height.to_string())),
        it.missed_turns.to_string(),
        ms(it.vote_delay_ms),
        ms(it.round_trip_ms),
        known(it.clock_error_ms.map(|ms| format!("{ms:+} ms"))),
        ms(it.sync_ms.map(u64::from)),
        known(it.processor_wait_ms.map(|ms| format!("{}%", ms / 10))),
        ms(it.link_delay_ms.map(u64::from)),
        known(it.backlog_bytes.map(|bytes| format!("{} kB", bytes / 1_000))),
    ]
}

fn margin(margin: i32, what: &str) -> String {
    match margin {
        ..0 => format!("{} more must be healthy for {what}", -margin),
        0 => format!("none may fail, or {what} will stop"),
        _ => format!("{margin} more may fail, and {what} will go on"),
    }
}

/// Which losses the chain would survive, whatever the producers' health is now.
fn survival(chain: &ChainInfo) -> String {
    let size = chain.producers.len();
    let (by_changes, by_restart) =
        (size.saturating_sub(chain.final_quorum), size.saturating_sub(1) / 2);
    let restart = format!(", and of {by_restart} with a restart of the chain");
    format!(
        "Of its {size} producers, the chain survives the loss for good of {by_changes}{}. No site or \
         operator should hold more.",
        if by_restart > by_changes { &restart } else { "" },
    )
}

/// The margins count only healthy producers. These others run and can vote, so no restart is needed for them.
const AILING: [&str; 4] = ["slow", "behind", "rebuilding", "split"];

fn way_on<'a>(
    finality: i32,
    blocks: i32,
    conditions: impl IntoIterator<Item = &'a str>,
) -> &'static str {
    let ailing = conditions.into_iter().filter(|it| AILING.contains(it)).count() as i32;
    match (finality + ailing, blocks + ailing) {
        (0.., _) if finality < 0 => {
            "\nFinality rests on producers that run but are not healthy. Mend those, or bring others back."
        }
        (_, ..0) => {
            "\nNothing can go on until a majority runs. One whose key still exists can be set up anew."
        }
        (..0, _) => {
            "\nBring the missing producers back, on new machines if need be. If their keys are gone for \
             good, go on without them by `marrowgate chain restart`."
        }
        _ => "",
    }
}

impl Display for Report<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let rows = [HEADS.map(String::from)].into_iter().chain(self.0.producers.iter().map(cells));
        let rows: Vec<_> = rows.collect();
        let width = |column: usize| rows.iter().map(|row| row[column].chars().count()).max();
        for row in &rows {
            let padded = row
                .iter()
                .enumerate()
                .map(|(column, cell)| format!("{cell:width$}", width = width(column).unwrap_or(0)));
            writeln!(f, "{}", padded.collect::<Vec<_>>().join("  ").trim_end())?;
        }
        for it in &self.0.producers {
            if let Some(part) = &it.strain {
                write!(f, "\nThe {} of {} cannot keep up.", printable(part), printable(&it.name))?;
            }
        }
        if self.0.producers.iter().any(|it| it.strain.is_some()) {
            writeln!(f)?;
        }
        if self.0.stale {
            writeln!(
                f,
                "\nThis node is not current, so the fault may be its own: ask another too."
            )?;
        } else if self.0.seen_by.is_none() {
            writeln!(
                f,
                "\nThis is a follower, which sees only missed turns: a producer knows more."
            )?;
        }
        if self.0.producers.iter().any(|it| it.condition == "unknown") {
            return write!(f, "\nMargin: unknown.");
        }
        let (finality, blocks) = (self.0.margin, self.0.block_margin);
        writeln!(f, "\nMargin: {}; {}.", margin(finality, "finality"), margin(blocks, "blocks"))?;
        let conditions = self.0.producers.iter().map(|it| &*it.condition);
        write!(f, "{}{}", survival(self.1), way_on(finality, blocks, conditions))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_producer_that_still_votes_is_no_reason_for_a_restart() {
        use marrowgate_replica::Condition::{Behind, Rebuilding, Slow, Split, Unreachable};

        for condition in [Slow, Behind, Rebuilding, Split] {
            let advice = |finality, blocks| way_on(finality, blocks, [condition.name()]);
            // Beside it, one of four is dead, or two of seven.
            for (finality, blocks) in [(-1, -1), (-1, 0)] {
                assert!(advice(finality, blocks).contains("Mend those"), "{condition:?}");
            }
            assert!(advice(-2, -1).contains("chain restart"));
            assert_eq!(advice(0, 1), "");
        }
        assert!(way_on(-1, -1, [Unreachable.name()]).contains("Nothing can go on"));
    }
}
