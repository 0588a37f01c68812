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
