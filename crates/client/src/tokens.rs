//! Reading tokens. To send some, sign an [`Action::TransferToken`](marrowgate_types::Action::TransferToken).

use marrowgate_api::{ErrorCode, Problem, Token, TokenBalance};
use marrowgate_types::{Address, Amount, Tokens, Transaction};

use crate::{Client, NonceUse, Result};

/// The route of an account's balance in a token, or else in coins.
pub(crate) fn account_path(token: Option<Address>, address: Address) -> String {
    match token {
        Some(token) => format!("/v1/tokens/{token}/accounts/{address}"),
        None => format!("/v1/accounts/{address}"),
    }
}

impl Client {
    /// The supply of the token that a contract issues.
    pub async fn token(&self, token: Address) -> Result<Token> {
        self.get(&format!("/v1/tokens/{token}")).await
    }

    /// An account's balance in it.
    pub async fn token_balance(&self, token: Address, address: Address) -> Result<TokenBalance> {
        self.get(&account_path(Some(token), address)).await
    }

    /// Why `transaction` need not be sent, if its sender lacks the tokens that it moves.
    pub(crate) async fn token_shortage(
        &self,
        transaction: &Transaction,
    ) -> Result<Option<Problem>> {
        let body = transaction.body();
        let Some(Tokens { token, amount }) = body.action.tokens() else { return Ok(None) };
        // Nobody has a token whose address is no contract's.
        let look = async |demand: &str| -> Result<Amount> {
            let route = format!("{}{demand}", account_path(Some(token), body.sender));
            Ok(self.find::<TokenBalance>(&route).await?.map_or(Amount::ZERO, |it| it.balance))
        };
        if look("").await? >= amount {
            return Ok(None);
        }
        let balance = look("?max_age_ms=0").await?;
        // An earlier run may have sent it, and the tokens may be gone for that very reason.
        let is_short = balance < amount
            && self.transaction(transaction.id()).await?.is_none()
            && self.nonce_use(body.sender, body.nonce).await? == NonceUse::Unused;
        let message = format!(
            "it needs {amount} base units of the token {token}, and the sender has {balance}: check the \
             token's address, or send less"
        );
        Ok(is_short.then(|| Problem::new(ErrorCode::CannotPay, message)))
    }
}
