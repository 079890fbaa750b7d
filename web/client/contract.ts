// Calling and viewing a contract through the interface that its module carries.

import { bytesToHex, hexToBytes } from "@noble/hashes/utils.js";
import { decodeValue, encodeInput } from "./abi.ts";
import type {
  Address,
  Amount,
  Call,
  ContractEvents,
  ContractInfo,
  Hex,
  Json,
  Level,
  Method,
  Simulation,
  Tokens,
  Whole,
} from "./api.ts";
import { BadValue, WouldFail } from "./errors.ts";
import type { Transport } from "./transport.ts";

/** The only outputs whose JSON is `null`: nothing, and an empty option. */
const NULLS = ["", "00"];

export interface CallOptions {
  /** Money for the contract, returned if the call fails. */
  value?: Amount;
  /** The same in a token. The method must accept them. */
  tokens?: Tokens;
  /** An addition to the price of each unit, which moves a long call up the queue. */
  tip?: Amount;
  /** The most memory that it may have, if that is more than every call has. `prepare` finds it. */
  max_memory_mib?: number;
}

export interface PreparedCall {
  action: Call;
  simulation: Simulation;
}

/** `Client.contract` makes one. */
export class Contract {
  readonly #http: Transport;
  readonly #level: Level;

  /** `info` is as it was when the contract was looked up. */
  constructor(
    readonly info: ContractInfo,
    http: Transport,
    level: Level,
  ) {
    this.#http = http;
    this.#level = level;
  }

  get methods(): Method[] {
    return this.info.interface?.methods ?? [];
  }

  /** Runs a view on the latest block at `level`. `T` is the caller's word for the type of its result. */
  async view<T = Json>(method: string, args: object = {}, level = this.#level): Promise<T> {
    type View = { result: T; output: Hex };
    const { result, output } = await this.#run<View>("view", level, { method, args });
    if (result !== null || NULLS.includes(output)) return result;
    // The node had no room for the JSON. An upgrade may have changed what the bytes mean.
    const path = `/v1/contracts/${this.info.address}`;
    const now = await this.#http.request<ContractInfo>(path, { query: { at: level } });
    const value = new Contract(now, this.#http, level).#decode(method, output);
    if (value === undefined) throw new BadValue(`the result of "${method}" does not have its type`);
    return value as T;
  }

  /** A page of its final events, oldest first, from an archive. `from` and `to` are heights. */
  events(
    query: { name?: string; from?: number; to?: number; cursor?: string; limit?: number } = {},
  ): Promise<ContractEvents> {
    return this.#http.request(`/v1/contracts/${this.info.address}/events`, { query });
  }

  /** What a call would do if it began on the latest confirmed block. */
  simulate(
    caller: Address,
    method: string,
    args: object = {},
    options: CallOptions & { max_units?: Whole } = {},
  ): Promise<Simulation> {
    return this.#run("simulate", "confirmed", { caller, method, args, ...options });
  }

  /** A call to sign, which prepays `maxUnits`. The arguments are encoded here, not by the node. */
  call(
    name: string,
    args: object,
    maxUnits: Whole,
    { value = "0", tip = "0", max_memory_mib, tokens }: CallOptions = {},
  ): Call {
    const input = bytesToHex(encodeInput(this.#method(name), args));
    return {
      type: "call",
      contract: this.info.address,
      method: name,
      input,
      value,
      max_units: maxUnits,
      tip,
      ...(max_memory_mib === undefined ? {} : { max_memory_mib }),
      ...(tokens && { tokens }),
    };
  }

  /**
   * A call to sign that succeeds in simulation. It prepays those units, a tenth and 100 more, and
   * asks for the memory that it needs.
   */
  async prepare(
    caller: Address,
    method: string,
    args: object = {},
    options: CallOptions = {},
  ): Promise<PreparedCall> {
    const call = this.call(method, args, 0, options);
    // The very bytes that will be signed. The node might encode `args` by a later interface.
    const request = { caller, method, input: call.input, ...options };
    const simulation = await this.#run<Simulation>("simulate", "confirmed", request);
    if (simulation.failure) throw new WouldFail(simulation.failure);
    simulation.result = this.#decode(method, simulation.output) ?? null;
    const max_units = simulation.units + Math.floor(simulation.units / 10) + 100;
    const { max_memory_mib } = simulation;
    return {
      action: { ...call, max_units, ...(max_memory_mib ? { max_memory_mib } : {}) },
      simulation,
    };
  }

  #method(name: string): Method {
    const method = this.methods.find((known) => known.name === name);
    if (method) return method;
    const known = JSON.stringify(this.methods.map((known) => known.name));
    throw new BadValue(`the contract describes no method "${name}", only ${known}`);
  }

  /** A method's output as JSON, if it has the method's type. */
  #decode(method: string, output: Hex): Json | undefined {
    try {
      return decodeValue(this.#method(method).output, hexToBytes(output));
    } catch {
      return undefined;
    }
  }

  #run<T>(how: "view" | "simulate", at: Level, body: object): Promise<T> {
    return this.#http.request(`/v1/contracts/${this.info.address}/${how}`, {
      query: { at },
      body,
      slow: true,
    });
  }
}
