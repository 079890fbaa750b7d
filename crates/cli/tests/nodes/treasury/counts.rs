//! The counts of a sheet, for the tests that are not about them.
//!
//! They are what the sheet itself gives, so they catch no slip, and every other check must.

use super::*;

impl Office {
    /// The options that a `create` or an `import` with these `words` needs, unless it states its own.
    pub(super) fn counts_for(&self, words: &str) -> String {
        let file = match Vec::from_iter(words.split_whitespace())[..] {
            _ if words.contains("--leaving") => return String::new(),
            ["treasury", "create", file, ..] | ["treasury", "import", _, file, ..] => file,
            _ => return String::new(),
        };
        let dry_run = |counts: &str| {
            let words = words.replace("--dry-run", "");
            let words = format!("{words} {counts} --dry-run --json --api {}", self.network.api(0));
            Ran::of(&mut command(self.dir(), &words))
        };
        let totals = if words.contains("--members") {
            String::new()
        } else if words.contains("--changes") {
            let refusal = dry_run("--members 0 --total-shares 0").err;
            let left = refusal.split_once("would leave ").map_or("0 members with 0", |it| it.1);
            let left = Vec::from_iter(left.split_whitespace());
            format!("--members {} --total-shares {}", left[0], left[3])
        } else {
            support::totals_of(self.dir(), file)
        };
        let planned = words.starts_with("treasury import").then(|| dry_run(&totals));
        match planned.filter(|it| it.succeeded).and_then(|it| it.json()["removed"].as_u64()) {
            Some(removed @ 1..) => format!("{totals} --leaving {removed}"),
            _ => totals,
        }
    }
}
