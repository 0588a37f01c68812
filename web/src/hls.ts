// Settings with which hls.js 1.7 and Shaka 5.3 leave a silent relay before their buffer runs out. See docs/hls.md.

/** The kind of playlists that the player will get: `low` for parts, or `whole` for whole segments. */
export type Delay = "whole" | "low";

/** A relay answers within 1.2 s, even a reload that it holds. */
const silenceMs = 1500;
/** How far from the end a player of parts stays, in seconds: that silence, a part, and the time to start at another relay. */
const partHoldBack = 3;

/** Retries as hls.js states them. */
export interface Retries {
  maxNumRetry: number;
  retryDelayMs: number;
  maxRetryDelayMs: number;
}

/** A `LoadPolicy` of hls.js. */
export interface LoadPolicy {
  default: { maxTimeToFirstByteMs: number; maxLoadTimeMs: number; timeoutRetry: Retries | null; errorRetry: Retries };
}

/** Part of an `HlsConfig`. */
export interface HlsJsPreset {
  playlistLoadPolicy: LoadPolicy;
  fragLoadPolicy: LoadPolicy;
  liveSyncDuration?: number;
}

/** For `new Hls(...)`. */
export function hlsJsPreset(delay: Delay): HlsJsPreset {
  const policy = (maxLoadTimeMs: number, timeoutRetry: Retries | null): LoadPolicy => ({
    default: { maxTimeToFirstByteMs: silenceMs, maxLoadTimeMs, timeoutRetry, errorRetry: { maxNumRetry: 2, retryDelayMs: 500, maxRetryDelayMs: 2000 } },
  });
  const playlistLoadPolicy = policy(silenceMs, null);
  if (delay === "whole") return { playlistLoadPolicy, fragLoadPolicy: policy(20_000, null) };
  // A part times out together with a playlist. With no retries, that second failure would be fatal.
  return { playlistLoadPolicy, fragLoadPolicy: policy(4000, { maxNumRetry: 2, retryDelayMs: 0, maxRetryDelayMs: 0 }), liveSyncDuration: partHoldBack };
}

/** Part of a `shaka.extern.PlayerConfiguration`. */
export interface ShakaPreset {
  manifest: { retryParameters: { connectionTimeout: number }; hls: { liveSegmentsDelay: number }; defaultPresentationDelay?: number };
  streaming: { retryParameters: { connectionTimeout: number } };
}

/** For `player.configure(...)`. */
export function shakaPreset(delay: Delay): ShakaPreset {
  const retryParameters = { connectionTimeout: silenceMs };
  const further = delay === "low" ? { defaultPresentationDelay: partHoldBack + 0.5 } : {}; // it counts the part that is only hinted at
  return { manifest: { retryParameters, hls: { liveSegmentsDelay: 4 }, ...further }, streaming: { retryParameters } };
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
