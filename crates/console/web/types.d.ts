// The JSON of src/overview.rs and src/market.rs.

interface Overview {
  gateway: number;
  others: string[];
  trouble: string | null;
  replicas: { id: number; state: ReplicaState | null }[];
  blocks: Block[];
  seconds: Second[];
  venue: {
    accounts: number;
    open_orders: number;
    insurance: string;
    oracle_age_ms: number | null;
  } | null;
  queued_calls: number | null;
  window_us: number | null;
  slow_block: { calls: number; cpu_us: number; settle_us: number; reruns: number } | null;
  receipts: Receipt[];
}

interface ReplicaState {
  role: string;
  term: number;
  block: number;
  lag_ms: number;
  hash: [boundary: number, hex: string] | null;
  differs: boolean;
  state_bytes: number;
  disk_free_bytes: number;
  waiting_for: string | null;
}

interface Block {
  number: number;
  lane: "fast" | "slow";
  count: number;
  age_ms: number;
}

interface Second {
  requests: number;
  calls: number;
  p50_ms: number | null;
  p99_ms: number | null;
}

interface Receipt {
  call: number;
  program: number | null;
  read: number;
  settled: number;
  gas: number;
  late_gas: number;
  fills: number;
  revert: string | null;
}

interface Listing {
  id: number;
  name: string;
  status: string;
  mark: string;
  tick: string;
  lot: string;
}

interface Level {
  price: number;
  lots: number;
}

interface Activity {
  bids: Level[];
  asks: Level[];
  trades: [time: number, trade: Level & { taker_side: "buy" | "sell" }][];
}
