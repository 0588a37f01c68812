# The browser library never withdraws a copy that goes stale unread

**Found by** an independent recorded check of the browser library.

**How it showed.** A viewer has `onEarly`, and is slow to read its events, or its thread is held up for 3.5 s. It is shown a group's frames, and then gets neither the group nor a withdrawal.
[Playing](../../docs/playing.md#the-browser-library) says that every copy is either delivered or withdrawn. It showed in two runs of two, in Node and in Chromium. The Go library sends a `Cut`.

**Cause.** `Track.deliver` in `web/src/watch.ts` forgets the copy when it puts the group in the inbox. The inbox later drops it as stale, and tells nobody.

**Fix.** The inbox says so of each group that it drops, and the watch then withdraws its copy.

**Test.** "a copy whose group goes stale unread is withdrawn" in `web/test/watch.test.ts`. The case on real processes passes.

**Cost.** None was seen.
