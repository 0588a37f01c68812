about: >
  One gateway dies, so the other carries 800 channels alone, for 12 edges and its own viewers.
  It then runs a fifth of the time for 2 s. Needs about 16 cores on one machine.
duration: 46s
mesh:
  direct: true
  regions: {count: 2, relays: 14}
channels:
  - {name: spread, count: 800, stagger: true, sources: [{at: [r0, -r0-0, -r0-1]}, {at: [r0, -r0-0, -r0-1], cost: 100, skew: -200ms..200ms}]}
viewers:
  - {count: 11200, stock: 100%, at: [r1], join: 3s..10s}
faults:
  - {name: gateway dies, do: kill, relays: [r1-1], at: 20s}
  - {name: survivor starves, do: starve, relays: [r1-0], speed: 20%, at: 36s, for: 2s}
