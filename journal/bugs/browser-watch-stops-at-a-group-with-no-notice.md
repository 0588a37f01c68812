# A browser's watch stops for good at one group that has no notice

**Found by** a tester of the client libraries.

**How it showed.** At 1% loss on WebTransport a track of short groups died within 16 s. So did the second of two tracks that were closed and watched again at once.

**Cause.** Groups waited in the order in which their streams came, with no time limit, and handing one over deleted the notices of those before it. The second track shared @moq/net's old subscription, which replays groups whose notices are gone.

**Fix.** Groups wait in order of number, and a second at most for a missing stream or notice. A stream below the last one handed over is ignored. On a connection where any request has been given up, a new one lets @moq/net forget it first.

**Test.** Two tests of order in `web/test/driver.test.ts`, and "two tracks that are closed, and watched again at once" in `test/interop/library-lasting.test.ts`.

**Cost.** A group can wait until a second after its stream began for one that was promised and never comes.
