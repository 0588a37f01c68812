/** @import { Channel, Peer, Report, Route, Switch } from "./report.js" */
import { drawDesk } from "./desk.js";
import { badge, html, name, show, spaced, tellApart } from "./dom.js";
import { drawMap, drawnRelays, faults, shownState } from "./map.js";

const filter = /** @type {HTMLInputElement} */ (document.getElementById("match"));
const more = /** @type {HTMLButtonElement} */ (document.getElementById("more"));

// The list has every channel at risk, and this many of the others.
const batch = 50;
let [atRisk, others] = [0, batch];

/** @type {(text: string) => Element} */
const dim = (text) => html("span", { class: "dim" }, text);

/** @type {(...cells: (Node | string)[]) => Element} */
const row = (...cells) => html("tr", {}, ...cells.map((cell) => html("td", {}, cell)));

/** @type {(then: string, now: string) => string} both on the relay's clock */
function since(then, now) {
  const s = Math.max(0, Math.round((Date.parse(now) - Date.parse(then)) / 1000));
  if (s < 120) return `${s} s`;
  if (s < 7200) return `${Math.round(s / 60)} min`;
  return s < 172800 ? `${Math.round(s / 3600)} h` : `${Math.round(s / 86400)} days`;
}

/** @type {() => string} the channel that the address names, or "" */
function named() {
  const hash = location.hash.slice(1);
  try {
    return decodeURIComponent(hash);
  } catch {
    return hash; // somebody typed a bare %
  }
}

/** @type {(route: Route) => string} in the direction of the data */
const path = (route) => (route.hops ?? []).toReversed().join(" → ");

/** @type {(report: Report, askedAt: number) => void} */
function render(report, askedAt) {
  const listed = report.channels ?? [];
  const chosen = named() ? report.chosen : listed[0];
  const unlisted = chosen && !filter.value && !listed.some((c) => c.name === chosen.name);
  const channels = unlisted ? [chosen, ...listed] : listed;
  tellApart([...channels, ...(report.relays ?? [])].map((item) => item.name).concat(channels.flatMap((c) => c.routes ?? []).map((route) => route.source)));
  const switches = (report.switches ?? []).map((s) => switchRow(s, report.now));
  document.title = `${report.name} · hitless`;
  show("name", report.name);
  show("state", badge(report.state));
  show("about", `up ${since(report.started, report.now)} · ${report.version}`);
  show("problems", ...(report.problems ?? []).map((text) => html("li", {}, text)));
  drawMap(report, chosen?.routes ?? []);
  drawDesk(named() ? chosen : undefined, askedAt); // never the most urgent by default, which may change just before a click
  show("tiles", ...tiles(report));
  show("shown", ...(chosen ? ["routes of ", name(chosen.name)] : named() ? ["no channel is named ", name(named())] : []));
  show("matching", report.matching > listed.length ? `${listed.length} most urgent of ${report.matching}` : "");
  more.hidden = report.matching <= listed.length;
  show("channels", ...(channels.length ? channels.map((c) => channelItem(c, c.name === chosen?.name)) : [dim("No channel to show.")]));
  show("switches", ...(switches.length ? switches : [row(dim("None"))]));
  show("peers", ...(report.peers ?? []).map(peerRow));
  if (listed.length >= Math.min(report.matching, report.totals.at_risk)) reveal(); // or else the list is about to grow
}

let revealed = "";

/** @type {() => void} scrolls the list to a channel that the address has newly named */
function reveal() {
  const item = /** @type {HTMLElement | null} */ (document.querySelector(".channel[aria-current]"));
  const list = item?.parentElement;
  if (!item || !list || revealed === named()) return;
  revealed = named();
  if (item.offsetTop < list.scrollTop || item.offsetTop > list.scrollTop + list.clientHeight) list.scrollTop = item.offsetTop;
}

/** @type {(report: Report) => Element[]} */
function tiles(report) {
  /** @type {(label: string, value: string, alarming?: boolean) => Element} */
  const tile = (label, value, alarming) => html("div", { class: alarming ? "warn" : "" }, html("dt", {}, label), html("dd", {}, value));
  /** @type {(label: string, items: {state: string}[]) => Element} */
  const share = (label, items) => {
    const up = items.filter((item) => item.state === "up").length;
    return tile(label, `${up} of ${items.length}`, up < items.length);
  };
  const { working = 0, stalled = 0, blank = 0, unknown = 0, lost = 0, missing = 0 } = report.totals.sources;
  return [
    tile("Viewers", (report.viewers + report.totals.hls_players).toLocaleString()),
    tile("Channels", report.totals.channels.toLocaleString()),
    tile("Channels at risk", report.totals.at_risk.toLocaleString(), report.totals.at_risk > 0),
    tile("Sources working", `${working} of ${working + stalled + blank + unknown + lost + missing}`, stalled + blank + lost + missing > 0),
    tile("Groups skipped", report.counters.skipped.toLocaleString(), report.counters.skipped > 0),
    share("Relays up", drawnRelays()),
    share("Links up", report.peers ?? []),
  ];
}

/** @type {(channel: Channel, chosen: boolean) => Element} */
function channelItem(channel, chosen) {
  const viewers = html("span", { class: "viewers dim" }, `${channel.viewers.toLocaleString()} watching`);
  return html(
    "a",
    { class: "channel", href: `#${encodeURIComponent(channel.name)}`, ...(chosen && { "aria-current": "true" }) },
    html("div", {}, name(channel.name, "b"), ...[...(channel.ended ? ["ended"] : []), ...(channel.take ? ["taken"] : []), ...(channel.risks ?? [])].map(badge), viewers),
    ...(channel.reasons ?? []).map((reason) => html("p", {}, reason)),
    ...(channel.routes ?? []).map(routeLine),
  );
}

/** @type {(route: Route) => Element} */
function routeLine(route) {
  const source = route.state === "spare_path" ? dim("to the same source:") : name(route.source);
  const timing = route.timing && route.timing !== "declared" ? [badge(route.timing)] : [];
  return html("div", { class: "route" }, badge(shownState(route)), html("span", {}, source, " ", ...faults(route).map(badge), ...timing, " ", dim(path(route))));
}

/** @type {(s: Switch) => Element} */
function change(s) {
  const what = s.from.source === s.to.source ? [name(s.to.source), `, now by ${path(s.to)}`] : [name(s.from.source), " → ", name(s.to.source)];
  const blame = s.paused ? "this relay was paused" : s.failed && `${s.failed} failed`;
  return html("span", {}, ...what, ...(blame ? [html("div", { class: "failed" }, blame)] : []));
}

/** @type {(s: Switch, now: string) => Element} */
const switchRow = (s, now) =>
  row(since(s.at, now), name(s.channel), name(s.track), spaced(s.cause), change(s), `${Math.round(s.hit_ns / 1e6)} ms`, s.viewers.toLocaleString());

/** @type {(peer: Peer) => Element} */
const peerRow = (peer) =>
  row(name(peer.name), peer.state === "down" && !peer.cost ? "" : String(peer.cost), peer.state === "down" ? "" : `${(peer.rtt_ns / 1e6).toFixed(1)} ms`, html("span", {}, badge(peer.state), " ", dim(peer.error)));

/** @type {() => string} */
const query = () => String(new URLSearchParams({ match: filter.value, channel: named(), limit: String(atRisk + others) }));

let answered = "";

/** @type {() => Promise<void>} */
async function refresh() {
  const [asked, askedAt] = [query(), performance.now()];
  try {
    const response = await fetch(`status?${asked}`, { signal: AbortSignal.timeout(3000) });
    /** @type {unknown} */
    const body = await response.json();
    const report = /** @type {Report} */ (body);
    if (asked === query()) render(report, askedAt);
    atRisk = report.totals.at_risk;
    answered = new Date().toISOString();
    document.body.classList.remove("stale");
  } catch {
    // An old picture must never pass for a live one.
    document.body.classList.add("stale");
    show("state", badge("unreachable"));
    const age = answered && ` What you see is ${since(answered, new Date().toISOString())} old.`;
    show("problems", html("li", {}, `This relay does not answer.${age}`));
  }
}

filter.addEventListener("input", () => void refresh());
more.addEventListener("click", () => {
  others += batch;
  void refresh();
});
addEventListener("hashchange", () => void refresh());
for (;;) {
  const began = performance.now();
  if (!document.hidden) await refresh();
  // A report on 10,000 channels takes the relay a few tenths of a second, so it is asked for less often.
  const rest = Math.min(Math.max(1000, 10 * (performance.now() - began)), 5000);
  await new Promise((wake) => setTimeout(wake, rest));
}
