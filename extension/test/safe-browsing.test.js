// The agent's `threatMatches:find` and `urls:search`, through Google's own client library and through plain HTTP.

import assert from "node:assert/strict";
import { once } from "node:events";
import { request } from "node:http";
import { text } from "node:stream/consumers";
import { after, before, describe, it } from "node:test";
import { safebrowsing } from "@googleapis/safebrowsing";
import protobuf from "protobufjs";
import { Cluster, waitUntil } from "./support.js";

const THREAT_TYPES = ["MALWARE", "SOCIAL_ENGINEERING", "UNWANTED_SOFTWARE"];

/** @param {string[]} urls @param {object} [overrides] */
function createBody(urls, overrides) {
  const filters = { threatTypes: THREAT_TYPES, platformTypes: ["ANY_PLATFORM"], threatEntryTypes: ["URL"] };
  const threatInfo = { ...filters, threatEntries: urls.map((url) => ({ url })), ...overrides };
  return { client: { clientId: "test", clientVersion: "1" }, threatInfo };
}

/** Every tenth URL is listed. @param {number} count @param {string} label */
function createUrls(count, label) {
  return Array.from(
    { length: count },
    (_, index) => `http://${label}${index}.${index % 10 ? "unlisted" : "phishing"}.test/a`,
  );
}

const SEARCH_RESPONSE_TYPE = protobuf
  .parse(
    `syntax = "proto3";
    enum ThreatType { THREAT_TYPE_UNSPECIFIED = 0; MALWARE = 1; SOCIAL_ENGINEERING = 2; UNWANTED_SOFTWARE = 3; }
    message ThreatUrl { string url = 1; repeated ThreatType threat_types = 2; }
    message Duration { int64 seconds = 1; int32 nanos = 2; }
    message SearchUrlsResponse { repeated ThreatUrl threats = 1; Duration cache_duration = 2; }`,
  )
  .root.lookupType("SearchUrlsResponse");

/** @param {Cluster} cluster @param {string[]} urls @param {object} [overrides] */
async function findClusterMatches(cluster, urls, overrides) {
  const rootUrl = new URL(cluster.safeBrowsingUrl).origin;
  const client = safebrowsing({ version: "v4", rootUrl, auth: "unused-key", noProxy: [rootUrl] });
  return (await client.threatMatches.find({ requestBody: createBody(urls, overrides) }, { rootUrl })).data;
}

/** @param {Cluster} cluster @param {string[]} urls */
async function searchUrls(cluster, urls) {
  const rootUrl = new URL(cluster.safeBrowsingUrl).origin;
  const client = safebrowsing({ version: "v5", rootUrl, auth: "unused-key", noProxy: [rootUrl] });
  return (await client.urls.search({ urls }, { rootUrl })).data;
}

for (const options of [[], ["--prefilter"]]) {
  describe(`Safe Browsing API ${options}`, () => {
    const cluster = new Cluster();
    before(() => cluster.start(options));
    after(() => cluster.stop());

    /** @param {string[]} urls @param {object} [overrides] */
    const findMatches = (urls, overrides) => findClusterMatches(cluster, urls, overrides);

    /** @param {string} body @param {Record<string, string>} headers */
    async function sendRequest(body, headers = {}, method = "POST") {
      const options = { method, agent: false, headers: { "content-type": "application/json", ...headers } };
      const [response] = await once(request(cluster.safeBrowsingUrl, options).end(body), "response");
      assert.deepEqual(
        Object.keys(response.headers).filter((name) => name.startsWith("access-control")),
        [],
      );
      const { error } = JSON.parse(await text(response));
      assert.equal(error?.code ?? 200, response.statusCode);
      return `${response.statusCode} ${error?.status ?? "OK"}`;
    }

    it("describes a match as Google does", async () => {
      const url = "https://WWW.Phishing.test/login#fragment";
      const entries = [
        ["expression", "phishing.test/"],
        ["detail", "Imitates the sign-in page of Example Bank"],
      ];
      const expected = {
        threatType: "SOCIAL_ENGINEERING",
        platformType: "ANY_PLATFORM",
        threatEntryType: "URL",
        threat: { url },
        threatEntryMetadata: { entries: entries.map(([key, value]) => ({ key: btoa(key), value: btoa(value) })) },
        cacheDuration: "300s",
      };
      assert.deepEqual(await findMatches(["http://unlisted.test/", url]), { matches: [expected] });
    });

    it("returns an empty object if nothing matches", async () => {
      assert.deepEqual(await findMatches(["http://unlisted.test/", "http://shared-host.test/"]), {});
      assert.deepEqual(await findMatches([]), {});
    });

    it("filters by threat type and repeats a match for each platform", async () => {
      const urls = ["phishing.test", "shared-host.test/downloads/a.exe", "toolbar.test", "uncategorized.test"];
      const { matches } = await findMatches(urls, { threatTypes: ["MALWARE"], platformTypes: ["WINDOWS", "LINUX"] });
      assert.deepEqual(
        matches?.map((match) => `${match.threatType} ${match.platformType}`),
        ["MALWARE WINDOWS", "MALWARE LINUX", "THREAT_TYPE_UNSPECIFIED WINDOWS", "THREAT_TYPE_UNSPECIFIED LINUX"],
      );
      assert.equal((await findMatches(urls, { threatTypes: [], platformTypes: [] })).matches?.length, 4);
    });

    it("paces concurrent requests that exceed the queue", async () => {
      await Promise.all(
        [500, 100, 100, ...Array(40).fill(5)].map(async (count, requestIndex) => {
          const urls = createUrls(count, `request${requestIndex}-`);
          const actual = (await findMatches(urls)).matches?.map((match) => match.threat?.url);
          assert.deepEqual(
            actual,
            urls.filter((url) => url.includes("phishing")),
          );
        }),
      );
    });

    it("rejects malformed requests", async () => {
      const bodies = [
        createBody(createUrls(501, "")),
        createBody(["phishing.test"], { threatTypes: ["PHISHING"] }),
        createBody(["phishing.test"], { threatEntryTypes: ["EXECUTABLE"] }),
        createBody([], { threatEntries: [{ hash: "AAAA" }] }),
        createBody(["<http://phishing.test/>"]),
        createBody([], { threatEntrys: [{ url: "phishing.test" }] }),
        {},
      ];
      for (const body of [...bodies.map((body) => JSON.stringify(body)), "{", `${JSON.stringify(createBody([]))}x`]) {
        assert.equal(await sendRequest(body), "400 INVALID_ARGUMENT", body.slice(0, 300));
      }
      assert.equal(await sendRequest(" ".repeat(2 * 1024 * 1024 + 1)), "413 INVALID_ARGUMENT");
      assert.equal(await sendRequest("", {}, "GET"), "404 NOT_FOUND");
    });

    it("rejects what a web page can send", async () => {
      const body = JSON.stringify(createBody(["phishing.test"]));
      assert.equal(await sendRequest(body, { host: "localhost" }), "200 OK");
      for (const [name, value] of [
        ["origin", "http://page.test"],
        ["origin", "null"],
        ["sec-fetch-site", "cross-site"],
        ["host", "rebound.test"],
      ]) {
        assert.equal(await sendRequest(body, { [name]: value }), "403 PERMISSION_DENIED", name);
      }
      assert.equal(await sendRequest("", { origin: "http://page.test" }, "OPTIONS"), "403 PERMISSION_DENIED");
      assert.equal(await sendRequest(body, { "content-type": "text/plain" }), "415 INVALID_ARGUMENT");
    });

    it("searches URLs in v5", async () => {
      const urls = ["https://www.phishing.test/a?b=c&d+%26", "http://unlisted.test/", "shared-host.test/downloads/a"];
      const threats = [
        { url: urls[0], threatTypes: ["SOCIAL_ENGINEERING"] },
        { url: urls[2], threatTypes: ["MALWARE"] },
      ];
      assert.deepEqual(await searchUrls(cluster, urls), { threats, cacheDuration: "300s" });
      assert.deepEqual(await searchUrls(cluster, [urls[1]]), { cacheDuration: "300s" });
      assert.equal((await searchUrls(cluster, createUrls(50, "search"))).threats?.length, 5);
      for (const urls of [[], createUrls(51, ""), ["<http://phishing.test/>"]]) {
        await assert.rejects(searchUrls(cluster, urls), { status: 400 });
      }
    });

    it("encodes a v5 response as protobuf on request, and rejects a web page", async () => {
      const url = new URL("/v5/urls:search?urls=toolbar.test&urls=unlisted.test", cluster.safeBrowsingUrl);
      const threats = [{ url: "toolbar.test", threatTypes: ["UNWANTED_SOFTWARE"] }];
      const headers = { accept: "application/x-protobuf" };
      for (const response of [await fetch(`${url}&alt=proto`), await fetch(url, { headers })]) {
        const message = SEARCH_RESPONSE_TYPE.decode(new Uint8Array(await response.arrayBuffer()));
        const actual = SEARCH_RESPONSE_TYPE.toObject(message, { enums: String, longs: Number });
        assert.deepEqual(actual, { threats, cacheDuration: { seconds: 300 } });
      }
      assert.equal((await fetch(url, { headers: { "sec-fetch-site": "cross-site" } })).status, 403);
    });

    it("reports a refusal as an HTTP error, even for a URL that an earlier request checked", async () => {
      assert.equal((await findMatches(["phishing.test"])).matches?.length, 1);
      await cluster.pauseNodesDuring("b-frontend", async () => {
        await assert.rejects(findMatches(["phishing.test"]), { status: 503, message: /^threatEntries\[0\] .*refused/ });
        await assert.rejects(searchUrls(cluster, ["phishing.test"]), { status: 503, message: /^urls\[0\] .*refused/ });
      });
    });
  });
}

describe("Safe Browsing API with a short validity", () => {
  const freshnessMs = 15_000;
  const cluster = new Cluster();
  before(() => cluster.start(["--set", `generation.freshness_ms=${freshnessMs}`]));
  after(() => cluster.stop());

  it("lets no cached answer outlive its version", async () => {
    await cluster.pauseNodesDuring("b-store", async () => {
      // No store of this operator extends the validity from here on.
      const latestExpiry = performance.now() + freshnessMs;
      /** @type {number[]} */
      const durationsMs = [];
      await waitUntil("the version expires", async () => {
        const start = performance.now();
        const requests = /** @type {const} */ ([
          findClusterMatches(cluster, ["phishing.test"]),
          searchUrls(cluster, ["unlisted.test"]),
        ]);
        const responses = await Promise.all(requests).catch((error) => assert.equal(error.status, 503));
        for (const cacheDuration of responses
          ? [responses[0].matches?.[0].cacheDuration, responses[1].cacheDuration]
          : []) {
          const durationMs = 1000 * Number(cacheDuration?.replace(/s$/, ""));
          assert.ok(durationMs === 0 || start + durationMs <= latestExpiry, `cacheDuration=${cacheDuration}`);
          durationsMs.push(durationMs);
        }
        return !responses;
      });
      assert.ok(durationsMs[0] > durationsMs[durationsMs.length - 1], durationsMs.join());
    });
  });
});
