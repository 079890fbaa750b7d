//! The `marrowgate` command.
//!
//! Results go to standard output. Progress, logs and errors go to standard error.

// The standard macros panic if the stream is closed, or on a full disk.
#![warn(clippy::print_stdout, clippy::print_stderr)]

/// Writes to standard error. A command whose messages cannot be written still does its work.
macro_rules! eprint {
    ($($words:tt)*) => {{
        _ = std::io::Write::write_fmt(&mut std::io::stderr(), format_args!($($words)*));
    }};
}

/// As `eprint!`, with a line break.
macro_rules! eprintln {
    ($($words:tt)*) => { eprint!("{}\n", format_args!($($words)*)) };
}

mod ask;
mod commands;
mod global;
mod long_json;
mod memory;
mod out;
mod overflow;
mod passphrase;
mod progress;
#[cfg(test)]
mod reference;
mod send;
mod show;

use std::process::ExitCode;

use clap::parser::ValueSource;
use clap::{CommandFactory, FromArgMatches, Parser};

use crate::commands::Command;
use crate::global::Global;

/// A blockchain whose contracts run computations far larger than a block.
#[derive(Parser)]
#[command(name = "marrowgate", version)]
struct Cli {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    global: Global,
}

fn main() -> ExitCode {
    memory::allow_huge_pages(false);
    let matches = Cli::command().try_get_matches().unwrap_or_else(|error| refuse_usage(&error));
    let Cli { command, mut global } =
        Cli::from_arg_matches(&matches).unwrap_or_else(|error| refuse_usage(&error));
    global.api_is_typed = matches.value_source("api") == Some(ValueSource::CommandLine);
    match overflow::require_checks().map_err(anyhow::Error::msg).and_then(|()| command.run(&global))
    {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("error: {error:#}");
            if global.json {
                out::print_error(&error);
            }
            ExitCode::FAILURE
        }
    }
}

/// Ends a command line that does not parse, or that asks for help.
fn refuse_usage(error: &clap::Error) -> ! {
    let mut options = std::env::args_os().take_while(|word| word != "--");
    if error.use_stderr() && options.any(|word| word == "--json") {
        let message = error.to_string();
        out::print_error(&anyhow::anyhow!("{}", message.trim_start_matches("error: ").trim_end()));
    }
    error.exit()
}
