// What the user sees and can choose, and the documents and downloads that no held request precedes.

import assert from "node:assert/strict";
import fs from "node:fs";
import { join } from "node:path";
import { DOWNLOAD_DIRECTORY } from "./browsers.js";
import {
  IS_FIREFOX,
  PREFILTER_OPTIONS,
  browser,
  clickButton,
  clickLink,
  cluster,
  createFalseMatchHost,
  createPageUrl,
  embedFrame,
  evaluateInExtension,
  expectNoRequest,
  listFiles,
  listWarnings,
  openPage,
  proxy,
  runScript,
  saveScreenshot,
  setUpSuite,
  site,
  submitForm,
  waitForEmptyFrame,
  waitForFile,
  waitForNoWarning,
  waitForPage,
  waitForToolbar,
  waitForWarning,
  waitForWarningInPlace,
} from "./fixture.js";
import { describe, it, itFails } from "./runner.js";
import { FILE_SIZE } from "./servers.js";
import { waitUntil } from "./support.js";

const LISTED_URL = "https://phishing.test/login";
const listRequests = (prefix) => site.findRequests(prefix).map(({ method, body }) => `${method} ${body}`.trim());

async function followLink(url) {
  const tabId = await openPage("https://site.test/");
  await clickLink(tabId, url);
  return tabId;
}

const waitForUpgradeTimeout = (host) =>
  waitUntil("the upgrade has timed out", () => proxy.checks.filter(({ url }) => url.includes(host)).length > 1);

/** Follows an http:// link to `host`, which redirects to a false match. Returns the URLs of the GETs to `host`. */
async function followHeldRedirect(host) {
  const targetHost = createFalseMatchHost();
  site.redirects.set(`${host}/`, `https://${targetHost}/`);
  proxy.pauseLookups();
  const tabId = await followLink(`http://${host}/`);
  await waitForUpgradeTimeout(targetHost);
  proxy.resumeLookups();
  await waitForPage(tabId, `https://${targetHost}/`);
  return site.findRequests(host).flatMap(({ method, url }) => (method === "GET" ? [url] : []));
}

describe("warnings", () => {
  setUpSuite(PREFILTER_OPTIONS);

  it("warns provisionally, confirms in the page's tab, and goes back", async () => {
    proxy.pauseLookups();

    const tabId = await followLink(LISTED_URL);
    await saveScreenshot("suspected", await waitForWarning("suspected", /Suspected deceptive site/));
    proxy.resumeLookups();
    assert.equal(await waitForWarning("listed", /Deceptive site[^]*Example Bank/), tabId);
    await saveScreenshot("warning", tabId);
    await clickButton(tabId, "back");
    await waitForPage(tabId, "https://site.test/");
    expectNoRequest("phishing.test");
  });

  it("goes back before the verdict", async () => {
    proxy.pauseLookups();
    const tabId = await followLink(LISTED_URL);
    await clickButton(await waitForWarning("suspected"), "back");
    await waitForNoWarning();
    await waitForPage(tabId, "https://site.test/");
    expectNoRequest("phishing.test");
  });

  it("goes back to a blank page if there is no previous page", async () => {
    await runScript(await openPage("https://site.test/"), `open("${LISTED_URL}")`);
    const tabId = await waitForWarning("listed");
    await clickButton(tabId, "back");
    await waitForPage(tabId, "about:blank");
  });

  it("confirms at a verified decision, and keeps that after a refusal", async () => {
    proxy.pauseLookups();
    const decision = { version: 1, expression: "phishing.test/", threat_type: "phishing" };
    proxy.mapEvent = (event) => (event.event === "suspected" ? [event, { ...event, ...decision }] : [event]);
    await followLink(LISTED_URL);
    await waitForWarning("listed", /Deceptive site/);
    proxy.resumeLookups();
    await waitForWarning("listed", /Example Bank/);
    const refusal = { status: "refused", code: "no_response", matches: [], verified_threat_type: "malware" };
    proxy.mapEvent = (event) => [event.status === "listed" ? { ...event, ...refusal } : event];
    await browser.closeTab((await listWarnings())[0].id);
    await browser.openTab(LISTED_URL);
    await waitForWarning("refused", /This site distributes malware/);
    expectNoRequest("phishing.test");
  });

  it("sends the POST of a false match exactly once, with its referrer", async () => {
    const host = createFalseMatchHost();
    proxy.pauseLookups();
    const tabId = await submitForm(`http://${host}/pay`);
    await waitForWarning("suspected");
    expectNoRequest(host);
    proxy.resumeLookups();
    await waitForPage(tabId, `http://${host}/pay`);
    await waitForNoWarning();
    await waitForToolbar(`http://${host}/pay`, "", /Not listed/);
    assert.deepEqual(site.findRequests(host), [
      { method: "POST", url: `http://${host}/pay`, body: "amount=5", referrer: "http://form.test/" },
    ]);
  });

  it("opens a false match in a popup", async () => {
    const host = createFalseMatchHost();
    proxy.pauseLookups();
    await runScript(await openPage("https://site.test/"), `open("https://${host}/", "", "width=600,height=500")`);
    await waitForWarning("suspected");
    proxy.resumeLookups();
    await waitUntil("the request arrives", () => site.findRequests(host).length);
    await waitForNoWarning();
  });

  it("requests the download of a false match once", async () => {
    const host = createFalseMatchHost();
    await followLink(`https://${host}/file.txt`);
    await waitForFile(FILE_SIZE);
    await waitForNoWarning();
    assert.deepEqual(listRequests(host), ["GET"]);
  });

  it("sends the held POST once if the user proceeds before the verdict", async () => {
    proxy.pauseLookups();
    const tabId = await submitForm(LISTED_URL);
    await clickButton(await waitForWarning("suspected"), "proceed");
    await waitForPage(tabId, LISTED_URL);
    proxy.resumeLookups();
    await waitForToolbar(LISTED_URL, "!", /Deceptive site/);
    await waitForNoWarning();
    assert.deepEqual(listRequests("phishing.test"), ["POST amount=5"]);
  });

  it("returns to the form of a listed POST, which the user can then send", async () => {
    const tabId = await submitForm(LISTED_URL);
    await clickButton(await waitForWarning("listed", /return to the form/), "proceed");
    await waitUntil("the form shows", () => browser.evaluateScript(tabId, "document.forms.length"));
    expectNoRequest("phishing.test");
    await runScript(tabId, "document.forms[0].submit()");
    await waitForPage(tabId, LISTED_URL);
    assert.deepEqual(listRequests("phishing.test"), ["POST amount=5"]);
  });

  it("returns to a form that posts to a new tab, which the user can then send", async () => {
    const tabId = await openPage(
      createPageUrl("https://form.test/", `<form method=post target=_blank action=${LISTED_URL}>`),
    );
    const tabCount = (await browser.listTabs()).length;
    await runScript(tabId, "document.forms[0].submit()");
    await clickButton(await waitForWarning("listed", /return to the form/), "proceed");
    await waitUntil("the new tab has closed", async () => (await browser.listTabs()).length === tabCount);
    expectNoRequest("phishing.test");
    await runScript(tabId, "document.forms[0].submit()");
    await waitUntil("the form is sent", () => listRequests("phishing.test").join() === "POST");
    await runScript(tabId, "document.forms[0].submit()");
    await waitForWarning("listed");
  });

  it("goes back to a blank page from a warning that has later history entries", async () => {
    await runScript(await openPage("https://site.test/"), `open("https://visited.test/1", "", "noopener")`);
    const { id: tabId } = await waitUntil("the tab opens", async () =>
      (await browser.listTabs()).find(({ url }) => url.includes("visited.test")),
    );
    await waitForPage(tabId, "https://visited.test/1");
    await clickLink(tabId, "/2");
    await waitForPage(tabId, "https://visited.test/2");
    await cluster.publishUrls("visited.test/");
    await clickButton(await waitForWarningInPlace(/visited\.test\/2/), "back");
    const warningTabId = await waitForWarningInPlace(/visited\.test\/1/);
    await clickButton(warningTabId, "back");
    await waitForPage(warningTabId, "about:blank");
  });

  for (const [name, repeatCheck] of Object.entries({
    "a reload": (tabId) => runScript(tabId, "location.reload()"),
    "Check again": (tabId) => clickButton(tabId, "retry"),
  })) {
    it(`opens a page that is no longer listed after ${name}, and none whose check is refused`, async () => {
      const host = `corrected-${name.length}.test`;
      await cluster.publishUrls(`${host}/`);
      const tabId = await browser.openTab(`https://${host}/`);
      await waitForWarning("listed", /Check again/);
      let isRefused = false;
      proxy.mapEvent = (event) => {
        isRefused ||= event.event === "result";
        return event.event === "suspected"
          ? []
          : [
              event.event === "result"
                ? { event: "result", id: event.id, status: "refused", code: "no_response" }
                : event,
            ];
      };
      await repeatCheck(tabId);
      await waitUntil("the check is refused", () => isRefused);
      await waitUntil("the check has ended", () =>
        browser.evaluateScript(tabId, "!document.getElementById('retry').disabled"),
      );
      proxy.mapEvent = (event) => [event];
      await cluster.runCommand(["allow", host]);
      await waitUntil("the host is not listed", () => cluster.runCommand(["check", host]));
      expectNoRequest(host);
      await repeatCheck(tabId);
      await waitForPage(tabId, `https://${host}/`);
    });
  }

  it("has its button on the toolbar", async () => {
    assert.equal((await evaluateInExtension("chrome.action.getUserSettings()")).isOnToolbar, true);
  });

  for (const [scheme, prefix] of [
    ["https", ""],
    ["http", "http-only."],
  ]) {
    const isProbeReceived = scheme === "https";

    it(
      `opens an http:// link by ${scheme} after a long hold`,
      { skip: IS_FIREFOX && "its upgrade does not time out" },
      async () => {
        const host = createFalseMatchHost(prefix, "example.com");
        proxy.pauseLookups();
        const tabId = await followLink(`http://${host}/`);
        await waitForUpgradeTimeout(host);
        proxy.resumeLookups();
        await waitForPage(tabId, `${scheme}://${host}/`);
        await clickLink(tabId, `http://${host}/later`);
        await waitForPage(tabId, `${scheme}://${host}/later`);
        assert.deepEqual(
          site.findRequests(host).map(({ method, url }) => `${method} ${url}`),
          [
            ...(isProbeReceived ? [`OPTIONS https://${host}/`] : []),
            `GET ${scheme}://${host}/`,
            `GET ${scheme}://${host}/later`,
          ],
        );
      },
    );

    it(
      `prevents bug 3400: a link that opens by ${scheme} after a long hold remains cross-site`,
      { skip: IS_FIREFOX && "its upgrade does not time out" },
      async () => {
        const host = createFalseMatchHost(prefix, "example.com");
        const tabId = await openPage("https://site.test/");
        for (const sameSite of ["Strict", "Lax"]) {
          const cookie = { name: sameSite, value: "1", url: `http://${host}/`, sameSite };
          await browser.sendToTarget(tabId, "Network.setCookie", cookie);
        }
        proxy.pauseLookups();
        await clickLink(tabId, `http://${host}/transfer`, "referrerpolicy=origin");
        await waitForUpgradeTimeout(host);
        proxy.resumeLookups();
        await waitForPage(tabId, `${scheme}://${host}/transfer`);
        assert.deepEqual(
          site.findRequests(host).map(({ method, cookie, referrer }) => [method, cookie, referrer]),
          [...(isProbeReceived ? [["OPTIONS", undefined, undefined]] : []), ["GET", "Lax=1", "https://site.test/"]],
        );
      },
    );
  }

  if (!IS_FIREFOX) {
    it("prevents bug 3401: keeps HTTPS for a link whose redirect has a long hold", async () => {
      assert.deepEqual(new Set(await followHeldRedirect("shop.example.com")), new Set(["https://shop.example.com/"]));
    });

    itFails("bug 3402: sends a link once although its redirect has a long hold", async () => {
      assert.equal((await followHeldRedirect("once.example.com")).length, 1);
    });
  }

  for (const [name, script] of Object.entries({
    fragment: "location.hash = '/payroll'",
    history: "history.pushState(null, '', '#/payroll')",
  })) {
    it(`empties a frame that takes a listed URL through its ${name}, and keeps the page`, async () => {
      const tabId = await openPage("https://site.test/");
      await embedFrame(tabId, "https://routes.test/", `onmessage = () => ${script}`);
      await runScript(tabId, "frames[0].postMessage(0, '*')");
      await waitForEmptyFrame(tabId);
      await waitForPage(tabId, "https://site.test/");
    });
  }

  it("removes a page whose listed frame never yields", async () => {
    const tabId = await openPage("https://site.test/");
    const script = "onmessage = () => { history.pushState(null, '', '#/payroll'); while (true); }";
    await embedFrame(tabId, "https://routes.test/", script);
    await runScript(tabId, "frames[0].postMessage(0, '*')");
    await waitForWarning("listed", /routes\.test/);
  });

  it("proceeds to one host in one tab, with its subresources and downloads", async () => {
    const tabId = await followLink(LISTED_URL);
    await clickButton(await waitForWarning("listed"), "proceed");
    await waitForPage(tabId, LISTED_URL);
    assert.equal(await browser.evaluateScript(tabId, "fetch('/data').then(({ status }) => status)"), 200);
    await clickLink(tabId, "/file.txt");
    await waitForFile(FILE_SIZE);
    const otherTabId = await browser.openTab(`${LISTED_URL}/other`);
    assert.equal(await waitForWarning("listed"), otherTabId);
    await browser.closeTab(otherTabId);
    await clickLink(tabId, "https://www.phishing.test/");
    assert.equal(await waitForWarning("listed"), tabId);
    ["phishing.test/login/other", "www.phishing.test"].forEach(expectNoRequest);
  });

  it("proceeds to a site without HTTPS after the browser's upgrade", async () => {
    // Chromium upgrades no host under .test.
    await cluster.publishUrls("http-only.example.com/");
    const tabId = await followLink("http://http-only.example.com/");
    await clickButton(await waitForWarning("listed"), "proceed");
    await waitForPage(tabId, "http://http-only.example.com/");
  });

  it("closes the provisional warning of an aborted navigation, and leaves the next page", async () => {
    proxy.pauseLookups();
    // Chromium runs no command in a tab whose navigation is pending.
    const tabId = await openPage("https://site.test/");
    await runScript(
      tabId,
      `self.channel = new BroadcastChannel("test"); channel.onmessage = () => (location = "/next"); location = "${LISTED_URL}"`,
    );
    await waitForWarning("suspected");
    await runScript(await openPage("https://site.test/"), `new BroadcastChannel("test").postMessage(0)`);
    await waitForPage(tabId, "https://site.test/next");
    await waitForNoWarning();
    proxy.resumeLookups();
    await browser.openTab("https://toolbar.test/");
    await waitForWarning("listed", /unwanted software/);
    await waitForPage(tabId, "https://site.test/next");
  });

  it("does not close a warning's tab in which the user has opened another page", async () => {
    proxy.pauseLookups();
    await followLink(LISTED_URL);
    const warningTabId = await waitForWarning("suspected");
    await runScript(warningTabId, `location = "https://site.test/other"`);
    await waitForPage(warningTabId, "https://site.test/other");
    proxy.resumeLookups();
    await waitForWarning("listed");
    await waitForPage(warningTabId, "https://site.test/other");
  });

  it("renders list text and URLs as text", async () => {
    await browser.openTab("https://bank.test@markup.test/<b>bold</b>");
    const tabId = await waitForWarning("listed", /Address\s+https:\/\/markup\.test[^]*<img src=x onerror=/);
    assert.equal(await browser.evaluateScript(tabId, "document.querySelectorAll('dd *').length"), 0);
  });

  it("warns about a URL of 1 MB, and proceeds to all of it", async () => {
    const tabId = await openPage("https://site.test/");
    await runScript(tabId, `location = "http://phishing.test/?".padEnd(1_000_000, "a")`);
    await clickButton(await waitForWarning("listed"), "proceed");
    await waitUntil("the request arrives", () => site.findRequests("phishing.test")[0]?.url.length === 1_000_000);
  });

  it("gives a web page no access to the worker, and no warning with its own text", async () => {
    const [tabId, warningUrl] = [await openPage("https://site.test/"), `${browser.extensionUrl}src/warning.html`];
    assert.equal(await browser.evaluateScript(tabId, "typeof globalThis.chrome?.runtime"), "undefined");
    await runScript(tabId, `location = "${warningUrl}?${encodeURIComponent(JSON.stringify({ url: LISTED_URL }))}"`);
    await saveScreenshot("expired", await waitForWarning("expired", /^(?![^]*(Proceed|phishing))/));
  });

  it("shows the protection and the age of the list", async () => {
    await openPage("https://site.test/");
    const pattern = /Not listed.*Protection is on.*The list was published \d+ (second|minute)s? ago/;
    await saveScreenshot("popup", await waitForToolbar("https://site.test/", "", pattern));
  });

  it("replaces the open tabs that a new version lists, and no other", async () => {
    const falseMatchUrl = `https://${createFalseMatchHost()}/`;
    const otherTabIds = [await openPage("https://site.test/"), await openPage(falseMatchUrl)];
    const tabId = await followLink("https://later.test/");
    await waitForPage(tabId, "https://later.test/");
    await cluster.publishUrls("later.test/");
    assert.equal(await waitForWarning("listed"), tabId);
    await clickButton(tabId, "back");
    await waitForPage(tabId, "https://site.test/");
    await waitForPage(otherTabIds[0], "https://site.test/");
    await waitForPage(otherTabIds[1], falseMatchUrl);
  });

  it("warns about a page that returns from the history after it was listed", async () => {
    const tabId = await openPage("https://history.test/");
    await clickLink(tabId, "https://site.test/");
    await waitForPage(tabId, "https://site.test/");
    await cluster.publishUrls("history.test/");
    await runScript(tabId, "history.back()");
    await waitForWarning("listed");
  });

  it("warns about a listed page that a service worker answers", async () => {
    const script = "onfetch = (event) => event.respondWith(new Response('Login'))";
    const tabId = await openPage("http://offline.localhost/");
    await browser.evaluateScript(
      tabId,
      `navigator.serviceWorker.register("${createPageUrl("/worker.js", script)}").then(() => navigator.serviceWorker.ready).then(() => true)`,
    );
    await browser.closeTab(tabId);
    await cluster.publishUrls("offline.localhost/");
    await followLink("http://offline.localhost/login");
    await waitForWarning("listed");
  });

  for (const [name, script] of Object.entries({
    "changes its URL 100 times": "for (let index = 0; index < 100; index++) history.replaceState(null, '', index)",
    "asks to stay": "onbeforeunload = (event) => event.preventDefault()",
    "opens dialogs in a loop": "while (true) alert('Call support')",
    "never yields": "onbeforeunload = () => {}; while (true);",
    "stops every navigation": "setInterval(stop)",
    "moves between blob: documents":
      "location = URL.createObjectURL(new Blob(['<script>setInterval(stop)<\\/script>'], { type: 'text/html' }))",
  })) {
    it(`removes a page that takes a listed URL and ${name}`, async () => {
      const tabId = await openPage("https://shared-host.test/");
      await runScript(tabId, `history.pushState(null, "", "/downloads/"); ${script}`);
      await waitUntil(
        "the page is gone",
        async () => !(await browser.listTabs()).some(({ url }) => url.includes("shared-host.test")),
      );
      await waitForWarning("listed", /distributes malware/);
    });
  }

  /** Starts a download of `url`, and interrupts it at half its size. Returns its ID. */
  async function startInterruptedDownload(url) {
    site.stallsDownloads = true;
    await followLink(url);
    const findDownload = async () => (await evaluateInExtension(`chrome.downloads.search({ url: "${url}" })`))[0];
    await waitUntil("the download has started", () =>
      listFiles().some((name) => fs.statSync(join(DOWNLOAD_DIRECTORY, name)).size),
    );
    const { id } = await waitUntil("the download has an item", findDownload);
    await evaluateInExtension(`chrome.downloads.pause(${id})`);
    site.closeConnections();
    return id;
  }

  /** Firefox's API resumes fewer downloads than its list does. */
  function resumeDownload(id) {
    if (!IS_FIREFOX) return evaluateInExtension(`chrome.downloads.resume(${id})`);
    return browser.evaluateInChrome(`(async () => {
      const { Downloads } = ChromeUtils.importESModule("resource://gre/modules/Downloads.sys.mjs");
      void (await (await Downloads.getList(Downloads.ALL)).getAll()).at(-1).start().catch(() => {});
    })()`);
  }

  const getDownload = async (id) => (await evaluateInExtension(`chrome.downloads.search({ id: ${id} })`))[0];

  it("cancels a download that is resumed after it was listed", async () => {
    const id = await startInterruptedDownload("https://resumed.test/file.txt");
    await cluster.publishUrls("resumed.test/");
    await resumeDownload(id);
    await waitForWarning("listed");
    await waitUntil("no file remains", () => listFiles().length === 0);
    assert.equal((await getDownload(id)).error, "USER_CANCELED");
  });

  it("cancels a resumed download that is redirected to a listed URL", async () => {
    // Chromium follows no redirect of a range request.
    site.supportsRanges = false;
    await cluster.publishUrls("redirected.test/listed/");
    const id = await startInterruptedDownload("https://redirected.test/file.txt");
    site.redirects.set("redirected.test/file.txt", "https://redirected.test/listed/file.txt");
    await resumeDownload(id);
    await waitForWarning("listed", /redirected\.test/);
    await waitUntil("no file remains", () => listFiles().length === 0);
    assert.equal((await getDownload(id)).error, "USER_CANCELED");
  });

  for (const [name, listedPath] of [["redirect", "listed/"], ...(IS_FIREFOX ? [["URL", "file.txt"]] : [])]) {
    // Chromium shows this request to no extension (bug 3216), and cancels the download about when it sends the first.
    (IS_FIREFOX ? it : itFails)(`sends no request to the listed ${name} of a resumed download`, async () => {
      const host = `held-${name.toLowerCase()}.test`;
      site.supportsRanges = false;
      const id = await startInterruptedDownload(`https://${host}/file.txt`);
      await cluster.publishUrls(`${host}/${listedPath}`);
      if (name === "redirect") site.redirects.set(`${host}/file.txt`, `https://${host}/listed/file.txt`);
      site.requests.length = 0;
      await resumeDownload(id);
      await waitForWarning("listed");
      await waitUntil("the download has ended", async () => (await getDownload(id)).state === "interrupted");
      expectNoRequest(`${host}/${listedPath}`);
    });
  }

  it(
    "warns about a listed link that is saved during its lookup",
    { skip: !IS_FIREFOX && "Chromium waits" },
    async () => {
      const tabId = await openPage("https://site.test/");
      proxy.pauseLookups();
      // The context menu calls this once it has waited 4 s for the response.
      await browser.evaluateInChrome(`(() => {
      Services.prefs.setBoolPref("browser.download.useDownloadDir", true);
      const { contentPrincipal, cookieJarSettings } = gBrowser.selectedBrowser;
      saveURL("${LISTED_URL}/file.txt", null, "file.txt", null, true, true, null, cookieJarSettings, null, false, contentPrincipal);
    })()`);
      await waitForWarning("suspected");
      proxy.resumeLookups();
      await waitForWarning("listed");
      await waitForPage(tabId, "https://site.test/");
      expectNoRequest("phishing.test");
    },
  );

  it(
    "cancels a download that is retried after it was listed",
    { skip: IS_FIREFOX && "a retry is a resumption" },
    async () => {
      await evaluateInExtension(
        `chrome.downloads.cancel(${await startInterruptedDownload("https://retried.test/file.txt")})`,
      );
      site.stallsDownloads = false;
      await cluster.publishUrls("retried.test/");
      const tabId = await openPage("chrome://downloads/");
      const button =
        "document.querySelector('downloads-manager').shadowRoot.querySelector('downloads-item').shadowRoot.querySelector('#retry')";
      await waitUntil("Retry is clicked", () => browser.evaluateScript(tabId, `(${button}.click(), true)`));
      await waitForWarning("listed", /retried\.test/);
      await waitUntil("no file remains", () => listFiles().length === 0);
    },
  );

  it("completes a resumed download that is a false match", async () => {
    const id = await startInterruptedDownload(`https://${createFalseMatchHost()}/file.txt`);
    site.stallsDownloads = false;
    await resumeDownload(id);
    await waitForFile(FILE_SIZE);
    await waitForNoWarning();
  });

  it("replaces the reader view of a listed page", { skip: !IS_FIREFOX && "Chromium has none" }, async () => {
    const url = `about:reader?url=${encodeURIComponent(LISTED_URL)}`;
    await browser.evaluateInChrome(`void openTrustedLinkIn("${url}", "tab")`);
    await waitForWarning("listed", /phishing\.test/);
    const isReaderOpen = async () => (await browser.listTabs()).some((tab) => tab.url.startsWith("about:reader"));
    await waitUntil("the reader view has closed", async () => !(await isReaderOpen()));
  });

  it("keeps a complete file when its URL is listed", async () => {
    const tabId = await openPage("https://complete.test/");
    await clickLink(tabId, "/file.txt");
    await waitForFile(FILE_SIZE);
    await cluster.publishUrls("complete.test/");
    await waitForWarning("listed");
    assert.deepEqual(listFiles(), ["file.txt"]);
  });
});
