// What is signed or sent is copied first, since its caller may go on to change the object.

/** Unlike `structuredClone`, it also takes the proxies in which some frameworks wrap their data. */
export function copy<T>(value: T): T {
  if (typeof value !== "object" || value === null) return value;
  if (Array.isArray(value)) return value.map(copy) as T;
  return Object.fromEntries(Object.entries(value).map(([name, it]) => [name, copy(it)])) as T;
}
