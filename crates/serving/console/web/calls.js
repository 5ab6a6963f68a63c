// The call queue, and the latest receipts.

import { byId, facts, fill, html, table, UNKNOWN, whole } from "./dom.js";
import { isTokenRefused, load } from "./gateway.js";

/** The gateway makes one search a second, and answers others with this status meanwhile. */
const BUSY = 429;
const SEARCH_PATIENCE_MS = 10_000;

/** The last call that is known to have settled. Calls settle in order. */
let lastSettled = 0;
const pause = () => new Promise((resolve) => setTimeout(resolve, 250));

/** @param {Overview} overview */
export function showCalls({
  queued_calls,
  call_wait_ms,
  slow_block,
  window_us,
  receipts,
  shows_reasons,
}) {
  /** @param {number} micros */
  const ms = (micros) => (micros / 1000).toFixed(1);
  fill(
    "queue",
    ...facts({
      Queued: whole(queued_calls),
      "Oldest wait": whole(call_wait_ms, " ms"),
      "Last slow block": whole(slow_block?.calls),
      Computing: slow_block ? `${ms(slow_block.cpu_us)} ms` : UNKNOWN,
      "Window used":
        slow_block && window_us
          ? `${ms(slow_block.settle_us)} of ${whole(window_us / 1000)} ms`
          : UNKNOWN,
      Reruns: whole(slow_block?.reruns),
    }),
  );
  const hint =
    "To see why calls revert, open this page at the address of the operator's token. " +
    "With your own token, search for your call.";
  fill("receipts", receiptTable(receipts, "This gateway has seen no call settle."));
  const refusal = isTokenRefused ? "This page's token is revoked, or is not of this venue. " : "";
  fill("receipts-note", shows_reasons ? "" : refusal + hint);
  lastSettled = receipts[0]?.call ?? lastSettled;
}

const sought = /** @type {HTMLInputElement} */ (byId("call"));

/** Counts the searches and edits, each of which ends the search before it. */
let turns = 0;

/** Shows a call's receipt, now or once it has settled. @param {string} call */
async function find(call) {
  const turn = ++turns;
  /** @param {Node | string} content */
  const show = (content) => turn === turns && byId("found").replaceChildren(content);
  if (!call) return show("");
  if (!/^\d{1,19}$/.test(call))
    return show(html("p", "bad", "Give a call's number, such as 1,204."));
  show(html("p", "empty", "Searching"));
  let deadline = Date.now() + SEARCH_PATIENCE_MS;
  while (turn === turns) {
    const mayBeQueued = () => Number(call) > lastSettled;
    const wasUnsettled = mayBeQueued();
    try {
      const receipt = await load(`calls/${call}`);
      const missing = `Call ${call} is not among the archive's receipts of the last hour.`;
      const outlook = wasUnsettled ? " If it is queued, its receipt will appear here." : "";
      show(receiptTable(receipt ? [receipt] : [], missing + outlook));
      if (receipt || !wasUnsettled) break;
      while (turn === turns && mayBeQueued()) await pause();
      deadline = Date.now() + SEARCH_PATIENCE_MS;
    } catch (error) {
      const { message, cause } = /** @type {Error} */ (error);
      if (cause !== BUSY || Date.now() > deadline)
        return show(html("p", "bad", `The search failed: ${message}`));
      await pause();
    }
  }
}

byId("search").addEventListener("submit", (event) => {
  event.preventDefault();
  find(sought.value.replace(/[\s,_]/g, ""));
});
sought.addEventListener("input", () => find(""));

/** @param {Receipt[]} receipts @param {string} whenEmpty */
function receiptTable(receipts, whenEmpty) {
  const headings = ["Call", "Program", "Read", "Settled", "Gas", "Late", "Fills", "Outcome"];
  const rows = receipts.map(({ call, program, read, settled, gas, late_gas, fills, revert }) => {
    const outcome = html("span", revert === null ? "good" : "bad", revert ?? "committed");
    return [
      ...[call, program, read, settled, gas, late_gas, fills].map((value) => whole(value)),
      outcome,
    ];
  });
  return table(headings, rows, whenEmpty);
}
