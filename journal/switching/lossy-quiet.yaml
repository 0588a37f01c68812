about: Four quiet minutes with heavy loss.
duration: 240s
sample: 10s
mesh:
  regions: {count: 3, relays: 4, inside: {rtt: 2ms}, between: {rtt: 80ms, jitter: 10ms, loss: 2%}}
channels:
  - {name: spread, count: 60, sources: [{}, {cost: 100, skew: -500ms..500ms}]}
  - &packed
    name: stalled
    count: 40
    stagger: true
    sources: [{at: [r0-2]}, {at: [r1-2, r2-2], cost: 100, skew: -500ms..500ms}]
  - {<<: *packed, name: slowed}
  - {<<: *packed, name: killed}
viewers:
  - {count: 900, stock: 10%, join: 3s..8s}
