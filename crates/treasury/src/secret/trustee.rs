//! What a trustee sends: three messages towards the key, and shares of each ballot's one tally.

use marrowgate_ballot::keygen::{self, BadKeygen};
use marrowgate_ballot::opening::Part as Share;
use marrowgate_ballot::search;
use marrowgate_types::{Address, Call, ChainId, Hash, SecretKey, encode};

use super::{
    Meeting, Origin, Panel, Round, SealedTally, SecretError, TrusteeFile, Verified, withheld,
};
use crate::calls::call;
use crate::{Digest, Part, Reader, Treasury, units};

/// A panel as its key knows it. Its messages fit no other timeline, treasury or meeting.
pub(super) fn bound(chain: ChainId, ballots: Address, panel: &Panel) -> keygen::Panel {
    let context = Hash::of(&encode(&("marrowgate trustees 1", chain, ballots, panel))).0;
    let trustees = panel.trustees.len().try_into().unwrap_or(u8::MAX);
    keygen::Panel { context, trustees, threshold: panel.threshold }
}

/// The words of [`Round::Confirm`] that these commitments lead to.
pub(super) fn confirmation(
    panel: &keygen::Panel,
    commitments: &[Vec<Digest>],
) -> Result<Vec<Digest>, BadKeygen> {
    let (keys, transcript) =
        (panel.keys(commitments)?, Hash::of(&encode(&(panel.context, commitments))));
    Ok([transcript.0, keys.key].into_iter().chain(keys.publics).collect())
}

/// The parts of the first trustees who have decrypted, of whom `shares` has the shares in order.
pub(super) fn parts<'a>(
    panel: &keygen::Panel,
    publics: &[Digest],
    sealed: &SealedTally,
    shares: &'a [Vec<Digest>],
) -> Option<Vec<Share<'a>>> {
    let first = sealed.decrypted_by.get(..panel.threshold.into())?;
    let first = Vec::from_iter(first.iter().map(|&at| usize::from(at)));
    let parts = first.iter().zip(panel.factors(&first)).enumerate();
    parts
        .map(|(nth, (&at, factor))| {
            Some(Share { factor, public: *publics.get(at)?, shares: shares.get(nth)? })
        })
        .collect()
}

/// One trustee of one meeting.
pub struct Trustee {
    treasury: Treasury,
    panel: keygen::Panel,
    index: usize,
    secrets: keygen::Trustee,
    own_file: TrusteeFile,
}

impl Trustee {
    /// The trustee who has this key. `chain` is the meeting's [`Origin::signed_as`]. `open` gives their file, from a name that no other meeting has and
    /// whether they may still make a new one.
    pub fn new(
        (chain, treasury): (ChainId, Treasury),
        meeting: &Meeting,
        key: &SecretKey,
        open: impl FnOnce(&str, bool) -> Result<TrusteeFile, SecretError>,
    ) -> Result<Self, SecretError> {
        let index = meeting.panel.trustees.iter().position(|it| *it == key.address());
        let index = index.ok_or(SecretError::NotATrustee(key.address()))?;
        let panel = bound(chain, treasury.ballots, &meeting.panel);
        let posted = meeting.posts(Round::Commit).get(index).filter(|it| !it.is_empty());
        let plain = meeting.panel.id.chars().filter(char::is_ascii_alphanumeric).take(24);
        let name =
            format!("{}-{}", String::from_iter(plain), &Hash(panel.context).to_string()[..8]);
        let own_file = open(&name, posted.is_none())?;
        let secrets = keygen::Trustee::new(panel, index, &own_file.seed(key))?;
        if posted.is_some_and(|it| *it != secrets.commitment()) {
            return Err(SecretError::OtherFile(own_file.name().into()));
        }
        Ok(Self { treasury, panel, index, secrets, own_file })
    }

    /// Their index in the panel.
    pub fn index(&self) -> usize {
        self.index
    }

    /// Their file.
    pub fn file(&self) -> &TrusteeFile {
        &self.own_file
    }

    /// Their next message towards the key, unless that is made or others must post first. The `meeting`
    /// must be of a final state.
    pub fn next_post(&mut self, meeting: &Meeting) -> Result<Option<(Round, Call)>, SecretError> {
        let is_due =
            |&round: &Round| meeting.posts(round).get(self.index).is_some_and(Vec::is_empty);
        let Some(round) = meeting.round().filter(is_due) else { return Ok(None) };
        let commitments = meeting.posts(Round::Commit);
        let words = match round {
            Round::Commit => self.secrets.commitment(),
            Round::Deal => {
                let (deal, shown) =
                    (self.secrets.deal(commitments)?, Hash::of(&encode(&commitments)));
                self.own_file.answer_once(
                    "set of trustees' commitments",
                    &self.panel.context,
                    shown,
                )?;
                deal
            }
            Round::Confirm => {
                self.secrets.key_share(commitments, meeting.posts(Round::Deal))?;
                confirmation(&self.panel, commitments)?
            }
        };
        let input = (&meeting.panel.id, round, words);
        Ok(Some((round, call(self.treasury.ballots, "trustee_post", &input, units::PROPOSAL))))
    }

    /// Their shares of a tally whose record they have checked. They give none of one that is [`withheld`], none of any other tally of that ballot, no new
    /// ones once the key has [ended](Origin::has_ended), and none unless they know how many votes were [affected](SealedTally::affected_votes).
    pub fn shares_call(
        &mut self,
        (meeting, origin): (&Meeting, Origin),
        tally: &Verified,
        known_affected: Option<u64>,
    ) -> Result<Call, SecretError> {
        let (commitments, deals) = (meeting.posts(Round::Commit), meeting.posts(Round::Deal));
        let (head, sealed) = (tally.head(), tally.sealed());
        // Votes under this key that were cast in another contract's ballot could be copies of single ones.
        if (head.ballots, &head.panel, &*head.commitments)
            != (self.treasury.ballots, &meeting.panel, commitments)
        {
            return Err(super::BadRecord::OtherBallot.into());
        }
        if let Some(why) = withheld(&head.opening.rules, head.opening.roll, sealed) {
            return Err(SecretError::Withheld(why));
        }
        if let Some(affected_votes) =
            sealed.affected_votes().filter(|&it| Some(it) != known_affected)
        {
            let left = sealed.turnout.members.saturating_sub(sealed.replaced);
            return Err(SecretError::AffectedVotes { affected_votes, left });
        }
        let (statement, id) = (sealed.statement(), &head.opening.id);
        let shares = self.secrets.key_share(commitments, deals)?.decrypt(&statement, sealed.sums());
        let shares = shares.expect("the sums of a checked record are points");
        let ballot = Hash::of(&encode(&(self.panel.context, id)));
        if self.own_file.answer_to(&ballot.0).is_none() {
            origin.require_current()?;
        }
        self.own_file.answer_once("tally of this ballot", &ballot.0, Hash(statement))?;
        let max_units = units::decryption(sealed.sums().len());
        Ok(call(self.treasury.ballots, "post_shares", &(id, shares), max_units))
    }
}

/// The call that states a ballot's totals, from the `shares` of a threshold of trustees. Finding them
/// takes a few minutes for each seat, if votes weigh trillions.
pub fn totals_call(
    (chain, treasury): (ChainId, Treasury),
    meeting: &Meeting,
    (id, sealed): (&str, &SealedTally),
    shares: &[Vec<Digest>],
) -> Result<Call, SecretError> {
    let panel = bound(chain, treasury.ballots, &meeting.panel);
    let parts = meeting.confirmation().and_then(|it| parts(&panel, it.publics, sealed, shares));
    let parts = parts.ok_or(SecretError::NoTotals)?;
    let totals =
        search::totals(sealed.sums(), &parts, sealed.weight).ok_or(SecretError::NoTotals)?;
    let factors = Vec::from_iter(parts.iter().map(|it| it.factor));
    let max_units = units::decryption(totals.len());
    Ok(call(treasury.ballots, "post_totals", &(id, factors, totals), max_units))
}

/// Fails unless the register and the ballots have only ever run the project's modules. Other code could
/// leave a single member's vote in a tally.
pub async fn check_code(reader: &Reader) -> Result<(), SecretError> {
    for part in [Part::Register, Part::Ballots] {
        let (client, contract) = (reader.client(), reader.treasury().address_of(part));
        let mut hashes = vec![client.contract(contract).await?.code_hash];
        for upgrade in 0..=u16::MAX {
            let Some(code) = client.replaced_code(contract, upgrade).await? else { break };
            hashes.push(Hash::of(&code));
        }
        if !hashes.into_iter().all(|it| part.is_released(it)) {
            return Err(SecretError::UnknownCode(contract));
        }
    }
    Ok(())
}
