// The Rust `moq` command. It takes minutes to build, so these run only where it is already on PATH.
import assert from "node:assert/strict";
import { spawnSync } from "node:child_process";
import { once } from "node:events";
import { describe, test, type TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { decode, type Decoder } from "./harness/decode.ts";
import { declaredTiming, startMesh, untilRoutes } from "./harness/mesh.ts";
import { type Process, start, within } from "./harness/process.ts";
import { channel, sourceFaults, startEncoder, startStudio } from "./harness/studio.ts";

const skip = spawnSync("moq", ["--version"]).error && "moq is not on PATH";
const schemes = { http: "WebTransport", ws: "WebSocket", moqt: "QUIC" };

function moq(t: TestContext, name: string, url: string, ...args: string[]): Process {
  // Raw QUIC has no way to fetch a development relay's fingerprint.
  return start(t, name, "moq", ["--connect", url, "--connect-tls-insecure", "--broadcast", channel, ...args]);
}

function watch(t: TestContext, url: string): { viewer: Process; ffmpeg: Decoder } {
  // Its default max latency, 500 ms, is shorter than a group.
  const viewer = moq(t, `export-${new URL(url).protocol}`, url, "export", "fmp4");
  const ffmpeg = decode(t, "-");
  viewer.stdout.pipe(ffmpeg.process.stdin);
  return { viewer, ffmpeg };
}

describe("the Rust client", { skip, concurrency: true }, () => {
  for (const [fault, inflict] of Object.entries(sourceFaults)) {
    test(`watches on when the source is ${fault}`, async (t) => {
      const studio = await startStudio(t);
      const watchers = Object.keys(schemes).map((scheme) => watch(t, `${scheme}://${studio.mesh.edge.listen}/`));
      await sleep(4000);
      await studio.midGroup();
      inflict(studio);
      await sleep(8000);
      for (const { viewer, ffmpeg } of watchers) {
        assert.equal(viewer.exitCode, null);
        viewer.kill("SIGINT");
        await ffmpeg.assertWhole(9);
      }
    });
  }

  for (const [scheme, transport] of Object.entries(schemes)) {
    test(`publishes over ${transport}, and ends cleanly`, async (t) => {
      const mesh = await startMesh(t, declaredTiming);
      const encoder = startEncoder(t, "a", "red", 0, ["-movflags", "empty_moov+default_base_moof+frag_keyframe", "-frag_duration", "100000"]);
      encoder.stdout.pipe(moq(t, "import", `${scheme}://${mesh.ingressA.listen}/`, "import", "fmp4").stdin);
      await untilRoutes(mesh.edge, channel, 1);
      const { viewer, ffmpeg } = watch(t, `${scheme}://${mesh.edge.listen}/`);
      await sleep(7000);
      encoder.stdin.write("q");
      assert.deepEqual(await within("the viewer to exit", once(viewer, "exit")), [0, null]);
      await ffmpeg.assertWhole(6);
    });
  }
});
