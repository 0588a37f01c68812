# What was seen once before 9e1a9ae

Each was looked for again. None came back, and so few runs do not show a cure.

| What was seen | Tried since |
|---|---|
| A group 3.15 s old at a budget of 3 s, after both sources had stalled | `both-stall-long`, seed 72, twice |
| A stock viewer on WebTransport finished groups out of order | Seeds 23, 24 and 52; not 74 |
| Viewers on lossy QUIC resumed after 6 or 7 s | `only-relay-sleeps`, seed 72, and `chain-pauses`, seed 22, twice |
| 771 viewers were late, and refused by the other edge | `TestCrowds`, `edge-is-cut-off`, at 5b8ddbeb |
| `tight-links` breached P2, P4 and P5 | Three drills |
| A restarted relay kept losing its links | `TestRollingRestartSkipsNoGroup` with `-race` on two cores, four times |
| Twelve groups of lite-04 sound were skipped at a switch | `source-flaps`, seed 76 |
| Cold edges started on a stray count | `best-source-strays-and-edges-restart`, seed 55, twice |
| A page stayed for 40 s at a starved relay | Only its test, in every run of CI. That test has [since been changed](browser-tests.md#the-starved-relay). |

Every channel once stopped at an ingress in the transit benchmark. That has not been looked for again.

**The 0.2% fewer groups than `baseline`** go at the joins. With 1,000 viewers and no fault, `baseline` delivered 11,714 groups, and 9e1a9ae and a later build 11,677 each. The counts were equal once all had joined.
`baseline` breached P3 four times in those joins, so it probably starts on older groups than the others allow.

**Wall clocks** were checked on one machine, with a preloaded library that gave each relay its own offset of up to 50 minutes, and changed it every 7 s.
The outside check's `source-faults` and `relay-faults` held, with 19,377 groups.

**Later, on an overloaded machine.** The stray count [came back](bugs/cold-edge-starts-on-a-stray-count.md). `source-flaps` skipped no sound with seeds 74 to 76, and 77 was void.
