// The header, the troubles and the table of replicas.

import { byId, bytes, facts, fill, html, table, UNKNOWN, whole } from "./dom.js";
import { withToken } from "./gateway.js";

/** The gateway reads the venue's figures about once a second. */
const VENUE_AGE_MAX_MS = 4000;

/** @param {Overview} overview */
export function showCluster({ gateway, verdict, troubles, replicas, venue, capacity }) {
  document.body.classList.remove("stale");
  const members = replicas.filter(({ is_member }) => is_member);
  const up = members.filter(({ state }) => state);
  const behind = up.filter(({ state }) => state?.is_behind).length;
  const count = `${up.length} of ${members.length} replicas up${behind ? `, ${behind} behind` : ""}`;
  showHealth(verdict.tone, `${verdict.headline} · ${count}`);
  fill("troubles", ...troubles.map(troubleItem));

  /** @param {string | undefined} amount */
  const money = (amount) => amount?.replace(/(?<!\.\d*)\B(?=(\d{3})+\b)/g, ",") ?? UNKNOWN;
  byId("venue").classList.toggle("old", (venue?.age_ms ?? 0) > VENUE_AGE_MAX_MS);
  fill(
    "venue",
    ...facts({
      Gateway: String(gateway),
      Accounts: whole(venue?.accounts),
      "Open orders": whole(venue?.open_orders),
      "Insurance fund": money(venue?.insurance),
      "The fund holds": venue?.fund_holds ?? UNKNOWN,
      Debt: money(venue?.debt),
      "Oldest mark": whole(venue?.oracle_age_ms, " ms"),
      "Pending liquidations": whole(venue?.liquidations_pending),
      "Capacity used": capacity ? `${capacity.percent}%, by ${capacity.job}` : UNKNOWN,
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
  const rows = replicas.map(({ id, is_member, state }) => [
    String(id),
    ...(state ? cells(state) : unreachable(is_member)),
  ]);
  fill("replicas", table(headings, rows, "No replica is configured."));
}

/** @param {string[]} others */
export function showUnreachable(others) {
  if (document.body.classList.contains("stale")) return;
  document.body.classList.add("stale");
  showHealth("bad", "This gateway is not answering. Retrying.");
  byId("health").append(...others.map(link));
}

/** A link that is followed takes the token along, and one that is copied does not. @param {string} href */
function link(href) {
  const element = Object.assign(html("a", "", href), { href });
  element.addEventListener("click", () => Object.assign(element, { href: withToken(href) }));
  return element;
}

/** @param {string} tone @param {string} text */
function showHealth(tone, text) {
  const health = byId("health");
  health.className = tone;
  // A screen reader announces every change.
  if (health.textContent !== text) health.textContent = text;
}

/** @param {Trouble} trouble */
function troubleItem({ name, replicas, detail, grave }) {
  const whose = `, replica${replicas.length > 1 ? "s" : ""} ${replicas.join(" ")}`;
  const heading = name.replaceAll("_", " ") + (replicas.length > 0 ? whose : "");
  return html("li", "", html("strong", grave ? "bad" : "slow", heading), `: ${detail}`);
}

/** @param {ReplicaState} state */
function cells(state) {
  const behind = state.is_behind ? "slow" : "";
  const tone = { leader: "leader", diverged: "bad" }[state.role] ?? behind;
  // A hash that no other replica can confirm gets no tick.
  const [hashTone, mark] =
    state.agrees === null ? ["", "?"] : state.agrees ? ["good", "✓"] : ["bad", "✗"];
  const waiting = state.waiting_for ? html("small", "", `waiting for ${state.waiting_for}`) : "";
  const hash = state.hash && `${state.hash[1].slice(0, 12)} ${mark}`;
  return [
    html("span", tone, state.role, waiting),
    whole(state.term),
    whole(state.block),
    html("span", behind, whole(state.lag_ms, " ms")),
    whole(state.hash?.[0]),
    hash ? html("span", `hash ${hashTone}`, hash) : UNKNOWN,
    bytes(state.state_bytes),
    bytes(state.disk_free_bytes),
  ];
}

/** @param {boolean} isMember */
function unreachable(isMember) {
  return [
    isMember ? html("span", "bad", "unreachable") : "not a member",
    ...Array(7).fill(UNKNOWN),
  ];
}
