// Without a policy, Chromium lets the extension hold no request.

import assert from "node:assert/strict";
import {
  PREFILTER_OPTIONS,
  browser,
  clickLink,
  createFalseMatchHost,
  listFiles,
  openPage,
  setUpSuite,
  waitForFile,
  waitForToolbar,
  waitForWarning,
} from "./fixture.js";
import { describe, it } from "./runner.js";
import { FILE_SIZE } from "./servers.js";
import { EXTENSION_DIRECTORY, runBlindlist, waitUntil } from "./support.js";

describe("unpacked extension", () => {
  setUpSuite(PREFILTER_OPTIONS, async (configPath) => {
    runBlindlist("extension", "register", "--config", configPath, "--user-data-dir", browser.profileDirectory);
    browser.extensionId = "khdgnhmghfolbhpikfincjgbgnnagigp";
    await browser.startBrowser([`--load-extension=${EXTENSION_DIRECTORY}`, "about:blank"]);
  });

  it("says that requests are not held", async () => {
    await openPage("https://site.test/");
    await waitForToolbar("https://site.test/", "?", /Requests are not held/);
  });

  it("replaces a listed page after its load", async () => {
    const tabId = await browser.openTab("https://phishing.test/");
    assert.equal(await waitForWarning("listed"), tabId);
  });

  it("cancels a listed download, and repeats that of a false match", async () => {
    const tabId = await openPage("https://site.test/");
    await clickLink(tabId, "https://phishing.test/listed.txt");
    await waitForWarning("listed");
    await clickLink(tabId, `https://${createFalseMatchHost()}/file.txt`);
    await waitForFile(FILE_SIZE);
    await waitUntil("only that file exists", () => listFiles().join() === "file.txt");
  });
});
