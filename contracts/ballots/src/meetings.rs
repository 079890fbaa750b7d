//! The board on which a meeting's trustees post the messages that make their key.
//!
//! It checks only their order and their sizes, and that all confirm the same. The trustees check the rest.

use marrowgate_sdk::last_loss;
use marrowgate_sdk::prelude::*;
use marrowgate_treasury_types::{Digest, Meeting, Panel, Round};
use treasury_core::panels::PANELS;

use crate::REGISTER;

/// By meeting and round: each trustee's words.
#[collection]
const POSTS: Map<(String, u8), Vec<Vec<Digest>>> = Map::new(b'$');

/// The timeline of the chain's last loss when a meeting's first trustee posted, if it had had one.
#[collection]
const BEGUN_AFTER: Map<String, [u8; 32]> = Map::new(b'~');

/// Fails the call if the chain has lost blocks since the meeting began, which ends its key.
pub(crate) fn require_current(id: &String) {
    require!(
        last_loss().is_none_or(|it| BEGUN_AFTER.get(id) == Some(it.timeline)),
        "the chain has been restarted with a loss since this meeting began: the board must appoint new trustees"
    );
}

pub(crate) fn find(id: &String) -> Option<Meeting> {
    let panel = PANELS.at(REGISTER.0).get(id)?;
    let none = || vec![Vec::new(); panel.trustees.len()];
    let posts = (0..3).map(|round| POSTS.get(&(id.clone(), round)).unwrap_or_else(none)).collect();
    Some(Meeting { panel, posts })
}

pub(crate) fn of(id: &String) -> Meeting {
    find(id).or_fail("the board has appointed no trustees for a meeting with this id")
}

/// The caller's index. It fails the call unless they are on the panel.
pub(crate) fn caller_in(panel: &Panel) -> usize {
    let caller = context().caller;
    let index = panel.trustees.iter().position(|it| *it == caller);
    index.or_fail("only a trustee of this meeting may do this")
}

pub(crate) fn post(id: String, round: Round, words: Vec<Digest>) {
    let mut meeting = of(&id);
    let (index, is_due) = (caller_in(&meeting.panel), meeting.round() == Some(round));
    let posts = &mut meeting.posts[round as usize];
    if !posts[index].is_empty() {
        return require!(posts[index] == words, "you have posted other words in this round");
    }
    require!(is_due, "the other trustees have not finished the round before this");
    let size = match round {
        Round::Commit => 3 + usize::from(meeting.panel.threshold),
        Round::Deal => posts.len(),
        Round::Confirm => 2 + posts.len(),
    };
    require!(words.len() == size, "a message of this round has {size} words");
    require!(
        round != Round::Confirm || posts.iter().all(|it| it.is_empty() || *it == words),
        "another trustee has confirmed another key: the board must appoint trustees under a new id"
    );
    let is_first = round == Round::Commit && posts.iter().all(Vec::is_empty);
    if let Some(loss) = last_loss().filter(|_| is_first) {
        BEGUN_AFTER.insert(&id, &loss.timeline);
    }
    posts[index] = words;
    POSTS.insert(&(id, round as u8), posts);
}
