//! Signing with nonces that no other user of the key picks.
//!
//! Two programs that both ask a node for the next nonce get the same one. If their transactions
//! differ, one fails. If they are alike, they are one transaction, and both programs see success
//! while one payment is lost. So a signer counts upward from the start of a word
//! of nonces that it draws at random, which costs one word's storage fee.
//!
//! Two signers may still draw one word. So a signer also draws a *salt*, a time after the year 6000,
//! and gives it as the expiry of its transfers, and of its calls that carry money. If two like payments
//! then meet on one nonce, they are two transactions, and one of them fails and says so.

use std::ops::Range;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use marrowgate_api::{AccountKeys, BasisRequest, ErrorCode, Level, OrderTerms};
use marrowgate_types::{
    Action, Address, Amount, Basis, Body, ChainId, Conditions, Nonce, Oversized,
};
use marrowgate_types::{COUNTED_NONCES, NONCES_PER_WORD, SecretKey, Timestamp, Transaction, Units};

use crate::{Client, NonceUse, Result};

/// Above those who count from zero, and far enough below 2^53 to stay exact in JavaScript.
const FIRST_NONCES: Range<u64> = COUNTED_NONCES..1 << 52;
/// As times, these lie between the years 6000 and 11000.
const SALTS: Range<u64> = 1 << 47..1 << 48;
/// How long a node gets to say that a drawn word has been used. In a halt it cannot tell.
const CHECK_TIME: Duration = Duration::from_secs(2);

/// Signs transactions with one key, each with a nonce of its own.
#[derive(Debug)]
pub struct Signer {
    chain: ChainId,
    key: SecretKey,
    /// The account for which the key signs, if that is not its own.
    account: Option<Address>,
    next_nonce: AtomicU64,
    salt: Option<Timestamp>,
    max_price: OnceLock<u64>,
}

impl Signer {
    /// A signer that is safe beside any number of others with the same key.
    pub fn new(chain: ChainId, key: SecretKey) -> Self {
        Self::salted(chain, key, random_word())
    }

    fn salted(chain: ChainId, key: SecretKey, first: Nonce) -> Self {
        let salt = Timestamp(SALTS.start + random() % (SALTS.end - SALTS.start));
        Self { salt: Some(salt), ..Self::starting_at(chain, key, first) }
    }

    /// A signer that counts from `first`, for a key's only user.
    pub fn starting_at(chain: ChainId, key: SecretKey, first: Nonce) -> Self {
        Self {
            chain,
            key,
            account: None,
            next_nonce: AtomicU64::new(first.0),
            salt: None,
            max_price: OnceLock::new(),
        }
    }

    /// The same key, signing for a member's account that has it among its keys.
    #[must_use]
    pub fn for_account(self, account: Address) -> Self {
        Self { account: Some(account).filter(|it| *it != self.key.address()), ..self }
    }

    /// The account for which it signs.
    pub fn address(&self) -> Address {
        self.account.unwrap_or_else(|| self.key.address())
    }

    /// Has all that it signs from now on fail at a higher unit price, and pay no more than this one. That needs
    /// rules 6: see [`ChainInfo::max_price`](marrowgate_api::ChainInfo::max_price). Only the first limit counts.
    pub fn limit_price(&self, max_price: u64) {
        _ = self.max_price.set(max_price);
    }

    fn take_nonce(&self) -> Nonce {
        Nonce(self.next_nonce.fetch_add(1, Ordering::Relaxed))
    }

    /// Signs `action` with the next nonce. It does not expire before the year 6000. An order needs
    /// [`Client::sign`] instead.
    pub fn sign(&self, action: Action) -> Result<Transaction, Oversized> {
        let pays = match &action {
            action if action.tokens().is_some() => true,
            action if let Some(call) = action.call() => call.value > Amount::ZERO,
            other => other.payment().is_some(),
        };
        self.sign_until(self.take_nonce(), self.salt.filter(|_| pays), action)
    }

    /// The same with a given nonce, for transactions of which only one may take effect.
    pub fn sign_with(&self, nonce: Nonce, action: Action) -> Result<Transaction, Oversized> {
        self.sign_until(nonce, None, action)
    }

    /// The same with the latest time at which a block may first hold it.
    pub fn sign_until(
        &self,
        nonce: Nonce,
        expires: Option<Timestamp>,
        action: Action,
    ) -> Result<Transaction, Oversized> {
        self.sign_on(None, nonce, expires, action)
    }

    fn sign_on(
        &self,
        basis: Option<Basis>,
        nonce: Nonce,
        expires: Option<Timestamp>,
        action: Action,
    ) -> Result<Transaction, Oversized> {
        let (chain, sender) = (self.chain, self.address());
        let key = self.account.map(|_| self.key.address());
        let conditions =
            Conditions { basis, max_price: self.max_price.get().copied(), ..Conditions::NONE };
        Body { chain, sender, nonce, expires, key, conditions, action }.sign(&self.key)
    }
}

impl Client {
    /// A signer for this node's chain. It draws again if an earlier signer of the key had its word.
    pub async fn signer(&self, key: SecretKey) -> Result<Signer> {
        self.signer_for(key.address(), key).await
    }

    /// The same for a member's account, or for the key's own.
    pub async fn signer_for(&self, account: Address, key: SecretKey) -> Result<Signer> {
        let chain = self.chain_id().await?;
        let first = self.unused_word(account, random_word).await;
        Ok(Signer::salted(chain, key, first).for_account(account))
    }

    /// [`Signer::sign`] for any action. An [order](Action::is_order) names what the confirmed state has now, so
    /// wait until a block holds it before you sign another about the same subject. Some changes of keys name their key's turn.
    pub async fn sign(&self, signer: &Signer, action: Action) -> Result<Transaction> {
        if signer.account.is_some() && action.names_key_turn() {
            let AccountKeys { keys, turns, expires, .. } =
                self.at(Level::Confirmed).account_keys(signer.address(), None).await?;
            let own = keys.iter().position(|&key| key == signer.key.address());
            // The chain denies a key that is not the account's, whatever it names.
            let turn = turns.map(|all| own.and_then(|at| all.get(at).copied()).unwrap_or(0));
            return Ok(signer.sign_on(
                turn.map(Basis::of_key),
                signer.take_nonce(),
                expires,
                action,
            )?);
        }
        let Some(contract) = action.authority().filter(|_| action.is_order()) else {
            return Ok(signer.sign(action)?);
        };
        let latest = self.at(Level::Confirmed);
        let request = BasisRequest { sender: signer.address(), action: action.clone().into() };
        let (basis, expires) = match latest.ask("/v1/basis", &request).await {
            Ok(OrderTerms { basis, expires, .. }) => (basis, expires),
            // A node of 0.5.0 lacks the route, and its chain the rules.
            Err(error) if error.code() == Some(ErrorCode::NotFound) => {
                (None, action.order_expiry(latest.guardian(contract).await?.time, false))
            }
            Err(error) => return Err(error),
        };
        Ok(signer.sign_on(basis, signer.take_nonce(), expires, action)?)
    }

    async fn unused_word(&self, sender: Address, mut draw: impl FnMut() -> Nonce) -> Nonce {
        let (first, once) = (draw(), self.clone().with_patience(Duration::ZERO));
        match tokio::time::timeout(CHECK_TIME, once.nonce_use(sender, first)).await {
            Ok(Ok(NonceUse::By(_) | NonceUse::Forgotten { .. })) => draw(),
            _ => first,
        }
    }
}

fn random_word() -> Nonce {
    start_of_word(random())
}

fn random() -> u64 {
    getrandom::u64().expect("the operating system has a source of randomness")
}

/// The first nonce of the word that `draw` picks, among those that nobody counts up to.
pub fn start_of_word(draw: u64) -> Nonce {
    let nonce = FIRST_NONCES.start + draw % (FIRST_NONCES.end - FIRST_NONCES.start);
    Nonce(nonce - nonce % NONCES_PER_WORD)
}

/// The units to prepay for a call that was simulated at `simulated`, since the state may change
/// before it runs. What it does not use is refunded.
pub fn with_margin(simulated: Units) -> Units {
    Units(simulated.0.saturating_add(simulated.0 / 10).saturating_add(100))
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use axum::extract::Path;
    use axum::http::StatusCode;
    use axum::routing::get;
    use marrowgate_api::Problem;

    use super::*;

    #[tokio::test]
    async fn a_word_that_the_key_has_used_is_drawn_again() {
        let answer = async |Path((_, nonce)): Path<(String, u64)>| {
            let code =
                if nonce == 256 { ErrorCode::HistoryUnavailable } else { ErrorCode::NotFound };
            (StatusCode::NOT_FOUND, serde_json::to_vec(&Problem::new(code, "")).unwrap())
        };
        let node = axum::Router::new().route("/v1/accounts/{sender}/nonces/{nonce}", get(answer));
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let client = Client::new(&format!("http://{}", listener.local_addr().unwrap())).unwrap();
        tokio::spawn(axum::serve(listener, node).into_future());
        for draws in [[256, 512], [512, 768]] {
            let mut draws = draws.into_iter().map(Nonce);
            let word = client.unused_word(Address([1; 32]), || draws.next().unwrap()).await;
            assert_eq!(word, Nonce(512));
        }
    }

    #[test]
    fn like_payments_of_signers_that_drew_one_word_are_two_transactions() {
        let key = SecretKey::from_seed([1; 32]);
        let [one, other] = [(); 2].map(|()| {
            let signer = Signer::new(ChainId::ZERO, key.clone());
            signer.next_nonce.store(FIRST_NONCES.start, Ordering::Relaxed);
            signer.sign(Action::Transfer { to: key.address(), amount: Amount(1) }).unwrap()
        });
        assert_eq!(one.body().nonce, other.body().nonce);
        assert_ne!(one.id(), other.id());
    }

    #[test]
    fn signers_that_share_a_key_make_distinct_transactions_of_one_action() {
        let key = SecretKey::from_seed([1; 32]);
        let action = Action::Transfer { to: key.address(), amount: Amount(1) };
        let mut nonces = BTreeSet::new();
        for _ in 0..100 {
            let signer = Signer::new(ChainId::ZERO, key.clone());
            nonces.extend((0..3).map(|_| signer.sign(action.clone()).unwrap().body().nonce));
        }
        assert_eq!(nonces.len(), 300);
        assert!(nonces.iter().all(|nonce| nonce.0 % NONCES_PER_WORD < 3 && nonce.0 < 1 << 53));
    }
}
