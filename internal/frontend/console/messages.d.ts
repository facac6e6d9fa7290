// The fields of the REST API's messages that the console reads. The node omits empty strings.

type DetailsAccess = "DETAILS_ACCESS_UNSPECIFIED" | "DECRYPTED" | "CONFIDENTIAL" | "UNDECRYPTABLE" | "UNAVAILABLE";

/** The arguments of a transaction of any kind. */
interface Operation {
  container?: string;
  key?: string;
  company?: string;
  to?: string;
  contract?: string;
  event_type?: string;
  event_time?: string;
  location?: string;
  facility?: string;
  vessel?: string;
  voyage?: string;
  load?: string;
  seals?: string[];
  outside_party?: string;
  remark?: string;
  hold_scope?: string;
  hold_site?: string;
  offer_expiry?: string;
  reverse?: boolean;
  reference?: string;
  clear_fields?: string[];
}

interface CustodyStatus {
  state?: string;
  changed_by?: string;
  corrected_by: string[];
  event?: Operation;
  details_access: DetailsAccess;
  with_outside_party: boolean;
}

interface Entry {
  position: string;
  kind: string;
  origin?: string;
  time?: string;
  transaction?: Record<string, Operation>;
  result?: { status: string; action?: string; code?: string; reason?: string };
  slot?: { number: number; batches: { origin: string; number: number }[] };
  weave?: { shared_size: number };
  activation?: { contract: string; version: number };
  anchor_batch_number?: number;
  credential?: string;
  equivocating_company?: string;
  disclosed_by?: string;
  giver?: string;
  receiver?: string;
  details_access: DetailsAccess;
  with_outside_party: boolean;
  custody_status?: CustodyStatus;
  links: { relation: string; position: string }[];
}

interface Container {
  container: string;
  holder?: string;
  previous_holder?: string;
  version: number;
  outside_party?: string;
  with_outside_party: boolean;
  offer?: { position: string; to: string; expiry: string };
  holds: {
    position: string; issuer: string; reason?: string; scope?: string; site?: string; details_access: DetailsAccess;
  }[];
  operator?: string;
  assignment?: { position: string; assigner: string; to: string; expiry: string; uncertain: boolean };
  requests: { position: string; receiver: string; expiry: string }[];
  owner?: string;
  state?: string;
  held_since?: string;
  in_yard_since?: string;
  location?: string;
  facility?: string;
  vessel?: string;
  voyage?: string;
  last_event?: { event_type?: string; event_time?: string; details_access: DetailsAccess };
}

interface Correction {
  container: string;
  proposer: string;
  counterparty: string;
  reverse: boolean;
  expiry: string;
}

interface Evidence {
  company: string;
  reporter: string;
  position: string;
  time: string;
}

interface Latency {
  request_count: number;
  p50_ms: number;
  p99_ms: number;
}

interface CompanyStatus {
  name: string;
  connected?: boolean;
  proven_dishonest: boolean;
  problem?: string;
}

interface MemberStatus {
  name: string;
  role?: string;
  lag: number;
  release?: string;
}

interface NodeStatus {
  company: string;
  node: string;
  leader?: string;
  serving: boolean;
  position?: string;
  private_size: number;
  shared_size: number;
  epoch: number;
  proposer?: string;
  stall_reason?: string;
  non_voting: boolean;
  participant: boolean;
  companies: CompanyStatus[];
  time: string;
  private_latency: Latency;
  shared_latency: Latency;
  members: MemberStatus[];
  tokens_file_error?: string;
  warnings: string[];
  storage_problems: string[];
}

/** A page of any list. */
interface ListPage {
  next_page_token?: string;
  unreadable_count?: number;
  has_excess_remarks?: boolean;
  cursor?: string;
  node_position?: string;
  entries?: Entry[];
  containers?: Container[];
  corrections?: Correction[];
  evidence?: Evidence[];
}
