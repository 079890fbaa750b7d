//! Members' accounts: reading their keys and their guardians, and the links that claim them.

use std::str::FromStr;

use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
use marrowgate_api::{
    AccountKeys, Claimed, Guardian, InvitationBatch, Invitations, MotionFate, MotionSearch,
};
use marrowgate_types::{
    Action, Address, ChainId, Claim, Hash, KeyChange, SecretKey, Signature, encode, invitation,
};

use crate::pass::Credential;
use crate::{Client, Result, Signer};

/// What stands between the console's address and the secret. A browser sends no fragment to a server.
const ROUTE: &str = "#/claim/";
/// It ends the secret, because mail programs cut a `-` or a `_` off the end of a link.
const FORM: char = '1';

/// The right to give one account its first key. Whoever holds it can use it.
#[derive(Debug, Clone)]
pub struct Invitation {
    /// The treasury whose member it invites, so that the console can show its ballots.
    pub treasury: Address,
    /// The member's account.
    pub account: Address,
    /// The key of its batch.
    pub inviter: Address,
    signature: Signature,
    one_time_key: SecretKey,
}

/// Text that is not an invitation's link.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[error(
    "that is not a whole invitation link: copy all of it again, or ask the cooperative for a new one"
)]
pub struct BadLink;

impl Invitation {
    /// An invitation with a new one-time key. It works once the board has approved the `inviter`.
    pub fn new(chain: ChainId, inviter: &SecretKey, treasury: Address, account: Address) -> Self {
        let mut seed = [0; 32];
        getrandom::fill(&mut seed).expect("the operating system has a source of randomness");
        let one_time_key = SecretKey::from_seed(seed);
        let signature = inviter.sign(&invitation(chain, account, one_time_key.address()));
        Self { treasury, account, inviter: inviter.address(), signature, one_time_key }
    }

    /// The link that opens it in the console at this address.
    pub fn link(&self, console: &str) -> String {
        let Self { treasury, account, inviter, signature, one_time_key } = self;
        let secret = encode(&(treasury, account, inviter, signature, one_time_key.seed()));
        let console = console.trim_end_matches('/');
        format!("{console}/{ROUTE}{}{FORM}", BASE64_URL_SAFE_NO_PAD.encode(secret))
    }

    /// Whether its inviter signed it for this chain. A link with a wrong character has not been.
    pub fn is_signed_for(&self, chain: ChainId) -> bool {
        let statement = invitation(chain, self.account, self.one_time_key.address());
        Claim { signer: self.inviter, statement, signature: self.signature }.holds()
    }

    /// The action that makes `key` the account's. The invitation's own [signer](Self::signer) signs
    /// it, so nobody who sees the transaction can put another key in it.
    pub fn claim(&self, key: Address) -> Action {
        Action::Keys(KeyChange::Claim { inviter: self.inviter, invitation: self.signature, key })
    }

    /// The signer of a [claim](Self::claim).
    pub fn signer(&self, chain: ChainId) -> Signer {
        Signer::new(chain, self.one_time_key.clone()).for_account(self.account)
    }
}

impl FromStr for Invitation {
    type Err = BadLink;

    fn from_str(link: &str) -> std::result::Result<Self, BadLink> {
        let secret = link.trim().rsplit_once(ROUTE).and_then(|(_, it)| it.strip_suffix(FORM));
        let secret = BASE64_URL_SAFE_NO_PAD.decode(secret.ok_or(BadLink)?).map_err(|_| BadLink)?;
        let (treasury, account, inviter, signature, seed) =
            borsh::from_slice(&secret).map_err(|_| BadLink)?;
        Ok(Self { treasury, account, inviter, signature, one_time_key: SecretKey::from_seed(seed) })
    }
}

impl Client {
    /// [Signs in](Self::sign_in) with an invitation, which shows its account until that is claimed.
    pub fn sign_in_invited(&self, it: &Invitation) {
        let (key, invitation) = (it.one_time_key.clone(), Some((it.inviter, it.signature)));
        self.nodes.passes.add(Credential { account: it.account, key, invitation });
    }

    /// The keys of a member's account. With an `inviter`, also whether its invitation can claim it.
    pub async fn account_keys(
        &self,
        account: Address,
        inviter: Option<Address>,
    ) -> Result<AccountKeys> {
        let query = inviter.map(|it| format!("?inviter={it}")).unwrap_or_default();
        self.get(&format!("/v1/accounts/{account}/keys{query}")).await
    }

    /// A contract as the guardian of its members' accounts, with the first page of its motions.
    pub async fn guardian(&self, contract: Address) -> Result<Guardian> {
        self.get(&format!("/v1/guardians/{contract}")).await
    }

    /// The same with all its motions.
    pub async fn guardian_with_all_motions(&self, contract: Address) -> Result<Guardian> {
        let mut all = self.guardian(contract).await?;
        while let Some(from) = all.next {
            let page: Guardian = self.get(&format!("/v1/guardians/{contract}?from={from}")).await?;
            all.motions.extend(page.motions);
            all.next = page.next;
        }
        Ok(all)
    }

    /// What has become of a guardian's motion. A node of 0.4.0 cannot tell.
    pub async fn motion_fate(&self, contract: Address, id: Hash) -> Result<Option<MotionFate>> {
        Ok(self.search_motion(contract, id).await?.and_then(|it| it.fate))
    }

    /// The same, with whether another motion has carried out its order.
    pub async fn search_motion(&self, contract: Address, id: Hash) -> Result<Option<MotionSearch>> {
        let mut from = Hash([0; 32]);
        loop {
            match self.find(&format!("/v1/guardians/{contract}/motions/{id}?from={from}")).await? {
                Some(MotionSearch { next: Some(next), .. }) => from = next,
                ended => return Ok(ended),
            }
        }
    }

    /// Every batch of invitations that a guardian's board has approved.
    pub async fn invitations(&self, contract: Address) -> Result<Vec<InvitationBatch>> {
        let (mut all, mut from) = (Vec::new(), Some(Address([0; 32])));
        while let Some(key) = from {
            let route = format!("/v1/guardians/{contract}/invitations?from={key}");
            let Invitations { batches, next, .. } = self.get(&route).await?;
            all.extend(batches);
            from = next;
        }
        Ok(all)
    }

    /// The numbers of all of a guardian's accounts that have a key, in order.
    pub async fn claimed(&self, contract: Address) -> Result<Vec<u32>> {
        Ok(self.claimed_and_voided(contract).await?.numbers)
    }

    /// The same, with the other accounts whose invitations have been voided.
    pub async fn claimed_and_voided(&self, contract: Address) -> Result<Claimed> {
        let route = |from| format!("/v1/guardians/{contract}/claimed?from={from}");
        let mut all: Claimed = self.get(&route(0)).await?;
        while let Some(from) = all.next {
            let Claimed { numbers, voided, next, .. } = self.get(&route(from)).await?;
            all.numbers.extend(numbers);
            all.voided = all.voided.zip(voided).map(|(earlier, more)| [earlier, more].concat());
            all.next = next;
        }
        Ok(all)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_link_gives_a_signed_claim_and_one_that_is_cut_or_changed_is_noticed() {
        let (chain, treasury) = (ChainId([7; 16]), Address([1; 32]));
        let (account, inviter) = (Address::of_member(treasury, 5), SecretKey::from_seed([2; 32]));
        let link =
            Invitation::new(chain, &inviter, treasury, account).link("https://coop.example/");
        let read: Invitation = link.parse().unwrap();
        assert!(read.signer(chain).sign(read.claim(treasury)).unwrap().is_signed());
        assert!(!read.is_signed_for(ChainId::ZERO));
        let thief = Signer::new(chain, SecretKey::from_seed([3; 32])).for_account(account);
        assert!(!thief.sign(read.claim(treasury)).unwrap().is_signed());
        // The treasury's address comes first, and only tells the console what to show.
        for at in link.find(ROUTE).unwrap() + ROUTE.len() + 43..link.len() {
            assert!(link[..at].parse::<Invitation>().is_err());
            let other = if &link[at..=at] == "A" { "B" } else { "A" };
            let changed = [&link[..at], other, &link[at + 1..]].concat().parse::<Invitation>();
            assert!(!changed.is_ok_and(|it| it.is_signed_for(chain)));
        }
    }
}
