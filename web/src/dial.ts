import * as Moq from "@moq/net";
import QMux from "@moq/qmux";
import { after } from "./timer.ts";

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

/** Relays at which WebSocket has won, so that WebTransport gets no head start there. */
const webSocketWon = new Set<string>();

/** Connects by WebTransport or by WebSocket, whichever is first. */
export async function dial(url: URL, signal: AbortSignal, { webtransport, websocket = {} }: DialOptions): Promise<Connection> {
  const [overUDP, overTCP] = [new AbortController(), new AbortController()];
  const turn = Promise.withResolvers<undefined>();
  const cancel = after(webSocketWon.has(url.host) ? 0 : (websocket.delay ?? webSocketDelay), () => turn.resolve(undefined));

  const byWebTransport = async (): Promise<Connection> => {
    try {
      if (url.protocol.startsWith("ws")) throw new Error("WebTransport needs an https URL");
      const connection = await Moq.Connection.connect(url, { webtransport, websocket: { enabled: false }, signal: AbortSignal.any([signal, overUDP.signal]) });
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
    const connection = await dialWebSocket(url, websocket.url ?? url, AbortSignal.any([signal, overTCP.signal]));
    overUDP.abort();
    webSocketWon.add(url.host);
    return connection;
  };
  return Promise.any([byWebTransport(), byWebSocket()]);
}

async function dialWebSocket(url: URL, via: URL, signal: AbortSignal): Promise<Connection> {
  signal.throwIfAborted();
  const transport = new QMux(via, { protocols: [protocol], versions: { [protocol]: null }, config: { maxData } });
  const aborted = Promise.withResolvers<undefined>();
  const abort = (): void => {
    transport.close();
    aborted.resolve(undefined);
  };
  signal.addEventListener("abort", abort);
  transport.closed.catch(() => undefined); // It also fails `ready`, or ends the notices.
  try {
    await Promise.race([transport.ready, aborted.promise]);
    return await Moq.Connection.connect(url, { transport, signal });
  } finally {
    signal.removeEventListener("abort", abort);
  }
}
