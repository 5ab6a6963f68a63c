// Looks at a console one of whose replicas has diverged. A Rust test, which can make one diverge,
// runs it: `node diverged.test.js URL REPLICA`.

import assert from "node:assert/strict";
import { launch } from "./launch.js";

const [url, wrong] = process.argv.slice(2);
const browser = await launch();
try {
  const page = await browser.newPage();
  page.setDefaultTimeout(60_000);
  await page.goto(url);
  await page.locator("#health.bad", { hasText: "diverged" }).waitFor();
  await page.locator("#troubles .bad", { hasText: `diverged, replica ${wrong}` }).waitFor();
  const rows = page.locator("#replicas tbody tr", { hasText: "diverged" });
  assert.deepEqual(await rows.locator("td:first-child").allTextContents(), [wrong]);
  assert.equal(await rows.locator(".hash.good").count(), 0, "its hash has a tick");
  await page.locator("#replicas .hash.good").nth(3).waitFor();
} finally {
  await browser.close();
}
