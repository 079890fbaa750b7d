//! Reading tokens. To send some, sign an [`Action::TransferToken`](marrowgate_types::Action::TransferToken).

use marrowgate_api::{ErrorCode, Problem, Token, TokenBalance};
use marrowgate_types::{Address, Tokens, Transaction};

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
        if self.token_balance(token, body.sender).await?.balance >= amount {
            return Ok(None);
        }
        let latest = format!("{}?max_age_ms=0", account_path(Some(token), body.sender));
        let TokenBalance { balance, .. } = self.get(&latest).await?;
        // An earlier run may have sent it, and the tokens may be gone for that very reason.
        let is_short = balance < amount
            && self.transaction(transaction.id()).await?.is_none()
            && self.nonce_use(body.sender, body.nonce).await? == NonceUse::Unused;
        let message = format!(
            "it needs {amount} base units of the token {token}, and the sender has {balance}: send less"
        );
        Ok(is_short.then(|| Problem::new(ErrorCode::CannotPay, message)))
    }
}
