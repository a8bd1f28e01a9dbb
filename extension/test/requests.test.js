// No way of reaching a listed URL sends its request, and the same way reaches an unlisted one.

import assert from "node:assert/strict";
import {
  IS_FIREFOX,
  PREFILTER_OPTIONS,
  browser,
  clickButton,
  clickLink,
  cluster,
  createFalseMatchHost,
  createPageUrl,
  createScriptUrl,
  expectNoRequest,
  listFiles,
  openPage,
  proxy,
  resetBrowser,
  runScript,
  setUpSuite,
  site,
  waitForFile,
  waitForPage,
  waitForWarning,
} from "./fixture.js";
import { describe, it, itFails } from "./runner.js";
import { FILE_SIZE } from "./servers.js";
import { waitUntil } from "./support.js";

/** The list has this path, but not its host. */
const LISTED = "shared-host.test/downloads/";
const UNLISTED = "shared-host.test/other/";

const followLink = async (url, attributes, source = "http://site.test/") =>
  clickLink(await openPage(source), url, attributes);
const runInPage = async (script, source = "http://site.test/") => runScript(await openPage(source), script);

const NAVIGATIONS = {
  "the address bar": (url) => browser.openTab(url),
  "a link": (url) => followLink(url),
  "a link to a new tab": (url) => followLink(url, "target=_blank"),
  "a popup window": (url) => runInPage(`open("${url}", "", "width=600,height=500")`),
  "the last hop of a redirect": (url) => followLink(`http://hop.test/?redirect=${url}`),
  "a middle hop of a redirect": (url) => followLink(`http://hop.test/?redirect=${url}?redirect=http://end.test/`),
  "a script's redirect": (url) => followLink(createScriptUrl("http://hop.test/", `location.replace("${url}")`)),
  "a download": (url) => followLink(`${url}file.txt`),
  "a download in a new tab": (url) => followLink(`${url}file.txt`, "target=_blank"),
  "the attribute download": (url) => followLink(`${url}file.txt`, "download", new URL("/", url).href),
  "a redirect with the attribute download": (url) =>
    followLink(`/?redirect=${url}file.txt`, "download", new URL("/", url).href),
};

const SUBRESOURCES = {
  frame: (url) => `<iframe src=${url}></iframe>`,
  image: (url) => `<img src=${url}>`,
  script: (url) => `<script async src=${url}></script>`,
  style: (url) => `<link rel=stylesheet href=${url} media=print>`,
  object: (url) => `<object data=${url} type=text/html></object>`,
  fetch: (url) => `<script>fetch("${url}")</script>`,
  beacon: (url) => `<script>navigator.sendBeacon("${url}")</script>`,
  socket: (url) => `<script>new WebSocket("${url.replace("http", "ws")}")</script>`,
  worker: (url) => `<script>new Worker(URL.createObjectURL(new Blob(['fetch("${url}")'])))</script>`,
  redirect: (url) => `<img src=/?redirect=${url}>`,
};

const FILE_URL = "https://cdn.test/file.txt";
const LOGIN = "<img src=https://cdn.test/login>";
const createBlob = (html) =>
  `URL.createObjectURL(new Blob([${JSON.stringify(html).replaceAll("</", "<\\/")}], { type: "text/html" }))`;
const createScriptBlob = (script) => createBlob(`<script>onload = () => { ${script} }</script>`);
const addFrame = (properties) =>
  `document.body.append(Object.assign(document.createElement("iframe"), ${properties}));`;
const EMPTY_FRAME = addFrame(`{ src: "javascript:0" }`);
const createFrameLink = (href) =>
  `Object.assign(frames[0].document.createElement("a"), { href: ${href}, download: "file.txt" })`;
const openPopup = (url) => runInPage(`open("${url}")`, "https://shared-host.test/editor");
const openSandboxedPopup = (url) =>
  runInPage(
    addFrame(`{ sandbox: "allow-scripts allow-popups allow-downloads", srcdoc: '<script>open("${url}")</script>' }`),
    "https://news.test/",
  );

/** Each bug's page script, which shows a login form or saves a file, and how that page is opened. */
const TRIGGERS = [
  ["1920: a blob: document opens a window", `location = ${createScriptBlob(`open().document.write("${LOGIN}")`)}`],
  [
    "1920: a sandboxed blob: frame opens a window",
    addFrame(
      `{ sandbox: "allow-scripts allow-popups allow-popups-to-escape-sandbox allow-same-origin", src: ${createScriptBlob(`open().document.write("${LOGIN}")`)} }`,
    ),
  ],
  ["2266: an empty frame opens a window", `${EMPTY_FRAME} frames[0].open().document.write("${LOGIN}")`],
  ["2266: an aborted page opens a javascript: URL", `stop(); open('javascript:"${LOGIN}"')`],
  [
    "1924: a popup clears its opener's name and navigates it",
    `opener.name = "editor"; opener = null; target = open("", "editor"); target.name = ""; target.location = ${createBlob(LOGIN)}`,
  ],
  ["208: the page runs a script at once", `fetch("https://cdn.test/login")`],
  [
    "827: an inherited click saves a file",
    `${addFrame("{}")} HTMLElement.prototype.click.call(${createFrameLink(`"data:text/plain,1"`)})`,
    1,
  ],
  [
    "2265: a file starts like a PNG image",
    `${EMPTY_FRAME} ${createFrameLink(`"data:image/png;base64," + btoa("\\x89PNG\\r\\n\\x1a\\n<p>")`)}.click()`,
    11,
  ],
  ["1043: a named empty window navigates to a file", `open("", "viewer").location = "${FILE_URL}"`, FILE_SIZE],
  ["1043: a script navigates to a file", `location = "${FILE_URL}"`, FILE_SIZE],
  ["1043: a sandboxed popup navigates to a file", `location = "${FILE_URL}"`, FILE_SIZE, openSandboxedPopup],
  [
    "2264: a link's listener clicks another link",
    `document.body.innerHTML = "<a href=${FILE_URL} onclick=document.links[1].click()>File</a><a href=https://ads.test/ target=_blank>Ad</a>"; document.links[0].click()`,
    FILE_SIZE,
    openSandboxedPopup,
  ],
];

describe("requests", () => {
  setUpSuite(PREFILTER_OPTIONS);

  for (const scheme of ["http", "https"]) {
    for (const [name, openUrl] of Object.entries(NAVIGATIONS)) {
      it(`holds ${name} over ${scheme}`, async () => {
        await openUrl(`${scheme}://${LISTED}`);
        await waitForWarning("listed", /distributes malware/);
        await openUrl(`${scheme}://${UNLISTED}`);
        await waitUntil("the unlisted URL is requested", () => site.findRequests(UNLISTED).length);
        expectNoRequest(LISTED);
      });
    }

    it(`holds subresources over ${scheme}, and releases false matches`, async () => {
      const prefixes = [LISTED, UNLISTED, `${createFalseMatchHost()}/`];
      const createElements = (prefix) =>
        Object.entries(SUBRESOURCES).map(([name, create]) => create(`${scheme}://${prefix}${name}`));
      await openPage(createPageUrl(`${scheme}://site.test/`, prefixes.flatMap(createElements).join("")));
      for (const name of Object.keys(SUBRESOURCES)) {
        await waitUntil(`${name} is checked`, () =>
          proxy.checks.some(({ url }) => url === `${scheme}://${LISTED}${name}`),
        );
        for (const prefix of prefixes.slice(1))
          await waitUntil(`${prefix}${name} is requested`, () => site.findRequests(prefix + name).length);
      }
      expectNoRequest(LISTED);
    });
  }

  for (const [name, createScript] of Object.entries({
    "a payment method": (url) =>
      `new PaymentRequest([{ supportedMethods: "${url}" }], { total: { label: "a", amount: { currency: "USD", value: "1" } } }).canMakePayment()`,
    "an identity provider": (url) =>
      `navigator.credentials.get({ identity: { providers: [{ configURL: "${url}", clientId: "a" }] } })`,
  })) {
    // Only Chromium has these interfaces, and it shows their requests to no extension (bug 3208).
    if (IS_FIREFOX) continue;
    itFails(`holds the request for ${name}`, async () => {
      await runInPage(createScript(`https://${LISTED}`), "https://site.test/");
      await waitUntil(
        "the URL is checked or requested",
        () => site.findRequests(LISTED).length || proxy.checks.some(({ url }) => url.includes(LISTED)),
      );
      expectNoRequest(LISTED);
    });
  }

  it("holds a listed route in a fragment, and replaces a page that changes to it", async () => {
    await followLink("https://routes.test/#/payroll?step=1");
    await waitForWarning("listed", /One route/);
    expectNoRequest("routes.test");
    await resetBrowser();
    await runInPage(`location.hash = "/payroll"`, "https://routes.test/#/pricing");
    await waitForWarning("listed", /One route/);
  });

  it("proceeds to a redirect's target without HTTPS after the browser's upgrade", async () => {
    // Chromium upgrades no host under .test.
    const url = "http://http-only.example.com/";
    await cluster.publishUrls(url);
    await followLink(`https://hop.test/?redirect=${url}`);
    const tabId = await waitForWarning("listed");
    expectNoRequest("http-only.example.com");
    await clickButton(tabId, "proceed");
    await waitForPage(tabId, url);
  });

  for (const [name, script, fileSize, openUrl = openPopup] of TRIGGERS) {
    it(`prevents bug ${name}`, async () => {
      await openUrl(createScriptUrl(`https://${LISTED}`, script));
      await waitForWarning("listed");
      [LISTED, "cdn.test"].forEach(expectNoRequest);
      assert.deepEqual(listFiles(), []);
      await resetBrowser();
      await openUrl(createScriptUrl(`https://${UNLISTED}`, script));
      if (fileSize) await waitForFile(fileSize);
      else await waitUntil("the login form shows", () => site.findRequests("cdn.test/login").length);
    });
  }

  it("prevents bug 1921: keeps the file of a blob: document that targets a listed window", async () => {
    const tabId = await openPage("https://shared-host.test/editor");
    await runScript(tabId, `location = ${createBlob("Preview")}`);
    await waitUntil(
      "the blob: document shows",
      async () => (await browser.evaluateScript(tabId, "location.protocol")) === "blob:",
    );
    proxy.pauseLookups();
    await runScript(tabId, `open("https://${LISTED}", "viewer")`);
    await waitForWarning("suspected");
    await clickLink(tabId, "https://shared-host.test/file.txt", "target=viewer");
    await waitForFile(FILE_SIZE);
    proxy.resumeLookups();
    await browser.openTab(`https://${LISTED}again`);
    await waitForWarning("listed", /again/);
    assert.deepEqual(listFiles(), ["file.txt"]);
    expectNoRequest(LISTED);
  });

  for (const [bugs, path] of [
    ["1626", "file.txt"],
    ["1862", `?redirect=${FILE_URL}`],
  ]) {
    it(`prevents bug ${bugs}: no download exists to be erased or retried before the verdict`, async () => {
      proxy.pauseLookups();
      await followLink(`https://${LISTED}${path}`);
      assert.deepEqual(
        await browser.evaluateScript(
          await waitForWarning("suspected"),
          "chrome.downloads.search({ state: 'in_progress' })",
        ),
        [],
      );
      proxy.resumeLookups();
      await waitForWarning("listed");
      [LISTED, "cdn.test"].forEach(expectNoRequest);
      assert.deepEqual(listFiles(), []);
    });
  }

  async function openControlledPage(url) {
    const workerUrl = createPageUrl(
      "/worker.js",
      "onactivate = () => clients.claim(); onfetch = (event) => event.respondWith(fetch(event.request))",
    );
    const tabId = await openPage(url);
    await browser.evaluateScript(
      tabId,
      `navigator.serviceWorker.register("${workerUrl}").then(() => navigator.serviceWorker.ready).then(() => true)`,
    );
    await waitUntil("the worker controls the page", () =>
      browser.evaluateScript(tabId, "Boolean(navigator.serviceWorker.controller)"),
    );
    return tabId;
  }

  it("warns about a listed page that its service worker forwards", async () => {
    await cluster.publishUrls("forwarded.localhost/login");
    const tabId = await openControlledPage("http://forwarded.localhost/");
    await clickLink(tabId, "/login");
    await clickButton(await waitForWarning("listed"), "back");
    await waitForPage(tabId, "http://forwarded.localhost/");
    expectNoRequest("forwarded.localhost/login");
  });

  it("holds a request that a site's service worker forwards", async () => {
    const tabId = await openControlledPage("http://worker.localhost/");
    assert.equal(await browser.evaluateScript(tabId, `fetch("http://${UNLISTED}").then(({ status }) => status)`), 200);
    assert.equal(await browser.evaluateScript(tabId, `fetch("http://${LISTED}").catch(() => "blocked")`), "blocked");
    await clickLink(tabId, `/?redirect=http://${LISTED}file.txt`);
    await waitForWarning("listed");
    expectNoRequest(LISTED);
  });

  for (const action of ["prefetch", "prerender"]) {
    it(`holds a ${action} that redirects`, { skip: IS_FIREFOX && "Firefox has no speculation rules" }, async () => {
      const url = `https://${LISTED}?redirect=https://${UNLISTED}`;
      const tabId = await openPage(
        createPageUrl(
          "https://shared-host.test/",
          `<body><script type=speculationrules>${JSON.stringify({ [action]: [{ urls: [url] }] })}</script>`,
        ),
      );
      await waitUntil("the speculation is checked", () => proxy.checks.some((check) => check.url === url));
      await clickLink(tabId, url);
      await waitForWarning("listed");
      [LISTED, UNLISTED].forEach(expectNoRequest);
    });
  }

  it("gives frames, workers and subdomains the caller of the top-level site", async () => {
    const frameUrl = createPageUrl(
      "http://frame.test/",
      SUBRESOURCES.image("http://target.test/image") + SUBRESOURCES.worker("http://target.test/worker"),
    );
    const tabId = await openPage("http://a.first.test/");
    await runScript(
      tabId,
      `document.body.innerHTML = '<iframe src="${frameUrl}"></iframe><img src=http://target.test/own>'`,
    );
    await waitUntil("all requests arrive", () => site.findRequests("target.test").length === 3);
    await clickLink(tabId, "http://target.test/link");
    await waitForPage(tabId, "http://target.test/link");
    await openPage("http://target.test/typed");
    const getCaller = (path) => proxy.checks.find(({ url }) => url === `http://target.test/${path}`).caller;
    assert.deepEqual(["image", "worker", "own", "link"].map(getCaller), Array(4).fill("first.test"));
    assert.match(getCaller("typed"), IS_FIREFOX ? /^#request-/ : /^#browser$/);
  });
});
