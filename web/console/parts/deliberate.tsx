// A button for what cannot be taken back.

import type { ComponentChildren as Children } from "preact";
import { useEffect, useState } from "preact/hooks";

/** Longer than a double click or a double tap. */
const ARMING_MS = 600;

/** It takes no press just after it has appeared or been pressed: that was aimed at something else. */
export function Deliberate(props: {
  press: () => void;
  primary?: boolean;
  disabled?: boolean;
  children: Children;
}) {
  const [armed, setArmed] = useState(false);
  useEffect(() => {
    if (armed) return undefined;
    const timer = setTimeout(() => setArmed(true), ARMING_MS);
    return () => clearTimeout(timer);
  }, [armed]);
  const click = ({ detail: clicks }: MouseEvent) => {
    if (!armed || clicks > 1) return;
    setArmed(false);
    props.press();
  };
  return (
    <button
      type="button"
      class={props.primary ? "primary" : undefined}
      disabled={props.disabled}
      aria-disabled={!armed}
      onClick={click}
    >
      {props.children}
    </button>
  );
}
