// The header and the table of replicas.

import { byId, bytes, facts, html, table, UNKNOWN, whole } from "./dom.js";

/** @param {Overview} overview */
export function showCluster({ gateway, trouble, replicas, venue }) {
  document.body.classList.remove("stale");
  const up = replicas.filter(({ state }) => state && state.role !== "rejoining").length;
  const count = `${up} of ${replicas.length} replicas up`;
  if (replicas.some(({ state }) => state?.differs))
    showHealth("bad", `State hashes differ · ${count}`);
  else if (trouble) showHealth("bad", `Not taking orders: ${trouble} · ${count}`);
  else showHealth(up === replicas.length ? "good" : "slow", `Taking orders · ${count}`);

  byId("venue").replaceChildren(
    ...facts({
      Gateway: String(gateway),
      Accounts: whole(venue?.accounts),
      "Open orders": whole(venue?.open_orders),
      "Insurance fund": venue?.insurance.replace(/(?<!\.\d*)\B(?=(\d{3})+\b)/g, ",") ?? UNKNOWN,
      "Oldest mark": whole(venue?.oracle_age_ms, " ms"),
    }),
  );
  const headings = [
    "Id",
    "Role",
    "Term",
    "Block",
    "Lag",
    "Boundary",
    "State hash",
    "Memory",
    "Disk free",
  ];
  const rows = replicas.map(({ id, state }) => [
    String(id),
    ...(state ? cells(state) : unreachable()),
  ]);
  byId("replicas").replaceChildren(table(headings, rows, "No replica is configured."));
}

/** @param {string[]} others */
export function showUnreachable(others) {
  if (document.body.classList.contains("stale")) return;
  document.body.classList.add("stale");
  showHealth("bad", "This gateway is not answering. Retrying.");
  byId("health").append(...others.map((href) => Object.assign(html("a", "", href), { href })));
}

/** @param {string} tone @param {string} text */
function showHealth(tone, text) {
  const health = byId("health");
  health.className = tone;
  // A screen reader announces every change.
  if (health.textContent !== text) health.textContent = text;
}

/** @param {ReplicaState} state */
function cells(state) {
  const tone = { leader: "leader", diverged: "bad", rejoining: "slow" }[state.role] ?? "";
  const waiting = state.waiting_for ? html("small", "", `waiting for ${state.waiting_for}`) : "";
  const hash = state.hash && `${state.hash[1].slice(0, 12)} ${state.differs ? "✗" : "✓"}`;
  return [
    html("span", tone, state.role, waiting),
    whole(state.term),
    whole(state.block),
    whole(state.lag_ms, " ms"),
    whole(state.hash?.[0]),
    hash ? html("span", state.differs ? "hash bad" : "hash good", hash) : UNKNOWN,
    bytes(state.state_bytes),
    bytes(state.disk_free_bytes),
  ];
}

function unreachable() {
  return [html("span", "bad", "unreachable"), ...Array(7).fill(UNKNOWN)];
}
