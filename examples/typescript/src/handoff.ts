// Registers a container, hands it to another company and prints its custody as JSON.
// Usage: node dist/handoff.js PROFILE CONTAINER RECEIVER

import { randomUUID } from "node:crypto";
import { readFileSync } from "node:fs";
import { dirname, resolve } from "node:path";

import { toJsonString, type MessageInitShape } from "@bufbuild/protobuf";
import { createClient, type Client } from "@connectrpc/connect";
import { createGrpcTransport } from "@connectrpc/connect-node";
import { parse } from "smol-toml";

import { ContainerSchema } from "./generated/nerova/v1/custody_pb.js";
import { Ledger } from "./generated/nerova/v1/ledger_pb.js";
import { Status, type Result, type TransactionSchema } from "./generated/nerova/v1/transaction_pb.js";

const maxAttemptCount = 6;

interface Profile {
  ca_file?: string;
  token?: string;
  nodes?: { grpc_address: string }[];
}

/** Returns a client of the first node in the profile at profilePath. */
function openClient(profilePath: string): Client<typeof Ledger> {
  const { ca_file: caFile, token, nodes } = parse(readFileSync(profilePath, "utf8")) as Profile;
  const address = nodes?.[0]?.grpc_address;
  if (caFile === undefined || token === undefined || address === undefined) {
    throw new Error(`${profilePath} must set ca_file, token and nodes`);
  }
  const transport = createGrpcTransport({
    baseUrl: `https://${address}`,
    nodeOptions: { ca: readFileSync(resolve(dirname(profilePath), caFile)) },
    interceptors: [
      (next) => (request) => {
        request.header.set("authorization", `Bearer ${token}`);
        return next(request);
      },
    ],
  });
  return createClient(Ledger, transport);
}

/** Commits one transaction. A pending request is sent again under the same id, so it takes effect at most once. */
async function commitTransaction(
  client: Client<typeof Ledger>,
  transaction: MessageInitShape<typeof TransactionSchema>,
): Promise<Result> {
  const requestId = newRequestId();
  for (let attempt = 0; attempt < maxAttemptCount; attempt++) {
    const [result] = (await client.submit({ requestId, transactions: [transaction] })).results;
    if (result?.status === Status.COMMITTED) {
      return result;
    }
    if (result?.status === Status.REJECTED) {
      throw new Error(`rejected with ${result.code}: ${result.reason}`);
    }
  }
  throw new Error(`request ${requestId} is still pending`);
}

const [profilePath, container, receiver] = process.argv.slice(2);
if (profilePath === undefined || container === undefined || receiver === undefined) {
  throw new Error("usage: handoff PROFILE CONTAINER RECEIVER");
}
const client = openClient(profilePath);
await commitTransaction(client, { operation: { case: "register", value: { container } } });
const { position } = await commitTransaction(client, { operation: { case: "handoff", value: { container, to: receiver } } });
console.log(toJsonString(ContainerSchema, await client.getContainer({ container, minimumPosition: position })));

// Returns a UUIDv7. A node refuses such a dated id instead of running a very late retry again.
function newRequestId(): string {
  const time = Date.now().toString(16).padStart(12, "0");
  return `${time.slice(0, 8)}-${time.slice(8)}-7${randomUUID().slice(15)}`;
}
