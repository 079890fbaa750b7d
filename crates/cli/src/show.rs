//! How amounts, times and transactions read on a terminal.

use std::fmt::{self, Display};
use std::time::Duration;

use marrowgate_client::api::{ContractEvent, Failure, StopCount, TransactionInfo, TxStatus};
use marrowgate_types::{Address, Amount};
use serde_json::Value;

/// Lines of a name and a value, with the values in one column.
#[derive(Default)]
pub(crate) struct Fields(Vec<Box<dyn Lines>>);

/// Lines that are made only when they are printed, since there may be millions.
pub(crate) trait Lines: Send + Sync {
    /// Every name that one of them has.
    fn names(&self) -> Vec<&'static str>;

    /// Each one's name and value.
    fn lines(&self) -> Box<dyn Iterator<Item = (&'static str, String)> + '_>;
}

impl Lines for (&'static str, String) {
    fn names(&self) -> Vec<&'static str> {
        vec![self.0]
    }

    fn lines(&self) -> Box<dyn Iterator<Item = Self> + '_> {
        Box::new(std::iter::once(self.clone()))
    }
}

impl Fields {
    pub(crate) fn add(&mut self, name: &'static str, value: impl Display) -> &mut Self {
        self.add_lines((name, value.to_string()))
    }

    pub(crate) fn add_lines(&mut self, lines: impl Lines + 'static) -> &mut Self {
        self.0.push(Box::new(lines));
        self
    }

    /// Adds one line for each of `values`.
    pub(crate) fn add_each<T: Display>(
        &mut self,
        name: &'static str,
        values: impl IntoIterator<Item = T>,
    ) -> &mut Self {
        values.into_iter().fold(self, |fields, value| fields.add(name, value))
    }

    pub(crate) fn has(&self, name: &str) -> bool {
        self.0.iter().any(|it| it.names().contains(&name))
    }

    /// Adds the lines of `other`.
    pub(crate) fn append(&mut self, other: Self) {
        self.0.extend(other.0);
    }

    /// Adds what a call returned and announced, or why it failed.
    pub(crate) fn add_effects(
        &mut self,
        result: Option<String>,
        (events, more_events): (&[ContractEvent], u64),
        failure: Option<&Failure>,
    ) -> &mut Self {
        let event = |event: &ContractEvent| {
            let content = value(event.value.as_ref(), &event.data).unwrap_or_default();
            let maker =
                event.contract.map(|contract| format!(" in {contract}")).unwrap_or_default();
            format!("{} {content}{maker}", event.name)
        };
        self.add_each("result", result)
            .add_each("event", events.iter().map(event))
            .add_each(
                "more events",
                (more_events > 0).then(|| format!("{more_events}, which `contract events` lists")),
            )
            .add_each("reason", failure)
            .add_each("in", failure.iter().flat_map(|failure| &failure.stack))
    }
}

impl Display for Fields {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let width = self.0.iter().flat_map(|it| it.names()).map(str::len).max().unwrap_or(0);
        for (at, (name, value)) in self.0.iter().flat_map(|it| it.lines()).enumerate() {
            write!(f, "{}{name:width$}  {}", if at == 0 { "" } else { "\n" }, printable(&value))?;
        }
        Ok(())
    }
}

/// Text from the chain, with the characters that would drive a terminal spelt out.
pub(crate) fn printable(text: &str) -> String {
    if !text.contains(char::is_control) {
        return text.into();
    }
    let spell = |c: char| if c.is_control() { c.escape_default().to_string() } else { c.into() };
    text.chars().map(spell).collect()
}

/// A contract's value as JSON if its interface describes it, or else in hexadecimal.
pub(crate) fn value(json: Option<&Value>, bytes: &[u8]) -> Option<String> {
    match (json, bytes) {
        (_, []) => None,
        (Some(json), _) => Some(json.to_string()),
        // A node says `null` both of an empty option and of what it has not decoded.
        (None, [0]) => Some("null (the byte 00)".into()),
        (None, _) => Some(hex::encode(bytes)),
    }
}

/// `word` as a shell takes it whole.
pub(crate) fn quoted(word: &str) -> String {
    let is_plain = word.chars().all(|c| c.is_alphanumeric() || "-_./".contains(c));
    if is_plain { word.into() } else { format!("'{}'", word.replace('\'', r"'\''")) }
}

/// What to do so that a command signs for `account`.
pub(crate) fn how_to_sign_for(account: Address) -> String {
    match account.as_member() {
        Some(_) => format!("give --account {account} and one of its keys"),
        None => format!("use the key of {account}"),
    }
}

/// An estimate, in whole seconds.
pub(crate) fn duration(ms: u64) -> impl Display {
    humantime::format_duration(Duration::from_secs(ms.div_ceil(1_000)))
}

/// Where a transaction stands, in one line.
pub(crate) fn standing(info: &TransactionInfo) -> String {
    let status = info.status;
    if let Some(waiting) = &info.waiting {
        let (place, left) = (waiting.place, duration(waiting.estimate_ms));
        return format!("waiting: {} (place {place} in line, about {left} to go)", waiting.message);
    }
    if let Some(live) = &info.progress {
        let left = duration(live.estimate_ms);
        return format!(
            "running: step {}, {} of {} prepaid units, about {left} to go",
            live.step, live.units, live.max_units
        );
    }
    match info.ended_height {
        Some(height) if info.r#final => format!("{status} in block {height}, which is final"),
        Some(height) => format!("{status} in block {height}, which is confirmed but not final yet"),
        None if status == TxStatus::Pending => "pending: no confirmed block holds it yet".into(),
        None => status.to_string(),
    }
}

fn stop(StopCount { computation, approvals, threshold }: &StopCount) -> String {
    if approvals >= threshold {
        format!("transaction {computation} is stopped: none of its writes or payments took effect")
    } else {
        format!(
            "NOT stopped yet: {approvals} of the {threshold} needed have asked to stop {computation}"
        )
    }
}

const UNVERIFIED: &str = "this receipt is unverified, so its status and fee may be wrong";

/// What became of a transaction and what it cost, without its units or blocks once it has ended.
pub(crate) fn outcome(info: &TransactionInfo, decimals: u8) -> Fields {
    let status = match info.ended_height {
        Some(_) if info.r#final => format!("{}, which is final", info.status),
        Some(_) => format!("{}, which is confirmed but not final yet", info.status),
        None => standing(info),
    };
    let mut fields = Fields::default();
    fields
        .add("id", info.id)
        .add("status", status)
        .add_each("fee", info.ended_height.map(|_| info.fee.to_coins(decimals)))
        .add_each("warning", info.unverified.then_some(UNVERIFIED))
        .add_effects(None, (&[], 0), info.failure.as_ref());
    fields
}

/// A transaction's whole status.
pub(crate) fn transaction(info: &TransactionInfo, decimals: u8) -> Fields {
    let refund = (info.refund > Amount::ZERO).then(|| info.refund.to_coins(decimals));
    let began = info.started_height.filter(|&height| Some(height) != info.ended_height);
    let result = info.output.as_ref().and_then(|output| value(info.result.as_ref(), output));
    let mut fields = Fields::default();
    fields
        .add("id", info.id)
        .add("status", standing(info))
        .add_each("began", began.map(|height| format!("in block {height}")))
        .add_each("contract", info.contract)
        .add("fee", format_args!("{} for {} units", info.fee.to_coins(decimals), info.units))
        .add_each("refund", refund)
        .add_each("warning", info.unverified.then_some(UNVERIFIED))
        .add_each("stop", info.stop.as_ref().map(stop))
        .add_effects(result, (&info.events, info.more_events), info.failure.as_ref());
    fields
}

/// Whether standard output and standard error lead to one place, such as a terminal. An error need not
/// then repeat the text above it.
pub(crate) fn has_one_output() -> bool {
    use std::os::fd::AsFd;
    use std::os::unix::fs::MetadataExt;
    let place = |output: &dyn AsFd| {
        let file = std::fs::File::from(output.as_fd().try_clone_to_owned().ok()?);
        file.metadata().ok().map(|it| (it.dev(), it.ino()))
    };
    place(&std::io::stdout()).is_some_and(|it| Some(it) == place(&std::io::stderr()))
}

/// A time of the chain's, in UTC.
pub(crate) fn time(time: marrowgate_types::Timestamp) -> impl Display {
    /// The end of the year 9999.
    const LAST_MS: u64 = 253_402_300_799_999;
    let since = std::time::Duration::from_millis(time.0.min(LAST_MS));
    humantime::format_rfc3339_seconds(std::time::UNIX_EPOCH + since)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_contracts_text_cannot_drive_the_terminal_or_forge_a_line() {
        let mut fields = Fields::default();
        fields.add("reason", "é\u{1b}[2J\nstatus  succeeded").add("id", 7);
        assert_eq!(fields.to_string(), "reason  é\\u{1b}[2J\\nstatus  succeeded\nid      7");
    }
}
