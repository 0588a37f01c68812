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
  return { kind: "referral", name, near, shed: advice.includes("s"), park: advice.includes("k") };
}
