/** Returns each token's successor if two lists of relays differ in nothing else, and otherwise undefined. */
export function renewals(before: URL[], after: string[]): Map<string, string> | undefined {
  const tokens = new Map<string, string>();
  const renews = (old: URL, i: number): boolean => {
    if (!URL.canParse(after[i] ?? "")) return false;
    const [[relay, token], [nextRelay, next]] = [split(old), split(after[i] ?? "")];
    const agrees = (tokens.get(token) ?? next) === next;
    tokens.set(token, next);
    return relay === nextRelay && agrees && (next !== "" || token === "");
  };
  return before.length === after.length && before.every(renews) ? tokens : undefined;
}

function split(relay: URL | string): [rest: string, token: string] {
  const url = new URL(relay);
  const token = url.searchParams.get("jwt") ?? "";
  url.searchParams.delete("jwt");
  return [url.href, token];
}
