// Times every interface on single URLs and on thousands. Usage: node test/measure.js [OPTIONS OF cluster up]

import { execFileSync } from "node:child_process";
import { writeFile } from "node:fs/promises";
import { connect } from "node:net";
import { dirname, join } from "node:path";
import { createInterface } from "node:readline";
import { BINARY_PATH, Cluster, EXTENSION_DIRECTORY } from "./support.js";

// Each URL has 6 expressions that no other has, and one URL in 100 is listed instead.
const urls = Array.from({ length: 2000 }, (_, index) =>
  index % 100 === 99 ? `http://host-${index}.phishing.test/` : `http://www.site-${index}.test/news/article`,
);
const singleUrls = urls.slice(0, 20);
const cluster = new Cluster();
await cluster.start(process.argv.slice(2));
const urlPath = join(cluster.directory, "urls.txt");
await writeFile(urlPath, urls.join("\n"));

/**
 * Checks `urls` in consecutive requests of `batchSize`.
 * @param {string} name @param {string[]} urls @param {number} batchSize
 * @param {(batch: string[]) => Promise<number>} checkBatch Returns the number of refused URLs.
 */
async function measureInterface(name, urls, batchSize, checkBatch) {
  const start = performance.now();
  let refusedCount = 0;
  for (let index = 0; index < urls.length; index += batchSize) {
    refusedCount += await checkBatch(urls.slice(index, index + batchSize));
  }
  console.log(`${name}: ${urls.length} URLs, ${(performance.now() - start).toFixed(3)} ms, ${refusedCount} refused`);
}

function measureLibraries() {
  const [buildDirectory, crate] = [dirname(BINARY_PATH), join(EXTENSION_DIRECTORY, "../crates/blindlist-ffi")];
  const program = join(cluster.directory, "measure_checks");
  const inputs = [join(crate, "examples/measure_checks.c"), join(buildDirectory, "libblindlist_ffi.a")];
  execFileSync("cc", ["-O2", "-I", join(crate, "include"), ...inputs, "-lm", "-o", program]);
  const filter = process.argv.includes("--prefilter") ? [join(cluster.directory, "filters")] : [];
  for (const path of [join(buildDirectory, "examples/measure_checks"), program]) {
    execFileSync(path, [join(cluster.directory, "public/client.toml"), urlPath, ...filter], { stdio: "inherit" });
  }
}

async function measureAgentSocket() {
  const socket = connect(join(cluster.directory, "run/agent.sock"));
  const lines = createInterface(socket)[Symbol.asyncIterator]();
  await lines.next();
  await measureInterface("Agent socket, one at a time", singleUrls, 1, async ([url]) => {
    socket.write(`${JSON.stringify({ id: 0, url })}\n`);
    return Number(JSON.parse((await lines.next()).value).status === "refused");
  });
  socket.end();
  await measureInterface("Agent socket, blindlist check", urls, urls.length, async (batch) => {
    const { stdout } = await cluster.runCommand(["check", ...batch]).catch((error) => error);
    return batch.length - stdout.match(/^(LISTED|not listed)/gm).length;
  });
}

/** @param {string[]} batch */
async function findMatches(batch) {
  const body = JSON.stringify({ threatInfo: { threatEntries: batch.map((url) => ({ url })) } });
  const headers = { "content-type": "application/json" };
  const response = await fetch(cluster.safeBrowsingUrl, { method: "POST", headers, body });
  await response.json();
  return response.ok ? 0 : batch.length;
}

measureLibraries();
await measureAgentSocket();
await findMatches([]);
await measureInterface("threatMatches:find, one at a time", singleUrls, 1, findMatches);
await measureInterface("threatMatches:find, 500 per request", urls, 500, findMatches);
await cluster.stop();
