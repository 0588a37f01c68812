about: >
  A relay with 3,000 viewers crashes as the hottest channel ends a group. They have had
  time to make spare connections. It needs six idle cores.
duration: 36s
sample: 4s
metrics: [hitless_spare_sessions]
mesh:
  regions: {count: 2, relays: 6, inside: {rtt: 2ms}, between: {rtt: 80ms}}
channels:
  - {name: tv, count: 20, stagger: true, sources: [{at: [r0-2]}, {at: [r0-3], cost: 100, skew: -200ms..200ms}]}
viewers:
  - {count: 3000, at: [r1-5], fallback: [r1], zipf: 0.8, hot: 40%, quic: 20%, join: 3s..12s}
faults:
  - {do: kill, relays: [r1-5], at: 28s}
