// A contract's arguments, result or event, with its amounts in whole units. An interface does not say
// whether one is of coins or of a token, so none is named.

import { heldBy, type Json, type Type } from "../../client/index.ts";
import { coins } from "../format.ts";
import { useChain } from "../node.ts";
import { Text } from "./basics.tsx";

/** A contract can return megabytes. */
const MAX_CHARACTERS = 20_000;

function inCoins(type: Type | undefined, value: Json, decimals: number): Json {
  if (type === "amount" && typeof value === "string") return coins(value, decimals);
  if (typeof type !== "object" || "fixed_bytes" in type || value === null) return value;
  if ("option" in type) return inCoins(heldBy(type), value, decimals);
  if (typeof value !== "object") return value;
  if ("list" in type || "tuple" in type) {
    const itemType = (index: number) => ("list" in type ? type.list : type.tuple[index]);
    return Object.values(value).map((item, index) => inCoins(itemType(index), item, decimals));
  }
  const given = new Map(Object.entries(value));
  const fields = ("struct" in type ? type.struct : type.enum).filter(({ name }) => given.has(name));
  return Object.fromEntries(
    fields.map(({ name, type }) => [name, inCoins(type, given.get(name) ?? null, decimals)]),
  );
}

/** Shows the `bytes` of whatever the contract's interface does not describe. */
export function Value(props: { type: Type | undefined; value: Json; bytes: string }) {
  const { decimals } = useChain().genesis.params;
  const described = props.type && props.value !== null;
  const text = described
    ? JSON.stringify(inCoins(props.type, props.value, decimals), null, 2)
    : props.bytes;
  const more = text.length > MAX_CHARACTERS ? "\n… the API has the rest" : "";
  return (
    <pre>
      <Text>{text.slice(0, MAX_CHARACTERS) + more}</Text>
    </pre>
  );
}
