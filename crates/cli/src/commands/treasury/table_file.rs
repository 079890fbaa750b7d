//! Reading a file of rows that a command is given.

use std::path::Path;

use anyhow::Context;
use marrowgate_treasury::sheet::{SheetErrors, Source};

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
