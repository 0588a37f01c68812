/** Tells the relay at `host` of a freeze, as an HLS player would with CMCD. `tokens` has each listed token's successor. */
export function reportFreeze(listed: URL[], tokens: Map<string, string>, host: string, channel: string): void {
  // A relay that the mesh named takes the path and the token of one that is listed.
  const relay = listed.find((url) => url.host === host) ?? listed[0];
  if (!relay) return;
  const path = [...relay.pathname.split("/"), ...channel.split("/").map(encodeURIComponent)].filter(Boolean).join("/");
  const token = relay.searchParams.get("jwt") ?? "";
  const query = new URLSearchParams({ CMCD: "bs", jwt: tokens.get(token) ?? token });
  const scheme = relay.protocol.replace("ws", "http");
  // Playback does not depend on the report.
  fetch(`${scheme}//${host}/hls/${path}/access?${query.toString()}`, { cache: "no-store" }).catch(() => undefined);
}
