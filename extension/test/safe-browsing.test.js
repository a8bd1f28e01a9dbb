// The agent's `threatMatches:find` and `urls:search`, through Google's own client library and through plain HTTP.

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { once } from "node:events";
import { Agent, request } from "node:http";
import { connect } from "node:net";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { text } from "node:stream/consumers";
import { setTimeout as sleep } from "node:timers/promises";
import { promisify } from "node:util";
import { gzipSync } from "node:zlib";
import { safebrowsing } from "@googleapis/safebrowsing";
import protobuf from "protobufjs";
import { after, before, describe, it } from "./runner.js";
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

const V4_TYPES = protobuf.parse(
  `syntax = "proto3";
  message Entry { string url = 2; }
  message Info { repeated int32 threat_types = 1; repeated int32 platform_types = 2; repeated Entry threat_entries = 3; }
  message FindRequest { Info threat_info = 2; }
  message Duration { int64 seconds = 1; }
  message Match {
    int32 threat_type = 1; int32 platform_type = 2; Entry threat = 3; Duration cache_duration = 5; int32 threat_entry_type = 6;
  }
  message FindResponse { repeated Match matches = 1; }`,
).root;

/** @typedef {{ key?: string, timeoutSeconds?: number }} Caller */

/** Returns the options of a client and of its request. @param {Cluster} cluster @param {Caller} caller */
function createOptions(cluster, { key = "default-key", timeoutSeconds }) {
  const rootUrl = new URL(cluster.safeBrowsingUrl).origin;
  const headers = timeoutSeconds === undefined ? undefined : { "X-Server-Timeout": String(timeoutSeconds) };
  return { clientOptions: { rootUrl, auth: key, noProxy: [rootUrl] }, requestOptions: { rootUrl, headers } };
}

/** @param {Cluster} cluster @param {string[]} urls @param {object} [overrides] @param {Caller} [caller] */
async function findClusterMatches(cluster, urls, overrides, caller = {}) {
  const { clientOptions, requestOptions } = createOptions(cluster, caller);
  const client = safebrowsing({ version: "v4", ...clientOptions });
  return (await client.threatMatches.find({ requestBody: createBody(urls, overrides) }, requestOptions)).data;
}

/** @param {Cluster} cluster @param {string[]} urls @param {Caller} [caller] */
async function searchUrls(cluster, urls, caller = {}) {
  const { clientOptions, requestOptions } = createOptions(cluster, caller);
  return (await safebrowsing({ version: "v5", ...clientOptions }).urls.search({ urls }, requestOptions)).data;
}

for (const options of [[], ["--prefilter"]]) {
  describe(`Safe Browsing API ${options}`, () => {
    const cluster = new Cluster();
    before(() => cluster.start(options));
    after(() => cluster.stop());

    /** @param {string[]} urls @param {object} [overrides] */
    const findMatches = (urls, overrides) => findClusterMatches(cluster, urls, overrides);

    /** @param {string | Buffer} body @param {Record<string, string>} headers */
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

    it("reports a listed URL under a requested threat type, whatever its own", async () => {
      const ownTypes = {
        "phishing.test": "SOCIAL_ENGINEERING",
        "shared-host.test/downloads/a.exe": "MALWARE",
        "toolbar.test": "UNWANTED_SOFTWARE",
        "uncategorized.test": "MALWARE",
        "phishing-and-malware.test": "MALWARE",
      };
      const urls = Object.keys(ownTypes);
      const findTypes = async (/** @type {string[]} */ threatTypes) =>
        (await findMatches([...urls, "unlisted.test"], { threatTypes })).matches?.map((match) => match.threatType);
      for (const threatType of [...THREAT_TYPES, "POTENTIALLY_HARMFUL_APPLICATION"]) {
        assert.deepEqual(await findTypes([threatType]), Array(urls.length).fill(threatType));
      }
      for (const threatTypes of [THREAT_TYPES, [], ["THREAT_TYPE_UNSPECIFIED"]]) {
        assert.deepEqual(await findTypes(threatTypes), Object.values(ownTypes));
      }
      const expected = Object.entries(ownTypes).map(([url, threatType]) => ({ url, threatTypes: [threatType] }));
      assert.deepEqual((await searchUrls(cluster, urls)).threats, expected);
    });

    it("names the list's type of a match with another one, and repeats a match for each platform", async () => {
      const platformTypes = ["WINDOWS", "LINUX"];
      const { matches } = await findMatches(["uncategorized.test"], { platformTypes });
      assert.deepEqual(
        matches?.map((match) => [match.platformType, match.threatEntryMetadata?.entries?.[2]]),
        platformTypes.map((platformType) => [platformType, { key: btoa("threat_type"), value: btoa("other") }]),
      );
    });

    it("answers the other URLs of a request with an invalid one, and names that", async () => {
      const urls = ["http://", "phishing.test", "N/A", "unlisted.test"];
      const [found, searched] = [await findMatches(urls), await searchUrls(cluster, urls)];
      assert.deepEqual([found.matches?.length, searched.threats?.length], [1, 1]);
      for (const response of [found, searched]) {
        const { invalidUrls } = /** @type {{ invalidUrls: { url: string, reason: string }[] }} */ (response);
        assert.deepEqual(
          invalidUrls.map(({ url, reason }) => `${url} ${reason.split(":")[0]}`),
          ["http:// invalid_url", "N/A invalid_url"],
        );
      }
    });

    it("has `matches` beside `invalidUrls`, and decodes a wholly percent-encoded URL", async () => {
      assert.deepEqual((await findMatches(["unlisted.test", "/login"])).matches, []);
      const url = encodeURIComponent("https://phishing.test/login?a=b");
      assert.equal((await findMatches([url])).matches?.[0].threat?.url, url);
    });

    it("accepts Google's further threat types, and reports no threat under an allowlist", async () => {
      const findTypes = async (/** @type {string[]} */ ...threatTypes) =>
        (await findMatches(["phishing.test"], { threatTypes })).matches?.map((match) => match.threatType);
      assert.deepEqual(await findTypes("MALICIOUS_BINARY", "SOCIAL_ENGINEERING"), ["SOCIAL_ENGINEERING"]);
      assert.deepEqual(await findTypes("CSD_WHITELIST", "ACCURACY_TIPS"), ["ACCURACY_TIPS"]);
      assert.equal(await findTypes("HIGH_CONFIDENCE_ALLOWLIST"), undefined);
    });

    it("reads a gzipped body up to the size limit", async () => {
      const headers = { "content-type": "application/json", "content-encoding": "gzip" };
      const body = gzipSync(JSON.stringify(createBody(["phishing.test"])));
      const response = await fetch(cluster.safeBrowsingUrl, { method: "POST", headers, body });
      assert.equal((await response.json()).matches.length, 1);
      assert.equal(await sendRequest(gzipSync(" ".repeat(2 * 1024 * 1024 + 1)), headers), "413 INVALID_ARGUMENT");
      assert.equal(await sendRequest(body.subarray(0, -1), headers), "400 INVALID_ARGUMENT");
      assert.equal(await sendRequest(body, { "content-encoding": "br" }), "415 INVALID_ARGUMENT");
    });

    it("reads and writes protobuf in v4", async () => {
      const threatEntries = [{ url: "unlisted.test" }, { url: "phishing.test" }];
      const message = { threatInfo: { threatTypes: [1, 2], platformTypes: [6], threatEntries } };
      const match = { threatType: 2, platformType: 6, threat: threatEntries[1], threatEntryType: 1 };
      const responseType = V4_TYPES.lookupType("FindResponse");
      for (const { query, type, body } of [
        { query: "?alt=proto", type: "json", body: JSON.stringify(message) },
        {
          query: "",
          type: "x-protobuf",
          body: Buffer.from(V4_TYPES.lookupType("FindRequest").encode(message).finish()),
        },
      ]) {
        const headers = { "content-type": `application/${type}` };
        const response = await fetch(cluster.safeBrowsingUrl + query, { method: "POST", headers, body });
        const decoded = responseType.decode(new Uint8Array(await response.arrayBuffer()));
        const expected = { matches: [{ ...match, cacheDuration: { seconds: 300 } }] };
        assert.deepEqual(responseType.toObject(decoded, { longs: Number }), expected);
      }
    });

    it("reads numeric enums, null and lone surrogates in v4", async () => {
      const overrides = { threatTypes: [2], platformTypes: [1], threatEntryTypes: [1] };
      const { matches = [] } = await findMatches(["http://phishing.test/\ud83d", "unlisted.test"], overrides);
      assert.deepEqual(
        matches.map(({ threat, threatType, platformType }) => [threat?.url, threatType, platformType]),
        [["http://phishing.test/\ufffd", "SOCIAL_ENGINEERING", "WINDOWS"]],
      );
      const threatEntries = [{ url: null }, { url: "phishing.test" }];
      const nullLists = { threatTypes: null, platformTypes: null, threatEntryTypes: null, threatEntries };
      assert.equal((await findMatches([], nullLists)).matches?.length, 1);
    });

    it("looks up the bytes of a URL that is not UTF-8 in v5", async () => {
      await cluster.publishUrls("bytes.test/caf%E9");
      const response = await fetch(new URL("/v5/urls:search?alt=json&urls=bytes.test/caf%E9", cluster.safeBrowsingUrl));
      assert.equal((await response.json()).threats?.length, 1);
    });

    it("takes a v5 query above 64 KiB, also between other requests of a connection", async () => {
      const agent = new Agent({ keepAlive: true, maxSockets: 1 });
      for (const [host, size] of [
        ["phishing", 1400],
        ["unlisted", 1],
        ["toolbar", 40_000],
      ]) {
        const query = `urls=${host}.test/${"a".repeat(Number(size))}&`.repeat(50);
        const url = new URL(`/v5/urls:search?alt=json&${query}`, cluster.safeBrowsingUrl);
        const [response] = await once(request(url, { agent }).end(), "response");
        assert.equal(response.statusCode, 200);
        assert.equal(JSON.parse(await text(response)).threats?.length, host === "unlisted" ? undefined : 50);
      }
      agent.destroy();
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
        { threatInfo: {}, threatEntries: [{ url: "phishing.test" }] },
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

    it("encodes a v5 response as protobuf by default and on request, and rejects a web page", async () => {
      const url = new URL("/v5/urls:search?urls=toolbar.test&urls=unlisted.test", cluster.safeBrowsingUrl);
      const threats = [{ url: "toolbar.test", threatTypes: ["UNWANTED_SOFTWARE"] }];
      const headers = { accept: "application/x-protobuf" };
      for (const response of [await fetch(url), await fetch(`${url}&alt=proto`), await fetch(url, { headers })]) {
        const message = SEARCH_RESPONSE_TYPE.decode(new Uint8Array(await response.arrayBuffer()));
        const actual = SEARCH_RESPONSE_TYPE.toObject(message, { enums: String, longs: Number });
        assert.deepEqual(actual, { threats, cacheDuration: { seconds: 300 } });
      }
      assert.deepEqual((await (await fetch(url, { headers: { accept: "application/json" } })).json()).threats, threats);
      assert.equal((await fetch(url, { headers: { "sec-fetch-site": "cross-site" } })).status, 403);
    });

    it("answers from the cache of the same API key only, and reports a refusal as an HTTP error", async () => {
      const [urls, other] = [["phishing.test"], { key: "other-key" }];
      assert.equal((await findMatches(urls)).matches?.length, 1);
      assert.equal((await searchUrls(cluster, urls)).threats?.length, 1);
      await cluster.pauseNodesDuring("b-frontend", async () => {
        assert.equal((await findMatches(urls)).matches?.length, 1);
        const message = /^threatEntries\[0\] .*refused/;
        await assert.rejects(findClusterMatches(cluster, urls, {}, other), { status: 503, message });
        await assert.rejects(searchUrls(cluster, urls, other), { status: 503, message: /^urls\[0\] .*refused/ });
      });
    });

    it("shares no cache between users with the same API key", { skip: process.getuid?.() !== 0 }, async () => {
      const url = new URL("/v5/urls:search?urls=toolbar.test&key=same-key", cluster.safeBrowsingUrl);
      const script = `fetch("${url}").then((response) => process.stdout.write(String(response.status)))`;
      const fetchStatus = async (/** @type {number} */ uid) =>
        (await promisify(execFile)(process.execPath, ["-e", script], { uid, cwd: "/" })).stdout;
      assert.equal(await fetchStatus(1001), "200");
      await cluster.pauseNodesDuring("b-frontend", async () => {
        assert.deepEqual([await fetchStatus(1001), await fetchStatus(1002)], ["200", "503"]);
      });
    });
  });
}

describe("Safe Browsing API with one slot in each tick", () => {
  const cluster = new Cluster();
  before(() => cluster.start(["--profile", "fleet", "--tick-ms", process.env.TICK_MS ?? "5000", "--clients", "16"]));
  after(() => cluster.stop());
  const countSlots = async () => (await cluster.getAgentStatus()).details.slots.sent;

  it("takes one slot for 56 requests for one listed URL, and answers an unlisted one meanwhile", async () => {
    // Just after a slot, so that no record can arrive before the next.
    const previousCount = await countSlots();
    await waitUntil("the agent sends a slot", async () => (await countSlots()) > previousCount, 60_000);
    const findListedUrl = () => findClusterMatches(cluster, ["https://phishing.test/login"]);
    const requests = Promise.allSettled(Array.from({ length: 56 }, findListedUrl));
    assert.deepEqual(await findClusterMatches(cluster, ["https://www.unlisted.test/a/b?c"]), {});
    assert.equal(await countSlots(), previousCount + 1);
    const outcomes = (await requests).map((result) =>
      result.status === "fulfilled" ? result.value.matches?.[0].threatType : result.reason.status,
    );
    // At most 48 requests wait.
    assert.deepEqual(outcomes.sort(), [...Array(8).fill(503), ...Array(48).fill("SOCIAL_ENGINEERING")]);
    assert.equal((await findListedUrl()).matches?.length, 1);
    assert.equal(await countSlots(), previousCount + 2);
  });

  it("names a suspected URL at the caller's timeout, and continues the lookups for a repeated request", async () => {
    const urls = ["unlisted.test", "toolbar.test", "uncategorized.test"];
    const findMatches = () => findClusterMatches(cluster, urls, {}, { timeoutSeconds: 0.1 });
    await assert.rejects(findMatches(), { status: 503, message: /^threatEntries\[1\] is suspected.* timeout: / });
    const expectedCount = (await countSlots()) + 2;
    const isVerified = async () => {
      const { slots } = (await cluster.getAgentStatus()).details;
      return slots.on_time + slots.late >= expectedCount;
    };
    await waitUntil("two more slots are verified", isVerified, 90_000);
    assert.equal((await findMatches()).matches?.length, 2);
    await assert.rejects(findClusterMatches(cluster, urls, {}, { timeoutSeconds: -1 }), { status: 400 });
  });

  it("answers more simultaneous requests than it has connections", async () => {
    // The first request of the burst reuses this connection, which has been idle for long enough to be evicted.
    await findClusterMatches(cluster, ["idle.test"]);
    await sleep(700);
    const requests = Array.from({ length: 100 }, (_, index) => findClusterMatches(cluster, [`host${index}.test`]));
    assert.deepEqual(await Promise.all(requests), Array(100).fill({}));
  });

  it("names every suspected URL of a request with more of them than a version has slots", async () => {
    const urls = Array.from({ length: 20 }, (_, index) => `many-${index}.test`);
    await cluster.publishUrls(...urls);
    const { message } = await findClusterMatches(
      cluster,
      ["unlisted.test", ...urls],
      {},
      { timeoutSeconds: 0.1 },
    ).catch((error) => error);
    assert.deepEqual(
      message.match(/threatEntries\[\d+\]/g).sort(),
      urls.map((_, index) => `threatEntries[${index + 1}]`).sort(),
    );
  });

  it("leaves callers to the agent's socket, whatever the number of API keys", async () => {
    for (let index = 0; index < 70; index++) {
      const caller = { key: `key-${index}`, timeoutSeconds: 0 };
      await assert.rejects(findClusterMatches(cluster, ["markup.test"], {}, caller), { status: 503 });
    }
    const socket = connect(join(cluster.directory, "run/agent.sock"));
    socket.write('{"id":1,"url":"markup.test"}\n{"id":2,"url":"unlisted.test"}\n');
    const events = [];
    for await (const line of createInterface(socket)) {
      if (events.push(JSON.parse(line)) === 3) break;
    }
    socket.destroy();
    assert.deepEqual(
      events.slice(1).map(({ event, id }) => `${event} ${id}`),
      ["suspected 1", "result 2"],
    );
  });

  it("reports a missing prefilter as unavailable", async () => {
    await cluster.runAgentWithoutPrefilter(async () => {
      const request = findClusterMatches(cluster, ["https://www.unlisted.test/a/b?c"]);
      await assert.rejects(request, { status: 503, message: /prefilter of the current version is not loaded/ });
    });
  });
});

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
