# A failover prefers a source that is seconds late to a healthy one

**Found by** a review of the breaches that the documents admitted, and of the simulator's failing seeds.

**How it showed.** Of three sources, the active one stalled and the next was 2.3 s late. Playback resumed after 3.14 s.

**Cause.** A late source counts as healthy just after each of its groups. It was asked first, by rank, and took over.

**Fix.** A source that trails by over 650 ms is asked last.

**Test.** `late-third-source.yaml` in the simulator.

**Cost.** None.
