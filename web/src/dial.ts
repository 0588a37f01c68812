import * as Moq from "@moq/net";
import QMux from "@moq/qmux";
import { accessRefused } from "./event.ts";
import type { Failure } from "./move/event.ts";
import { Code } from "./notice.ts";
import { after } from "./timer.ts";
import { raiseTimestamps } from "./timestamps.ts";

export type DialOptions = Pick<Moq.Connection.ConnectProps, "webtransport" | "websocket">;
type Connection = Moq.Connection.Established;

/** WebTransport's head start. The 500 ms of @moq/net would use half a player's margin wherever UDP is blocked. */
const webSocketDelay = 150;
const protocol = "moq-lite-05";
/**
 * @moq/qmux never gives a session's window back for the bytes of a stream that it has stopped, so a few changes of
 * channel would close it for good. This one cannot run out, and each stream's own window still bounds what is unread.
 */
const maxData = 2n ** 60n;

/** The code with which a relay closes a session for its token. */
const unauthorized = 0x2;

/** The reasons that waiting does not mend. A relay may yet get a token's key, and a token's time may yet come. */
const lasting = /expired|revoked|malformed|allows nothing/;

/** Is told if the relay closes the session for its token or for want of room, before anything else fails. */
export type OnRefusal = (cause: Failure, reason: string) => void;

/** Relays at which WebSocket has won, so that WebTransport gets no head start there. */
const webSocketWon = new Set<string>();

/** Connects by WebTransport or by WebSocket, whichever is first. */
export async function dial(url: URL, signal: AbortSignal, onRefusal: OnRefusal, { webtransport, websocket = {} }: DialOptions): Promise<Connection> {
  const [overUDP, overTCP] = [new AbortController(), new AbortController()];
  const turn = Promise.withResolvers<undefined>();
  const cancel = after(webSocketWon.has(url.host) ? 0 : (websocket.delay ?? webSocketDelay), () => turn.resolve(undefined));

  const byWebTransport = async (): Promise<Connection> => {
    try {
      if (url.protocol.startsWith("ws")) throw new Error("WebTransport needs an https URL");
      const wanted = AbortSignal.any([signal, overUDP.signal]);
      const connection = await establish(url, await openWebTransport(url, wanted, webtransport), wanted, onRefusal);
      overTCP.abort();
      return connection;
    } finally {
      cancel();
      turn.resolve(undefined);
    }
  };
  const byWebSocket = async (): Promise<Connection> => {
    if (websocket.enabled === false) throw new Error("WebSocket is disabled");
    await turn.promise;
    const wanted = AbortSignal.any([signal, overTCP.signal]);
    wanted.throwIfAborted();
    const transport = new QMux(websocket.url ?? url, { protocols: [protocol], versions: { [protocol]: null }, config: { maxData } });
    const connection = await establish(url, transport, wanted, onRefusal);
    overUDP.abort();
    webSocketWon.add(url.host);
    return connection;
  };
  return Promise.any([byWebTransport(), byWebSocket()]).catch((cause: unknown) => {
    throw new Error("the relay can't be reached, or its certificate is not trusted", { cause });
  });
}

/** Takes the options that @moq/net does. That would keep the transport to itself, and hide the code that closes it. */
async function openWebTransport(url: URL, signal: AbortSignal, options: DialOptions["webtransport"] = {}): Promise<WebTransport> {
  if (!Moq.Connection.isWebTransportSupported()) throw new Error("this browser has no usable WebTransport");
  const { serverCertificate, serverCertificateHashes = [], ...rest } = options;
  const [pins, target] = [[...serverCertificateHashes], new URL(url)];
  if (serverCertificate !== undefined) pins.push({ value: await Moq.Connection.certificateHash(serverCertificate) });
  if (url.protocol === "http:") {
    // A relay with --dev serves its certificate's hash.
    pins.push({ value: await (await fetch(new URL("/certificate.sha256", url), { signal })).text() });
    target.protocol = "https:";
  }
  signal.throwIfAborted();
  const hashes = pins.map(({ algorithm = "sha-256", value }) => ({ algorithm, value: typeof value === "string" ? fromHex(value) : value }));
  const usual = { allowPooling: false, congestionControl: "low-latency" as const };
  return new WebTransport(target, { ...usual, ...rest, protocols: [protocol], ...(hashes.length > 0 && { serverCertificateHashes: hashes }) });
}

function fromHex(text: string): Uint8Array<ArrayBuffer> {
  const digits = text.trim().replace(/^0x/, "");
  if (!/^([\da-f]{2})+$/i.test(digits)) throw new Error("a certificate's hash must be hexadecimal");
  return Uint8Array.from(digits.match(/../g) ?? [], (pair) => parseInt(pair, 16));
}

async function establish(url: URL, transport: WebTransport, signal: AbortSignal, onRefusal: OnRefusal): Promise<Connection> {
  const aborted = Promise.withResolvers<undefined>();
  const abort = (): void => {
    transport.close();
    aborted.resolve(undefined);
  };
  signal.addEventListener("abort", abort);
  transport.closed.then(
    ({ closeCode, reason = "" }) => {
      if (closeCode === unauthorized && lasting.test(reason)) onRefusal("rejected", reason);
      else if (closeCode === unauthorized) onRefusal("lost", accessRefused + reason);
      if (closeCode === Code.overloaded) onRefusal("full", reason);
    },
    () => undefined, // It also fails `ready`, or ends the notices.
  );
  try {
    await Promise.race([transport.ready, aborted.promise]);
    raiseTimestamps(transport);
    return await Moq.Connection.connect(url, { transport, signal });
  } finally {
    signal.removeEventListener("abort", abort);
  }
}
