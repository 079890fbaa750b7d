// An account or a contract. A balance is shown only once its proof has been checked here.

import { type Contract, genesisHash, Treasury } from "../../client/index.ts";
import { visitedTreasuries } from "../device.ts";
import { count, shorten } from "../format.ts";
import { confirmed, node, SETTLED, SLOW, useChain, useLoad } from "../node.ts";
import {
  AccountLink,
  Badge,
  BlockLink,
  Card,
  Coins,
  Fact,
  Heading,
  Loaded,
  Text,
  TransactionLink,
} from "../parts/basics.tsx";
import { OpenCalls } from "../parts/open.tsx";
import { PagedTable } from "../parts/table.tsx";
import { routes } from "../routes.ts";
import { MemberStatement } from "./treasury.tsx";

const MOVES_SEATS = ["add_producer", "remove_producer", "restart"];

function Balance({ address }: { address: string }) {
  const { genesis, terms } = useChain();
  // Like the genesis, this hash comes from the node, so the page shows both for comparing.
  const hasChanged = terms.changes.some(({ change }) => MOVES_SEATS.some((it) => it in change));
  const committee = hasChanged ? terms.committee : undefined;
  const load = () => node.verifiedBalance(address, genesis, committee);
  const latest = useLoad(load, [address, committee], SLOW);
  // An earlier proof says nothing of the balance now.
  const verified = latest.error ? { error: latest.error } : latest;
  return (
    <Card
      title="Balance"
      aside={"value" in verified && <Badge tone="good">verified in this browser</Badge>}
    >
      <Loaded from={verified}>
        {({ balance, height, votes }) => (
          <>
            <p class="large">
              <Coins amount={balance} />
            </p>
            <p class="soft">
              {votes} of the {terms.producers.length} producers signed the state after block{" "}
              <BlockLink height={height} />, and a Merkle proof leads from it to this balance. Their
              keys come {terms.epoch > 0 && "by signed handovers "}from the genesis with this hash,
              which you can compare with your own:
            </p>
            <p class="mono soft">{genesisHash(genesis)}</p>
            {committee && (
              <>
                <p class="soft">The producers have changed. Compare their committee's hash too:</p>
                <p class="mono soft">{committee}</p>
              </>
            )}
          </>
        )}
      </Loaded>
    </Card>
  );
}

function ContractDetails({ contract: { info, methods } }: { contract: Contract }) {
  return (
    <>
      <Card title="Contract">
        <dl>
          <Fact name="Lock">
            {info.computation ? (
              <>
                held by computation <TransactionLink id={info.computation} />
              </>
            ) : (
              "free"
            )}
          </Fact>
          <Fact name="Calls waiting">{count(info.waiting)}</Fact>
          <Fact name="Deployer">
            <AccountLink address={info.deployer} whole />
          </Fact>
          <Fact name="Code hash">
            <span class="mono">{info.code_hash}</span>
          </Fact>
          {info.reads.map((read, index) => (
            <Fact key={index} name="Reads">
              <AccountLink address={read} whole />
            </Fact>
          ))}
        </dl>
      </Card>
      <Card title="Methods">
        <PagedTable
          items={methods}
          size={50}
          empty="The module describes none."
          columns={[
            { name: "Name", cell: (method) => <Text>{method.name}</Text> },
            {
              name: "Arguments",
              cell: (method) => <Text>{method.inputs.map(({ name }) => name).join(", ")}</Text>,
            },
            { name: "Kind", kind: "number", cell: (method) => method.kind },
          ]}
        />
      </Card>
    </>
  );
}

function Membership({ fund, address }: { fund: string; address: string }) {
  const { value: treasury } = useLoad(
    async () => {
      const treasury = await Treasury.open(node, fund);
      return (await treasury?.member({ Address: address })) ? treasury : null;
    },
    [fund, address],
    SETTLED,
  );
  if (!treasury) return null;
  return (
    <Card title="Membership" aside={<a href={routes.treasury(fund)}>Treasury {shorten(fund)}</a>}>
      <MemberStatement treasury={treasury} who={{ Address: address }} />
    </Card>
  );
}

export function AccountPage({ address }: { address: string }) {
  const { chain } = useChain().status;
  const { value: contract } = useLoad(() => confirmed.contract(address), [address], SLOW);
  return (
    <>
      <Heading title={contract ? "Contract" : "Account"} id={address}>
        {contract?.info.locked && <Badge tone="warn">locked</Badge>}
        {contract && Treasury.isFund(contract) && (
          <a class="button primary end" href={routes.treasury(address)}>
            Dividends and ballots
          </a>
        )}
      </Heading>
      <Balance address={address} />
      {contract === null && <OpenCalls address={address} />}
      {contract && <ContractDetails contract={contract} />}
      {contract === null &&
        visitedTreasuries(chain).map((fund) => (
          <Membership key={fund} fund={fund} address={address} />
        ))}
    </>
  );
}
