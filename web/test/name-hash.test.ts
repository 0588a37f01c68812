import assert from "node:assert/strict";
import { test } from "node:test";
import { nameHash } from "../src/session.ts";

test("a relay's name is hashed as in Go", () => assert.equal(nameHash("foobar"), 0xbf9cf968));
