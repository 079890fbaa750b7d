// A client of one chain, through any of its nodes: reads, sending and waiting.

import { accountPath, addressBytes } from "./address.ts";
import type * as api from "./api.ts";
import { Contract } from "./contract.ts";
import { copy } from "./copy.ts";
import { Delivery, transactionPath, type WaitOptions } from "./delivery.ts";
import { BadValue, Refused, unlessNotFound } from "./errors.ts";
import type { SigningKey } from "./key.ts";
import { Nodes } from "./nodes.ts";
import { type Invited, PASS_MS, signPass } from "./pass.ts";
import { type VerifiedBalance, verifyBalance } from "./proof.ts";
import { namesKeyTurn, orderedIn, randomWord, Signer } from "./transaction.ts";
import { pause, Transport } from "./transport.ts";

const APPROVAL_MS = 30 * 86_400_000;
const PATIENCE_MS = 30_000;
const CHAIN_RETRY_MS = 100;

export interface ClientOptions {
  /** The block that reads describe. By default, the latest final one. */
  level?: api.Level;
  /** For how long a request is tried again while no node can answer it. */
  patienceMs?: number;
  /** Lets a node that is cut off answer reads with what it has. For showing, never for deciding. */
  allowStale?: boolean;
}

/** Refuses a mistyped address before it becomes part of a path. */
function segment(address: api.Address): string {
  addressBytes(address);
  return address;
}

export class Client {
  readonly #http: Transport;
  readonly #delivery: Delivery;
  readonly #level: api.Level;
  #genesis: { chain: api.Hex; genesis: api.Genesis } | undefined;

  /**
   * `nodes` is a list of URLs, or one text with commas between them. Given another client instead,
   * this one shares its nodes and all that it has seen, and has its options unless told otherwise.
   */
  constructor(nodes: string | readonly string[] | Client, options: ClientOptions = {}) {
    const like = nodes instanceof Client ? nodes : null;
    const http =
      nodes instanceof Client
        ? nodes.#http
        : new Transport(new Nodes(nodes), { patienceMs: PATIENCE_MS, allowStale: false });
    const { patienceMs = http.policy.patienceMs, allowStale = http.policy.allowStale } = options;
    this.#http = http.with({ patienceMs, allowStale });
    this.#delivery = new Delivery(this.#http, like ? like.#delivery : undefined);
    this.#level = options.level ?? (like ? like.#level : "final");
  }

  /** A client of the same nodes whose reads describe the latest block of `level`. */
  at(level: api.Level): Client {
    return new Client(this, { level });
  }

  /** What one node says of itself, ready or not. */
  status(signal?: AbortSignal): Promise<api.Status> {
    return this.#http.request("/v1/status", { timeless: true, signal });
  }

  /** The time in the latest confirmed block of a node that is current. */
  async time(): Promise<number> {
    // Any node serves its status, however far behind, but only a current one serves these.
    const current = new Client(this, { level: "confirmed", allowStale: false });
    const { height, blocks } = await current.activity(1);
    const last = blocks.at(-1);
    return (last?.height === height ? last : await current.block(height)).time;
  }

  /** The genesis as a node tells it. A gateway's lacks the allocations, so its hash is wrong. */
  async genesis(): Promise<api.Genesis> {
    return (await this.#start()).genesis;
  }

  /** The id that every transaction on this chain names. */
  async chainId(): Promise<api.Hex> {
    return (await this.#start()).chain;
  }

  async #start() {
    type Reply = { chain: api.Hex; genesis: api.Genesis };
    this.#genesis ??= await this.#http.request<Reply>("/v1/genesis", { timeless: true });
    return this.#genesis;
  }

  /** The timeline that its answers and their heights belong to, once a node has named it. */
  get timeline(): string | null {
    return this.#http.nodes.timeline;
  }

  /** A pass that lets whoever shows it read `account` for 15 minutes, at the gateway in use. */
  async signPass(key: SigningKey, account = key.address, invited?: Invited): Promise<api.Hex> {
    // Any answer so far has told the gateway's time.
    const chain = await this.chainId();
    const [{ origin = "", clockAheadMs = undefined } = {}] = this.#http.nodes.order;
    if (clockAheadMs === undefined) throw new BadValue(`${origin} is a node, and needs no pass`);
    const expires = Date.now() + clockAheadMs + PASS_MS;
    return signPass(key, { chain, origin, account, expires, invited });
  }

  /** Has this client, and all that share its nodes, show a gateway whichever of these works. */
  showPasses(passes: readonly api.Hex[]): void {
    this.#http.nodes.passes.set(passes);
  }

  /** The producers, parameters and rules as they are now. They may change, so each call asks. */
  async chain(signal?: AbortSignal): Promise<api.ChainInfo> {
    const ask = () => this.#http.request<api.ChainInfo>("/v1/chain", { timeless: true, signal });
    if (this.#http.policy.allowStale) return ask();
    // Any node serves the chain, however far behind, so a route that takes demands sets the bar.
    const bar = await this.#http.request<api.Activity>("/v1/activity", {
      query: { limit: 1 },
      signal,
    });
    const deadline = performance.now() + this.#http.policy.patienceMs;
    for (;;) {
      const chain = await ask();
      if (chain.height >= bar.height) return chain;
      const message = `the node is behind: at block ${chain.height}, not ${bar.height}`;
      if (performance.now() >= deadline) throw new Refused({ code: "not_ready", message });
      await pause(CHAIN_RETRY_MS, signal);
    }
  }

  block(height: number): Promise<api.BlockInfo> {
    return this.#read(`/v1/blocks/${height}`);
  }

  /** The size of each of the latest confirmed blocks, and how long it took to become final. */
  activity(limit?: number): Promise<api.Activity> {
    return this.#http.request("/v1/activity", { query: limit === undefined ? {} : { limit } });
  }

  /** Each producer's health as the node sees it, and how many more may fail. */
  producers(): Promise<api.Producers> {
    return this.#http.request("/v1/producers");
  }

  async account(address: api.Address): Promise<api.Account> {
    return this.#read(`/v1/accounts/${segment(address)}`);
  }

  /** The supply of the token that a contract issues. */
  async token(token: api.Address): Promise<api.Token> {
    return this.#read(`/v1/tokens/${segment(token)}`);
  }

  async tokenBalance(token: api.Address, address: api.Address): Promise<api.TokenBalance> {
    return this.#read(accountPath(address, token));
  }

  /** The keys of a member's account. With an `inviter`, also whether its invitation can claim it. */
  async accountKeys(address: api.Address, inviter?: api.Address): Promise<api.AccountKeys> {
    return this.#read(`/v1/accounts/${segment(address)}/keys`, inviter ? { inviter } : {});
  }

  /** A contract's sponsor and allowance, and the motions before its board. */
  async guardian(address: api.Address): Promise<api.Guardian> {
    type Page = api.Guardian & { next?: api.Hex | null };
    const path = `/v1/guardians/${segment(address)}`;
    let { next, ...guardian } = await this.#read<Page>(path);
    while (next) {
      const page: Page = await this.#read<Page>(path, { from: next });
      guardian.motions.push(...page.motions);
      next = page.next;
    }
    return guardian;
  }

  /** What has become of one of a guardian's motions. It is null at a node of 0.4.0, which cannot tell. */
  async motionFate(guardian: api.Address, id: api.Hex): Promise<api.MotionFate | null> {
    return (await this.searchMotion(guardian, id))?.fate ?? null;
  }

  /** The whole answer with which that search ends. */
  async searchMotion(guardian: api.Address, id: api.Hex): Promise<api.MotionSearch | null> {
    const path = `/v1/guardians/${segment(guardian)}/motions/${encodeURIComponent(id)}`;
    for (let query = {}; ; ) {
      const search = await unlessNotFound(this.#read<api.MotionSearch>(path, query));
      if (!search?.next) return search;
      query = { from: search.next };
    }
  }

  /**
   * A page of all that has changed a final balance, the oldest first. It starts at the genesis, at
   * a `cursor` or at a time, or ends `before` a cursor or `"now"`. Only an archive node has it.
   * It is in coins, unless a `token` is named.
   */
  async history(
    address: api.Address,
    options: {
      cursor?: string;
      from_time?: number;
      before?: string;
      limit?: number;
      token?: api.Address;
    } = {},
  ): Promise<api.AccountHistory> {
    const { token, ...query } = options;
    return this.#http.request(`${accountPath(address, token)}/history`, { query });
  }

  /** The first page of the sender's calls that wait or run. */
  async openCalls(address: api.Address): Promise<api.OpenCalls> {
    return this.#http.request(`/v1/accounts/${segment(address)}/calls`);
  }

  async balanceProof(address: api.Address, token?: api.Address): Promise<api.BalanceProof> {
    return this.#http.request(`${accountPath(address, token)}/proof`);
  }

  /** A final balance, checked against a genesis that need not have come from this node. */
  async verifiedBalance(
    address: api.Address,
    trusted: api.Genesis,
    committee?: api.Hex,
    token?: api.Address,
  ): Promise<VerifiedBalance> {
    return verifyBalance(
      await this.balanceProof(address, token),
      address,
      trusted,
      committee,
      token,
    );
  }

  computations(): Promise<api.Computations> {
    return this.#read("/v1/computations");
  }

  /** The address of every contract. */
  async contracts(): Promise<api.Address[]> {
    const all: api.Address[] = [];
    for (let after: api.Address | null | undefined; after !== null; ) {
      const page: { addresses: api.Address[]; next: api.Address | null } = await this.#read(
        "/v1/contracts",
        after ? { after } : {},
      );
      all.push(...page.addresses);
      after = page.next;
    }
    return all;
  }

  /** A page of the contracts that have waiting calls. `after` is the `next` of the page before. */
  async lines(after?: api.Address): Promise<api.Lines> {
    return this.#read("/v1/lines", after ? { after: segment(after) } : {});
  }

  /** A transaction's latest status, or null if the node that answers does not know it. */
  async transaction(id: api.Hex, signal?: AbortSignal): Promise<api.TransactionInfo | null> {
    return unlessNotFound(
      this.#http.request(transactionPath(id), { query: { at: this.#level }, signal }),
    );
  }

  /** The transaction that has a sender's nonce, or null if the node that answers knows of none. */
  async transactionByNonce(
    sender: api.Address,
    nonce: api.Whole,
  ): Promise<api.TransactionInfo | null> {
    return unlessNotFound(this.#read(`/v1/accounts/${segment(sender)}/nonces/${BigInt(nonce)}`));
  }

  /** A transaction as its sender signed it. */
  async signedTransaction(id: api.Hex): Promise<api.SignedTransaction> {
    return this.#http.request(`${transactionPath(id)}/signed`);
  }

  /** The contract at an address, or null if there is none. */
  async contract(address: api.Address): Promise<Contract | null> {
    const path = `/v1/contracts/${segment(address)}`;
    const info = await unlessNotFound(this.#read<api.ContractInfo>(path));
    return info && new Contract(info, this.#http, this.#level);
  }

  /**
   * A signer for this chain, and for the key's own account or a member's. It draws again if an
   * earlier signer for that account had its word.
   */
  async signer<K extends SigningKey>(key: K, account = key.address): Promise<Signer<K>> {
    const [chain, first] = [await this.chainId(), randomWord()];
    // In a halt no node can tell, and signing must not wait for that.
    const signal = AbortSignal.timeout(2_000);
    const isUsed = await this.#http
      .request(`/v1/accounts/${segment(account)}/nonces/${first}`, { signal })
      .then(
        () => true,
        (error) => error instanceof Refused && error.code === "history_unavailable",
      );
    return new Signer(chain, key, isUsed ? randomWord() : first, true).forAccount(account);
  }

  /**
   * Signs any action. An upgrade, a stop or an approval names what the confirmed state has now, so
   * wait until a block holds it before you sign another about the same subject. Some changes of keys
   * name their key's turn.
   */
  async sign(signer: Signer<SigningKey>, action: api.Action): Promise<api.Transaction> {
    if (namesKeyTurn(action) && signer.address !== signer.keyAddress) {
      const { keys, turns, expires } = await this.at("confirmed").accountKeys(signer.address);
      if (!turns) return signer.signAsync(action);
      // The chain denies a key that is not the account's, whatever it names.
      const turn = turns[keys.indexOf(signer.keyAddress)] ?? 0;
      return signer.signAsync(action, expires, { basis: { turn, term: 0, version: 0 } });
    }
    const contract = orderedIn(action);
    if (!contract) return signer.signAsync(action);
    const request = { query: { at: "confirmed" }, body: { sender: signer.address, action } };
    const terms = await unlessNotFound(this.#http.request<api.OrderTerms>("/v1/basis", request));
    if (terms)
      return signer.signAsync(action, terms.expires, terms.basis ? { basis: terms.basis } : {});
    // A node of 0.5.0 lacks the route, and its chain dates an order by its expiry or its motion's.
    if (action.type === "guard") return signer.signAsync(action);
    return signer.signAsync(
      action,
      (await this.at("confirmed").guardian(contract)).time + APPROVAL_MS,
    );
  }

  /** Gives the transaction's id once a node has it on disk. */
  submit(transaction: api.Transaction, signal?: AbortSignal): Promise<api.Hex> {
    return this.#delivery.submit(copy(transaction), signal);
  }

  /** Submits a transaction and waits until it has succeeded or failed. */
  async send(
    transaction: api.Transaction,
    options: WaitOptions = {},
  ): Promise<api.TransactionInfo> {
    return this.#delivery.send(copy(transaction), options);
  }

  /**
   * Sends many short calls that are harmless to repeat, and waits until their success is confirmed.
   * If it throws, any of them may still take effect, and so it never throws `Refused`.
   */
  sendAll(transactions: api.Transaction[]): Promise<void> {
    return this.#delivery.sendAll(copy(transactions));
  }

  /**
   * Waits until a transaction that was sent to any node has succeeded or failed. One that this client
   * has submitted is sent again whenever the node does not know it.
   */
  wait(id: api.Hex, options: WaitOptions = {}): Promise<api.TransactionInfo> {
    return this.#delivery.watch(id, options);
  }

  #read<T>(path: string, query: Record<string, string> = {}): Promise<T> {
    return this.#http.request(path, { query: { at: this.#level, ...query } });
  }
}
