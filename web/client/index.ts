export { encodeInput, encodeValue, heldBy } from "./abi.ts";
export { addressBytes, addressOf, contractAddress } from "./address.ts";
export { formatCoins, parseCoins } from "./amount.ts";
export type * from "./api.ts";
export type * as board from "./board.ts";
export { Board } from "./board.ts";
export { Client, type ClientOptions } from "./client.ts";
export { finalQuorum, verifyCertificate } from "./committee.ts";
export { type CallOptions, Contract, type PreparedCall } from "./contract.ts";
export type { WaitOptions } from "./delivery.ts";
export {
  BadProof,
  BadValue,
  messageOf,
  OtherChain,
  OutcomeUnknown,
  Refused,
  Unreachable,
  WouldFail,
} from "./errors.ts";
export { chainId, genesisHash } from "./genesis.ts";
export { Key, type SigningKey } from "./key.ts";
export { Invitation, MAX_MEMO_BYTES, memberAddress, memberNumber } from "./members.ts";
export { type Invited, PASS_MS } from "./pass.ts";
export { type Asserted, passkeyAddress, passkeyOf } from "./passkey.ts";
export { provenBalance, type VerifiedBalance, verifyBalance } from "./proof.ts";
export { type SealedKey, sealedKeyIn, sealKey, unsealKey } from "./sealed.ts";
export { Prover, type SealedVote } from "./secret.ts";
export {
  encodeBody,
  FIRST_SALT,
  highestUnitPrice,
  isSigned,
  maxFee,
  maxPrice,
  nonceOf,
  Signer,
  signBody,
  transactionId,
} from "./transaction.ts";
export * from "./treasury.ts";
