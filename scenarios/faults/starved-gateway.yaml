about: >
  A gateway dies while the region's other gateway is short of CPU. Hedges must not
  add to its load.
duration: 36s
mesh:
  regions: {count: 2, relays: 6, inside: {rtt: 2ms}, between: {rtt: 80ms}}
channels:
  - {name: tv, count: 400, stagger: true, sources: [{at: [r0-2, r0-3]}, {at: [r0-4, r0-5], cost: 100, skew: -200ms..200ms}]}
viewers:
  - {count: 1604, at: [r1-2, r1-3, r1-4, r1-5], join: 2s..8s}
faults:
  - {name: gateway dies, do: kill, relays: [r1-0], at: 16s}
  - {name: the other is starved, do: starve, relays: [r1-1], speed: 10%, at: 16s, for: 8s}
