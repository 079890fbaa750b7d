// Marking a ballot's choices, of which there may be thousands, and naming what was marked.

import { useState } from "preact/hooks";
import type { DetailedBallot, Marks } from "../../client/index.ts";
import { Text } from "./basics.tsx";
import { Paged } from "./table.tsx";

const PER_PAGE = 16;

interface Props {
  ballot: DetailedBallot;
  /** In rising order. Null is no vote at all, which differs from an abstention. */
  marks: Marks | null;
}

export function Choice({ ballot, marks }: Props) {
  return (
    <strong>
      {marks?.length === 0 && "none (an abstention)"}
      {marks?.map((index, place) => (
        <span key={index}>
          {place > 0 && "; "}
          <Text>{ballot.question.choices[index] ?? ""}</Text>
        </span>
      ))}
    </strong>
  );
}

/** The letters that Unicode does not take apart, as a plain keyboard has them. */
const PLAIN: Record<string, string> = {
  ø: "o",
  ł: "l",
  ß: "ss",
  ı: "i",
  æ: "ae",
  œ: "oe",
  đ: "d",
  ð: "d",
  þ: "th",
  ħ: "h",
};

/** Without case, accents or punctuation, which a member may not know or be able to type. */
const searchable = (text: string) =>
  text
    .normalize("NFKD")
    .replace(/[\p{M}\p{P}\sʼ]/gu, "")
    .toLowerCase()
    .replace(/./gu, (it) => PLAIN[it] ?? it);

export function Choices(props: Props & { mark: (marks: Marks | null) => void; disabled: boolean }) {
  const { ballot, marks, mark } = props;
  const [{ choices }, { seats }, marked] = [ballot.question, ballot.rules, marks ?? []];
  const [sought, seek] = useState("");
  const found = [...choices.entries()].filter(([, name]) => searchable(name).includes(sought));
  const toggle = (index: number) => {
    if (seats === 1) return mark([index]);
    const next = marked.includes(index) ? marked.filter((it) => it !== index) : [...marked, index];
    // Clearing the last mark is not a decision to abstain.
    mark(next.length > 0 ? next.sort((one, other) => one - other) : null);
  };
  const line = ([index, name]: [number, string]) => (
    <label class="choice" key={index}>
      <input
        type={seats === 1 ? "radio" : "checkbox"}
        name="choice"
        checked={marked.includes(index)}
        disabled={seats > 1 && marked.length === seats && !marked.includes(index)}
        onChange={() => toggle(index)}
      />
      <Text>{name}</Text>
    </label>
  );
  return (
    <fieldset disabled={props.disabled} aria-label="Choices">
      {seats > 1 && (
        <p>
          Mark up to {seats}. You have marked {marked.length}.
        </p>
      )}
      {choices.length > PER_PAGE && (
        <label class="field">
          Find a candidate
          <input
            type="search"
            onInput={(event) => seek(searchable(event.currentTarget.value.trim()))}
          />
        </label>
      )}
      <Paged key={sought} items={found} size={PER_PAGE} empty="No candidate has that name.">
        {(page) => page.map(line)}
      </Paged>
      <label class="choice">
        <input type="radio" name="choice" checked={marks?.length === 0} onChange={() => mark([])} />
        <span class="soft">Take part without choosing</span>
      </label>
    </fieldset>
  );
}
