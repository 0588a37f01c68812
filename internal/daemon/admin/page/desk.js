// The operator's desk: a picture of each source of the chosen channel, and the buttons that take one.

/** @import { EmbeddedPlayer } from "../../../../web/embedded/index.ts" */
/** @import { Channel, Route, TakeResult } from "./report.js" */
import { badge, html, name, show } from "./dom.js";
import { faults, shownState } from "./map.js";
import { play, sleep } from "./picture.js";

const desk = /** @type {HTMLElement} */ (document.getElementById("desk"));
const token = /** @type {HTMLInputElement} */ (document.getElementById("token"));
const automatic = /** @type {HTMLButtonElement} */ (document.getElementById("automatic"));
const Player = /** @type {typeof EmbeddedPlayer} */ (customElements.get("hitless-player"));

// A real channel has two or three sources, and one with thousands must not open as many previews.
const mostMonitors = 8;

let channel = "";
/** @type {Map<string, {figure: Element, state: Element, over: AbortController}>} by source */
const monitors = new Map();
/** @type {{at: number, taken?: string, about?: string} | undefined} when the answer came, what it confirmed, and the channel's state just after */
let answered;

/** @type {(error: unknown) => string} */
const explain = (error) => (error instanceof Error && error.name === "Error" ? error.message : "The relay did not answer.");

/** @type {(url: URL | string, init: RequestInit) => Promise<Response>} */
async function ask(url, init) {
  const jwt = token.value.replace(/[^\w.-]/g, "");
  const response = await fetch(url, { ...init, headers: jwt ? { Authorization: `Bearer ${jwt}` } : {} });
  if (response.ok) return response;
  throw new Error(!jwt && [401, 403].includes(response.status) ? "This needs an operator's token." : (await response.text()).trim());
}

/** @type {(source: string) => Promise<void>} "" ends the take */
async function take(source) {
  const asked = channel;
  /** @type {(taken: string | undefined, ...parts: (Node | string)[]) => void} */
  const answer = (taken, ...parts) => {
    if (asked !== channel) return;
    answered = { at: performance.now(), taken };
    show("answer", html("span", { class: "dim" }, `${new Date().toLocaleTimeString()} `), ...parts);
  };
  answered = undefined;
  show("answer", "…");
  try {
    const [now, signal] = [Date.now(), AbortSignal.timeout(10_000)];
    /** @type {unknown} */
    const latest = await (await ask(`take?channel=${encodeURIComponent(asked)}`, { signal, cache: "no-store" })).json();
    const { version } = /** @type {{version: number}} */ (latest);
    const madeMeanwhile = version > now && version <= Date.now();
    const stamp = madeMeanwhile ? now : Math.max(now, version + 1); // as hitless take does
    const response = await ask("take", { method: "POST", body: JSON.stringify({ channel: asked, source, auto: !source, stamp }), signal });
    /** @type {unknown} */
    const body = await response.json();
    const { confirmed, warnings = [] } = /** @type {TakeResult} */ (body);
    answer(source, `Confirmed by ${confirmed} ${confirmed === 1 ? "relay" : "relays"}. `, html("b", { class: "warn" }, warnings.join(" ")));
  } catch (error) {
    answer(undefined, html("b", { class: "failed" }, explain(error)));
  }
}

/** @type {(source: string, player: EmbeddedPlayer, note: Element, signal: AbortSignal) => Promise<void>} */
async function preview(source, player, note, signal) {
  if (channel.split("/").some((part) => part === "." || part === "..")) {
    note.replaceChildren("This channel can't be previewed, since a browser drops the dots from its path.");
    return;
  }
  const index = new URL(`hls/${channel.split("/").map(encodeURIComponent).join("/")}/index.m3u8?source=${encodeURIComponent(source)}`, location.href);
  /** @type {Parameters<typeof play>[0]} */
  const feed = (segment) => {
    note.replaceChildren();
    player.channel = channel;
    player.feed({ ...segment, source });
  };
  for (; !signal.aborted; await sleep(1000)) {
    if (document.hidden) continue;
    try {
      await play(feed, index, (url) => (document.hidden ? Promise.reject(new Error("")) : ask(url, { signal: AbortSignal.any([signal, AbortSignal.timeout(15_000)]) })));
    } catch (error) {
      note.replaceChildren(explain(error));
      player.channel = "";
    }
  }
}

/** @type {(source: string, place: Element | undefined) => void} */
function addMonitor(source, place) {
  const player = new Player();
  player.setAttribute("budget", "30000"); // for groups of any length
  player.inert = true; // so that no key pauses it
  const [note, state, over] = [html("p", {}, "…"), html("span", {}), new AbortController()];
  const button = html("button", { type: "button", "aria-label": `Take ${source}` }, "Take ", name(source));
  button.addEventListener("click", () => void take(source));
  const figure = html("figure", {}, html("div", {}, player, note), html("figcaption", {}, name(source, "b"), state, button));
  if (place) place.replaceWith(figure);
  else document.getElementById("monitors")?.append(figure);
  monitors.set(source, { figure, state, over });
  void preview(source, player, note, over.signal);
}

/** @type {(sources: Map<string, Route[]>) => void} when there is no room, a source that has gone gives up its place */
function addMonitors(sources) {
  const gone = [...monitors].filter(([source]) => !sources.has(source));
  for (const source of [...sources.keys()].filter((live) => !monitors.has(live)).sort()) {
    const [old = "", monitor] = (monitors.size < mostMonitors ? undefined : gone.shift()) ?? [];
    monitor?.over.abort();
    monitors.delete(old);
    if (monitors.size < mostMonitors) addMonitor(source, monitor?.figure);
  }
}

/**
 * Of a channel that nobody watches here, the route that a new viewer would get. Those at other relays may not have failed back to it yet.
 * @type {(channel: Channel) => Route | undefined}
 */
function firstChoice({ ended, routes }) {
  if (ended || !routes?.every((route) => ["idle", "unstable"].includes(route.state))) return undefined;
  const sends = (/** @type {Route} */ route) => route.health === "working" || route.health === "blank";
  return routes.find((route) => route.slate && route.preferred) ?? routes.find(sends) ?? routes.find((route) => route.slate);
}

/** @type {(routes: Route[], first: boolean, ended?: boolean) => Element[]} those of one source */
function badges(routes, first, ended) {
  const best = routes.find((route) => route.state === "active") ?? routes[0];
  if (!best) return [badge(ended ? "ended" : "down")];
  return [shownState(best), ...faults(best), ...(first ? ["first_choice"] : []), ...(best.preferred ? ["preferred"] : [])].map(badge);
}

/** @type {(chosen: Channel | undefined, asked: number) => void} */
function dropOutdatedAnswer(chosen, asked) {
  if (!answered || asked < answered.at) return;
  const about = JSON.stringify([chosen?.take, [...new Set(chosen?.routes?.map((route) => `${route.source} ${route.health ?? ""}`))].sort()]);
  answered.about ??= about;
  if (about === answered.about && [undefined, chosen?.take?.source ?? ""].includes(answered.taken)) return;
  answered = undefined;
  show("answer");
}

/**
 * Shows a channel's sources, or hides the desk. A monitor keeps its place until another
 * channel is chosen, so that no button moves under the operator's hand.
 * @type {(chosen: Channel | undefined, asked: number) => void} asked is when the relay was asked for the report
 */
export function drawDesk(chosen, asked) {
  desk.hidden = !chosen;
  if (channel !== (chosen?.name ?? "")) {
    channel = chosen?.name ?? "";
    for (const { over } of monitors.values()) over.abort();
    monitors.clear();
    show("monitors");
    show("answer");
  }
  const sources = Map.groupBy(chosen?.routes ?? [], (route) => route.source);
  const first = chosen && firstChoice(chosen)?.source;
  addMonitors(sources);
  for (const [source, { state }] of monitors) state.replaceChildren(...badges(sources.get(source) ?? [], source === first, chosen?.ended));
  dropOutdatedAnswer(chosen, asked);
  show("operated", name(channel));
  show("choice", chosen?.ended ? "The channel has ended. " : "", chosen?.choice ?? "The mesh chooses the source.");
  automatic.disabled = !chosen; // it also ends a manual failover, which may be another relay's alone
}

automatic.addEventListener("click", () => void take(""));
