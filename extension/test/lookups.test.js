// Without a prefilter every request needs lookups, so a page can fill its queue share.

import assert from "node:assert/strict";
import {
  browser,
  clickLink,
  cluster,
  createPageUrl,
  expectNoRequest,
  openPage,
  proxy,
  runScript,
  setUpSuite,
  site,
  waitForPage,
  waitForToolbar,
  waitForWarning,
} from "./fixture.js";
import { describe, it } from "./runner.js";
import { waitUntil } from "./support.js";

describe("lookups without a prefilter", () => {
  // One slot per tick, for which the queue holds exactly the 30 lookups of the largest URL.
  setUpSuite(["--clients", "4", "--slots-per-tick", "4"]);

  it("loads more subresources than the queue holds, and blocks the listed ones among them", async () => {
    const createImage = (_, index) => `<img src=//${index % 10 === 9 ? "phishing" : "images"}.test/${index}>`;
    await openPage(createPageUrl("http://site.test/", Array.from({ length: 40 }, createImage).join("")));
    assert.equal(site.findRequests("images.test").length, 36);
    expectNoRequest("phishing.test");
  });

  it("serves the user while a page fills its queue share", async () => {
    await runScript(
      await openPage("http://flood.test/"),
      "for (let index = 0; index < 100; index++) fetch(`/${index}`)",
    );
    await waitUntil("the flood has started", () => site.findRequests("flood.test").length > 2);
    await browser.openTab("http://phishing.test/");
    await waitForWarning("listed");
    expectNoRequest("phishing.test");
  });

  it("serves the user while a sandboxed page navigates continuously", async () => {
    const tabId = await openPage(createPageUrl("http://sandboxed.test/", "<body>") + "&sandbox");
    await runScript(
      tabId,
      "let index = 0; setInterval(() => (location = `http://a.b.target-${index++}.test/1/2/?empty`), 100)",
    );
    const listChecks = () => proxy.checks.filter(({ url }) => url.includes("target-"));
    await waitUntil("70 navigations are checked", () => listChecks().length >= 70);
    await openPage("http://user.test/");
    assert.ok(listChecks().every(({ caller }) => caller !== "#browser"));
  });

  it("keeps a page that changes its URL faster than the agent answers", async () => {
    const tabId = await openPage("http://map.test/");
    await runScript(
      tabId,
      "for (let index = 0; index <= 100; index++) history.replaceState(null, '', `/a/b/${index}`)",
    );
    await waitForToolbar("http://map.test/a/b/100", "", /Not listed/);
  });

  it("blocks a URL that needs more lookups than the queue holds", async () => {
    await browser.openTab("http://a.b.c.d.phishing.test/1/2/3/..%2F..%2F..%2F4/5/6/7?query");
    await waitForWarning("refused", /too_many_lookups/);
    expectNoRequest("a.b.c.d.phishing.test");
  });

  it("opens pages during an outage, and shares a cache only within a site", async () => {
    const url = "http://cached.test/";
    const tabIds = [];
    for (const host of ["a.first.test", "b.first.test", "second.test"]) tabIds.push(await openPage(`http://${host}/`));
    const expectToolbar = async (tabId, badge, pattern) => {
      await clickLink(tabId, url);
      await waitForPage(tabId, url);
      await browser.closeTab(await waitForToolbar(url, badge, pattern));
      await browser.closeTab(tabId);
    };
    await expectToolbar(tabIds[0], "", /Not listed/);
    await cluster.pauseNodesDuring("b-frontend", async () => {
      await waitUntil(
        "protection is off",
        async () => (await cluster.getAgentStatus()).details.protection.state === "off",
      );
      await expectToolbar(tabIds[1], "off", /Not listed/);
      await expectToolbar(tabIds[2], "?", /could not be checked.*cannot be reached/);
    });
  });
});
