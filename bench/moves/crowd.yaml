about: >
  scale/crowded-relay, cut down to what one 32-core machine bears. Both faults come just before
  the aligned groups are due, which is the worst moment.
duration: 41s
sample: 10s
mesh:
  regions: {count: 3, relays: 12, inside: {rtt: 2ms}, between: {rtt: 80ms}}
channels:
  - name: spread
    count: 100
    sources: [{at: [r0]}, {at: [r0], cost: 100, skew: -200ms..200ms}]
  - name: packed
    count: 100
    stagger: true
    sources: [{at: [r0-2]}, {at: [r0-3], cost: 100, skew: -200ms..200ms}]
viewers:
  - {count: 6500, at: [r1-5], fallback: [r1], zipf: 0.8, hot: 40%, quic: 20%, join: 2s..8s}
  - {count: 6500, at: [r2-5], fallback: [r2], zipf: 0.8, hot: 40%, quic: 20%, join: 2s..8s}
faults:
  - {name: crash, do: kill, relays: [r1-5], at: 26s}
  - {name: pause, do: pause, relays: [r2-5], at: 34s}
