# The example player never starts at time 0, and dies of a long pause

**Found by** a tester of the client libraries.

**How it showed.** A page that was open before its channel began stayed paused at 0 s. One that was paused for a minute at 30 Mbit/s got `QuotaExceededError`.

**Cause.** It took `currentTime >= start` for playing, and forgot only what lay behind `currentTime`.

**Fix.** A paused video that has never played is cued. The buffer keeps 20 s before the newest group, and a video that is played again after longer is cued by the next group.

**Test.** "the example starts a channel that begins at time 0, and outlasts a long pause", in `test/interop/example.test.ts`.

**Cost.** A pause of over 20 s resumes at the live edge.
