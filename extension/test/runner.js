// The functions of `node:test`, with a timeout for each test and hook, so that a hang fails under its name.
// The option `--test-timeout` would instead apply to a whole file.

import assert from "node:assert/strict";
import * as test from "node:test";

const OPTIONS = { timeout: 180_000 };
const EXIT_TIMEOUT_MS = 60_000;

export const { describe } = test;

/** @typedef {() => Promise<void>} Body */

/** @param {string} name @param {[Body] | [test.TestOptions, Body]} rest */
export function it(name, ...rest) {
  const [options, body] = rest.length === 1 ? [{}, ...rest] : rest;
  return test.it(name, { ...OPTIONS, ...options }, body);
}

/** A test of a known issue, one of whose assertions must fail. A timeout does not count. @param {string} name @param {Body} body */
export const itFails = (name, body) =>
  it(`expected failure: ${name}`, () => assert.rejects(body, assert.AssertionError));

export const [before, beforeEach, afterEach, after] = [test.before, test.beforeEach, test.afterEach, test.after].map(
  (registerHook) => (/** @type {() => unknown} */ body) => registerHook(body, OPTIONS),
);

// A hook that has timed out leaves a browser or a server, which would keep the process running.
test.after(() => void setTimeout(() => process.exit(1), EXIT_TIMEOUT_MS).unref());
