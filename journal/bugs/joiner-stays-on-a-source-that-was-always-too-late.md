# A joiner stays on a source that was too late from the start, beside a punctual one

**Found by** the simulator's mixed seed 1700064319.

**How it showed.** An edge got its first viewer while one source was 2.85 s late and a link upstream was recovering. Every group of that source was too old for a joiner.
The edge never asked for the other's, whose reports were on time, and the viewer was `unavailable` for 17 s.

**Cause,** from reading the trace. A route is late only against its own usual delay, and this one's first reports were as late as the rest.

**Fix.** A track that has yet to deliver leaves a source whose latest group was too old as soon as it was whole, if a healthy one is over a group ahead (`startInTime` in `splice/skew.go`).

**Test.** The simulator's `joiner-leaves-a-source-that-was-always-too-late`. It has not been run on real processes.

**Cost.** None known.
