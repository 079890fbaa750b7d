// Tables. Only one page of a list is ever in the document, however long the list is.

import type { ComponentChildren as Children } from "preact";
import { useLayoutEffect, useRef, useState } from "preact/hooks";
import { count } from "../format.ts";

export interface Column<T> {
  name: string;
  cell: (item: T) => Children;
  /** A `number` is set to the right, and an `extra` column is left out on a phone. */
  kind?: "number" | "extra" | "number extra";
}

/** A table that is wider than its room sets each row's cells under each other, since a cut amount reads as another. */
export function Table<T>({ items, columns }: { items: T[]; columns: Column<T>[] }) {
  const room = useRef<HTMLDivElement>(null);
  useLayoutEffect(() => {
    const fit = () => {
      const box = room.current;
      box?.classList.remove("stacked");
      box?.classList.toggle("stacked", box.scrollWidth > box.clientWidth);
    };
    fit();
    addEventListener("resize", fit);
    return () => removeEventListener("resize", fit);
  });
  return (
    <div class="scroll" ref={room}>
      <table>
        <thead>
          <tr>
            {columns.map(({ name, kind }) => (
              <th key={name} class={kind}>
                {name}
              </th>
            ))}
          </tr>
        </thead>
        <tbody>
          {items.map((item, row) => (
            <tr key={row}>
              {columns.map(({ name, kind, cell }) => (
                <td key={name} class={kind} data-name={name}>
                  {cell(item)}
                </td>
              ))}
            </tr>
          ))}
        </tbody>
      </table>
    </div>
  );
}

export function Pager(props: {
  page: number;
  size: number;
  total: number;
  turn?: (page: number) => void;
}) {
  const { page, size, total, turn } = props;
  if (total <= size) return null;
  const last = Math.min(total, (page + 1) * size);
  return (
    <nav class="pager" aria-label="Pages">
      <span class="soft">
        {count(page * size + 1)}–{count(last)} of {count(total)}
      </span>
      {page > 0 && (
        <button type="button" disabled={!turn} onClick={() => turn?.(0)}>
          First
        </button>
      )}
      <button type="button" disabled={!turn || page === 0} onClick={() => turn?.(page - 1)}>
        Previous
      </button>
      <button type="button" disabled={!turn || last === total} onClick={() => turn?.(page + 1)}>
        Next
      </button>
    </nav>
  );
}

export function Paged<T>(props: {
  items: T[];
  size: number;
  empty: string;
  children: (page: T[]) => Children;
}) {
  const { items, size } = props;
  const [chosen, turn] = useState(0);
  if (items.length === 0) return <p class="empty">{props.empty}</p>;
  const page = Math.min(chosen, Math.ceil(items.length / size) - 1);
  return (
    <>
      {props.children(items.slice(page * size, (page + 1) * size))}
      <Pager page={page} size={size} total={items.length} turn={turn} />
    </>
  );
}

export function PagedTable<T>(props: {
  items: T[];
  columns: Column<T>[];
  empty: string;
  size?: number;
}) {
  return (
    <Paged items={props.items} size={props.size ?? 10} empty={props.empty}>
      {(page) => <Table items={page} columns={props.columns} />}
    </Paged>
  );
}
