// The drills' model of an HLS player runs beside hls.js and Shaka, and must come to the same harm as they do.
// PHASE, in seconds, moves the faults within the group.
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { join } from "node:path";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { artifact, jsonLines, start, until } from "./harness/process.ts";
import { type Course, describeCourse, follow, players, startSteered } from "./harness/steered.ts";

/** A line from the model. Its times are in milliseconds. */
interface Turn { number: number; came: number; at: number; lasts: number }

function courseOfModel(turns: Turn[], from: number, to: number): Course {
  const course = { leastBuffered: Infinity, frozen: 0, skipped: 0 };
  for (const [i, before] of turns.entries()) {
    const dry = before.at + before.lasts;
    const { number, came, at } = turns[i + 1] ?? { number: before.number + 1, came: Infinity, at: Infinity };
    if (came < from || before.came > to) continue;
    course.leastBuffered = Math.min(course.leastBuffered, Math.max(0, dry - Math.min(came, to)) / 1000);
    course.frozen += Math.max(0, Math.min(at, to) - Math.max(dry, from)) / 1000;
    course.skipped += (number - before.number - 1) * 2;
  }
  return course;
}

const spare = ({ leastBuffered, frozen }: Course): number => leastBuffered - frozen;

// Where players join in a group, and where faults come, in seconds. A player reloads at the first, and has its segments within 1.1 s.
const [joining, failing] = [0.7, Number(process.env.PHASE ?? 0.25)];
/** A slow start stays in a player's delay. So a page and its model that began further apart than this, in ms, join again, a few times. */
const [together, tries] = [400, 4];

for (const [fault, signal] of [["crashes", "SIGKILL"], ["goes silent", "SIGSTOP"]] as const) {
  test(`the model agrees with both players when a source dies, and then their relay ${fault}`, async (t) => {
    const model = artifact(t, "model");
    execFileSync("go", ["build", "-o", model, "./internal/check/drill/hlsplayer/model"], { cwd: join(import.meta.dirname, "../..") });
    const { open, relays: { own }, ca, main, url, midGroup } = await startSteered(t);
    const index = url("index.m3u8");

    const pairs = [];
    for (const [player, file] of Object.entries(players)) {
      for (const tuned of signal === "SIGSTOP" ? [false, true] : [false]) {
        const name = `${player}${tuned ? ", tuned" : ""}`;
        for (let attempt = 1; ; attempt++) {
          const page = await open(name, `test/interop/pages/${file}.html?url=${index}${tuned ? "&impatient" : ""}&later`);
          const read = await follow(page);
          // Both ask at the same point in a group, since that decides their delay.
          await midGroup(joining);
          await page.evaluate(() => dispatchEvent(new Event("go")));
          const modelling = start(t, `model of ${name}`, model, ["-ca", ca, "-player", player, `-tuned=${String(tuned)}`, index]);
          const turns = jsonLines<Turn>(modelling);
          const apart = async (): Promise<number> => Math.abs((await read(0, Infinity)).started - (turns[0]?.came ?? NaN));
          await until("both to play", async () => !Number.isNaN(await apart()));
          if (attempt === tries || (await apart()) <= together) {
            pairs.push({ name, turns, read });
            break;
          }
          modelling.kill("SIGKILL");
          await page.close();
        }
      }
    }
    const times: [number, number][] = [];
    for (const [inflict, wait] of [[() => main.kill("SIGKILL"), 6], [() => own.process.kill(signal), signal === "SIGSTOP" ? 19 : 9]] as const) {
      await midGroup(failing);
      const from = Date.now();
      inflict();
      await sleep(1000 * wait);
      times.push([from, Date.now()]);
    }

    for (const { name, turns, read } of pairs) {
      await t.test(name, async (t) => {
        for (const [from, to] of times) {
          const [real, modelled] = [await read(from, to), courseOfModel(turns, from, to)];
          const both = `the player had ${describeCourse(real)}; the model ${describeCourse(modelled)}`;
          // Shaka and its model each draw their own wait before a retry, and look for segments at their own point in a second.
          const slack = name.startsWith("shaka") ? 2.1 : 0.8;
          const apart = Math.max(Math.abs(spare(real) - spare(modelled)), Math.abs(real.skipped - modelled.skipped));
          t.diagnostic(both);
          if (apart > slack && apart <= slack + real.starved) t.skip(`the host kept the page waiting for ${real.starved.toFixed(1)} s`);
          else assert.ok(apart <= slack, both);
        }
      });
    }
  });
}
