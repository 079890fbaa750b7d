// The browser's storage, and values that parts of the page watch.

import { useEffect, useState } from "preact/hooks";

/** A browser may forbid storage, and anyone may have edited it. Either counts as nothing kept. */
export function recall<T>(name: string, parse: (text: string) => T): T | null {
  try {
    const text = localStorage.getItem(name);
    return text === null ? null : parse(text);
  } catch {
    return null;
  }
}

/** Returns whether the browser allowed it. */
export function keep(name: string, text: string | null): boolean {
  try {
    if (text === null) localStorage.removeItem(name);
    else localStorage.setItem(name, text);
    return true;
  } catch {
    return false;
  }
}

/** Calls `look` whenever another tab may have changed the storage. A frozen tab gets no events. */
export function onStorageChange(look: () => void): void {
  for (const event of ["storage", "pageshow", "visibilitychange"]) addEventListener(event, look);
}

/** A value that outlives the parts that show it. */
export class Watched<T> {
  #value: T;
  readonly #watchers = new Set<(value: T) => void>();

  constructor(value: T) {
    this.#value = value;
  }

  get value(): T {
    return this.#value;
  }

  set value(value: T) {
    this.#value = value;
    for (const watcher of this.#watchers) watcher(value);
  }

  /** Gives the function that ends the watch. */
  watch(watcher: (value: T) => void): () => void {
    this.#watchers.add(watcher);
    watcher(this.#value);
    return () => this.#watchers.delete(watcher);
  }
}

export function useWatched<T>(watched: Watched<T>): T {
  const [value, watcher] = useState(watched.value);
  useEffect(() => watched.watch(watcher), [watched]);
  return value;
}
