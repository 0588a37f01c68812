import assert from "node:assert/strict";
import { test } from "node:test";
import { fileURLToPath } from "node:url";
import { build } from "esbuild";

// Modules in a circle run in an order that depends on which is imported first. An import of types alone is erased, and so may point back.
test("no module imports itself by way of others", async () => {
  const absWorkingDir = fileURLToPath(new URL("../src", import.meta.url));
  const { metafile } = await build({ absWorkingDir, entryPoints: ["./**/*.ts"], bundle: true, packages: "external", format: "esm", outdir: ".", write: false, metafile: true });
  const sound = new Set<string>();
  const follow = (file: string, way: string[]): void => {
    assert.ok(!way.includes(file), [...way.slice(way.indexOf(file)), file].join(" imports "));
    if (sound.has(file)) return;
    for (const { path } of metafile.inputs[file]?.imports ?? []) follow(path, [...way, file]);
    sound.add(file);
  };
  for (const file of Object.keys(metafile.inputs)) follow(file, []);
  assert.ok(sound.has("move/policy.ts"));
});
