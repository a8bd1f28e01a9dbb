// Drives headless Chromium and Firefox. No debugger stays attached to a page or a worker, since one would change the
// workers' lifetimes, prerendering and caching.

import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import fs from "node:fs";
import { homedir } from "node:os";
import { dirname, join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import WebSocket from "ws";
import { PUBLIC_KEY_HASH } from "./servers.js";
import { waitUntil } from "./support.js";

if (!process.env.BLINDLIST_ISOLATED)
  throw new Error("BLINDLIST_ISOLATED is not set; expected a start through run-isolated");

const FIREFOX_ID = "extension@blindlist.org";
const FIREFOX_UUID = "7c1f3b52-5d0e-4c59-9d53-0a6c1f6e2b11";
const FIREFOX_EXTENSION = `WebExtensionPolicy.getByID("${FIREFOX_ID}").extension`;
const [COMMAND_TIMEOUT_MS, START_TIMEOUT_MS] = [30_000, 90_000];
export const DOWNLOAD_DIRECTORY = join(homedir(), "Downloads");

export function writeFile(path, content) {
  fs.mkdirSync(dirname(path), { recursive: true });
  fs.writeFileSync(path, typeof content === "string" ? content : JSON.stringify(content));
}

class Browser {
  #callbacks = new Map();

  async launchProcess(command, commandArguments, getSocketUrl) {
    fs.mkdirSync(DOWNLOAD_DIRECTORY, { recursive: true });
    this.process = spawn(command, commandArguments, { stdio: process.env.BROWSER_LOG ? "inherit" : "ignore" });
    const connectSocket = async () => {
      const socket = new WebSocket(await getSocketUrl());
      return once(socket, "open").then(() => socket);
    };
    this.socket = await waitUntil(`${command} accepts a connection`, connectSocket, START_TIMEOUT_MS);
    this.socket.on("error", () => {});
    this.socket.on("message", (data) => {
      const message = JSON.parse(data);
      this.#callbacks.get(message.id)?.(message);
    });
  }

  sendCommand(method, params = {}, sessionId = undefined) {
    return new Promise((resolve, reject) => {
      const id = this.#callbacks.size + 1;
      this.#callbacks.set(id, ({ error, message, result }) =>
        error ? reject(new Error(`${method}: ${error.message ?? message}`)) : resolve(result),
      );
      // Firefox accepts the connection early, and creates the session at the end of its start.
      const timeoutMs = method === "session.new" ? START_TIMEOUT_MS : COMMAND_TIMEOUT_MS;
      setTimeout(reject, timeoutMs, new Error(`${method}: no response in ${timeoutMs} ms`)).unref();
      this.socket.send(JSON.stringify({ id, method, params, sessionId }));
    });
  }

  async stopBrowser() {
    this.requestExit().catch(() => {});
    await once(this.process, "exit");
  }

  /** Returns the value of `expression`, which runs with a user gesture, through JSON. */
  async evaluateScript(tabId, expression) {
    const script = `Promise.resolve(${expression}).then((value) => JSON.stringify([value]))`;
    return JSON.parse(await this.evaluateText(tabId, script))[0];
  }
}

export class Chromium extends Browser {
  profileDirectory = join(homedir(), ".config/chromium");

  constructor() {
    super();
    writeFile("/etc/chromium/policies/managed/test.json", {
      DefaultPopupsSetting: 1,
      DeveloperToolsAvailability: 1,
      DownloadDirectory: DOWNLOAD_DIRECTORY,
    });
    writeFile(join(this.profileDirectory, "Default/Preferences"), {
      profile: { default_content_setting_values: { automatic_downloads: 1 } },
    });
  }

  get extensionUrl() {
    this.extensionId ??= fs.readFileSync("/var/lib/blindlist-extension/chromium-id", "utf8");
    return `chrome-extension://${this.extensionId}/`;
  }

  startBrowser(extraArguments = ["about:blank"]) {
    const flags = [
      ...["--headless", "--no-sandbox", "--disable-gpu", "--no-first-run", "--password-store=basic"],
      ...["--no-proxy-server", "--enable-logging=stderr", "--window-size=1000,780"],
      `--user-data-dir=${this.profileDirectory}`,
      `--ignore-certificate-errors-spki-list=${PUBLIC_KEY_HASH}`,
      "--remote-debugging-port=9222",
      "--host-resolver-rules=MAP * 127.0.0.1",
    ];
    const getSocketUrl = async () =>
      (await (await fetch("http://127.0.0.1:9222/json/version")).json()).webSocketDebuggerUrl;
    return this.launchProcess("chromium", [...flags, ...extraArguments], getSocketUrl);
  }

  async restoreSession() {
    await this.startBrowser(["--restore-last-session"]);
  }

  requestExit() {
    return this.sendCommand("Browser.close");
  }

  async sendToTarget(targetId, method, params) {
    const { sessionId } = await this.sendCommand("Target.attachToTarget", { targetId, flatten: true });
    const detach = () => this.sendCommand("Target.detachFromTarget", { sessionId }).catch(() => {});
    return this.sendCommand(method, params, sessionId).finally(detach);
  }

  async evaluateText(tabId, expression) {
    const parameters = { expression, userGesture: true, awaitPromise: true };
    const { result, exceptionDetails } = await this.sendToTarget(tabId, "Runtime.evaluate", parameters);
    if (exceptionDetails) throw new Error(result.description);
    return result.value;
  }

  async listTabs() {
    const { targetInfos } = await this.sendCommand("Target.getTargets");
    const pages = targetInfos.filter(({ type, subtype }) => type === "page" && !subtype);
    return pages.map(({ targetId, url }) => ({ id: targetId, url }));
  }

  async openTab(url) {
    return (await this.sendCommand("Target.createTarget", { url })).targetId;
  }

  closeTab(targetId) {
    return this.sendCommand("Target.closeTarget", { targetId });
  }

  async captureScreenshot(tabId) {
    await this.sendCommand("Target.activateTarget", { targetId: tabId });

    return (await this.sendToTarget(tabId, "Page.captureScreenshot")).data;
  }

  async findWorker() {
    const { targetInfos } = await this.sendCommand("Target.getTargets");
    return targetInfos.find(({ type, url }) => type === "service_worker" && url.startsWith(this.extensionUrl));
  }

  async stopWorker() {
    await this.closeTab((await this.findWorker()).targetId);
  }

  /** The PID namespace has only this test's processes. */
  async findExtensionProcessId() {
    return Number(execFileSync("pgrep", ["-f", "--", "--extension-process"], { encoding: "utf8" }));
  }
}

export class Firefox extends Browser {
  profileDirectory = join(homedir(), "firefox");
  extensionUrl = `moz-extension://${FIREFOX_UUID}/`;

  constructor() {
    super();
    writeFile("/etc/firefox/policies/policies.json", { policies: { DisableAppUpdate: true, DisableTelemetry: true } });
  }

  async startBrowser(extraArguments = [], restoresSession = false) {
    const preferences = {
      "xpinstall.signatures.required": false,
      "remote.prefs.recommended": false,
      "dom.disable_open_during_load": false,
      "browser.aboutwelcome.enabled": false,
      "browser.preonboarding.enabled": false,
      "browser.newtabpage.enabled": false,
      "browser.startup.page": restoresSession ? 3 : 0,
      "browser.download.alwaysOpenPanel": false,
      "datareporting.policy.dataSubmissionEnabled": false,
      "extensions.webextensions.uuids": JSON.stringify({ [FIREFOX_ID]: FIREFOX_UUID }),
      "network.dns.forceResolve": "127.0.0.1",
      "network.manage-offline-status": false,
      "network.proxy.type": 0,
      "network.captive-portal-service.enabled": false,
      "network.connectivity-service.enabled": false,
      "dom.security.https_first": false,
      "dom.security.https_first_pbm": false,
    };
    const lines = Object.entries(preferences).map(
      (entry) => `user_pref(${entry.map((part) => JSON.stringify(part))});`,
    );
    writeFile(join(this.profileDirectory, "user.js"), lines.join("\n"));
    const flags = ["--headless", "--no-remote", "--profile", this.profileDirectory, "--remote-allow-system-access"];
    await this.launchProcess(
      "firefox-esr",
      [...flags, "--remote-debugging-port", "9222", ...extraArguments],
      () => "ws://127.0.0.1:9222/session",
    );
    const alwaysMatch = { acceptInsecureCerts: true, unhandledPromptBehavior: "ignore" };
    await this.sendCommand("session.new", { capabilities: { alwaysMatch } });
  }

  restoreSession() {
    return this.startBrowser([], true);
  }

  requestExit() {
    return this.evaluateInChrome("Services.startup.quit(Services.startup.eAttemptQuit)");
  }

  async evaluateText(context, expression) {
    const parameters = { expression, target: { context }, awaitPromise: true, userActivation: true };
    const { result, exceptionDetails } = await this.sendCommand("script.evaluate", parameters);
    if (exceptionDetails) throw new Error(exceptionDetails.text);
    return result.value;
  }

  async evaluateInChrome(expression) {
    const { contexts } = await this.sendCommand("browsingContext.getTree", { "moz:scope": "chrome" });
    const parameters = { expression, target: { context: contexts[0].context }, awaitPromise: true };
    const { result, exceptionDetails } = await this.sendCommand("script.evaluate", parameters);
    if (exceptionDetails) throw new Error(exceptionDetails.text);
    return result.value;
  }

  async listTabs() {
    const { contexts } = await this.sendCommand("browsingContext.getTree", { maxDepth: 0 });
    return contexts.map(({ context, url }) => ({ id: context, url }));
  }

  async openTab(url) {
    // The command fails if the selected tab closes meanwhile.
    const { context } = await waitUntil("a tab opens", () =>
      this.sendCommand("browsingContext.create", { type: "tab", background: true }),
    );
    // This one never responds if the extension selects another tab first.
    await Promise.race([this.sendCommand("browsingContext.activate", { context }).catch(() => {}), sleep(3000)]);
    this.sendCommand("browsingContext.navigate", { context, url, wait: "none" }).catch(() => {});
    return context;
  }

  closeTab(context) {
    return this.sendCommand("browsingContext.close", { context });
  }

  async captureScreenshot(context) {
    return (await this.sendCommand("browsingContext.captureScreenshot", { context })).data;
  }

  findWorker() {
    return this.evaluateInChrome(`${FIREFOX_EXTENSION}.backgroundState === "running"`);
  }

  stopWorker() {
    const options = "{ ignoreDevToolsAttached: true, disableResetIdleForTest: true }";
    return this.evaluateInChrome(`${FIREFOX_EXTENSION}.terminateBackground(${options})`);
  }

  findExtensionProcessId() {
    return this.evaluateInChrome(`${FIREFOX_EXTENSION}.parentMessageManager.osPid`);
  }
}
