// Chromium, on pages that are bundled from source as they are served.
import { execFileSync } from "node:child_process";
import { createWriteStream } from "node:fs";
import { join } from "node:path";
import type { TestContext } from "node:test";
import * as esbuild from "esbuild";
import { type Browser, type BrowserContextOptions, chromium, type Page } from "playwright-core";
import { artifact, within } from "./process.ts";

export const transports = ["webtransport", "websocket"] as const;
export type Transport = (typeof transports)[number];

const root = join(import.meta.dirname, "../../..");

/** Opens a page, such as `test/interop/pages/hls.html?url=...`. Its console goes to NAME.log among the artifacts. */
export type Open = (name: string, path: string, transport?: Transport) => Promise<Page>;

/** Starts a browser that can load the given scripts, each from the path of its source with `.js` for `.ts`. */
export async function startBrowser(t: TestContext, scripts: string[], options: BrowserContextOptions = {}, autoplay = true): Promise<Open> {
  const bundler = await esbuild.context({
    absWorkingDir: root, entryPoints: scripts, bundle: true, format: "esm", outbase: ".", outdir: ".", write: false, logLevel: "error",
  });
  // Hooks run in order, and the browser must let go of the server first.
  const browser = await launch(t, autoplay);
  t.after(() => within("the bundler to stop", bundler.dispose()));
  const { port } = await within("the bundler to serve", bundler.serve({ host: "127.0.0.1", port: 0, servedir: root }));

  return async (name, path, transport) => {
    const page = await within("a new page", browser.newPage({ viewport: { width: 800, height: 720 }, ...options }));
    const log = createWriteStream(artifact(t, `${name}.log`));
    page.on("console", (message) => log.write(`${new Date().toISOString()} ${message.text()}\n`));
    page.on("crash", () => t.diagnostic(`the page ${name} crashed`));
    page.on("pageerror", (error) => log.write(`uncaught: ${error.message}\n`));
    // Each stands for a browser or network that has only the other, so the test knows which was used.
    if (transport === "websocket") await within("a script", page.addInitScript("delete globalThis.WebTransport"));
    if (transport === "webtransport") await within("a script", page.addInitScript("delete globalThis.WebSocket; delete globalThis.WebSocketStream"));
    await page.goto(`http://127.0.0.1:${port}/${path}`);
    return page;
  };
}

/** Starts a browser that ends with the test. Without `autoplay` it allows no sound before a click, as users' browsers do. */
export async function launch(t: TestContext, autoplay = true): Promise<Browser> {
  const browser = process.env.FIREFOX ? await launchFirefox(process.env.FIREFOX, autoplay) : await chromium.launch({
    executablePath: process.env.CHROMIUM ?? execFileSync("which", ["chromium"], { encoding: "utf8" }).trim(),
    args: [`--autoplay-policy=${autoplay ? "no-user-gesture" : "document-user-activation"}-required`, "--use-fake-device-for-media-stream", "--use-fake-ui-for-media-stream"],
  });
  t.after(() => within("the browser to close", browser.close()));
  return browser;
}

/** The newest Playwright sends a stock Firefox a command that version 157 lacks, so an older one drives it. */
async function launchFirefox(executablePath: string, autoplay: boolean): Promise<Browser> {
  const { firefox } = await import("playwright-for-firefox");
  const firefoxUserPrefs = { "media.autoplay.default": Number(!autoplay), "media.navigator.streams.fake": true, "media.navigator.permission.disabled": true };
  return (await firefox.launch({ channel: "moz-firefox", executablePath, firefoxUserPrefs })) as unknown as Browser;
}

/** Runs a function in a page. Playwright would wait for a frozen one for ever. */
export function inPage<T>(page: Page, run: () => T): Promise<T> {
  return within("the page to answer", page.evaluate(run));
}

/** Which source the page's picture is from, by the colour of its corner. Undefined while there is no picture. */
export function sourceOnScreen(page: Page): Promise<"a" | "b" | undefined> {
  return inPage(page, () => {
    const picture = (document.querySelector("hitless-player")?.shadowRoot ?? document).querySelector<HTMLVideoElement | HTMLCanvasElement>("video, canvas");
    const context = new OffscreenCanvas(8, 8).getContext("2d");
    if (!picture || !context) return undefined;
    context.drawImage(picture, 0, 0);
    const [red = 0, , blue = 0] = context.getImageData(4, 4, 1, 1).data;
    if (Math.abs(red - blue) < 128) return undefined;
    return red > blue ? "a" : "b";
  });
}

export interface Playback {
  /** Seconds of media, and frames, played since the recording began. */
  seconds: number;
  frames: number;
  /** The element's `waiting`, `seeking` and `error` events. */
  interruptions: string[];
  /** The number of separate ranges in its buffer. */
  ranges: number;
}

/** Starts recording a page's video element, and returns a function that reads the record. */
export async function recordVideo(page: Page): Promise<() => Promise<Playback>> {
  const read = await within("the page to answer", page.locator("video").evaluateHandle((video: HTMLVideoElement) => {
    const interruptions: string[] = [];
    for (const type of ["waiting", "seeking", "error"]) video.addEventListener(type, () => interruptions.push(type));
    const [time, frames] = [video.currentTime, video.getVideoPlaybackQuality().totalVideoFrames];
    return (): Playback => ({
      seconds: video.currentTime - time,
      frames: video.getVideoPlaybackQuality().totalVideoFrames - frames,
      interruptions,
      ranges: video.buffered.length,
    });
  }));
  return () => within("the page to answer", read.evaluate((get) => get()));
}

/** Whether a page's video element is playing, and has been for a second. */
export function isPlaying(page: Page): Promise<boolean> {
  return page.locator("video").evaluate(({ played }: HTMLVideoElement) => played.length > 0 && played.end(played.length - 1) - played.start(played.length - 1) > 1);
}
