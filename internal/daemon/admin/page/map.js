/** @import { Link, Point, Relay, Report, Route } from "./report.js" */
import { keptEnd, lettersOf, partsOf, show, svg } from "./dom.js";
import { layout } from "./layout.js";

const margin = { x: 70, y: 58 };
// The room that a relay and its labels need, in square pixels. The map is never
// scaled, so that its text stays readable: a large mesh scrolls instead.
const relayArea = 110 * 75;
const leastHeight = 420;
const longestLabel = 18;

/** @type {(name: string) => string} */
function label(name) {
  const letters = lettersOf(name);
  if (letters.length <= longestLabel) return name;
  const [, differs, rest, end = ""] = partsOf(name);
  return differs ? `…${differs}${rest ? "…" : ""}${end}` : `${letters.slice(0, longestLabel - keptEnd - 1).join("")}…${end}`;
}

/** @type {(frameWidth: number) => {width: number, height: number, upright: boolean}} */
function size(frameWidth) {
  // The layout is long from left to right, so on a phone it is turned on its side. Labels are wide, so it then needs more room.
  const upright = frameWidth < 560;
  const area = relays.size * relayArea;
  const width = Math.floor(Math.max(frameWidth, Math.sqrt(area * (upright ? 0.4 : 1.2))));
  return { width, height: Math.ceil(Math.max(leastHeight, (upright ? 1.6 * area : area) / (width - 2 * margin.x) + 2 * margin.y)), upright };
}

// Whatever has been seen stays on the map, so a fault shows as a fault and
// moves nothing. Reloading the page forgets it, and so does dropping a relay from the mesh file.
/** @type {Map<string, Relay>} */
const relays = new Map();
/** @type {Map<string, Link & {up: boolean}>} */
const links = new Map();
/** @type {Map<string, Point>} */
let places = new Map();

/** @type {(report: Report) => void} */
function remember(report) {
  const before = relays.size + links.size;
  for (const relay of relays.values()) relay.state = "unreachable";
  for (const link of links.values()) link.up = false;
  for (const relay of report.relays ?? []) relays.set(relay.name, { ...relay });
  for (const link of report.links ?? []) links.set(`${link.a} ${link.b}`, { ...link, up: true });
  if (relays.size + links.size > before) places = layout([...relays.values()], [...links.values()]);
  if (!report.listed) return;
  const listed = new Set(report.relays?.map((relay) => relay.name));
  for (const name of relays.keys()) if (!listed.has(name)) relays.delete(name);
  for (const [key, link] of links) if (!listed.has(link.a) || !listed.has(link.b)) links.delete(key);
}

/** @type {() => Relay[]} those on the map */
export const drawnRelays = () => [...relays.values()];

/** @type {(route: Route) => string} a route's state, unless its source is to blame for that */
const stateOf = (route) => (route.state === "failed" && route.health === "stalled" ? "stalled" : route.state);

/** @type {(route: Route) => string} a slate has none, since it sends nothing until it is needed */
const healthOf = (route) => (route.slate ? "ready" : (route.health ?? "unknown"));

/** @type {(route: Route) => string} where nobody watches, the source's health is all that there is to say */
export const shownState = (route) => (route.state === "idle" || (route.state === "standby" && route.health === "blank") ? healthOf(route) : stateOf(route));

/** @type {(route: Route) => string[]} what else there is to say of one that viewers have */
export const faults = (route) => (route.state === "active" && route.health === "blank" ? ["blank"] : []);

/** @type {(report: Report, routes: Route[]) => void} */
export function drawMap(report, routes) {
  remember(report);
  const { width, height, upright } = size(document.getElementById("frame")?.clientWidth ?? 0);
  /** @type {(name: string) => Point} */
  const at = (name) => {
    const place = places.get(name) ?? { x: 0.5, y: 0.5 };
    const [x, y] = upright ? [place.y, place.x] : [place.x, place.y];
    return { x: margin.x + x * (width - 2 * margin.x), y: margin.y + y * (height - 2 * margin.y) };
  };
  const sites = Map.groupBy(relays.values(), (relay) => relay.site);
  sites.delete("");
  const ingresses = Map.groupBy(routes.filter((route) => route.state !== "spare_path"), (route) => route.hops?.at(-1));
  document.getElementById("map")?.setAttribute("width", String(width));
  document.getElementById("map")?.setAttribute("height", String(height));
  const ground = [
    ...[...sites].map(([site, members]) => drawSite(site, members.map((relay) => at(relay.name)), width / 2)),
    ...[...links.values()].map((link) => drawLink(link, at(link.a), at(link.b))),
  ];
  show(
    "map",
    ...ground.map((part) => part.shape),
    ...routes.map((route, rank) => drawRoute(route, rank, (route.hops ?? []).map(at))).reverse(),
    ...ground.flatMap((part) => part.labels),
    ...[...relays.values()].map((r) => drawRelay(r, at(r.name), r.name === report.name, ingresses.get(r.name) ?? [])),
  );
}

/** @typedef {{shape: Element, labels: Element[]}} Part what goes under the routes, and what goes over them */

/** @type {(site: string, points: Point[], middle: number) => Part} */
function drawSite(site, points, middle) {
  const [xs, ys] = [points.map((p) => p.x), points.map((p) => p.y)];
  const [x, y] = [Math.min(...xs) - 65, Math.min(...ys) - 52];
  const box = { x, y, width: Math.max(...xs) + 65 - x, height: Math.max(...ys) + 42 - y, rx: 12 };
  // The name goes on the outer side, away from the links to other sites.
  const side = x + box.width / 2 > middle ? { x: x + box.width - 9, class: "site right" } : { x: x + 9, class: "site" };
  return { shape: svg("rect", { ...box, class: "site" }), labels: [svg("text", { ...side, y: y + 17 }, label(site))] };
}

/** @type {(link: Link & {up: boolean}, a: Point, b: Point) => Part} */
function drawLink(link, a, b) {
  const line = svg("line", { class: link.up ? "link" : "link down", x1: a.x, y1: a.y, x2: b.x, y2: b.y });
  // Off centre, because links that cross tend to do so in the middle.
  const cost = svg("text", { class: "cost", x: 0.6 * a.x + 0.4 * b.x, y: 0.6 * a.y + 0.4 * b.y - 6 }, String(link.cost));
  const title = svg("title", {}, `${link.a} to ${link.b}, cost ${link.cost}`);
  return { shape: svg("g", {}, title, line), labels: link.up && link.cost !== 1 && links.size <= 40 ? [cost] : [] };
}

/** @type {(route: Route, rank: number, points: Point[]) => Element} */
function drawRoute(route, rank, points) {
  const shift = Math.min(rank, 2) * 4; // keeps routes that share a link apart
  return svg("polyline", { class: `route ${stateOf(route)}`, points: points.map((p) => `${p.x + shift},${p.y + shift}`).join(" ") });
}

/** @type {(relay: Relay, at: Point, self: boolean, sources: Route[]) => Element} */
function drawRelay(relay, { x, y }, self, sources) {
  return svg(
    "g",
    { class: `relay ${relay.state}${self ? " self" : ""}`, transform: `translate(${x} ${y})` },
    svg("title", {}, `${relay.name}: ${relay.state}`),
    svg("circle", { r: 11 }),
    svg("text", { y: 28 }, label(relay.name)),
    ...sources.map((route, i) =>
      svg("text", { class: `source ${route.state} ${route.health ?? ""}`, y: -18 - 14 * i }, svg("title", {}, route.source), `▼ ${label(route.source)}`),
    ),
  );
}
