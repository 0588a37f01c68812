// Child processes that end with the test that started them.
import { type ChildProcessWithoutNullStreams, spawn } from "node:child_process";
import { createWriteStream, mkdirSync } from "node:fs";
import { join } from "node:path";
import { createInterface } from "node:readline";
import type { TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

export type Process = ChildProcessWithoutNullStreams;

/** The binary under test, which run.sh builds. */
export const hitless = process.env.HITLESS ?? "hitless";

/** The path of a file that the test leaves behind for people: a log, a screenshot. */
export function artifact(t: TestContext, name: string): string {
  const dir = join(import.meta.dirname, "../out", t.fullName.replace(/\W+/g, "-"));
  mkdirSync(dir, { recursive: true });
  return join(dir, name);
}

/** Starts a program, with a pipe on descriptor 3 too. Its standard error goes to NAME.log among the test's artifacts. */
export function start(t: TestContext, name: string, command: string, args: string[]): Process {
  // The signal is there because an earlier hook that fails skips the one below.
  const child = spawn(command, args, { stdio: ["pipe", "pipe", "pipe", "pipe"], signal: t.signal, killSignal: "SIGKILL" });
  child.on("error", (error) => {
    if (!t.signal.aborted) throw error;
  });
  child.stderr.pipe(createWriteStream(artifact(t, `${name}.log`)));
  child.stdin.on("error", () => undefined); // Tests kill the readers of pipes.
  t.after(() => child.kill("SIGKILL"));
  return child;
}

/** Waits for a program to exit, and returns its exit code and output. */
export async function finish(child: Process): Promise<{ code: number | null; stdout: string; stderr: string }> {
  const output = { stdout: "", stderr: "" };
  child.stdout.on("data", (chunk: Buffer) => (output.stdout += chunk.toString()));
  child.stderr.on("data", (chunk: Buffer) => (output.stderr += chunk.toString()));
  await new Promise((resolve) => child.once("close", resolve));
  return { code: child.exitCode, ...output };
}

/** A list that grows with the JSON lines that a program prints. */
export function jsonLines<T>(child: Process): T[] {
  const lines: T[] = [];
  createInterface(child.stdout).on("line", (line) => lines.push(JSON.parse(line) as T));
  return lines;
}

/** How long anything may take. It only ends a test that has already failed. */
const patience = 40_000;

/** Bounds a wait that has no limit of its own, and names it if that is reached. */
export async function within<T>(what: string, wait: Promise<T>, limit = patience): Promise<T> {
  const over = new AbortController();
  const timeout = sleep(limit, undefined, { signal: over.signal }).then(() => {
    throw new Error(`timed out waiting for ${what}`);
  });
  try {
    return await Promise.race([wait, timeout]);
  } finally {
    over.abort();
  }
}

/** Polls until check holds. A check that never answers is held to the same limit. */
export async function until(what: string, check: () => boolean | Promise<boolean>): Promise<void> {
  const deadline = performance.now() + patience;
  while (!(await within(what, Promise.resolve(check()), Math.max(deadline - performance.now(), 0)))) {
    if (performance.now() > deadline) throw new Error(`timed out waiting for ${what}`);
    await sleep(50);
  }
}
