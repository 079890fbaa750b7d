//! Questions for whoever sits at a terminal. A script is never asked, and must give an option.

use std::fmt::Display;
use std::io::{self, BufRead, IsTerminal};
use std::str::FromStr;

use anyhow::bail;

/// Whether somebody can see a question and answer it.
pub(crate) fn is_possible() -> bool {
    io::stdin().is_terminal() && io::stderr().is_terminal()
}

/// Asks until the answer is a whole number.
pub(crate) fn number<T: FromStr>(question: &str) -> anyhow::Result<T> {
    until_valid(question, |text| text.parse().or(Err("type a whole number, with digits only")))
}

/// Asks until `parse` takes the answer. An empty one ends the command.
pub(crate) fn until_valid<T, E: Display>(
    question: &str,
    parse: impl Fn(&str) -> Result<T, E>,
) -> anyhow::Result<T> {
    read_answer(question, parse, io::stdin().lock())
}

fn read_answer<T, E: Display>(
    question: &str,
    parse: impl Fn(&str) -> Result<T, E>,
    mut terminal: impl BufRead,
) -> anyhow::Result<T> {
    loop {
        eprint!("{question}: ");
        let mut line = String::new();
        terminal.read_line(&mut line)?;
        match line.trim() {
            "" => bail!("nothing was sent, because the question was not answered"),
            text => match parse(text) {
                Ok(answer) => return Ok(answer),
                Err(why) => eprintln!("{why}"),
            },
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_bad_answer_is_asked_for_again_and_an_empty_one_ends_the_command() {
        let answer = |typed: &str| read_answer("How many", str::parse::<u8>, typed.as_bytes()).ok();
        assert_eq!(["one\n 7 \n", "\n7\n", "x\n"].map(answer), [Some(7), None, None]);
    }
}
