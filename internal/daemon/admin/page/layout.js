/** @import { Link, Point, Relay } from "./report.js" */

/**
 * Places relays so that distances on the map follow distances in the mesh, with
 * each site's relays together. The same mesh always gets the same map.
 * @type {(relays: Relay[], links: Link[]) => Map<string, Point>} points in the unit square
 */
export function layout(relays, links) {
  const nodes = relays.map((relay, i) => ({ ...relay, x: Math.cos(i * 2.4) * (i + 1), y: Math.sin(i * 2.4) * (i + 1) }));
  const pairs = nodes.flatMap((a, i) => {
    const hops = hopsFrom(a.name, links);
    return nodes.slice(i + 1).map((b) => {
      const apart = hops.get(b.name) ?? 2;
      return { a, b, want: !a.site || !b.site ? apart : a.site === b.site ? 1 : apart + 1.5 };
    });
  });
  // Stress minimisation: pull each pair towards its distance, ever more gently.
  for (let step = 10; step > 0.005; step *= nodes.length > 100 ? 0.8 : 0.97) {
    for (const { a, b, want } of pairs) {
      const [dx, dy] = [a.x - b.x, a.y - b.y];
      const have = Math.hypot(dx, dy) || 1e-6;
      const pull = (Math.min(1, step / want ** 2) * (have - want)) / have / 2;
      a.x -= dx * pull;
      a.y -= dy * pull;
      b.x += dx * pull;
      b.y += dy * pull;
    }
  }
  const turn = longAxis(nodes);
  const xs = normalise(nodes.map((n) => n.x * Math.cos(turn) + n.y * Math.sin(turn)));
  const ys = normalise(nodes.map((n) => n.y * Math.cos(turn) - n.x * Math.sin(turn)));
  return new Map(nodes.map((n, i) => [n.name, { x: xs[i] ?? 0, y: ys[i] ?? 0 }]));
}

/** @type {(start: string, links: Link[]) => Map<string, number>} */
function hopsFrom(start, links) {
  const hops = new Map([[start, 0]]);
  for (let depth = 0, size = 0; size < hops.size; depth++) {
    size = hops.size;
    for (const { a, b } of links) {
      if (hops.get(a) === depth && !hops.has(b)) hops.set(b, depth + 1);
      if (hops.get(b) === depth && !hops.has(a)) hops.set(a, depth + 1);
    }
  }
  return hops;
}

/** @type {(points: Point[]) => number} the angle along which the points spread most */
function longAxis(points) {
  /** @type {(f: (p: Point) => number) => number} */
  const mean = (f) => points.reduce((sum, p) => sum + f(p), 0) / points.length;
  const [x, y] = [mean((p) => p.x), mean((p) => p.y)];
  return Math.atan2(2 * mean((p) => (p.x - x) * (p.y - y)), mean((p) => (p.x - x) ** 2 - (p.y - y) ** 2)) / 2;
}

/** @type {(values: number[]) => number[]} */
function normalise(values) {
  const [low, high] = [Math.min(...values), Math.max(...values)];
  return values.map((v) => 0.5 + (v - (low + high) / 2) / Math.max(high - low, 1));
}
