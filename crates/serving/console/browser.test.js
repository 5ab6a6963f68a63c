// Drives the console in a real browser, on a real cluster, through a failover.
//
// KESTREL names the binary (default: the debug build), CHROMIUM the browser (default: the one on
// PATH), and SCREENSHOTS a folder for pictures. The tests share one cluster and run in order.

import assert from "node:assert/strict";
import { spawn, spawnSync } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { connect, createServer } from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { pipeline } from "node:stream";
import { after, before, test } from "node:test";
import { launch } from "./launch.js";

const binary = process.env.KESTREL ?? join(import.meta.dirname, "../../../target/debug/kestrel");
const dir = mkdtempSync(join(tmpdir(), "kestrel-console-"));
const MARKUP = "<img src=x onerror=alert(1)>";
const pids = new Map();
const [requested, errors] = [[], []];
let up, browser, page, base, otherGateway, operatorsPage, abortedCall;

const kestrel = (...args) =>
  spawnSync(binary, [...args, "--cluster", join(dir, "cluster.toml")], { encoding: "utf8" });
const shows = (selector, text) => page.locator(selector, { hasText: text }).first().waitFor();
const row = (role) => page.locator("#replicas tbody tr", { hasText: role });
const idOf = (role) => row(role).first().locator("td").first().textContent();
const kill = (node) => process.kill(pids.get(node), "SIGKILL");
const metrics = async () => (await fetch(`${base}/metrics`)).text();

const isFaded = (on, selector) =>
  on.locator(selector).evaluate((element) => {
    for (let it = element; it; it = it.parentElement)
      if (getComputedStyle(it).opacity < 1) return true;
    return false;
  });

async function screenshot(name) {
  if (process.env.SCREENSHOTS) {
    await page.screenshot({ path: join(process.env.SCREENSHOTS, `${name}.png`), fullPage: true });
  }
}

/** Waits until a check passes, since the page and the cluster both keep changing. */
async function eventually(check, triesMax = 600) {
  for (let tries = 0; tries < triesMax; tries++) {
    try {
      return await check();
    } catch {
      await page.waitForTimeout(100);
    }
  }
  return check();
}

/** Waits until the timeline has moved on by at least two blocks. */
async function blocksAdvance() {
  const seen = new Set();
  await eventually(async () => {
    seen.add(await page.locator("#timeline rect.fast title").last().textContent());
    assert.ok(seen.size >= 3, "no blocks arrive");
  });
}

before(async () => {
  up = spawn(binary, ["up", "--traffic", "--dir", dir], {
    stdio: ["ignore", "pipe", "inherit"],
  });
  for await (const line of createInterface(up.stdout)) {
    for (const [, node, pid] of line.matchAll(/((?:replica|gateway)-\d) (\d+)/g))
      pids.set(node, Number(pid));
    if (pids.size > 0) break;
  }
  up.stdout.resume();
  const urls = JSON.parse(readFileSync(join(dir, "endpoints.json"))).all_http;
  [base, otherGateway] = urls.map((url) => new URL(url).origin);
  operatorsPage = `${urls[0]}/`;

  browser = await launch();
  page = await browser.newPage({ viewport: { width: 1360, height: 860 }, colorScheme: "dark" });
  page.setDefaultTimeout(60_000);
  page.on("request", (request) => requested.push(request.url()));
  page.on("pageerror", (error) => errors.push(error));
  page.on(
    "console",
    (message) => message.text().includes("Content Security") && errors.push(message.text()),
  );
  await page.goto(operatorsPage);
});

after(async () => {
  await browser?.close();
  if (up.kill("SIGINT") && up.kill("SIGCONT")) await once(up, "exit");
  rmSync(dir, { recursive: true });
});

test("it shows the replicas, both lanes, a market and receipts", async () => {
  await shows("#health", "Taking orders · 5 of 5");
  await shows("#receipts td", "committed");
  await shows("#trades td", /buy|sell/);
  await shows("#book td", "bid");
  await shows("#timeline text", /\d calls?/);
  await shows("#latency", /\d ms p99/);
  await blocksAdvance();
  await eventually(async () => {
    assert.equal(await row("leader").count(), 1);
    const hashes = await page.locator("#replicas .hash.good").allTextContents();
    assert.deepEqual([hashes.length, new Set(hashes).size], [5, 1]);
  });

  await page.selectOption("#market", { label: "ETH" });
  await shows("#market-note", /mark \d{4}\b/);
  await page.selectOption("#market", { label: "BTC" });
});

test("calls that wait for their boundary show in the oldest wait", async () => {
  await shows("#queue", /Oldest wait(1,)?[1-9]\d\d ms/);
});

/** A page of its own, whose answers from the gateway pass through `change`. */
async function pageWith(t, change) {
  const other = await browser.newPage();
  t.after(async () => {
    await other.unrouteAll({ behavior: "ignoreErrors" });
    await other.close();
  });
  other.setDefaultTimeout(60_000);
  await other.route(/\/console\/(overview|markets(\/\d+)?)$/, async (route) => {
    const response = await route.fetch();
    await route.fulfill(response.ok() ? { json: change(await response.json()) } : { response });
  });
  await other.goto(base);
  return other;
}

test("replicas that catch up are not counted as down", async (t) => {
  const other = await pageWith(t, (data) => {
    for (const { state } of data.replicas ?? []) if (state) state.is_behind = true;
    return data;
  });
  await other.locator("#health", { hasText: "5 of 5 replicas up, 5 behind" }).waitFor();
});

test("another venue at its address gets its own markets' names", async (t) => {
  let name = "BTC";
  const other = await pageWith(t, (data) =>
    JSON.parse(JSON.stringify(data).replaceAll('"BTC"', `"${name}"`)),
  );
  await other.locator("#book td").first().waitFor();
  name = "GOLD";
  await other.waitForFunction(() => document.querySelector("#market option")?.text === "GOLD");
  await other.locator("#book td").first().waitFor();
});

test("a book that cannot be read again fades, and gives its age", async (t) => {
  const other = await pageWith(t, (data) => data);
  await other.locator("#book td").first().waitFor();
  const books = /\/console\/markets\/\d+$/;
  await other.route(books, (route) => route.fulfill({ status: 429, body: "busy" }));
  await eventually(async () => assert.ok(await isFaded(other, "#book")));
  await other.locator("#market-note", { hasText: /^not updating, \d+ s old: busy/ }).waitFor();
  await other.unroute(books);
  await other.locator("#market-note", { hasText: "mark" }).waitFor();
  await eventually(async () => assert.equal(await isFaded(other, "#book"), false));
});

test("a book that goes on says so", async () => {
  for (let step = 0; step < 9; step++)
    assert.equal(kestrel("order", "buy", "0.001", "BTC", String(50_000 + step)).status, 0);
  await shows("#book td", "more bids");
});

test("a program's words stay text", async () => {
  // The probe's constructor runs a script of one step: host call 3, which aborts.
  const probe = join(import.meta.dirname, "../../programs/examples/wasm/probe.wasm");
  const deployed = kestrel(
    "program",
    "deploy",
    "--code",
    probe,
    "u32:1",
    "u8:0",
    "u32:3",
    "text:",
    `text:${MARKUP}`,
  );
  assert.match(deployed.stderr, /aborted/);
  const receipt = page.locator("#receipts tr", { hasText: MARKUP });
  abortedCall = await receipt.locator("td").first().textContent();
  assert.equal(await page.locator("main img").count(), 0);
});

async function newPage(t, url, width = 1360) {
  const other = await browser.newPage({ viewport: { width, height: 800 } });
  t.after(() => other.close());
  other.setDefaultTimeout(60_000);
  await other.goto(url);
  return other;
}

async function search(on, call) {
  await on.fill("#call", call);
  await on.press("#call", "Enter");
  return on.locator("#found", { hasNotText: "Searching" }).textContent();
}

test("a receipt is found by its number, and only the operator and its sender are told why it reverted", async (t) => {
  // Calls of the traffic abort too, but have another sender.
  const call = abortedCall;
  assert.equal(page.url(), `${base}/`);
  assert.match(await search(page, call), /the program aborted/);
  assert.match(await search(page, "1"), /committed/);
  assert.match(await search(page, "99,999,999"), /is not among/);
  const pageOf = (...flags) =>
    `${base}/t/${JSON.parse(kestrel("token", "new", "--json", "--gateway", "1", ...flags).stdout).token}/`;
  const sendersPage = await newPage(t, pageOf());
  await eventually(async () => assert.match(await search(sendersPage, call), /aborted/), 30);
  const tradersPage = pageOf("--key", join(dir, "keys/account-2.key"));
  for (const url of [base, tradersPage, operatorsPage.replace(/.{8}\/$/, "00000000/")]) {
    const other = await newPage(t, url);
    assert.match(await search(other, call), /reverted$/);
    await other.locator("#receipts-note", { hasText: "operator's token" }).waitFor();
  }
});

test("a search waits for its turn, and for a call that has yet to settle", async () => {
  for (const call of ["2", "3"]) {
    await page.fill("#call", call);
    await page.press("#call", "Enter");
  }
  assert.match(await search(page, "1"), /committed/);
  const last = await page.locator("#receipts td").first().textContent();
  const coming = String(Number(last.replaceAll(",", "")) + 30);
  assert.match(await search(page, coming), /If it is queued|Outcome/);
  await page.locator("#found td").first().waitFor();
});

test("a token needs no last slash, and one that is refused is said to be", async (t) => {
  const bare = await newPage(t, operatorsPage.slice(0, -1));
  await bare.locator("#receipts td").first().waitFor();
  await bare.waitForFunction(() => !document.querySelector("#receipts-note").textContent);
  const wrong = await newPage(t, operatorsPage.replace(/.{8}\/$/, "00000000/"));
  await wrong.locator("#receipts-note", { hasText: "token is revoked" }).waitFor();
});

test("held withdrawals show in the header, the status and the metrics", async () => {
  assert.equal(kestrel("admin", "withdrawals", "hold").status, 0);
  try {
    await shows("#health.slow", "Taking orders: withdrawals held");
    await eventually(() => assert.match(kestrel("status").stdout, /TROUBLE withdrawals_held/));
    assert.match(await metrics(), /^kestrel_trouble{name="withdrawals_held".* 1/m);
  } finally {
    assert.equal(kestrel("admin", "withdrawals", "release").status, 0);
  }
  await shows("#health.good", "Taking orders");
});

test("selected text stays, and its table goes on afterwards", async () => {
  const hash = page.locator("#replicas .hash").first();
  const selected = () => page.evaluate(() => String(getSelection()).trim());
  // The page's layout may shift under the pointer.
  const text = await eventually(async () => {
    const { x, y } = await hash.boundingBox();
    await page.mouse.dblclick(x + 10, y + 5);
    return /^[0-9a-f]{12}$/.exec(await selected())[0];
  });
  await blocksAdvance();
  assert.equal(await selected(), text);
  await page.click("h1");
  await eventually(async () => assert.ok(!(await hash.textContent()).includes(text)));
});

test("none of twenty pages is turned away", async () => {
  const paths = ["markets", "markets/0", "markets/1", "markets/2", "overview"];
  const asked = paths.flatMap((path) =>
    Array.from({ length: 20 }, () => fetch(`${base}/console/${path}`)),
  );
  const statuses = (await Promise.all(asked)).map((it) => it.status);
  assert.ok(statuses.includes(200) && !statuses.includes(429), String(statuses));
});

test("every metric that an alert uses is served", async (t) => {
  const flags = ["--health", "127.0.0.1:0", "--cluster", join(dir, "cluster.toml")];
  const feeder = spawn(binary, ["oracle", "-", ...flags]);
  t.after(() => feeder.kill());
  const [firstLine] = await once(createInterface(feeder.stderr), "line");
  const fed = await (await fetch(`http://${JSON.parse(firstLine).address}/metrics`)).text();
  const rules = readFileSync(join(import.meta.dirname, "../../../deploy/alerts.yml"), "utf8");
  await eventually(async () => {
    const served = await metrics();
    for (const [name] of rules.matchAll(/kestrel_\w+/g)) {
      const source = name.startsWith("kestrel_feeder_") ? fed : served;
      assert.match(source, new RegExp(`^${name}[ {]`, "m"));
    }
  });
});

test("bad requests are refused", async () => {
  for (const [method, path, status] of [
    ["GET", "/console/markets/999", 404],
    ["GET", "/console/markets/x", 400],
    ["GET", "/console/nothing.js", 404],
    ["POST", "/console/overview", 405],
  ]) {
    await eventually(async () =>
      assert.equal((await fetch(base + path, { method })).status, status, path),
    );
  }
});

test("nothing is cut off on a phone or a tablet", async (t) => {
  for (const width of [390, 1024]) {
    const small = await newPage(t, operatorsPage, width);
    for (const box of ["#book", "#trades", "#receipts"])
      await small.locator(`${box} td`).first().waitFor();
    const cutOff = await small.$$eval("html, section, .scroll", (boxes) =>
      boxes.filter((it) => it.scrollWidth > it.clientWidth).map((it) => it.id || it.tagName),
    );
    if (process.env.SCREENSHOTS)
      await small.screenshot({
        path: join(process.env.SCREENSHOTS, `${width}.png`),
        fullPage: true,
      });
    assert.deepEqual(cutOff, [], `at ${width} px`);
  }
});

test("it is not green while stale marks reject orders", async () => {
  await shows("#health.good", "Taking orders");
  assert.equal(kestrel("admin", "limits", "--price-age-ms", "1").status, 0);
  await shows("#health.bad", "Not taking orders: stale marks");
  await shows("#troubles li", "no fresh price for BTC");
  await screenshot("stale-marks");
  // Later tests stop `up`, and with it the oracle.
  assert.equal(kestrel("admin", "limits", "--price-age-ms", "3600000").status, 0);
  await shows("#health.good", "Taking orders");
  await page.locator("#troubles").waitFor({ state: "hidden" });
});

test("it does not say that it takes orders while markets are closed or jumping", async () => {
  const admin = (...args) => assert.equal(kestrel("admin", ...args).status, 0);
  admin("halt", "BTC");
  await shows("#health.bad", "Only 2 of 3 markets trade: markets closed");
  admin("cancel-only", "ETH");
  admin("cancel-only", "SOL");
  await shows("#health.bad", "Not taking orders: markets closed");
  await shows("#troubles li", "no orders are taken in BTC, ETH, SOL");
  await screenshot("closed");
  for (const market of ["BTC", "ETH", "SOL"]) admin("open", market);
  await shows("#health.good", "Taking orders");

  // `up` repeats whichever price it last read, so it may overwrite one that is set by hand.
  const priceUntil = (price, words) =>
    eventually(async () => {
      admin("price", "SOL", price);
      assert.match(await page.textContent("#health"), words);
    });
  admin("guards", "--jump-wait-ms", "60000");
  await priceUntil("900", /^Only 2 of 3 markets trade: jumping marks/);
  await shows("#health.bad", "jumping marks");
  await priceUntil("150", /^Taking orders/);
  await shows("#health.good", "Taking orders");
});

test("it is not green while a gateway or a voter is frozen", async () => {
  for (const [node, trouble] of [
    ["gateway-2", "new clients cannot trade through gateway 2"],
    [`replica-${await idOf("follower")}`, /replica (behind|down)/],
  ]) {
    process.kill(pids.get(node), "SIGSTOP");
    try {
      await shows("#troubles li", trouble);
      await shows("#health.slow", "Taking orders");
    } finally {
      process.kill(pids.get(node), "SIGCONT");
    }
    await shows("#health.good", "Taking orders · 5 of 5");
  }
});

test("its capacity counts the other gateway's load", async (t) => {
  const text = readFileSync(join(dir, "cluster.toml"), "utf8");
  const [rest, first, second] = text.split("[[gateway]]");
  const port = /address = "127.0.0.1:(\d+)"/.exec(first)[1];
  // It gives the first gateway a load that no real one has, in as many bytes.
  const relay = createServer((client) => {
    const gateway = connect(Number(port), "127.0.0.1").setEncoding("latin1");
    const busy = (_, load) => `["${"busy".padEnd(4 + load.length)}",250]`;
    const answers = gateway.map((bytes) => bytes.replace(/\["clients",(\d+)]/, busy));
    pipeline(client, gateway, () => {});
    pipeline(answers, client.setDefaultEncoding("latin1"), () => {});
  });
  await once(relay.listen(0, "127.0.0.1"), "listening");
  // Another process stands in for the second gateway, and reaches the first through that relay.
  const relayed = first.replace(`:${port}"`, `:${relay.address().port}"`);
  const moved = (it) => it.replaceAll("127.0.0.1", "127.0.0.2");
  const file = join(dir, "relayed.toml");
  writeFileSync(file, [rest, relayed, moved(second)].join("[[gateway]]"));
  process.kill(pids.get("gateway-2"), "SIGSTOP");
  const standIn = spawn(binary, ["gateway", "--id", "2", "--cluster", file], { stdio: "ignore" });
  try {
    await eventually(() => fetch(`${moved(otherGateway)}/healthz`));
    const other = await newPage(t, moved(otherGateway));
    await other.locator("#venue", { hasText: "250%, by busy" }).waitFor();
  } finally {
    standIn.kill("SIGKILL");
    relay.close();
    process.kill(pids.get("gateway-2"), "SIGCONT");
  }
  await shows("#health.good", "Taking orders · 5 of 5");
});

test("it carries on through the leader's death", async () => {
  await screenshot("healthy");
  // `up` would start whatever is killed again.
  up.kill("SIGSTOP");
  const old = await idOf("leader");
  kill(`replica-${old}`);
  await shows("#troubles li", `replica down, replica ${old}`);
  await shows("#health.slow", "Taking orders · 4 of 5");
  assert.equal(await idOf("unreachable"), old);
  assert.notEqual(await idOf("leader"), old);
  await blocksAdvance();
  await eventually(async () => assert.equal((await fetch(`${base}/readyz`)).status, 200));
  assert.match(await metrics(), new RegExp(`^kestrel_replica_up{replica="${old}"} 0`, "m"));
  await screenshot("failover");
});

test("without a majority it says so, and is alive but not ready", async () => {
  for (const left of [3, 2]) {
    kill(`replica-${await idOf("follower")}`);
    await shows("#health", `${left} of 5`);
  }
  await shows("#health", "Not taking orders: no leader has a majority");
  assert.equal((await fetch(`${base}/readyz`)).status, 503);
  assert.equal((await fetch(`${base}/healthz`)).status, 200);
  assert.match(await metrics(), /^kestrel_has_leader 0/m);
});

test("in an outage nothing looks live", async () => {
  await eventually(async () => {
    assert.ok(await isFaded(page, "#book"), "the book");
    assert.ok(await isFaded(page, "#venue"), "the venue's figures");
    assert.match(await page.textContent("#market-note"), /^not updating, \d+ s old/);
  });
  const { venue } = await (await fetch(`${base}/console/overview`)).json();
  assert.ok(venue.oracle_age_ms >= venue.age_ms, "the mark is younger than the news of it");
  await screenshot("no-majority");
});

test("when its gateway dies it marks its data as stale, and points to another", async () => {
  kill("gateway-1");
  await shows("body.stale #health", "not answering");
  assert.equal(await page.locator("#health a").getAttribute("href"), `${otherGateway}/`);
});

test("it fetched nothing from outside, and threw nothing", () => {
  assert.deepEqual(
    requested.filter((url) => !url.startsWith(base)),
    [],
  );
  assert.deepEqual(errors, []);
});

test("the link to another gateway takes the token along", async () => {
  await page.click("#health a");
  await page.waitForURL(`${otherGateway}/`);
  assert.ok(operatorsPage.includes(await page.evaluate(() => sessionStorage.getItem("token"))));
});
