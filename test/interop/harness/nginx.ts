// nginx, with the recipe in packaging/nginx-hls.conf.
import { readFileSync, rmSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import type { TestContext } from "node:test";
import { start } from "./process.ts";

/** Starts it at the address `cdn`, in front of two relays. `dir` has their ca.crt, takes its files, and goes with the test. */
export function startNginx(t: TestContext, dir: string, cdn: string, [first, backup]: [string, string], edit = (recipe: string) => recipe): void {
  const recipe = edit(readFileSync(join(import.meta.dirname, "../../../packaging/nginx-hls.conf"), "utf8"))
    .replaceAll("lon1.example.com:4443", first).replaceAll("lon2.example.com:4443", backup)
    .replace(/listen 443 ssl .*\s*ssl_certificate .*\s*ssl_certificate_key .*/, `listen ${cdn};`)
    .replaceAll(/\/(var\/log|etc)\/nginx|\/var\/cache/g, dir);
  const temporary = ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"].map((kind) => `${kind}_temp_path ${dir};`).join("\n");
  writeFileSync(join(dir, "nginx.conf"), `daemon off; master_process off; pid ${dir}/pid; events { worker_connections 4096; } http { access_log off; ${temporary}\n${recipe} }`);
  start(t, "nginx", "nginx", ["-e", "stderr", "-c", join(dir, "nginx.conf")]);
  t.after(() => rmSync(dir, { recursive: true, force: true, maxRetries: 3 }));
}
