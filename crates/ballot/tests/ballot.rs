//! Votes, the trustees' key and decryption, against plain numbers.

use marrowgate_ballot::keygen::{BadKeygen, KeyShare, Keys, Panel, Trustee};
use marrowgate_ballot::opening::{Native, Part, shares_hold, totals_hold};
use marrowgate_ballot::vote::{self, MAX_BYTES, Terms, check, seal};
use marrowgate_ballot::{BASE, Ciphertext, ONE, Sums, Word, factor_of, search, sum};

const PANEL: Panel = Panel { context: [3; 32], trustees: 5, threshold: 3 };
const STATEMENT: Word = [4; 32];
/// The order of the group, which is the least scalar that is not canonical.
const ORDER: &str = "edd3f55c1a631258d69cf7a2def9de1400000000000000000000000000000010";

fn word(hex: &str) -> Word {
    hex::decode(hex).unwrap().try_into().unwrap()
}

fn times_base(number: u64) -> Word {
    sum(&[[factor_of(number), BASE]]).unwrap()
}

fn terms(choices: u8, seats: u8) -> Terms {
    Terms { key: times_base(77), context: [1; 32], choices, seats }
}

fn digest(words: &[u8]) -> String {
    blake3::hash(words).to_hex()[..16].into()
}

struct Ceremony {
    trustees: Vec<Trustee>,
    commitments: Vec<Vec<Word>>,
    deals: Vec<Vec<Word>>,
}

impl Ceremony {
    fn of(panel: Panel) -> Self {
        let trustee = |at: u8| Trustee::new(panel, at.into(), &[at; 32]).unwrap();
        let trustees = Vec::from_iter((0..panel.trustees).map(trustee));
        let commitments = Vec::from_iter(trustees.iter().map(Trustee::commitment));
        let deals = trustees.iter().map(|it| it.deal(&commitments).unwrap()).collect();
        Self { trustees, commitments, deals }
    }

    fn key_share(&self, at: usize) -> Result<KeyShare, BadKeygen> {
        self.trustees[at].key_share(&self.commitments, &self.deals)
    }

    fn shares(&self, sums: &[Ciphertext]) -> Vec<Vec<Word>> {
        (0..5).map(|at| self.key_share(at).unwrap().decrypt(&STATEMENT, sums).unwrap()).collect()
    }
}

fn parts<'a>(keys: &Keys, shares: &'a [Vec<Word>], indexes: &[usize]) -> Vec<Part<'a>> {
    let part =
        |(&at, factor): (&usize, _)| Part { factor, public: keys.publics[at], shares: &shares[at] };
    indexes.iter().zip(PANEL.factors(indexes)).map(part).collect()
}

/// The sums of 100 weighted votes for 2 of 8, and their true totals.
fn election(key: Word) -> (Vec<Ciphertext>, Vec<u64>) {
    let (mut sums, mut totals) = (Sums::new(8), vec![0; 8]);
    for voter in 0..100u8 {
        let marks = Vec::from_iter((0..7).filter(|it| (u16::from(voter) + it) % 5 == 0));
        let (terms, weight) =
            (Terms { key, context: [voter; 32], choices: 8, seats: 2 }, u64::from(voter).pow(3));
        let vote = seal(&terms, &marks, &[voter; 32]).unwrap();
        assert!(check(&terms, &vote));
        marks.iter().for_each(|&mark| totals[usize::from(mark)] += weight);
        sums.add(&[(weight, vote::ciphertexts(&vote, 8).unwrap())]).unwrap();
    }
    (sums.ciphertexts(), totals)
}

#[test]
fn only_lawful_marks_and_terms_are_sealed() {
    let sealed = |terms, marks: &[u16]| seal(&terms, marks, &[2; 32]).map(|it| it.len());
    assert_eq!(sealed(terms(2, 1), &[]), Some(800));
    assert_eq!(sealed(terms(40, 3), &[0, 7, 39]), Some(12_000));
    assert_eq!(sealed(terms(40, 39), &[1]), Some(MAX_BYTES));
    for marks in [&[0, 1, 2][..], &[1, 1], &[2, 1], &[4]] {
        assert_eq!(sealed(terms(4, 2), marks), None, "{marks:?}");
    }
    for terms in [terms(41, 1), terms(2, 0), terms(2, 3), Terms { key: [0; 32], ..terms(2, 1) }] {
        assert_eq!(sealed(terms, &[]), None, "{terms:?}");
    }
}

#[test]
fn a_changed_cut_or_copied_vote_fails() {
    let terms = terms(2, 1);
    let vote = seal(&terms, &[0], &[2; 32]).unwrap();
    assert!(check(&terms, &vote));
    for bit in 0..8 * vote.len() {
        let mut changed = vote.clone();
        changed[bit / 8] ^= 1 << (bit % 8);
        assert!(!check(&terms, &changed), "bit {bit}");
    }
    assert!((0..vote.len()).all(|len| !check(&terms, &vote[..len])));
    assert!(!check(&terms, &[&vote[..], &[0; 32]].concat()));
    for other in [
        Terms { context: [9; 32], ..terms },
        Terms { key: BASE, ..terms },
        Terms { key: [0; 32], ..terms },
        Terms { seats: 2, ..terms },
    ] {
        assert!(!check(&other, &vote), "{other:?}");
    }
}

#[test]
fn an_answer_plus_the_order_is_refused() {
    let terms = terms(2, 1);
    let (mut vote, mut carry) = (seal(&terms, &[0], &[2; 32]).unwrap(), 0);
    for (byte, more) in vote.last_chunk_mut::<32>().unwrap().iter_mut().zip(word(ORDER)) {
        carry += u16::from(*byte) + u16::from(more);
        (*byte, carry) = (carry as u8, carry >> 8);
    }
    assert!(!check(&terms, &vote));
}

#[test]
fn sums_are_those_of_the_standard_and_take_only_canonical_words() {
    // Multiples of the generator, from RFC 9496.
    let five = word("e882b131016b52c1d3337080187cf768423efccbb517bb495ab812c4160ff44e");
    let fifteen = word("e0c418f7c8d9c4cdd7395b93ea124f3ad99021bb681dfc3302a9d99a2e53e64e");
    assert_eq!(sum(&[[ONE, BASE]; 5]), Some(five));
    assert_eq!(sum(&[[factor_of(2), five], [ONE, five], [factor_of(0), BASE]]), Some(fifteen));
    assert_eq!(sum(&[]), Some([0; 32]));
    for term in [[word(ORDER), BASE], [ONE, [0xff; 32]], [ONE, ONE], [factor_of(0), ONE]] {
        assert_eq!(sum(&[term]), None);
    }
}

/// A change here would lock trustees out of their shares, or make old votes and records fail.
#[test]
fn votes_keys_and_shares_keep_their_bytes() {
    let (ceremony, vote) = (Ceremony::of(PANEL), seal(&terms(40, 3), &[0, 1, 2], &[2; 32]));
    let shares = ceremony.shares(vote::ciphertexts(vote.as_ref().unwrap(), 40).unwrap());
    let messages = [ceremony.commitments, ceremony.deals, shares];
    let [commitments, deals, shares] = messages.map(|it| digest(it.concat().as_flattened()));
    assert_eq!(
        [digest(&vote.unwrap()), commitments, deals, shares],
        ["50230e55a022fe6d", "0d38a9b5076ebb51", "90cf19d0a022ce99", "51aba01549d06760"]
    );
}

#[test]
fn any_three_of_five_open_the_true_totals_and_no_two_do() {
    let ceremony = Ceremony::of(PANEL);
    let keys = PANEL.keys(&ceremony.commitments).unwrap();
    let (sums, totals) = election(keys.key);
    let shares = ceremony.shares(&sums);
    for set in 1..32 {
        let indexes = Vec::from_iter((0..5).filter(|at| set >> at & 1 == 1));
        let (parts, are_enough) = (parts(&keys, &shares, &indexes), indexes.len() >= 3);
        assert_eq!(search::totals(&sums, &parts, 1 << 23), are_enough.then(|| totals.clone()));
        assert_eq!(totals_hold::<Native>(&keys.key, &sums, &parts, &totals), are_enough);
    }
}

#[test]
fn false_shares_and_false_totals_fail() {
    let ceremony = Ceremony::of(PANEL);
    let keys = PANEL.keys(&ceremony.commitments).unwrap();
    let (sums, totals) = election(keys.key);
    let shares = ceremony.shares(&sums);
    let holds =
        |shares: &[Word]| shares_hold::<Native>(&STATEMENT, &keys.publics[0], &sums, shares);
    let plus_base = |point| sum(&[[ONE, point], [ONE, BASE]]).unwrap_or(ONE);
    assert!(holds(&shares[0]) && !holds(&shares[1]));
    assert!(!shares_hold::<Native>(&[5; 32], &keys.publics[0], &sums, &shares[0]));
    for at in 0..shares[0].len() {
        let mut lie = shares[0].clone();
        lie[at] = plus_base(lie[at]);
        assert!(!holds(&lie) && !holds(&shares[0][..at]), "word {at}");
    }
    let mut swapped = shares[0].clone();
    swapped.swap(0, 1);
    assert!(!holds(&swapped));

    let parts = parts(&keys, &shares, &[0, 2, 4]);
    for at in 0..totals.len() {
        let mut lie = totals.clone();
        lie[at] += 1;
        assert!(!totals_hold::<Native>(&keys.key, &sums, &parts, &lie));
        assert!(!totals_hold::<Native>(&keys.key, &sums, &parts, &totals[..at]));
    }
    // With no factors, sums that hold nothing but a total would pass, were it not for the key.
    assert!(!totals_hold::<Native>(&keys.key, &[[BASE, times_base(9)]], &[], &[9]));
}

#[test]
fn a_search_finds_every_total_up_to_its_bound_and_none_above() {
    let found = |total, most| search::totals(&[[BASE, times_base(total)]], &[], most);
    for (total, most) in (0..40).flat_map(|total| (0..40).map(move |most| (total, most))) {
        assert_eq!(found(total, most), (total <= most).then(|| vec![total]));
    }
    assert_eq!(found(1 << 32, 1 << 32), Some(vec![1 << 32]));
}

#[test]
fn a_false_commitment_or_deal_names_its_trustee() {
    let honest = Ceremony::of(PANEL);
    let elsewhere = Ceremony::of(Panel { context: [8; 32], ..PANEL });
    let longer = [&honest.commitments[2][..], &[BASE]].concat();
    for lie in [&elsewhere.commitments[2], &honest.commitments[1], &longer, &Vec::new()] {
        let mut commitments = honest.commitments.clone();
        commitments[2].clone_from(lie);
        assert_eq!(PANEL.keys(&commitments), Err(BadKeygen::Commitment(2)));
        assert_eq!(honest.trustees[0].deal(&commitments), Err(BadKeygen::Commitment(2)));
    }
    assert_eq!(PANEL.keys(&honest.commitments[..4]), Err(BadKeygen::Malformed));
    let other_seed = Trustee::new(PANEL, 0, &[9; 32]).unwrap();
    assert_eq!(other_seed.deal(&honest.commitments), Err(BadKeygen::OtherSeed));

    for byte in [0, 31] {
        let mut cheated = Ceremony::of(PANEL);
        cheated.deals[3][1][byte] ^= 0x80;
        assert_eq!(cheated.key_share(1).err(), Some(BadKeygen::Deal(3)));
        assert!(cheated.key_share(0).is_ok());
    }
}
