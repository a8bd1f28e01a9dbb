// Times the load of a page with 100 scripts on 10 hosts. Each variant has its own browser, and they alternate at every
// load, so that a change of the machine's load affects all of them. Needs root.
// Usage: BROWSER_NAME=chromium|firefox node test/measure-gate.js [VARIANT...]
// A variant is "none", "listener" (which releases each request at once), "installed", or a copy of extension/.

import { spawn } from "node:child_process";
import { cpus, loadavg } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { Cluster, EXTENSION_DIRECTORY, readCpuTime } from "./support.js";

const VARIANTS = process.argv.length > 2 ? process.argv.slice(2) : ["none", "listener", "installed"];
const [WARMUP_COUNT, LOAD_COUNT] = [3, Number(process.env.LOAD_COUNT ?? 21)];
const SERVER_DELAYS_MS = [0, 30];

// The operators share the browsers' CPUs here, so their tick is long.
const cluster = new Cluster();
await cluster.start(["--profile", "fleet", "--tick-ms", "5000"]);
const agentProcessId = (await cluster.listNodes()).find(({ name }) => name === "agent").pid;

function startVariant(variant) {
  const [command, script] = ["run-isolated", "gate-variant.js"].map((name) => join(EXTENSION_DIRECTORY, "test", name));
  const { stdin, stdout } = spawn(command, [process.execPath, script, variant, cluster.directory], {
    stdio: ["pipe", "pipe", "inherit"],
  });
  return { stdin, lines: createInterface(stdout)[Symbol.asyncIterator]() };
}

const browsers = [];

/** Returns one sample of each variant. The first round starts the browsers, one at a time. */
async function measureRound(delayMs) {
  const samples = [];
  for (const [index, variant] of VARIANTS.entries()) {
    const { stdin, lines } = (browsers[index] ??= startVariant(variant));
    const startCpuMs = readCpuTime(agentProcessId);
    stdin.write(`${delayMs}\n`);
    const sample = JSON.parse((await lines.next()).value);
    samples.push({ ...sample, agentCpuMs: readCpuTime(agentProcessId) - startCpuMs });
  }
  return samples;
}

/** Returns the median, and the quartiles in parentheses. */
function formatQuartiles(values) {
  const sorted = values.map(Math.round).sort((a, b) => a - b);
  const [lower, median, upper] = [0.25, 0.5, 0.75].map((rank) => sorted[Math.round(rank * (sorted.length - 1))]);
  return `${median} (${lower}, ${upper})`;
}

console.log(`${cpus()[0].model}; medians and quartiles of ${LOAD_COUNT} loads, in ms`);
for (const delayMs of SERVER_DELAYS_MS) {
  const rounds = [];
  while (rounds.length < WARMUP_COUNT + LOAD_COUNT) rounds.push(await measureRound(delayMs));
  const summarize = (getValue) => formatQuartiles(rounds.slice(WARMUP_COUNT).map(getValue));
  const createRow = (index) => ({
    wall: summarize((samples) => samples[index].wallMs),
    [`above ${VARIANTS[0]}`]: summarize((samples) => samples[index].wallMs - samples[0].wallMs),
    "browser CPU": summarize((samples) => samples[index].browserCpuMs),
    "agent CPU": summarize((samples) => samples[index].agentCpuMs),
  });
  console.log(`Server delay ${delayMs} ms, load average ${loadavg()[0]}`);
  console.table(Object.fromEntries(VARIANTS.map((variant, index) => [variant, createRow(index)])));
}
browsers.forEach(({ stdin }) => stdin.end());
for (const { lines } of browsers) await lines.next();
await cluster.stop();
