//! Reading a file of rows that a command is given.

use std::path::Path;

use anyhow::{Context, anyhow};
use marrowgate_treasury::sheet::{LineSpan, SheetErrors, Source};

pub(super) const HOW_TO_SKIP: &str =
    "To leave out a row such as a subtotal or a note, give its line to --skip-rows";

/// The rows to leave out of a file that comes with its counts.
#[derive(clap::Args)]
pub(super) struct SkipRows {
    /// Leave out the rows on these lines, such as subtotals and notes: 7,9-11
    #[arg(long = "skip-rows", value_name = "LINES", value_delimiter = ',')]
    pub(super) lines: Vec<LineSpan>,
}

impl SkipRows {
    pub(super) fn as_given(&self) -> Option<String> {
        let spans = Vec::from_iter(self.lines.iter().map(LineSpan::to_string));
        (!spans.is_empty()).then(|| spans.join(","))
    }
}

/// The refusal of a file whose command has [`SkipRows`].
pub(super) fn refusal(path: &Path, error: &SheetErrors) -> anyhow::Error {
    let may_help = match error {
        SheetErrors::WrongCounts { suspects, .. } => !suspects.has_advice(),
        other => matches!(other, SheetErrors::BadRows(_)),
    };
    let advice = if may_help { format!("\n{HOW_TO_SKIP}") } else { String::new() };
    anyhow!("{error}{advice}").context(format!("nothing was sent, because of {}", path.display()))
}

/// What `parse` makes of the file. An error names it.
pub(super) fn read<T>(
    path: &Path,
    worksheet: Option<&str>,
    parse: impl FnOnce(Source<'_>) -> Result<T, SheetErrors>,
) -> anyhow::Result<T> {
    Source::with_file(path, worksheet, parse)
        .with_context(|| format!("cannot read {}", path.display()))?
        .with_context(|| format!("nothing was sent, because of {}", path.display()))
}
