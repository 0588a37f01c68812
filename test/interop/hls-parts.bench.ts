// What faults do to hls.js and Shaka on paced parts, at each quarter of a group. It prints a line for each player and fault.
// GROUP is in seconds (2), INDEX is the file that they load (low), and CASES lists runs, such as source+crash,silence.
import { dirname } from "node:path";
import { describe, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { freeAddress } from "./harness/mesh.ts";
import { startNginx } from "./harness/nginx.ts";
import { describeCourse, follow, players, startSteered } from "./harness/steered.ts";
import { channel } from "./harness/studio.ts";

type Rig = Awaited<ReturnType<typeof startSteered>>;
const group = Number(process.env.GROUP ?? 2);
const faults = {
  source: [6, (rig: Rig) => rig.main.kill("SIGKILL")],
  "source-pause": [6, (rig: Rig) => rig.main.kill("SIGSTOP")],
  ingress: [6, (rig: Rig) => rig.relays.ingress.process.kill("SIGSTOP")],
  outage: [28, (rig: Rig) => [rig.relays.ingress, rig.relays.second].forEach(({ process }) => process.kill("SIGSTOP") && setTimeout(() => process.kill("SIGCONT"), 10_000))],
  cache: [4, () => undefined], // nginx is in front
  crash: [8, (rig: Rig) => rig.relays.own.process.kill("SIGKILL")],
  drain: [22, (rig: Rig) => rig.relays.own.process.kill("SIGTERM")],
  silence: [25, (rig: Rig) => rig.relays.own.process.kill("SIGSTOP")],
} as const;

for (const name of process.env.CASES?.split(",") ?? ["source+crash", "source-pause+drain", "silence", "ingress", "cache+source+silence"]) {
  void describe(name, { concurrency: 4 }, () => {
    for (const phase of [0.1, 0.35, 0.6, 0.85]) {
      void test(`at ${phase} of a group`, async (t) => {
        const rig = await startSteered(t, group);
        const file = `${process.env.INDEX ?? "low"}.m3u8`;
        let index = rig.url(file);
        if (name.includes("cache")) {
          const cdn = await freeAddress();
          startNginx(t, dirname(rig.ca), cdn, [rig.relays.own.listen, rig.relays.neighbour.listen]);
          index = `http://${cdn}/${rig.jwt}/hls/${channel}/${file}`;
        }
        const pages = [];
        for (const [player, script] of Object.entries(players)) {
          for (const tuned of name === "silence" ? ["", "&impatient"] : [""]) {
            const page = await rig.open(player + tuned, `test/interop/pages/${script}.html?url=${index}${tuned}`);
            pages.push({ player: player + tuned, read: await follow(page) });
          }
        }
        await sleep(5000);
        for (const fault of name.split("+") as (keyof typeof faults)[]) {
          await rig.midGroup(phase * group);
          const [from, [wait, inflict]] = [Date.now(), faults[fault]];
          inflict(rig);
          await sleep(1000 * wait);
          for (const { player, read } of pages) {
            const [before, c] = [await read(from - 1000, from), await read(from, Date.now())];
            console.log(`${fault} at ${phase}\t${player}\tdelay ${before.delay.toFixed(1)} s, ${describeCourse(c)}, then ${c.delay.toFixed(1)} s, starved ${c.starved.toFixed(2)} s ${c.interruptions.join()}`);
          }
        }
      });
    }
  });
}
