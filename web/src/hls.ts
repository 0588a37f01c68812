// Settings with which hls.js 1.7 and Shaka 5.3 leave a silent relay before their buffer runs out. See docs/hls.md.

/** The kind of playlists that the player will get: `low` for parts, or `whole` for whole segments. */
export type Delay = "whole" | "low";

/** A relay answers within 1.2 s, even a reload that it holds. */
const silenceMs = 1500;
/** How far from the end a player of parts stays, in seconds: that silence, a part, and the time to start at another relay. */
const partHoldBack = 3;
/** A third timeout in a row shows a site in trouble, which more dials would keep so. hls.js then waits `patientMs`, until `waryMs` after the last. */
const [patientMs, waryMs] = [5000, 10_000];
/** How many failures in a row hls.js sits out when it has nowhere else to go: half a minute's, or more. */
const persistence = 16;

/** Retries as hls.js states them. */
export interface Retries {
  maxNumRetry: number;
  retryDelayMs: number;
  maxRetryDelayMs: number;
  shouldRetry(retries: unknown, count: number, timedOut: boolean, response: { code?: number } | undefined, retry: boolean): boolean;
}

/** A `LoadPolicy` of hls.js. */
export interface LoadPolicy {
  default: { maxTimeToFirstByteMs: number; maxLoadTimeMs: number; timeoutRetry: Retries; errorRetry: Retries };
}

/** Part of an `HlsConfig`. */
export interface HlsJsPreset {
  playlistLoadPolicy: LoadPolicy;
  fragLoadPolicy: LoadPolicy;
  liveSyncDuration?: number;
}

/** For one `new Hls(...)`. */
export function hlsJsPreset(delay: Delay): HlsJsPreset {
  let [firstTimeout, lastTimeout] = [-Infinity, -Infinity];
  const patience = (): number => (lastTimeout - firstTimeout > 1.5 * silenceMs && performance.now() - lastTimeout < waryMs ? patientMs : silenceMs);
  // It asks again `inPlace` times before it leaves a pathway. If it has no other, it goes on until `maxNumRetry`.
  const retries = (inPlace: number, retryDelayMs: number): Retries => {
    const own: Retries = {
      maxNumRetry: persistence, retryDelayMs, maxRetryDelayMs: 4 * retryDelayMs,
      shouldRetry(_, count, timedOut, response, retry) {
        if (timedOut) {
          if (performance.now() - lastTimeout > 2 * patience()) firstTimeout = performance.now();
          lastTimeout = performance.now();
        }
        const code = response?.code ?? 0;
        own.maxNumRetry = code >= 400 && code < 500 ? inPlace : persistence; // the page must hear of an expired token, or a 410
        return retry && count < inPlace;
      },
    };
    return own;
  };
  const policy = (loadMs: number, timeouts: number): LoadPolicy => ({
    default: {
      get maxTimeToFirstByteMs() { return patience(); },
      get maxLoadTimeMs() { return Math.max(loadMs, patience()); },
      timeoutRetry: retries(timeouts, 0), errorRetry: retries(2, 500),
    },
  });
  const playlistLoadPolicy = policy(0, 0);
  if (delay === "whole") return { playlistLoadPolicy, fragLoadPolicy: policy(20_000, 0) };
  // A part times out together with a playlist, and that second failure must not cost another pathway.
  return { playlistLoadPolicy, fragLoadPolicy: policy(4000, 2), liveSyncDuration: partHoldBack };
}

/** Part of a `shaka.extern.PlayerConfiguration`. */
export interface ShakaPreset {
  manifest: {
    retryParameters: { connectionTimeout: number };
    hls: { liveSegmentsDelay: number; disableClosedCaptionsDetection?: boolean };
    defaultPresentationDelay?: number;
  };
  streaming: { retryParameters: { connectionTimeout: number }; failureCallback?: (error: { code: number; severity: number }) => void };
}

/** Part of a `shaka.Player`. */
export interface ShakaPlayer {
  retryStreaming(seconds: number): boolean;
}

/** For `player.configure(...)`. Given the player, it also starts in an outage, and outlasts one of any length. */
export function shakaPreset(delay: Delay, player?: ShakaPlayer): ShakaPreset {
  const retryParameters = { connectionTimeout: silenceMs };
  const further = delay === "low" ? { defaultPresentationDelay: partHoldBack + 0.5 } : {}; // it counts the part that is only hinted at
  const preset: ShakaPreset = { manifest: { retryParameters, hls: { liveSegmentsDelay: 4 }, ...further }, streaming: { retryParameters } };
  if (!player) return preset;
  preset.manifest.hls.disableClosedCaptionsDetection = true; // which would fetch a gap; the index names any captions
  // It is Shaka's own for live streams, but for a playlist that ends in a gap.
  preset.streaming.failureCallback = (error) => {
    const [badStatus, httpError, timeout, gap, recoverable] = [1001, 1002, 1003, 1011, 1];
    if (![badStatus, httpError, timeout, gap].includes(error.code)) return;
    error.severity = recoverable;
    player.retryStreaming(error.code === timeout || (delay === "low" && error.code !== gap) ? 0.1 : 1);
  };
  return preset;
}

/**
 * Tells the relay or cache of an index each time that a player runs out of media, until `signal` aborts. Shaka never says so
 * in CMCD, nor does hls.js for radio. Leave the player's own CMCD off, or hls.js's freezes count twice.
 */
export function reportFreezes(element: HTMLMediaElement, index: string | URL, signal?: AbortSignal): void {
  const url = new URL(index, element.baseURI);
  url.pathname = url.pathname.replace(/[^/]*$/, "access");
  url.searchParams.set("CMCD", "bs");
  let playing = false;
  const on = (type: string, listener: () => void): void => element.addEventListener(type, listener, signal && { signal });
  on("playing", () => (playing = true));
  for (const type of ["seeking", "emptied"]) on(type, () => (playing = false));
  on("seeked", () => (playing = element.readyState >= element.HAVE_FUTURE_DATA));
  on("waiting", () => {
    if (playing) fetch(url, { cache: "no-store" }).catch(() => undefined); // a relay that is gone counts nothing
    playing = false;
  });
}
