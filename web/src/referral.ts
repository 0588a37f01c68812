import type { Event, Neighbour } from "./move/event.ts";

/**
 * Puts what a relay says of its neighbours, as docs/moq-lite.md defines it, in the policy's terms. Each
 * address becomes the listed URL that has it, or else the URL of the relay that spoke with the address changed.
 */
export function referral(text: string, from: string, listed: string[], listedOnly: boolean): Event {
  const [[name = "", advice = ""] = [], ...lines] = text.split("\n").map((line) => line.split(" "));
  const { protocol } = new URL(from);
  const near = lines.flatMap(([address = "", letters = ""]): Neighbour[] => {
    if (!URL.canParse(`${protocol}//${address}`)) return [];
    const { hostname, port, host } = new URL(`${protocol}//${address}`);
    const relay = listed.find((url) => new URL(url).host === host) ?? Object.assign(new URL(from), { hostname, port }).href;
    // WebTransport falls back to WebSocket, which the relay then refuses if it is short of open files.
    const [room, spare] = relay.startsWith("ws") ? ["t", "T"] : ["u", "U"];
    return [{ relay, public: letters.includes("p") && !listedOnly, room: letters.includes(room), spare: letters.includes(spare) }];
  });
  return { kind: "referral", name, near, shed: advice.includes("s") };
}

/** How many addresses `others=` may list. */
const maxOthers = 16;

/**
 * Says where the viewer could go from a relay, which admits no more viewers than those could take in time.
 * Those that have failed are left out. If all have, they stay for the sake of their return, and the standing says so.
 */
export function others(relay: string, listed: string[], inOrder: boolean, listedOnly: boolean, failed: ReadonlySet<string> = new Set()): string {
  const working = besides(relay, listed, failed);
  const addresses = working.length > 0 ? working : besides(relay, listed);
  // No referral changes which is next in an application's own order.
  return [...(listedOnly ? [] : ["*"]), ...addresses.slice(0, inOrder ? 1 : maxOthers)].join(",");
}

/** A viewer's later word on its others, as docs/moq-lite.md defines it. */
export const Standing = { unready: 0, ready: 1, stranded: 2 } as const;

/** Whether the list has other relays, and all have failed. */
export function stranded(relay: string, listed: string[], failed: ReadonlySet<string>): boolean {
  return besides(relay, listed, failed).length === 0 && besides(relay, listed).length > 0;
}

/** The addresses of the list's other relays, from the one after relay on. */
function besides(relay: string, listed: string[], failed?: ReadonlySet<string>): string[] {
  const next = listed.indexOf(relay) + 1;
  const addresses = new Set([...listed.slice(next), ...listed.slice(0, next)].filter((other) => !failed?.has(other)).map(addressOf));
  addresses.delete(addressOf(relay));
  return [...addresses];
}

function addressOf(relay: string): string {
  const { protocol, hostname, port } = new URL(relay);
  return `${hostname}:${port || (protocol === "ws:" ? "80" : "443")}`;
}
