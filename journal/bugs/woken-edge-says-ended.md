# A woken edge says `ended` of a source that has come back

**Found by** seed 5200000745 with `-lineup`.

**How it showed.** A source finished, and the edge paused before it had said so. It woke 8.7 s later and said `ended` at once, though the source had been back for 5 s.

**Cause.** The wait for a source to show up again ran through the pause.

**Fix.** After a pause the edge waits that long again, and up to 1 s more for its links. Of 300 scenarios near it 195 failed, and none does now. Without a line-up the judge set the same breach aside in 208, and now in none.

**Tried.** Only starting the wait again still said it in 155 of those, just before the link was back.

**Test.** The simulator's `source-returns-while-an-ending-edge-is-paused`.
