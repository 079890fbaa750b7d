//! Secret votes, sums of points, the trustees' messages, and a ballot's record.

use std::sync::LazyLock;

use marrowgate_ballot::keygen::{Panel, Trustee};
use marrowgate_ballot::opening::{Native, shares_hold};
use marrowgate_ballot::vote::{self, Terms};
use marrowgate_ballot::{BASE, ONE, Word, factor_of, sum};
use marrowgate_treasury::secret::{Checker, RecordReader, RecordWriter};
use marrowgate_types::encode;

use crate::canonical;

const PANEL: Panel = Panel { context: [1; 32], trustees: 2, threshold: 2 };

static VOTES: LazyLock<Vec<Vec<u8>>> = LazyLock::new(|| {
    let sealed = |(choices, seats)| {
        let vote =
            vote::seal(&Terms { key: BASE, context: [1; 32], choices, seats }, &[0], &[2; 32]);
        [&BASE[..], &[1; 32], &[choices, seats], &vote.unwrap()].concat()
    };
    [(1, 1), (2, 1)].map(sealed).into()
});

pub(crate) fn votes() -> Vec<Vec<u8>> {
    VOTES.clone()
}

/// Nobody but its maker can turn a vote into another that passes.
pub(crate) fn check_vote(bytes: &[u8]) -> bool {
    let read =
        bytes.split_first_chunk().and_then(|(terms, vote)| Some((Terms::decode(terms)?, vote)));
    let Some((terms, vote)) = read else { return false };
    assert_eq!(vote::check(&terms, vote), VOTES.iter().any(|it| it == bytes));
    vote.len() == terms.bytes()
}

pub(crate) fn sums() -> Vec<Vec<u8>> {
    vec![[ONE, BASE, factor_of(7), BASE].concat()]
}

pub(crate) fn check_sum(bytes: &[u8]) -> bool {
    let terms = bytes.as_chunks().0.as_chunks().0;
    let Some(total) = sum(terms) else { return false };
    let each = terms.iter().map(|&term| [ONE, sum(&[term]).unwrap()]);
    assert_eq!(sum(&Vec::from_iter(each)), Some(total));
    true
}

/// The commitments, the deals, and the first trustee's shares of one sum.
type Messages = (Vec<Vec<Word>>, Vec<Vec<Word>>, Vec<Word>);

static TRUSTEES: LazyLock<[Trustee; 2]> =
    LazyLock::new(|| [0, 1].map(|at| Trustee::new(PANEL, at, &[at as u8; 32]).unwrap()));

static MESSAGES: LazyLock<Messages> = LazyLock::new(|| {
    let commitments = Vec::from_iter(TRUSTEES.iter().map(Trustee::commitment));
    let deals = Vec::from_iter(TRUSTEES.iter().map(|it| it.deal(&commitments).unwrap()));
    let key_share = TRUSTEES[0].key_share(&commitments, &deals).unwrap();
    (commitments, deals, key_share.decrypt(&ONE, &[[BASE; 2]]).unwrap())
});

pub(crate) fn messages() -> Vec<Vec<u8>> {
    vec![encode(&*MESSAGES)]
}

/// A trustee who takes the messages has the share that everyone expects of them, and no other shares hold.
pub(crate) fn check_messages(bytes: &[u8]) -> bool {
    let Some((commitments, deals, shares)) = canonical::<Messages>(bytes) else { return false };
    let Ok(key_share) = TRUSTEES[0].key_share(&commitments, &deals) else { return false };
    let (public, sums) = (PANEL.keys(&commitments).unwrap().publics[0], [[BASE; 2]]);
    let own = key_share.decrypt(&ONE, &sums).unwrap();
    assert!(shares_hold::<Native>(&ONE, &public, &sums, &own));
    assert_eq!(shares_hold::<Native>(&ONE, &public, &sums, &shares), shares == own);
    true
}

/// A motion with one vote, on a chain of one producer.
pub(crate) fn records() -> Vec<Vec<u8>> {
    vec![include_bytes!("record.json").into()]
}

/// What the reader takes is what the writer writes.
pub(crate) fn check_record(bytes: &[u8]) -> bool {
    let Ok((mut reader, head, anchors)) = RecordReader::new(bytes) else { return false };
    let mut writer = RecordWriter::new(Vec::new(), &head, &anchors).unwrap();
    let mut checker = Checker::new(head, &anchors);
    loop {
        let Ok(votes) = reader.votes() else { return false };
        if votes.is_empty() {
            break;
        }
        writer.add(&votes).unwrap();
        checker = checker.and_then(|mut it| it.add(&votes).map(|()| it));
    }
    _ = checker.and_then(Checker::finish);
    assert_eq!(writer.finish().unwrap(), bytes);
    true
}
