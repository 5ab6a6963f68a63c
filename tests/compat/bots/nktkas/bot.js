// A bot on @nktkas/hyperliquid. It trades over its socket, and keeps its books from the feeds.

import { createInterface } from "node:readline";
import * as hl from "@nktkas/hyperliquid";
import { SymbolConverter } from "@nktkas/hyperliquid/utils";
import { privateKeyToAccount } from "viem/accounts";

const [url, user, privateKey] = process.argv.slice(2);
const http = new hl.HttpTransport({ apiUrl: url, rpcUrl: url });
const transport = new hl.WebSocketTransport({ url: `ws${url.slice(4)}/ws` });
const wallet = privateKeyToAccount(`0x${privateKey.replace("0x", "")}`);
const exchange = new hl.ExchangeClient({ transport, wallet });
const feeds = new hl.SubscriptionClient({ transport });
const asset = (await SymbolConverter.create({ transport: http })).getAssetId("ETH");
if (asset === undefined) throw new Error("the venue has no ETH");

const [orders, fills] = [new Map(), new Map()];
let position = "0";
await feeds.orderUpdates({ user }, (updates) => {
  for (const { order, status } of updates) {
    if (status === "open") orders.set(order.oid, [order.oid, order.sz, order.limitPx]);
    else orders.delete(order.oid);
  }
});
await feeds.userFills({ user }, (update) => {
  for (const fill of update.fills) fills.set(fill.tid, [fill.oid, fill.sz, fill.px]);
});
await feeds.clearinghouseState({ user }, ({ clearinghouseState }) => {
  position = clearinghouseState.assetPositions[0]?.position.szi ?? "0";
});
setInterval(() => {
  const books = { orders: [...orders.values()], fills: [...fills.values()], position };
  console.log("BOOKS", JSON.stringify(books));
}, 200);

for await (const line of createInterface(process.stdin)) {
  const [verb, first, price] = line.split(" ");
  const order = { a: asset, b: true, s: first, p: price, r: false };
  const answer =
    verb === "buy"
      ? exchange.order({ orders: [{ ...order, t: { limit: { tif: "Gtc" } } }], grouping: "na" })
      : exchange.cancel({ cancels: [{ a: asset, o: Number(first) }] });
  console.log(line, await answer.then((it) => JSON.stringify(it), String));
}
process.exit();
