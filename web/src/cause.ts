import * as Moq from "@moq/net";
import type { Failure, Verdict } from "./move/event.ts";
import { Code } from "./notice.ts";

const causes = new Map<number | undefined, Verdict | Failure>([
  [Code.unavailable, "unavailable"],
  [Code.ended, "ended"],
  [Code.renumbered, "renumbered"],
  [Code.tooLong, "too-long"],
  [Code.unauthorized, "rejected"],
  [Code.overloaded, "full"],
  [Code.limit, "limit"],
  [Code.draining, "gone"],
]);

export function causeOf(code: number | undefined): Verdict | Failure {
  return causes.get(code) ?? "lost";
}

const words: Partial<Record<Verdict | Failure, string>> = {
  unavailable: "no source supplies this channel and track: it is off the air, or a name is wrong",
  rejected: "the token does not allow it",
  full: "the relay is full",
  limit: "the request is over one of the relay's limits",
  gone: "the relay is shutting down",
};

/** Says why a request or a session ended, where the relay gave only a code or nothing. */
export function explain(error: unknown): string {
  if (error instanceof Moq.RemoteError) return words[causeOf(error.code)] ?? `the relay ended it with code ${error.code}`;
  return error instanceof Error ? error.message : "the connection was lost";
}
