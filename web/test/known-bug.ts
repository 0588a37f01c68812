import assert from "node:assert/strict";
import type { TestContext } from "node:test";

type Body = (t: TestContext) => void | Promise<void>;

/**
 * Marks a test's body as expected to fail, because it shows a bug that journal/known-issues.md lists.
 * It must throw an error that matches `reason`. To pass is an error too, unless the bug shows only `sometimes`.
 * With HITLESS_KNOWN_BUGS=show the mark does nothing.
 */
export function knownBug(reason: RegExp, shows: "always" | "sometimes", body: Body): Body {
  if (process.env.HITLESS_KNOWN_BUGS === "show") return body;
  return async (t) => {
    try {
      await body(t);
    } catch (error) {
      if (!reason.test(String(error))) throw error;
      t.skip(`known bug: ${reason.source}`);
      return;
    }
    assert.equal(shows, "sometimes", "the test of a known bug passed; if the bug is fixed, take the mark off");
    t.skip("known bug: it did not show");
  };
}
