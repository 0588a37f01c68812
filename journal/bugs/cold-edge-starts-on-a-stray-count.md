# On starved cores a cold edge starts on a misaligned source (open)

**Found by** the check of the promises from outside, [once](../seen-once.md), and again by a developer who looked for it.

**How it shows.** In `TestPromises/best-source-strays-and-edges-restart` the cheaper source has other numbers than the channel, and an edge crashes. On a few tracks, the edge that takes its viewers, or the restarted one, serves that source.
Viewers then get `unavailable` or `renumbered` (P2, P4). Seeds 57 and 58 showed it, with two meshes on four cores and a load average of over 100. Both held when the machine was quieter.

**Cause.** Not traced. By the code, a cold edge takes a stray count if the channel's own is a second behind or has not answered in 1.5 s, and starved relays can make it so.

**Test.** None fails without that load.
