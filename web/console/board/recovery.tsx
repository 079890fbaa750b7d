// The second call of a recovery. Every officer is offered it until one of them has made it.

import type { Board } from "../../client/index.ts";
import { Act } from "../member/parts.tsx";
import { SLOW, useChain, useLoad } from "../node.ts";
import { Card } from "../parts/basics.tsx";
import { signAndSend } from "../sent.ts";
import { useOfficer } from "./officer.ts";

export function RestOfRecovery({ board }: { board: Board }) {
  const seats = useLoad(() => board.officers(), [], SLOW).value?.addresses;
  const [officer, { status, moving }] = [useOfficer(seats), useChain()];
  const load = async () => (officer ? board.restOfRecovery(officer) : null);
  const { value: action, reload } = useLoad(load, [officer], SLOW);
  if (!officer || !action) return null;
  const subject = `${status.chain} recovery ${board.treasury.address}`;
  return (
    <Card title="A recovery is half done">
      <p>The board has approved it, and the money that was sent to the ballots is still there.</p>
      <Act
        primary
        disabled={!moving}
        work={() => signAndSend(officer, action, { subject }).finally(reload)}
      >
        Finish the recovery
      </Act>
    </Card>
  );
}
