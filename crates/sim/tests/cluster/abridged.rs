//! Proposals that leave out the signatures of their certificates.

use std::cell::RefCell;
use std::rc::Rc;

use marrowgate_consensus::Message as Consensus;
use marrowgate_replica::Message;
use marrowgate_types::Phase;

use crate::net::Net;

/// So many that a certificate does not fit one packet.
const PRODUCERS: usize = 32;
const SLOTS: u64 = 8;

/// The names of the messages about proposals that are delivered in some slots, with sender and receiver.
/// `change` sees every message first.
fn delivered(
    net: &mut Net,
    change: impl Fn(usize, Message) -> Option<Message> + 'static,
) -> Vec<(&'static str, usize, usize)> {
    let seen = Rc::new(RefCell::new(Vec::new()));
    let record = seen.clone();
    net.tamper = Some(Box::new(move |from, to, message| {
        let message = change(to, message)?;
        let name = match &message {
            Message::Consensus(Consensus::Proposal(_)) => Some("whole"),
            Message::Abridged(_) | Message::Unabridge(_) => Some(message.name()),
            _ => None,
        };
        record.borrow_mut().extend(name.map(|name| (name, from, to)));
        Some(message)
    }));
    let before = net.final_height(0);
    net.run_slots(SLOTS);
    assert!(net.final_height(0) >= before + SLOTS - 1);
    seen.take()
}

fn running() -> Net {
    let mut net = Net::new(PRODUCERS, 0);
    net.until("blocks are final", 20_000, |net| net.final_height(0) >= 3);
    net.mid_slot();
    net
}

#[test]
fn with_no_producer_to_spare_nobody_has_to_ask_for_a_certificate() {
    let mut net = running();
    (22..PRODUCERS).for_each(|at| net.crash(at));
    net.run_slots(PRODUCERS as u64);
    let seen = delivered(&mut net, |_, message| Some(message));
    let count = |name| seen.iter().filter(|it| it.0 == name).count();
    assert!(count("abridged") >= 21 * 3 && count("unabridge") == 0, "{seen:?}");
}

#[test]
fn only_a_producer_that_lacks_the_votes_asks_for_the_whole_and_it_keeps_up() {
    let mut net = running();
    let seen = delivered(&mut net, |to, message| match message {
        Message::Consensus(Consensus::Vote(vote)) if to == 5 && vote.phase == Phase::Confirm => {
            None
        }
        other => Some(other),
    });
    let asks: Vec<_> = seen.iter().filter(|it| it.0 == "unabridge").collect();
    assert!(asks.len() >= 4 && asks.iter().all(|it| it.1 == 5), "{asks:?}");
    assert!(asks.iter().all(|&&(_, _, leader)| seen.contains(&("whole", leader, 5))));
    assert!(net.final_height(5) + 2 >= net.final_height(0));
}

#[test]
fn a_proposal_that_names_a_certificate_which_nobody_signed_is_never_made_whole() {
    let mut net = running();
    let seen = delivered(&mut net, |_, mut message| {
        if let Message::Abridged(abridged) = &mut message {
            abridged.anchor.1.state_root.0[0] ^= 1;
        }
        Some(message)
    });
    let count = |name| seen.iter().filter(|it| it.0 == name).count();
    assert!(count("abridged") > 0 && count("unabridge") == count("abridged"));
}
