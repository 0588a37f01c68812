about: >
  400 sources die, and then 134 stall, behind lossy links. Small enough for one quiet machine.
duration: 32s
sample: 10s
mesh:
  regions: {count: 3, relays: 4, inside: {rtt: 2ms}, between: {rtt: 80ms, loss: 0.5%}}
channels:
  - &packed {name: killed, count: 400, stagger: true, sources: [{at: [r0-2]}, {at: [r1-2, r2-2], cost: 100, skew: -200ms..200ms}]}
  - {<<: *packed, name: stalled, count: 134}
viewers:
  - {count: 1600, join: 2s..6s}
faults:
  - {name: kill, do: kill, sources: {channels: [killed]}, at: 16s}
  - {name: stall, do: stall, sources: {channels: [stalled]}, at: 25s}
