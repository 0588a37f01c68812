// A mesh with certificates and tokens, as `hitless init` makes it.
import { execFileSync } from "node:child_process";
import { mkdtempSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import type { TestContext } from "node:test";
import { freeAddress, launchRelay, type Relay } from "./mesh.ts";
import { hitless } from "./process.ts";

export interface SecuredMesh<Name extends string> {
  relays: Record<Name, Relay>;
  /** The file of its certificate authority. */
  ca: string;
  /** Runs `hitless token`. */
  token: (...args: string[]) => string;
}

/** Starts a relay for each name, all linked, whose public address has the given name for loopback. */
export async function startSecuredMesh<Name extends string>(t: TestContext, hosts: Record<Name, string>): Promise<SecuredMesh<Name>> {
  const dir = mkdtempSync(join(tmpdir(), "hitless-mesh-"));
  t.after(() => rmSync(dir, { recursive: true, force: true }));
  const run = (...args: string[]): string => execFileSync(hitless, args, { cwd: dir, encoding: "utf8", stdio: "pipe" }).trim();
  const places = await Promise.all(Object.entries<string>(hosts).map(async ([name, host]) => {
    const listen = await freeAddress();
    return { name, listen, address: listen.replace("127.0.0.1", host) };
  }));
  run("init", ...places.map(({ name, address }) => `${name}=${address}`));
  const relays = await Promise.all(places.map(async ({ name, listen, address }) => (
    [name, await launchRelay(t, name, listen, ["--config", join(dir, "mesh.yaml"), "--public-address", address])] as const
  )));
  return { relays: Object.fromEntries(relays) as Record<Name, Relay>, ca: join(dir, "ca.crt"), token: (...args) => run("token", ...args) };
}
