// The genesis as the root of trust: its hash, and the id of its chain.

import { bytesToHex, concatBytes } from "@noble/hashes/utils.js";
import { addressBytes } from "./address.ts";
import type { Genesis, Hex } from "./api.ts";
import { digest, integer, list, option, string } from "./borsh.ts";

const u64 = (value: number) => integer("u64", value);

/** The hash that operators compare, which is also the hash of block 0. */
export function genesisHash(genesis: Genesis): Hex {
  const { params } = genesis;
  const hash = digest(
    "gnss",
    string(genesis.name),
    u64(genesis.time),
    u64(params.block_time_ms),
    u64(params.block_units),
    u64(params.step_units),
    u64(params.max_live),
    u64(params.step_gap_blocks),
    u64(params.ordinary_units),
    u64(params.max_memory_bytes),
    integer("u128", params.unit_price),
    integer("u8", params.decimals),
    option(params.final_quorum, (quorum) => integer("u16", quorum)),
    addressBytes(genesis.fee_account),
    list(genesis.producers, ({ name, key }) => concatBytes(string(name), addressBytes(key))),
    list(genesis.allocations, ({ address, balance }) =>
      concatBytes(addressBytes(address), integer("u128", balance)),
    ),
    genesis.rules == null ? new Uint8Array() : integer("u16", genesis.rules),
  );
  return bytesToHex(hash);
}

/** The id that every signature on the chain covers. */
export function chainId(genesis: Genesis): Hex {
  return genesisHash(genesis).slice(0, 32);
}
